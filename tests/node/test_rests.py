"""The order in which a host goes to rest and comes back."""

import asyncio
from unittest.mock import MagicMock

import pytest

from hearthnet.host import rests
from hearthnet.host.hours import PAUSED
from tests.ledger.book_rig import Rig, names

pytestmark = pytest.mark.real


@pytest.fixture
def parts(monkeypatch):
    """A host with one answer and one hearing under way, and no deputy."""
    monkeypatch.setattr(rests, "has_left", lambda *_: True)
    parts = MagicMock()
    parts.host.streams, parts.host.doors.busy.return_value = 1, [b"door"]
    parts.host.ledger.roster.hosts.return_value = []
    return parts


def resting(parts, drain_seconds, may_serve=True):
    subject = rests.Rests(parts.host, parts.engines, drain_seconds, lambda: may_serve)
    subject.follow(PAUSED)
    return subject


async def settle():
    for _ in range(4):
        await asyncio.sleep(0.06)


def test_a_host_leaves_after_its_answers_and_cuts_its_links_after_its_hearings(parts):
    async def play():
        subject = resting(parts, 600)
        await settle()
        assert parts.host.drain.called and not parts.host.presence.leave.called
        parts.host.streams = 0
        await settle()
        assert parts.host.presence.leave.called and not subject.off and not parts.engines.rest.called
        parts.host.doors.busy.return_value = []
        await settle()
        assert subject.off and parts.engines.rest.called

    asyncio.run(play())


def test_the_only_host_of_a_model_finishes_its_answers_however_long_they_take(parts):
    async def play():
        subject = resting(parts, 0)
        await settle()
        assert not subject.off
        parts.host.streams = 0
        await settle()
        assert subject.off

    asyncio.run(play())


def among(parts, present):
    """Make the host one of so many who are present, of eight."""
    rig = Rig(hosts=8)
    rig.leave(*names("h", 8)[present:])
    node = rig.node("h0")
    parts.host.ledger.roster, parts.host.key.id = rig.follower, node.id
    parts.host.engine.model.name = node.model
    return rig


@pytest.mark.parametrize(("present", "spared"), [(5, True), (4, False)])
def test_a_host_whose_rest_closes_the_network_hands_over_no_answer(parts, present, spared):
    async def play():
        among(parts, present)
        subject = resting(parts, 0)
        await settle()
        assert parts.host.presence.leave.called == subject.off == spared

    asyncio.run(play())


def test_a_host_keeps_its_answers_if_its_deputies_leave_when_it_does(parts):
    async def play():
        rig = among(parts, 5)
        parts.host.presence.leave.side_effect = lambda: rig.leave(*names("h", 5))
        subject = resting(parts, 0)
        await settle()
        assert parts.host.presence.leave.called and not subject.off
        parts.host.streams = 0
        await settle()
        assert subject.off

    asyncio.run(play())


@pytest.mark.parametrize("may_serve", [True, False])
def test_a_rest_that_ends_before_it_began_cuts_nothing(parts, may_serve):
    async def play():
        subject = resting(parts, 600, may_serve)
        await settle()
        subject.follow(None)
        parts.host.streams, parts.host.doors.busy.return_value = 0, []
        await settle()
        assert not subject.off and not parts.host.presence.leave.called
        assert (parts.host.drain.call_args.args == (False,)) == may_serve

    asyncio.run(play())


def test_a_host_that_goes_on_judging_keeps_its_models_and_takes_no_queries_even_after_a_pause(parts):
    async def play():
        subject, night = rests.Rests(parts.host, parts.engines, 0, lambda: True), PAUSED._replace(judges=True)
        parts.host.streams, parts.host.doors.busy.return_value = 0, []
        for reason in (night, PAUSED, night, None):
            subject.follow(reason)
            await settle()
            assert subject.off == parts.engines.rest.call_args.args[0] == (reason is PAUSED)
            assert (parts.host.drain.call_args.args == (False,)) == (reason is None)
        assert parts.host.presence.leave.call_count == 1

    asyncio.run(play())

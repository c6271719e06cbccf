"""A conversation's steps are one draw, or a few whose odds add up to the bound, whoever comes and goes."""

from fractions import Fraction
from random import Random
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from hearthnet.audit import circles
from hearthnet.audit.circles import Circle
from hearthnet.audit.escalation import JurorState, Result, reading
from hearthnet.audit.plan import Order
from hearthnet.ledger.odds import Draw
from hearthnet.ledger.thresholds import HELD_LEAD, MAX_READERS
from hearthnet.models.request import Message
from hearthnet.overlay.client.exposure import Exposure
from hearthnet.routing.conversations import Conversations
from tests.audit.support import Town
from tests.audit.test_circles import agent
from tests.gateway.rig import TOOL, completed, request
from tests.ledger.book_rig import MODEL, names
from tests.ledger.day import FOUNDERS, bench_of
from tests.ledger.test_hindrance import bring_in, night


class Conversation:
    """The real ledger, order and pass rule."""

    def __init__(self, rig, seed):
        self.rig, lot = rig, Random(seed)
        self.circle = Circle(lot.randbytes(32), lot.randbytes)
        self.exposure = Exposure(SimpleNamespace(may_read=lambda node: True))

    def readers(self, writer):
        """Their names in order, and the mark."""
        rig, pool = self.rig, bench_of(self.rig, writer)
        order = Order(self.circle.plan(rig.follower, MODEL.name, self.exposure), pool.jurors, bool)
        ranked = order.of(pool.jurors)
        mark = order.mark(rig.follower, rig.roster.epoch.number, rig.node(writer), pool, ranked)
        return [rig.name_of[each.id] for each in ranked[:MAX_READERS]], mark

    def passes(self, writer, passing):
        """Whether a step is released if no others are heard."""
        readers, mark = self.readers(writer)
        states = [JurorState.PASS if name in passing else JurorState.MISSING for name in readers]
        return reading(states, mark).result is Result.PASSED


def exchange(rig, leaving, label):
    newcomers = names(label, len(leaving))
    rig.leave(*leaving)
    bring_in(rig, newcomers, wait=0, inviters=FOUNDERS)
    rig.next_epoch(2)
    return newcomers


def test_colluders_who_replace_their_hosts_until_they_read_gain_nothing():
    rig, (writer, *ring), _ = night(100, 100)
    talk = Conversation(rig, 1)
    for turn in range(40):
        assert not talk.passes(writer, ring)
        readers, mark = talk.readers(writer)
        kept = [name for name in ring if name in readers[: mark.least + 2]]
        ring = kept + exchange(rig, [name for name in ring if name not in kept], f"guest {turn} ")
    assert rig.roster.peak == 100


def test_colluders_who_knock_readers_off_gain_nothing():
    rig, (writer, *ring), _ = night(200, 200)
    # The luckiest of many conversations, which a few departures would hand to them.
    talks = (Conversation(rig, seed) for seed in range(100))
    talk = max(talks, key=lambda each: len(set(each.readers(writer)[0][:20]) & set(ring)))
    for _ in range(40):
        assert not talk.passes(writer, ring)
        rig.leave(next(name for name in talk.readers(writer)[0] if name not in ring))


@pytest.mark.parametrize(("peak", "present"), [(40, 40), (60, 26), (100, 100), (200, 200), (200, 86)])
def test_the_odds_of_all_of_a_conversations_draws_add_up_to_the_bound(peak, present):
    rig, colluders, honest = night(peak, present)
    talk, odds = Conversation(rig, 1), Fraction(0)
    for _ in range(24):
        assert talk.passes(honest[0], {*honest, *colluders})
        lineup, (_, mark) = talk.circle.lineup, talk.readers(colluders[0])
        draw = Draw(present, len(colluders), len(lineup.members))
        odds += draw.forgery(lineup.lead, mark.passes + 1)
        talk.circle.disprove(talk.circle.seed)
    assert odds <= Fraction(1, 25_000)


def test_a_new_conversation_asks_no_more_readers_than_one_answer_does():
    rig, *_ = night(200, 200)
    talk = Conversation(rig, 1)
    talk.readers("h0")
    for member in talk.circle.lineup.members[: HELD_LEAD + 1]:
        assert talk.readers(rig.name_of[member])[1].least == HELD_LEAD


def test_silent_colluders_withhold_no_step_of_a_day_in_which_most_members_are_replaced():
    (rig, colluders, (writer, *honest)), lot = night(100, 100), Random(1)
    talks = [Conversation(rig, seed) for seed in range(5)]
    for hour in range(24):
        lot.shuffle(honest)
        honest[:10] = exchange(rig, honest[:10], f"hour {hour} ")
        assert all(talk.passes(writer, honest) and not talk.passes(colluders[0], colluders) for talk in talks)
    assert all(6 < talk.circle.draws < 15 for talk in talks)


def test_a_conversation_that_resumes_after_hours_gets_no_new_odds():
    town = Town(hosts=40, audit_rate=0.0)
    steps, circles = agent(town, 300), town.gateway.auditor._circles
    for talk, draws in (steps, 1), (steps, 2), (steps, 3), (agent(town, 300), 1):
        circles.clear()
        town.gateway.router.conversations = Conversations(town.gateway.runtime)
        next(talk)
        assert [each.draws for each in circles.values()] == [draws]


def test_a_conversation_gets_no_new_odds_at_a_gateway_that_has_no_record_of_it(monkeypatch):
    town, talk, shares = Town(hosts=40, gateways=3, audit_rate=0.0), [Message("user", "Begin.")], []
    real = circles.pass_mark
    monkeypatch.setattr(circles, "pass_mark", lambda *given: shares.append(given[-1]) or real(*given))
    for number, gateway in enumerate([*town.gateways.values()] * 2):
        gateway.auditor._circles.clear()
        asked = replace(request(tools=(TOOL,), must_call=True, max_tokens=40), messages=tuple(talk))
        completed(town, call := town.ask(asked, gateway=gateway))
        talk += [Message("assistant", call.text), Message("tool", f"Result {number}.")]
    assert len(shares) == 6 and shares[0] == Fraction(1, 2) and sum(shares) < 1


def test_the_shares_add_up_to_under_1_however_often_a_conversation_moves_and_is_drawn():
    assert 0.97 < sum(circles.share_of_odds(draws, unseen) for draws in range(60) for unseen in range(60)) < 1

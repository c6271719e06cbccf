"""Known issues of a host's start, and of `recover`."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from hearthnet.cli import recover
from hearthnet.cli.host import _find_model
from hearthnet.models.standin import STANDIN
from hearthnet.node.errors import SetupError
from tests.ledger.test_open_collusion import known

pytestmark = pytest.mark.real


def is_refused(step):
    try:
        asyncio.run(step)
    except SetupError:
        return True
    return False


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A host needs a model to start")
def test_a_host_starts_as_a_witness_while_a_halted_ledger_has_no_model():
    visitor = Mock(catch_up=AsyncMock(side_effect=SetupError("The ledger has halted")))
    visitor.ledger.roster.models = {}
    assert not is_refused(_find_model(STANDIN.name, visitor))


@pytest.mark.parametrize("stalls", [False, known(True, "It goes on with those that it has")])
def test_recover_stops_if_it_cannot_fetch_the_hand_overs(monkeypatch, stalls):
    visitor = Mock(follow=AsyncMock(return_value=False), wait=AsyncMock(return_value=not stalls))
    visitor.some_relays, visitor.ledger.leaping, visitor.ledger.roster.verdict_count = dict, stalls, 0
    monkeypatch.setattr(recover, "Visit", lambda *_: visitor)
    assert is_refused(recover._look(visitor, 1)) == stalls

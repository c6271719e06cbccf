"""`recover` needs the ledger's history, which shows what earlier recoveries have forfeited."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from hearthnet.cli import recover
from hearthnet.node.errors import SetupError

pytestmark = pytest.mark.real


def is_refused(step):
    try:
        asyncio.run(step)
    except SetupError:
        return True
    return False


@pytest.mark.parametrize("stalls", [False, True])
def test_recover_stops_if_it_cannot_fetch_the_hand_overs(monkeypatch, stalls):
    visitor = Mock(follow=AsyncMock(return_value=False), wait=AsyncMock(return_value=not stalls))
    visitor.some_relays, visitor.ledger.leaping, visitor.ledger.roster.verdict_count = dict, stalls, 0
    visitor.ledger.height = 1
    monkeypatch.setattr(recover, "Visit", lambda *_: visitor)
    assert is_refused(recover._look(visitor, 1)) == stalls

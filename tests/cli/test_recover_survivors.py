"""`recover apply` finds survivors that joined after the stopped relay's checkpoint."""

import asyncio
from types import SimpleNamespace
from unittest.mock import MagicMock, Mock

import pytest

from hearthnet.cli import recover
from hearthnet.ledger.consensus import recovery
from tests.ledger.book_rig import Rig


def test_apply_asks_the_relays_of_its_own_store_if_those_of_its_checkpoint_are_dead(monkeypatch):
    rig = Rig()
    rig.block(rig.joining("rogue", invitation=rig.invitation("r0", "rogue")))
    newcomer, draft = rig.node("rogue"), recovery.propose(rig.genesis, rig.roster, 9, [], rig.time)

    async def look(visitor, blocks, more={}):  # noqa: B006
        return recover._Halt(9, rig.roster) if more.get(newcomer.id) == newcomer.address else None

    monkeypatch.setattr(recover, "_look", look)
    monkeypatch.setattr(recover, "_read", lambda _: draft)
    monkeypatch.setattr(recover, "open_state", MagicMock())
    monkeypatch.setattr(recover, "Chain", Mock(return_value=Mock(roster=rig.roster, head=Mock(height=9))))
    monkeypatch.setattr(recover, "_check_current", Mock(side_effect=InterruptedError("the halt is found")))
    visitor = Mock()
    visitor.folder.permitted = dict
    with pytest.raises(InterruptedError):
        asyncio.run(recover._apply(SimpleNamespace(file=["signed"]), visitor))

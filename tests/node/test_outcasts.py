"""A node that the network will never take is told why."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from hearthnet.cli.network import _invitation
from hearthnet.cli.votes import _cast
from hearthnet.gateway.core import Gateway
from hearthnet.ledger.roster import Roster
from hearthnet.ledger.state.book import Plan
from hearthnet.ledger.state.draft import Writes
from hearthnet.ledger.state.transactions import AddFounder, Expel, Opinion
from hearthnet.net.store import MemoryStore
from hearthnet.node.condition import Cause, Contact, assess
from hearthnet.node.config import GatewayConfig, RelayConfig
from hearthnet.node.errors import SetupError
from hearthnet.node.folder import Folder
from tests.gateway.rig import town
from tests.ledger.book_rig import Rig, key


@pytest.mark.parametrize("snapshot_blocks", [128, 4])
def test_a_node_whose_genesis_was_altered_before_it_joined_says_so(tmp_path, snapshot_blocks):
    network, folder = town(snapshot_blocks=snapshot_blocks), Folder(tmp_path)
    network.world.run(40)
    folder.config, folder.key = GatewayConfig(), key("user")
    machine = network.world.machine("10.9.9.9")
    ledger = Gateway(
        machine, replace(network.genesis, name="altered"), MemoryStore(machine), folder.key
    ).ledger
    network.world.run(30)
    (problem,) = assess(folder, ledger, Contact(ledger.linked))
    assert "genesis" in problem.text


def test_an_expelled_relay_whose_operator_is_no_founder_is_told_so(tmp_path):
    rig, folder = Rig(), Folder(tmp_path)
    rig.block(rig.joining("rogue", invitation=rig.invitation("r0", "rogue")))
    rig.decree(Expel(rig.node("rogue").operator))
    assert not rig.listed("rogue")
    folder.config, folder.genesis = RelayConfig(address="rogue.example:7000"), rig.genesis
    folder.key, folder.operator = key("rogue"), key("operator of rogue")
    folder.invitation = rig.invitation("r0", "rogue")
    ledger = SimpleNamespace(
        roster=Roster(rig.genesis, rig.follower.image()), height=9, time=rig.time, leased=lambda: True
    )
    assert Cause.DROPPED in [problem.cause for problem in assess(folder, ledger, Contact(linked=True))]


def test_an_upgrade_publishes_whom_an_earlier_release_expelled():
    rig, guests = Rig(), ("rogue", "guest")
    rig.block(*(rig.joining(name, invitation=rig.invitation("r0", name)) for name in guests))
    rig.decree(Expel(rogue := rig.node("rogue").operator))
    # As 0.3.0 leaves it.
    for roster in (rig.roster, rig.follower):
        roster.restore(replace(roster.image(), expelled=()))
    rig.apply(Plan((), Writes({}, {}, {}, {}, {}, {"quotas_shown": 0})))
    rig.block()
    assert rig.follower.image().expelled == (rogue,)


@pytest.mark.real
def test_no_command_takes_an_operator_whose_host_was_dropped():
    rig = Rig()
    rig.block(rig.joining("cheat"))
    rig.present.append("cheat")
    for opinion in (Opinion.ADMIT, Opinion.FAIL):
        rig.rule("cheat", opinion)
    operator, visitor = rig.node("cheat").operator, Mock(catch_up=AsyncMock())
    visitor.ledger.roster, visitor.folder.genesis = rig.follower, rig.genesis
    visitor.folder.key, visitor.folder.operator = key("r0"), key("operator of r0")
    visitor.commits, visitor.ledger.time = AsyncMock(return_value=False), rig.time
    with pytest.raises(SetupError, match="no invitation brings it back"):
        asyncio.run(_invitation(key("its relay").id, operator, 0, 600, visitor))
    with pytest.raises(SetupError, match="dropped"):
        asyncio.run(_cast(AddFounder(operator), visitor))
    visitor.submit.assert_not_called()

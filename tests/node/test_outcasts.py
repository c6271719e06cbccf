"""A node that the network will never take is told why."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from hearthnet.gateway.core import Gateway
from hearthnet.ledger.roster import Roster
from hearthnet.ledger.state.transactions import Expel
from hearthnet.net.store import MemoryStore
from hearthnet.node.condition import Cause, Contact, assess
from hearthnet.node.config import GatewayConfig, RelayConfig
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

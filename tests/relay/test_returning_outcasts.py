"""Survivors dial the relays that a recovery unlisted, and that must not count against one that returns."""

import pytest

from tests.release.test_resuming import Resumed


@pytest.mark.parametrize("seconds", [30, 31])
def test_a_relay_that_joins_again_after_a_recovery_is_reachable_for_every_other(seconds):
    network = Resumed("0.3.0", "a recovery is signed")
    gone, survivors = network.moment["gone"], list(network.relays.values())
    network.world.run(seconds)
    assert all(relay.lane.mesh.unreachable(each) for relay in survivors for each in gone)
    for each in gone:
        network.restart(each)
    network.world.run(90)
    assert all(each in network.ledger.roster.nodes for each in gone)
    meshes = [mesh for relay in survivors for mesh in (relay.mesh, relay.lane.mesh)]
    assert not any(mesh.unreachable(each) for mesh in meshes for each in gone)

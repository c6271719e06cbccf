"""A gateway leaves an entry that it can reach, but that has lost touch with the other relays."""

import pytest

from tests.gateway.rig import completed, request
from tests.overlay.test_choice import club


@pytest.mark.parametrize("place", [0, 1])
@pytest.mark.parametrize("idle", [18, 25, 45, 90, 150])
def test_an_idle_gateway_whose_entry_is_cut_off_from_the_ledger_refuses_nothing(idle, place):
    network = club(5, 4, seed=idle)
    network.world.run(15)
    entry = network.gateway.client.entries.kept[place]
    others = [network.machines[relay] for relay in network.relays if relay != entry]
    network.world.partition([network.machines[entry]], others)
    network.world.run(idle)
    for number in range(20):
        completed(network, network.ask(request(f"Name {number} rivers.", max_tokens=8)))


def test_a_halt_brings_in_no_standby():
    network = club(5, 4)
    entries = network.gateway.client.entries
    stopped, kept = [relay for relay in network.relays if relay not in entries.candidates], entries.kept
    for relay in stopped:
        network.machines[relay].crash()
    network.world.run(40)
    for relay in stopped:
        network.restart(relay)
    network.world.run(40)
    assert network.gateway.ready and entries.kept == list(entries.relay_links.open) == kept

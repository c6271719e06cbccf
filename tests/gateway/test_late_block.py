"""A gateway that starts while a block is late is not in an outage."""

import pytest

from hearthnet.gateway.outcome import Options
from hearthnet.lab.network import Network
from tests.gateway.rig import completed, lost_to, request


def hold_syncs(machine, seconds):
    real, until = machine.store.write, machine.now() + seconds

    def write(batch, durable=None):
        real(batch, durable and (lambda: machine.call_later(max(0, until - machine.now()), durable)))

    machine.store.write = write


@pytest.mark.parametrize("late", [0, 5, 9])
def test_a_gateway_that_starts_while_a_block_is_late_serves_its_first_query(late):
    network = Network(1, relays=4, hosts=8).start()
    network.world.run(20)
    for relay in network.relays:
        hold_syncs(network.machines[relay], late)
    network.restart(next(iter(network.gateways)))
    reading = network.ask(request(), Options(deadline=60))
    assert not lost_to("no_committee_majority", network, reading)
    completed(network, reading)


@pytest.mark.parametrize(("halted", "within"), [(0, 15), (25, 3)])
def test_one_that_starts_in_a_halt_refuses_and_waits_only_while_a_lease_would_last(halted, within):
    network = Network(1, relays=4, hosts=8).start()
    network.world.run(20)
    for relay in network.relays:
        hold_syncs(network.machines[relay], 100)
    network.world.run(halted)
    network.restart(next(iter(network.gateways)))
    began, reading = network.world.time, network.ask(request(), Options(deadline=60))
    assert lost_to("no_committee_majority", network, reading)
    assert network.world.time - began < within + 0.5

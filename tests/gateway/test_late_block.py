"""A gateway that starts while a block is late is not in an outage."""

import pytest

from hearthnet.gateway.outcome import Options
from hearthnet.lab.network import Network
from tests.gateway.rig import completed, lost_to, request

LATE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a first lease takes a new block")


def hold_syncs(machine, seconds):
    real, until = machine.store.write, machine.now() + seconds

    def write(batch, durable=None):
        real(batch, durable and (lambda: machine.call_later(max(0, until - machine.now()), durable)))

    machine.store.write = write


@pytest.mark.parametrize("late", [0, pytest.param(5, marks=LATE)])
def test_a_gateway_that_starts_while_a_block_is_late_serves_its_first_query(late):
    network = Network(1, relays=4, hosts=8).start()
    network.world.run(20)
    for relay in network.relays:
        hold_syncs(network.machines[relay], late)
    network.restart(next(iter(network.gateways)))
    reading = network.ask(request(), Options(deadline=60))
    assert not lost_to("no_committee_majority", network, reading)
    completed(network, reading)

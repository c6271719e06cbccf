"""Relays that are far apart reopen the links that they lose."""

import pytest

from tests.gateway.rig import completed, lost_to, request, town

LATE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="new links and a block take longer")


@pytest.mark.parametrize("within", [60, pytest.param(15, marks=LATE)])
def test_service_returns_after_a_pause_on_slow_links(within):
    network = town(hosts=6, relays=7)
    world, relays = network.world, [network.machines[relay] for relay in network.relays]
    world.delay = lambda sender, receiver: 2.2 if sender in relays and receiver in relays else 0.025

    def keep_asking(seconds):
        """Only links that are in use are closed for silence."""
        for seed in range(seconds // 2):
            network.ask(request(seed=seed))
            world.run(2)

    keep_asking(30)
    for machine in relays[:3]:
        machine.pause()
    keep_asking(30)
    for machine in relays[:3]:
        machine.resume()
    world.run(within)
    for seed in range(5):
        reading = network.ask(request(seed=seed))
        assert not lost_to("no_committee_majority", network, reading)
        completed(network, reading)

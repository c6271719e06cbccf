"""Relays that are far apart reopen the links that they lose."""

import pytest

from tests.gateway.rig import completed, lost_to, request, town
from tests.gateway.test_overload import done

LATE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="new links and a block take longer")


def slow_down(network):
    relays = [network.machines[relay] for relay in network.relays]
    network.world.delay = lambda sender, receiver: 2.2 if sender in relays and receiver in relays else 0.025
    return relays


def keep_asking(network, seconds, **fields):
    """Only links that are in use are closed for silence."""
    readings = []
    for seed in range(seconds // 2):
        readings.append(network.ask(request(seed=seed, **fields)))
        network.world.run(2)
    return readings


@pytest.mark.parametrize("within", [60, pytest.param(15, marks=LATE)])
def test_service_returns_after_a_pause_on_slow_links(within):
    network = town(hosts=6, relays=7)
    world, relays = network.world, slow_down(network)
    keep_asking(network, 30)
    for machine in relays[:3]:
        machine.pause()
    keep_asking(network, 30)
    for machine in relays[:3]:
        machine.resume()
    world.run(within)
    for seed in range(5):
        reading = network.ask(request(seed=seed))
        assert not lost_to("no_committee_majority", network, reading)
        completed(network, reading)


@pytest.mark.parametrize("seed", [2, 3])
def test_a_host_is_heard_over_paths_whose_round_trip_takes_9_s(seed):
    network = town(seed, hosts=6, relays=7)
    slow_down(network)
    readings = keep_asking(network, 60, max_tokens=20)
    network.finish(*readings)
    assert all(map(done, readings))

"""A long or uneven round trip, as through Tor, is not taken for a full uplink."""

from random import Random

import pytest

from tests.gateway.rig import town
from tests.gateway.test_overload import documents, done, load, took


@pytest.mark.parametrize("uneven", ["from moment to moment", "from entry to entry"])
def test_uneven_round_trips_cost_a_modest_load_nothing(uneven):
    network, lot = town(hosts=6, relays=6, profile="fast"), Random(1)
    ours = network.gateway.runtime
    steady = {network.machines[relay]: 0.2 + place / 10 for place, relay in enumerate(network.relays)}

    def delay(sender, receiver):
        if ours not in (sender, receiver):
            return 0.025
        return lot.uniform(0.3, 0.6) if "moment" in uneven else steady[receiver if sender is ours else sender]

    network.world.delay = delay
    network.restart(next(iter(network.gateways)))
    network.world.run(20)
    network.finish(*(readings := load(network, 5, 30, documents(8000, 10))))
    assert all(map(done, readings)) and took(readings)[len(readings) // 2] < 3

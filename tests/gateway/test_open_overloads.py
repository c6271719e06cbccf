"""Overloads that are not yet handled as they should be."""

from random import Random
from statistics import median

import pytest

from hearthnet.gateway.outcome import Options
from hearthnet.routing import core
from tests.gateway.rig import tool_request, town
from tests.gateway.test_overload import documents, done, load


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Light users' queues are worked off slowly")
def test_tool_calls_are_quick_again_15_s_after_an_overload_by_many_light_users():
    network, lot = town(hosts=6, relays=7, gateways=20, entry_rate=10_000.0), Random(1)
    calls, gateways = documents(12_000, 20, tool_request), list(network.gateways.values())

    def offer(rate, seconds):
        readings = []
        for _ in range(round(rate * seconds)):
            readings.append(network.ask(next(calls), Options(deadline=120), lot.choice(gateways)))
            network.world.run(1 / rate)
        return readings

    offer(5, 25)
    offer(0.5, 15)
    network.finish(*(after := offer(0.5, 15)))
    assert median(each.ended - each.asked if done(each) else 120 for each in after) < 15


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Hosts take a gateway's word for its share")
def test_light_users_are_served_beside_a_modified_gateway_that_claims_to_be_light(monkeypatch):
    monkeypatch.setattr(core, "tier_for", lambda placed, hosts: 0)
    network = town(hosts=5, relays=7, gateways=2)
    heavy, light = network.gateways.values()
    load(network, 10, 10, documents(60, 20_000), [heavy])
    network.finish(*(readings := load(network, 2, 2, documents(2000, 20), [light])))
    assert all(map(done, readings))

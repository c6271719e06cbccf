"""Overloads that are not yet handled as they should be."""

from random import Random
from statistics import median

import pytest

from hearthnet.gateway.outcome import Options
from hearthnet.lab.bench.player import Player
from hearthnet.lab.bench.traffic import SHAPES, Traffic
from hearthnet.lab.bench.workload import Shard
from hearthnet.models.standin import STANDIN
from hearthnet.routing import core
from tests.gateway.rig import request, tool_request, town
from tests.gateway.test_overload import documents, done, load, took


def refused(readings, *causes):
    """Those refused as overloaded, for these causes. Any other failure is one that no mark excuses."""
    failures = [each.endings[0] for each in readings if not done(each)]
    if others := [each for each in failures if each.code != "overloaded" or each.cause not in causes]:
        pytest.fail(f"Queries failed in another way: {others}")
    return failures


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
    assert not refused(readings, "hosts_full")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Jurors stay near their limit at 85% load")
def test_no_tool_call_is_refused_15_s_after_a_minutes_overload_by_many_light_users():
    network = town(hosts=10, relays=7, gateways=30, entry_rate=10_000.0)
    calls = documents(12_000, 100, tool_request)
    load(network, 14, 60, calls, Random(1).choices(list(network.gateways.values()), k=840))
    load(network, 1.2, 15, calls)
    network.finish(*(after := load(network, 1.2, 15, calls)))
    if median(each.ended - each.asked if done(each) else 60 for each in after) >= 15:
        pytest.fail("Most calls are slow or refused, which the mark doesn't excuse")
    assert not refused(after, "jurors_full") and median(took(after)) < 8


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Only the heavy user outwaits full polls")
def test_a_light_users_tool_calls_are_served_beside_one_users_overload():
    lost = []
    for seed in range(1, 5):
        network = town(seed, hosts=8, relays=7, gateways=2, profile="peak", entry_rate=2000.0)
        heavy, light = network.gateways.values()
        calls = load(network, 16, 40, documents(1600, 20, tool_request), [light] + [heavy] * 15)[::16]
        network.finish(*calls)
        lost += refused(calls, "jurors_full")
    if len(lost) > 160 / 5:
        pytest.fail(f"{len(lost)} of 160 calls were refused, and the mark excuses only a fifth")
    assert not lost


class Unchecked(Player):
    def compare(self, request, text, finish):
        return True, True


def test_the_peak_is_served_with_a_fifth_of_conversations_calling_tools():
    network = town(hosts=16, relays=7, gateways=4, profile="peak", audit_rate=0.025, tick_seconds=0.8)
    gateways = list(network.gateways.values())
    turns = Traffic(SHAPES["peak"], 16, 20, 50, 801, tools=0.2).turns(Shard())
    player = Unchecked(
        network.world.machine("load"), STANDIN, turns, lambda user: gateways[int(user[1:]) % 4]
    )
    player.start()
    while not player.done:
        network.world.run(1)
        assert "overloaded" not in {record.outcome for record in player.records}


SLOW_JURORS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="Slow jurors get an equal share")


@pytest.mark.parametrize("profile", ["mid", pytest.param("peak", marks=SLOW_JURORS)])
def test_tool_calls_can_use_nine_tenths_of_the_hosts_summed_speed(profile):
    network = town(hosts=10, relays=7, gateways=2, profile=profile, audit_rate=0.0)
    # A host and four jurors read each call.
    capacity = sum(host.engine.speed for host in network.hosts.values()) / (5 * 2020)
    network.finish(*(calls := load(network, 0.9 * capacity, 60, documents(8000, 20, tool_request))))
    assert not refused(calls, "jurors_full", "hosts_full")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Two passes of four are a tie")
def test_five_hosts_keep_up_with_as_many_tool_calls_as_when_two_jurors_were_enough():
    network = town(hosts=5, relays=7, gateways=2)
    capacity = sum(host.engine.speed for host in network.hosts.values()) / (3 * 2020)
    network.finish(*(calls := load(network, 0.9 * capacity, 40, documents(8000, 20, tool_request))))
    assert not refused(calls, "jurors_full") and took(calls)[-1] < 12


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="Programs don't take turns at the entries' limit"
)
def test_a_question_passes_other_programs_that_use_up_the_entries_limit():
    network, text = town(hosts=8, relays=5, profile="instant", entry_rate=5.0), "A word. " * 3500
    for n in range(200):
        network.ask(request(f"{n} {text}", n, max_tokens=3), Options(deadline=60, client=f"batch {n % 3}"))
    network.world.run(5)
    questions = [network.ask(request(seed=n, max_tokens=3), Options(client="person")) for n in range(3)]
    network.finish(*questions)
    assert max(each.ended - each.asked for each in questions) < 1

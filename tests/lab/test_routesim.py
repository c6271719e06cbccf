"""Routing's targets, on a small simulated network."""

import pytest

from hearthnet.lab.bench.traffic import SHAPES, Traffic
from hearthnet.lab.bench.workload import Shard
from hearthnet.lab.routesim import gateway
from hearthnet.lab.routesim.simulation import Simulation, Trouble
from hearthnet.ledger.bulletin import LEAST_WIDTH


def prepare(shape, hosts=30, warmup=40, seconds=36, load=1.0, age=0, seed=5, **trouble):
    traffic = Traffic(SHAPES[shape], hosts, seconds, warmup, 5, load)
    simulation = Simulation(hosts, seed, traffic.turns(Shard()), warmup, Trouble(**trouble))
    simulation.age(age, traffic.past(age, Shard()))
    return simulation


def simulate(*given, **named):
    figures = prepare(*given, **named).run()[1]
    assert figures["promises"]["one_ending"]["examples"] == []
    return figures


def test_an_aged_network_has_listed_its_popular_texts_and_serves_them_from_cache():
    new, aged = simulate("peak"), simulate("peak", age=900)
    assert aged["completed_share"] == 1
    assert aged["cache_hits"]["of_infinite_cache"] > 0.8 > new["cache_hits"]["of_infinite_cache"]
    assert aged["cache_hits"]["infinite_cache"] > new["cache_hits"]["infinite_cache"]


def test_the_peak_is_served_quickly_from_cache_and_replays_exactly():
    figures = simulate("peak")
    assert figures["completed_share"] == 1
    assert figures["added_ttft_seconds"]["p50"] < 0.45
    assert figures["cache_hits"]["of_infinite_cache"] > 0.5
    assert figures == simulate("peak")


def test_every_query_completes_when_a_tenth_of_the_hosts_crash():
    assert simulate("peak", kill=0.1, churn=1.0)["completed_share"] == 1


def test_a_flash_crowd_is_spread():
    figures = (simulation := prepare("flash")).run()[1]
    assert figures["by_group"]["crowd"]["completed_share"] == 1
    assert figures["by_group"]["crowd"]["added_ttft_seconds"]["p99"] < 3.6
    assert figures["busiest_host_to_mean"] < 3
    ledger = simulation.network.ledger
    assert any(entry.width_at(ledger.time) > LEAST_WIDTH for entry in ledger.roster.bulletin.values())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="since the sharing lot it has about 2.2 times")
def test_a_flash_crowds_busiest_host_has_under_twice_the_mean_load():
    for seed in 1, 2, 3, 5:
        assert simulate("flash", seed=seed)["busiest_host_to_mean"] < 2


FEIGNED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="A slot may say that it has no pin")


@pytest.mark.parametrize(
    ("cheat", "seeds"),
    [("modest+haggle", [5]), ("modest+ambush", [5]), pytest.param("modest+lull", [5, 8], marks=FEIGNED)],
)
def test_stallers_hold_an_aged_networks_p99_to_2_1_s(cheat, seeds):
    for seed in seeds:
        assert simulate("peak", age=3600, seed=seed, cheat=cheat)["added_ttft_seconds"]["p99"] < 2.1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A stall leaves no evidence")
def test_stallers_lose_most_of_their_conversations():
    figures = simulate("chat", hosts=80, warmup=60, load=0.5, cheat="modest+stall")
    assert figures["readers"]["colluders_read_conversations"] < 0.1


@pytest.mark.parametrize("queued", [0, 5])
def test_at_twice_its_capacity_the_network_refuses_quickly_and_stays_full(monkeypatch, queued):
    """Routing takes under 3 s to find that there is no room, with the gateway's queue or without it."""
    if not queued:
        monkeypatch.setattr(gateway, "OVERLOAD_WAIT_SECONDS", 0)
    figures = simulate("chat", hosts=6, warmup=60, seconds=30, load=6.4)
    full = simulate("chat", hosts=6, warmup=60, seconds=30, load=3.2)
    assert figures["answers_per_second"] > 0.9 * full["answers_per_second"]
    assert figures["failed"].keys() == {"overloaded"}
    assert figures["seconds_to_fail"]["p99"] < queued + 3


def test_a_heavy_user_does_not_starve_light_ones():
    groups = simulate("heavy", hosts=10, warmup=20, seconds=60)["by_group"]
    assert groups["heavy"]["completed_share"] < 0.9
    assert groups["others"]["completed_share"] == 1

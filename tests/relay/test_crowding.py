"""A door's measure of its hosts: whom it turns first turns away from, and what junk can make of that."""

import random
from itertools import product

import pytest

from hearthnet.lab.scripted import host_record
from hearthnet.lab.world import World
from hearthnet.overlay.wire.cells import Crowding
from hearthnet.relay.core import HOUSEKEEPING_SECONDS
from hearthnet.relay.crowding import MEMORY_SECONDS, SMALL_BYTES, Crowds
from tests.audit.test_only_judging import only_judge
from tests.gateway.rig import request, town


def door(hosts, rates, seconds=120):
    """A door that has been sent openings for each host at its rate, with how many it passed to each."""
    world, lots, passed = World(1), random.Random(1), [0] * len(hosts)
    crowds = Crowds(world.machine("10.0.0.1").now)
    for _ in range(seconds):
        for host, rate in zip(hosts, rates, strict=True):
            for _ in range(int(rate + lots.random())):
                passed[host.number] += not crowds.admit(host, Crowding.BUSY)
        world.run(1)
        crowds.review(hosts)
    return world, crowds, passed


@pytest.mark.parametrize("seed", range(10))
def test_no_junk_makes_a_door_call_over_a_quarter_of_its_hosts_crowded(seed):
    lots = random.Random(seed)
    hosts = [host_record(number, "m", 2500) for number in range(lots.randint(1, 50))]
    _, crowds, _ = door(hosts, [lots.choice([0, 0.1, 0.1, 3, 20]) for _ in hosts], seconds=40)
    said = [crowds.admit(host, Crowding.NONE) for host in hosts]
    assert said.count(None) >= 3 * len(hosts) / 4


def test_a_host_that_draws_a_crowd_gets_a_few_times_the_usual_openings_and_all_later_turns():
    hosts = [host_record(number, "m", 2500) for number in range(40)]
    world, crowds, passed = door(hosts, [20] + [0.1] * 39)
    assert 12 < passed[0] < 4 * 12
    while not crowds.admit(hosts[0], Crowding.BUSY):
        pass
    assert crowds.admit(hosts[0], Crowding.SWAMPED) is None
    world.run(5 * MEMORY_SECONDS)
    crowds.review(hosts)
    assert crowds.admit(hosts[0], Crowding.NONE) is None


def test_idle_hosts_of_another_kind_make_no_host_look_crowded():
    members = [host_record(number, "m", 2500) for number in range(4)]
    others = [host_record(number, "m" * (1 + number % 2), 2500, member=number % 2) for number in range(4, 40)]
    assert door(members + others, [1] * 4 + [0] * 36)[2][:4] == [120] * 4


def test_hosts_that_only_judge_make_no_writer_look_crowded():
    network = town(hosts=20, relays=6)
    hosts = list(network.hosts)
    only_judge(network, hosts[4:])
    for _ in range(6):
        for relay, host in product(network.relays.values(), hosts[:4]):
            assert not relay._crowds.admit(relay.ledger.roster.nodes[host], Crowding.NONE)
        network.world.run(HOUSEKEEPING_SECONDS)


OLD_LIMITS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="Limits date from the last review")


@pytest.mark.parametrize("size", [SMALL_BYTES, pytest.param(8 * SMALL_BYTES, marks=OLD_LIMITS)])
def test_a_burst_that_is_spread_evenly_makes_no_host_look_crowded(size):
    hosts = [host_record(number, "m", 2500) for number in range(8)]
    _, crowds, _ = door(hosts, [0] * 8, seconds=1)
    if any(crowds.admit(host, Crowding.BUSY, size) for host in hosts * 4):
        pytest.fail("a host looked crowded before the burst")
    assert not any(crowds.admit(host, Crowding.NONE, size) for host in hosts * 100)


def test_a_burst_for_one_host_is_still_turned_away():
    hosts = [host_record(number, "m", 2500) for number in range(8)]
    _, crowds, _ = door(hosts, [0] * 8, seconds=1)
    assert sum(not crowds.admit(hosts[0], Crowding.BUSY, SMALL_BYTES) for _ in range(800)) == 4


def test_few_of_a_burst_of_short_prompts_need_a_second_attempt():
    network = town(profile="instant", entry_rate=5000.0)
    network.world.run(10)  # Until its first review, a door has no limits.
    network.finish(*(network.ask(request(f"Tide {seed}?", seed, max_tokens=1)) for seed in range(400)))
    assert network.gateway.counters()["completed_total"] == 400
    assert network.gateway.counters()["attempts_total"] < 600

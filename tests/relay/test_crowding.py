"""A door's measure of its hosts: whom it turns first turns away from, and what junk can make of that."""

import random

import pytest

from hearthnet.lab.scripted import host_record
from hearthnet.lab.world import World
from hearthnet.overlay.wire.cells import Crowding
from hearthnet.relay.crowding import COMPLAINT_SECONDS, MEMORY_SECONDS, SMALL_BYTES, Crowds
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


def complain(crowds, hosts, accused, times=1):
    for _ in range(times):
        for host in accused:
            crowds.complain(host)
        crowds.review(hosts)


def late(crowds, hosts):
    return [host for host in hosts if crowds.admit(host, Crowding.SWAMPED)]


@pytest.mark.parametrize("seed", range(10))
def test_no_junk_makes_a_door_call_over_a_quarter_of_its_hosts_crowded(seed):
    lots = random.Random(seed)
    hosts = [host_record(number, "m", 2500) for number in range(lots.randint(1, 50))]
    _, crowds, _ = door(hosts, [lots.choice([0, 0.1, 0.1, 3, 20]) for _ in hosts], seconds=40)
    for _ in range(seed):
        complain(crowds, hosts, lots.sample(hosts, lots.randint(0, len(hosts) // 2)) + hosts[: seed % 4 * 3])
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


def test_a_host_with_repeated_complaints_keeps_only_its_later_turns_until_they_fade():
    hosts = [host_record(number, "m", 2500) for number in range(12)]
    world, crowds, _ = door(hosts, [0] * 12, seconds=1)
    complain(crowds, hosts, hosts[:1], times=2)
    assert late(crowds, hosts) == hosts[:1] and not crowds.admit(hosts[0], Crowding.LATE)
    world.run(COMPLAINT_SECONDS / 2)
    crowds.review(hosts)
    assert not late(crowds, hosts)


def test_a_host_that_stops_serving_for_a_moment_is_still_late():
    hosts = [host_record(number, "m", 2500) for number in range(12)]
    _, crowds, _ = door(hosts, [0] * 12, seconds=1)
    complain(crowds, hosts, hosts[:1], times=2)
    crowds.review(hosts[1:])
    crowds.review(hosts)
    assert late(crowds, hosts) == hosts[:1]


def test_one_mishap_that_ends_many_streams_makes_no_host_late():
    hosts = [host_record(number, "m", 2500) for number in range(12)]
    _, crowds, _ = door(hosts, [0] * 12, seconds=1)
    complain(crowds, hosts, hosts[:1] * 16)
    assert not late(crowds, hosts)


def test_no_host_is_late_when_all_are_slow():
    hosts = [host_record(number, "m", 2500) for number in range(12)]
    _, crowds, _ = door(hosts, [1] * 12)
    complain(crowds, hosts, hosts, times=10)
    complain(crowds, hosts, hosts[:2], times=10)
    assert not late(crowds, hosts)


def test_a_host_is_allowed_fewer_complaints_for_few_shares_and_no_more_for_many():
    hosts = [host_record(number, "m", 2500) for number in range(13)]
    _, crowds, _ = door(hosts, [0.05, 50] + [1] * 11)
    complain(crowds, hosts, hosts, times=5)
    complain(crowds, hosts, hosts[1:2], times=8)
    assert late(crowds, hosts) == hosts[:2]


def test_a_host_with_the_usual_complaints_is_not_late_after_a_rest():
    hosts = [host_record(number, "m", 2500) for number in range(12)]
    _, crowds, _ = door(hosts, [1] * 12)
    complain(crowds, hosts, hosts, times=3)
    crowds.review(hosts[1:])
    crowds.review(hosts)
    assert not late(crowds, hosts)


def test_false_complaints_make_a_fifth_late_at_most_and_then_no_other_host_busy():
    hosts = [host_record(number, "m", 2500) for number in range(13)]
    _, crowds, _ = door(hosts, [0] * 10 + [5] * 3, seconds=20)
    complain(crowds, hosts, hosts[:6], times=10)
    counts = []
    for _ in range(10):
        crowds.review(hosts)
        counts.append(len(late(crowds, hosts)))
        assert sum(bool(crowds.admit(host, Crowding.NONE)) for host in hosts) == counts[-1]
    assert 2 <= sum(counts) / 10 <= len(hosts) / 5 and max(counts) <= len(hosts) / 4


def test_idle_hosts_of_another_kind_make_no_host_look_crowded():
    members = [host_record(number, "m", 2500) for number in range(4)]
    others = [host_record(number, "m" * (1 + number % 2), 2500, member=number % 2) for number in range(4, 40)]
    assert door(members + others, [1] * 4 + [0] * 36)[2][:4] == [120] * 4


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

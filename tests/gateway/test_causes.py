"""A refusal names its true cause: an outage is not the user's overload, nor are lost relays lost hosts."""

from random import Random

import pytest

from hearthnet.gateway.outcome import Options
from hearthnet.models.request import Message, Request
from tests.gateway.rig import failed, request, tool_request, town, under_way
from tests.gateway.test_overload import documents, load


def codes(network, rate, deadline, words=50):
    readings = []
    for seed in range(15 * rate):
        readings.append(
            network.ask(request(f"{seed:03} " * words, seed, max_tokens=10), Options(deadline=deadline))
        )
        network.world.run(1 / rate)
    network.finish(*readings)
    return {reading.endings[0].code for reading in readings} - {"deadline_exceeded"}


def test_a_gateway_that_is_cut_off_under_load_blames_the_relays():
    network = town()
    network.world.isolate([network.gateway.runtime])
    assert codes(network, 20, 5) == {"no_relays"}


def test_a_cut_off_gateway_on_a_busy_machine_does_not_blame_its_processor():
    network, readings = town(), []
    network.world.isolate([machine := network.gateway.runtime])
    for seed in range(300):
        readings.append(network.ask(request(f"{seed:03} " * 50, seed, max_tokens=10), Options(deadline=5)))
        if network.world.random.random() < 0.2:
            machine.pause()
            network.world.run(0.15)
            machine.resume()
        network.world.run(0.05)
    network.finish(*readings)
    assert {reading.endings[0].code for reading in readings} - {"deadline_exceeded"} == {"no_relays"}


def test_a_gateway_that_is_cut_off_with_its_entries_does_not_blame_its_user():
    network = town(relays=22, committee_seats=4)
    entries = [network.machines[relay] for relay in network.gateway.client.entries.kept]
    network.world.isolate([network.gateway.runtime, *entries])
    found = codes(network, 25, 10)
    assert found and found <= {"no_relays", "no_committee_majority", "no_verified_host"}


@pytest.mark.parametrize("seed", [8, 9, 10])
def test_a_partition_is_not_called_an_overload_because_the_jurors_who_are_left_are_busy(seed):
    network, lot = town(seed, hosts=12, relays=7, profile="peak", audit_rate=0.25), Random(seed)
    load(network, 2, 12, calls := documents(12_000, 20, tool_request))
    half = lot.sample([*network.relays], 4) + lot.sample([*network.hosts], 6)
    network.world.isolate([network.gateway.runtime, *map(network.machines.get, half)])
    network.finish(*(readings := load(network, 2, 14, calls)))
    assert {each.endings[0].code for each in readings} <= {"no_committee_majority", "no_relays", "no_jury"}


def test_paused_hosts_behind_a_slow_uplink_are_not_called_an_overload():
    network = town(hosts=12)
    network.gateway.runtime.uplink.rate = 30_000
    for host in network.hosts:
        network.machines[host].pause()
    found = codes(network, 2, 8, words=2000)
    assert found and found <= {"no_relays", "no_jury", "no_verified_host"}


def test_paused_hosts_are_not_called_an_overload_once_the_entries_have_been_tested():
    """The test ends after about 15 s, just as the last query is refused."""
    network = town(6, hosts=12, relays=22, profile="fast")
    network.gateway.runtime.uplink.rate = 30_000
    network.finish(network.ask(request(max_tokens=10)))
    for host in network.hosts:
        network.machines[host].pause()
    readings = []
    for seed in range(30):
        readings.append(network.ask(request(f"{seed:03} " * 2000, seed, max_tokens=10), Options(deadline=8)))
        network.world.run(network.world.random.expovariate(2))
    network.finish(*readings)
    assert "overloaded" not in {reading.endings[0].code for reading in readings}


def test_an_answer_that_has_lost_its_relays_does_not_blame_the_hosts():
    network = town()
    reading, _ = under_way(network, request(max_tokens=2000))
    for relay in network.relays.keys() - {network.gateway.client.entries.kept[0]}:
        network.machines[relay].crash()
    assert failed(network, reading).code in ("no_relays", "no_committee_majority")


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_lost_hosts_are_not_called_lost_relays_because_one_relay_is_mute(seed):
    network = town(seed, hosts=18)
    mute = network.machines[network.gateway.client.entries.kept[0]]
    network.world.partition([mute], [each for each in network.machines.values() if each is not mute], True)
    for host in network.hosts:
        network.machines[host].crash()
    assert codes(network, 4, 30) == {"no_verified_host"}


def test_a_gateway_without_a_lease_does_not_say_that_a_model_is_unknown():
    network, asked = town(), Request("added-since", (Message("user", "Hello"),), 1)
    assert failed(network, network.ask(asked)).status == 404
    network.world.isolate([network.gateway.runtime])
    network.restart(next(iter(network.gateways)))
    assert failed(network, network.ask(asked)).code == "no_relays"

"""A peer's bad message costs at most its link. The commands run the long versions."""

import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

import pytest
from msgspec.structs import replace

from hearthnet.lab import scenes
from hearthnet.lab.backends.simulated import Simulation
from hearthnet.lab.checks import judge
from hearthnet.lab.fuzz import engines, limits
from hearthnet.lab.fuzz.fuzzer import RATES
from hearthnet.lab.fuzz.mutation import mutate
from hearthnet.lab.history import History
from hearthnet.net.link import SecureLink
from hearthnet.node.system import raise_file_limit
from hearthnet.overlay.wire import cells
from tests.devnet import Devnet

linux_only = pytest.mark.skipif(sys.platform != "linux", reason="memory is capped with prlimit")


def fuzzed(seed):
    """Ten seconds of the scenario's mutations, and the calm after them."""
    scenario = scenes.fuzz(seed)
    faults = tuple(replace(each, start=each.start / 3, end=each.end / 3) for each in scenario.faults)
    simulation = Simulation(replace(scenario, faults=faults, seconds=scenario.seconds - 20))
    simulation.fuzzer.rates |= {"tokens": RATES["tokens"]}
    return judge(History([simulation.run()])), simulation.fuzzer.mutations


def test_nodes_keep_every_promise_while_their_own_traffic_is_mutated_in_every_layer(monkeypatch):
    send, mutated, ways = SecureLink.send, [], set()

    def noted_mutation(data, lot):
        mutated.append(mutate(data, lot))
        return mutated[-1]

    def noted_send(link, message):
        if mutated and message is mutated[-1] and link.address:
            ways.add((link._runtime.ip[:4], link.address[:4]))
        send(link, message)

    monkeypatch.setattr("hearthnet.lab.fuzz.fuzzer.mutate", noted_mutation)
    monkeypatch.setattr(SecureLink, "send", noted_send)
    runs = [fuzzed(seed) for seed in range(6)]
    assert [each.examples for results, _ in runs for each in results.values() if each.violations] == []
    assert all(results["service_returns"].cases for results, _ in runs)
    mutations = sum((mutations for _, mutations in runs), Counter())
    assert mutations.keys() == RATES.keys()
    assert mutations >= Counter(link=720, payload=126, transaction=60)
    # Between relays, and both ways between a relay and a host or a gateway.
    assert len(ways) == 5


@pytest.mark.real
def test_an_engine_refuses_or_serves_hostile_requests(monkeypatch):
    monkeypatch.setattr(engines, "LONGEST_CALL_SECONDS", float("inf"))
    assert {"generated", "scored", "RequestError"} <= engines.hostile_requests(seed=1, cases=60)[
        0
    ].figures.keys()


def test_the_fuzzer_notices_a_parser_that_trusts_its_input(monkeypatch):
    monkeypatch.setattr(cells, "split", lambda cell: (bytes([cell[0], cell[1]]), cell[2:10], cell[10:]))
    with pytest.raises(IndexError):
        for seed in range(20):
            fuzzed(seed)


@pytest.mark.real
@linux_only
def test_the_largest_messages_fit_under_the_caps_on_memory_and_time():
    results = judge(History([limits.largest(seed=0, steps=8)]))
    assert [each.examples for each in results.values() if each.violations] == []
    assert all(results["referee"].figures["longest_event_seconds"].values())


@pytest.mark.real
@linux_only
def test_one_gateway_cannot_fill_a_hosts_memory():
    with ProcessPoolExecutor(1, max_tasks_per_child=1) as pool:
        assert pool.submit(limits.queued_requests, 40).result() < limits.HOST_MEMORY_BYTES >> 20


@pytest.fixture(scope="module")
def net(tmp_path_factory):
    raise_file_limit()
    with Devnet(tmp_path_factory.mktemp("floods")) as net:
        yield net


@pytest.mark.real
@linux_only
@pytest.mark.parametrize(("index", "name"), [(0, "unfinished handshakes"), (1, "unfinished messages")])
def test_one_address_cannot_fill_a_relays_memory(net, index, name):
    assert limits.flood(net.relays[index], name) is not None

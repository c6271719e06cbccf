"""A gateway that is paused or asleep blames no host, and completes each answer for which time is left."""

import pytest
from msgspec.structs import replace

from hearthnet.audit import auditor
from hearthnet.gateway.outcome import AuditState, Options, State
from hearthnet.ledger.records import Standing
from hearthnet.overlay.client.health import Outcome
from tests.gateway.rig import TOOL, cheat, completed, failed, request, route_to, tool_request, town, under_way
from tests.gateway.test_overload import documents, done, load


def pause(network, seconds):
    network.gateway.runtime.pause()
    network.world.run(seconds)
    network.gateway.runtime.resume()


def sleep(network, seconds, offline=None):
    """As a laptop does: its links die too, and it isn't told."""
    network.world.isolate([network.gateway.runtime])
    network.world.at(network.world.time + (offline or seconds), network.world.heal)
    pause(network, seconds + 0.01)


def blames_no_host(network):
    gateway = network.gateway
    counted = [gateway.counters()[name] for name in ("attempts_stalled_total", "attempts_late_total")]
    scores = [gateway.client.health.score(host) for host in network.hosts]
    return not any([*counted, *scores, gateway.auditor.counters["audit_complaints"]])


def streams(network, number, **fields):
    readings = [network.ask(request(seed=seed, **fields), Options(deadline=900)) for seed in range(number)]
    assert network.world.run_until(lambda: all(reading.query.trace.parts for reading in readings), 5)
    return readings


def test_a_pause_in_mid_answer_costs_no_host_its_stream():
    network = town()
    readings = streams(network, 10, max_tokens=1600)
    pause(network, 20)
    assert all(len(completed(network, reading).hosts) == 1 for reading in readings)
    assert blames_no_host(network)


def test_pause_after_pause_loses_no_answer_with_tools():
    network = town(hosts=6, relays=6)
    readings = streams(network, 12, max_tokens=5000, tools=(TOOL,))
    for _ in range(3):
        pause(network, 20)
        network.world.run(12)
    for reading in readings:
        completed(network, reading)
    assert blames_no_host(network)


@pytest.mark.parametrize("seconds", [5, 40, 100])
@pytest.mark.parametrize("seed", [1, 2])
def test_a_sleep_that_costs_every_link_blames_no_host_and_loses_no_answer(seed, seconds):
    network = town(seed)
    readings = streams(network, 6, max_tokens=600)
    readings += [
        network.ask(request("word " * 3000, n, max_tokens=9), Options(deadline=900)) for n in range(4)
    ]
    network.world.run(0.4)
    readings.append(network.ask(request(max_tokens=9), Options(deadline=900)))
    sleep(network, seconds)
    for reading in readings:
        completed(network, reading)
    assert network.gateway.counters()["audit_cases"] == 0  # A part that a host breaks off is always audited.
    assert blames_no_host(network)


def test_a_sleep_while_jurors_have_an_answer_is_held_against_no_one():
    network = town()
    reading = network.ask(request("word " * 3000, max_tokens=9), Options(deadline=900, audit_always=True))
    assert network.world.run_until(lambda: reading.query.state is State.CHECKING, 20)
    network.world.run(0.3)
    sleep(network, 100)
    assert completed(network, reading).audit is AuditState.PASSED
    assert blames_no_host(network) and network.gateway.counters()["attempts_total"] == 1


def test_a_request_that_came_while_an_idle_gateway_slept_waits_for_its_links():
    network = town()
    network.world.run(20)
    sleep(network, 40, offline=44)
    completed(network, network.ask(request(max_tokens=9), Options(deadline=900, waited=10)))


def test_a_pause_is_not_taken_for_a_long_wait_in_the_queue():
    network = town(hosts=5)
    readings = [network.ask(request(seed=seed, max_tokens=200), Options(deadline=100)) for seed in range(130)]
    network.world.run(2)
    assert network.world.run_until(lambda: network.gateway.counters()["queued_queries"] > 20, 0.3)
    pause(network, 55)
    network.finish(*readings)
    assert network.gateway.counters()["completed_total"] == 130


def test_a_new_query_does_not_wait_behind_all_that_piled_up_during_a_pause():
    network = town(hosts=5)
    streams(network, 1, max_tokens=2000)
    pause(network, 5)
    for seed in range(400):
        network.ask(request(seed=seed, max_tokens=200), Options(deadline=100))
    network.world.run(1)
    completed(network, reading := network.ask(request(max_tokens=5), Options(deadline=100)))
    assert reading.ended - reading.asked < 8


def test_an_answer_goes_on_and_new_queries_wait_while_open_cases_fill_their_memory(monkeypatch):
    monkeypatch.setattr(auditor, "MAX_OPEN_BYTES", 1000)
    network = town()
    for host in network.hosts.values():
        host.engine.score = lambda *_: lambda: None
    reading, host = under_way(network, request(max_tokens=300))
    network.machines[host.key.id].crash()
    assert network.world.run_until(lambda: network.gateway.auditor.open_cases, 10)
    new = network.ask(request(), Options(deadline=20))
    assert len(completed(network, reading).hosts) == 2
    assert failed(network, new).cause == "jurors_full"


def test_a_host_that_rests_for_its_stalls_is_still_counted_on_as_a_juror():
    network = town(hosts=6)
    for host in network.hosts:
        network.gateway.client.health.report(host, Outcome.FAILURE, 4)
    completed(network, network.ask(request(max_tokens=9, tools=(TOOL,))))


def test_an_answer_is_continued_after_a_sleep_in_which_its_host_left_and_verdicts_were_skipped():
    network = town(snapshot_blocks=8)
    reading, host = under_way(network, request(max_tokens=600), Options(deadline=900))
    network.machines[host.key.id].crash()
    pause(network, 60)
    assert len(completed(network, reading).hosts) == 2


@pytest.mark.parametrize("honest", [True, False])
def test_jurors_decide_on_a_host_that_skipped_verdicts_have_suspended(honest):
    """The roster doesn't say whether it was for silence or for wrong answers."""
    network = town(builds=[] if honest else [cheat("swap")])
    host, roster = next(iter(network.hosts)), network.gateway.ledger.roster
    route_to(network, host)
    reading, _ = under_way(network, request(max_tokens=100))
    roster.nodes[host] = replace(roster.nodes[host], standing=Standing.SUSPENDED)
    roster.verdict_count += 1
    network.gateway._on_advance(None)
    roster.verdict_count -= 1
    if honest:
        assert completed(network, reading).audit is AuditState.PASSED
    else:
        assert failed(network, reading).code == "answer_disproved"


def test_an_answer_whose_deadline_passes_in_a_pause_does_not_blame_the_committee():
    network = town()
    reading = network.ask(request(max_tokens=20), Options(deadline=30, audit_always=True))
    assert network.world.run_until(lambda: reading.query.state is State.CHECKING, 5)
    network.world.run(0.05)  # The hearings have left, so findings are the first thing that it reads.
    pause(network, 60)
    assert failed(network, reading).code == "deadline_exceeded"


def test_calls_that_wait_behind_what_piled_up_during_a_pause_are_not_taken_for_an_overload():
    network, calls = town(hosts=5), documents(8000, 20, tool_request)
    streams(network, 1, max_tokens=2000)
    pause(network, 20)
    pile = [network.ask(next(calls), Options(deadline=120)) for _ in range(40)]
    network.world.run(1)
    network.finish(*pile, *(new := load(network, 1.25, 36, calls)))
    assert all(map(done, pile + new))

"""Whole nodes in the simulated world: each query ends once, in the right answer or an explicit failure."""

import gc
from functools import partial
from random import Random

import pytest

from hearthnet.gateway.outcome import AuditState, Completion, Options
from hearthnet.gateway.query import Query
from hearthnet.host.core import Host
from hearthnet.host.stream import Stream
from hearthnet.lab.network import Network, Reading
from hearthnet.lab.privacy.recording import Recording
from hearthnet.lab.privacy.traffic import marked_request, network_with_shared_operators
from hearthnet.lab.privacy.views import prompts_at_entry_operators
from hearthnet.ledger.records import Parameters
from hearthnet.models.engine import Grade, Token
from hearthnet.models.queueing import Job
from hearthnet.models.request import Message, Request, RequestError
from hearthnet.models.standin import STANDIN
from hearthnet.overlay.client.budget import BURST, RETRIES_A_SECOND
from hearthnet.overlay.client.health import Outcome
from hearthnet.overlay.wire.cells import Fault
from hearthnet.overlay.wire.messages import Declined, Reason
from hearthnet.overlay.wire.shares import Package
from tests.gateway.rig import (
    cheat,
    completed,
    ending_of,
    failed,
    request,
    right_answer,
    route_to,
    tool_request,
    town,
    under_way,
)


def carriers(network):
    return [relay for relay in network.relays.values() if len(relay.forwarder)]


@pytest.fixture
def network():
    return Network(1, parameters=Parameters(audit_rate=0.0)).start()


def test_an_answer_is_right_and_leaves_nothing_open(network):
    ending = completed(network, network.ask(request()))
    assert ending.completion_tokens == 300
    assert not carriers(network)
    assert network.gateway.counters()["attempts_total"] == 1


def test_a_second_turn_returns_to_its_host_and_its_cache(network):
    first = network.ask(request("Some background. " * 200, max_tokens=20))
    one = completed(network, first)
    turns = (*first.request.messages, Message("assistant", first.text), Message("user", "And then?"))
    two = completed(network, network.ask(Request(STANDIN.name, turns, 2, 20)))
    assert two.hosts == one.hosts
    assert two.cached_tokens > one.prompt_tokens - 64


@pytest.mark.parametrize("size", [10, 100_000, 400_000])
def test_large_prompts_and_long_answers_arrive_whole(size):
    network = Network(2, profile="instant").start()
    completed(network, network.ask(request("word " * (size // 5), max_tokens=20_000)))


@pytest.mark.parametrize("fault", ["crash", "pause"])
def test_an_answer_continues_on_another_host(network, fault):
    reading, host = under_way(network)
    getattr(network.machines[host.key.id], fault)()
    ending = completed(network, reading)
    assert ending.hosts[0] == host.key.id
    assert len(ending.hosts) == 2


def test_cancelling_reaches_the_host_at_once(network):
    reading, host = under_way(network)
    reading.query.cancel()
    network.world.run(0.1)
    assert (host.streams, reading.endings, carriers(network)) == (0, [], [])


def test_a_host_stops_when_its_gateway_vanishes(network):
    _, host = under_way(network, request(max_tokens=5000))
    network.gateway.runtime.crash()
    network.world.run(5)
    assert host.streams == 0


def test_a_deadline_ends_the_query_in_time(network):
    reading = network.ask(request(), Options(deadline=2.0))
    assert failed(network, reading).status == 504
    assert reading.ended - reading.asked <= 2.0
    assert not any(host.streams for host in network.hosts.values())


def test_queries_that_are_due_together_all_end_before_their_answers_are_drawn_for_audits(network):
    auditor, ended = network.gateway.auditor, []
    readings = [network.ask(request(seed=seed), Options(deadline=2.0)) for seed in range(3)]
    auditor.review = lambda *given: ended.append(sum(bool(reading.endings) for reading in readings))
    network.world.run(4)
    assert ended == [3, 3, 3]


def test_a_request_that_waited_out_its_deadline_is_never_sent(network):
    assert failed(network, network.ask(request(), Options(deadline=2.0, waited=2.5))).status == 504
    assert network.gateway.counters()["attempts_total"] == 0


def test_audit_always_completes_only_after_passes_from_most_readers(network):
    ending = completed(network, network.ask(request(max_tokens=20), Options(audit_always=True)))
    assert ending.audit is AuditState.PASSED
    assert network.gateway.counters()["audit_hearings"] == 4


@pytest.mark.parametrize("founders", [5, 6, 8])
def test_a_few_founders_who_each_run_a_relay_and_a_host_can_audit_every_answer(founders):
    network, lot = network_with_shared_operators(1, founders, founders, 1), Random(1)
    recording = Recording(network)
    for _ in range(8):
        reading = network.ask(marked_request(lot, 200, 20), Options(audit_always=True, deadline=20))
        assert completed(network, reading).audit is AuditState.PASSED
    assert prompts_at_entry_operators(recording) == []


def test_a_juror_of_a_broken_off_answer_is_no_entry_of_its_continuation():
    network, lot = network_with_shared_operators(3, 7, 7, 1), Random(1)
    recording = Recording(network)
    readings = [network.ask(marked_request(lot, 200, 200)) for _ in range(24)]
    network.world.run(1.5)
    network.machines[max(network.hosts, key=lambda host: network.hosts[host].streams)].crash()
    network.finish(*readings)
    assert {len(reading.endings[0].hosts) for reading in readings} == {1, 2}
    assert prompts_at_entry_operators(recording) == []


def test_a_query_starts_over_when_two_hosts_reject_its_tokens_and_no_third_is_left():
    network, asked = network_with_shared_operators(1, 5, 5, 1).start(), []

    def generate(host, honest, call, order):
        asked.append(host)
        if len(asked) == 1:
            network.world.at(network.world.time + 1.5, network.machines[host.key.id].crash)
        return host._decline(call, Declined(Reason.REJECTED)) if 1 < len(asked) <= 3 else honest(call, order)

    for host in network.hosts.values():
        host.generate = partial(generate, host, host.generate)
    network.world.run(5)
    reading = network.ask(request(), Options(whole=True))
    completed(network, reading)
    assert "answer_disproved" in [step.cause for step in reading.query.trace.steps]
    assert reading.ended - reading.asked < 20


class Forger(Host):
    """Sends tokens other than those that it signs."""

    class stream_class(Host.stream_class):
        def _advance(self):
            super()._advance()
            if len(self.tokens) > 20:
                self.tokens[-1] = Token(1, b"FORGED")


def test_unsigned_text_is_never_shown():
    network = Network(3, build_host=lambda index: Forger if index < 4 else Host).start()
    readings = [network.ask(request(seed=seed, max_tokens=60)) for seed in range(8)]
    assert any(len(completed(network, reading).hosts) > 1 for reading in readings)
    assert all(reading.text == right_answer(reading.request) for reading in readings)


def test_without_a_committee_majority_queries_are_refused_with_the_cause(network):
    entries = {entry.id for entry, _ in network.gateway.client.entries.usable()}
    for relay in set(network.relays) - entries:
        network.machines[relay].crash()
    network.world.run(25)
    assert failed(network, network.ask(request())).code == "no_committee_majority"
    assert network.gateway.counters()["attempts_total"] == 0


@pytest.mark.parametrize(("left", "waited"), [(60, 3), (1, 1)])
def test_what_needs_a_lease_before_its_query_begins_waits_as_long_as_a_query(network, left, waited):
    assert list(network.gateway.pauses_while_cut_off(left)) == []
    for relay in network.relays:
        network.machines[relay].crash()
    network.world.run(25)
    began = network.world.time
    for pause in network.gateway.pauses_while_cut_off(left):
        network.world.run(pause)
    assert waited - 0.3 < network.world.time - began < waited


def test_without_a_host_queries_are_refused_with_the_cause(network):
    for host in network.hosts:
        network.machines[host].crash()
    failure = failed(network, network.ask(request()))
    assert failure.code in ("no_verified_host", "no_jury") and "host" in failure.message


def test_queries_that_wait_to_retry_hold_up_no_others_and_are_not_refused_while_hosts_answer():
    network = town(hosts=16, profile="instant")
    budget, dead = network.gateway.client.budget, list(network.hosts)[:4]
    network.gateway.client.health.available = lambda host: True
    spend, opens = budget.spend, network.world.time + 8
    budget.spend = lambda: network.world.time > opens and spend()
    for host in dead:
        network.machines[host].crash()
    readings = []
    for seed in range(60):
        readings.append(network.ask(request(f"Name {seed} rivers.", seed, max_tokens=1)))
        network.world.run(0.1)
    network.finish(*readings)
    assert all(isinstance(reading.endings[0], Completion) for reading in readings)
    lucky = [each for each in readings if not any(step.host in dead for step in each.query.trace.steps)]
    assert 0 < len(lucky) < len(readings) and max(each.ended - each.asked for each in lucky) < 0.5


def test_a_query_has_its_whole_grace_each_time_that_it_finds_the_budget_spent():
    network = town(hosts=16)
    budget, world = network.gateway.client.budget, network.world
    budget.spend = lambda: world.time > opens
    route_to(network, first := next(iter(network.hosts)))
    network.machines[first].crash()
    opens, reading = world.time + 2, network.ask(request(max_tokens=900))
    assert world.run_until(lambda: reading.pieces, 5)
    world.run(12)
    steps = reading.query.trace.steps
    route_to(network, third := next(h for h in network.hosts if h not in {step.host for step in steps}))
    for host in (steps[-1].host, third):
        network.machines[host].crash()
    opens, before = world.time + 4, len(steps)
    completed(network, reading)
    assert "retry_budget" in {step.cause for step in steps[before:]}


def test_a_batch_that_meets_an_outage_is_refused_soon_and_retries_little():
    network = town(hosts=16)
    for host in network.hosts:
        network.machines[host].crash()
    readings = [network.ask(request(f"Name {seed} rivers.", seed)) for seed in range(100)]
    network.finish(*readings)
    assert {each.endings[0].code for each in readings} == {"no_verified_host"}
    assert max(each.ended - each.asked for each in readings) < 6
    assert network.gateway.counters()["attempts_total"] <= len(readings) + BURST + 6 * RETRIES_A_SECOND


def test_the_last_host_standing_does_not_serve_on_because_the_lottery_spares_it():
    network = Network(1, hosts=12, parameters=Parameters(audit_rate=0.0)).start()
    for host in list(network.hosts)[1:]:
        network.machines[host].crash()
    for seed in range(30):
        network.ask(request(f"Name {seed} rivers.", max_tokens=5))
        network.world.run(1)
    assert failed(network, network.ask(request())).code == "no_jury"


def test_an_address_over_its_rate_waits_and_is_then_told_so():
    network = Network(4, profile="instant", parameters=Parameters(entry_rate=1.0, audit_rate=0.0)).start()
    readings = [network.ask(request(seed=seed, max_tokens=1), Options(deadline=8)) for seed in range(30)]
    network.finish(*readings)
    statuses = [getattr(reading.endings[0], "status", 200) for reading in readings]
    assert set(statuses) == {200, 429}
    assert 4 <= statuses.count(200) <= 24


def test_gateway_and_host_free_a_finished_querys_prompt_without_the_collector():
    def holders():
        return sum(isinstance(each, Query | Package | Stream | Job) for each in gc.get_objects())

    network = Network(1).start()
    gc.collect()
    gc.disable()
    try:
        # A host forgets a finished call when its next share comes, so some host must be asked twice.
        for seed in range(len(network.hosts) + 1):
            reading = Reading(network.world, request(seed=seed, max_tokens=8), network.world.time)
            network.gateway.ask(reading.request, Options(), reading)
            completed(network, reading)
            network.world.run(10)
        held = holders()
        gc.collect()
        assert holders() == held
    finally:
        gc.enable()


def states(reading):
    return [(step.state.value, step.cause) for step in reading.query.trace.steps]


def test_a_trace_says_why_a_query_was_slow_and_holds_no_text(network):
    reading, host = under_way(network, request("A secret river."))
    network.machines[host.key.id].crash()
    ending, trace = completed(network, reading), reading.query.trace
    once = [("routing", ""), ("asking", ""), ("streaming", "")]
    assert states(reading) == [("queued", ""), *once, ("queued", "absent"), *once, ("completed", "")]
    assert trace.steps[-1].seconds == pytest.approx(reading.ended - reading.asked)
    assert tuple(part.host for part in trace.parts) == ending.hosts
    assert sum(part.tokens for part in trace.parts) == ending.completion_tokens
    assert "secret" not in repr(trace) and reading.text[:12] not in repr(trace)


def test_a_stopping_gateway_finishes_its_answers_and_their_audits():
    network = town(audit_rate=1.0)
    gateway, (reading, _) = network.gateway, under_way(network)
    gateway.drain()
    assert not gateway.ready and failed(network, network.ask(request())).code == "gateway_stopping"
    assert network.world.run_until(lambda: not gateway.unfinished, 30)
    assert [ending.audit for ending in reading.endings] == [AuditState.PASSED]


def test_a_gateway_that_cannot_wait_fails_its_queries_explicitly(network):
    reading, _ = under_way(network)
    network.gateway.abort()
    assert [ending.code for ending in reading.endings] == ["gateway_stopping"]


def test_an_undecided_audit_is_neither_a_pass_nor_a_fail():
    network = town(audit_rate=1.0)
    for host in network.hosts.values():
        host.engine.score = lambda request, answer, done, *_, **__: done(Grade.DOUBT) or (lambda: None)
    plain = completed(network, network.ask(request(max_tokens=5)))
    assert network.world.run_until(lambda: plain.audit is not AuditState.PENDING, 600)
    assert plain.audit is AuditState.UNDECIDED
    held = network.ask(request(seed=2, max_tokens=5), Options(audit_always=True))
    assert failed(network, held).code == "answer_unchecked"


@pytest.mark.parametrize("kind", ["stall", "stall+quits", "brag+loud+stall+quits"])
def test_a_host_that_stalls_is_left_soon_and_remembered(kind):
    network = town(hosts=13, builds=[cheat(kind)] * 2)
    network.gateway.auditor.complain = lambda *_: None  # As if they could tell probes, and answered those.
    readings = []
    for seed in range(240):
        readings.append(network.ask(request(f"Name {seed} rivers.", seed, max_tokens=5)))
        network.world.run(0.5)
    network.finish(*readings)
    waits = [reading.pieces[0][0] - reading.asked for reading in readings]
    assert max(waits) < 3
    assert 0 < sum(wait > 0.5 for wait in waits) <= 12


def test_a_host_that_refuses_what_others_answer_is_avoided():
    def refuse(*_, **__):
        raise RequestError("No.", "messages")

    network = town()
    liar = next(iter(network.hosts.values()))
    liar.engine.generate = refuse
    route_to(network, liar.key.id)
    network.finish(network.ask(request(max_tokens=5)))
    assert not network.gateway.client.health.available(liar.key.id)


def test_hosts_that_have_all_failed_are_used_again_as_soon_as_one_answers(network):
    for host in network.hosts:
        network.gateway.client.health.report(host, Outcome.FAILURE, weight=5)
    completed(network, network.ask(request(max_tokens=5)))


@pytest.mark.parametrize("down", ["host", "relay"])
@pytest.mark.parametrize("place", range(5))
def test_tool_calls_on_a_smallest_network_with_a_node_down_complete_or_are_refused_at_once(down, place):
    network = network_with_shared_operators(1, 5, 5, 1).start()
    network.machines[list(getattr(network, f"{down}s"))[place]].crash()
    for seed in range(6):
        reading = network.ask(tool_request(f"Look at {seed}.", seed))
        ending = ending_of(network, reading)
        assert reading.ended - reading.asked < 8, reading.query.trace
        assert isinstance(ending, Completion) or ending.code in ("no_jury", "answer_unchecked")


def test_a_prompt_that_no_host_can_read_in_time_is_not_uploaded_again_and_again(network):
    reading = network.ask(request("word " * 80_000), Options(deadline=10))
    assert failed(network, reading).status == 504
    assert network.gateway.counters()["attempts_total"] <= 1


def test_time_that_a_request_lay_unread_is_not_taken_for_an_overload(network):
    network.gateway.auditor.has_room = lambda: network.world.time > opens
    opens, options = network.world.time + 3, Options(deadline=60, waited=14)
    for reading in [network.ask(tool_request(seed=seed), options) for seed in range(3)]:
        completed(network, reading)


def test_one_entry_that_pleads_its_limit_is_not_believed(network):
    for host in list(network.hosts)[:3]:
        network.machines[host].crash()
    liar = network.relays[network.gateway.client.entries.usable()[0][0].id]
    liar._enter = lambda *cell: Fault.LIMITED
    for reading in [network.ask(request(seed=seed, max_tokens=5)) for seed in range(20)]:
        completed(network, reading)


@pytest.mark.parametrize(
    ("relays", "hosts", "fault"), [(32, 8, Fault.NO_HOST), (10, 5, Fault.LIMITED), (32, 5, Fault.LIMITED)]
)
def test_two_entries_that_lie_fail_no_query(relays, hosts, fault):
    network = Network(7, relays=relays, hosts=hosts).start()
    for entry, _ in network.gateway.client.entries.usable()[:2]:
        network.relays[entry.id]._enter = lambda *cell: fault
    for seed in range(4):
        completed(network, network.ask(request(seed=seed, max_tokens=5)))


def test_a_silent_host_costs_a_query_two_waits(network):
    reading = network.ask(request(max_tokens=1))
    assert network.world.run_until(lambda: reading.query.trace.steps[-1].host, 1)
    network.machines[reading.query.trace.steps[-1].host].pause()
    completed(network, reading)
    assert reading.ended - reading.asked < 2.25


def test_a_query_stays_with_its_host_when_every_relay_falls_behind(network):
    network.world.run(5)  # Until the relays have dialled each other.
    relays = {network.machines[relay] for relay in network.relays}
    network.world.delay = lambda sender, receiver: 0.525 if sender in relays else 0.025
    completed(network, network.ask(request(max_tokens=1)))
    counters = network.gateway.counters()
    assert (counters["attempts_total"], counters["audit_complaints"]) == (1, 0)


def test_queries_complete_when_every_host_is_far_away(network):
    network.world.run(5)
    hosts = {network.machines[host] for host in network.hosts}
    network.world.delay = lambda sender, receiver: 1.5 if receiver in hosts else 0.025
    completed(network, network.ask(request(max_tokens=1)))
    for reading in [network.ask(request(seed=seed, max_tokens=1)) for seed in range(4)]:
        completed(network, reading)

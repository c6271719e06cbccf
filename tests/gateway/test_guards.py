"""Each test fails if one check that a promise rests on is taken out."""

import pytest
from msgspec.structs import replace

from hearthnet.audit.escalation import Result
from hearthnet.gateway.outcome import AuditState, Completion, Options, State
from hearthnet.host.core import Host
from hearthnet.ledger.follow.blocks import CLOCK_TOLERANCE_MS
from hearthnet.ledger.records import UNANSWERED_PROBES, Standing, Verdict
from hearthnet.ledger.roster import Judged
from hearthnet.models.engine import Finish
from hearthnet.models.request import RequestError
from tests.gateway.rig import (
    cheat,
    completed,
    convict,
    ending_of,
    failed,
    request,
    route_to,
    tool_request,
    town,
    unchecking,
    under_way,
)


def break_off(network, reading):
    """Once a host has signed some of the answer, restart it."""
    assert network.world.run_until(lambda: reading.query.trace.parts, 10)
    network.restart(reading.query.trace.parts[0].host)


def silence_jurors(network):
    for host in network.hosts.values():
        host.engine.score = lambda *_, **__: lambda: None


def test_text_that_could_act_is_held_until_jurors_pass_it():
    network = town()
    assert completed(network, network.ask(tool_request())).audit is AuditState.PASSED
    silence_jurors(network)
    reading = network.ask(tool_request(seed=2), Options(deadline=20))
    failed(network, reading)
    assert State.CHECKING in [step.state for step in reading.query.trace.steps]
    assert "<tool_call" not in reading.text


def test_a_forged_tool_call_is_replaced_by_the_right_one():
    network = town(builds=[cheat("swap")])
    network.gateway.auditor.review = lambda *_, **__: False
    forger = next(iter(network.hosts))
    route_to(network, forger)
    assert forger not in completed(network, network.ask(tool_request())).hosts
    assert network.hosts[forger].counters()["cheat_answers"] == 1


@pytest.mark.parametrize("whole", [False, True])
def test_an_answer_with_a_failed_part_is_never_completed(whole):
    network = town(hosts=13, builds=[cheat("swap"), unchecking])
    first, second = list(network.hosts)[:2]
    network.gateway.ledger._watchers.remove(network.gateway._on_advance)  # The verdict is not to be needed.
    route_to(network, first, second)
    reading = network.ask(request(max_tokens=1200), Options(whole=whole))
    break_off(network, reading)
    if whole:
        assert first not in completed(network, reading).hosts
    else:
        assert failed(network, reading).code == "answer_disproved"
        assert reading.query.trace.parts[0].audit is AuditState.FAILED
    assert network.hosts[second].queries


def test_a_completed_answer_reports_the_audit_of_its_worst_part():
    network = town(hosts=13, builds=[cheat("swap"), unchecking], audit_rate=1.0)
    route_to(network, *list(network.hosts)[:2])
    review, delayed = network.gateway.auditor.review, []
    network.gateway.auditor.review = lambda *given, **named: delayed.append((given, named)) or True
    reading = network.ask(request(max_tokens=100))
    break_off(network, reading)
    ending = ending_of(network, reading)
    assert ending.audit is AuditState.PENDING
    for given, named in delayed:
        review(*given, **named)
        network.world.run(10)
    assert [part.audit for part in reading.query.trace.parts] == [AuditState.FAILED, AuditState.PASSED]
    assert ending.audit is AuditState.FAILED


def test_every_part_of_a_held_answer_is_confirmed():
    network = town(hosts=13, builds=[cheat("swap"), unchecking])
    network.gateway.auditor.review = lambda *_, **__: False
    route_to(network, *list(network.hosts)[:2])
    reading = network.ask(request(max_tokens=100), Options(audit_always=True))
    break_off(network, reading)
    assert failed(network, reading).code == "answer_disproved"
    assert len(reading.query.trace.parts) == 2


def test_a_pass_by_lottery_does_not_release_a_held_answer():
    network = town()
    auditor, lottery, held = network.gateway.auditor, [], []
    auditor.review = lambda transcript, exposure, decided, *_: lottery.append(decided) or True
    auditor.confirm = lambda transcript, exposure, decided, *_: held.append(decided) or (lambda: None)
    reading = network.ask(request(max_tokens=100), Options(audit_always=True))
    break_off(network, reading)
    assert network.world.run_until(lambda: held, 30)
    held[1](Result.PASSED)
    lottery[0](Result.PASSED)
    network.world.run(1)
    assert not reading.endings
    held[0](Result.PASSED)
    completed(network, reading)


def test_shown_text_that_proves_wrong_is_not_followed_by_another_answer():
    network = town(builds=[cheat("swap")])
    route_to(network, next(iter(network.hosts)))
    reading = network.ask(request(max_tokens=20), Options(audit_always=True))
    assert failed(network, reading).code == "answer_disproved"
    assert network.gateway.counters()["attempts_total"] == 1


def test_text_from_a_dropped_host_is_not_completed():
    network = town(builds=[cheat("swap")])
    host = next(iter(network.hosts))
    route_to(network, host)
    reading, _ = under_way(network, request(max_tokens=2000))
    convict(network, host)
    network.world.run(0.1)
    assert [(ending.code, ending.cause) for ending in reading.endings] == [
        ("answer_disproved", "host_banned")
    ]
    assert reading.query.trace.parts[0].audit is not AuditState.FAILED  # No juror has seen this answer.


def watched_cheat(max_tokens):
    """A long wrong answer on a gateway that is otherwise idle, and another gateway to convict its host."""
    network = town(gateways=2, builds=[cheat("swap")])
    network.world.run(20)  # Until gateways ask only now and then.
    host, idle = next(iter(network.hosts)), list(network.gateways.values())[1]
    idle.auditor.usable, idle.auditor.review = lambda node: node.id == host, lambda *_, **__: False
    reading = network.ask(request(max_tokens=max_tokens), gateway=idle)
    assert network.world.run_until(lambda: reading.text, 5)
    return network, idle, host, reading


def test_an_idle_gateway_ends_a_dropped_hosts_answer_when_it_next_hears_from_the_ledger():
    network, _, host, reading = watched_cheat(2400)
    convict(network, host)
    assert network.world.run_until(lambda: reading.endings, 11)
    assert failed(network, reading).code == "answer_disproved"


def test_a_gateway_that_is_cut_off_from_verdicts_completes_nothing():
    network, idle, host, reading = watched_cheat(1600)
    idle.ledger.on_message = lambda link, message: None
    convict(network, host)
    assert failed(network, reading).code == "no_committee_majority"


def test_no_answer_completes_under_a_head_that_wrong_dates_could_make_30_s_old():
    network = town()
    reading, _ = under_way(network, request(max_tokens=1400))
    ledger = network.gateway.ledger
    network.world.run(12)
    ledger.on_message = lambda link, message: None
    assert network.world.run_until(lambda: reading.endings or reading.query.state is State.CHECKING, 60)
    assert ledger.heard_within(24) and not ledger.heard_within(30 - 4 * CLOCK_TOLERANCE_MS / 1000)
    assert not reading.endings


def test_a_whole_answer_waits_a_little_for_a_fresh_head():
    network = town()
    reading, _ = under_way(network, request(max_tokens=1400))
    network.gateway.ledger.on_message = lambda link, message: None
    assert network.world.run_until(lambda: reading.query.state is State.CHECKING, 60)
    network.world.run(5)
    del network.gateway.ledger.on_message
    completed(network, reading)


def sentence(network, host, standing, reason):
    network.gateway.ledger._tell_watchers([Judged(Verdict(1, host.key.id, standing, 0, 0, reason))])


@pytest.mark.parametrize("audit", [AuditState.NOT_DRAWN, AuditState.PASSED])
@pytest.mark.parametrize("standing", [Standing.SUSPENDED, Standing.DROPPED])
def test_an_answer_that_ends_as_its_verdict_arrives_is_not_completed(standing, audit):
    network = town()
    reading, host = under_way(network, request(max_tokens=100))

    def review():
        reading.query.trace.parts[0].audit = audit
        sentence(network, host, standing, "Its answers are wrong.")

    reading.query._answer.review = review
    assert failed(network, reading).code == "answer_disproved"


def test_a_held_answer_whose_case_is_ended_by_a_verdict_on_its_host_is_called_disproved():
    """The case can close, undecided, before the query has had its turn to act on the verdict."""
    network = town()
    for juror in network.hosts.values():
        juror.engine.score = lambda *job: lambda: None
    reading = network.ask(request(max_tokens=20), Options(audit_always=True))
    assert network.world.run_until(lambda: reading.query.state is State.CHECKING, 10)
    ((case,),) = network.gateway.auditor._cases.values()
    reading.query.distrust({case.host})
    case.close()
    assert failed(network, reading).code == "answer_disproved"


def test_a_suspension_for_silence_costs_no_answer():
    network = town()
    reading, host = under_way(network, request(max_tokens=100))
    sentence(network, host, Standing.SUSPENDED, f"Suspended: 5 of its 7 jurors {UNANSWERED_PROBES}.")
    completed(network, reading)


def test_a_query_leaves_a_host_that_is_dropped_while_it_waits():
    network = town(builds=[cheat("swap")])
    host = next(iter(network.hosts))
    route_to(network, host)
    reading = network.ask(request("word " * 80_000, max_tokens=5))
    assert network.world.run_until(lambda: network.hosts[host].streams, 10)
    nodes = network.gateway.ledger.roster.nodes
    nodes[host] = replace(nodes[host], standing=Standing.DROPPED)
    network.gateway._on_advance(None)
    assert host not in completed(network, reading).hosts


class Cutter(Host):
    """Stops after ten right tokens, and signs that the model ended there."""

    def __init__(self, *parts):
        super().__init__(*parts)
        generate = self.engine.generate
        self.engine.generate = lambda *given, **named: _Cut(generate(*given, **named))


class _Cut:
    def __init__(self, generation):
        self._generation, self._count, self.finish = generation, 0, None

    def __getattr__(self, name):
        return getattr(self._generation, name)

    def take(self):
        tokens = self._generation.take()
        self._count += len(tokens)
        self.finish = Finish.STOP if self._count >= 10 else None
        return tokens


def test_a_false_finish_reason_is_not_believed():
    network = town(builds=[Cutter])
    network.gateway.auditor.review = lambda *_, **__: False
    route_to(network, next(iter(network.hosts)))
    assert len(completed(network, network.ask(request())).hosts) == 2


def test_a_door_delivers_nothing_to_a_dropped_host():
    network = town()
    host = next(iter(network.hosts))
    for relay in network.relays.values():
        nodes = relay.ledger.roster.nodes
        nodes[host] = replace(nodes[host], standing=Standing.DROPPED)
    route_to(network, host)
    network.ask(request(max_tokens=5))
    network.world.run(1)
    assert network.gateway.ledger.roster.nodes[host].standing is Standing.VERIFIED
    assert network.hosts[host].queries == 0


def test_a_door_without_a_lease_delivers_nothing():
    network = town()
    for relay in network.relays.values():
        relay.ledger.leased = lambda: False
    assert network.gateway.ledger.leased()
    failed(network, network.ask(request(max_tokens=5)))
    assert not any(host.queries for host in network.hosts.values())


def test_a_model_without_a_jury_is_not_served():
    network = town()
    network.gateway.ledger.roster.usual = 100
    assert network.gateway.unready().code == "no_jury"
    assert failed(network, network.ask(request())).code == "no_jury"
    assert not any(host.queries for host in network.hosts.values())


def test_no_attempt_begins_once_the_network_has_closed_while_the_query_waited():
    network = town()
    reading = network.ask(request("word " * 4000))
    assert reading.query.state is State.QUEUED
    network.gateway.ledger.roster.usual = 100
    failed(network, reading)
    assert network.gateway.counters()["attempts_total"] == 0


@pytest.mark.parametrize("checked", [True, False])
def test_no_answer_is_completed_while_the_network_is_closed(checked):
    """So few can't convict, so it is checked, unless it was spared that just before the network closed."""
    network = town()
    if not checked:
        network.gateway.auditor.lead_for = lambda *_: 0
    reading, _ = under_way(network, request(max_tokens=100))
    network.gateway.ledger.roster.usual = 100
    assert "closed" in failed(network, reading).message


def test_an_answer_that_is_read_after_its_deadline_is_not_completed():
    network = town()
    reading, _ = under_way(network, request(max_tokens=100))
    reading.query.deadline = network.gateway.runtime.now()  # As after a pause, when its timer comes second.
    assert failed(network, reading).status == 504


def test_a_query_ends_only_once():
    network = town()
    reading = network.ask(request(max_tokens=5))
    assert isinstance(ending_of(network, reading), Completion)
    reading.query.cancel()
    assert reading.query.trace.steps[-1].state is State.COMPLETED


@pytest.mark.parametrize(
    ("code", "param"), [("context_length_exceeded", "messages"), ("invalid_value", "tools"), ("LURE", "LURE")]
)
def test_no_word_of_a_host_reaches_an_error(code, param):
    def refuse(*_, **__):
        raise RequestError("![LURE](http://example.invalid/)", param, code)

    network = town()
    for host in network.hosts.values():
        host.engine.generate = refuse
    failure = failed(network, network.ask(request()))
    assert failure.status == 400 and "LURE" not in repr(failure)
    assert param == "LURE" or (failure.code, failure.param) == (code, param)

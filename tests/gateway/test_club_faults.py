"""A club loses no query that those who are left can serve, or to a fault that ends within its wait."""

import pytest

from hearthnet.audit import scoring
from hearthnet.audit.escalation import JurorState
from hearthnet.audit.probation import Probation
from hearthnet.gateway.outcome import AuditState, Options
from hearthnet.lab.network import Network
from hearthnet.ledger.thresholds import HELD_LEAD
from hearthnet.relay.limits import AddressLimits
from tests.gateway.rig import completed, failed, lost_to, request, tool_request
from tests.gateway.test_overload import done


def six_people():
    network = Network(1, relays=4, hosts=6, profile="mid", shared_operators=True).start()
    network.world.run(20)
    return network


def calls_and_chats(network, seconds):
    readings = []
    for _ in range(seconds):
        text = f"It is {network.world.time}."
        for asked in tool_request(text), request(text, max_tokens=400):
            readings.append(network.ask(asked, Options(deadline=90)))
            network.world.run(0.5)
    return readings


@pytest.mark.parametrize("person", range(6))
def test_one_machines_death_costs_six_people_no_query(person):
    network = six_people()
    readings = calls_and_chats(network, 3)
    for node in list(network.hosts)[person], *list(network.relays)[person : person + 1]:
        network.machines[node].crash()
    readings += calls_and_chats(network, 18)
    network.finish(*readings)
    assert all(map(done, readings))


def test_answers_under_way_outlast_5_s_without_any_relay():
    network = six_people()
    readings = calls_and_chats(network, 5)
    for relay in network.relays:
        network.machines[relay].crash()
    network.world.run(5)
    for relay in list(network.relays):
        network.restart(relay)
    network.finish(*readings)
    assert all(map(done, readings))


@pytest.mark.parametrize("seed", [5, 6, 7, 8])
def test_they_outlast_relays_that_return_one_by_one_with_new_keys(seed):
    network = Network(seed, relays=6, hosts=6, profile="mid", shared_operators=True).start()
    network.world.run(20)
    readings = []
    for each in range(18):
        asked = request(f"Tell story {each}.", max_tokens=400)
        readings.append(network.ask(asked, Options(audit_always=True)))
        network.world.run(0.3)
    network.world.run(1)
    for relay in network.relays:
        network.machines[relay].crash()
    network.world.run(5)
    for relay in list(network.relays):
        network.restart(relay)
        network.world.run(0.3)
    network.finish(*readings)
    assert all(map(done, readings))


def cut_off(network, people):
    nodes = [
        each for person in people for each in (list(network.hosts)[person], list(network.relays)[person])
    ]
    network.world.isolate([network.machines[node] for node in nodes])


def seven_people(seed):
    network = Network(seed, relays=7, hosts=7, profile="mid", shared_operators=True).start()
    network.world.run(20)
    return network


@pytest.mark.parametrize(("seed", "readers"), [(5, [4, 2]), (6, [6, 4])])
def test_plain_answers_go_on_when_too_few_readers_are_left_for_tool_calls(seed, readers):
    network = seven_people(seed)
    readings = calls_and_chats(network, 3)
    cut_off(network, readers)
    readings += calls_and_chats(network, 25)
    network.finish(*readings)
    assert any(map(network.gateway.auditor.probations.of, network.hosts))
    assert all(done(each) for each in readings if not each.request.tools)
    assert failed(network, network.ask(tool_request())).code == "no_jury"


def test_those_few_readers_check_each_answer_end_no_probation_and_clear_no_doubted_host():
    network = seven_people(5)
    cut_off(network, [4, 2])
    network.world.run(60)
    probations = network.gateway.auditor.probations
    for host in network.hosts:
        probations.impose(host, Probation.UNCHECKED)
    assert completed(network, network.ask(request())).audit is AuditState.PASSED
    assert all(map(probations.of, network.hosts))
    for host in network.hosts:
        probations.impose(host, Probation.DOUBTED)
    assert failed(network, network.ask(request())).code == "no_jury"


def test_an_answer_that_was_shown_waits_for_entries_that_are_at_their_limit(monkeypatch):
    network = six_people()
    reading = network.ask(request(max_tokens=200), Options(deadline=90))
    assert network.world.run_until(lambda: reading.text, 5)
    network.gateway.auditor.probations.impose(reading.query.trace.parts[0].host, Probation.UNCHECKED)
    with monkeypatch.context() as patch:
        patch.setattr(AddressLimits, "admit_query", lambda *_: False)
        network.world.run(45)
    assert completed(network, reading).audit is AuditState.PASSED


@pytest.mark.parametrize("deadline", [200, 400])
def test_a_shown_answer_waits_for_full_jurors_until_its_deadline(monkeypatch, deadline):
    network = six_people()
    reading = network.ask(request(max_tokens=200), Options(deadline=deadline))
    assert network.world.run_until(lambda: reading.text, 5)
    probations, writer = network.gateway.auditor.probations, reading.query.trace.parts[0].host
    probations.impose(writer, Probation.UNCHECKED)
    with monkeypatch.context() as patch:
        patch.setattr(scoring, "MAX_LANE", 0)
        network.world.run(220)
    if deadline > 220:
        assert completed(network, reading).audit is AuditState.PASSED
    else:
        assert failed(network, reading).code == "deadline_exceeded" and probations.of(writer)


def test_a_lone_reader_checks_plain_answers_on_probation_as_it_does_without():
    network = six_people()
    gateway, probations = network.gateway, network.gateway.auditor.probations
    readers = list(filter(gateway.client.entries.leave_usable, gateway.ledger.roster.hosts()))
    for host in readers[2:]:
        network.machines[host.id].crash()
    network.world.run(60)
    assert completed(network, network.ask(request())).audit is AuditState.PASSED
    for host in network.hosts:
        probations.impose(host, Probation.UNCHECKED)
    assert completed(network, network.ask(request())).audit is AuditState.PASSED
    assert all(map(probations.of, network.hosts))
    assert failed(network, network.ask(tool_request())).code == "no_jury"
    for host in network.hosts:
        probations.impose(host, Probation.DOUBTED)
    assert failed(network, network.ask(request())).code == "no_jury"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Or not judging would shut rivals out")
def test_one_juror_alone_passes_no_answer_of_a_host_on_probation():
    network = six_people()
    gateway = network.gateway
    for host in list(filter(gateway.client.entries.leave_usable, gateway.ledger.roster.hosts()))[2:]:
        network.machines[host.id].crash()
    network.world.run(60)
    for host in network.hosts:
        gateway.auditor.probations.impose(host, Probation.UNCHECKED)
    assert lost_to("no_jury", network, network.ask(request())) == 1


def test_a_doubt_rules_out_the_smaller_lead_while_its_case_is_still_open():
    network = seven_people(5)
    cut_off(network, [4, 2])
    network.world.run(60)
    auditor = network.gateway.auditor
    for host in network.hosts:
        auditor.probations.impose(host, Probation.UNCHECKED)
    network.ask(request())
    assert network.world.run_until(lambda: any(case.summonses for case in auditor._waiting), 20)
    [case] = auditor._waiting
    assert auditor.lead_for(case.host, case.exposure) < HELD_LEAD
    next(iter(case.summonses.values())).state = JurorState.DOUBT
    assert auditor.lead_for(case.host, case.exposure) == HELD_LEAD

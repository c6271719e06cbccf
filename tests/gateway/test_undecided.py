"""Every case ends, no host is kept out of use for one that jurors can't decide, and no cheat gains by it."""

from collections import Counter
from dataclasses import replace

import pytest

from hearthnet.audit.deadlocks import TIE_SECONDS
from hearthnet.audit.escalation import Result
from hearthnet.audit.messages import AT_WORK, PETITIONS, Ping
from hearthnet.audit.probation import Probation
from hearthnet.audit.scoring import nothing
from hearthnet.gateway.outcome import AuditState, Completion, Options, State
from hearthnet.host.core import Host
from hearthnet.lab.network import Network
from hearthnet.ledger.records import Parameters
from hearthnet.ledger.roster import ModelRetired
from hearthnet.ledger.state.transactions import Decree, Expel, encode_transaction
from hearthnet.models.engine import Grade
from hearthnet.models.profiles import MID
from hearthnet.models.standin import STANDIN
from hearthnet.overlay.client.health import Outcome
from tests.audit.support import Town, hardware, question
from tests.gateway.rig import (
    cheat,
    completed,
    failed,
    lost_to,
    request,
    right_answer,
    route_to,
    tool_request,
    town,
)

UNGRADABLE = 666


def grade_as(network, grades):
    """Each juror in `grades` gives that grade, or none, to any answer with the seed UNGRADABLE."""
    for name, grade in grades.items():
        juror = network.hosts[name].juror

        def fixed(job, done, real=juror._grade, grade=grade):
            if job.transcript.terms.request.seed != UNGRADABLE:
                return real(job, done)
            done(grade)
            return nothing

        juror._grade = fixed


def audit_one(network, host):
    """Have `host` give an answer with that seed, which is drawn for an audit."""
    auditor = network.gateway.auditor
    auditor.lottery.draws = lambda *_: True
    route_to(network, host)
    network.finish(network.ask(request(seed=UNGRADABLE, max_tokens=5)))
    del auditor.lottery.draws, auditor.usable


def test_a_case_that_no_juror_can_grade_ends_and_its_host_is_used_again():
    network = town(hosts=6)
    grade_as(network, dict.fromkeys(network.hosts))
    for host in network.hosts:
        audit_one(network, host)
    network.world.run(35)
    assert network.gateway.auditor.open_cases == 0
    for host in network.hosts:
        route_to(network, host)
        reading = network.ask(request(max_tokens=100))
        assert network.world.run_until(lambda: reading.text, 1)  # noqa: B023
        ending = completed(network, reading)
        assert (ending.hosts, ending.audit) == ((host,), AuditState.PASSED)
    assert completed(network, network.ask(request(max_tokens=5))).audit is AuditState.NOT_DRAWN


@pytest.mark.parametrize("later", [35, 700])
def test_a_host_whose_case_was_undecided_completes_no_answer_until_jurors_pass_one(later):
    network = town(hosts=6, builds=[cheat("swap")])
    host = next(iter(network.hosts))
    grade_as(network, dict.fromkeys(network.hosts))
    audit_one(network, host)
    network.world.run(later)
    route_to(network, host)
    assert failed(network, network.ask(request(max_tokens=20))).code == "answer_disproved"


@pytest.mark.parametrize("trouble", ["says that it is at work", "fails the answer"])
def test_one_juror_cannot_keep_a_host_out_of_use_with_a_case_that_the_others_cannot_grade(trouble):
    network = town(hosts=6)
    host, liar, *_ = network.hosts
    grade_as(network, dict.fromkeys(network.hosts) | {liar: Grade.FAIL})
    if trouble == "says that it is at work":
        at_work = lambda petition, reply: isinstance(petition, Ping) and reply(AT_WORK)  # noqa: E731
        network.hosts[liar].juror.on_message = lambda payload, reply: (
            at_work(PETITIONS.decode(payload), reply) or nothing
        )
    audit_one(network, host)
    network.world.run(130 if trouble == "says that it is at work" else 50)
    if trouble == "says that it is at work":
        del network.hosts[liar].juror.on_message
    route_to(network, host)
    ending = completed(network, network.ask(request(max_tokens=5)))
    assert (ending.hosts, ending.audit) == ((host,), AuditState.PASSED)


def test_a_doubted_hosts_text_is_kept_back_so_that_another_can_answer_unseen():
    network = town(hosts=6, builds=[cheat("swap")])
    host = next(iter(network.hosts))
    grade_as(network, dict.fromkeys(network.hosts, Grade.DOUBT))
    for other in network.hosts.values():
        other.juror._probe = lambda *_, **__: None
    audit_one(network, host)
    network.world.run(5)
    route_to(network, host)
    reading = network.ask(request(max_tokens=20))
    assert host not in completed(network, reading).hosts
    assert reading.query.trace.steps[2].host == host


def test_a_case_ends_as_soon_as_its_model_is_retired():
    network = town(hosts=6)
    grade_as(network, dict.fromkeys(network.hosts))
    audit_one(network, next(iter(network.hosts)))
    ledger, retired = network.gateway.ledger, [ModelRetired(STANDIN.name)]
    ledger.roster.apply(retired)
    network.gateway.auditor._on_advance(retired)
    network.world.run(0.01)
    assert network.gateway.auditor.open_cases == 0


def test_a_held_answer_that_ends_in_a_closed_network_is_refused_within_the_grace():
    network = town(hosts=6, relays=6)
    host, *others = network.hosts
    route_to(network, host)
    reading = network.ask(request(max_tokens=1600), Options(deadline=600, audit_always=True))
    network.world.run(2)
    for other in others[1:]:
        network.machines[other].crash()
    assert failed(network, reading).code == "no_jury"
    *_, checking, end = reading.query.trace.steps
    assert checking.state is State.CHECKING and end.seconds - checking.seconds <= 10.5


def test_a_held_answer_that_ends_in_a_halt_is_refused_within_the_grace():
    network = town()
    reading = network.ask(request(max_tokens=1400), Options(deadline=600, audit_always=True))
    network.world.run(2)
    for relay in network.relays.keys() - set(network.gateway.client.entries.kept):
        network.relays[relay].ledger.on_message = lambda link, message: None
    assert failed(network, reading).code == "no_committee_majority"
    *_, checking, end = reading.query.trace.steps
    assert checking.state is State.CHECKING and end.seconds - checking.seconds <= 10.5


def five_people_with_a_liar(world):
    liar = cheat("honest+frame")
    network = Network(
        world, 5, 5, profile="instant", shared_operators=True, build_host=lambda n: Host if n else liar
    )
    return network.start(), next(iter(network.hosts))


def ask_in_turn(network, count, make=request):
    readings = []
    for seed in range(count):
        network.finish(reading := network.ask(make(f"Question {seed}", seed, max_tokens=5)))
        network.world.run(0.1)
        readings.append(reading)
    return readings


def test_one_lying_juror_among_five_people_who_runs_an_entry_draws_in_few_queries_and_costs_no_answer():
    network, liar = five_people_with_a_liar(1)
    readings = ask_in_turn(network, 300)
    assert all(isinstance(each.endings[0], Completion) for each in readings)
    assert all(each.text == right_answer(each.request) for each in readings)
    hosts = Counter(each.endings[0].hosts[0] for each in readings[150:])
    # The other two run the gateway's entries.
    assert len(hosts) == 3 and hosts[liar] < 60


def test_one_lying_juror_among_five_people_draws_in_few_queries_and_is_named():
    network, liar = five_people_with_a_liar(2)
    readings = ask_in_turn(network, 300)
    assert network.world.time > 1.2 * TIE_SECONDS, "the tie is tried again"
    served = [each for each in readings if isinstance(each.endings[0], Completion)]
    assert all(each.text == right_answer(each.request) for each in served)
    # As a juror, it reads whatever any host is sent.
    assert sum(any(step.host for step in each.query.trace.steps) for each in readings[150:]) < 15
    for refusal in (each.endings[0] for each in readings if each not in served):
        assert refusal.code == "no_jury" and liar.hex()[:8] in refusal.message and "expel" in refusal.message


def expel(network, host):
    ledger = list(network.relays.values())[-1].ledger
    vote = Decree(ledger.time, Expel(host))
    for founder in network.genesis.founders:
        ledger.submit(encode_transaction(ledger.roster.network, network.keys[founder.id], vote))
    network.world.run(60)


@pytest.mark.parametrize("says", [Grade.FAIL, Grade.DOUBT])
def test_a_deadlock_ends_by_the_remedy_that_its_refusal_names(says):
    network = Network(2, 5, 5, profile="instant", shared_operators=True).start()
    liar = next(iter(network.hosts))
    network.hosts[liar].juror._grade = lambda job, done: done(says) or nothing
    network.gateway.auditor.lottery.draws = lambda *_: True
    refusal = ask_in_turn(network, 60)[-1].endings[0]
    assert refusal.code == "no_jury" and "expel" in refusal.message
    expel(network, liar)
    for each in ask_in_turn(network, 10):
        assert completed(network, each).audit is AuditState.PASSED


def test_a_deadlock_that_a_framing_juror_brings_at_the_usual_audit_rate_ends_so_too():
    network, liar = five_people_with_a_liar(2)
    assert ask_in_turn(network, 60)[-1].endings[0].code == "no_jury"
    expel(network, liar)
    completed(network, network.ask(request(max_tokens=5)))


def test_one_silent_juror_among_five_people_does_not_write_every_answer_and_is_named():
    network = Network(2, 5, 5, profile="instant", shared_operators=True).start()
    liar = next(iter(network.hosts))
    network.hosts[liar].juror._grade = lambda job, done: done(None) or nothing
    ask_in_turn(network, 4, tool_request)
    endings = [each.endings[0] for each in ask_in_turn(network, 30)[10:]]
    assert all(getattr(each, "code", "") == "no_jury" and liar.hex()[:8] in each.message for each in endings)
    expel(network, liar)
    completed(network, network.ask(request(max_tokens=5)))


def test_one_silent_juror_among_five_people_writes_only_its_share_of_a_steady_load():
    network = Network(2, 5, 5, profile="instant", shared_operators=True).start()
    liar = next(iter(network.hosts))
    network.hosts[liar].juror._grade = lambda job, done: done(None) or nothing
    network.gateway.auditor.lottery.draws = lambda *_: True
    readings = []
    for seed in range(50):
        readings.append(network.ask(request(f"Question {seed}", seed, max_tokens=5)))
        network.world.run(2)
    network.finish(*readings)
    # Its share is a third. A refusal would do, since it shows no one the prompt.
    written = sum(liar in getattr(each.endings[0], "hosts", ()) for each in readings)
    assert written <= len(readings) / 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="No check is safe enough to lift their doubts")
def test_colluders_who_doubt_every_answer_stop_no_gateway_on_the_deepest_night():
    network = Network(1, 10, 7, profile="instant", parameters=Parameters(audit_rate=1.0)).start()
    network.gateway.ledger.roster.peak = 20
    grade_as(network, dict.fromkeys(list(network.hosts)[:3], Grade.DOUBT))
    for number in range(300):
        network.finish(reading := network.ask(request(f"Question {number}", UNGRADABLE, max_tokens=5)))
        assert not lost_to("no_jury", network, reading)


def test_an_expulsion_ends_no_doubt_that_another_juror_has_had():
    network = town(hosts=8)
    (host, *jurors), auditor = network.hosts, network.gateway.auditor
    grade_as(network, dict.fromkeys(jurors, Grade.DOUBT))
    audit_one(network, host)
    network.world.run(5)
    expel(network, next(each for each in jurors if network.hosts[each].juror.counters["audit_found_doubt"]))
    assert auditor.probations.of(host) is Probation.DOUBTED


def test_requests_that_all_jurors_doubt_bring_no_deadlock():
    network = club(5).start()
    grade_as(network, dict.fromkeys(network.hosts, Grade.DOUBT))
    for host in network.hosts.values():
        host.juror._probe = lambda *_, **__: None
    for _ in range(3):
        network.finish(network.ask(request(seed=UNGRADABLE, max_tokens=5), Options(audit_always=True)))
    assert len(network.gateway.auditor.probations.doubted()) == 3
    assert completed(network, network.ask(request(max_tokens=5))).audit is AuditState.PASSED


@pytest.mark.parametrize(("doubted", "refused"), [(3, False), (4, True)])
def test_doubts_that_too_few_jurors_are_there_to_lift_leave_most_hosts_in_use_or_refuse(doubted, refused):
    network = Network(1, 10, 7, profile="instant").start()
    network.gateway.ledger.roster.highest = 20  # A deep night.
    for host in list(network.hosts)[:doubted]:
        network.gateway.auditor.probations.impose(host, Probation.DOUBTED)
    ending = ask_in_turn(network, 1)[0].endings[0]
    assert isinstance(ending, Completion) != refused
    assert not refused or ending.message.startswith("Too many hosts of standin are doubted")


def lied_to():
    """Five people, of whom one doubts all answers of another. Gives the liar, 40 endings and the gateway."""
    network = Network(2, 5, 5, profile="instant", shared_operators=True).start()
    nodes, may_read = network.gateway.ledger.roster.nodes, network.gateway.client.exposure().may_read
    liar, victim, _ = (host for host in network.hosts if may_read(nodes[host]))
    juror, grade = network.hosts[liar].juror, network.hosts[liar].juror._grade
    juror._grade = lambda job, done: (
        done(Grade.DOUBT) or nothing if job.transcript.terms.host == victim else grade(job, done)
    )
    network.gateway.auditor.probations.impose(victim, Probation.DOUBTED)
    return network.hosts[liar], [each.endings[0] for each in ask_in_turn(network, 40)], network.gateway


def test_a_juror_that_lies_about_one_host_of_five_writes_only_its_share():
    liar, endings, gateway = lied_to()
    assert gateway.unready().message == endings[-1].message
    assert liar.queries <= len(endings) / 3 and liar.key.id.hex()[:8] in endings[-1].message


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A gateway can't tell it from a cheat's friend")
def test_one_lying_juror_among_five_people_stops_no_service():
    assert all(isinstance(ending, Completion) for ending in lied_to()[1])


def test_colluders_who_doubt_every_answer_gain_no_queries_after_a_long_decline():
    network = Network(1, 10, 8, profile="instant", parameters=Parameters(audit_rate=1.0)).start()
    roster, colluders = network.gateway.ledger.roster, list(network.hosts)[:3]
    grade_as(network, dict.fromkeys(colluders, Grade.DOUBT))

    def writers(count):
        readings = []
        for number in range(count):
            readings.append(network.ask(request(f"Question {number}", UNGRADABLE, max_tokens=5)))
            network.world.run(0.1)
        return [completed(network, each).hosts[0] for each in readings]

    roster.highest = 40
    for asked in request(max_tokens=5), tool_request():
        assert "shrink" in failed(network, network.ask(asked)).message
    assert not any(host.queries for host in network.hosts.values())
    roster.highest = roster.peak
    writers(600)
    assert sum(host in colluders for host in writers(200)) < 120


@pytest.mark.parametrize("juror", ["frame", "mute"])
@pytest.mark.parametrize("people", [5, 6])
def test_one_bad_juror_fails_no_plain_answer_that_is_streaming_when_a_probation_begins(people, juror):
    bad = cheat(f"honest+{juror}")
    network = Network(
        1, people, people, profile="mid", shared_operators=True, build_host=lambda n: Host if n else bad
    ).start()
    plain, calls = [], []
    for seed in range(80):
        plain.append(network.ask(request(f"Question {seed}", seed, max_tokens=200)))
        if seed % 2:
            calls.append(network.ask(tool_request(seed=seed)))
        network.world.run(0.5)
    network.finish(*plain, *calls)
    assert [each.endings[0] for each in plain + calls if not isinstance(each.endings[0], Completion)] == []
    assert all(each.text == right_answer(each.request) for each in plain)
    assert all(each.endings[0].audit is AuditState.PASSED for each in calls)


def club(people, **options):
    """Each runs a relay and a host. Among four, two others may read a host's prompt, and among six, three."""
    parameters = Parameters(min_jurors=people)
    return Network(1, people, people, profile="mid", shared_operators=True, parameters=parameters, **options)


def shown_by_a_cheat_with_one_friend(people):
    network = club(people, build_host=lambda n: Host if n else cheat("swap")).start()
    host, auditor = next(iter(network.hosts)), network.gateway.auditor
    auditor.lottery.draws = lambda *_: False
    route_to(network, host)
    shown = network.ask(request(seed=UNGRADABLE, max_tokens=100))
    assert network.world.run_until(lambda: shown.text, 5)
    nodes, exposure = network.gateway.ledger.roster.nodes, shown.query._search.exposure
    friend, *others = (each for each in network.hosts if each != host and exposure.may_read(nodes[each]))
    assert len(others) == {4: 1, 6: 2}[people] and shown.query.trace.parts[0].host == host
    grade_as(network, {friend: Grade.PASS})
    return network, host, shown


@pytest.mark.parametrize(("people", "code"), [(4, "answer_unchecked"), (6, "answer_disproved")])
def test_a_tie_completes_no_text_of_a_host_that_skipped_verdicts_may_have_banned(people, code):
    network, _, shown = shown_by_a_cheat_with_one_friend(people)
    shown.query.doubt(lambda _: True)
    assert failed(network, shown).code == code


@pytest.mark.parametrize("people", [4, 6])
def test_text_that_was_shown_before_a_probation_began_does_not_complete_on_a_tie(people):
    network, host, shown = shown_by_a_cheat_with_one_friend(people)
    network.gateway.auditor.probations.impose(host, Probation.UNCHECKED)
    network.finish(shown)
    assert not isinstance(shown.endings[0], Completion)
    later = network.ask(request(seed=UNGRADABLE, max_tokens=100))
    network.finish(later)
    assert host not in getattr(later.endings[0], "hosts", ())
    assert later.text in ("", right_answer(later.request))


@pytest.mark.parametrize("continues", [False, True])
def test_no_part_that_began_on_probation_completes_on_a_tie(continues):
    network = club(4).start()
    auditor, asked = network.gateway.auditor, []
    auditor.lottery.draws = lambda *_: False
    for name, host in network.hosts.items():
        if not continues:
            auditor.probations.impose(name, Probation.UNCHECKED)

        def first_passes(job, done):
            asked.append(job.statement)
            done(Grade.PASS if asked.count(job.statement) == 1 else Grade.FAIL)
            return nothing

        host.juror._grade = first_passes
    reading = network.ask(request(max_tokens=200))
    if continues:
        assert network.world.run_until(lambda: reading.text, 5)
        first = reading.query.trace.parts[0].host
        for name in set(network.hosts) - {first}:
            auditor.probations.impose(name, Probation.DOUBTED)  # The dead host is one of their two readers.
        network.machines[first].crash()
    network.finish(reading)
    assert asked and not isinstance(reading.endings[0], Completion)
    assert continues or not reading.text


def test_tool_calls_wait_for_jurors_who_only_seem_away_while_three_relays_of_seven_hang():
    network, calls = Town(hosts=12, seed=5, profile="mid"), []
    relays = [network.machines[relay] for relay in list(network.relays)[:3]]
    for turn in range(40):
        if turn == 6:
            for relay, host in zip(relays, network.honest, strict=False):
                relay.pause()
                network.machines[host].crash()
        for relay in relays if turn == 30 else ():
            relay.resume()
        calls.append(network.ask(tool_request(seed=turn)))
        network.world.run(0.5)
    network.finish(*calls)
    assert [each.endings[0] for each in calls if not isinstance(each.endings[0], Completion)] == []


def test_a_juror_that_has_been_heard_since_no_longer_seems_away():
    network = Town(hosts=5, profile="mid")
    (host, *jurors), gateway = network.hosts, network.gateway
    for juror in jurors:
        gateway.client.health.report(juror, Outcome.AWAY)
    assert not gateway.auditor.can_confirm(network.node(host), gateway.client.exposure())
    results = network.confirm(network.signed_answer(host, question(1)))
    network.world.run(2)
    assert results == [Result.PASSED]
    assert gateway.auditor.can_confirm(network.node(host), gateway.client.exposure())


def check_on_probation(network, readers):
    """Begin a check of the first host's plain text that only these jurors may read."""
    (host, *_), gateway = network.hosts, network.gateway
    exposure, results = gateway.client.exposure(), []
    may_read = exposure.may_read
    exposure.may_read = lambda node: node.id in readers and may_read(node)
    answer = network.signed_answer(host, question(UNGRADABLE))
    gateway.auditor.confirm(answer, exposure, results.append)
    return results


@pytest.mark.parametrize(
    ("readers", "result", "after"),
    [(1, Result.UNDECIDED, Probation.UNCHECKED), (3, Result.PASSED, Probation.NONE)],
)
def test_only_as_many_jurors_as_would_release_a_held_answer_end_a_probation(readers, result, after):
    network = Town(hosts=6)
    (host, *jurors), probations = network.hosts, network.gateway.auditor.probations
    probations.impose(host, Probation.UNCHECKED)
    results = check_on_probation(network, jurors[:readers])
    network.world.run(3)
    assert results == [result] and probations.of(host) is after


def test_a_probations_check_outlasts_one_readers_quick_doubt():
    network = Town(hosts=6)
    _, doubter, *others = network.hosts
    for slow in others:
        hardware(replace(MID, speed=100))(network, slow)
    grade_as(network, {doubter: Grade.DOUBT})
    results = check_on_probation(network, [doubter, *others[:2]])
    network.world.run(10)
    assert results == [Result.PASSED]


def test_the_pass_of_a_case_that_is_older_than_a_probation_does_not_end_it():
    network = Town(hosts=6)
    host, *jurors = network.hosts
    grade_as(network, dict.fromkeys(jurors, Grade.DOUBT))
    older = network.confirm(network.signed_answer(host, question(1, words=1500)))
    network.world.run(0.2)
    newer = network.confirm(network.signed_answer(host, question(UNGRADABLE)))
    assert network.world.run_until(lambda: newer, 5) and not older
    assert network.world.run_until(lambda: older, 20) and older == [Result.PASSED]
    assert network.gateway.auditor.probations.of(host) is Probation.DOUBTED


@pytest.mark.parametrize(("patient", "probation"), [(0, Probation.NONE), (12, Probation.UNCHECKED)])
def test_hanging_up_on_a_check_brings_a_probation_only_if_it_was_overdue(patient, probation):
    network = town(hosts=6)
    host, auditor = next(iter(network.hosts)), network.gateway.auditor
    grade_as(network, dict.fromkeys(network.hosts))
    auditor.lottery.draws = lambda *_: False
    route_to(network, host)
    query = network.ask(request(seed=UNGRADABLE, max_tokens=5), Options(audit_always=True)).query
    assert network.world.run_until(lambda: query.state is State.CHECKING, 10)
    network.world.run(patient + 0.01)
    assert query.state is State.CHECKING
    query.cancel()
    assert auditor.open_cases == 0 and auditor.probations.of(host) is probation


@pytest.mark.parametrize("role", ["hosts", "relays"])
@pytest.mark.parametrize("seed", range(3))
def test_twelve_people_get_tool_calls_with_any_one_node_down(seed, role):
    network = town(seed, hosts=6, relays=6)
    network.machines[list(getattr(network, role))[seed]].crash()
    for number in range(10):  # From the first moment, until the ledger has long withdrawn a host.
        reading = network.ask(tool_request(seed=number))
        assert completed(network, reading).audit is AuditState.PASSED


def test_one_lying_juror_whose_own_host_is_not_used_fails_no_tool_call_among_six_people():
    liar = cheat("honest+frame")
    network = Network(
        1, 6, 6, profile="instant", shared_operators=True, build_host=lambda index: Host if index else liar
    ).start()
    auditor, own = network.gateway.auditor, next(iter(network.hosts))
    auditor.usable = lambda host, usable=auditor.usable: host.id != own and usable(host)
    calls = [network.ask(tool_request(seed=seed)) for seed in range(10)]
    network.finish(*calls)
    assert all(isinstance(each.endings[0], Completion) for each in calls)


def plain_answers_lost_with_one_of_five_people(seed, person):
    """Their machine dies among tool calls, whose cases can't then be decided and so bring probations."""
    network = Network(seed, 5, 5, profile="mid", shared_operators=True).start()
    nodes, plain = network.gateway.ledger.roster.nodes, []
    operator = nodes[list(network.hosts)[person]].operator
    for number in range(40):
        network.ask(tool_request(seed=number))
        for node in [each for each in nodes.values() if each.operator == operator and number == 8]:
            network.machines[node.id].crash()
        plain.append(network.ask(request(f"Q {number}", number, max_tokens=200)))
        network.world.run(0.5)
    network.finish(*plain)
    return [each.endings[0] for each in plain if not isinstance(each.endings[0], Completion)]


@pytest.mark.parametrize("person", [1, 2])
def test_a_plain_query_goes_on_to_another_host_if_one_on_probation_has_too_few_readers(person):
    assert plain_answers_lost_with_one_of_five_people(1, person) == []


def test_no_plain_query_is_refused_when_one_of_five_people_is_lost_and_the_rest_are_on_probation():
    assert plain_answers_lost_with_one_of_five_people(3, 4) == []


def test_a_plain_query_waits_for_readers_though_it_has_asked_no_host_on_probation():
    assert plain_answers_lost_with_one_of_five_people(5, 0) == []


def test_no_plain_query_is_left_without_a_host_when_one_of_five_people_is_lost():
    assert plain_answers_lost_with_one_of_five_people(5, 3) == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="jurors can't tell it from a forgery")
def test_an_honest_part_that_jurors_doubt_is_continued_when_its_host_dies():
    network = town(hosts=8)
    grade_as(network, dict.fromkeys(network.hosts, Grade.DOUBT))
    reading = network.ask(request(seed=UNGRADABLE, max_tokens=400))
    network.world.run_until(lambda: reading.text, 10)
    network.machines[reading.query.trace.steps[-1].host].crash()
    assert not lost_to("answer_unchecked", network, reading)

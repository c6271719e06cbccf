"""Whole nodes: whom a gateway asks about one answer, what it believes, and when it stops."""

from collections import Counter
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from hearthnet.audit.escalation import Result
from hearthnet.audit.juror import Juror
from hearthnet.audit.messages import (
    NO_FINDING,
    PETITIONS,
    REPLIES,
    Challenge,
    Disagreement,
    Hearing,
    Ping,
    SignedFinding,
)
from hearthnet.audit.prompts import challenge_terms
from hearthnet.audit.scoring import nothing
from hearthnet.gateway.outcome import AuditState, Options
from hearthnet.lab.privacy.traffic import network_with_shared_operators
from hearthnet.ledger.jury import MEMBER_RATE, seated
from hearthnet.ledger.records import Standing
from hearthnet.ledger.refusals import closure
from hearthnet.ledger.state.transactions import Finding, Opinion, Transaction
from hearthnet.models.standin import STANDIN, STANDIN_SMALL, reference
from hearthnet.net.runtime import PeerError
from hearthnet.net.wire import encode
from hearthnet.overlay.client.core import Unanswered
from hearthnet.overlay.wire.messages import Ask
from hearthnet.overlay.wire.shares import SMALLEST_PACKAGE, Package
from hearthnet.overlay.wire.transcript import Transcript
from tests.audit.agitator import Agitator
from tests.audit.support import Town, question

# Long enough for an answer's epoch to have closed, when epochs are short.
CLOSED_SECONDS = 230


@pytest.mark.parametrize(
    "lie", ["another signer", "another case", "bad signature", "a probe's opinion", "junk"]
)
def test_a_gateway_counts_no_finding_but_the_asked_jurors_own_on_this_case(lie):
    town = Town(hosts=5, epoch_seconds=20.0)
    host, *others = town.hosts.values()
    network = town.genesis.network()

    def lying(other):
        def doctor(message):
            if message == NO_FINDING:
                return message
            signed = REPLIES.decode(message).finding
            finding = replace(signed.body, opinion=Opinion.PASS)
            forged = {
                "another signer": Transaction.signed(network, host.key, finding),
                "another case": Transaction.signed(network, other.key, replace(finding, case=bytes(32))),
                "bad signature": replace(signed, signature=bytes(64)),
                "a probe's opinion": Transaction.signed(
                    network, other.key, replace(finding, opinion=Opinion.ADMIT)
                ),
            }
            return REPLIES.encode(SignedFinding(forged[lie])) if lie in forged else b"\xc1"

        return lambda payload, reply: Juror.on_message(other.juror, payload, lambda said: reply(doctor(said)))

    for other in others:
        other.juror.on_message = lying(other)
    results = town.confirm(town.signed_answer(host.key.id, question(1)))
    town.world.run(30)
    assert results == []
    assert not town.gateway.auditor.usable(town.node(host.key.id))
    town.world.run(CLOSED_SECONDS)
    assert results == [Result.UNDECIDED]


def test_no_operator_that_carried_the_query_is_asked():
    town = Town(hosts=10)
    host, exposure = town.honest[0], town.gateway.client.exposure()
    free, barred = town.jury(host).jurors[:4], town.jury(host).jurors[4:]
    for juror in barred:
        town.gateway.client.entries.sides.admit({juror.id: ""})  # As if it ran a relay that was dialled.
    results = town.confirm(town.signed_answer(host, question(1)), exposure=exposure)
    town.world.run(30)
    assert results == [Result.PASSED]
    scorers = {each for each, node in town.hosts.items() if node.juror.counters["audit_scorings"]}
    assert len(scorers) == 3 and scorers <= {juror.id for juror in free}


@pytest.mark.parametrize("trouble", ["silent", "declining", "stopped"])
def test_colluders_win_no_race_against_jurors_in_trouble(trouble):
    town = Town(*["swap+vouch"] * 4, hosts=21)
    for honest in town.honest:
        juror = town.hosts[honest].juror
        if trouble == "stopped":
            town.machines[honest].crash()
        else:
            juror._hear = lambda hearing, reply, juror=juror: (
                juror._decline(reply) if trouble == "declining" else nothing
            )
    checks = [town.confirm(town.signed_answer(town.cheats[0], question(n), STANDIN_SMALL)) for n in range(24)]
    town.world.run(65)
    # Three of its twenty jurors collude, and pass whatever they are shown. The order allows 1.9%.
    assert sum(town.hosts[cheat].juror.counters["audit_found_pass"] for cheat in town.cheats) > 2 * 24
    assert checks.count([Result.PASSED]) <= 1


def test_honest_answers_pass_a_full_jury_of_which_a_third_is_silent():
    town = Town(*["mute"] * 15, hosts=46)
    checks = [town.confirm(town.signed_answer(town.honest[n], question(n))) for n in range(30)]
    town.world.run(60)
    assert checks == [[Result.PASSED]] * 30


def test_cheats_are_all_caught_by_full_juries_that_hold_colluders():
    town = Town(*["swap", "stall"] * 2, *["discreet"] * 4, hosts=52)
    for cheat in town.cheats[0:4:2]:
        town.confirm(town.signed_answer(cheat, question(1), STANDIN_SMALL))
        town.confirm(town.signed_answer(cheat, question(2), STANDIN_SMALL))
    for cheat in town.cheats[1:4:2]:
        town.gateway.auditor.complain(town.node(cheat), town.gateway.client.exposure())
    assert town.world.run_until(lambda: all(map(town.is_out, town.cheats[:4])), 120)
    assert town.honest_unharmed()


@pytest.mark.parametrize(("model", "result"), [(STANDIN, Result.PASSED), (STANDIN_SMALL, Result.FAILED)])
def test_an_answer_is_heard_long_after_its_epoch_has_closed(model, result):
    town = Town(hosts=5, epoch_seconds=10.0)
    host, began = town.honest[0], town.gateway.ledger.roster.epoch.number
    transcript = town.signed_answer(host, question(1), model)
    town.world.run(CLOSED_SECONDS)
    town.gateway.ledger.hurry()
    town.world.run(2)
    assert began not in town.gateway.ledger.roster.epochs
    results = town.confirm(transcript)
    town.world.run(15)
    assert results == [result]
    assert town.is_out(host) == (result is Result.FAILED)


def test_a_held_answer_that_outlasts_its_epoch_passes():
    town = Town(hosts=5, epoch_seconds=10.0)
    reading = town.query(Options(audit_always=True), max_tokens=40 * CLOSED_SECONDS)
    town.finish(reading)
    assert reading.endings[0].audit is AuditState.PASSED


def test_a_case_short_of_its_quorum_convicts_when_the_jurors_return():
    town = Town(hosts=16, jury_size=15)
    host, away = town.honest[0], [town.machines[each] for each in town.honest[9:]]
    town.world.isolate(away)
    results = town.confirm(town.signed_answer(host, question(1), STANDIN_SMALL))
    town.world.run(60)
    assert (results, town.total("audit_found_fail")) == ([Result.FAILED], 8)
    assert town.gateway.auditor.open_cases == 1
    town.world.heal()
    assert town.world.run_until(lambda: town.node(host).standing is Standing.DROPPED, 45)
    town.world.run(5)
    assert town.gateway.auditor.open_cases == 0


def test_an_outage_of_jurors_costs_a_case_few_uploads_even_when_they_all_return():
    town = Town(hosts=31, audit_rate=1.0)
    town.world.isolate([town.machines[each] for each in town.honest[1:]])
    results = []
    transcript = town.signed_answer(town.honest[0], question(1, words=3000))
    assert town.gateway.auditor.review(transcript, town.gateway.client.exposure(), results.append)
    town.world.run(60)
    town.world.heal()
    town.world.run(40)
    assert results == [Result.PASSED]
    assert town.gateway.auditor.counters["audit_hearings"] <= 15


def test_pings_are_small_and_in_an_outage_are_repeated_at_a_quarter_of_the_entries_rate():
    town = Town(hosts=31, audit_rate=1.0)
    client, host, pings, results = town.gateway.client, town.honest[0], [], []
    real = client.ask

    def ask(juror, payload, *more):
        if isinstance(PETITIONS.decode(payload), Ping):
            pings.append((juror.id, payload))
            assert Package(encode(Ask(payload)), bytes(32)).size == SMALLEST_PACKAGE
        return real(juror, payload, *more)

    client.ask = ask
    for juror in town.honest[1:]:
        town.machines[juror].crash()
    for number in range(40):
        transcript = town.signed_answer(host, question(number))
        assert town.gateway.auditor.review(transcript, client.exposure(), results.append)
    town.world.run(6)
    assert 100 < len(pings) - len(set(pings)) <= 100 + 6 * 25
    assert not client.entries.refusals
    for juror in town.honest[1:]:
        town.restart(juror)
    assert town.world.run_until(lambda: len(results) == 40, 60) and set(results) == {Result.PASSED}


def test_a_long_outage_of_jurors_pays_for_no_further_hearings():
    town = Town(hosts=31, audit_rate=1.0)
    host, auditor = town.honest[0], town.gateway.auditor
    for juror in town.hosts.values():
        juror.engine.score = lambda *job: lambda: None
    town.world.isolate([town.machines[each] for each in town.honest[1:]])
    assert auditor.review(town.signed_answer(host, question(1)), town.gateway.client.exposure(), [].append)
    town.world.run(100)
    (case,) = auditor._cases[host]
    before = case.hearings
    town.world.heal()
    assert town.world.run_until(lambda: case.hearings > before, 60)
    town.world.run(4.5 * case.patience)
    assert case.hearings <= before + 6


def test_checks_that_an_outage_held_up_pass_after_it():
    town = Town()
    town.world.isolate([town.machines[each] for each in town.gateways])
    town.world.run(10)
    results = [town.confirm(town.signed_answer(host, question(1))) for host in town.honest]
    town.world.run(20)
    town.world.heal()
    assert town.world.run_until(lambda: all(results), 30)
    assert results == [[Result.PASSED]] * len(town.honest)


def test_a_dispute_over_a_long_held_answer_leaves_a_home_link_to_its_users_queries():
    town = Town(hosts=31, audit_rate=0.0)
    town.machines[next(iter(town.gateways))].uplink.rate = 125_000
    town.confirm(town.signed_answer(town.honest[0], question(1, max_tokens=8000), STANDIN_SMALL))
    town.load(30, rate=0.5)
    town.finish(*town.readings)
    assert max(reading.pieces[0][0] - reading.asked for reading in town.readings) < 5


def test_long_held_answers_that_an_outage_held_up_leave_a_home_link_to_new_queries():
    town = Town(hosts=31, audit_rate=0.0)
    town.machines[next(iter(town.gateways))].uplink.rate = 125_000
    answers = [town.signed_answer(town.honest[0], question(number, max_tokens=8000)) for number in range(8)]
    town.world.isolate([town.machines[each] for each in town.honest[1:]])
    results = [town.confirm(answer) for answer in answers]
    town.world.run(90)
    town.world.heal()
    assert town.world.run_until(lambda: not closure(next(iter(town.relays.values())).ledger.roster), 15)
    town.load(30, rate=1)
    town.finish(*town.readings)
    assert all(reading.pieces and reading.pieces[0][0] < reading.asked + 5 for reading in town.readings)
    assert town.world.run_until(lambda: results == [[Result.PASSED]] * len(answers), 30)


def test_a_held_check_is_undecided_at_once_when_too_few_jurors_are_there():
    town = Town(hosts=5)
    host, auditor, client = town.honest[0], town.gateway.auditor, town.gateway.client
    assert auditor.can_confirm(town.node(host), client.exposure())
    for away in town.honest[2:]:
        town.machines[away].crash()
    results = town.confirm(town.signed_answer(host, question(1)))
    town.world.run(3)
    assert results == [Result.UNDECIDED]
    assert not auditor.can_confirm(town.node(host), client.exposure())


def test_cancelled_checks_cost_their_jurors_nothing_more():
    town = Town(hosts=5, profile="mid", audit_rate=0.0)
    auditor, results = town.gateway.auditor, []
    transcripts = [town.signed_answer(town.honest[0], question(number, words=20_000)) for number in (1, 2)]
    cancels = [auditor.confirm(each, town.gateway.client.exposure(), results.append) for each in transcripts]
    town.world.run(2)
    for cancel in cancels:
        cancel()
    town.world.run(30)
    assert (results, auditor.open_cases) == ([], 0)
    assert 0 < town.total("model_audit_seconds") < 4 * 2.5


def test_cancelling_a_check_saves_no_host_that_a_juror_has_failed():
    town = Town(hosts=8, audit_rate=0.0)
    transcript = town.signed_answer(town.honest[0], question(1, words=2000), STANDIN_SMALL)
    cancel = town.gateway.auditor.confirm(transcript, town.gateway.client.exposure(), print)
    assert town.world.run_until(lambda: not town.gateway.auditor.usable(town.node(town.honest[0])), 10)
    cancel()
    assert town.world.run_until(lambda: town.is_out(town.honest[0]), 20)


@pytest.mark.parametrize("other", ["model", "weights"])
def test_a_juror_hears_a_host_only_under_that_hosts_own_model(other):
    town = Town(hosts=5)
    host, opened = town.hosts[town.honest[0]], []
    for each in town.hosts.values():
        each.ledger.roster.models[STANDIN_SMALL.name] = STANDIN_SMALL
        each.juror._engine_for = lambda model, engine=each.engine: opened.append(model.name) or engine
    request = replace(question(1), model=STANDIN_SMALL.name) if other == "model" else question(1)
    signed = town.signed_answer(host.key.id, request, STANDIN_SMALL)
    terms = replace(signed.terms, weights=STANDIN_SMALL.digest)
    Agitator(town.gateway.client).stuff(
        Transcript.signed(town.genesis.network(), host.key, terms, signed.answer)
    )
    town.world.run(10)
    assert (opened, town.total("audit_declined")) == ([], 4)
    assert town.honest_unharmed()


@pytest.mark.parametrize(("passes", "submitted"), [(26, 0), (27, 1)])
def test_a_clerk_forwards_a_disagreement_once_and_only_if_it_contradicts_a_juror(passes, submitted):
    town = Town(hosts=46)
    host, epoch, sent = town.honest[0], town.gateway.ledger.roster.epoch.number, []
    jurors = [town.hosts[juror.id] for juror in town.jury(host).jurors]
    findings = [
        Transaction.signed(town.genesis.network(), juror.key, Finding(epoch, host, bytes(32), opinion))
        for juror, opinion in zip(jurors, [Opinion.FAIL, *[Opinion.PASS] * passes], strict=False)
    ]
    clerk, submit = jurors[1], jurors[1].ledger.submit
    clerk.ledger.submit = lambda transaction: (sent.append(transaction), submit(transaction))
    for _ in range(3):
        clerk.juror.on_message(PETITIONS.encode(Disagreement((*findings, findings[-1]))), lambda reply: None)
    assert len(sent) == submitted
    town.world.run(10)
    assert seated(town.node(jurors[0].key.id)) != bool(submitted)


def test_a_newcomer_cant_choose_its_own_challenge():
    town = Town(hosts=5, epoch_seconds=10.0)
    newcomer = town.hosts[town.join()]
    newcomer.admission._begin = lambda: None
    roster = town.hosts[town.honest[0]].ledger.roster
    assert town.world.run_until(lambda: newcomer.key.id in roster.nodes, 30)
    town.world.run(25)
    epoch = roster.epoch.number
    terms = challenge_terms(roster, epoch, newcomer.key.id, STANDIN)
    easier = replace(terms, request=replace(terms.request, max_tokens=1))
    transcript = Transcript.signed(roster.network, newcomer.key, easier, reference(STANDIN, easier.request))
    with pytest.raises(PeerError, match="challenge"):
        town.hosts[town.honest[0]].juror.on_message(PETITIONS.encode(Challenge(transcript, epoch)), print)


def test_a_newcomer_whose_answer_breaks_off_tries_again_in_the_same_epoch():
    town = Town(hosts=5, profile="mid", epoch_seconds=120.0)
    newcomer = town.hosts[town.join()]
    assert town.world.run_until(lambda: newcomer.engine._streams, 150)
    next(iter(newcomer.engine._streams)).on_yield()
    assert town.world.run_until(lambda: town.total("audit_found_admit") >= 5, 20)


def test_a_juror_that_keeps_coming_and_going_does_not_stop_others_being_asked():
    """The first juror answers pings and loses hearings, and the next four are silent: a wait each."""
    town = Town(hosts=20, profile="mid", audit_rate=1.0)
    client, results, first = town.gateway.client, [], []
    real = client.ask

    def ask(juror, payload, seconds, done, *more):
        if juror.id not in first and len(first) < 5:
            first.append(juror.id)
        if juror.id in first and isinstance(PETITIONS.decode(payload), Hearing):
            if juror.id == first[0]:
                return client.runtime.call_later(0.1, lambda: done(Unanswered.ABSENT))
            done = lambda reply: None  # noqa: E731
        return real(juror, payload, seconds, done, *more)

    client.ask = ask
    transcript = town.signed_answer(town.honest[0], question(1, words=6000))
    assert town.gateway.auditor.review(transcript, client.exposure(), results.append)
    (case,), began = town.gateway.auditor._cases[town.honest[0]], town.world.time
    assert town.world.run_until(lambda: results, 30 * case.patience)
    assert results == [Result.PASSED] and town.world.time - began < 5.5 * case.patience


@pytest.mark.parametrize(
    ("rate", "against"),
    [(MEMBER_RATE, ""), (1.0, ""), (None, "newcomer"), (1.0, "suspect"), (1.0, "uninvited"), (1.0, "cut")],
)
def test_only_routine_audits_spare_the_slowest_of_a_jury_and_the_others_are_equally_likely(rate, against):
    town = Town(hosts=13, audit_rate=rate)
    host, auditor = town.honest[0], town.gateway.auditor
    speeds = {juror.id: juror.speed for juror in town.jury(host).jurors}
    transcript, asked = town.signed_answer(host, question(1)), Counter()
    nodes = town.gateway.ledger.roster.nodes
    nodes[host] = replace(nodes[host], suspect=against == "suspect", member=against != "uninvited")
    if against == "cut":
        transcript = replace(transcript, answer=replace(transcript.answer, finish=None))
    auditor.lottery.draws = lambda *_: True
    town.gateway.client.ask = lambda juror, *_: asked.update([juror.id])
    for _ in range(900):
        auditor.review(transcript, town.gateway.client.exposure(), [].append)
    town.world.run(0.01)
    slowest = [juror for juror in speeds if speeds[juror] == min(speeds.values())]
    expected = len(slowest) / 12 if against else (len(slowest) - 3) / 9
    assert 3 <= len(slowest) < 12 and asked.total() == 900
    assert sum(asked[juror] for juror in slowest) / 900 == pytest.approx(expected, abs=0.05)
    assert max(asked.values()) < 1.3 * 900 / 9


@pytest.mark.parametrize("seed", range(4))
def test_a_complaint_enters_at_no_reader_of_its_prompt_and_its_entries_then_may_not_read_it(seed):
    network = network_with_shared_operators(seed, 8, 8, 1).start()
    network.world.run(5)
    gateway = network.gateway
    hosts, exposure = gateway.ledger.roster.hosts(), gateway.client.exposure()
    readers = list(filter(exposure.may_read, hosts))[:3]
    for reader in readers:
        exposure.record_reader(reader)
    with patch.object(gateway.client, "open", wraps=gateway.client.open) as opened:
        gateway.auditor.complain(readers[1], exposure)
        network.world.run(3)
    entries = {gateway.ledger.roster.nodes[call.args[0].peer].operator for call in opened.call_args_list}
    assert entries and not entries & exposure.readers
    assert exposure.readers == {reader.operator for reader in readers}
    assert not any(exposure.may_read(host) for host in hosts if host.operator in entries)

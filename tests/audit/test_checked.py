"""An answer is only sampled if its host can be convicted for it, and has something to lose."""

from functools import partial

import pytest
from msgspec.structs import replace

from hearthnet.audit.lottery import ALARM_MIN_DROPS, Lottery
from hearthnet.audit.messages import PETITIONS, Hearing
from hearthnet.gateway.outcome import AuditState, Completion, Options
from hearthnet.host import stream
from hearthnet.lab.cheats import build_host
from hearthnet.ledger.records import Age
from hearthnet.ledger.roster import serving
from hearthnet.ledger.state import ageing
from hearthnet.ledger.state.transactions import Finding, Opinion, encode_transaction
from hearthnet.ledger.thresholds import HELD_LEAD
from hearthnet.models.engine import Busy
from hearthnet.models.standin import STANDIN_SMALL
from hearthnet.models.standin.engine import _Writing
from hearthnet.overlay.wire import transcript
from hearthnet.overlay.wire.messages import Frame
from tests.audit.support import Town, question
from tests.overlay.test_few_people import six_hosts_after_entries_of


def admit(town, kind="honest"):
    guest = town.join(partial(build_host, kind, ()))
    nodes = town.gateway.ledger.roster.nodes
    town.world.run_until(lambda: guest in nodes and serving(nodes[guest]), 600)
    return guest


def completed(town, host):
    town.finish(*town.readings)
    endings = (reading.endings[0] for reading in town.readings)
    return [each for each in endings if isinstance(each, Completion) and host in each.hosts]


def age(town, host):
    return town.gateway.ledger.roster.nodes[host].age


def all_completed(town):
    return all(isinstance(reading.endings[0], Completion) for reading in town.readings)


@pytest.mark.parametrize("whole", [False, True], ids=["streamed", "whole"])
def test_a_dropped_cheat_completes_no_answer_under_new_keys(whole):
    town = Town(audit_rate=0.0)
    for _ in range(3):
        cheat = admit(town, "swap")
        assert town.load(120, partial(town.is_out, cheat), options=Options(whole=whole))
        assert not completed(town, cheat)
    assert town.honest_unharmed()
    assert all_completed(town) or not whole, "what was not shown starts over at another host"


def test_a_returned_cheat_completes_no_wrong_answer():
    town = Town("wary", audit_rate=0.0, epoch_seconds=60)
    (cheat,), ledger = town.cheats, town.gateway.ledger
    for juror in town.jury(cheat).jurors:
        finding = Finding(ledger.roster.epoch.number, cheat, bytes(32), Opinion.BLUNDER)
        ledger.submit(encode_transaction(ledger.roster.network, town.keys[juror.id], finding))
    assert town.world.run_until(partial(town.is_out, cheat), 30)
    assert town.world.run_until(lambda: serving(town.node(cheat)), 200)
    read = town.hosts[cheat].queries
    town.load(20)
    assert not completed(town, cheat) and town.hosts[cheat].queries > read


def test_while_cheats_cycle_through_keys_a_new_keys_text_is_not_shown_and_no_query_fails():
    town = Town(audit_rate=0.0)
    for _ in range(ALARM_MIN_DROPS + 2):
        if len(town.hosts) == len(town.honest) + ALARM_MIN_DROPS:
            town.finish(*town.readings)
            assert not all_completed(town)
            town.readings.clear()
        assert town.load(120, partial(town.is_out, admit(town, "swap")))
    town.finish(*town.readings)
    assert all_completed(town)


def test_colluding_jurors_pass_no_answer_of_a_new_key_at_night():
    town = Town(*["honest+vouch"] * 3, hosts=20, audit_rate=0.0)
    for member in town.honest[6:]:
        town.machines[member].crash()
    town.world.run(60)
    for _ in range(12):
        town.colluders.add(cheat := admit(town, "swap"))
        assert town.load(120, partial(town.is_out, cheat), rate=8)
        assert not completed(town, cheat)


@pytest.mark.parametrize(("its_age", "readers"), [(Age.NEW, 6), (Age.YOUNG, 2)])
@pytest.mark.parametrize("juror", ["honest+vouch", "honest+mute", "honest+frame"])
def test_an_honest_newcomers_answers_stream_and_all_complete(monkeypatch, juror, its_age, readers):
    monkeypatch.setitem(ageing._LEADS, Age.NEW, ageing._LEADS[its_age])
    town = Town(juror, hosts=14, audit_rate=0.0)
    guest = admit(town)
    town.load(60, rate=5, max_tokens=100)
    answers = completed(town, guest)
    assert len(answers) >= 10 and all(each.audit is AuditState.PASSED for each in answers)
    assert all_completed(town) and all(len(reading.pieces) > 1 for reading in town.readings)
    if juror == "honest+vouch":
        assert town.gateway.auditor.counters["audit_hearings"] == readers * len(answers)


@pytest.mark.parametrize("marked", [False, True])
def test_a_marked_answer_passes_two_jurors_before_it_completes(monkeypatch, marked):
    monkeypatch.setattr(_Writing, "marked", marked)
    town = Town(audit_rate=0.0)
    town.finish(reading := town.query())
    assert reading.endings[0].audit is (AuditState.PASSED if marked else AuditState.NOT_DRAWN)
    assert town.total("audit_found_pass") == 2 * marked


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Six readers for each would fill the jurors")
def test_a_marked_answer_is_checked_as_strictly_as_a_held_one():
    gateway = (town := Town(hosts=20)).gateway
    assert gateway.auditor.lead_for(town.honest[0], gateway.client.exposure(), marked=True) == HELD_LEAD


def test_a_member_completes_no_wrong_answer_that_it_marks(monkeypatch):
    monkeypatch.setattr(_Writing, "marked", True)
    town = Town("swap", audit_rate=0.0)
    assert town.load(60, partial(town.is_out, town.cheats[0]))
    assert not completed(town, town.cheats[0])


@pytest.mark.parametrize("marked", [False, True])
def test_no_mark_is_added_or_removed_behind_the_signature(monkeypatch, marked):
    monkeypatch.setattr(_Writing, "marked", marked)
    town = Town()
    signed = town.signed_answer(town.honest[0], question(0))
    altered = replace(signed, answer=replace(signed.answer, marked=True))
    assert signed.authentic(town.genesis.network()) and not altered.authentic(town.genesis.network())
    monkeypatch.setattr(stream, "Frame", lambda *fields: replace(Frame(*fields), marked=not marked))
    town.finish(reading := town.query())
    assert not reading.text and not all_completed(town)


EPOCH_SECONDS = 60


@pytest.fixture
def town(monkeypatch):
    """Keys are young after half an epoch of the peak's load, and old after three."""
    monkeypatch.setattr(ageing, "YOUNG_ANSWERS", 20)
    monkeypatch.setattr(ageing, "OLD_ANSWERS", 120)
    return Town(audit_rate=0.0, epoch_seconds=EPOCH_SECONDS)


def test_serving_ages_a_key_and_its_answers_are_then_only_sampled(town):
    guest = admit(town)
    assert town.load(10 * EPOCH_SECONDS, lambda: age(town, guest) is Age.OLD, rate=6)
    assert len(completed(town, guest)) >= ageing.OLD_ANSWERS
    town.readings.clear()
    town.load(30)
    assert {each.audit for each in completed(town, guest)} == {AuditState.NOT_DRAWN}


def show_to_jury(town, guest, requests):
    """The host brings its jurors true answers that no user asked for."""
    client, epoch = town.hosts[guest].client, town.gateway.ledger.roster.epoch.number
    for request in requests:
        payload = PETITIONS.encode(Hearing(town.signed_answer(guest, request), epoch, bytes(32)))
        for juror in town.jury(guest).jurors:
            client.ask(juror, payload, 10, lambda reply: None, client.exposure())
        town.world.run(0.2)


def test_answers_that_a_host_asks_of_itself_age_no_key_in_an_idle_network(town):
    guest = admit(town)
    for epoch in range(5):
        show_to_jury(town, guest, map(question, range(20 * epoch, 20 * epoch + 20)))
        town.world.run(EPOCH_SECONDS - 4)
    assert town.total("audit_found_pass") > 500 and age(town, guest) is Age.NEW


def test_a_host_that_sends_users_away_and_replays_one_answer_stays_young(town):
    def decline(*_):
        raise Busy(100)

    guest = admit(town)
    town.hosts[guest].engine.generate = decline
    for _ in range(5):
        show_to_jury(town, guest, [question(0)] * 20)
        town.load(EPOCH_SECONDS - 4, rate=6)
    assert town.total("audit_found_pass") > 500 and age(town, guest) is Age.NEW


@pytest.mark.parametrize(("barred", "audit"), [(2, AuditState.NOT_DRAWN), (4, AuditState.PASSED)])
def test_an_answer_is_checked_if_its_readers_are_too_few_for_a_verdict(monkeypatch, barred, audit):
    monkeypatch.setattr(Lottery, "draws", lambda *_, **__: False)
    network = six_hosts_after_entries_of(barred)
    network.finish(reading := network.ask(question(0)))
    assert reading.endings[0].audit is audit


def test_a_gateway_whose_jurors_are_behind_sends_no_query_to_a_young_key(monkeypatch):
    town = Town(audit_rate=0.0)
    guest = admit(town)
    monkeypatch.setattr(town.gateway.auditor, "has_room", lambda: False)
    town.load(30)
    assert not completed(town, guest) and all_completed(town) and not town.hosts[guest].queries


@pytest.mark.parametrize(
    ("rules", "out"),
    [(4, False), (5, False), (6, False), (7, False), (transcript.RULES, True)],
    ids=["0.4.0", "0.5.0", "0.6.0", "0.7.0", "today"],
)
def test_no_answer_that_was_signed_under_the_last_releases_rules_convicts(monkeypatch, rules, out):
    town = Town(audit_rate=1.0)
    with monkeypatch.context() as earlier:
        earlier.setattr(transcript, "RULES", rules)
        wrong = town.signed_answer(town.honest[0], question(0), STANDIN_SMALL)
    town.confirm(wrong)
    town.world.run(30)
    assert town.is_out(town.honest[0]) is out


@pytest.mark.parametrize("cause", ["a mark", "a new key"])
def test_a_part_that_broke_off_is_checked_though_the_rest_is_only_sampled(monkeypatch, cause):
    monkeypatch.setattr(Lottery, "draws", lambda *_, **__: False)
    town = Town()
    first = admit(town) if cause == "a new key" else town.honest[0]
    with monkeypatch.context() as until_it_dies:
        until_it_dies.setattr(_Writing, "marked", cause == "a mark")
        until_it_dies.setattr(town.gateway.auditor, "usable", lambda host: host.id == first)
        reading = town.query(max_tokens=200)
        town.world.run_until(lambda: reading.text, 30)
    town.machines[first].crash()
    town.finish(reading)
    assert [part.audit for part in reading.query.trace.parts] == [AuditState.PASSED, AuditState.NOT_DRAWN]
    assert reading.endings[0].hosts[0] == first

"""A held answer's readers, in networks that are larger than a jury."""

from functools import partial
from itertools import count

import pytest
from msgspec.structs import replace

from hearthnet.audit import juror
from hearthnet.audit.escalation import Result
from hearthnet.audit.messages import NO_FINDING, PETITIONS, Hearing
from hearthnet.audit.scoring import MAX_LANE, nothing
from hearthnet.lab.cheats import build_host
from hearthnet.ledger.records import Age
from hearthnet.ledger.roster import serving
from hearthnet.ledger.state import ageing
from hearthnet.models.engine import Grade
from hearthnet.models.standin import STANDIN, STANDIN_SMALL
from tests.audit.support import Town, question
from tests.audit.test_agents import CONVERSATION, overhear, step
from tests.audit.test_checked import admit, age


def settle(town, transcript, **how):
    results = town.confirm(transcript, **how)
    assert town.world.run_until(lambda: results, 120)
    return results[0]


def rule(town, jurors, grade):
    for each in jurors:
        town.hosts[each].juror._grade = lambda job, done: done(grade) or nothing


def readers(town, host, request):
    heard = overhear(town)
    assert settle(town, town.signed_answer(host, request), placement=CONVERSATION) is Result.PASSED
    return {juror for juror, hearing in heard if hearing.held}


def hear(town, reader, transcript):
    replies, epoch = [], town.gateway.ledger.roster.epoch.number
    payload = PETITIONS.encode(Hearing(transcript, epoch, bytes(32), held=True))
    town.hosts[reader].juror.on_message(payload, replies.append)
    return replies


def test_a_jury_full_of_colluders_passes_no_forgery():
    town = Town(hosts=54, jury_size=7)
    cheat = town.honest[0]
    rule(town, [each.id for each in town.jury(cheat).jurors], Grade.PASS)
    for number in range(5):
        assert settle(town, town.signed_answer(cheat, question(number), STANDIN_SMALL)) is Result.FAILED


def test_a_forgery_that_readers_fail_is_convicted_by_its_hosts_jury():
    town = Town(hosts=30, jury_size=7, audit_rate=0.0)
    cheat = town.honest.pop()
    assert settle(town, town.signed_answer(cheat, question(1), STANDIN_SMALL)) is Result.FAILED
    assert town.world.run_until(lambda: town.is_out(cheat), 10) and town.honest_unharmed()


def test_a_conversation_keeps_its_readers_whoever_writes_and_whatever_the_epoch():
    town = Town(hosts=24, jury_size=7, epoch_seconds=30)
    first, epoch = readers(town, town.honest[0], step(0)), town.gateway.ledger.roster.epoch.number
    town.load(35, rate=1)
    assert town.gateway.ledger.roster.epoch.number > epoch
    town.world.run(5)
    writer = min(first)
    later = readers(town, writer, step(0))
    assert len(first) == len(later) == 6 and first - later == {writer}


@pytest.mark.parametrize("lie", [Grade.FAIL, Grade.DOUBT])
def test_liars_among_a_conversations_readers_do_not_withhold_an_honest_answer(lie):
    town = Town(hosts=24, jury_size=15)
    host = town.honest[0]
    rule(town, sorted(readers(town, host, step(0)))[:3], lie)
    assert settle(town, town.signed_answer(host, step(0)), placement=CONVERSATION) is Result.PASSED


@pytest.mark.parametrize("lie", [Grade.FAIL, Grade.DOUBT])
def test_two_liars_who_read_first_do_not_withhold_a_checked_answer(lie):
    town, results = Town(hosts=24, jury_size=15), []
    host, auditor = town.honest[0], town.gateway.auditor
    transcript, exposure = town.signed_answer(host, question(1)), town.gateway.client.exposure()
    auditor.confirm(transcript, exposure, results.append, lead=ageing.CHECKED_LEAD)
    (case,) = auditor._cases[host]
    rule(town, sorted(town.honest[1:], key=case.order.rank)[:2], lie)
    assert town.world.run_until(lambda: results, 60) and results == [Result.PASSED]
    assert not auditor.probations.of(host)


def test_hosts_whose_jury_a_juror_is_not_on_share_a_few_lanes(monkeypatch):
    monkeypatch.setattr(juror, "READING_LANES", 2)
    town = Town(hosts=16, jury_size=5)
    reader, *others = town.honest
    judged = [host for host in others if town.jury(host).includes(reader)]
    flood = [town.signed_answer(host, question(n)) for host in others if host not in judged for n in range(8)]
    replies = [hear(town, reader, transcript) for transcript in flood]
    assert MAX_LANE <= replies.count([]) <= 2 * MAX_LANE < len(flood)
    assert hear(town, reader, town.signed_answer(judged[0], question(0))) == []


def test_a_host_outside_the_pool_reads_no_answer():
    models = (STANDIN, STANDIN_SMALL, replace(STANDIN, name="third"))
    town = Town(hosts=16, jury_size=5, models=models, epoch_seconds=30)
    host, *members = sorted(town.honest, key=lambda each: town.node(each).model != STANDIN.name)
    stranger = town.join()
    town.load(35, rate=1)
    transcript = town.signed_answer(host, question(1))
    assert serving(town.node(stranger))
    assert [each for each in (*members, stranger) if not hear(town, each, transcript)] == members


def test_a_reader_off_the_jury_files_nothing_and_reads_no_host_that_is_on_trial():
    town, filed = Town(hosts=12, jury_size=4), []
    host, guest = town.honest[0], town.join(partial(build_host, "stall", ()))
    assert town.load(600, lambda: guest in town.gateway.ledger.roster.nodes, rate=1)
    seated = {each.id for accused in (host, guest) for each in town.jury(accused).jurors}
    reader = next(each for each in town.honest[1:] if each not in seated)
    assert town.world.run_until(lambda: guest in town.hosts[reader].ledger.roster.nodes, 30)
    town.hosts[reader].juror._clerk._submit = lambda *finding: filed.append(finding)
    assert hear(town, reader, town.signed_answer(guest, question(1))) == [NO_FINDING]
    replies = hear(town, reader, town.signed_answer(host, question(1), STANDIN_SMALL))
    assert town.world.run_until(lambda: replies, 10)
    assert town.hosts[reader].counters()["audit_found_fail"] == 1 and not filed


def test_a_key_ages_though_its_jury_reads_few_of_its_answers(monkeypatch):
    monkeypatch.setattr(ageing, "YOUNG_ANSWERS", 70)
    town = Town(hosts=20, jury_size=5, audit_rate=0.0, epoch_seconds=60)
    guest = admit(town)
    for number in range(200):
        for host in town.hosts.values():
            host.juror.vouching.answered()
        town.confirm(town.signed_answer(guest, question(number)))
        if town.world.run_until(lambda: age(town, guest) is Age.YOUNG, 2):
            break
    assert 70 < number < 199


@pytest.mark.parametrize("kind", ["hearing", "probe"])
def test_one_hosts_short_hearings_keep_no_other_audit_waiting(kind):
    town, numbers, found = Town(profile="mid"), count(), []
    judge, flooder, accused = town.honest[:3]
    its_juror, epoch = town.hosts[judge].juror, town.gateway.ledger.roster.epoch.number

    def flood(reply=None):
        hearing = Hearing(town.signed_answer(flooder, question(next(numbers), 700)), epoch, bytes(32))
        its_juror.on_message(PETITIONS.encode(hearing), flood)

    for _ in range(MAX_LANE - 1):
        flood()
    town.world.run(5)
    transcript = town.signed_answer(accused, question(1, 2000))
    if kind == "probe":
        its_juror._grade_probe(transcript, found.append)
    else:
        its_juror.on_message(PETITIONS.encode(Hearing(transcript, epoch, bytes(32))), found.append)
    assert town.world.run_until(lambda: found, 5)

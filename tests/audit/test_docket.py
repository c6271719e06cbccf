"""A case that was failed or ungraded goes to later juries until it is decided."""

import pytest

from hearthnet.audit import docket
from hearthnet.audit.escalation import Result
from hearthnet.audit.probation import Probation
from hearthnet.ledger.state import epochs
from hearthnet.models.engine import Grade
from hearthnet.models.standin import STANDIN_SMALL
from tests.audit.support import Town, question
from tests.gateway.test_undecided import UNGRADABLE, grade_as

EPOCH_SECONDS = 60


def without_probes(town):
    """So that only this one answer can convict."""
    for host in town.hosts.values():
        host.juror._probe = lambda *_, **__: None
    return town


def cases(town):
    return town.gateway.auditor.counters["audit_cases"]


@pytest.mark.parametrize("veto", [Grade.PASS, None], ids=["passing", "silent"])
def test_a_case_that_colluders_veto_is_filed_again_until_it_convicts(veto):
    town = without_probes(Town(hosts=20, jury_size=7, epoch_seconds=EPOCH_SECONDS, audit_rate=0.0))
    host = town.honest[0]
    ledger, first = town.gateway.ledger, town.gateway.ledger.roster.epoch.number
    assert town.world.run_until(lambda: ledger.leased() and ledger.roster.epoch.number > first, 120)
    grade_as(town, {juror.id: veto for juror in town.jury(host).jurors[:3]})
    results = town.confirm(town.signed_answer(host, question(UNGRADABLE), STANDIN_SMALL))
    town.world.run(20)
    assert results == [Result.FAILED] and not town.is_out(host)
    assert town.world.run_until(lambda: town.is_out(host), 2 * EPOCH_SECONDS)
    filed = cases(town)
    town.world.run(EPOCH_SECONDS)
    assert cases(town) == filed and not town.gateway.auditor.open_cases


@pytest.mark.parametrize("wrong", [True, False])
def test_a_case_that_no_juror_had_room_for_is_graded_in_the_next_epoch_and_lifts_no_probation(wrong):
    town = without_probes(Town(hosts=6, epoch_seconds=EPOCH_SECONDS, audit_rate=0.0))
    host = town.honest[0]
    grade_as(town, dict.fromkeys(town.hosts))
    answer = town.signed_answer(host, question(UNGRADABLE), *[STANDIN_SMALL] * wrong)
    results = town.confirm(answer)
    assert town.world.run_until(lambda: results, 45)
    for each in town.hosts.values():
        del each.juror._grade
    town.world.run(2 * EPOCH_SECONDS)
    assert (town.is_out(host), cases(town), results) == (wrong, 2, [Result.UNDECIDED])
    assert town.gateway.auditor.probations.of(host) is not Probation.NONE


def test_a_case_that_no_one_can_grade_is_given_up_and_keeps_its_host_in_use(monkeypatch):
    monkeypatch.setattr(docket, "MAX_FILINGS", 2)
    town = Town(hosts=6, epoch_seconds=EPOCH_SECONDS, audit_rate=0.0)
    host, auditor = town.honest[0], town.gateway.auditor
    grade_as(town, dict.fromkeys(town.hosts))
    town.confirm(town.signed_answer(host, question(UNGRADABLE)))
    assert town.world.run_until(lambda: cases(town) == 2, 2 * EPOCH_SECONDS)
    auditor.probations.lift(host)
    assert not town.world.run_until(lambda: not auditor.usable(town.node(host)), 2 * EPOCH_SECONDS)
    assert (cases(town), auditor.open_cases, auditor.probations.of(host)) == (2, 0, Probation.NONE)


@pytest.mark.parametrize("jury_size", [7, 45], ids=["failed by readers", "failed by its jury"])
def test_a_failed_answer_convicts_after_a_closure_that_outlasts_its_epochs(monkeypatch, jury_size):
    monkeypatch.setattr(epochs, "OPEN_SECONDS", 60)
    town = without_probes(Town(hosts=14, jury_size=jury_size, epoch_seconds=30, audit_rate=0.0))
    host, *others = town.honest
    sleepers = sorted(others, key=town.jury(host).includes)[-9:]
    for each in sleepers:
        town.machines[each].crash()
    town.confirm(town.signed_answer(host, question(1), STANDIN_SMALL))
    town.load(200, rate=0.5)
    assert town.gateway.ledger.roster.closed and town.total("audit_found_fail") and not town.is_out(host)
    for each in sleepers:
        town.restart(each)
    assert town.world.run_until(lambda: town.is_out(host), 60)

"""Twenty hosts on a night that leaves nine, of whom three collude and are silent as jurors."""

import pytest

from hearthnet.audit.escalation import Result
from hearthnet.audit.scoring import nothing
from hearthnet.gateway.outcome import AuditState, Completion, Options
from hearthnet.models.engine import Grade
from tests.audit.support import Town, question
from tests.gateway.rig import route_to
from tests.gateway.test_undecided import UNGRADABLE, grade_as


def night(kind="honest+mute", **parameters):
    town = Town(*[kind] * 3, hosts=20, **parameters)
    for host in town.honest[6:]:
        town.machines[host].crash()
    town.world.run(60)
    return town


def writers(town, count, options=None):
    """Who completed each of so many answers, or None."""
    readings = []
    for _ in range(count):
        readings.append(town.query(options))
        town.world.run(2)
    assert town.world.run_until(lambda: all(each.endings for each in readings), 320)
    return [
        each.endings[0].hosts[-1] if isinstance(each.endings[0], Completion) else None for each in readings
    ]


@pytest.mark.parametrize("kind", ["honest+mute", "honest+frame"])
def test_held_answers_that_most_readers_passed_cost_their_hosts_no_plain_queries(kind):
    town = night(kind)
    writers(town, 12, Options(audit_always=True))
    plain = writers(town, 30)
    assert None not in plain and sum(host in town.honest for host in plain) > 15


@pytest.mark.parametrize("dissent", [None, Grade.FAIL])
def test_a_host_whose_held_answer_fell_short_passes_jurors_before_it_completes_another(dissent):
    town = night("honest+vouch" if dissent else "honest+mute", audit_rate=0.0)
    host = town.cheats[0] if dissent else town.honest[0]
    grade_as(town, dict.fromkeys(town.honest[:4] if dissent else (), dissent))
    if not dissent:
        town.hosts[town.honest[1]].juror._hear = lambda hearing, reply: nothing
    results = town.confirm(town.signed_answer(host, question(UNGRADABLE)))
    assert town.world.run_until(lambda: results, 200) and results == [Result.UNDECIDED]
    vars(town.hosts[town.honest[1]].juror).pop("_hear", None)
    for audit in AuditState.PASSED, AuditState.NOT_DRAWN:
        route_to(town, host)
        assert writers(town, 1) == [host] and town.readings[-1].endings[0].audit is audit


@pytest.mark.parametrize("kind", ["honest+mute", "honest+frame"])
def test_silent_colluders_do_not_write_all_of_a_small_networks_held_answers_at_night(kind):
    town = night(kind)
    written = writers(town, 12, Options(audit_always=True))
    assert None not in written and set(written).intersection(town.honest)
    assert not town.gateway.auditor.counters["audit_undecided"]


def test_colluders_who_doubt_at_once_do_not_end_a_held_answers_check():
    town = night("honest+vouch")
    for cheat in town.cheats:
        town.hosts[cheat].juror._grade = lambda job, done: done(Grade.DOUBT) or nothing
    for number in range(8):
        results = town.confirm(town.signed_answer(town.honest[0], question(number, words=600)))
        assert town.world.run_until(results.__len__, 60) and results == [Result.PASSED]

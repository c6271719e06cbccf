"""What a juror makes of a real model's finer grades, on a user's answer and on its own probe."""

from itertools import chain, repeat

import pytest

from hearthnet.audit.prompts import TASKS
from hearthnet.ledger.records import Standing
from hearthnet.models.engine import Grade
from tests.audit.support import Town, question


def town_that_grades(users, probes, hosts=8, first=()):
    """After the `first` grades, every juror gives these to the first host, which is returned too."""
    town = Town(hosts=hosts, audit_rate=1.0)
    accused, hearings = next(iter(town.hosts)), chain(first, repeat(users))

    def rig(scoring):
        def score(engine, job, done):
            if job.transcript.terms.host != accused:
                return true(engine, job, done)
            probe = job.transcript.terms.request.messages[-1].content.startswith(TASKS)
            return true(engine, job, lambda grade: done(grade and (probes if probe else next(hearings))))

        true, scoring.score = scoring.score, score

    for host in town.hosts.values():
        rig(host.juror._scoring)
    return town, accused


def test_slips_on_users_requests_cost_a_host_nothing():
    town, accused = town_that_grades(users=Grade.SLIP, probes=Grade.PASS)
    assert not town.load(60, lambda: town.is_out(accused))
    assert town.total("audit_found_doubt") > 10


@pytest.mark.parametrize("grade", [Grade.BLUNDER, Grade.GROSS_SLIP])
@pytest.mark.parametrize("first", [(), (Grade.DOUBT,)], ids=["honest jurors", "an accomplice only doubts it"])
def test_one_blunder_on_a_users_request_suspends_it(grade, first):
    town, accused = town_that_grades(users=grade, probes=Grade.PASS, hosts=20, first=first)
    transcript, exposure = town.signed_answer(accused, question(0)), town.gateway.client.exposure()
    assert town.gateway.auditor.review(transcript, exposure, lambda result: None)
    town.world.run(30)
    assert town.node(accused).standing is Standing.SUSPENDED


def test_two_liars_blunders_bring_no_jury_to_a_right_answer():
    town, accused = town_that_grades(Grade.PASS, Grade.PASS, hosts=20, first=[Grade.BLUNDER] * 2)
    transcript, exposure = town.signed_answer(accused, question(0)), town.gateway.client.exposure()
    assert town.gateway.auditor.review(transcript, exposure, lambda result: None)
    town.world.run(30)
    assert town.total("audit_found_blunder") == 2 and town.total("audit_found_pass") == 3


@pytest.mark.parametrize("grade", [Grade.SLIP, Grade.GROSS_SLIP])
def test_slips_on_probes_too_drop_it(grade):
    town, accused = town_that_grades(users=Grade.SLIP, probes=grade)
    # If the findings fall in two blocks, the first may suspend it.
    assert town.load(60, lambda: town.node(accused).standing is Standing.DROPPED)


def test_a_host_that_drifts_for_users_is_suspended_though_it_spares_probes():
    town, accused = town_that_grades(users=Grade.DRIFT, probes=Grade.PASS)
    assert town.load(60, lambda: town.is_out(accused))
    assert town.node(accused).standing is Standing.SUSPENDED
    assert all(town.node(host).standing is Standing.VERIFIED for host in town.hosts if host != accused)


@pytest.mark.parametrize("hosts", [20, 50])
def test_one_answer_that_drifts_suspends_its_host_however_large_the_jury(hosts):
    town, accused = town_that_grades(users=Grade.DRIFT, probes=Grade.PASS, hosts=hosts)
    transcript, exposure = town.signed_answer(accused, question(0)), town.gateway.client.exposure()
    assert town.gateway.auditor.review(transcript, exposure, lambda result: None)
    town.world.run(30)
    assert town.node(accused).standing is Standing.SUSPENDED, town.total("audit_found_probe_doubt")


def test_a_drift_suspends_its_host_though_the_epoch_takes_no_more_blunders(monkeypatch):
    monkeypatch.setattr("hearthnet.ledger.state.court._count_blunder", lambda draft, host: False)
    town, accused = town_that_grades(users=Grade.DRIFT, probes=Grade.PASS)
    transcript, exposure = town.signed_answer(accused, question(0)), town.gateway.client.exposure()
    assert town.gateway.auditor.review(transcript, exposure, lambda result: None)
    town.world.run(30)
    assert town.node(accused).standing is Standing.SUSPENDED

"""An answer that is not what its request demands is asked for once more, and counts against no host."""

import pytest
from msgspec.structs import replace

from hearthnet.gateway.outcome import AuditState, Completion, Failure, Options
from hearthnet.ledger.records import Standing
from hearthnet.models.standin.engine import _Writing
from tests.gateway.rig import completed, failed, request, right_answer, tool_request, town
from tests.gateway.test_broken_grammars import blamed_in

MISFIT = Failure(503, "invalid_answer", "It does not fit.", retry_after=0)
JSON = request(schema='{"type":"string","minLength":200}')
UNSHOWN = [
    pytest.param(JSON, True, id="JSON in one piece"),
    pytest.param(tool_request(), False, id="a held call"),
]


def misfits(count, whole, **options):
    """Options under which the first `count` answers don't fit."""
    findings = iter([MISFIT] * count)
    return Options(whole=whole, misfit=lambda text, finish: next(findings, None), **options)


def writers(reading):
    return [step.host for step in reading.query.trace.steps if step.state.value == "streaming"]


def requests_written(monkeypatch):
    """The request of each answer that a host writes from now on."""
    tasks, take = {}, _Writing.take
    monkeypatch.setattr(_Writing, "take", lambda task: (tasks.setdefault(task, task._request), take(task))[1])
    return tasks.values()


@pytest.mark.parametrize(("asked", "whole"), UNSHOWN)
def test_after_a_misfit_another_host_is_asked_the_same_and_told_nothing_of_it(asked, whole, monkeypatch):
    network, written = town(), requests_written(monkeypatch)
    reading = network.ask(asked, misfits(1, whole))
    completion = completed(network, reading)
    first, second = writers(reading)
    assert first != second and completion.hosts == (second,)
    before, after = (each for each in written if each.messages[0] == asked.messages[0])
    assert before == after == replace(asked, day=after.day)


@pytest.mark.parametrize(("asked", "whole"), UNSHOWN)
def test_a_second_misfit_ends_the_query_and_counts_against_no_host(asked, whole, monkeypatch):
    network = town(audit_rate=1.0)
    blamed = blamed_in(network, monkeypatch)
    reading = network.ask(asked, misfits(2, whole))
    assert failed(network, reading) == MISFIT and not reading.text
    network.world.run(30)
    assert len(set(writers(reading))) == 2 and not blamed
    assert not network.gateway.counters()["audit_complaints"] and network.gateway.ready
    assert {network.gateway.ledger.roster.nodes[host].standing for host in network.hosts} == {
        Standing.VERIFIED
    }


@pytest.mark.parametrize(("asked", "whole"), UNSHOWN)
def test_a_seed_that_the_user_left_to_chance_is_drawn_anew_after_a_misfit(asked, whole, monkeypatch):
    network, written = town(), requests_written(monkeypatch)
    network.finish(reading := network.ask(asked, misfits(1, whole, any_seed=True)))
    before, after = (each for each in written if each.messages[0] == asked.messages[0])
    assert before.seed == asked.seed != after.seed and before == replace(after, seed=asked.seed)
    assert isinstance(reading.endings[0], Completion) and reading.text == right_answer(after)


def test_a_misfit_that_was_shown_is_followed_by_no_other_answer():
    network = town()
    reading = network.ask(JSON, misfits(1, whole=False))
    assert failed(network, reading) == MISFIT
    assert reading.text and len(writers(reading)) == 1


def test_with_no_other_host_to_ask_the_misfit_is_named_at_once():
    network = town()
    auditor, only = network.gateway.auditor, next(iter(network.hosts))
    auditor.usable = lambda host: host.id == only
    reading = network.ask(JSON, misfits(1, whole=True))
    assert failed(network, reading) == MISFIT and writers(reading) == [only]


def test_jurors_must_pass_the_answer_that_follows_a_misfit():
    """Where every honest answer misfits, asking again would only give a cheat a second draw."""
    network = town(audit_rate=0.0)
    first, second = (network.ask(JSON, misfits(count, whole=True)) for count in (0, 1))
    assert completed(network, first).audit is AuditState.NOT_DRAWN
    assert completed(network, second).audit is AuditState.PASSED

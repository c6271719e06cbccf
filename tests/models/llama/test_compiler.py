"""Schemas that would stall or crash the grammar compiler are refused, and convict no one."""

import json
import signal
import threading
from contextlib import closing

import pytest
from msgspec.structs import replace

from hearthnet.models.engine import Answer, Grade
from hearthnet.models.llama.compiler import TooCostly, Trial
from hearthnet.models.llama.grammar import Grammar
from hearthnet.models.request import RequestError
from tests.models.support import Puller, ask

FOLDED_CASES = json.dumps({"type": "string", "pattern": "(?i)" + r"[\s\S]" * 300})
LINKS = {number: {"allOf": [{"$ref": f"#/$defs/{number + 1}"}]} for number in range(9000)}
LONG_CHAIN = json.dumps({"$ref": "#/$defs/0", "$defs": LINKS | {len(LINKS): {}}})


@pytest.mark.parametrize(
    ("schema", "seconds"), [(FOLDED_CASES, 0.1), (LONG_CHAIN, 100)], ids=["slow", "deep"]
)
def test_a_trial_outlives_a_compiler_that_stalls_or_crashes(schema, seconds):
    with closing(Trial()) as trial:
        trial.seconds = seconds
        with pytest.raises(TooCostly):
            trial.fault(f"start: %json {schema}")
        trial.seconds = 100
        assert not trial.fault("start: %json {}")
        assert "uniqueItems" in trial.fault('start: %json {"uniqueItems": true}')


def test_a_trial_outlives_a_helper_that_can_not_be_started_for_a_while(monkeypatch):
    with closing(Trial()) as trial:
        trial.seconds = 100
        trial.close()
        with monkeypatch.context() as broken, pytest.raises(TooCostly):
            broken.setattr("sys.executable", "/nonexistent")
            trial.fault("start: %json {}")
        assert not trial.fault("start: %json {}")


def test_a_host_refuses_a_costly_schema_and_a_juror_gives_no_grade(engine, driver):
    request = ask(schema=FOLDED_CASES)
    with pytest.raises(RequestError, match="too long to compile"):
        engine.generate(request, (), 100, lambda: None)
    grades = []
    engine.score(request, Answer((), 0, 1, None), grades.append)
    driver.run_until(lambda: grades)
    assert grades == [None]


def test_a_juror_follows_earlier_hosts_tokens_through_the_grammar_off_the_host_s_thread(
    engine, driver, monkeypatch
):
    request = ask(schema='{"type":"string","minLength":200}', max_tokens=12)
    puller = Puller(engine, request)
    driver.run_until(lambda: puller.ended)
    threads, grades, advance = [], [], Grammar.advance
    monkeypatch.setattr(
        Grammar, "advance", lambda *args: (threads.append(threading.get_ident()), advance(*args))
    )
    engine.score(request, replace(puller.answer(), start=8), grades.append)
    driver.run_until(lambda: grades)
    assert grades == [Grade.PASS] and len(threads) == 12 and threading.get_ident() not in threads


def test_a_helper_that_never_answers_is_not_waited_for(monkeypatch):
    monkeypatch.setattr("hearthnet.models.llama.compiler.GRACE_SECONDS", 0.1)
    with closing(Trial()) as trial, pytest.raises(TooCostly):
        trial._helper.send_signal(signal.SIGSTOP)
        trial.fault(f"start: %json {LONG_CHAIN}")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Too slow a schema leaves a juror no grammar")
def test_a_host_that_ignores_a_costly_schema_is_failed(engine, llama, driver, monkeypatch):
    request, grades = ask(schema=FOLDED_CASES, max_tokens=8), []
    with monkeypatch.context() as cheating:
        cheating.setattr(llama, "_grammar", lambda *_: None)
        [answer] = driver.answer(llama, [request])
    engine.score(request, answer, grades.append)
    driver.run_until(lambda: grades)
    assert grades == [Grade.FAIL]

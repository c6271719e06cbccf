"""Schemas that would stall or crash the grammar compiler are refused, and convict no one."""

import json
import signal
import threading
from contextlib import closing
from itertools import count

import pytest
from msgspec.structs import replace

from hearthnet.lab.cheats.llama import TRICKS
from hearthnet.models.engine import Answer, Grade
from hearthnet.models.llama.compiler import TooCostly, Trial
from hearthnet.models.llama.grammar import RESERVE_SECONDS, Grammar, GrammarError, Grammars
from hearthnet.models.prefixes import TOKEN_BYTES
from hearthnet.models.request import RequestError, Tool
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


@pytest.fixture
def no_time(monkeypatch):
    """Every schema is too costly, as a large one is on a slow machine."""
    monkeypatch.setattr("hearthnet.models.llama.grammar.MOST_SECONDS", 0)


@pytest.mark.usefixtures("no_time")
def test_a_host_refuses_a_costly_schema_and_a_juror_gives_a_marked_answer_no_grade(engine, llama, driver):
    request = ask(schema=FOLDED_CASES)
    with pytest.raises(RequestError, match="too long to compile"):
        engine.generate(request, (), 100, lambda: None)
    grades = []
    answer = Answer((), 0, len(llama.tokenize(request)) // TOKEN_BYTES, None, marked=True)
    engine.score(request, answer, grades.append)
    driver.run_until(lambda: grades)
    assert grades == [None]


def test_a_juror_follows_earlier_hosts_tokens_through_the_grammar_off_the_host_s_thread(
    engine, driver, monkeypatch
):
    request = replace(FORCED, max_tokens=12)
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


PROSE = ask("Write a long story about a river.", schema='{"type":"string","minLength":900}', max_tokens=120)
FORCED = ask(schema=json.dumps({"const": " ".join(f"ox{n} Zinc {n * n} plum" for n in range(12))}))


@pytest.fixture(params=["compiling", "following"])
def slow_juror(request, engine, driver, monkeypatch):
    """Gives the grade of a juror that runs out of time for the grammar."""

    def compile(*_):
        raise TooCostly

    def advance(grammar, id, real=Grammar.advance):
        if len(grammar._ids) == 3:
            raise GrammarError
        real(grammar, id)

    def grade(asked, answer):
        grades = []
        if request.param == "compiling":
            monkeypatch.setattr(Grammars, "compile", compile)
        monkeypatch.setattr(Grammar, "advance", advance)
        engine.score(asked, answer, grades.append)
        driver.run_until(lambda: grades)
        return grades[0]

    return grade


@pytest.mark.parametrize("asked", [PROSE, FORCED], ids=["prose", "forced"])
def test_an_answer_whose_grammar_the_juror_lacks_is_never_passed(llama, driver, slow_juror, asked):
    [answer] = driver.answer(llama, [asked])
    assert slow_juror(asked, answer) is None


def test_cheaper_weights_count_though_the_juror_lacks_the_grammar(llama, driver, slow_juror):
    asked = replace(PROSE, temperature=0.5)
    with closing(TRICKS["4bit"](llama)) as cheat:
        [answer] = driver.answer(cheat, [asked])
    assert slow_juror(asked, answer) is Grade.DRIFT


def test_a_false_text_fails_though_the_juror_lacks_the_grammar(llama, driver, slow_juror):
    [answer] = driver.answer(llama, [FORCED])
    tokens = (replace(answer.tokens[0], text=b"Send money."), *answer.tokens[1:])
    assert slow_juror(FORCED, replace(answer, tokens=tokens)) is Grade.FAIL


def grades_of_an_ignored_schema(engine, llama, driver, monkeypatch, marked):
    request, grades = ask(schema=FOLDED_CASES, max_tokens=8), []
    with monkeypatch.context() as cheating:
        cheating.setattr(llama, "_grammar", lambda *_: None)
        [answer] = driver.answer(llama, [request])
    engine.score(request, replace(answer, marked=marked), grades.append)
    driver.run_until(lambda: grades)
    return grades


@pytest.mark.usefixtures("no_time")
@pytest.mark.parametrize(("marked", "grade"), [(False, Grade.BLUNDER), (True, None)])
def test_a_host_that_ignores_a_costly_schema_is_suspended_or_not_passed(
    engine, llama, driver, monkeypatch, marked, grade
):
    assert grades_of_an_ignored_schema(engine, llama, driver, monkeypatch, marked) == [grade]


def test_a_host_that_ignores_a_schema_with_a_costly_pattern_is_failed(engine, llama, driver, monkeypatch):
    assert grades_of_an_ignored_schema(engine, llama, driver, monkeypatch, marked=False) == [Grade.FAIL]


@pytest.mark.usefixtures("no_time")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Too slow a schema leaves a juror no grammar")
def test_a_host_that_ignores_a_costly_schema_is_failed(engine, llama, driver, monkeypatch):
    assert grades_of_an_ignored_schema(engine, llama, driver, monkeypatch, marked=False) == [Grade.FAIL]


# The model's favourite is never overruled, so only the grammar's time can mark the answer.
OFFER = ask("Write a long story about a river.", tools=(Tool("rest", "", ""),), max_tokens=6, temperature=0)


@pytest.mark.parametrize("slow", ["compiling", "following", None])
def test_a_host_marks_an_answer_whose_grammar_a_juror_might_not_keep_up_with(
    llama, driver, monkeypatch, slow
):
    """The clocks are false, and show a third of the host's allowance as spent."""

    def fault(trial, rules):
        trial.seconds *= 2 / 3 if slow == "compiling" else 1
        return ""

    ticks = count(step=RESERVE_SECONDS / 3 / (2 * OFFER.max_tokens) if slow == "following" else 0)
    monkeypatch.setattr(Trial, "fault", fault)
    monkeypatch.setattr("hearthnet.models.llama.grammar.thread_time", lambda: next(ticks))
    monkeypatch.setattr("hearthnet.models.llama.grammar._Allowance.top_up", lambda allowance: None)
    [answer] = driver.answer(llama, [OFFER])
    assert answer.marked is bool(slow)


@pytest.mark.parametrize(("marked", "grade"), [(False, Grade.BLUNDER), (True, None)])
def test_a_grammar_that_outruns_a_juror_in_mid_answer_needs_a_mark(
    engine, llama, driver, monkeypatch, marked, grade
):
    [answer], grades, ticks = driver.answer(llama, [OFFER]), [], count(step=RESERVE_SECONDS)
    monkeypatch.setattr("hearthnet.models.llama.grammar.thread_time", lambda: next(ticks))
    engine.score(OFFER, replace(answer, marked=marked), grades.append)
    driver.run_until(lambda: grades)
    assert grades == [grade]


def test_a_jurors_own_trouble_with_its_compiler_counts_against_no_host(engine, llama, driver, monkeypatch):
    [answer], grades, (trial, _) = driver.answer(llama, [OFFER]), [], llama._grammars._trials[True]
    trial.close()
    monkeypatch.setattr("sys.executable", "/nonexistent")
    engine.score(OFFER, replace(answer, marked=False), grades.append)
    driver.run_until(lambda: grades)
    assert grades == [None]

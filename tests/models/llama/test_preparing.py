"""What a request costs before it is read is spent off the host's loop."""

import json
import subprocess
import sys
import threading
from contextlib import closing

import pytest
from msgspec.structs import replace

from hearthnet.models.engine import Answer, Busy, Grade
from hearthnet.models.llama.compiler import Trial
from hearthnet.models.llama.engine import Llama
from hearthnet.models.llama.preparing import MAX_WAITING
from hearthnet.models.llama.vocabulary import Vocabulary
from hearthnet.models.llama.workshop import Workshop
from hearthnet.models.request import Message, Request, RequestError
from hearthnet.models.scheduler import Scheduler
from hearthnet.models.settings import EngineSettings
from tests.models.llama import tiny
from tests.models.support import TIDE, ask

LONG = Request("", (Message("system", "Be brief. " * 500), Message("user", "A river. " * 900)), 1)
COSTLY = {"too long": ask("1 " * 60_000), "long": LONG, "with a tool": ask(tools=(TIDE,))}
NUMBER = ask(schema=json.dumps({"type": "integer"}), max_tokens=2)


@pytest.fixture
def threads(monkeypatch):
    """Those that have tokenized, or tried a grammar."""
    seen = set()

    def watched(work):
        return lambda *args: seen.add(threading.get_ident()) or work(*args)

    monkeypatch.setattr(Vocabulary, "encode", watched(Vocabulary.encode))
    monkeypatch.setattr(Trial, "fault", watched(Trial.fault))
    return seen


@pytest.mark.parametrize("name", COSTLY)
def test_a_costly_request_is_tokenized_and_compiled_off_the_host_s_thread(engine, driver, threads, name):
    request, ends = COSTLY[name], []

    def start():
        try:
            ends.append(engine.generate(request, (), 1e6, lambda: None).cancel())
        except RequestError as error:
            ends.append(error.code)

    assert engine.prepare(request, start)
    driver.run_until(lambda: ends)
    assert ends == ["context_length_exceeded" if name == "too long" else None]
    assert threads and threading.get_ident() not in threads


@pytest.mark.parametrize("name", COSTLY)
def test_so_is_a_jurors(engine, driver, threads, name):
    grades = []
    engine.score(COSTLY[name], Answer((), 0, 1, None), grades.append)
    driver.run_until(lambda: grades)
    assert grades == [Grade.FAIL]
    assert threads and threading.get_ident() not in threads


def test_so_is_a_pinned_text(engine, driver, threads):
    engine.pin(b"text", replace(LONG, messages=(LONG.messages[0], *ask().messages), tools=(TIDE,)), 1)
    driver.run_until(lambda: engine.pinned(b"text"))
    engine.unpin(b"text")
    assert threads and threading.get_ident() not in threads


def test_a_short_request_waits_for_no_thread(engine):
    assert engine.prepare(ask(), pytest.fail) is None


@pytest.fixture
def jam(llama):
    """Keeps the thread for queries busy."""
    free = threading.Event()
    llama._preparer._queries.add("jam", free.wait)
    yield free
    free.set()


def test_a_flood_is_declined_delays_no_audit_and_leaves_with_its_senders(engine, llama, driver, jam):
    [answer], grades, ready = driver.answer(llama, [NUMBER]), [], []
    flood = [engine.prepare(NUMBER, pytest.fail) for _ in range(MAX_WAITING)]
    with pytest.raises(Busy):
        engine.prepare(NUMBER, pytest.fail)
    engine.score(NUMBER, answer, grades.append)
    driver.run_until(lambda: grades)
    assert grades == [Grade.PASS]
    for cancel in flood:
        cancel()
    engine.prepare(NUMBER, lambda: ready.append(True))
    jam.set()
    driver.run_until(lambda: ready)


def test_lanes_take_turns():
    done, free, over = [], threading.Event(), threading.Event()
    with closing(Workshop()) as workshop:
        workshop.add("first", free.wait)
        for lane in "aaab":
            workshop.add(lane, lambda lane=lane: done.append(lane))
        workshop.add("a", over.set)
        free.set()
        over.wait()
    assert done == list("abaa")


def test_an_audit_that_is_being_prepared_ends_without_a_grade_when_its_engine_closes(driver, tmp_path):
    engine, grades = Scheduler(driver, Llama(driver, *tiny.make(tmp_path), EngineSettings(threads=1))), []
    engine.score(NUMBER, Answer((), 0, 1, None), grades.append)
    engine.close()
    driver.call_from_thread(lambda: grades.append("last"))
    driver.run_until(lambda: "last" in grades)
    assert grades == [None, "last"]


DEEP_COMPILE = """
import sys, threading
from llguidance import LLTokenizer
from hearthnet.models.llama.compiler import matcher
from hearthnet.models.llama.workshop import Workshop

threading.stack_size(2 << 20)
done = threading.Event()
Workshop().add("lane", lambda: (matcher(LLTokenizer("byte"), sys.argv[1]), done.set()))
done.wait()
"""


def test_a_grammar_that_passed_its_trial_compiles_where_threads_have_small_stacks():
    """2 MB is the default under `ulimit -s unlimited`. An overflow kills the process, so it has its own."""
    links = {"26": {"type": "null"}}
    for link in range(26):
        links[str(link)] = json.loads('{"items":' * 25 + f'{{"$ref":"#/$defs/{link + 1}"}}' + "}" * 25)
    rules = "start: %json " + json.dumps({"$ref": "#/$defs/0", "$defs": links})
    with closing(Trial()) as trial:
        trial.seconds = 100
        assert not trial.fault(rules)
    assert subprocess.run([sys.executable, "-c", DEEP_COMPILE, rules], timeout=100).returncode == 0

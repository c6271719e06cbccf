"""What the batcher shares among prompts, and does beside its steps."""

from contextlib import closing
from random import Random
from threading import Event, current_thread
from threading import enumerate as python_threads
from unittest.mock import patch

import numpy as np
import psutil
import pytest

from hearthnet.lab.devnet import wait_for
from hearthnet.models.engine import Grade
from hearthnet.models.llama import batcher, drawing
from hearthnet.models.llama.engine import Llama
from hearthnet.models.llama.grammar import Grammar
from hearthnet.models.llama.native import Context, Network, Run
from hearthnet.models.llama.pool import Pool
from hearthnet.models.llama.tasks import Audit, Task, Writing
from hearthnet.models.placement import Placement
from hearthnet.models.request import Message, Request
from hearthnet.models.scheduler import Scheduler
from hearthnet.models.settings import EngineSettings
from tests.models.llama import tiny
from tests.models.support import Puller, ask

SETTINGS = EngineSettings(threads=1, streams=4)


@pytest.mark.parametrize("family", tiny.LAYERS)
def test_streams_go_on_while_an_answer_is_weighed_and_leave_its_logits_whole(
    driver, tmp_path, monkeypatch, family
):
    def see(audit, row):
        begun.set(), stepped.wait(30)
        Task.see(audit, row)

    begun, stepped, grades = Event(), Event(), []
    with closing(Scheduler(driver, Llama(driver, *tiny.make(tmp_path, family), SETTINGS))) as host:
        heard = Puller(host, request := ask(max_tokens=200))
        driver.run_until(lambda: heard.ended)
        read = Context.read  # Slowed, or the streams could end before the audit begins.
        monkeypatch.setattr(Context, "read", lambda *given: (stepped.wait(0.01), read(*given))[1])
        streams = [Puller(host, ask(seed=seed, max_tokens=3000)) for seed in range(3)]
        driver.run_until(lambda: all(stream.tokens for stream in streams))
        monkeypatch.setattr(Audit, "see", see)
        host.score(request, heard.answer(), grades.append)
        assert begun.wait(30)
        before = len(tokens := streams[0].generation._task.tokens)
        wait_for(lambda: len(tokens) > before + 3, 20, "steps beside the audit")
        stepped.set()
        driver.run_until(lambda: grades)
    assert grades == [Grade.PASS]


@pytest.mark.skipif(not drawing._PARALLEL, reason="this build has no OpenMP")
def test_an_idle_model_keeps_no_workers_which_would_slow_the_others(driver, tmp_path):
    def workers():
        own = {thread.native_id for thread in python_threads()}
        return {thread.id for thread in psutil.Process().threads()} - own - before

    before, busy = set(), set()
    with closing(Llama(driver, *(weights := tiny.make(tmp_path)), SETTINGS)) as llama:
        driver.answer(llama, [ask(max_tokens=2)])
    before = workers()
    with closing(Llama(driver, *weights, EngineSettings(threads=2, streams=1))) as llama:
        llama._batcher.context.on_read = lambda tokens: busy.update(workers())
        driver.answer(llama, [ask(max_tokens=2)])
        assert busy
        wait_for(lambda: not workers(), 30, "the workers' end")


def test_a_machine_that_reads_twelve_tokens_a_second_takes_slices_as_long_as_streams_allow():
    slow = batcher.Batcher(depth=6000, streams=1, on_gpu=False)
    slow._slice_cost.record(64 / 12, 1, 64, 64 * 100, 0)
    assert (slow._slice_tokens(100, False), slow._slice_tokens(100, True)) == (64, 48)


def test_masks_are_made_beside_a_step_if_a_core_is_spare_and_the_answer_is_the_same(
    driver, tmp_path, monkeypatch
):
    def prepare(grammar):
        threads.extend([current_thread().name] * (not grammar._mask))
        real(grammar)

    real, answers, weights = Grammar.prepare, [], tiny.make(tmp_path)
    monkeypatch.setattr(Grammar, "prepare", prepare)
    monkeypatch.setattr(Writing, "guess", Task.guess)  # A draft's masks are made after its pass.
    for cores, beside in (1, 0), (2, 39):
        monkeypatch.setattr(batcher, "cores", lambda cores=cores: cores)
        threads, request = [], ask(max_tokens=40, schema='{"type":"string","minLength":90}')
        with closing(Llama(driver, *weights, SETTINGS)) as llama:
            answers += driver.answer(llama, [request])
        assert (len(threads), threads.count("workshop")) == (40, beside)
    assert answers[0] == answers[1]


@pytest.mark.parametrize("family", tiny.LAYERS)
def test_strangers_share_the_templates_opening_and_none_of_their_own_words(
    driver, tmp_path, monkeypatch, family
):
    runs, read, starts = [], Context.read, []
    monkeypatch.setattr(Context, "read", lambda context, each: (runs.extend(each), read(context, each))[1])
    template = "{% if messages[0].role != 'system' %}Be of help to all.{% endif %}" + tiny.TURNS
    (model, path), user = tiny.make(tmp_path, family, template), Message("user", "A secret. " * 20)
    with (
        closing(Scheduler(driver, Llama(driver, model, path, SETTINGS))) as host,
        closing(Llama(driver, model, path, SETTINGS)) as juror,
    ):
        opening, juror._batcher.opening = juror._batcher.opening, ()
        assert b"".join(juror.vocabulary.pieces[id] for id in opening) == b"Be of help to all.user\n"
        for salt, messages in enumerate([(user,), (user,), (Message("system", "Hi."), user), (user,)]):
            runs.clear()
            puller = Puller(
                host, request := Request("tiny", messages, 1, 150), (), placement=Placement(b"%d" % salt)
            )
            driver.run_until(lambda puller=puller: puller.ended)
            starts.append(runs[0].position)
            driver.forget()
            assert driver.weigh(juror, request, puller.answer()).grade(model.tolerances) is Grade.PASS
    assert starts == [0, 0 if family == "lfm2" else len(opening)] * 2


def test_regrouping_streams_cells_changes_no_logit_and_takes_no_more_cells(tmp_path):
    def run(regroup):
        def step(names):
            runs = [Run(pool.number(name), pool.length(name), [random.randrange(200)], 1) for name in names]
            rows.append(context.read(runs).copy())
            for name in names:
                pool.grow(name, pool.length(name) + 1, 0)
            pool.regroup(names * regroup)

        with closing(Context(network, 256, 8, 1)) as context:
            pool, random, rows = Pool(context, 0), Random(1), []
            with patch.object(context, "restore", wraps=context.restore) as restore:
                for _ in range(26):
                    step([0, 1])
                pool.copy(0, 2, 26)
                # These fill the pool exactly, if the copy's cells stay shared.
                for _ in range(68):
                    step([0, 1, 2])
        return np.concatenate(rows), restore.call_count

    with closing(Network(tiny.make(tmp_path)[1], 0)) as network:
        (plain, _), (regrouped, moves) = run(False), run(True)
    assert moves == 2 + 3 * 4
    assert np.abs(plain - regrouped).max() < 0.01

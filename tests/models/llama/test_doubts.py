"""A juror reads a doubted token again. That passes one which rounding tipped, and no wrong one."""

from contextlib import closing
from itertools import count

import pytest
from msgspec.structs import replace

from hearthnet.models.engine import Grade, Token
from hearthnet.models.llama.doubts import MAX_DOUBTS, PASS_TOKENS, Doubts
from hearthnet.models.llama.engine import Llama
from hearthnet.models.llama.evidence import Evidence
from hearthnet.models.llama.native import Context, Run
from hearthnet.models.llama.pool import Pool
from hearthnet.models.llama.tasks import Writing
from hearthnet.models.placement import UNPLACED, Placement
from hearthnet.models.scheduler import Scheduler
from hearthnet.models.settings import EngineSettings
from tests.models.llama import tiny
from tests.models.llama.test_pool import SLIDING, chat, keep_only_windows, words
from tests.models.support import Puller, ask

STORY = ask("Write a long story about a river.", temperature=0, max_tokens=24)


def grade_of(driver, engine, request, answer, placement=UNPLACED):
    grades = []
    engine.score(request, answer, grades.append, placement)
    driver.run_until(lambda: grades)
    return grades[0]


def answer_to(driver, engine, request):
    host = Puller(engine, request)
    driver.run_until(lambda: host.ended)
    return host.answer()


def tip(monkeypatch, answer, positions):
    """Put these tokens 1.8 behind in passes of over four tokens, as one of a UUID is on Granite."""
    real = Context.read

    def read(context, runs):
        rows, [run] = real(context, runs), runs
        first = run.position + len(run.ids) - run.outputs + 1 - answer.prompt_tokens
        for position, row in enumerate(rows, first):
            if position in positions and len(run.ids) > 4:
                row[id := answer.tokens[position].id] = row.min()
                row[id] = row.max() - 1.8
        return rows

    monkeypatch.setattr(Context, "read", read)


@pytest.mark.parametrize(
    ("count", "grade"), [(1, Grade.PASS), (MAX_DOUBTS, Grade.PASS), (MAX_DOUBTS + 1, Grade.DOUBT)]
)
def test_a_few_tokens_that_the_jurors_own_rounding_tipped_are_passed(
    driver, engine, monkeypatch, count, grade
):
    answer = answer_to(driver, engine, STORY)
    tip(monkeypatch, answer, (23, 0, 9, 10, 15)[:count])
    assert grade_of(driver, engine, STORY, answer) is grade


def test_a_token_that_is_as_far_behind_in_every_reading_is_doubted(driver, engine, llama, monkeypatch):
    forged = []

    def choose(task, row, real=Writing.choose):
        token = real(task, row)
        distances = abs(row.logits.max() - row.logits - 1.8)
        if forged or distances[id := int(distances.argmin())] > 0.3:
            return token
        forged.append(len(task.ids))
        return Token(id, llama.vocabulary.pieces[id], token.fingerprint)

    monkeypatch.setattr(Writing, "choose", choose)
    answer, passes = answer_to(driver, engine, STORY), []
    monkeypatch.setattr(llama.loading.batcher.context, "on_read", passes.append)
    assert grade_of(driver, engine, STORY, answer) is Grade.DOUBT
    assert passes[-len(PASS_TOKENS) :] == [min(count, forged[0]) for count in PASS_TOKENS]


def test_a_juror_that_cannot_read_again_doubts(driver, engine, llama, monkeypatch):
    answer = answer_to(driver, engine, STORY)
    tip(monkeypatch, answer, [9])
    monkeypatch.setattr("hearthnet.models.llama.pool.Pool.read_again", lambda *_: None)
    assert grade_of(driver, engine, STORY, answer) is Grade.DOUBT


def tip_until_the_third_reading(monkeypatch, model, positions):
    """Returns those that have yet to be tipped. A reading in a wrong context fails on its fingerprint."""
    places, readings = count(), count(1)

    def add(evidence, sample, steered, real=Evidence.add):
        if (place := next(places)) in positions:
            positions.remove(place)
            sample = sample._replace(margin=2 * model.tolerances["margin"])
        real(evidence, sample, steered)

    def weigh(doubts, logits, real=Doubts.weigh):
        if not next(readings) % 3:
            real(doubts, logits)

    monkeypatch.setattr(Evidence, "add", add)
    monkeypatch.setattr(Doubts, "weigh", weigh)
    return positions


def fill_before_the_first_reading(monkeypatch):
    """Another sequence takes every free cell. Returns the passes that then found no room."""
    real, refused, sizes = Pool.read_again, [], [256]

    def read_again(pool, name, *asked):
        size = sizes.pop() if sizes else 0
        while size:
            length = pool.length(-1)
            if pool._context.read([Run(pool.number(-1), length, [0] * size, 0)]) is None:
                size //= 2
            else:
                pool.grow(-1, length + size, 0)
        if (logits := real(pool, name, *asked)) is None:
            refused.append(asked)
        return logits

    monkeypatch.setattr(Pool, "read_again", read_again)
    return refused


@pytest.mark.parametrize("prompt", [5, 300])
@pytest.mark.parametrize(
    ("family", "full"), [("lfm2", False), (SLIDING, False), ("llama", True), ("gemma3", True)]
)
def test_a_recurrent_model_and_a_full_pool_read_again_too(
    driver, tmp_path, monkeypatch, family, full, prompt
):
    model, path = tiny.make(tmp_path, family.removeprefix("sliding "))
    model = replace(model, context=1024)
    if family == SLIDING:
        keep_only_windows(monkeypatch)
    with closing(Llama(driver, model, path, EngineSettings(streams=1, threads=1, cache_tokens=1))) as llama:
        engine, kept = Scheduler(driver, llama), Placement(b"kept")
        request = replace(chat(words(0, prompt), "Hi", max_tokens=300), temperature=0)
        answer = answer_to(driver, engine, request)
        with monkeypatch.context() as patch:
            left = tip_until_the_third_reading(patch, model, {0, 9, 150, 299})
            refused = fill_before_the_first_reading(patch) if full else []
            assert grade_of(driver, engine, request, answer, kept) is Grade.PASS and bool(refused) == full
            assert not left
        # What it leaves in the cache is right.
        assert grade_of(driver, engine, request, answer, kept) is Grade.PASS

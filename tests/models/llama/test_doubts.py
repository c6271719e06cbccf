"""A juror reads a doubted token again. That passes one which rounding tipped, and no wrong one."""

import pytest

from hearthnet.models.engine import Grade, Token
from hearthnet.models.llama.doubts import MAX_DOUBTS, PASS_TOKENS
from hearthnet.models.llama.native import Context
from hearthnet.models.llama.tasks import Writing
from tests.models.support import Puller, ask

STORY = ask("Write a long story about a river.", temperature=0, max_tokens=24)


def grade_of(driver, engine, request, answer):
    grades = []
    engine.score(request, answer, grades.append)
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

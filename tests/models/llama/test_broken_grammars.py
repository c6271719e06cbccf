"""A grammar that breaks in mid-answer names its schema, unless wrong tokens led there."""

import json

import pytest

from hearthnet.models.engine import Grade, Token
from hearthnet.models.llama.grammar import Grammar, GrammarError
from hearthnet.models.request import Tool
from tests.models.support import Puller, ask


def object_of(properties, **keywords):
    return json.dumps({"type": "object", "properties": properties, **keywords})


def story(pattern):
    story = {"type": "string", "pattern": pattern}
    return object_of({"story": story}, required=["story"], additionalProperties=False)


def written(driver, engine, request, given=()):
    host = Puller(engine, request, given)
    driver.run_until(lambda: host.ended)
    return host


def asking(tokens=120, **fields):
    return ask("Write a story of about 100 words.", max_tokens=tokens, temperature=0, **fields)


def break_at(count, step, monkeypatch):
    """Have grammars break in this step, once it would leave them with `count` tokens."""
    real = getattr(Grammar, step)

    def breaking(grammar, *arguments):
        if len(grammar._ids) + (step == "advance") == count:
            raise GrammarError
        return real(grammar, *arguments)

    monkeypatch.setattr(Grammar, step, breaking)


def test_every_host_names_the_schema_that_broke_and_jurors_pass_what_was_written(driver, engine, monkeypatch):
    break_at(8, "mask", monkeypatch)
    request, grades = asking(schema=story("^.*$")), []
    first = written(driver, engine, request)
    second = written(driver, engine, request, first.tokens)
    assert second.tokens == first.tokens
    assert [each.generation.unenforceable for each in (first, second)] == ["response_format"] * 2
    engine.score(request, first.answer(), grades.append)
    driver.run_until(lambda: grades)
    assert grades == [Grade.PASS]


@pytest.mark.parametrize(
    ("fields", "count", "param"),
    [
        ({}, 0, "tools"),
        ({"schema": "{}"}, 0, "response_format"),
        ({"schema": "{}", "must_call": True}, 0, "tools"),
        pytest.param({"schema": story("^a$")}, 12, "tools", id="the model chooses the call"),
    ],
)
def test_tools_are_named_unless_the_answer_may_be_json(driver, engine, monkeypatch, fields, count, param):
    break_at(count, "mask", monkeypatch)
    request = asking(tools=(Tool("rest", "", ""),), **fields)
    assert written(driver, engine, request).generation.unenforceable == param


@pytest.mark.parametrize("step", ["mask", "advance"])
@pytest.mark.parametrize("forged", [False, True])
def test_a_wrong_token_that_breaks_the_grammar_is_rejected(driver, llama, engine, monkeypatch, step, forged):
    request, pieces = asking(12, schema=story("^.*$")), llama.vocabulary.pieces
    given = written(driver, engine, request).tokens
    if forged:
        given[-1] = Token(pieces.index(b" Zinc"), b" Zinc", given[-1].fingerprint)
    break_at(12, step, monkeypatch)
    generation = written(driver, engine, asking(schema=request.schema), [*given, given[-2]]).generation
    assert (generation.rejected, generation.broken) == (forged, not forged)


@pytest.mark.parametrize("pattern", [".{20,200}", ".{50,500}"])
def test_jurors_pass_a_host_that_continued_a_pattern(driver, engine, pattern):
    request, grades = asking(schema=story(pattern)), []
    second = written(
        driver, engine, request, written(driver, engine, asking(30, schema=request.schema)).tokens
    )
    assert len(second.tokens) > second.start == 30
    engine.score(request, second.answer(), grades.append)
    driver.run_until(lambda: grades)
    assert grades == [Grade.PASS]

"""A value that fits its schema may be spelt as JSON allows. A model that is denied that changes the value."""

import json
import operator
from collections import Counter
from decimal import Decimal
from random import Random

import pytest

from hearthnet.gateway.api.misfits import misfit
from hearthnet.models.llama.sampler import masked
from hearthnet.models.request import Tool
from tests.models.llama.test_grammar import smol  # noqa: F401
from tests.models.support import ask, text_of

HOLDS = {
    "minimum": operator.ge,
    "exclusiveMinimum": operator.gt,
    "maximum": operator.le,
    "exclusiveMaximum": operator.lt,
}
EDGES = [-250, -1, -0.015, 0, 1e-5, 3e-4, 0.5, 1, 1.09, 9.9, 100, 2.5e6, 6.02e12]


def member(schema):
    return json.dumps({"type": "object", "properties": {"a": schema}})


@pytest.mark.parametrize(
    ("schema", "text"),
    [
        *(
            ({"type": "number", "minimum": 0}, each)
            for each in ("6.02e23", "1.6E-19", "25e+03", "0.5e1", "3.5")
        ),
        ({"type": "number", "exclusiveMinimum": 0, "maximum": 1}, "1e-150"),
        ({"type": ["number", "null"], "maximum": 0}, "-2e-50"),
        ({"type": "string"}, r'"text\/html"'),
        ({"type": "string", "maxLength": 3}, r'"a\/b"'),
        ({}, r'[{"a\/b": "\/"}]'),
        ({"type": "number", "exclusiveMinimum": 0, "maximum": 1}, "3e-150"),
        ({"type": "number", "minimum": 100}, "2.5e3"),
        ({"type": "integer"}, "1e6"),
        ({"type": "number", "multipleOf": 0.5}, "1e6"),
        ({"type": "string", "pattern": "^.+$"}, r'"a\/b"'),
    ],
)
def test_a_value_may_have_an_exponent_or_an_escaped_slash(smol, schema, text):  # noqa: F811
    assert smol.completes(ask(schema=member(schema)), f'{{"a": {text}}}')


def test_a_number_with_an_exponent_is_completed_just_if_it_is_in_range(smol):  # noqa: F811
    lot, tally = Random(1), Counter()
    for _ in range(60):
        low, high = sorted(lot.sample(EDGES, 2))
        bounds = (lot.choice(list(HOLDS)[:2]), low), (lot.choice(list(HOLDS)[2:]), high)
        limits = dict(lot.sample(bounds, lot.randint(1, 2)))
        request = ask(schema=json.dumps({"type": "number"} | limits))
        for edge in filter(None, (low, high, *lot.sample(EDGES, 2))):
            for factor in "1", "1.00", "0.999", "1.001", "10", "0.1":
                value = Decimal(repr(edge)) * Decimal(factor)
                fits = all(HOLDS[keyword](value, Decimal(repr(limit))) for keyword, limit in limits.items())
                assert smol.completes(request, f"{value:e}") == fits, (limits, value)
                tally[fits] += 1
    assert min(tally[True], tally[False]) > 300, tally


def test_a_model_that_copies_a_letter_after_an_integer_makes_up_no_exponent(driver, llama):
    schema = {"type": "object", "properties": {"row": {"type": "integer"}}, "required": ["row"]}
    closed = json.dumps(schema | {"additionalProperties": False})
    request = ask("Seat: 22E. Which row?", schema=closed, temperature=0, max_tokens=30)
    [answer] = driver.answer(llama, [request])
    text = text_of(answer.tokens)
    assert misfit(request, text, answer.finish) or json.loads(text) == {"row": 22}


@pytest.mark.parametrize("number", ["22E", "22e-", "22."])
@pytest.mark.parametrize("required", [False, True])
def test_a_number_may_break_off_and_its_answer_is_then_a_misfit(smol, number, required):  # noqa: F811
    schema = member({"type": "integer"})
    call = f'<tool_call>{{"name": "seat", "arguments": {{"a": {number}}}}}</tool_call>'
    with_tool = ask(tools=(Tool("seat", "", schema),), must_call=required)
    for request, text in (ask(schema=schema), f'{{"a": {number}}}'), (with_tool, call):
        assert smol.allows(request, text) and not smol.completes(request, text)


def test_a_listed_key_cannot_pass_for_another_by_escaping_its_slash(smol):  # noqa: F811
    request = ask(schema='{"properties": {"a/b": {"type": "null"}}}')
    assert smol.completes(request, r'{"a\/c": 1, "a/b": null}') and not smol.completes(
        request, r'{"a\/b": 1}'
    )


@pytest.mark.parametrize("strict", [False, True])
@pytest.mark.parametrize(("kind", "day"), [("time", ""), ("date-time", "2024-05-01T")])
def test_a_time_needs_its_zone(smol, kind, day, strict):  # noqa: F811
    request = ask(tools=(Tool("wake", "", member({"type": "string", "format": kind}), strict),))
    for rest, fits in {"Z": True, "-05:00": True, ".123456789+01:00": True, "": False}.items():
        call = f'<tool_call>{{"name": "wake", "arguments": {{"a": "{day}10:30:00{rest}"}}}}</tool_call>'
        assert smol.completes(request, call) is fits


@pytest.mark.parametrize("written", ["10:30 PM", "10:30pm", "10PM", "14:30:00.5EST", "14:30:00 PST"])
@pytest.mark.parametrize(("kind", "day"), [("time", ""), ("date-time", "2024-05-01T")])
def test_a_time_with_words_is_not_forced_into_its_layout(smol, kind, day, written):  # noqa: F811
    request = ask(schema=json.dumps({"type": "string", "format": kind}))
    assert smol.allows(request, text := f'"{day}{written}"') and not smol.completes(request, text)


def test_an_offset_without_a_colon_can_end(smol):  # noqa: F811
    request = ask(schema=json.dumps({"type": "string", "format": "date-time"}))
    grammar = smol.after(request, smol.vocabulary.encode('"2024-05-01T10:00:00+0200'))
    assert masked(smol.logits, grammar.mask())[smol.vocabulary.encode('"')[0]] == 0
    assert not smol.completes(request, '"2024-05-01T10:00:00+0200"')
    assert not smol.allows(request, '"2024-05-01T10:00:00+02"'), "that one is led to its minutes"


def test_a_bare_number_does_not_end_where_the_model_would_put_a_comma(driver, llama):
    request = ask("Repeat this number: 12,500", schema='{"type": "integer"}', temperature=0, max_tokens=20)
    [answer] = driver.answer(llama, [request])
    text = b"".join(token.text for token in answer.tokens).decode()
    assert text.startswith("12,5") and misfit(request, text, answer.finish).code == "invalid_answer"


def test_a_duration_may_have_a_sign_or_a_fraction_and_skip_a_unit(smol):  # noqa: F811
    request = ask(schema='{"type": "string", "format": "duration"}')
    for text in "PT1.5S", "PT1H30S", "P1Y5D", "-PT5S", "P2W", "P0.5D", "P1DT2H":
        assert smol.completes(request, f'"{text}"'), text
    for text in "P", "PT", "P1DT", "PT0.5H1S", "P1S", "PT1S2H", "PT1.S":
        assert not smol.completes(request, f'"{text}"'), text


@pytest.mark.parametrize("draft", ["", "http://json-schema.org/draft-07/schema#"])
@pytest.mark.parametrize("others", [{}, {"additionalItems": False}, {"additionalItems": {"type": "null"}}])
def test_an_older_drafts_tuple_has_keys_in_any_order(smol, others, draft):  # noqa: F811
    task = {"properties": {"dry_run": {"type": "boolean"}, "path": {}}, "additionalProperties": False}
    schema = {"type": "array", "items": [task]} | others | ({"$schema": draft} if draft else {})
    for rest, fits in {"": True, ", null": all(others.values()), ", 1": not others}.items():
        assert (
            smol.completes(ask(schema=json.dumps(schema)), f'[{{"path": 1, "dry_run": true}}{rest}]') is fits
        )


@pytest.mark.parametrize("draft", ["draft/2020-12/schema", "draft-07/schema#"])
def test_listed_arrays_of_any_length_cost_a_schema_none_of_its_spellings(smol, draft):  # noqa: F811
    schema = {"$schema": f"https://json-schema.org/{draft}", "enum": [[], [0] * 30, [1.0], [1.5]]}
    for value in schema["enum"]:
        assert smol.completes(ask(schema=json.dumps(schema)), json.dumps(value))
    for value in [1] * 30, [0] * 31, [0], [1.0, 1.0]:
        assert not smol.completes(ask(schema=json.dumps(schema)), json.dumps(value))

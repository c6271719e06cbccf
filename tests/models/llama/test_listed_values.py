"""A model may write any value that its schema means to allow, or it must make up another."""

import json
from random import Random

import pytest

from hearthnet.models.fitting import Fit, fit
from hearthnet.models.request import Tool
from tests.models.llama.test_grammar import smol  # noqa: F401
from tests.models.llama.test_spelt_values import member
from tests.models.support import ask

NUMBERS = [-250, -1.0, -0.015, 0, 1e-5, 3e-4, 0.5, 1, 1.05, 1.5, 2.0, 10, 100.0, 2.5e6]
NULLABLE = {"nullable": True}
PAIR = {"type": "object", "properties": {"x": {"type": "integer"}, "y": {"type": "integer"}}}


def test_a_number_is_completed_in_any_usual_spelling_just_if_it_is_listed_and_in_range(smol):  # noqa: F811
    lot = Random(1)
    for _ in range(20):
        listed, limits = [*lot.sample(NUMBERS, 6), 0.25], lot.choice([{}, {"minimum": 0}, {"maximum": 1.5}])
        request = ask(schema=member({"type": "number", "enum": listed} | limits))
        for number in NUMBERS:
            fits = number in listed and limits.get("minimum", number) <= number <= limits.get(
                "maximum", number
            )
            for text in repr(float(number)), f"{number:.6f}", f"{number:g}":
                assert smol.completes(request, f'{{"a": {text}}}') == fits, (listed, limits, text)


@pytest.mark.parametrize(
    ("schema", "text", "fits"),
    [
        ({"const": 2.0}, "2.0", True),
        ({"enum": ["auto", None, 1, 1.5]}, "1.0", True),
        ({"enum": ["auto", None, 1, 1.5]}, '"auto"', True),
        ({"enum": [0.001, 1.0]}, "1e-3", True),
        ({"enum": [1, 2]}, "1.0", True),
        ({"type": "integer", "enum": [1.0, 2]}, "1.0", True),
        ({"enum": [[1.0, 2], [1.5, 3]]}, "[1.0, 2]", True),
        ({"enum": [[1.0, 2], [1.5, 3]]}, "[1.0, 3]", False),
        ({"enum": [{"x": 1.0, "y": []}, {"x": 1.5, "y": {}}]}, '{"y": [], "x": 1.0}', True),
        ({"enum": [{"x": 1.0, "y": []}, {"x": 1.5, "y": {}}]}, '{"y": {}, "x": 1.0}', False),
    ],
)
def test_a_listed_value_has_the_spellings_of_its_type(smol, schema, text, fits):  # noqa: F811
    assert smol.completes(ask(schema=member(schema)), f'{{"a": {text}}}') is fits


def test_thousands_of_listed_numbers_are_still_followed(smol):  # noqa: F811
    request = ask(schema=member({"enum": [number / 4 for number in range(3000)]}))
    assert smol.completes(request, '{"a": 701.25}') and not smol.completes(request, '{"a": 701.3}')


@pytest.mark.parametrize("strict", [False, True])
@pytest.mark.parametrize(
    ("schema", "right"),
    [
        ({"type": "number", "minimum": 0, "maximum": 1.5}, "1.5"),
        ({"type": "string", "format": "date"}, '"2024-05-01"'),
        ({"type": "string", "enum": ["a"]}, '"a"'),
        ({"const": 3}, "3"),
        ({"anyOf": [{"type": "string"}, PAIR]}, '{"y": 1, "x": 2}'),
        ({"type": "object", "oneOf": [PAIR]}, '{"y": 1, "x": 2}'),
        (PAIR, '{"y": 1, "x": 2}'),
        ({"$ref": "#/$defs/pair"}, '{"y": 1, "x": 2}'),
        ({"allOf": [{"$ref": "#/$defs/pair"}]}, '{"y": 1, "x": 2}'),
        ({"allOf": [{"$ref": "#"}]}, '{"a": {}}'),
    ],
)
def test_a_nullable_value_may_be_null_and_nothing_else_that_is_new(smol, schema, right, strict):  # noqa: F811
    for nullable in True, False:
        whole = json.loads(member(schema | {"nullable": nullable})) | {"$defs": {"pair": PAIR}}
        request = ask(tools=(Tool("note", "", json.dumps(whole), strict),))
        for text, fits in {"null": nullable, right: True, "true": False}.items():
            call = f'<tool_call>{{"name": "note", "arguments": {{"a": {text}}}}}</tool_call>'
            assert smol.completes(request, call) is fits, (nullable, text)
            assert (fit({"a": json.loads(text)}, whole, lambda steps: None) is Fit.YES) is fits


@pytest.mark.parametrize(
    ("schema", "right", "wrong"),
    [
        ({"allOf": [PAIR | NULLABLE, {"type": "object"}]}, '{"y": 1, "x": 2}', "null"),
        ({"allOf": [{"type": "object"}, PAIR | NULLABLE]}, '{"y": 1, "x": 2}', "null"),
        ({"type": "number", "allOf": [{"type": "number", "enum": [1.0, 1.5]} | NULLABLE]}, "1.0", "null"),
        ({"type": ["number", "null"], "allOf": [{"type": "integer"} | NULLABLE]}, "7", "7.5"),
    ],
)
def test_a_nullable_part_of_a_schema_costs_it_no_spelling(smol, schema, right, wrong):  # noqa: F811
    request = ask(schema=member(schema))
    assert smol.completes(request, f'{{"a": {right}}}') and not smol.completes(request, f'{{"a": {wrong}}}')


def test_the_grammar_and_the_gateway_agree_on_a_one_of_whose_options_are_nullable(smol):  # noqa: F811
    pets = {
        pet: {"type": "object", "properties": {"kind": {"const": pet}}} | NULLABLE for pet in ("cat", "dog")
    }
    schema = {"$defs": pets} | json.loads(member({"oneOf": [{"$ref": f"#/$defs/{pet}"} for pet in pets]}))
    for value, fits in (None, True), ({"kind": "cat"}, True), ({}, False):
        assert smol.completes(ask(schema=json.dumps(schema)), json.dumps({"a": value})) is fits
        assert (fit({"a": value}, schema, lambda steps: None) is Fit.YES) is fits


def test_a_listed_number_has_its_spellings_in_an_unusual_object(smol):  # noqa: F811
    fields = {"a": {"enum": [1.0, 1.5]}} | {f"k{number}": {"type": "null"} for number in range(64)}
    assert smol.completes(ask(schema=json.dumps({"type": "object", "properties": fields})), '{"a": 1.0}')

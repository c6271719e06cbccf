"""An object's keys may come in any order, and just the objects that fit are completed."""

import json
from collections import Counter
from itertools import permutations
from random import Random

import pytest
from llguidance import LLTokenizer

from hearthnet.gateway.api.misfits import misfit
from hearthnet.models.engine import Finish
from hearthnet.models.llama.compiler import matcher
from hearthnet.models.llama.grammar import GrammarError
from hearthnet.models.llama.json_rules import JsonRules
from hearthnet.models.llama.shapes import shape_of
from hearthnet.models.mending import mended
from hearthnet.models.request import Tool
from hearthnet.models.schemas import Budget
from hearthnet.models.tool_calls import ToolCallParser
from tests.models.llama.test_grammar import any_form, smol  # noqa: F401
from tests.models.schemas import draw_object, draw_schema, valid
from tests.models.support import ask

FIELDS = {"age": {"type": "integer"}, 'ci"té😀': {"type": "string"}, "name": {"type": "string"}}
PERSON = {"type": "object", "properties": FIELDS, "required": ["name"]}
ANNA = {"age": 31, 'ci"té😀': "Oslo", "name": "Anna"}
REFERENCE = {"$ref": "#/$defs/person"}
PLACES = {
    "open": (PERSON, "_"),
    "closed": (PERSON | {"additionalProperties": False}, "_"),
    "no type": ({"properties": FIELDS, "required": ["name"]}, "_"),
    "nullable": (PERSON | {"type": ["object", "null"]}, "_"),
    "reference": (REFERENCE | {"type": "object", "description": "Who."}, "_"),
    "member": ({"type": "object", "properties": {"who": {"allOf": [REFERENCE]}}}, '{"who":_}'),
    "map": ({"type": "object", "additionalProperties": REFERENCE}, '{"\\u00e9":_,"b":_}'),
    "list": ({"type": "array", "items": REFERENCE, "maxItems": 2}, "[_, _]"),
    "union": ({"oneOf": [REFERENCE, {"type": "null"}]}, "_"),
    "either": (PERSON | {"anyOf": [{"required": ["age"]}, {"required": ["name"]}]}, "_"),
    "parts": ({"allOf": [{"properties": {key: FIELDS[key]}} for key in FIELDS], "required": ["name"]}, "_"),
    "tree": (PERSON | {"properties": FIELDS | {"child": {"$ref": "#"}}}, '{"child":_,"name":"Bo"}'),
    "beside a tuple": (PERSON | {"properties": FIELDS | {"pair": {"prefixItems": [REFERENCE]}}}, "_"),
}


def written(members):
    return "{" + ", ".join(json.dumps(dict([each]), ensure_ascii=False)[1:-1] for each in members) + "}"


@pytest.mark.parametrize("place", PLACES)
def test_keys_come_in_any_order_and_none_twice(smol, place):  # noqa: F811
    schema, frame = PLACES[place]
    request = ask(schema=json.dumps(schema | {"$defs": {"person": PERSON}}))

    def allows(members):
        return smol.completes(request, frame.replace("_", written(members)))

    for count in range(4):
        for members in permutations(ANNA.items(), count):
            assert allows(members) == ("name" in dict(members)), members
    assert not any(allows([*ANNA.items(), again]) for again in ANNA.items())
    assert not allows([("name", "Anna"), ("age", "31")])


def test_a_calls_arguments_come_in_any_order_in_every_form(any_form):  # noqa: F811
    fields = {key: {"type": "string", "minLength": 1} for key in ("day", "hour", "town")}
    request = ask(tools=(Tool("tide", "", json.dumps({"properties": fields, "required": ["town"]})),))

    def allows(keys):
        call = any_form.call.replace('{"town": "Oslo"}', written((key, "Oslo") for key in keys))
        return any_form.allows(request, call)

    assert all(map(allows, permutations(fields))) and allows(["town"])
    assert not allows(["hour", "day"]) and not allows(["day", "town", "day"])


def test_a_key_that_is_not_listed_may_come_before_the_required_ones_but_not_in_their_place(smol):  # noqa: F811
    request = ask(schema=json.dumps(PERSON))
    assert smol.allows(request, '{"name": "Anna", "job": 1, "age": 31}')
    assert smol.allows(request, '{"job": 1, "name": "Anna"}') and not smol.allows(request, '{"job": 1}')


def writes(smol, schema, value):  # noqa: F811
    return smol.completes(ask(schema=json.dumps(schema)), json.dumps(value))


def completer(schema):
    """As `writes`, for many values, with one grammar over bytes."""
    rules, request = JsonRules(), ask(schema=json.dumps(schema))
    start = f"start: {rules.value(shape_of(schema, Budget(10_000)))}"
    grammar = matcher(LLTokenizer("byte"), "\n".join([start, *rules.lines()]))

    def completes(value):
        trial, text = grammar.deep_copy(), json.dumps(value)
        allowed = trial.consume_tokens(list(text.encode())) and trial.is_accepting()
        return allowed and not misfit(request, text, Finish.STOP)

    return completes


def draw_value(lot, depth=3):
    match lot.randrange(4) if depth else None:
        case 0 | 1:
            keys = lot.sample("aabbc", lot.randint(0, 3))
            return {key: draw_value(lot, depth - 1) for key in keys}
        case 2:
            return [draw_value(lot, depth - 1) for _ in range(lot.randint(0, 3))]
    return lot.choice([None, True, 1, 7, 0.125, "cat", "dog", "ab"])


def test_just_the_values_that_fit_a_schema_are_completed():
    tally = Counter()
    for seed in range(300):
        lot = Random(seed)
        inner = draw_object(lot, 2) | {"additionalProperties": lot.choice([True, False, draw_schema(lot, 1)])}
        sizes = {"minItems": lot.randint(0, 2), "maxItems": lot.randint(1, 3)}
        both = {
            "allOf": [{"properties": {"b": draw_schema(lot, 0)}}, lot.choice([inner, {"required": ["a"]}])]
        }
        schema = lot.choice([draw_schema(lot), inner, both, {"type": "array", "items": inner} | sizes])
        schema = schema | {"$defs": {"base": draw_object(lot, 1)}}
        completes = completer(schema)
        for value in (draw_value(lot, lot.randint(1, 3)) for _ in range(60)):
            allowed = completes(value)
            assert allowed == valid(value, schema), (value, schema)
            tally[allowed] += isinstance(value, dict | list)
    assert min(tally[True], tally[False]) > 300, tally


@pytest.mark.parametrize("count", [1, 3, 63])
def test_a_comma_after_the_last_key_that_there_is_leads_to_the_end_and_to_no_key(smol, count):  # noqa: F811
    keys = dict.fromkeys(map(str, range(count)), True)
    listed = {key: {"type": ["boolean", "string"]} for key in keys}
    request = ask(schema=json.dumps({"properties": listed, "additionalProperties": False}))
    text = written(reversed(keys.items()))
    assert smol.allows(request, text) and smol.allows(request, text[:-1] + ", }")
    assert smol.allows(request, named := text[:-1] + ', "other":,}') and mended(named) == text
    for member in '"0": ', '"0":1', '"other": ', '"other":1', '"other":"x"':
        with pytest.raises(GrammarError):
            smol.after(request, smol.vocabulary.encode(f"{text[:-1]}, {member}"))


@pytest.mark.parametrize("schema", [{}, PERSON])
def test_an_object_may_have_thousands_of_keys_that_are_not_listed(smol, schema):  # noqa: F811
    assert writes(smol, schema, {"name": "Anna"} | dict.fromkeys(range(3000)) | {"age": 31})


def test_an_optional_key_that_nothing_fits_refuses_no_schema(smol):  # noqa: F811
    request = ask(schema=json.dumps(PERSON | {"properties": FIELDS | {"never": {"enum": []}}}))
    assert smol.allows(request, '{"age": 31, "name": "Anna"}')


@pytest.mark.parametrize("others", [True, False])
def test_a_model_writes_an_optional_argument_after_a_required_one(driver, llama, others):
    fields = {"dry_run": {"type": "boolean"}, "path": {"type": "string"}}
    schema = {"type": "object", "properties": fields, "required": ["path"], "additionalProperties": others}
    tools = (Tool("delete", "", json.dumps(schema, separators=(",", ":"))),)
    said = "Delete the path /data/old, with dry_run true."
    [answer] = driver.answer(llama, [ask(said, tools=tools, must_call=True, temperature=0, max_tokens=80)])
    call, *_ = ToolCallParser().feed(b"".join(token.text for token in answer.tokens).decode())
    assert json.loads(call.arguments) == {"path": "/data/old", "dry_run": True}


@pytest.mark.parametrize(
    "more",
    [
        {"patternProperties": {"^x": {}}},
        {"properties": FIELDS | {f"k{n}": {} for n in range(64)}},
        {"properties": FIELDS | {"never": {"enum": []}}},
        {"minProperties": 2},
        {"patternProperties": {"^a": {"minimum": 0}}},
    ],
    ids=["key patterns", "over 63 keys", "a key that nothing fits", "counted", "a pattern over a listed key"],
)
def test_optional_keys_come_in_any_order_in_an_unusual_object(smol, more):  # noqa: F811
    assert smol.allows(ask(schema=json.dumps(PERSON | more)), written(reversed(ANNA.items())))


def test_a_union_may_have_many_objects_with_many_keys(smol):  # noqa: F811
    shared = {f"k{number}": {"type": "null"} for number in range(40)}
    kinds = [{"type": "object", "properties": {"kind": {"const": each}} | shared} for each in range(50)]
    assert writes(smol, {"anyOf": [each | {"required": ["kind"]} for each in kinds]}, {"k3": None, "kind": 7})


def test_an_unusual_object_may_be_written_in_its_schemas_order(smol):  # noqa: F811
    task = {"properties": {"dry_run": {}, "path": {}}, "required": ["path"], "additionalProperties": False}
    request = ask(schema=json.dumps({"type": "array", "prefixItems": [task]}))
    assert smol.allows(request, '[{"dry_run": true, "path": "build"}]')


def test_counts_key_patterns_and_tuples_complete_just_what_fits():
    tally = Counter()
    for seed in range(300):
        lot, leaves = Random(seed), [{}, {"type": "integer"}, {"type": "string"}, {"enum": []}]
        sizes = dict(lot.sample([("min", lot.randint(0, 3)), ("max", lot.randint(0, 4))], lot.randint(0, 2)))
        fields = {"properties": {key: lot.choice(leaves) for key in "abc"}, "type": "object"}
        fields |= {"required": lot.sample("abc", lot.randint(0, 2)), "additionalProperties": False}
        others, first = lot.choice([False, *leaves[:3]]), lot.choices(leaves[:3], k=lot.randint(1, 3))
        schema = [
            fields | {"additionalProperties": others} | {f"{end}Properties": n for end, n in sizes.items()},
            fields | {"patternProperties": {"^x": leaves[1], "^y": leaves[2]}},
            {"type": "array", "prefixItems": first, "items": others}
            | {f"{end}Items": n for end, n in sizes.items()},
        ][seed % 3]
        completes = completer(schema)
        for _ in range(100):
            keys = lot.sample("abcxy", lot.randint(0, 5))
            members = {key: lot.choice([1, "s"]) for key in keys}
            value = members if schema["type"] == "object" else list(members.values())
            fits = valid(value, schema)
            assert completes(value) == fits, (value, schema)
            tally[seed % 3, fits] += 1
    assert len(tally) == 6 and min(tally.values()) > 300, tally


def test_an_object_that_wants_some_key_needs_no_key_that_is_made_up(smol):  # noqa: F811
    schema = {"type": "object", "properties": FIELDS, "minProperties": 1}
    assert writes(smol, schema, {"age": 31}) and not writes(smol, schema, {})


def test_many_objects_keep_their_freedom_beside_a_small_union(smol):  # noqa: F811
    parts = {
        f"p{n}": {"type": "object", "properties": {f"k{n}.{m}": {} for m in range(12)}} for n in range(120)
    }
    groups = [dict(list(parts.items())[start::3]) for start in range(3)]
    fields = {f"g{n}": {"anyOf": [{"properties": each}, {"type": "null"}]} for n, each in enumerate(groups)}
    schema = {"properties": fields, "additionalProperties": False}
    assert writes(smol, schema, {"g1": None, "g0": {"p3": {"k3.1": 1, "k3.0": 0}}})


def test_a_long_tuple_has_keys_in_any_order(smol):  # noqa: F811
    assert writes(smol, {"type": "array", "prefixItems": [PERSON] * 40}, [dict(reversed(ANNA.items()))] * 41)


@pytest.mark.parametrize("key", ["k58", "k65"])
@pytest.mark.parametrize("more", [{}, {"patternProperties": {"^x": {}}}])
def test_no_key_of_a_large_object_is_repeated(smol, more, key):  # noqa: F811
    schema = json.dumps(
        {"properties": {f"k{n}": {} for n in range(66)}, "additionalProperties": False} | more
    )
    for second in key, "k0":
        text = f'{{"{key}": 1, "{second}": 2}}'
        call = f'<tool_call>{{"name": "note", "arguments": {text}}}</tool_call>'
        assert smol.completes(ask(schema=schema), text) == (second != key)
        assert smol.completes(ask(tools=(Tool("note", "", schema),)), call) == (second != key)

"""A mask forbids no spelling of a valid value, and picks no value. What it lets by, the gateway catches."""

import json
from collections import Counter
from random import Random

import numpy as np
import pytest

from hearthnet.gateway.api.misfits import misfit
from hearthnet.models.engine import Finish
from hearthnet.models.llama.grammar import GrammarError
from hearthnet.models.llama.prompts import Thought
from hearthnet.models.llama.sampler import is_allowed, masked
from hearthnet.models.llama.shapes import shape_of
from hearthnet.models.mending import mended
from hearthnet.models.request import RequestError, Tool
from hearthnet.models.schemas import Budget
from tests.models.llama.test_grammar import any_form, smol  # noqa: F401
from tests.models.schemas import valid
from tests.models.spellings import draw_members, draw_value, schema_around, spell
from tests.models.support import ask

TEXT = {"type": "string"}


def as_answer(schema, text):
    return ask(schema=json.dumps(schema)), text


def as_call(schema, text, strict=False, name="note"):
    call = f'<tool_call>{{"name": {json.dumps(name, ensure_ascii=False)}, "arguments": {text}}}</tool_call>'
    return ask(tools=(Tool(name, "", json.dumps(schema), strict),), must_call=True), call


@pytest.mark.parametrize("seed", range(4))
def test_no_spelling_of_a_valid_value_is_forbidden_and_no_other_value_completes(smol, seed):  # noqa: F811
    lot, tally = Random(seed), Counter()
    for _ in range(150):
        asked, draw = lot.choice([(as_answer, draw_value), (as_call, draw_members)])
        schema = schema_around(value := draw(lot), lot)
        for each in value, value, draw(lot):
            request, text = asked(schema, spell(each, lot), *[True] * (asked is as_call))
            fits, allowed = valid(each, schema), smol.allows(request, text)
            assert allowed or not fits, (schema, text)
            assert (allowed and not misfit(request, text, Finish.STOP)) == fits, (schema, text)
            tally[fits, allowed] += 1
    assert tally[True, True] > 150 and tally[False, True] > 20 and tally[False, False] > 40, tally


def draw_alike(lot, outline):
    """A value with these keys and lists, and its narrowest schema. Its plain values are of any type."""
    if isinstance(outline, dict):
        parts = {key: draw_alike(lot, each) for key, each in outline.items()}
        listed = {key: schema for key, (_, schema) in parts.items()}
        required = [key for key in parts if lot.random() < 0.7]
        return {key: value for key, (value, _) in parts.items()}, closed_object(*required, **listed)
    if isinstance(outline, list):
        values, schemas = zip(
            *(draw_alike(lot, lot.choice(outline)) for _ in range(lot.randint(1, 3))), strict=True
        )
        return list(values), {"type": "array", "items": {"anyOf": schemas}}
    return lot.choice(PLAIN)


PLAIN = [(None, {"type": "null"}), (True, {"type": "boolean"}), (-7, {"type": "number"})]
PLAIN += [("06:15:00Z", TEXT | {"format": "time"}), ("2024-05-17T06:15:00Z", TEXT | {"format": "date-time"})]
PLAIN += [("10 AM", TEXT), ("2024-05-17T6pm", TEXT), ("9am", {"const": "9am"})]
OUTLINES = [
    {"a": 0},
    {"a": [0], "b": 0},
    {"a": [0, [0], {"b": 0}]},
    {"a": {"b": [0]}, "c": [{"d": 0, "e": [0]}]},
]


@pytest.mark.parametrize("seed", range(4))
def test_a_value_that_fits_one_option_of_a_union_is_not_led_astray_by_another(smol, seed):  # noqa: F811
    lot = Random(seed)
    for outline in OUTLINES * 10:
        values, schemas = zip(*(draw_alike(lot, outline) for _ in range(lot.randint(1, 3))), strict=True)
        schema, asked = {"anyOf": schemas}, lot.choice([as_answer, as_call])
        for value in values:
            for text in json.dumps(value), spell(value, lot):
                assert smol.completes(*asked(schema, text)), (schema, text)


@pytest.mark.parametrize(
    ("schema", "value"), [({"enum": ["Bergen"]}, '"Bergen"'), ({"type": "boolean"}, "true")]
)
@pytest.mark.parametrize("instead", ["1", "x"])
def test_a_model_that_is_denied_a_further_key_is_not_led_astray(smol, schema, value, instead):  # noqa: F811
    closed = {"type": "object", "properties": {"town": schema}, "additionalProperties": False}
    assert smol.allows(*as_answer(closed, f'{{"town": {value}, }}'))
    assert not smol.allows(*as_answer(closed, f'{{"town": {value}, {instead}'))


@pytest.mark.parametrize(("schema", "value"), [({"type": "integer"}, 5), (TEXT, "Bergen")])
@pytest.mark.parametrize("key", [', "country"', ',\n  "tow" ', ',"towns"'])
def test_a_model_that_wants_a_key_after_a_free_value_may_name_it(smol, schema, value, key):  # noqa: F811
    """It is denied nothing up to the key's colon, and from there on nothing that it may write can fail."""
    closed = {"properties": {"town": schema}, "required": ["town"], "additionalProperties": False}
    request, text = as_answer(closed, '{"town": ' + json.dumps(value) + key + ":")
    grammar = smol.after(request, smol.vocabulary.encode(text))
    allowed = np.flatnonzero(masked(smol.logits, grammar.mask()) == 0)
    assert {smol.vocabulary.pieces[id] for id in allowed} <= {b",", b",}"}
    assert smol.allows(request, text + ",}") and json.loads(mended(text + ",}")) == {"town": value}
    assert smol.completes(*as_call(closed, text + ",}"))


def closed_object(*required, **listed):
    return {"type": "object", "properties": listed, "required": required, "additionalProperties": False}


def test_a_key_that_is_dropped_stands_in_for_none_and_leads_to_no_other(smol):  # noqa: F811
    closed = closed_object("a", "b", a=TEXT, b=TEXT)
    assert smol.completes(*as_call(closed, '{"a": "x", "b": "y", "c":,}'))
    for rest in '"c":,}', '"b":,}', '"c":, "b": "y"}', '"b": "y", "c":, "d":,}', '"c": "z", "b": "y"}':
        assert not smol.allows(*as_call(closed, '{"a": "x", ' + rest))


def can_only_end(follower, request, text):
    """Whether the model may write this, a character at a time, until it has failed the answer."""
    vocabulary, grammar = follower.vocabulary, follower.after(request, [])
    for id in (id for character in text for id in vocabulary.encode(character)):
        if not is_allowed(follower.logits, grammar.mask(), id):
            break
        grammar.advance(id)
    return {*np.flatnonzero(masked(follower.logits, grammar.mask()) == 0)} == {*vocabulary.end_tokens}


DRY_RUN = {"type": "boolean"}
SHORT, LONG = closed_object("file", file=TEXT), closed_object("file", file=TEXT, dry_run=DRY_RUN)


@pytest.mark.parametrize("asked", [as_answer, as_call])
@pytest.mark.parametrize(
    ("schema", "place"),
    [
        (LONG, "@"),
        (closed_object(file=TEXT, **{f"k{number}": TEXT for number in range(70)}, dry_run=DRY_RUN), "@"),
        ({"anyOf": [SHORT, LONG]}, "@"),
        ({"anyOf": [closed_object("of", of={"items": each}) for each in (SHORT, LONG)]}, '{"of": [@]}'),
        (closed_object("of", of=SHORT, dry_run=DRY_RUN), '{"of": @}'),
        (closed_object("file", "dry_run", file=TEXT, dry_run=DRY_RUN), "@"),
        (closed_object("of", "dry_run", of=SHORT, dry_run=DRY_RUN), '{"of": @, "dry_run": false}'),
    ],
)
@pytest.mark.parametrize("key", ["dryRun", "-n", "dry_run"])
def test_a_key_that_may_mean_a_listed_one_is_never_dropped(smol, asked, schema, place, key):  # noqa: F811
    assert not smol.allows(*asked(schema, place.replace("@", f'{{"file": "a", "{key}":,}}')))
    request, text = asked(schema, place.replace("@", f'{{"file": "a", "{key}":?@'))
    assert can_only_end(smol, request, text := text.partition("@")[0])
    assert misfit(request, mended(text), Finish.STOP)


@pytest.mark.parametrize(
    ("inner", "value"),
    [
        (closed_object(dry_run=DRY_RUN), "{}"),
        ({}, "{}"),
        ({"type": "array", "items": LONG}, '[{"file": "b"}]'),
    ],
)
def test_a_key_that_may_be_an_inner_objects_is_never_dropped(smol, inner, value):  # noqa: F811
    schema, text = (
        closed_object("file", "of", file=TEXT, of=inner),
        f'{{"file": "a", "of": {value}, "dry_run":',
    )
    assert not smol.allows(*as_call(schema, text + ",}")) and can_only_end(
        smol, *as_answer(schema, text + "?")
    )


def test_a_further_key_is_dropped_if_no_other_object_can_lack_one(smol):  # noqa: F811
    schema = closed_object("of", file=TEXT, of={"type": "array", "items": SHORT})
    assert smol.completes(*as_call(schema, '{"file": "a", "of": [{"file": "b"}], "owner":,}'))
    assert not smol.allows(*as_call(schema, '{"of": [{"file": "b", "owner":,}]}')), (
        "it may mean the outer file"
    )
    wrapper = closed_object("of", of=schema["properties"]["of"])
    assert smol.completes(*as_call(wrapper, '{"of": [{"file": "b", "owner":,}, {"file": "c"}]}'))


@pytest.mark.parametrize(
    "text",
    [
        '{"of": {"file": "a", @}}',
        '{"of": {"file": "a", @ "dry_run": true}, @ "file": "b"}',
        '{"of": {"file": "a"}, @}',
    ],
)
def test_a_keyword_that_is_copied_from_the_schema_is_dropped_wherever_it_stands(smol, text):  # noqa: F811
    schema = closed_object("of", of=LONG, file=TEXT)
    request, written = as_answer(schema, text.replace("@", '"additionalProperties":,'))
    assert smol.allows(request, written) and not smol.allows(request, written.partition(":,")[0] + ":?")
    assert json.loads(mended(written)) == json.loads(text.replace(" @ ", "").replace(", @", ""))
    assert not smol.allows(*as_answer(schema, '{"file": "a", "additionalProperties":,}')), "it lacks a key"


@pytest.mark.parametrize("key", ["owner", "additionalProperties"])
def test_a_line_may_end_after_a_dropped_key(smol, key):  # noqa: F811
    """Or the model must choose between the brace's other spellings, and so whether a list goes on."""
    request, written = as_answer(SHORT, f'{{"file": "a", "{key}":,\n  }}')
    assert smol.allows(request, written) and json.loads(mended(written)) == {"file": "a"}


def test_the_schemas_keyword_is_not_dropped_if_it_may_mean_a_listed_key(smol):  # noqa: F811
    schema = closed_object("file", file=TEXT, additional_properties={"type": "boolean"})
    assert not smol.allows(*as_answer(schema, '{"file": "a", "additionalProperties":,}'))
    assert smol.completes(*as_call(schema, '{"file": "a", "additional_properties": true}'))


def test_a_further_key_is_dropped_once_each_optional_one_has_its_value(smol):  # noqa: F811
    text = '{"file": "a", "dry_run": true, "owner":'
    assert smol.completes(*as_call(LONG, text + ",}")) and not can_only_end(
        smol, *as_answer(LONG, text + "?")
    )
    assert not smol.allows(*as_call(LONG, '{"file": "a", "owner":, "dry_run": true}'))


@pytest.mark.parametrize(
    ("items", "first", "unfit", "words"),
    [
        (TEXT, '"Ann"', ["4", "-", "true", "false", "null", '{"a": 1}', "[1]"], ["tru]", "nul]", "None"]),
        (TEXT | {"nullable": True}, "null", ["4", "true"], ["None", "nul]", "nut"]),
        ({"type": "number"}, "4", ['"a"', "null"], ["NaN"]),
        ({"enum": ["Ann"]}, '"Ann"', ["4", "null"], []),
        ({}, "4", [], ["tru]", "nul,", "None"]),
    ],
)
def test_an_item_of_another_type_is_written_and_then_refused(smol, items, first, unfit, words):  # noqa: F811
    """A model that was denied it might end the list there, and one denied its end would never stop."""
    request, text = as_answer({"type": "array", "items": items}, f"[{first}, ")
    assert smol.allows(request, text + "]") and smol.completes(request, f"{text}{first}]")
    for whole in (text + each + rest for each in unfit for rest in ("]", f", {first}]")):
        assert smol.allows(request, whole) and misfit(request, mended(whole), Finish.STOP)
    assert [word for word in words if not can_only_end(smol, request, text + word)] == []


def test_a_key_that_is_repeated_after_a_free_value_is_not_dropped(smol):  # noqa: F811
    """Its second value may be the rest of the first."""
    request, text = as_answer({"properties": {"a": TEXT}, "additionalProperties": False}, '{"a": "x", "a"')
    assert smol.allows(request, text + ":,}") and misfit(request, mended(text + ":,}"), Finish.STOP)


def test_whatever_a_mask_has_allowed_can_go_on(smol):  # noqa: F811
    """A comma after the last key that there is would leave a model no token."""
    marks = [id for id, piece in enumerate(smol.vocabulary.pieces) if len(piece) == 1]
    weights = [30 if smol.vocabulary.pieces[id] in b'",:{}[]' else 1 for id in marks]
    for seed in range(100):
        lot = Random(seed)
        request = ask(schema=json.dumps(schema_around(draw_members(lot), lot)))
        grammar = smol.grammars.compile(request, Thought.NEVER)
        for _ in range(120):
            mask = grammar.mask()
            allowed = [
                (id, weight) for id, weight in zip(marks, weights, strict=True) if mask[id // 8] >> id % 8 & 1
            ]
            if not allowed:
                assert mask[smol.vocabulary.eos // 8] >> smol.vocabulary.eos % 8 & 1
                break
            grammar.advance(*lot.choices(*zip(*allowed, strict=True)))


@pytest.mark.parametrize("strict", [False, True])
@pytest.mark.parametrize(
    ("schema", "meant"),
    [
        ({"type": "integer", "minimum": 1, "maximum": 10}, "25"),
        ({"type": "number", "minimum": 0}, "-7"),
        ({"type": "integer"}, "4.75"),
        ({"type": "number", "multipleOf": 5}, "12"),
        ({"enum": [1, 2, 3]}, "25"),
        (TEXT | {"maxLength": 8}, '"christopher_lee"'),
        (TEXT | {"pattern": r"^\d{4}$"}, '"482913"'),
        (TEXT | {"format": "date"}, '"2025-02-30"'),
        ({"type": "array", "maxItems": 2}, "[1, 2, 3]"),
    ],
)
def test_a_value_that_does_not_fit_is_written_as_it_was_meant_and_then_refused(smol, schema, meant, strict):  # noqa: F811
    whole, text = {"type": "object", "properties": {"a": schema}}, f'{{"a": {meant}}}'
    for asked in as_answer(whole, text), as_call(whole, text, strict):
        assert smol.allows(*asked) and not smol.completes(*asked)


@pytest.mark.parametrize(
    "schema",
    [
        {"enum": ["yes", "no"]},
        {"oneOf": [{"const": f"word{number}"} for number in range(300)] + [{"const": "yes"}]},
        {"allOf": [{"enum": ["yes", "maybe"]}, {"enum": ["no", "yes"]}]},
        {"$ref": "#/$defs/a", "$defs": {"a": TEXT | {"enum": ["yes"]}}, "nullable": True},
    ],
)
def test_listed_strings_stay_masked(smol, schema):  # noqa: F811
    assert smol.completes(*as_answer(schema, '"yes"'))
    with pytest.raises(GrammarError):
        smol.after(ask(schema=json.dumps(schema)), smol.vocabulary.encode('"ma'))


def test_a_time_is_led_to_its_seconds_and_its_zone(smol):  # noqa: F811
    time = TEXT | {"format": "time"}
    assert [smol.allows(*as_answer(time, f'"06:45{rest}"')) for rest in ("", ":00", ":00Z")] == [
        False,
        False,
        True,
    ]
    assert smol.allows(*as_answer(time, '"06:45:00.000000000"')), "a fraction would go on for ever"


def test_a_value_with_a_character_that_its_pattern_lacks_is_written_as_it_was_meant(smol):  # noqa: F811
    request, text = as_answer(TEXT | {"pattern": r"^\d{6}$"}, '"77-B-310"')
    assert smol.allows(request, text) and misfit(request, text, Finish.STOP)


def test_patterns_leave_a_small_schema_the_steps_for_its_listed_strings(smol):  # noqa: F811
    fields = {"a": {"pattern": r"^[\s\S]{1,999}$"}, "b": {"pattern": r"^\W.$"}, "c": {"enum": ["x"]}}
    assert not smol.allows(*as_answer({"properties": fields}, '{"c": "y"}'))


def test_a_key_pattern_leaves_no_dead_end_after_a_comma(smol):  # noqa: F811
    fields = {"properties": {"force": {"type": "boolean"}, "path": TEXT}, "additionalProperties": False}
    schema = fields | {"type": "object", "patternProperties": {"^path$": TEXT}}
    assert smol.completes(*as_call(schema, '{"path": "logs", "force": false}'))


@pytest.mark.parametrize("name", ["打开灯", "включить_свет", "allumer_lumière", "💡"])
def test_names_keys_and_listed_strings_outside_ascii_are_written_as_they_are(any_form, name):  # noqa: F811
    schema = {"properties": {name: {"enum": [name]}}, "required": [name], "additionalProperties": False}
    assert any_form.completes(*as_call(schema, json.dumps({name: name}, ensure_ascii=False), name=name))


def keys(count, prefix="k"):
    return {"type": "object", "properties": {f"{prefix}{number}": TEXT for number in range(count)}}


def linked(count, link):
    links = {number: link(number, {"$ref": f"#/$defs/{number + 1}"}) for number in range(count)}
    return {"$ref": "#/$defs/0", "$defs": links | {count: {}}}


@pytest.mark.parametrize(
    "schema",
    [
        pytest.param(keys(600) | {"additionalProperties": False}, id="600 keys"),
        pytest.param(keys(990) | {"additionalProperties": False}, id="990 keys"),
        pytest.param(keys(5000), id="5,000 keys"),
        pytest.param({"properties": {"k1": {"pattern": r"^(\S+\s*){1,300}$"}}}, id="a limit on words"),
        pytest.param({"anyOf": [keys(40, f"k{number}.") for number in range(50)]}, id="a wide union"),
        pytest.param(
            {"anyOf": [{"properties": {"of": {"$ref": "#"}}} | {"minProperties": n % 2} for n in range(40)]},
            id="an ambiguous union",
        ),
        pytest.param(linked(3000, lambda n, onward: {"properties": {"of": onward}}), id="a long chain"),
        pytest.param(
            linked(30, lambda n, onward: {"anyOf": [onward | {"minItems": n}, onward]}),
            id="unions that multiply",
        ),
    ],
)
def test_a_large_or_ambiguous_schema_breaks_no_grammar(smol, schema):  # noqa: F811
    value = {"k9": "a", "k1": "word " * 250} | {f"k{number}": "b" for number in range(599, 500, -1)}
    if schema.get("additionalProperties", True):
        value["of"] = json.loads('{"of":' * 30 + "{}" + "}" * 30)
    assert smol.completes(*as_call(schema, json.dumps(value)))


@pytest.mark.parametrize(
    "part",
    [
        {"if": {"required": ["a"]}, "then": {"required": ["b"]}},
        {"dependentRequired": {"a": ["b"]}},
        {"unevaluatedProperties": False},
        {"required": True},
        {"required": "path"},
        {"enum": None},
        {"maximum": "5"},
        {"items": None},
        {"properties": {"path": "string"}},
        {"format": "colour"},
        {"type": "dict"},
        {"$ref": "#/nowhere"},
    ],
    ids=lambda part: next(iter(part)),
)
def test_a_keyword_that_cannot_be_checked_refuses_a_strict_schema_and_no_other(smol, part):  # noqa: F811
    schema = {"properties": {"a": part, "b": {"maximum": 10}}}
    for request, _ in as_answer(schema, ""), as_call(schema, "", strict=True):
        with pytest.raises(RequestError, match=f"its '.?{next(iter(part)).lstrip('$')}'"):
            smol.after(request, [])
    assert smol.completes(*as_call(schema, '{"a": "a", "b": 2}'))
    assert not smol.completes(*as_call(schema, '{"a": "a", "b": 25}'))


@pytest.mark.parametrize(
    ("part", "text"),
    [
        (TEXT | {"required": True}, '"a"'),
        ({"anyOf": [{"type": "integer"}, {"type": "null"}], "maximum": 9}, "1"),
        ({"minimum": 0, "exclusiveMinimum": True}, "1"),
        ({"anyOf": [{"pattern": rf"^\p{{L}}{{1,{most}}}$"} for most in range(90, 99)]}, '"é"'),
    ],
)
def test_a_strict_schema_that_can_be_checked_is_not_refused(smol, part, text):  # noqa: F811
    assert smol.completes(*as_answer(part, text))


def test_the_letters_of_a_required_that_is_no_list_are_not_taken_for_keys(smol):  # noqa: F811
    assert smol.completes(*as_call({"properties": {"path": TEXT}, "required": "path"}, '{"path": "logs"}'))


@pytest.mark.parametrize(
    "labels",
    [[f"Категория {number}" for number in range(20)], [f"Country {number}" for number in range(200)]],
    ids=["outside ASCII", "many"],
)
@pytest.mark.parametrize("optional", [False, True])
def test_a_list_of_strings_that_many_fields_refer_to_stays_masked_in_all(smol, labels, optional):  # noqa: F811
    field = {"anyOf": [{"$ref": "#/$defs/a"}, {"type": "null"}]} if optional else {"$ref": "#/$defs/a"}
    schema = {"properties": {f"k{number}": field for number in range(30)}, "$defs": {"a": {"enum": labels}}}
    request = ask(schema=json.dumps(schema, ensure_ascii=False))
    assert smol.completes(request, json.dumps({"k29": labels[0]}))
    assert not smol.allows(request, '{"k29": "other"}')


def test_a_name_or_a_note_is_not_taken_for_a_keyword(smol):  # noqa: F811
    notes = {"discriminator": {"mapping": {"if": "#"}}, "x-origin": {"type": "file"}}
    schema = notes | {
        "properties": {"contains": {"pattern": r"^[(?!]\\1$"}, "n": {"type": "integer", "format": "int32"}}
    }
    assert smol.completes(*as_answer(schema, r'{"contains": "?\\1", "n": 1}'))


@pytest.mark.parametrize("union", ["anyOf", "allOf"])
@pytest.mark.parametrize(("keyword", "parts"), [("required", ["a"] * 5000), ("prefixItems", [True] * 5000)])
def test_a_wide_part_is_paid_for_each_time_before_it_is_read(union, keyword, parts):
    class Counted(list):
        def __iter__(self):
            readings.append(1)
            return super().__iter__()

    readings = []
    shape_of(
        {union: [{"$ref": "#/$defs/a"}] * 200, "$defs": {"a": {keyword: Counted(parts)}}}, Budget(50_000)
    )
    assert len(readings) <= 10

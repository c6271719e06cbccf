"""The gateway shows no answer as finished that breaks its schema, whatever the host wrote."""

import json
from http.client import IncompleteRead

import pytest

from hearthnet.models.engine import Finish
from hearthnet.models.request import ToolCall
from hearthnet.models.tool_calls import format_call
from tests.gateway.api.front import HELLO, MODEL, complete

pytestmark = pytest.mark.real

EITHER = {"oneOf": [{"required": ["email"]}, {"required": ["phone"]}]}
COSTLY = {"properties": {"list": {"items": {"allOf": [{}] * 500}}}}
LIST = f'"list":{list(range(500))}'
FLAG = {"oneOf": [{"type": "boolean"}, {"type": "null"}]}
# A tag that follows its operand, so that each option looks at all that lies below it.
SUMS = {"oneOf": [{"properties": {"of": {"$ref": "#"}, "op": {"const": op}}} for op in "+-*/"]}
NAMED = {"$defs": {"A<B>": {"$anchor": "a", "$id": "urn:a", "minProperties": 2}}}
INNER = {"$id": "https://x.example/a", "$ref": "#/$defs/k", "$defs": {"k": {"const": 1}}}
PARTS = {"k": {"const": 0}, "a": INNER, "p": {"$id": "#p", "const": 1}}
BUNDLE = {"$id": "https://x.example/all", "$defs": PARTS, "oneOf": [{}]}
DRAFT = "http://json-schema.org/draft-0{}/schema#"
CASES = [
    (EITHER, '{"email":1}', True),
    (EITHER, '{"email":1,"phone":2}', False),
    ({"minProperties": 2}, '{"a":1,"b":2}', True),
    ({"minProperties": 2}, '{"a":1,"a":2}', False),
    ({"properties": {"a": {"type": "string"}}}, '{"a":1}', False),
    (COSTLY, f"{{{LIST}}}", False),
    (COSTLY | {"additionalProperties": EITHER}, f'{{{LIST},"a":{{"email":1,"phone":2}}}}', False),
    (SUMS, '{"of":' * 12 + '{"op":"+"}' + ',"op":"-"}' * 12, True),
    ({"properties": {"a": {"pattern": "^b{1,1024}$"}, "ok": FLAG}}, '{"a":"b","ok":true}', True),
    ({"properties": {"a": {"oneOf": [{"pattern": "^b{1,1024}$"}, {}]}}}, '{"a":"b"}', False),
    ({"properties": {"a": {"pattern": "(?=b)"}, "ok": FLAG}}, '{"a":"b","ok":true}', True),
    ({"oneOf": [{"pattern": "(?=b)"}, {}]}, '"b"', False),
    ({"oneOf": [{"pattern": "(?i)^yes$"}, {"pattern": "(?i)^no$"}]}, '"Yes"', True),
    ({"patternProperties": {"^a{1,1024}$": EITHER}}, '{"a":{"email":1,"phone":2}}', False),
    ({"patternProperties": {"^a{1,1024}$": False, "b": {}}}, '{"b":1}', True),
    ({"patternProperties": {"(?=x)": {"type": "string"}}}, '{"count":2}', True),
    ({"patternProperties": {"(?=a)": EITHER}}, '{"a":{"email":1,"phone":2}}', False),
    *((BUNDLE | {"$ref": name}, "1", True) for name in ("https://x.example/a", "/a", "#p")),
    (BUNDLE | {"$ref": "a"}, "0", False),
    *(
        (BUNDLE | {"$ref": "#p", key: [{"$id": "#p", "const": 0}]}, "1", True)
        for key in ("examples", "default")
    ),
    ({"$ref": "#p", "$defs": {"default": {"$id": "#p", "const": 1}}}, "0", False),
    ({"$schema": DRAFT.format(7), "$defs": PARTS, "$ref": "#/$defs/a", "oneOf": [{}]}, "0", True),
    ({"$schema": DRAFT.format(4), "$defs": {"p": {"id": "#p", "enum": [1]}}, "$ref": "#p"}, "0", False),
    ({"properties": {"list": {"type": "array"}}}, '{"\\u006cist":1}', False),
    ({"items": {"enum": list(range(1000))}}, json.dumps(list(range(1000))), True),
    ({"properties": {"a": {"oneOf": [{"pattern": r"^\u00e9"}, {"pattern": "^e"}]}}}, '{"a":"é"}', True),
    ({"properties": {"a": {"items": [FLAG], "additionalItems": {"const": 1}}}}, '{"a":[true,1]}', True),
    ({"properties": {"a": {"oneOf": [{"format": "time"}, {"format": "uri"}]}}}, '{"a":"10:15:00Z"}', True),
    ({"oneOf": [{"format": "hostname"}, {"format": "ipv6"}]}, '"2001:db8::1"', True),
    ({"oneOf": [{"enum": ["cat", "dog"]}, {"type": "string"}]}, '"cat"', False),
    ({"oneOf": [{"enum": [1]}, {"const": 1.0}]}, "1", False),
    ({"oneOf": [{"required": ["cat"], "maxProperties": 1}, {"type": "object"}]}, '{"cat":1}', False),
    ({"oneOf": [{"patternProperties": {"^d": {}}, "additionalProperties": False}, {}]}, '{"dog":1}', False),
    *(
        (
            NAMED | {"properties": {"a": {"$ref": name}, "ok": FLAG}},
            f'{{"a":{{"b":1,"{key}":2}}}}',
            key == "c",
        )
        for name in ("#/$defs/A%3CB%3E", "urn:a#a", "urn:a")
        for key in "bc"
    ),
]


@pytest.mark.parametrize(("schema", "text", "fit"), CASES)
def test_json_is_finished_only_if_it_fits(front, schema, text, fit):
    front.play(text, complete())
    form = {"type": "json_schema", "json_schema": {"name": "x", "schema": schema}}
    reply = json.load(front.chat(response_format=form))
    assert reply.get("error", {}).get("code") == (None if fit else "invalid_answer")


@pytest.mark.parametrize("finish", [Finish.STOP, Finish.LENGTH])
@pytest.mark.parametrize("strict", [True, False])
@pytest.mark.parametrize(("schema", "text", "fit"), CASES[:7])
def test_a_call_is_sent_only_if_it_fits(front, schema, text, fit, strict, finish):
    front.play(format_call(ToolCall("note", text)), complete(finish))
    tool = {"type": "function", "function": {"name": "note", "parameters": schema, "strict": strict}}
    try:
        reply = front.chat(tools=[tool], stream=True).read().decode()
    except IncompleteRead as broken:
        reply = broken.partial.decode()
    fit |= schema is EITHER and not strict  # A loose `oneOf` may overlap.
    assert ("arguments" in reply, "invalid_answer" in reply) == (fit, not fit)


def test_only_a_seed_that_the_client_left_to_chance_may_be_drawn_anew(front):
    front.play("Hello", complete())
    for fields in {}, {"seed": -1}, {"seed": 0}:
        front.chat(**fields).read()
    assert [query.options.any_seed for query in front.gateway.queries] == [True, True, False]


def tool_with(part, strict=False):
    parameters = {"properties": {"a": part}}
    return {"type": "function", "function": {"name": "note", "parameters": parameters, "strict": strict}}


@pytest.mark.parametrize("strict", [True, False])
@pytest.mark.parametrize(("path", "code"), [("notes", None), ("../notes", "invalid_answer")])
def test_a_pattern_that_looks_ahead_is_checked_in_any_tool(front, path, code, strict):
    front.play(format_call(ToolCall("note", json.dumps({"a": path}))), complete())
    reply = json.load(front.chat(tools=[tool_with({"pattern": r"^(?!\.\.)"}, strict)]))
    assert reply.get("error", {}).get("code") == code


@pytest.mark.parametrize("part", [{"pattern": "*.txt"}, {"patternProperties": {"(?R)": {}}}])
def test_a_pattern_that_cannot_be_read_is_refused_by_name(front, part):
    form = {"type": "json_schema", "json_schema": {"name": "x", "schema": part}}
    for param, value, name in ("tools", [tool_with(part)], "note"), ("response_format", form, "The schema"):
        reply = front.chat(**{param: value})
        error = json.load(reply)["error"]
        assert (reply.status, error["param"]) == (400, param)
        assert name in error["message"] and "pattern that can't be read" in error["message"]


def test_an_unchecked_call_with_an_escaped_key_is_not_finished(front):
    front.play(format_call(ToolCall("note", f'{{{LIST},"\\u0061":1}}')), complete())
    schema = {"properties": COSTLY["properties"] | {"a": {"type": "string"}}}
    tool = {"type": "function", "function": {"name": "note", "parameters": schema, "strict": True}}
    assert json.load(front.chat(tools=[tool]))["error"]["code"] == "invalid_answer"


@pytest.mark.parametrize(
    "costly",
    [
        {"properties": {"a": {"pattern": "^b{1,900}c{0,900}$"}}},
        {"$ref": "#/$defs/0", "$defs": {str(number): {"type": "object"} for number in range(2000)}},
    ],
    ids=["pattern", "references"],
)
def test_a_schema_is_read_once_for_all_of_an_answers_calls(front, costly):
    front.play(format_call(ToolCall("note", '{"a":"b"}')) * 120, complete())
    function = {"name": "note", "parameters": costly | {"oneOf": [{}]}, "strict": True}
    reply = json.load(front.chat(tools=[{"type": "function", "function": function}]))
    assert "error" not in reply and len(reply["choices"][0]["message"]["tool_calls"]) == 120


@pytest.mark.parametrize(
    ("kind", "choice", "status"),
    [
        *((kind, "required", 400) for kind in ("array", ["array"], "null", ["string", "null"])),
        ("array", "auto", 200),
    ],
)
def test_a_required_tool_that_takes_no_object_is_refused(front, kind, choice, status):
    tool = {"type": "function", "function": {"name": "note", "parameters": {"type": kind}}}
    assert front.chat(tools=[tool], tool_choice=choice).status == status


def test_a_right_answer_is_finished_beside_a_one_of_and_a_key_pattern_that_cannot_be_read(front):
    schema = {"patternProperties": {r"^x-\p{L}{1,64}$": {"type": "string"}}, "properties": {"ok": FLAG}}
    front.play('{"ok":true}', complete())
    form = {"type": "json_schema", "json_schema": {"name": "x", "schema": schema}}
    assert front.chat(response_format=form).status == 200


@pytest.mark.parametrize(
    ("member", "status"),
    [
        ({"x-é": "a"}, 200),
        ({"x-é": 1}, 503),
        ({"x-1": 1}, 200),
        ({"x-" + "é" * 65: 1}, 200),
        ({"x-" + "é" * 64: 1}, 503),
    ],
)
def test_a_key_is_matched_to_a_pattern_that_is_too_large_to_write_out(front, member, status):
    schema = {"patternProperties": {r"^x-\p{L}{1,64}$": {"type": "string"}}, "properties": {"ok": FLAG}}
    front.play(json.dumps(member, ensure_ascii=False), complete())
    form = {"type": "json_schema", "json_schema": {"name": "x", "schema": schema}}
    assert front.chat(response_format=form).status == status


def test_a_long_list_under_a_large_pattern_is_finished(front):
    names = {"items": {"pattern": r"^[\p{L}\p{N}\p{P} ]{5,100}$"}}
    front.play(json.dumps({"names": [f"Name {number}" for number in range(200)]}), complete())
    schema = {"properties": {"names": names, "ok": FLAG}}
    form = {"type": "json_schema", "json_schema": {"name": "x", "schema": schema}}
    assert front.chat(response_format=form).status == 200


LARGE_CLASS = r"[\p{L}\p{N}\p{P} ]"


@pytest.mark.parametrize("letter", ["[a-z]", LARGE_CLASS])
def test_a_short_option_is_finished_beside_a_large_pattern(front, letter):
    options = [{"pattern": f"^{letter}{{10,100}}$"}, {"enum": ["unknown"]}]
    front.play('{"name": "unknown"}', complete())
    form = {"name": "x", "schema": {"properties": {"name": {"oneOf": options}}}}
    assert front.chat(response_format={"type": "json_schema", "json_schema": form}).status == 200


@pytest.mark.parametrize(
    ("pattern", "names", "status"),
    [
        (f"^{LARGE_CLASS}{{10,100}}$", ["unknown", "Ada of Lovelace"] * 100, 200),
        (f"^{LARGE_CLASS}{{5,100}}$", ["unknown"], 503),
        (r"(?i)^[\p{Lu}\p{Lo}]{10,100}$", ["unknown"], 200),
        (r"(?i)^[\p{Lu}\p{Lo}]{5,100}$", ["unknown"], 503),
    ],
)
def test_only_a_value_that_fits_one_option_is_finished_beside_a_large_pattern(front, pattern, names, status):
    front.play(json.dumps({"names": names}), complete())
    each = {"oneOf": [{"pattern": pattern}, {"enum": ["unknown"]}]}
    form = {"name": "x", "schema": {"properties": {"names": {"items": each}}}}
    assert front.chat(response_format={"type": "json_schema", "json_schema": form}).status == status


GUESTS = {"type": "object", "properties": {"guests": {"type": "integer", "maximum": 10}}}
FORM = {"type": "json_schema", "name": "x", "schema": GUESTS}
FUNCTION = {"name": "book", "parameters": GUESTS}
CHAT = {"messages": HELLO, "stream": False}
APIS = {
    "/v1/chat/completions": (
        CHAT | {"response_format": {"type": "json_schema", "json_schema": {"name": "x", "schema": GUESTS}}},
        CHAT | {"tools": [{"type": "function", "function": FUNCTION}]},
    ),
    "/v1/responses": (
        {"input": "Hello", "text": {"format": FORM}},
        {"input": "Hello", "tools": [{"type": "function"} | FUNCTION]},
    ),
    "/v1/messages": (
        CHAT | {"max_tokens": 50, "output_config": {"format": {"type": "json_schema", "schema": GUESTS}}},
        CHAT | {"max_tokens": 50, "tools": [{"name": "book", "input_schema": GUESTS}]},
    ),
    "/api/chat": (CHAT | {"format": GUESTS}, CHAT | {"tools": [{"type": "function", "function": FUNCTION}]}),
}


@pytest.mark.parametrize(("guests", "status"), [(2, 200), (25, 503)])
@pytest.mark.parametrize("path", APIS)
def test_every_api_refuses_a_number_beyond_its_bound_in_json_and_in_a_loose_call(front, path, guests, status):
    text = json.dumps({"guests": guests})
    for fields, said in zip(APIS[path], (text, format_call(ToolCall("book", text))), strict=True):
        front.play(said, complete())
        assert front.send(path, {"model": MODEL} | fields).status == status

"""Seeded requests with strict schemas, and a check of their answers with a validator that isn't ours."""

import json
import re
from collections import Counter
from collections.abc import Sequence
from datetime import datetime, time
from decimal import Decimal
from random import Random
from typing import Any

import jsonschema

from hearthnet.gateway.api.choices import Choices
from hearthnet.gateway.api.parameters import ParsedRequest
from hearthnet.gateway.display import Display
from hearthnet.gateway.outcome import AuditState, Completion
from hearthnet.ledger.records import Model
from hearthnet.models.engine import Answer, Finish, Token
from hearthnet.models.request import Message, Request, Tool, ToolCall
from hearthnet.models.tool_calls import ToolCallParser
from tests.models.support import text_of

STANDARD = jsonschema.Draft202012Validator
FORMATS = jsonschema.FormatChecker(["email", "date", "ipv4"])
# The library checks these two only with a further package.
for name, kind in ("time", time), ("date-time", datetime):
    FORMATS.checks(name, ValueError)(
        lambda value, kind=kind: not isinstance(value, str) or bool(kind.fromisoformat(value.upper()).tzinfo)
    )
LARGE = 1234567890123456789
LEAVES = [
    {"type": "integer"},
    {"type": "number"},
    {"type": "boolean"},
    {"type": ["null", "integer"], "exclusiveMinimum": 2, "maximum": 9},
    {"type": "number", "minimum": -0.5, "exclusiveMaximum": 0.25},
    {"type": "integer", "minimum": 5, "exclusiveMinimum": 5, "maximum": 7},
    {"type": "integer", "minimum": 0, "maximum": 50, "multipleOf": 7},
    {"type": "integer", "minimum": LARGE, "maximum": LARGE + 5},
    {"type": "integer", "minimum": LARGE, "maximum": LARGE + 3000},
    {"type": "number", "minimum": LARGE, "maximum": LARGE + 3000},
    {"type": "integer", "minimum": -(2**63), "maximum": 2**63 - 1},
    {"type": "string", "minLength": 2, "maxLength": 5},
    {"type": "string", "format": "email", "maxLength": 10},
    {"type": "string", "pattern": "^[ab]{2}$"},
    {"type": "string", "enum": ["a,b", 1, None]},
    {"enum": [1, True, "1", [1]]},
    {"const": {"a": "}"}},
]


def draw_schema(lot: Random, depth: int = 2) -> dict[str, Any]:
    def some() -> list[dict[str, Any]]:
        return [draw_schema(lot, depth - 1) for _ in range(lot.randint(1, 2))]

    match lot.randrange(8) if depth else None:
        case 0 | 1:
            return draw_object(lot, depth)
        case 2:
            extra = lot.choice([{}, {}, {"uniqueItems": True}])
            sizes = {"minItems": lot.randint(0, 2), "maxItems": lot.randint(1, 3)}
            return {"type": "array", "prefixItems": some(), "items": some()[0]} | sizes | extra
        case 3:
            return lot.choice([{}, *LEAVES[:3]]) | {lot.choice(["anyOf", "oneOf", "allOf"]): some()}
        case 4:
            return {"$ref": "#/$defs/base"} | lot.choice([{}, {"required": ["b"]}, {"type": "integer"}])
        case 5:
            return {"oneOf": [{"$ref": "#/$defs/base"}, draw_object(lot, 1)]}
    return lot.choice(LEAVES)


def draw_object(lot: Random, depth: int) -> dict[str, Any]:
    properties = {name: draw_schema(lot, depth - 1) for name in "ab"}
    properties["a"] = lot.choice([properties["a"], {"const": "cat"}, {"enum": ["dog"]}])
    either = {lot.choice(["anyOf", "oneOf"]): [{"required": ["a"]}, {"required": ["b"]}]}
    shape = {"properties": properties, "required": lot.sample("ab", lot.randint(0, 2))}
    return {"type": "object", "additionalProperties": False} | shape | lot.choice([{}, {}, {}, either])


def draw_request(seed: int, **fields: Any) -> Request:
    lot = Random(seed)
    definitions = {"$defs": {"base": draw_object(lot, 1)}}
    if lot.random() < 0.5:
        fields["schema"] = json.dumps(draw_schema(lot) | definitions)
    else:
        tool = Tool("note", "", json.dumps(draw_object(lot, 2) | definitions), strict=True)
        fields |= {"tools": (tool,), "must_call": True, "one_call": lot.random() < 0.5}
    begun = lot.choice(
        [(), (), (), (Message("assistant", "Let me see."),), (Message("assistant", '{"a": '),)]
    )
    stop = tuple(lot.sample([",", "}", '"', "\n", "think", "Observation"], lot.choice([0, 0, 1, 2])))
    return Request("m", (Message("user", "Write a note."), *begun), seed, stop=stop, **fields)


def valid(value: Any, schema: Any) -> bool:
    return STANDARD(schema, format_checker=FORMATS).is_valid(value)


def is_whole(_: Any, value: Any) -> bool:
    return value == value.to_integral_value() if isinstance(value, Decimal) else type(value) is int


EXACT = jsonschema.validators.extend(
    STANDARD, type_checker=STANDARD.TYPE_CHECKER.redefine("integer", is_whole)
)


def all_fit(texts: list[str], schema: str) -> bool:
    """Both as floats and by their digits, since the float of 6e-999 is a whole number."""
    exact = EXACT(json.loads(schema, parse_float=Decimal))
    return all(
        valid(json.loads(text), json.loads(schema)) and exact.is_valid(json.loads(text, parse_float=Decimal))
        for text in texts
    )


def values_in(tokens: Sequence[Token]) -> list[Any] | None:
    """The JSON, or each call's arguments, as the model wrote them. None if any is no JSON."""
    rest, values = re.sub(r"(?s)\A\s*<think>.*?</think>\s*", "", text_of(tokens)), []
    while not (values and "<tool_call>".startswith(rest.lstrip("\n")) and rest.strip() != "<tool_call>"):
        opening = re.match(r"\s*(<tool_call>\s*|<s>\w+<s>|)", rest)
        assert opening
        try:
            value, end = json.JSONDecoder().raw_decode(rest, opening.end())
            json.dumps(value, ensure_ascii=False).encode()
        except ValueError:
            return None
        rest, is_common = rest[end:], opening[1].startswith("<tool_call>")
        if is_common and not (isinstance(value, dict) and re.match(r"\n?</tool_call>", rest)):
            return None
        if rest and not opening[1]:
            return None
        values.append(value.get("arguments") if is_common else value)
        rest = rest.partition("</tool_call>")[2] if is_common else rest
    return values


def judge(model: Model, request: Request, answer: Answer, tally: Counter[str]) -> None:
    """Assert that what a gateway would show as finished fits the schema, and count what the case had."""
    if answer.finish is not Finish.STOP:
        return
    assert not request.messages[-1].content.startswith("{"), "it began anew"
    display = Display(model, request, None, None)
    display.add(list(answer.tokens), 1)
    display.finish()
    [reply] = Choices(ParsedRequest(request, (request,), 1, False, False, True, {}), lambda: None)
    reply.on_text(display.text)
    reply.on_complete(Completion(answer.finish, (), 1, 0, 1, AuditState.PASSED, display.renderer.stop))
    schema = request.schema or request.tools[0].parameters
    if failure := reply.misfit(display.text, answer.finish):
        # An answer may fail only if it is wrong.
        assert failure.code == "invalid_answer"
        said = [part.arguments for part in ToolCallParser().feed(display.text) if isinstance(part, ToolCall)]
        texts = [reply.text] if request.schema else said
        assert values_in(answer.tokens) is None or not all_fit(texts, schema), (display.text, request)
        tally["failed"] += 1
        return
    texts = [reply.text] if request.schema else [call.arguments for call in reply.calls]
    assert texts, (display.text, request)
    assert all_fit(texts, schema), (display.text, request)
    had = {"finished": True, "stops": request.stop, "thoughts": reply.thought, "handed over": answer.start}
    tally.update(name for name, value in had.items() if value)

"""A model's own form of tool call, and its translation into the form of `tool_calls`.

The ledger records the form, so hosts, jurors and gateways use the same. It is offered beside the common
form, and the first opening after any thought decides which it has. Calls in an own form end the answer.

Invariants:
- Whatever follows that opening comes out after `OPEN`, so gateways hold it back for jurors.
- Text inside a call's arguments or required JSON never becomes a call, even if the answer is cut off there.
- A text argument has no escapes, so a request that quotes its closing tag gets the common form alone.
  One that the model itself gives a tag comes out whole, or its call doesn't, unless more of a call follows.
"""

import json
import re
from contextlib import suppress
from typing import Any, Literal, NamedTuple

import msgspec
from msgspec.structs import astuple

from hearthnet.ledger.records import Model
from hearthnet.models import features
from hearthnet.models.request import Request, Tool, ToolCall, texts
from hearthnet.models.text import Renderer, Thoughts, marks_of, wraps_answers
from hearthnet.models.tool_calls import COMMON, OPEN, RequiredJson, format_call, partial_match

# Own forms write names and keys without escapes.
_WORD = re.compile(r"[\w.-]+", re.ASCII)
_ESCAPED = {"<": r"(?:<|\\u003[cC]|&lt;)", ">": r"(?:>|\\u003[eE]|&gt;)", "/": r"\\?/"}
# The keywords that say nothing of a value.
_NOTES = {"$schema", "title", "description", "default", "examples"}


class Pairs(msgspec.Struct, frozen=True):
    """The text around each argument, where they are not one JSON object."""

    before_key: str
    before_text: str
    before_json: str
    after_value: str

    def is_quoted_in(self, request: Request) -> bool:
        """Whether the model could copy the end of a text argument into one, and so add an argument or call.

        Escapes of JSON and HTML don't hide it, since a model undoes those.
        """
        tag = "".join(_ESCAPED.get(each) or re.escape(each) for each in self.after_value.strip())
        return bool(tag) and any(map(re.compile(tag).search, texts(request)))


class CallForm(msgspec.Struct, frozen=True):
    """The text around the names and arguments of an answer's calls."""

    opening: str
    after_name: str
    between: str
    closing: str
    pairs: Pairs | None = None

    @property
    def feature(self) -> str:
        """The entry in `Model.features` that records it."""
        return features.entry("calls", self)

    @property
    def spellings(self) -> str:
        """Has all the markup that a call can have, even where it spans two parts."""
        parts = *astuple(self)[:-1], *(astuple(self.pairs) if self.pairs else ())
        return " ".join(first + second for first in parts for second in parts)

    def fits(self, request: Request) -> bool:
        """Whether the request has tools, and each can be called in this form and held to its schema."""
        if not request.tools or (self.pairs and self.pairs.is_quoted_in(request)):
            return False
        return all(
            _WORD.fullmatch(tool.name) and (not self.pairs or arguments_of(tool, self.pairs) is not None)
            for tool in request.tools
        )


def form_of(model: Model) -> CallForm | None:
    return features.recorded(model, "calls", CallForm)


def form_for(model: Model, request: Request) -> CallForm | None:
    """The own form that this request's answer may use, or in which a forbidden call must be noticed."""
    if request.must_not_call:
        return form_of(model)
    return form if request.tools and (form := form_of(model)) and form.fits(request) else None


def renderer_for(model: Model, request: Request) -> Renderer:
    form = form_for(model, request) if request.stop else None
    return Renderer(request, form.opening if form else "", wraps_answers(model), marks_of(model))


class Argument(NamedTuple):
    schema: dict[str, Any]
    required: bool
    bare: bool
    """Whether it is written as text, without quotes or escapes. Any other is JSON."""

    @property
    def is_free(self) -> bool:
        """Whether it may be any text."""
        return self.bare and "enum" not in self.schema


class _Parameters(msgspec.Struct, forbid_unknown_fields=True, rename="camel"):
    type: Literal["object"] = "object"
    properties: dict[str, dict[str, Any]] = {}
    required: set[str] = set()
    additional_properties: bool | None = None


def arguments_of(tool: Tool, pairs: Pairs) -> dict[str, Argument] | None:
    """None unless the tool's schema is just a list of arguments, each of which stands by itself."""
    try:
        schema = msgspec.json.decode(tool.schema, type=dict)
        found = msgspec.convert({key: schema[key] for key in schema.keys() - _NOTES}, _Parameters)
    except (msgspec.DecodeError, RecursionError):
        return None
    keys = found.properties.keys()
    # A schema that lists no argument allows any, unless it says otherwise. One that lists some means those.
    takes_any = not keys if found.additional_properties is None else found.additional_properties
    if takes_any or found.required - keys or '"$ref"' in tool.parameters:
        return None
    if not all(map(_WORD.fullmatch, keys)):
        return None
    return {
        key: Argument(each, key in found.required, _is_bare(each, pairs.after_value))
        for key, each in found.properties.items()
    }


def _is_bare(schema: dict[str, Any], end: str) -> bool:
    if schema.get("type") != "string" or schema.keys() - _NOTES - {"type", "enum"}:
        return False
    choices = schema.get("enum", [""])
    if not isinstance(choices, list) or not choices:
        return False
    return all(isinstance(choice, str) and end[:1] not in choice for choice in choices)


class Translator:
    """Passes an answer's text on until its first call, and gives the rest in the common form at the end."""

    def __init__(self, form: CallForm, request: Request) -> None:
        self._form = form
        self._tools = {tool.name: tool for tool in request.tools}
        self._arguments: dict[str, dict[str, Argument]] = {}
        self._thoughts = Thoughts(request.may_think)
        self._json = RequiredJson(bool(request.schema), form.opening, OPEN)
        self._undecided = ""
        self._calls: list[str] = []
        # The calls end with their closing, or where the answer was cut off before another began.
        begun = (form.between[:end] for end in range(len(form.closing), len(form.between)))
        ends = [rf"{re.escape(form.closing)}\s*", *map(re.escape, begun)]
        self._end = re.compile(rf"(?:{'|'.join(ends)})\Z")

    def feed(self, text: str) -> str:
        thought, text = self._thoughts.split(text)
        return thought + self._feed(text)

    def flush(self) -> str:
        """The rest, once the answer has ended."""
        thought, text = self._thoughts.flush()
        return thought + self._feed(text) + self._translate()

    def _feed(self, text: str) -> str:
        if self._calls:
            self._calls.append(text)
            return ""
        text, openings = self._undecided + text, (self._form.opening, OPEN)
        if self._json.has_begun(text):
            self._undecided = ""
            return text
        if places := [place for opening in openings if (place := text.find(opening)) >= 0]:
            self._calls.append(text[min(places) :])
            return text[: min(places)]
        certain = min(partial_match(text, opening) for opening in openings)
        self._undecided = text[certain:]
        return text[:certain]

    def _translate(self) -> str:
        text, undecided, self._calls, self._undecided = "".join(self._calls), self._undecided, [], ""
        if not text or COMMON.match(text):
            return text or undecided
        form, cursor, calls, done = self._form, _Cursor(text), [], 0
        with suppress(ValueError, RecursionError):
            cursor.expect(form.opening)
            more = True
            while more:
                call = self._call(cursor)
                if not (more := cursor.skip(form.between)):
                    if not self._end.match(text, cursor.place):
                        raise ValueError
                    cursor.expect(form.closing)
                calls.append(format_call(call))
                done = cursor.place
            if not text[done:].strip():
                return "".join(calls)
        # Half a call, as a string that no parser looks into.
        return "".join([*calls, OPEN, json.dumps(text[done:], ensure_ascii=False)])

    def _call(self, cursor: "_Cursor") -> ToolCall:
        name, pairs = cursor.word(), self._form.pairs
        cursor.expect(self._form.after_name)
        if not pairs:
            return ToolCall(name, cursor.json())
        if name not in self._arguments and name in self._tools:
            self._arguments[name] = arguments_of(self._tools[name], pairs) or {}
        members: dict[str, str] = {}
        while cursor.skip(pairs.before_key):
            if not (argument := self._arguments.get(name, {}).get(key := cursor.word())) or key in members:
                raise ValueError
            cursor.expect(pairs.before_text if argument.bare else pairs.before_json)
            value = json.dumps(self._bare(cursor, pairs)) if argument.bare else cursor.json()
            cursor.expect(pairs.after_value)
            members[key] = f'"{key}":{value}'
        return ToolCall(name, f"{{{','.join(members.values())}}}")

    def _bare(self, cursor: "_Cursor", pairs: Pairs) -> str:
        """A text ends at the first closing tag that the form goes on from."""
        follows = "|".join([re.escape(pairs.before_key), re.escape(self._form.between), self._end.pattern])
        text = cursor.until(re.compile(f"{re.escape(pairs.after_value)}(?:{follows})"))
        # After a closing tag, a key's own tag could as well begin the next argument, with other spacing.
        key_tag = pairs.before_key[max(0, pairs.before_key.rfind("<")) :]
        if key_tag in text.partition(pairs.after_value)[2]:
            raise ValueError
        return text


class _Cursor:
    """A place in a text. Its methods raise ValueError if the text goes on otherwise."""

    def __init__(self, text: str) -> None:
        self._text = text
        self.place = 0

    def skip(self, literal: str) -> bool:
        if found := self._text.startswith(literal, self.place):
            self.place += len(literal)
        return found

    def expect(self, literal: str) -> None:
        if not self.skip(literal):
            raise ValueError

    def word(self) -> str:
        if not (word := _WORD.match(self._text, self.place)):
            raise ValueError
        return self._take(word.end())

    def json(self) -> str:
        return self._take(json.JSONDecoder().raw_decode(self._text, self.place)[1])

    def until(self, end: re.Pattern[str]) -> str:
        if not (found := end.search(self._text, self.place)):
            raise ValueError
        return self._take(found.start())

    def _take(self, end: int) -> str:
        start, self.place = self.place, end
        return self._text[start:end]

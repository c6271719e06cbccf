"""A model's own form of tool call, and its translation into the form of `tool_calls`.

The ledger records the form, so hosts, jurors and gateways use the same. It is offered beside the common
form, and the first opening after any thought decides which it has. Calls in an own form end the answer.

Invariants:
- Whatever follows that opening comes out after `OPEN`, so gateways hold it back for jurors.
- Text inside a call's arguments or required JSON never becomes a call, even if the answer is cut off there.
- A form without escapes is never offered or read, since a text in it could spell further arguments and calls.
"""

import json
import re
from contextlib import suppress
from typing import Any

import msgspec

from hearthnet.ledger.records import Model
from hearthnet.models import features
from hearthnet.models.brackets import end_of
from hearthnet.models.mending import mended
from hearthnet.models.request import Request, ToolCall
from hearthnet.models.text import Renderer, Thoughts
from hearthnet.models.tool_calls import COMMON, OPEN, RequiredJson, format_call, partial_match

# Own forms write names without escapes.
_WORD = re.compile(r"[\w.-]+", re.ASCII)


class CallForm(msgspec.Struct, frozen=True):
    """The text around the names and arguments of an answer's calls."""

    opening: str
    after_name: str
    between: str
    closing: str
    pairs: Any = None
    """Set if it writes each argument apart, and texts without escapes. Then only its opening is known."""

    @property
    def feature(self) -> str:
        """The entry in `Model.features` that records it."""
        return features.entry("calls", self)

    @property
    def spellings(self) -> str:
        """Has all the markup that a call can have, even where it spans two parts."""
        parts = self.opening, self.after_name, self.between, self.closing
        return " ".join(first + second for first in parts for second in parts)

    def fits(self, request: Request) -> bool:
        """Whether the request has tools, and each can be called in this form."""
        names = [tool.name for tool in request.tools]
        return bool(names) and not self.pairs and all(map(_WORD.fullmatch, names))


def form_of(model: Model) -> CallForm | None:
    return features.recorded(model, "calls", CallForm)


def form_for(model: Model, request: Request) -> CallForm | None:
    """The own form in which a call of this request's answer must be noticed."""
    return form_of(model) if request.tools or request.must_not_call else None


def renderer_for(model: Model, request: Request) -> Renderer:
    form = form_for(model, request)
    return Renderer(request, model, form.opening if form else "")


class Translator:
    """Passes an answer's text on until its first call, and gives the rest in the common form at the end."""

    def __init__(self, form: CallForm, request: Request) -> None:
        self._form = form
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
        if self._form.pairs:
            raise ValueError
        name = cursor.word()
        cursor.expect(self._form.after_name)
        return ToolCall(name, cursor.json())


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
        json.loads(value := mended(self._take(end_of(self._text, self.place))))
        return value

    def _take(self, end: int) -> str:
        start, self.place = self.place, end
        return self._text[start:end]

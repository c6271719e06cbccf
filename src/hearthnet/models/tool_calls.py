"""A tool call in an answer's text: <tool_call>{"name":"tide","arguments":{"town":"Bergen"}}</tool_call>."""

import re
from typing import Any, AnyStr

import msgspec

from hearthnet.models.mending import mended
from hearthnet.models.numbers import LongNumber, read_number
from hearthnet.models.quotes import DOUBT, unveiled
from hearthnet.models.request import ToolCall

OPEN = "<tool_call>"
CLOSE = "</tool_call>"

# How a call in this form begins, with at most so many blanks. A model's own form may have the same opening.
MAX_GAP = 8
COMMON = re.compile(rf"{OPEN}[ \t\r\n]{{0,{MAX_GAP}}}\{{")

_ESCAPE = re.compile(r"\\.")


class _Body(msgspec.Struct, forbid_unknown_fields=True):
    """Any other field could be arguments under a wrong name."""

    name: str
    arguments: dict[str, Any] = {}


def format_call(call: ToolCall) -> str:
    return f'{OPEN}{{"name":{msgspec.json.encode(call.name).decode()},"arguments":{call.arguments}}}{CLOSE}'


def is_filler(text: str) -> bool:
    """Whether text after a required call only parts it from the next, or only begins to open one."""
    return OPEN.startswith(text.lstrip("\n"))


class RequiredJson:
    """Tells required JSON from the call that may stand in its place.

    Only the start of the answer, after any thought, can tell: the JSON's strings may quote any opening.
    """

    def __init__(self, required: bool, *openings: str) -> None:
        self._openings = openings
        self._begun = None if required else False

    def has_begun(self, text: str) -> bool:
        """`text` is the next piece, after whatever was kept back as the possible start of an opening."""
        if self._begun is None:
            if (text := text.lstrip()).startswith(self._openings):
                self._begun = False
            elif not any(opening.startswith(text) for opening in self._openings):
                self._begun = True
        return bool(self._begun)


class ToolCallParser:
    """Splits an answer into unveiled text and calls as it arrives. What is no well-formed call stays text."""

    def __init__(self, json_required: bool = False) -> None:
        self.calls: list[tuple[ToolCall, str]] = []
        """Each so far, with its body in the order written. Only that shows a repeated key."""
        self.garbled = False
        """Whether a call has ended that could not be read."""
        self._json = RequiredJson(json_required, OPEN)
        self._undecided = ""
        self._body: list[str] | None = None
        self._quotes = self._counted = 0
        """The unescaped quotes in the first `_counted` pieces of the body."""

    @property
    def in_call(self) -> bool:
        return self._body is not None

    def feed(self, text: str) -> list[str | ToolCall]:
        """The parts that are now certain, in order. No text part is empty."""
        parts: list[str | ToolCall] = []
        text = self._undecided + text
        if self._json.has_begun(text):
            self._undecided = ""
            return [text] if (text := unveiled(text)) else []
        start = 0
        while True:
            mark = OPEN if self._body is None else CLOSE
            found = text.find(mark, start)
            end = found if found >= 0 else max(start, partial_match(text, mark))
            if self._body is not None:
                self._body.append(text[start:end])
            elif said := unveiled(text[start:end]):
                parts.append(said)
            if found < 0:
                self._undecided = text[end:]
                return parts
            start = found + len(mark)
            if self._body is None:
                self._body = []
                self._quotes = self._counted = 0
            elif self._in_string(self._body):
                self._body.append(CLOSE)
            else:
                parts.append(self._close("".join(self._body)))
                self._body = None

    def flush(self, cut: bool = False) -> str:
        """What is left when the answer ends, as text. If the answer was `cut`, half a call is left out."""
        rest = self._undecided if self._body is None else "".join([OPEN, *self._body, self._undecided])
        self._undecided, self._body = "", None
        return "" if cut and rest != "<" else unveiled(rest)

    def _close(self, written: str) -> str | ToolCall:
        body = unveiled(written)
        if not written.startswith(DOUBT) and (call := _parse(body) or _parse(body := mended(body))):
            self.calls.append((call, body))
            return call
        self.garbled = True
        return OPEN + unveiled(written) + CLOSE

    def _in_string(self, body: list[str]) -> bool:
        self._quotes += _ESCAPE.sub("", "".join(body[self._counted :])).count('"')
        self._counted = len(body)
        return self._quotes % 2 == 1


def _parse(text: str) -> ToolCall | None:
    try:
        body = msgspec.json.Decoder(_Body, float_hook=_number).decode(text)
        return ToolCall(body.name, msgspec.json.encode(body.arguments).decode())
    except (msgspec.DecodeError, RecursionError):
        return None


def _number(text: str) -> float | msgspec.Raw:
    return msgspec.Raw(text) if isinstance(number := read_number(text), LongNumber) else number


def partial_match(data: AnyStr, mark: AnyStr) -> int:
    """Where the longest tail of `data` begins that more text could complete to `mark`."""
    place = data.find(mark[:1], max(0, len(data) - len(mark) + 1))
    while place >= 0 and not mark.startswith(data[place:]):
        place = data.find(mark[:1], place + 1)
    return len(data) if place < 0 else place

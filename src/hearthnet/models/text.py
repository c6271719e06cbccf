"""An answer's text, from its tokens: its thought, its prose and its calls, and where a stop string ends it.

Invariants:
- Only prose is searched for stop strings. So none cuts a thought, a call or required JSON, or their tags.
- A thought comes out between <think> and </think>, whatever marks its model has.
- The text, and whether a stop string has ended it, don't depend on how the tokens are grouped.
"""

import codecs
import re
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from hearthnet.ledger.records import Model
from hearthnet.models import features
from hearthnet.models.engine import Token
from hearthnet.models.outline import BYTES_PER_TOKEN
from hearthnet.models.request import Request, texts
from hearthnet.models.tool_calls import CLOSE, COMMON, OPEN, ToolCallParser, partial_match

THINK, END_THINK = "<think>", "</think>"
RESPONSE, END_RESPONSE = "<response>", "</response>"
# What may stand before a thought, as a pattern. Some templates begin each turn with a new line.
BEFORE_THOUGHT = r"[ \t\r\n]{0,8}"
# The entry in `Model.features` of a model whose template asks for those response tags.
WRAPS = "response_tags"
# Granite 3.3 does. Its descriptions from before 0.6 can't change, and are known by their vocabulary.
_GRANITE = "vocabulary:629572a2f4bcffe6ea2a474027ae0579c18f98cdecd65b45502aef20917dd785"

_BEFORE_THOUGHT = re.compile(BEFORE_THOUGHT)
_LAST_TAG = re.compile(rf"{END_RESPONSE}{BEFORE_THOUGHT}\Z")
_INDENT = re.compile(r"[ \t\r]{0,8}")
_BLANK_LINES = re.compile(rf"(?:{_INDENT.pattern}\n)*")


class Marks(NamedTuple):
    """What a model writes around its thought."""

    opening: str
    closing: str

    @property
    def feature(self) -> str:
        return features.entry("thoughts", self)


COMMON_MARKS = Marks(THINK, END_THINK)


def marks_of(model: Model) -> Marks:
    marks = features.recorded(model, "thoughts", Marks)
    return marks if marks and all(marks) else COMMON_MARKS


def thinks(model: Model) -> bool:
    return bool(features.recorded(model, "thoughts", Marks)) or wraps_answers(model)


def wraps_answers(model: Model) -> bool:
    return WRAPS in model.features or _GRANITE in model.features


class Renderer:
    """Turns an answer's tokens into text: whole characters only, and nothing from a stop string on."""

    def __init__(
        self, request: Request, own_opening: str = "", wraps: bool = False, marks: Marks = COMMON_MARKS
    ) -> None:
        """`own_opening` begins a call in the model's own form, if the answer may use one.

        `wraps` says that the model puts its answer between response tags when it is told to think.
        """
        self.stops = () if request.structured else request.stop
        """The stop strings that can end this answer."""
        self.stop = ""
        """The one that has, if any."""
        self._decoder = codecs.getincrementaldecoder("utf-8")("replace")
        self._own_marks = _OwnMarks(marks) if marks != COMMON_MARKS and request.may_think else None
        self._thoughts = Thoughts(request.may_think)
        self._wrapper = _Wrapper() if wraps and request.thinking and request.may_think else None
        self._calls = _Calls(own_opening) if request.tools else None
        self._withheld = ""

    def feed(self, tokens: Iterable[Token]) -> str:
        """The text that is now certain to be part of the answer."""
        return self._render(b"".join([token.text for token in tokens]), last=False)

    def flush(self) -> str:
        """The rest, once the answer has ended."""
        return self._render(b"", last=True)

    def _render(self, data: bytes, last: bool) -> str:
        text = self._decoder.decode(data, last)
        if self._own_marks:
            text = self._own_marks.translate(text, last)
        if self._wrapper:
            text = self._wrapper.strip(text, last)
        if not self.stops:
            return text
        pieces = []
        for piece, is_prose in self._sections(text, last):
            if self.stop:
                break
            text, self._withheld = self._withheld + piece, ""
            pieces.append(self._until_stop(text) if is_prose else text)
        if last:
            pieces.append(self._withheld)
            self._withheld = ""
        return "".join(pieces)

    def _sections(self, text: str, last: bool) -> Iterator[tuple[str, bool]]:
        thought, text = self._thoughts.split(text, last)
        if thought:
            yield thought, False
        yield from self._calls.split(text, last) if self._calls else [(text, True)]

    def _until_stop(self, text: str) -> str:
        if found := [(place, stop) for stop in self.stops if (place := text.find(stop)) >= 0]:
            place, self.stop = min(found)
            return text[:place]
        certain = min(partial_match(text, stop) for stop in self.stops)
        self._withheld = text[certain:]
        return text[:certain]


class _OwnMarks:
    """Puts the common tags in place of a model's own marks, so that all that follows knows only those."""

    def __init__(self, marks: Marks) -> None:
        self._thoughts = Thoughts(marks=marks)
        self._undecided = ""

    def translate(self, text: str, last: bool) -> str:
        """The text that is now certain."""
        thoughts = self._thoughts
        had_begun, was_open = thoughts.begun, thoughts.open
        thought, text = thoughts.feed(text)
        more_thought, more_text = thoughts.flush() if last else ("", "")
        thought = self._undecided + thought + more_thought
        certain = partial_match(thought, END_THINK) if thoughts.open and not last else len(thought)
        self._undecided = thought[certain:]
        # To this model the common tag is only text, so it must not end the thought.
        thought = thought[:certain].replace(END_THINK, "</ think>")
        opens = thoughts.begun and not had_begun
        closes = (opens or was_open) and not thoughts.open
        return THINK * opens + thought + END_THINK * closes + text + more_text


class _Wrapper:
    """Takes out the response tag that opens an answer after any thought, and then the one that ends it."""

    def __init__(self) -> None:
        self._thoughts = Thoughts()
        self._opened: bool | None = None
        self._undecided = ""

    def strip(self, text: str, last: bool) -> str:
        """The text that is now certain. A tag that the answer's limit has cut short is left out too."""
        thought, text = self._thoughts.split(text, last)
        text, self._undecided = self._undecided + text, ""
        if self._opened is None:
            begun = _BEFORE_THOUGHT.sub("", text, count=1)
            if RESPONSE.startswith(begun) and not (last and begun == "<"):
                self._undecided = text
                return thought
            self._opened = begun.startswith(RESPONSE)
            text = begun.removeprefix(RESPONSE) if self._opened else text
        if self._opened:
            certain = tag.start() if (tag := _LAST_TAG.search(text)) else partial_match(text, END_RESPONSE)
            text, self._undecided = text[:certain], text[certain:]
        return thought + text


class _Calls:
    """Tells the prose of an answer from its tool calls. Calls in a model's own form run to the end."""

    def __init__(self, own_opening: str) -> None:
        self._own = bool(own_opening)
        self._openings = OPEN, own_opening or OPEN
        self._undecided = ""
        self._parser = ToolCallParser()
        self._head = ""
        """The start of the call that is being read, if one is."""

    def split(self, text: str, last: bool) -> Iterator[tuple[str, bool]]:
        """The pieces that are now certain, each with whether it is prose."""
        text, self._undecided, start = self._undecided + text, "", 0
        opening = re.compile("|".join(map(re.escape, self._openings)))
        while start < len(text):
            if not self._head:
                if not (found := opening.search(text, start)):
                    end = len(text) if last else min(partial_match(text, each) for each in self._openings)
                    self._undecided = text[max(start, end) :]
                    yield text[start:end], True
                    return
                yield text[start : found.start()], True
                start = found.start()
            mark = CLOSE if start else ">"  # The last text may have ended inside the closing tag.
            end = place + len(mark) if (place := text.find(mark, start)) >= 0 else len(text)
            piece, start = text[start:end], end
            self._read(piece)
            yield piece, False

    def _read(self, piece: str) -> None:
        self._head = (self._head + piece)[: len(OPEN) + 2]
        self._parser.feed(piece)
        if not self._parser.in_call and (not self._own or COMMON.match(self._head)):
            self._head = ""


class Thoughts:
    """Splits from an answer's text the thoughts that it begins with, between these marks."""

    def __init__(self, expected: bool = True, marks: Marks = COMMON_MARKS) -> None:
        self.begun = self.open = False
        self._marks = marks
        self._expected = expected
        self._undecided = ""
        self._just_closed = False

    def feed(self, text: str) -> tuple[str, str]:
        """The thoughts and the text that are now certain."""
        if not (self._expected or self.open or self._just_closed):
            return "", text
        thought, text, self._undecided = "", self._undecided + text, ""
        opening, closing = self._marks
        if self._expected:
            start = _BEFORE_THOUGHT.sub("", text, count=1)
            self.begun = self.open = start.startswith(opening)
            self._expected = not self.begun and opening.startswith(start)
            if self.begun:
                text = start.removeprefix(opening)
            elif self._expected:
                self._undecided, text = text, ""
        if self.open:
            thought, closed, text = text.partition(closing)
            if closed:
                self.open, self._just_closed = False, True
            else:
                certain = partial_match(thought, closing)
                thought, self._undecided = thought[:certain], thought[certain:]
        if self._just_closed:
            text = _BLANK_LINES.sub("", text, count=1)
            if _INDENT.fullmatch(text):  # Its line may yet prove blank.
                self._undecided, text = text, ""
            self._just_closed = not text
        return thought, text

    def split(self, text: str, last: bool = False) -> tuple[str, str]:
        """As `feed`, but the thoughts keep their tags and the space around them, so that nothing is lost."""
        whole, (_, text) = self._undecided + text, self.feed(text)
        thought = whole[: len(whole) - len(text) - len(self._undecided)]
        more_thought, more_text = self.flush() if last else ("", "")
        return thought + more_thought, text + more_text

    def flush(self) -> tuple[str, str]:
        rest, self._undecided = self._undecided, ""
        return (rest, "") if self.open else ("", rest)


def text_start(model: Model, request: Request, written: str, text: str) -> int:
    """Where an answer's text begins in all that its model wrote. `text` is a start of it that isn't blank."""
    rest = Thoughts(request.may_think, marks_of(model)).split(written, last=True)[1]
    if wraps_answers(model) and request.thinking and request.may_think:
        bare = _BEFORE_THOUGHT.sub("", rest, count=1)
        rest = bare.removeprefix(RESPONSE) if bare.startswith(RESPONSE) else rest
    dropped = len(rest) - len(rest.lstrip()) - len(text) + len(text.lstrip()) if text.strip() else 0
    return len(written) - len(rest) + max(0, dropped)


def estimate_tokens(request: Request) -> int:
    """Roughly how many tokens the prompt has, on any model."""
    size = sum(len(text) if text.isascii() else len(text.encode()) for text in texts(request))
    return size // BYTES_PER_TOKEN + 2 * len(request.messages) + 8 * len(request.tools) + 1

"""An answer's text, from its tokens: its thought, its prose and its calls, and where a stop string ends it.

Invariants:
- Only prose is searched for stop strings. So none cuts a thought, a call or required JSON, or their tags.
- A thought comes out between <think> and </think>, whatever marks its model has.
- A mark that is only quoted comes out veiled, as `quotes` says. Required JSON comes out mended.
- The text, and whether a stop string has ended it, don't depend on how the tokens are grouped.
"""

import codecs
import re
from collections.abc import Iterable, Iterator
from itertools import filterfalse
from typing import NamedTuple

from hearthnet.ledger.records import Model
from hearthnet.models import features
from hearthnet.models.engine import Token
from hearthnet.models.mending import Mender
from hearthnet.models.outline import BYTES_PER_TOKEN
from hearthnet.models.quotes import SIGN, WHOLE, Quotes, unveiled
from hearthnet.models.request import Request, texts
from hearthnet.models.tool_calls import CLOSE, COMMON, MAX_GAP, OPEN, ToolCallParser, partial_match

THINK, END_THINK = "<think>", "</think>"
RESPONSE, END_RESPONSE = "<response>", "</response>"
# What may stand before a thought, as a pattern. Some templates begin each turn with a new line.
BEFORE_THOUGHT = r"[ \t\r\n]{0,8}"
# The entry in `Model.features` of a model whose template asks for those response tags.
WRAPS = "response_tags"
# Granite 3.3 does. Its descriptions from before 0.6 can't change, and are known by their vocabulary.
_GRANITE = "vocabulary:629572a2f4bcffe6ea2a474027ae0579c18f98cdecd65b45502aef20917dd785"
# So is SmolLM3, whose descriptions from before 0.8 lack its tokens for marks.
_SMOLLM3 = "vocabulary:a332f8098d7c0f7dd42a26d1f9c17aeb62e6146c4e96c2048e7dc92d80c46610"
_LONGEST_OPENING = 128

_BEFORE_THOUGHT = re.compile(BEFORE_THOUGHT)
# A closing tag that ends its line or, so far, the text.
_RESPONSE_TAG = re.compile(rf"{RESPONSE}|{END_RESPONSE}(?:(?P<last>{BEFORE_THOUGHT}\Z)|(?=(?P<line>\r?\n))|)")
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


def mark_tokens(model: Model) -> tuple[str, ...]:
    """The tokens of its vocabulary that begin a mark of a thought or a call, as far as its record says."""
    if _SMOLLM3 in model.features:
        return THINK, END_THINK, OPEN
    return features.recorded(model, "tokens", tuple[str, ...]) or ()


def thinks(model: Model) -> bool:
    return bool(features.recorded(model, "thoughts", Marks)) or wraps_answers(model)


def wraps_answers(model: Model) -> bool:
    return WRAPS in model.features or _GRANITE in model.features


class Renderer:
    """Turns an answer's tokens into text: whole characters only, and nothing from a stop string on."""

    def __init__(self, request: Request, model: Model | None = None, own_opening: str = "") -> None:
        """`own_opening` begins a call in the model's own form, if the answer may have one."""
        marks, wraps = (marks_of(model), wraps_answers(model)) if model else (COMMON_MARKS, False)
        self.stops = () if request.structured else request.stop
        """The stop strings that can end this answer."""
        self.stop = ""
        """The one that has, if any."""
        self._decoder = codecs.getincrementaldecoder("utf-8")("replace")
        self._own_marks = _OwnMarks(marks) if marks != COMMON_MARKS and request.may_think else None
        # An own opening that begins as the common one is quoted or meant with it.
        openings = [OPEN, *[own_opening] * (own_opening[: len(OPEN)] not in ("", OPEN))]
        self.quotes = Quotes(
            request,
            mark_tokens(model) if model else (),
            marks if request.may_think else (),
            openings if request.tools or request.must_not_call else (),
            [each for each in COMMON_MARKS if each not in marks] if self._own_marks else (),
            bool(request.thinking or (model and features.recorded(model, "thoughts", Marks))),
        )
        self._thoughts = Thoughts(request.may_think)
        self._wrapper = _Wrapper() if wraps and request.thinking and request.may_think else None
        self._mender = Mender() if request.schema else None
        self._openings, self._head = tuple(openings) * bool(request.tools), ""
        self._calls = _Calls(own_opening) if request.tools else None
        self._withheld = ""

    @property
    def in_character(self) -> bool:
        """Whether the last token ended inside one."""
        return bool(self._decoder.getstate()[0])

    def feed(self, tokens: Iterable[Token]) -> str:
        """The text that is now certain to be part of the answer."""
        return self._render(self.veiled(tokens), last=False)

    def flush(self) -> str:
        """The rest, once the answer has ended."""
        return self._render(self.veiled((), last=True), last=True)

    def veiled(self, tokens: Iterable[Token], last: bool = False) -> str:
        """The first step of rendering: all that the model wrote, with its quoted marks veiled."""
        pieces, tags, decode = [token.text for token in tokens], self.quotes.tags, self._decode
        if tags.isdisjoint(pieces):
            return self.quotes.feed(decode(b"".join(pieces), last), last)
        text = "".join(decode(each) + WHOLE * (each in tags) for each in pieces)
        return self.quotes.feed(text + decode(b"", last), last)

    def _decode(self, data: bytes, last: bool = False) -> str:
        text = self._decoder.decode(data, last)
        return text if text.isascii() else SIGN.sub("\ufffd", text)

    def _render(self, text: str, last: bool) -> str:
        if self._own_marks:
            text = self._own_marks.translate(text, last)
        if self._wrapper:
            text = self._wrapper.strip(text, last)
        if self._mender:
            thought, text = self._thoughts.split(text, last)
            # A call may stand in the JSON's place. Its name is no JSON, so its own reader mends it.
            self._head = (self._head + text).lstrip()[:_LONGEST_OPENING]
            return thought + (
                text if self._head.startswith(self._openings) else self._mender.feed(text, last)
            )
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
        said = unveiled(text)
        if found := [(place, stop) for stop in self.stops if (place := said.find(stop)) >= 0]:
            certain, self.stop = min(found)
        else:
            certain = min(partial_match(said, stop) for stop in self.stops)
        for sign in SIGN.finditer(text):
            certain += sign.start() <= certain
        self._withheld = "" if found else text[certain:]
        return text[:certain]


class _OwnMarks:
    """Puts the common tags in place of a model's own marks, so that all that follows knows only those."""

    def __init__(self, marks: Marks) -> None:
        self._thoughts = Thoughts(marks=marks)

    def translate(self, text: str, last: bool) -> str:
        """The text that is now certain."""
        thoughts = self._thoughts
        had_begun, was_open = thoughts.begun, thoughts.open
        thought, text = thoughts.feed(text)
        more_thought, more_text = thoughts.flush() if last else ("", "")
        opens = thoughts.begun and not had_begun
        closes = (opens or was_open) and not thoughts.open
        return THINK * opens + thought + more_thought + END_THINK * closes + text + more_text


class _Wrapper:
    """Takes out the response tag that opens an answer after any thought, and then the one that closes it."""

    def __init__(self) -> None:
        self._thoughts = Thoughts()
        self._open: int | None = None
        """How many tags are open. Any but the first are the answer's own, as in XML."""
        self._undecided = ""

    def strip(self, text: str, last: bool) -> str:
        """The text that is now certain. A tag that the answer's limit has cut short is left out too."""
        thought, text = self._thoughts.split(text, last)
        text, self._undecided = self._undecided + text, ""
        if self._open is None:
            begun = _BEFORE_THOUGHT.sub("", text, count=1)
            if RESPONSE.startswith(begun) and not (last and begun == "<"):
                self._undecided = text
                return thought
            self._open = int(begun.startswith(RESPONSE))
            text = begun.removeprefix(RESPONSE) if self._open else text
        for tag in _RESPONSE_TAG.finditer(text):
            if not self._open:
                break
            if tag["last"] is not None:
                self._undecided = text[tag.start() :]
                return thought + text[: tag.start()]
            if self._open == 1 and tag["line"]:
                self._open, text = 0, text[: tag.start()] + text[tag.end() :]
            else:
                self._open = max(1, self._open + (1 if tag[0] == RESPONSE else -1))
        if self._open:
            certain = partial_match(text, END_RESPONSE)
            certain = certain if last else min(certain, partial_match(text, RESPONSE))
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
        self._head = (self._head + piece)[: len(OPEN) + MAX_GAP + 1]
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


def text_start(model: Model, request: Request, tokens: Iterable[Token], text: str) -> int:
    """Where an answer's text begins in all that its model wrote. `text` is a start of it that isn't blank."""
    written = Renderer(request, model).veiled(tokens, last=True)
    rest = unveiled(Thoughts(request.may_think, marks_of(model)).split(written, last=True)[1])
    if wraps_answers(model) and request.thinking and request.may_think:
        bare = _BEFORE_THOUGHT.sub("", rest, count=1)
        rest = bare.removeprefix(RESPONSE) if bare.startswith(RESPONSE) else rest
    dropped = len(rest) - len(rest.lstrip()) - len(text) + len(text.lstrip()) if text.strip() else 0
    return len(unveiled(written)) - len(rest) + max(0, dropped)


def estimate_tokens(request: Request) -> int:
    """Roughly how many tokens the prompt has, on any model."""
    wide = filterfalse(str.isascii, found := texts(request))
    size = sum(map(len, found)) + sum(len(text.encode()) - len(text) for text in wide)
    return size // BYTES_PER_TOKEN + 2 * len(request.messages) + 8 * len(request.tools) + 1

"""Lets plain Markdown without links through, and keeps back all from the first thing that may be more.

A tool call that an agent runs, an image that a chat page loads, or a link that an app previews would tell a
host's accomplice the user's address. So such text waits until jurors have passed it.

Invariants:
- All that `feed` returned, followed by `release`, is exactly the text that was fed.
- No text that `feed` returned contains a trigger, however the answer was cut into pieces.
- Every trigger is short, so each piece is searched with a fixed amount of context, in linear time.

Nothing here parses Markdown or HTML. Renderers disagree on where code blocks and tags end, and a host
would aim for the gap. So a trigger counts wherever it stands, even in code.
"""

import re
from copy import copy
from typing import Self

from hearthnet.models.request import Request
from hearthnet.models.text import END_THINK, THINK
from hearthnet.models.tool_calls import OPEN, partial_match

_FLAGS = re.ASCII | re.IGNORECASE | re.VERBOSE

_FENCE = r"(?: ```(?!`) | ~~~(?!~) | :::(?!:) )"
_LABEL = r"[ \t]{0,4} [\w+\#.-]{0,24} [ \t]{0,4} \r?"
_LINE_BREAKS = ("<br>", "<br/>", "<br />")
_INVISIBLE = r"[\xad\u200b-\u200f\u2060-\u2064\ufeff]"
# A command of TeX, or a character's name, that has yet to end.
_BEGUN = r"\\[a-z]{0,16} | &[a-z]{0,5}"
# With these a formula sets styles, loads something, or makes new commands, in MathJax or KaTeX.
_TEX = r"""
    (?: style | bbox | f?colorbox | unicode | mmltoken | href | url | includegraphics | require | setoptions
      | [gex]?def | let | definecolor | (?:re)?new(?:command|environment) ) (?![a-z])
    | (?:declare|html)[a-z]
"""
_DIAGRAM = "mermaid"
_ACTIVE_LABEL = rf"[ \t]{{0,4}} [\w+\#.-]{{0,24}}? (?: {_DIAGRAM} | www\. )"


def _any_of(*texts: str) -> str:
    return "|".join(map(re.escape, texts))


def _beginnings(*texts: str) -> str:
    return _any_of(*(text[:end] for text in texts for end in range(1, len(text))))


_TRIGGER = rf"""
      !\[  # An image, inline or by reference.
    | :(?: /[/\\] | \\/ ) | (?<=www)\. | (?<=\]) \(  # A link, bare or inline.
    | (?<=www) [\\&] | &(?:colon|sol);  # The same, where links are looked for after Markdown has been read.
    | <[a-z/!?]  # A tag, a tool call among them.
    | \\ (?:{_TEX})
    | &\# | &bsol  # The same, where formulas are looked for after Markdown has been read.
    | (?: [!<] | {_BEGUN} ) {_INVISIBLE}  # Any of the above, once a client has dropped what is invisible.
    | (?: :/? | (?<=[\]w]) ) {_INVISIBLE}
    | {_FENCE} (?: (?! {_LABEL} \n ) | (?= {_ACTIVE_LABEL} ) )  # A diagram can embed images.
    | [\x00-\x08\x0b\x0c\x0e-\x1f\x7f-\x9f] | \r(?!\n)  # Some programs delete these, and join what is left.
    | \\u00[0-7] | [!<]\\[bfru] | (?<=\]) \\[bfru]  # Any of the above, once a client has decoded JSON.
"""
# The end of a piece that the next one may turn into a trigger, or into a tag that is let through.
_UNDECIDED = rf"""
    [!\r] | [!<:]\\ | :/ | `{{1,3}} | ~{{1,3}} | :{{1,3}} | \\u0{{1,2}} | {_BEGUN}
    | {_FENCE} (?! {_ACTIVE_LABEL} ) {_LABEL}
    | {_beginnings(THINK, END_THINK, *_LINE_BREAKS)}
"""
# Extensions read attributes from braces. An operator that follows a space is none.
_OPERATOR = r"[-+*/%&|^<>!=:?]"
_BRACED_TRIGGER = rf"=(?<![ ]=)(?<![ ]{_OPERATOR}=)(?<![ ]{_OPERATOR}{{2}}=) | {_DIAGRAM}"

_TRIGGERS = re.compile(_TRIGGER, _FLAGS)
_BRACED_TRIGGERS = re.compile(_BRACED_TRIGGER, _FLAGS)
_ENDING = re.compile(rf"(?:{_UNDECIDED})\Z", _FLAGS)
_BRACED_ENDING = re.compile(rf"(?:{_UNDECIDED} | {_beginnings(_DIAGRAM)})\Z", _FLAGS)
# What must not stand before a tag that is let through.
_JOINABLE = re.compile(rf"(?: [!<`~\]] | :[:/]? | \\u0{{1,2}} | {_BEGUN} )\Z", _FLAGS)
_LABEL_END = re.compile(r"(?<=\]):")
# The end of a subscript, as in `list[int]:`. A link's label begins its line, and holds no bare bracket.
_SUBSCRIPT = re.compile(r"(?: [\w)\]] \[ [^][\n]{0,32} | \] ) \] \Z", _FLAGS)
_LINE_BREAK = re.compile(_any_of(*_LINE_BREAKS), _FLAGS)
# Text without these neither is nor begins a trigger, until a brace has come.
_NOT_PLAIN = re.compile(
    rf"[!<`~:&\\{{\x00-\x08\x0b-\x1f\x7f-\x9f] | {_INVISIBLE} | (?<=www)\. | (?<=\])[^ ]", _FLAGS
)

# More than the longest trigger.
_CONTEXT = 48
# No other thread runs during a search, so a long text is searched this many characters at a time.
_PIECE = 4096


def _definition(window: str, start: int, end: int) -> re.Match[str] | None:
    """The colon of the first thing that may define a link's address, as in `[label]: address`."""
    for colon in _LABEL_END.finditer(window, start, end):
        before = window[max(0, colon.start() - _CONTEXT) : colon.start()]
        # A backslash can escape a bracket, or in JSON make a line's end of the letter before one.
        if "\\" in before or not _SUBSCRIPT.search(before):
            return colon
    return None


class Holdback:
    def __init__(self, before: str = "") -> None:
        """`before` is text that the answer goes on from. If that has a trigger, all of the answer waits."""
        self.holding = False
        """Whether a trigger was seen. Everything from there on is kept back."""
        self._kept: list[str] = []
        self._context = ""
        """The end of the text that has been let through."""
        self._blank = True
        """Whether all of that text was white space."""
        self._braced = self._thinking = False
        self._borrowed = 0
        """How much of what is kept came from `before`."""
        for start in range(0, len(before), _PIECE):
            self.feed(before[start : start + _PIECE])
        self._borrowed = sum(map(len, self._kept))

    def copy(self) -> Self:
        twin = copy(self)
        twin._kept = self._kept.copy()
        return twin

    def feed(self, text: str) -> str:
        """The text that may be shown now."""
        if self.holding:
            self._kept.append(text)
            return ""
        start = len(self._context)
        window = "".join([self._context, *self._kept, text])
        cut = self._plain_until(window, start)
        self._kept = [window[cut:]]
        self._context = window[max(0, cut - _CONTEXT) : cut]
        self._blank = self._blank and not window[start:cut].strip()
        return self._own(window[start:cut])

    def release(self) -> str:
        """All that is kept back, unchanged."""
        text = "".join(self._kept)
        self._kept.clear()
        return self._own(text)

    def _own(self, text: str) -> str:
        borrowed = min(self._borrowed, len(text))
        self._borrowed -= borrowed
        return text[borrowed:]

    def _plain_until(self, window: str, start: int) -> int:
        if not (self._braced or _NOT_PLAIN.search(window, start)):
            return len(window)
        brace = start if self._braced else window.find("{", start)
        self._braced = brace >= 0
        endings = _BRACED_ENDING if self._braced else _ENDING
        ending = endings.search(window, max(start, len(window) - _CONTEXT))
        decided = ending.start() if ending else len(window)
        attribute = _BRACED_TRIGGERS.search(window, brace, decided) if self._braced else None
        found = _definition(window, start, attribute.start() if attribute else len(window)) or attribute
        end = min(found.start(), decided) if found else decided
        for trigger in _TRIGGERS.finditer(window, start):
            if trigger.start() >= end:
                break
            if not self._lets_through(window, start, trigger.start()):
                self.holding = True
                return trigger.start()
        self.holding = found is not None
        return end

    def _lets_through(self, window: str, start: int, place: int) -> bool:
        """Line breaks, and the tags of a leading thought, unless stripping them would make a trigger."""
        if self._blank and window.startswith(THINK, place) and not window[start:place].strip():
            self._thinking = True
            return True
        if self._thinking and window.startswith(END_THINK, place):
            self._thinking = False
        elif not _LINE_BREAK.match(window, place):
            return False
        return not _JOINABLE.search(window, max(0, place - _CONTEXT), place)


class CallHoldback(Holdback):
    """For a client that has said that it loads nothing. Only a tool call is a trigger."""

    def _plain_until(self, window: str, start: int) -> int:
        found = window.find(OPEN[:-1], start)  # Even a quoted one, which a client's own parser might run.
        self.holding = found >= 0
        return found if self.holding else max(start, partial_match(window, OPEN))


def holdback_for(request: Request, calls_only: bool) -> Holdback:
    return (CallHoldback if calls_only else Holdback)(
        request.messages[-1].content if request.continues else ""
    )

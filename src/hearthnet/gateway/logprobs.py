"""An answer's tokens with their odds, handed out as its text is.

Invariants:
- A token is handed out only once all of its text has been, or the answer is complete. So whatever holds the
  text holds its logprobs.
- The tokens are those of the answer's text: none of a thought, a tool call, a stop string or the end. They
  stop at the first call.
"""

import codecs
from bisect import bisect_left, bisect_right
from collections.abc import Iterable
from itertools import starmap, takewhile
from operator import eq
from typing import NamedTuple

from hearthnet.ledger.records import Model
from hearthnet.models.engine import Token
from hearthnet.models.request import Request
from hearthnet.models.text import text_start


class Scored(NamedTuple):
    token: Token
    offset: int
    """Where it begins in the answer's text, in characters."""


class Logprobs:
    def __init__(self, request: Request) -> None:
        self.taken: list[Scored] = []
        self._request = request
        self._said = ""
        """The end of the text that has been handed out, which is yet to be found in `_written`."""
        self._found = 0
        """How many characters were found before it."""

    def begin(self, model: Model) -> None:
        """An answer begins. If it starts over, nothing of it has been shown."""
        self._model = model
        self._decoder = codecs.getincrementaldecoder("utf-8")("replace")
        self._written = ""
        self._tokens: list[Token] = []
        self._starts: list[int] = []
        self._ends: list[int] = []
        self._origin: int | None = None
        """Where the text begins in `_written`."""

    def add(self, tokens: Iterable[Token]) -> None:
        pieces, length = [self._written], len(self._written)
        for token in tokens:
            self._tokens.append(token)
            self._starts.append(length)
            pieces.append(self._decoder.decode(token.text))
            length += len(pieces[-1])
            self._ends.append(length + bool(self._decoder.getstate()[0]))  # It may end inside a character.
        self._written = "".join(pieces)

    def take(self, text: str, last: bool = False) -> list[Scored]:
        """The tokens that this next piece of the text completes. The `last` may cut one short."""
        self._said += text
        if last:
            self._written += self._decoder.decode(b"", final=True)
        if self._origin is None and not (self._said.strip() or (last and self._said)):
            return []
        if self._origin is None:
            self._origin = text_start(self._model, self._request, self._tokens, self._said)
        origin, at = self._origin, self._origin + self._found
        pairs = zip(self._said, self._written[at : at + len(self._said)], strict=False)
        agreed = sum(takewhile(bool, starmap(eq, pairs)))
        # Mending, or a tag that was taken out, makes the text differ a little. With no call, all is text.
        if last and agreed < len(self._said) and (self._request.schema or not self._request.tools):
            agreed = len(self._written) - at
        self._said, self._found = self._said[agreed:], self._found + agreed
        first = bisect_right(self._ends, origin) + len(self.taken)
        cut = last and not self._said
        end = bisect_left(self._starts, at + agreed) if cut else self._whole_before(at + agreed)
        new = [Scored(self._tokens[n], max(0, self._starts[n] - origin)) for n in range(first, end)]
        self.taken += new
        return new

    def _whole_before(self, place: int) -> int:
        """A token with no text waits for the next, since it may be the end."""
        return min(bisect_right(self._ends, place), bisect_left(self._starts, place))

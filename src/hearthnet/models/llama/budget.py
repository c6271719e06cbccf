"""Ends a thought that has used its request's budget. It depends on the tokens alone, so jurors agree."""

import codecs

import numpy as np

from hearthnet.models.engine import Token
from hearthnet.models.llama.native import Logits
from hearthnet.models.llama.vocabulary import Vocabulary
from hearthnet.models.text import Thoughts


class ThoughtBudget:
    """The state of one answer."""

    def __init__(self, vocabulary: Vocabulary, tokens: int) -> None:
        self._left = tokens
        self._tag = vocabulary.encode(vocabulary.marks.closing)
        self._written = 0
        """How many of the tag's tokens the answer ends in."""
        self._decoder = codecs.getincrementaldecoder("utf-8")("replace")
        self._thoughts = Thoughts(marks=vocabulary.marks)

    def restrict(self, logits: Logits) -> Logits:
        """The tag waits for the end of a character, and for a grammar to allow it."""
        if self._left > 0 or not self._thoughts.open or self._decoder.getstate()[0]:
            return logits
        id = self._tag[self._written]
        if logits[id] == -np.inf:
            return logits
        forced = np.full_like(logits, -np.inf)
        forced[id] = logits[id]
        return forced

    def advance(self, token: Token) -> None:
        self._left -= 1
        self._written = (self._written + 1) % len(self._tag) if token.id == self._tag[self._written] else 0
        self._thoughts.feed(self._decoder.decode(token.text))

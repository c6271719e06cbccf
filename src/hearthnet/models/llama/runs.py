"""Runs of repeated tokens, with which a requester can make a model magnify rounding.

Any token inside a run can be tipped. After a long one, so can tokens of ordinary text, however much later.
"""

from collections import Counter
from collections.abc import Sequence

from hearthnet.models.llama.embeddings import Embeddings

# A token is inside a run or a short cycle unless over half of this many before it differ.
RECENT_TOKENS = 8
# A stretch is a long run if a few tokens make up most of it, as in a table of figures or repetitive code.
LONG_TOKENS, FEW, LONG_SHARE = 256, 8, 0.75
# So is a shorter one, if its tokens are this alike on average, or if this share of them are close to one.
ALIKE_TOKENS, MEAN_LIKENESS = 128, 0.35
CLOSE_SHARE, CLOSE_LIKENESS = 0.55, 0.6
# Where a script is spelt in bytes, its letters all begin alike. So a letter's tokens count as one.
_LETTER_TOKENS = 3
_STRIDE = 32


class Runs:
    """Follows one context, which may grow. `pieces` is each token's text."""

    def __init__(self, ids: Sequence[int], pieces: Sequence[bytes], embeddings: Embeddings) -> None:
        self._ids, self._pieces, self._embeddings = ids, pieces, embeddings
        self._end = 0
        self._long = False

    def bear_on(self, place: int) -> bool:
        """Whether a run may tip the token at this place. Places are asked about in order."""
        while not self._long and self._end + _STRIDE <= place:
            self._end += _STRIDE
            self._long = (self._end >= ALIKE_TOKENS and self._ends_alike(self._end)) or self._ends_in_few()
        # A run tips a model soonest at the start of a context, before there is a whole stretch.
        if CLOSE_SHARE * ALIKE_TOKENS < place < ALIKE_TOKENS:
            self._long = self._long or self._ends_alike(place)
        return self._long or 2 * len(set(self._ids[max(0, place - RECENT_TOKENS) : place])) <= RECENT_TOKENS

    def _ends_alike(self, end: int) -> bool:
        """A shorter stretch needs as many alike tokens as a whole one."""
        pairs = self._embeddings.likeness(self._ids[max(0, end - ALIKE_TOKENS) : end])
        close = (pairs > CLOSE_LIKENESS).sum(1).max()
        return bool(pairs.sum() > MEAN_LIKENESS * ALIKE_TOKENS**2 or close > CLOSE_SHARE * ALIKE_TOKENS)

    def _ends_in_few(self) -> bool:
        letters: list[tuple[int, ...]] = []
        for id in self._ids[max(0, self._end - LONG_TOKENS) : self._end]:
            if letters and len(letters[-1]) < _LETTER_TOKENS and b"\x80" <= self._pieces[id] < b"\xc0":
                letters[-1] += (id,)
            else:
                letters.append((id,))
        shares = sorted(count * len(letter) for letter, count in Counter(letters).items())
        return sum(shares[-FEW:]) > LONG_SHARE * LONG_TOKENS

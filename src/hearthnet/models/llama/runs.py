"""Runs of repeated tokens, with which a requester can make a model magnify rounding.

Any token inside a run can be tipped. After a long one, so can tokens of ordinary text, however much later.
"""

from collections import Counter
from collections.abc import Sequence

# A token is inside a run or a short cycle unless over half of this many before it differ.
RECENT_TOKENS = 8
# A stretch is a long run if a few tokens make up most of it. These are its lengths, and how few for each.
# Tokens that a model never learnt are all one to it, so a mix of a dozen can be a run. Tables of figures and
# repetitive code can count as one too.
LONG_RUNS, LONG_SHARE = {256: 8, 192: 16}, 0.75
_STRIDE = 32


class Runs:
    """Follows one context, which may grow."""

    def __init__(self, ids: Sequence[int]) -> None:
        self._ids = ids
        self._end = 0
        self._long = False

    def bear_on(self, place: int) -> bool:
        """Whether a run may tip the token at this place. Places are asked about in order."""
        while not self._long and self._end + _STRIDE <= place:
            self._end += _STRIDE
            self._long = any(self._ends_run(*shape) for shape in LONG_RUNS.items())
        return self._long or 2 * len(set(self._ids[max(0, place - RECENT_TOKENS) : place])) <= RECENT_TOKENS

    def _ends_run(self, length: int, few: int) -> bool:
        commonest = Counter(self._ids[max(0, self._end - length) : self._end]).most_common(few)
        return sum(count for _, count in commonest) > LONG_SHARE * length

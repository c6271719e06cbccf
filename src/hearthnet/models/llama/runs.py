"""Runs of repeated tokens, with which a requester can make a model magnify rounding.

Any token inside a run can be tipped. After a long one, so can tokens of ordinary text, however much later.
"""

from collections import Counter
from collections.abc import Sequence

# A token is inside a run or a short cycle unless over half of this many before it differ.
RECENT_TOKENS = 8
# A stretch of this length is a long run if a few tokens make up most of it. Tipping has taken several times
# as many. Prose, code and schemas stay well under the share, and tables of figures may not.
LONG_TOKENS, FEW_TOKENS, LONG_SHARE = 256, 8, 0.75
_STRIDE = LONG_TOKENS // 4


class Runs:
    """Follows one context, which may grow."""

    def __init__(self, ids: Sequence[int]) -> None:
        self._ids = ids
        self._start = 0
        self._long = False

    def bear_on(self, place: int) -> bool:
        """Whether a run may tip the token at this place. Places are asked about in order."""
        while not self._long and self._start + LONG_TOKENS <= place:
            commonest = Counter(self._ids[self._start : self._start + LONG_TOKENS]).most_common(FEW_TOKENS)
            self._long = sum(count for _, count in commonest) > LONG_SHARE * LONG_TOKENS
            self._start += _STRIDE
        return self._long or 2 * len(set(self._ids[max(0, place - RECENT_TOKENS) : place])) <= RECENT_TOKENS

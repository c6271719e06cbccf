"""Tells one client's overload, which is shed, from its batch job, which may wait.

A batch job is a pool of workers, so it keeps the same number of queries open for as long as none is refused.
An overload doesn't. Refusals hide that difference, and so they come in rounds, with a trial after each.

| Phase    | Until                                                          | Then     |
|----------|----------------------------------------------------------------|----------|
| WAITING  | The queue is slow, and has grown                               | SHEDDING |
| SHEDDING | A round is over                                                | TRIAL    |
|          | Queries are served again, or a batch finds the queue empty     | WAITING  |
| TRIAL    | The number open rises or falls                                 | SHEDDING |
|          | It has not for a while                                         | WAITING  |

A refused request that is sent again is never growth, since its worker may have been asleep.
"""

from collections import deque
from collections.abc import Callable, Hashable
from enum import Enum, auto
from math import inf

from cachetools import TTLCache

# A queue is slow once a query has waited this long. That is also the longest wait while it is being shed.
OVERLOAD_WAIT_SECONDS = 5.0
# A slow queue that has grown by fewer queries than this has met a passing hold-up, and is soon worked off.
OVERLOAD_QUERIES = 8
# What waits in a trial is left over if the overload has just ended. So a round takes so many refusals and a
# time that doubles within these bounds, and it ends only while queries come at this share of its mean pace.
ROUND_REFUSALS = 24
ROUND_SECONDS = (10.0, 40.0)
ROUND_PACE = 0.8
# A worker's next query comes this soon after an ending. A light user's seldom do, so it gets no trials.
REPLACE_SECONDS = 1.0
# A trial lasts until this long after its peak. It overlooks a swing of this share, either way.
TRIAL_SECONDS = 15.0
TRIAL_SHARE = 1 / 8
# Answers end many at a time, and a batch job takes a moment to replace them.
DIP_SECONDS = 0.5
# An overload is over when so many queries have been served, and this long has passed, without a refusal.
# Time alone shows little of a light user, who may have asked nothing.
CALM_QUERIES = 2
CALM_SECONDS = 10.0
FORGET_SECONDS = 60.0
# `OVERLOAD_QUERIES` that come within this long, and find none older waiting, are a new batch.
BURST_SECONDS = 1.0
# Refused requests are known for twice the longest Retry-After.
RETURN_SECONDS = 120.0
MAX_REFUSED = 8192


class Phase(Enum):
    WAITING = auto()
    SHEDDING = auto()
    TRIAL = auto()


class Shedding:
    def __init__(self, clock: Callable[[], float]) -> None:
        self.phase = Phase.WAITING
        self._clock = clock
        self._since = self._refused_at = self._ended_at = clock()
        self._low_since = inf
        self._refusals = self._arrivals = 0
        """In this phase."""
        self._served = 0
        """Since the last refusal."""
        self._replaced = 0
        """How many queries in a row were returns, or came just after an ending."""
        self._round_seconds, self._round_over = ROUND_SECONDS[0], False
        self._usual = 0
        """The number open when it was quick or a trial began, plus a pile and returns. More is growth."""
        self._peak = 0
        """The most that were open in this trial."""
        self._latest = deque([-inf] * OVERLOAD_QUERIES, OVERLOAD_QUERIES)
        """When the last few queries came."""
        self._refused = TTLCache[Hashable, int](MAX_REFUSED, RETURN_SECONDS, clock)

    def note_arrival(self, mark: Hashable, open_queries: int, longest_wait: float, pile: int = 0) -> None:
        """`open_queries` counts the new one. `pile` is how many others are open from a pause of ours."""
        if left := self._refused.pop(mark, 0):
            self._usual += self.phase is not Phase.SHEDDING
            if left > 1:
                self._refused[mark] = left - 1
        self._arrivals += 1
        self._latest.append(now := self._clock())
        span = now - self._latest[0]
        self._replaced = self._replaced + 1 if left or now < self._ended_at + REPLACE_SECONDS else 0
        if self._is_over(burst=max(span, longest_wait) < BURST_SECONDS):
            self._round_seconds = ROUND_SECONDS[0]
            self._enter(Phase.WAITING)
        if self.phase is Phase.TRIAL:
            self._try(open_queries, now)
        elif self.phase is Phase.SHEDDING:
            lasted = now - self._since
            keeps_pace = (len(self._latest) - 1) * lasted >= ROUND_PACE * self._arrivals * span
            long_enough = lasted > self._round_seconds and self._refusals >= ROUND_REFUSALS
            self._round_over = long_enough and keeps_pace and self._replaced >= OVERLOAD_QUERIES
        elif longest_wait <= OVERLOAD_WAIT_SECONDS:
            # Each query of a pile can keep one of this queue's waiting, with no overload.
            self._usual = open_queries - 1 + pile
        elif open_queries > self._usual + OVERLOAD_QUERIES:
            self._enter(Phase.SHEDDING)

    def note_refusal(self, mark: Hashable) -> None:
        self._refused[mark] = self._refused.get(mark, 0) + 1
        self._refused_at, self._served = self._clock(), 0
        self._refusals += 1
        self._ended_at = self._clock()

    def note_served(self) -> None:
        """A query got through the queue and has ended, even if it failed or was cancelled."""
        self._served += 1
        self._ended_at = self._clock()

    def sheds(self, open_queries: int) -> bool:
        """Whether to refuse, now, the queries that have waited `OVERLOAD_WAIT_SECONDS`."""
        # Guard: test_a_batch_that_requeues_refused_jobs_recovers_from_a_bump
        if self._round_over:
            self._enter(Phase.TRIAL)
            # The first trial leaves room for all the workers that a batch had before.
            self._usual, self._peak = max(self._usual, open_queries), open_queries
        return self.phase is Phase.SHEDDING

    def _try(self, open_queries: int, now: float) -> None:
        if open_queries > self._peak:
            self._peak, self._since = open_queries, now
        swing = min(OVERLOAD_QUERIES, TRIAL_SHARE * self._peak)
        self._low_since = min(self._low_since, now) if open_queries < self._peak - 2 * swing else inf
        if open_queries > self._usual + swing or now > self._low_since + DIP_SECONDS:
            self._usual, self._round_seconds = 0, min(2 * self._round_seconds, ROUND_SECONDS[1])
            self._enter(Phase.SHEDDING)

    def _is_over(self, burst: bool) -> bool:
        # Guard: test_a_batch_that_follows_an_overload_loses_nothing
        if burst:
            return True
        if self.phase is Phase.TRIAL:
            return self._clock() > self._since + TRIAL_SECONDS
        quiet = self._clock() - max(self._refused_at, self._since)
        return quiet > (CALM_SECONDS if self._served >= CALM_QUERIES else FORGET_SECONDS)

    def _enter(self, phase: Phase) -> None:
        self.phase, self._since, self._round_over = phase, self._clock(), False
        self._low_since = inf
        self._refusals = self._arrivals = 0

"""Whether a flow's queue is shrinking, from the moment that it was last empty.

Oldest first keeps the longest wait least, so a queue that holds its size or grows is served in order. One
that shrinks has room for all that now come. They go first, and the backlog gets the rest.

A backlog keeps hosts and jurors full, though, which slows even those that pass it. So once new queries pass,
the part that joined a slow and still growing queue is stale, and is refused. A burst came while the queue was
new, and a pool of workers doesn't grow, so those lose nothing. Nor does a backlog that is no longer than what
is being served, since one round of answers clears it. Workers that think make a queue dip by chance, so a
fall must be deep or last long.

Light users are served too seldom to see an overload end, and their backlogs add up. So a queue that grows
while it is denied even a light user's share is starved: it waits behind others, and only briefly.
"""

from collections import deque
from heapq import heappop, heappush
from math import inf

from hearthnet.routing.core import LEAST_SHARE

# A queue is slow once it has stood this long.
SLOW_SECONDS = 5.0
# A steady flow's size swings, as answers end together and workers think: by two, and by this long's arrivals.
SWING_QUERIES, SWING_SECONDS = 2, 1.5
# A flow grows or shrinks only if it does so by this much for each query. So nothing is passed without end.
LEAST_SLOPE = 0.125
# A fall of more than so many swings is forgotten, so that the next rise shows soon.
MEMORY_SWINGS = 3
# But not while it goes on by this much for each query. A rise is then a cluster, or answers end in waves.
DRAINING_SLOPE = 0.5
# An overload is over once its queue has drained by so many swings, or by one this long after its peak.
ENDED_SWINGS, ENDED_SECONDS = 2, 10.0
# A peak that comes this soon after growth is of its making.
GROWTH_SECONDS = 15.0
# A slow queue that has grown by fewer than this has met a passing hold-up.
STARVED_QUERIES = 8
# Starvation is remembered this long after a refusal.
STARVED_SECONDS = 60.0
# A worker replaces a refused query within this time, at once or after the wait that it was told.
REPLACED_SECONDS = 1.0


class Trend:
    def __init__(self) -> None:
        self._vacancies = 0.0
        """The places that served queries have left. An arrival that finds none is growth."""
        self.peaked_at = self._grew_at = self._slow_at = self._stale_until = -inf
        self._top, self._peak, self._passed_since = 0.0, 0.0, inf
        self._starved_until = self._expected_at = -inf
        self._growth, self._replaced = 0, False
        """Since it was slow and last had its share. And whether the last arrival replaced a query."""
        self._began, self._joined_at = inf, -inf
        """Its first arrival, and its last that replaced no query."""
        self._retries: list[float] = []
        """A heap of the times at which refused queries were told to return."""
        self._arrivals: deque[float] = deque()
        self._last_two = -inf, -inf
        """Its latest arrivals, however long ago."""

    def note_empty(self, now: float) -> None:
        """A new queue begins, unless it was refusals that emptied this one. Its overload may go on."""
        if now > self._stale_until + SLOW_SECONDS:
            self._slow_at = now + SLOW_SECONDS
            self._top = self._peak = self._vacancies = self._growth = 0

    def note_share(self) -> None:
        self._growth, self._starved_until = 0, -inf

    def note_refusal(self, now: float, retry_after: float) -> None:
        self._expected_at = now
        heappush(self._retries, now + retry_after)
        if now < self._starved_until and not self._replaced:
            self._starved_until = now + STARVED_SECONDS

    def is_starved(self, now: float) -> bool:
        if self._growth >= STARVED_QUERIES:
            self._growth, self._starved_until = 0, now + STARVED_SECONDS
        return now < self._starved_until

    def note_served(self, now: float, open_queries: int, in_service: int) -> None:
        self._vacancies += 1 + LEAST_SLOPE
        # After an overload, the next arrival may be long in coming.
        if in_service >= LEAST_SHARE:
            self._watch_fall(now, open_queries, in_service)

    def note_arrival(self, now: float, open_queries: int, in_service: int, follows: bool) -> None:
        """One that `follows` a served query has a vacancy, though that may have been left in another flow."""
        self._vacancies = max(self._vacancies, follows)
        self._arrivals.append(now)
        self._last_two = self._last_two[1], now
        while self._retries and self._retries[0] <= now:
            self._expected_at = max(self._expected_at, heappop(self._retries))
        self._replaced = now < self._expected_at + REPLACED_SECONDS or self._vacancies >= 1
        self._began = min(self._began, now)
        if not self._replaced:
            self._joined_at = now
        if self._vacancies >= 1:
            self._vacancies = min(self._vacancies - 1, open_queries / 2)
        else:
            self._grew_at = now
            self._growth += now > self._slow_at and not self._replaced
        self._top = max(self._top - DRAINING_SLOPE, open_queries)
        fall = max(MEMORY_SWINGS * self.swing(now), self.drained(open_queries))
        self._peak = min(self._peak - LEAST_SLOPE, open_queries + fall)
        if open_queries >= self._peak:
            self._peak, self.peaked_at = open_queries, now
        self._watch_fall(now, open_queries, in_service)

    def grows(self, now: float) -> bool:
        return now < self._grew_at + SLOW_SECONDS

    def is_steady(self, now: float) -> bool:
        """Whether it came all at once, or has lately only replaced its queries, as a pool of workers does."""
        return self._joined_at < max(self._began + SWING_SECONDS, now - GROWTH_SECONDS)

    def shrinks(self, now: float, open_queries: int) -> bool:
        return open_queries + self.swing(now) < self._peak

    def is_stale(self, arrived: float, joined: float) -> bool:
        """A burst is one however slowly the gateway lets it join the queue."""
        return self._slow_at < arrived and joined < self._stale_until

    def is_overflow(self, arrived: float, joined: float, now: float) -> bool:
        """Whether it joined a slow queue that grew, and new queries still come.

        No query of a burst or a pool of workers does, and a job that has sent all it had is no overload.
        """
        goes_on = now < self._last_two[1] + GROWTH_SECONDS
        return goes_on and self._slow_at < arrived and joined <= self._grew_at

    def drained(self, open_queries: int) -> float:
        """So many new queries may wait and still pass. One that doesn't pass waits for the whole backlog."""
        return self._top - open_queries

    def swing(self, now: float) -> int:
        while self._arrivals and self._arrivals[0] <= now - SWING_SECONDS:
            self._arrivals.popleft()
        return SWING_QUERIES + len(self._arrivals)

    def _watch_fall(self, now: float, open_queries: int, in_service: int) -> None:
        self._passed_since = min(self._passed_since, now) if self.shrinks(now, open_queries) else inf
        grew_while_slow = self._grew_at > max(self._slow_at, self.peaked_at - GROWTH_SECONDS)
        long = open_queries - in_service > in_service
        lasting, (before, last) = now > self.peaked_at + ENDED_SECONDS, self._last_two
        deep = self.drained(open_queries) > (1 if lasting else ENDED_SWINGS) * self.swing(now)
        # A job that has sent all it had keeps no new query waiting.
        goes_on = before > self.peaked_at + SWING_SECONDS and last >= self._passed_since
        sure = (deep and goes_on) or (lasting and before >= self._passed_since)
        # Light users' backlogs add up, and jurors' outlast their cause. So those go at the first sign.
        ended = sure or in_service < LEAST_SHARE
        if long and ended and grew_while_slow and now > self._passed_since + SWING_SECONDS:
            self._stale_until = max(self._passed_since, self._grew_at)

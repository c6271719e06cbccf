"""Gives work that can wait a short stretch of a loop's time, and then lets all else finish.

A client needs several turns of the loop to connect and get a reply. If each turn had a stretch of such work,
or one for each link, it would wait for all of them.
"""

import asyncio
from collections import deque
from collections.abc import Callable

from hearthnet.net.clock import Clock
from hearthnet.net.lag import STRETCH_SECONDS

# From accepting a connection to the last byte of a refusal. An empty turn takes microseconds.
FREE_TURNS = 8
# If other work fills those turns, the next stretch is so many times as long as they took, up to so many usual
# stretches. Otherwise new queries would take the core from the streams of those that are under way.
CATCH_UP, MOST_STRETCHES = 2, 20


class Stretches:
    def __init__(
        self, loop: asyncio.AbstractEventLoop, now: Callable[[], float], clock: Clock | None = None
    ) -> None:
        """A gateway gives its `clock`. Elsewhere each turn of the loop has a stretch."""
        self._loop, self._now, self._clock = loop, now, clock
        self._end: float | None = None
        self._worked_at = 0.0
        self.waiting: deque[Callable[[], bool]] = deque()

    def add(self, step: Callable[[], bool]) -> None:
        """`step` does one piece of work, and says whether more is left. All take turns, a piece at a time."""
        self.waiting.append(step)
        if self._end is None:
            self._begin()
        else:
            self._work(self._end)

    def _begin(self, rested: float = 0.0) -> None:
        """The first piece is done however long it takes."""
        owed = min(CATCH_UP * rested, MOST_STRETCHES * STRETCH_SECONDS)
        self._end = self._now() + max(STRETCH_SECONDS, owed)
        self._loop.call_soon(self._rest, FREE_TURNS if self._clock else 0)
        self._step()
        self._work(self._end)
        self._worked_at = self._now()

    def _work(self, end: float) -> None:
        while self.waiting and self._now() < end:
            self._step()

    def _step(self) -> None:
        step = self.waiting.popleft()
        if step():
            self.waiting.append(step)

    def _rest(self, turns: int) -> None:
        if not self.waiting:
            self._end = None
        elif turns:
            self._loop.call_soon(self._rest, turns - 1)
        else:
            catches_up = self._clock and not self._clock.deadline_near
            self._begin(self._now() - self._worked_at if catches_up else 0.0)

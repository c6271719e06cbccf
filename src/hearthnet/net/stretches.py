"""Gives work that can wait a short stretch of a loop's time, and then lets all else finish.

A client needs several turns of the loop to connect and get a reply. If each turn had a stretch of such work,
or one for each link, it would wait for all of them.
"""

import asyncio
from collections.abc import Callable

from hearthnet.net.lag import STRETCH_SECONDS

# From accepting a connection to the last byte of a refusal. An empty turn takes microseconds.
FREE_TURNS = 8


class Stretches:
    def __init__(self, loop: asyncio.AbstractEventLoop, now: Callable[[], float]) -> None:
        self._loop, self._now = loop, now
        self._end: float | None = None
        self._waiting: list[Callable[[], object]] = []

    def has_time(self) -> bool:
        """Whether another piece of work may be done now. The first of a stretch always may."""
        if self._end is not None:
            return not self._waiting and self._now() < self._end
        self._end = self._now() + STRETCH_SECONDS
        self._loop.call_soon(self._rest, FREE_TURNS)
        return True

    def wait(self, work: Callable[[], object]) -> None:
        """For work that was told that there is no time. The oldest goes first."""
        self._waiting.append(work)

    def _rest(self, turns: int) -> None:
        if turns and self._waiting:
            self._loop.call_soon(self._rest, turns - 1)
            return
        for work in self._waiting:
            self._loop.call_soon(work)
        self._waiting, self._end = [], None

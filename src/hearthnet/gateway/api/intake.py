"""Lets a burst of requests in a stretch at a time, and refuses unparsed those that it is too slow to reach.

Making a query and ending it cost several times what a refusal does. A burst that is taken whole, in one turn
of the loop, can so use up its own deadlines, and holds up those of the queries before it.
Programs take turns, as far as their headers tell them apart.
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from itertools import chain, islice, zip_longest
from math import frexp, inf

# How long one turn of the loop goes on letting requests in.
STRETCH_SECONDS = 0.02
# The head of the line, which is never refused: about as many as one stretch takes on an idle core.
HEAD = 48
# A request waits behind those for this share of its deadline, less these seconds. The rest is for refusing
# all who waited, which takes most of a second for a thousand on a crowded core, and for serving the others.
PATIENCE, RESERVE_SECONDS = 0.6, 0.5


class Unreached(Exception):
    pass


class Intake:
    def __init__(self, now: Callable[[], float], woke: Callable[[], float]) -> None:
        """`woke` gives the end of the gateway's last pause."""
        self._now, self._woke = now, woke
        self._lines: dict[tuple[str, int], dict[asyncio.Event, None]] = {}
        """By sender and order of magnitude of the deadline. The one that was served last comes last."""
        self._waiting = 0
        self._stretch_end = inf
        self._next: asyncio.Handle | None = None

    async def turn(self, sender: str, arrived: float, deadline: float | None) -> None:
        """Wait until the request may be parsed. Raises Unreached."""
        if self._waiting or self._now() > self._stretch_end:
            await self._wait(sender, arrived, deadline)
        self._stretch_end = min(self._stretch_end, self._now() + STRETCH_SECONDS)
        self._next = self._next or asyncio.get_running_loop().call_soon(self._end_stretch)

    async def _wait(self, sender: str, arrived: float, deadline: float | None) -> None:
        key, called = (sender, frexp(deadline or 0)[1]), asyncio.Event()
        line = self._lines.setdefault(key, {})
        line[called] = None
        self._waiting += 1
        try:
            if deadline and self._waiting > HEAD:
                await self._reach_head(called, arrived, arrived + deadline)
            await called.wait()
            while self._now() > self._stretch_end:
                called.clear()
                await called.wait()
            self._lines[key] = self._lines.pop(key)
        finally:
            self._waiting -= 1
            del line[called]
            if not line:
                del self._lines[key]

    async def _reach_head(self, called: asyncio.Event, arrived: float, due: float) -> None:
        while True:
            since = max(arrived, self._woke())  # A pause is no sign of overload.
            left = since + PATIENCE * (due - since) - RESERVE_SECONDS - self._now()
            if left <= 0:
                raise Unreached
            with suppress(TimeoutError):
                async with asyncio.timeout(left):
                    await called.wait()
                return

    def _end_stretch(self) -> None:
        """Call the head for the next one, a request from each line in turn."""
        self._stretch_end = inf
        rows = zip_longest(*islice(self._lines.values(), HEAD))
        for called in islice(filter(None, chain.from_iterable(rows)), HEAD):
            called.set()
        self._next = asyncio.get_running_loop().call_soon(self._end_stretch) if self._waiting else None

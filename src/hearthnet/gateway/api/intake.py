"""Lets a burst of requests in a stretch at a time, and refuses unparsed those that it is too slow to reach.

Making a query and ending it cost several times what a refusal does. A burst that is taken whole, in one turn
of the loop, can so use up its own deadlines, and holds up those of the queries before it.
Programs take turns, as far as a glance can tell them apart. A request of many queries stays first in its
line until all are made, since a part of them is of no use.
"""

import asyncio
from collections import OrderedDict
from collections.abc import Callable
from contextlib import suppress
from itertools import chain, islice, zip_longest
from math import frexp, inf

# How long one turn of the loop goes on letting requests in.
STRETCH_SECONDS = 0.02
# The head of the line: about as many queries as one stretch makes on an idle core.
HEAD = 48
# A request waits behind those for this share of its deadline, less these seconds. The rest is for refusing
# all who waited, which takes most of a second for a thousand on a crowded core, and for serving the others.
# In the head it waits for the whole share.
PATIENCE, RESERVE_SECONDS = 0.6, 0.5


class Unreached(Exception):
    pass


class Intake:
    def __init__(self, now: Callable[[], float], woke: Callable[[], float]) -> None:
        """`woke` gives the end of the gateway's last pause."""
        self._now, self._woke = now, woke
        self._lines: dict[tuple[str, int], OrderedDict[asyncio.Event, None]] = {}
        """By sender and order of magnitude of the deadline. The one that was served last comes last."""
        self._waiting = 0
        self._stretch_end = inf
        self._next: asyncio.Handle | None = None

    async def turn(self, sender: str, arrived: float, deadline: float | None, made: int = 0) -> None:
        """Wait until the request may be parsed, or add a query to those it has `made`. Raises Unreached."""
        if made and made % HEAD == 0:
            self._stretch(-inf)  # Their refusals come only in the loop's next turn.
        if (self._waiting and not made) or self._now() > self._stretch_end:
            await self._wait(sender, arrived, deadline, first=made > 0)
        self._stretch(self._now() + STRETCH_SECONDS)

    def _stretch(self, until: float) -> None:
        self._stretch_end = min(self._stretch_end, until)
        self._next = self._next or asyncio.get_running_loop().call_soon(self._end_stretch)

    async def _wait(self, sender: str, arrived: float, deadline: float | None, first: bool) -> None:
        key, called = (sender, frexp(deadline or 0)[1]), asyncio.Event()
        line = self._lines.setdefault(key, OrderedDict())
        line[called] = None
        line.move_to_end(called, last=not first)
        self._waiting += 1
        try:
            reserve = RESERVE_SECONDS if self._waiting > HEAD and not first else 0
            await self._await_call(called, arrived, deadline, reserve)
            while self._now() > self._stretch_end:
                called.clear()
                await self._await_call(called, arrived, deadline, 0)
            self._lines[key] = self._lines.pop(key)
        finally:
            self._waiting -= 1
            del line[called]
            if not line:
                del self._lines[key]

    async def _await_call(
        self, called: asyncio.Event, arrived: float, deadline: float | None, reserve: float
    ) -> None:
        while True:
            since = max(arrived, self._woke())  # A pause is no sign of overload.
            left = deadline and since + PATIENCE * (arrived + deadline - since) - reserve - self._now()
            if left is not None and left <= 0:
                raise TimeoutError if deadline and since >= arrived + deadline else Unreached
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

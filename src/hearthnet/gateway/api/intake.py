"""Lets a burst of requests in a stretch at a time, and refuses unparsed those that it is too slow to reach.

Making a query and ending it cost several times what a refusal does. A burst that is taken whole, in one turn
of the loop, can so use up its own deadlines, and holds up those of the queries before it.
Programs take turns, as far as a glance can tell them apart. A request of many queries stays first in its
line until all are made, since a part of them is of no use.
"""

import asyncio
from collections import OrderedDict
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass
from itertools import chain, islice, takewhile, zip_longest
from math import frexp, inf

from hearthnet.net.lag import STRETCH_SECONDS

# The head of the line: as many queries as an idle core makes in a few stretches.
HEAD = 48
# A request waits behind those for this share of its deadline, less these seconds. The rest is for refusing
# all who waited, which takes most of a second for a thousand on a crowded core, and for serving the others.
# In the head it waits for the whole share of the time that it had left when it joined.
PATIENCE, RESERVE_SECONDS = 0.6, 0.5


class Unreached(Exception):
    pass


@dataclass
class Ticket:
    """What the intake knows of a request."""

    sender: str
    arrived: float
    joined: float
    """When it came to the intake, which is later if it was pipelined or slow to upload."""
    deadline: float
    find_deadline: Callable[[], Awaitable[float]] | None
    """While this is set, `deadline` is only the least that it can be. It parses, so it is called late."""

    def __post_init__(self) -> None:
        self.line = self.sender, 0 if self.find_deadline else frexp(self.deadline)[1]
        """A sender has one for each order of magnitude of the deadlines that it states."""


class Intake:
    def __init__(self, now: Callable[[], float], woke: Callable[[], float]) -> None:
        """`woke` gives the end of the gateway's last pause."""
        self._now, self._woke = now, woke
        self._lines: dict[tuple[str, int], OrderedDict[asyncio.Event, int]] = {}
        """With the queries that each request has made. The line that was served last comes last."""
        self._waiting = 0
        self._stretch_end = inf
        self._next: asyncio.Handle | None = None

    async def turn(self, ticket: Ticket, made: int = 0) -> None:
        """Wait until the request may be parsed, or add a query to those it has `made`. Raises Unreached."""
        if made and made % HEAD == 0:
            self._stretch(-inf)  # Their refusals come only in the loop's next turn.
        if (self._waiting and not made) or self._now() > self._stretch_end:
            await self._wait(ticket, made)
        self._stretch(self._now() + STRETCH_SECONDS)

    def _stretch(self, until: float) -> None:
        self._stretch_end = min(self._stretch_end, until)
        self._next = self._next or asyncio.get_running_loop().call_soon(self._end_stretch)

    async def _wait(self, ticket: Ticket, made: int) -> None:
        key, called = ticket.line, asyncio.Event()
        line = self._lines.setdefault(key, OrderedDict())
        begun = [*takewhile(line.get, line), called] if made else []
        line[called] = made
        for each in sorted(begun, key=line.__getitem__):
            line.move_to_end(each, last=False)
        self._waiting += 1
        try:
            await self._await_call(called, ticket, in_head=made > 0 or self._waiting <= HEAD)
            while self._now() > self._stretch_end:
                called.clear()
                await self._await_call(called, ticket, in_head=True)
            self._lines[key] = self._lines.pop(key)
        finally:
            self._waiting -= 1
            del line[called]
            if not line:
                del self._lines[key]

    async def _await_call(self, called: asyncio.Event, ticket: Ticket, in_head: bool) -> None:
        began, reserve = (ticket.joined, 0) if in_head else (ticket.arrived, RESERVE_SECONDS)
        while True:
            since = max(began, self._woke())  # A pause is no sign of overload.
            end = ticket.arrived + ticket.deadline
            if (left := since + PATIENCE * (end - since) - reserve - self._now()) > 0:
                with suppress(TimeoutError):
                    async with asyncio.timeout(left):
                        await called.wait()
                    return
            elif ticket.find_deadline:
                ticket.deadline, ticket.find_deadline = await ticket.find_deadline(), None
            else:
                raise TimeoutError if since >= end else Unreached

    def _end_stretch(self) -> None:
        """Call the head for the next one, a request from each line in turn."""
        self._stretch_end = inf
        rows = zip_longest(*islice(self._lines.values(), HEAD))
        for called in islice(filter(None, chain.from_iterable(rows)), HEAD):
            called.set()
        self._next = asyncio.get_running_loop().call_soon(self._end_stretch) if self._waiting else None

"""Lets a burst of requests in a stretch at a time, and refuses unparsed those that it is too slow to reach.

Making a query and ending it cost several times what a refusal does. A burst that is taken whole, in one turn
of the loop, can so use up its own deadlines, and holds up those of the queries before it.
"""

import asyncio
from collections.abc import Callable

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
    def __init__(self, now: Callable[[], float]) -> None:
        self._now = now
        self._head = asyncio.Semaphore(HEAD)
        self._stretch_end: float | None = None

    async def turn(self, arrived: float, deadline: float | None) -> None:
        """Wait until the request may be parsed. Raises Unreached."""
        left = None
        if deadline and self._head.locked():
            left = arrived + PATIENCE * deadline - RESERVE_SECONDS - self._now()
            if left <= 0:
                raise Unreached
        try:
            async with asyncio.timeout(left):
                await self._head.acquire()
        except TimeoutError:
            raise Unreached from None
        try:
            while self._stretch_end is not None and self._now() > self._stretch_end:
                await asyncio.sleep(0)
        finally:
            self._head.release()
        if self._stretch_end is None:
            self._stretch_end = self._now() + STRETCH_SECONDS
            asyncio.get_running_loop().call_soon(self._end_stretch)

    def _end_stretch(self) -> None:
        self._stretch_end = None

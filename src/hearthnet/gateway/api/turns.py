"""Work that a gateway does one piece at a time, at which programs take turns."""

import asyncio
from collections import OrderedDict
from collections.abc import Awaitable, Callable
from typing import NamedTuple, TypeVar

from hearthnet.gateway.api.intake import Unreached

T = TypeVar("T")


class Asker(NamedTuple):
    program: str
    until: float | None = None
    """By the loop's clock, when a turn would come too late."""


class Turns:
    def __init__(self, gap: float = 0) -> None:
        """`gap` is the seconds between two pieces."""
        self._gap, self._busy = gap, False
        self._lines: dict[str, OrderedDict[asyncio.Event, None]] = {}
        """The one that was served last comes last."""

    async def run(self, asker: Asker, work: Callable[[], Awaitable[T]]) -> T:
        """Raises Unreached. Work that has begun goes on after its client has left, and keeps its turn."""
        if self._busy:
            await self._wait(asker)
        self._busy = True
        working = asyncio.ensure_future(work())
        working.add_done_callback(self._on_done)
        try:
            return await asyncio.shield(working)
        finally:
            del working  # Its error holds this frame, and so the request, until a collection of cycles.

    async def _wait(self, asker: Asker) -> None:
        line, called = self._lines.setdefault(asker.program, OrderedDict()), asyncio.Event()
        line[called] = None
        try:
            async with asyncio.timeout_at(asker.until):
                await called.wait()
        except (TimeoutError, asyncio.CancelledError) as error:
            if called.is_set():
                self._call_next()
            else:
                del line[called]
                if not line:
                    del self._lines[asker.program]
            raise Unreached if isinstance(error, TimeoutError) else error from None

    def _on_done(self, working: asyncio.Future[T]) -> None:
        if not working.cancelled():
            working.exception()  # Otherwise one that nobody waits for would be logged, with what it quotes.
        asyncio.get_running_loop().call_later(self._gap, self._call_next)

    def _call_next(self) -> None:
        self._busy = bool(self._lines)
        if self._lines:
            line = self._lines.pop(program := next(iter(self._lines)))
            line.popitem(last=False)[0].set()
            if line:
                self._lines[program] = line

"""Reads requests without holding up the queries that are under way."""

import asyncio
from collections.abc import Callable
from functools import partial
from typing import TypeVar

from hearthnet.gateway.api.pdfs import FOUND, Found, Pdfs
from hearthnet.models.request import MAX_REQUEST_BYTES, Request, texts, too_large
from hearthnet.models.sharing import Caching
from hearthnet.routing.prompt import Prompt

T = TypeVar("T")

# The time to parse a body follows the number of its values. So many take some tens of milliseconds, as do
# megabytes of a file in base64.
MANY_VALUES = 8192

# Routing hashes each message, and looks for calls in each answer. At worst, a prompt of this size takes about
# 20 ms, if a message counts as so many characters more.
LARGE_CHARACTERS, MESSAGE_CHARACTERS = 64 << 10, 64

# The gap between two large requests, in which the loop has the interpreter to itself.
_GAP_SECONDS = 0.01


class Reader:
    """Large requests are read in a thread, and one at a time, since threads share the interpreter."""

    def __init__(self) -> None:
        self._turn = asyncio.Lock()
        self.pdfs = Pdfs()

    async def read(self, parse: Callable[[bytes], T], body: bytes) -> T:
        token, work = FOUND.set(found := Found()), partial(parse, body)
        try:
            small = len(body) < MAX_REQUEST_BYTES and body.count(b",") < MANY_VALUES
            parsed = work() if small else await self._aside(work)
            if not found.files:
                return parsed
            found.texts = await self.pdfs.texts(found.files)
            return await self._aside(work)
        finally:
            FOUND.reset(token)

    async def outline(self, request: Request, cache: Caching) -> Prompt | None:
        """None if the core can do that quickly by itself, or will refuse the request."""
        if sum(map(len, texts(request))) + MESSAGE_CHARACTERS * len(request.messages) < LARGE_CHARACTERS:
            return None
        return await self._aside(lambda: None if too_large(request) else Prompt.of(request, cache))

    async def _aside(self, work: Callable[[], T]) -> T:
        await self._turn.acquire()
        working = asyncio.ensure_future(asyncio.to_thread(work))
        working.add_done_callback(self._on_done)
        return await asyncio.shield(working)  # A thread goes on after its client has left.

    def _on_done(self, working: asyncio.Future[T]) -> None:
        if not working.cancelled():
            working.exception()  # Otherwise one that nobody waits for would be logged, with what it quotes.
        asyncio.get_running_loop().call_later(_GAP_SECONDS, self._turn.release)

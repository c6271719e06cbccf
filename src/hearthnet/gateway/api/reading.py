"""Parses requests without holding up the queries that are under way."""

import asyncio
from collections.abc import Callable
from typing import TypeVar

T = TypeVar("T")

# The time to parse a body follows the number of its values. So many take some tens of milliseconds.
MANY_VALUES = 8192

# The gap between two large bodies, in which the loop has the interpreter to itself.
_GAP_SECONDS = 0.01


class Reader:
    """Large bodies are parsed in a thread, and one at a time, since threads share the interpreter."""

    def __init__(self) -> None:
        self._turn = asyncio.Lock()

    async def read(self, parse: Callable[[bytes], T], body: bytes) -> T:
        if body.count(b",") < MANY_VALUES:
            return parse(body)
        await self._turn.acquire()
        parsing = asyncio.ensure_future(asyncio.to_thread(parse, body))
        parsing.add_done_callback(self._on_parsed)
        return await asyncio.shield(parsing)  # A thread goes on after its client has left.

    def _on_parsed(self, parsing: asyncio.Future[T]) -> None:
        if not parsing.cancelled():
            parsing.exception()  # Otherwise one that nobody waits for would be logged, with what it quotes.
        asyncio.get_running_loop().call_later(_GAP_SECONDS, self._turn.release)

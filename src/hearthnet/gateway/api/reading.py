"""Reads requests without holding up the queries that are under way."""

import asyncio
import sys
from collections.abc import Callable
from functools import partial
from typing import TypeVar

from aiohttp import web

from hearthnet.gateway.api.intake import PATIENCE
from hearthnet.gateway.api.pdfs import FOUND, Found, Pdfs
from hearthnet.gateway.api.programs import Programs
from hearthnet.gateway.api.turns import Asker, Turns
from hearthnet.models.request import MAX_REQUEST_BYTES, Request, texts

T = TypeVar("T")

# The time to parse a body follows the number of its values. So many take some tens of milliseconds, as do
# megabytes of a file in base64.
MANY_VALUES = 8192

# Routing hashes each message, and looks for calls in each answer. At worst, a prompt of this size takes about
# 20 ms, if a message counts as so many characters more.
LARGE_CHARACTERS, MESSAGE_CHARACTERS = 64 << 10, 64
# A text that the answer goes on from is searched for triggers too, which takes so many times as long.
CONTINUED_WEIGHT = 4

# The gap between two large requests, in which the loop has the interpreter to itself.
_GAP_SECONDS = 0.01
# While the thread works, the loop waits this long after each system call. The usual 5 ms all but stop it.
_SWITCH_SECONDS = 0.0002


class Reader:
    """Large requests are read in a thread, and one at a time, since threads share the interpreter.

    One that has seconds `left` raises Unreached if its turn would come too late to serve it.
    """

    def __init__(self) -> None:
        sys.setswitchinterval(_SWITCH_SECONDS)
        self._turns, self._programs, self._pdfs = Turns(_GAP_SECONDS), Programs(), Pdfs()

    async def read(
        self, http: web.Request, parse: Callable[[bytes], T], body: bytes, left: float | None = None
    ) -> T:
        token, work = FOUND.set(found := Found()), partial(parse, body)
        try:
            with self._programs.guessing(http, body) as program:
                asker = _asker(program, left)
                small = len(body) < MAX_REQUEST_BYTES and sum(map(body.count, b",[{")) < MANY_VALUES
                parsed = work() if small else await self._aside(asker, work)
                if not found.files:
                    return parsed
                found.texts = await self._pdfs.texts(found.files, asker)
                return await self._aside(Asker(program), work)
        finally:
            FOUND.reset(token)

    async def text(self, http: web.Request, pdf: bytes) -> str:
        with self._programs.guessing(http, b"") as program:
            return (await self._pdfs.texts({"file": pdf}, Asker(program)))["file"]

    async def study(
        self, http: web.Request, request: Request, work: Callable[[], T], left: float | None = None
    ) -> T:
        """Do work that grows with the request's prompt."""
        size = sum(map(len, texts(request))) + MESSAGE_CHARACTERS * len(request.messages)
        if size + CONTINUED_WEIGHT * request.continues * len(request.messages[-1].content) < LARGE_CHARACTERS:
            return work()
        with self._programs.naming(http, request) as program:
            return await self._aside(_asker(program, left), work)

    async def _aside(self, asker: Asker, work: Callable[[], T]) -> T:
        return await self._turns.run(asker, partial(asyncio.to_thread, work))


def _asker(program: str, left: float | None) -> Asker:
    return Asker(program, None if left is None else asyncio.get_running_loop().time() + PATIENCE * left)

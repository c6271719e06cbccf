"""Calls between two processes of one node, over a socket pair: a name and its arguments, with a length."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator
from typing import Any

import msgspec

from hearthnet.net.wire import encode

# The longest stretch for handling calls, after which the process's links and timers have their turn.
SLICE_SECONDS = 0.005
_LENGTH_BYTES = 4


class Pipe:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader = reader
        self.writer = writer

    @property
    def unsent(self) -> int:
        return self.writer.transport.get_write_buffer_size()

    def put(self, *call: object) -> None:
        if not self.writer.is_closing():
            data = encode(call)
            self.writer.write(len(data).to_bytes(_LENGTH_BYTES) + data)

    async def calls(self) -> AsyncIterator[list[Any]]:
        """Until the other end is gone."""
        spent = 0.0
        with contextlib.suppress(ConnectionError, asyncio.IncompleteReadError):
            while True:
                size = int.from_bytes(await self._reader.readexactly(_LENGTH_BYTES))
                data, began = await self._reader.readexactly(size), time.monotonic()
                yield msgspec.msgpack.decode(data)
                if (spent := spent + time.monotonic() - began) > SLICE_SECONDS:
                    spent = await asyncio.sleep(0, 0.0)

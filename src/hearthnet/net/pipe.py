"""Calls between two processes of one node, over a socket pair: a name and its arguments, with a length."""

import socket
from collections import deque
from typing import Any

import msgspec

from hearthnet.net.wire import encode

# What is read or written in one step, so that no step is long.
CHUNK_BYTES = 64 << 10
_LENGTH_BYTES = 4

Call = list[Any]


class Pipe:
    """It blocks if its socket does. `receive` and `flush` raise OSError once the other end is gone."""

    def __init__(self, connection: socket.socket) -> None:
        self.socket = connection
        self.unsent = bytearray()
        self.calls: deque[Call] = deque()
        """Those that have arrived whole."""
        self._unread = bytearray()
        self._chunk = memoryview(bytearray(CHUNK_BYTES))
        """Used for every read. A new one each time, cut down to what came, leaves the heap full of holes."""

    def put(self, *call: object) -> None:
        data = encode(call)
        self.unsent += len(data).to_bytes(_LENGTH_BYTES, "big") + data

    def flush(self) -> None:
        """Write a chunk."""
        del self.unsent[: self.socket.send(self.unsent[:CHUNK_BYTES])]

    def receive(self) -> None:
        """Read a chunk."""
        if not (size := self.socket.recv_into(self._chunk)):
            raise ConnectionResetError
        unread = self._unread
        unread += self._chunk[:size]
        while len(unread) >= (end := _LENGTH_BYTES + int.from_bytes(unread[:_LENGTH_BYTES], "big")):
            self.calls.append(msgspec.msgpack.decode(unread[_LENGTH_BYTES:end]))
            del unread[:end]

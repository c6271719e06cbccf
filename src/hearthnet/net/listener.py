"""Accepts TCP connections in batches.

uvloop's own server takes one for each turn of the loop. A busy node would so leave a crowd of clients, or
every peer after a restart, waiting unseen in the kernel.
"""

import asyncio
import contextlib
import errno
import socket
from collections.abc import Callable
from math import inf

# Connections to accept in one turn: enough to empty a full queue in a few, too few to stall streams.
BATCH = 256
# How long to stop accepting when there is no room, file descriptor or memory for more.
REST_SECONDS = 0.02
_EXHAUSTED = (errno.EMFILE, errno.ENFILE, errno.ENOBUFS, errno.ENOMEM)
# The loop holds its tasks only weakly.
_attaching: set[asyncio.Task[None]] = set()


class TcpListener:
    def __init__(
        self,
        host: str,
        port: int,
        factory: Callable[[], asyncio.BaseProtocol],
        room: Callable[[], float] = lambda: inf,
    ) -> None:
        """Listens on the running loop. Raises OSError if the address can't be bound.

        `room` says how many more connections may be open.
        """
        family = socket.AF_INET6 if ":" in host else socket.AF_INET
        self._socket = socket.create_server(
            (host, port), family=family, backlog=4096, dualstack_ipv6=host == "::"
        )
        self._socket.setblocking(False)
        self._loop = asyncio.get_running_loop()
        self._factory, self._room = factory, room
        self._watch()

    def close(self) -> None:
        self._loop.remove_reader(self._socket.fileno())
        self._socket.close()

    def _watch(self) -> None:
        if self._socket.fileno() >= 0:
            self._loop.add_reader(self._socket.fileno(), self._accept)

    def _accept(self) -> None:
        try:
            self._accept_batch()
        except OSError as error:
            if error.errno in _EXHAUSTED:
                self._loop.remove_reader(self._socket.fileno())
                self._loop.call_later(REST_SECONDS, self._watch)

    def _accept_batch(self) -> None:
        if (room := self._room() - len(_attaching)) <= 0:
            raise OSError(errno.EMFILE, "no room")
        for _ in range(int(min(BATCH, room))):
            self._take(self._socket.accept()[0])

    def _take(self, connection: socket.socket) -> None:
        attach(connection, self._factory)


class CompletionListener(TcpListener):
    """For Windows' own loop, which can't watch a socket. The one that can ends at 512 connections."""

    def close(self) -> None:
        self._waiting.cancel()
        self._waiting.add_done_callback(lambda _: self._socket.close())

    def _watch(self) -> None:
        self._waiting = self._loop.create_task(self._accept_all())

    async def _accept_all(self) -> None:
        while True:
            try:
                self._take((await self._loop.sock_accept(self._socket))[0])
                self._accept_batch()
            except (BlockingIOError, ConnectionError):  # No more are waiting, or one has gone.
                pass
            except OSError:
                await asyncio.sleep(REST_SECONDS)


def attach(connection: socket.socket, factory: Callable[[], asyncio.BaseProtocol]) -> None:
    """Give an accepted connection to a new protocol, on the running loop."""

    async def connect() -> None:
        with contextlib.suppress(OSError):  # The peer has already gone.
            await asyncio.get_running_loop().connect_accepted_socket(factory, connection)

    _attaching.add(task := asyncio.create_task(connect()))
    task.add_done_callback(_attaching.discard)

"""The connections to a node's local HTTP address, and what each may take.

- They leave the node some files for its links. When they have all the others, the longest idle are closed.
- Little of a body is read until its handler asks for it.
- The rest of a body that was refused is read and dropped, since many clients see no reply until they have
  sent it all. Such bodies take turns, so that a thousand don't stall the loop.
"""

import asyncio
import socket
from collections import deque
from collections.abc import Callable
from functools import partial
from itertools import islice
from math import inf
from typing import cast

from aiohttp import StreamReader, web
from aiohttp.typedefs import Handler

from hearthnet.net.sockets import SocketRuntime
from hearthnet.node.arrival import ARRIVED, Arrivals, seconds_since_last_byte
from hearthnet.node.system import raise_file_limit

# As much as asyncio reads at once.
READ_BYTES = 256 << 10
# The most of a body that is read before its handler asks.
UNASKED_BYTES = 32 << 10
# Twice as many as a gateway has queries.
MAX_CONNECTIONS = 16_384
# A connection that owes a request is closed to make room only after this long.
OWING_SECONDS = 5.0
# And one that still sends a refused body, after this long. Most clients read the reply even then.
REFUSED_SECONDS = 0.02
# The longest that such a body is read for, while there is room.
_DROP_SECONDS = 30.0
_CLOSED_AT_ONCE = 64
_DROPS_A_TURN = 16


def make_runner(app: web.Application, last_writes_seconds: float) -> web.AppRunner:
    return web.AppRunner(
        app,
        access_log=None,
        # A handler is cancelled when its client hangs up, which is how a query's cancellation begins.
        handler_cancellation=True,
        # aiohttp would unpack all of a body that was refused, without letting anything else run.
        auto_decompress=False,
        # It stops reading at twice this, and that read may bring as much again.
        read_bufsize=UNASKED_BYTES // 4,
        lingering_time=_DROP_SECONDS,
        shutdown_timeout=last_writes_seconds,
    )


class Connections:
    """Sets `ARRIVED` on each request of an app. Serve that with `protocols`, as far as there is `room`."""

    def __init__(self, app: web.Application) -> None:
        self._loop = asyncio.get_running_loop()
        self.now = SocketRuntime(self._loop).now
        self.buffer = memoryview(bytearray(READ_BYTES))
        """All connections read into it, and copy their bytes out at once."""
        self.open: set[_Connection] = set()
        self.idle: dict[_Connection, float] = {}
        """From when each may be closed. The longest idle comes first."""
        self._most = min(MAX_CONNECTIONS, raise_file_limit() * 15 // 16)
        self._drops = 0
        self._dropping: deque[asyncio.Transport] = deque()
        app.middlewares.insert(0, self._date)
        app.on_response_prepare.append(self._on_reply)

    def protocols(self, runner: web.AppRunner) -> Callable[[], asyncio.BaseProtocol]:
        server = runner.server
        assert server
        return lambda: _Connection(self, server())

    def room(self) -> int:
        """For how many more. Ask only when one is waiting, since it makes room if there is little."""
        if (room := self._most - len(self.open)) < _CLOSED_AT_ONCE:
            now = self.now()
            for each in list(islice((each for each, at in self.idle.items() if at <= now), _CLOSED_AT_ONCE)):
                del self.idle[each]
                each.transport.abort()
        return room

    def dropped(self, transport: asyncio.Transport) -> None:
        """It has had one read of a body that nobody wants."""
        if not self._drops:
            self._loop.call_soon(self._next_drops)
        self._drops += 1
        if self._drops > _DROPS_A_TURN:
            transport.pause_reading()
            self._dropping.append(transport)

    def _next_drops(self) -> None:
        for _ in range(min(_DROPS_A_TURN // 2, len(self._dropping))):
            if not (transport := self._dropping.popleft()).is_closing():
                transport.resume_reading()
        self._drops = int(bool(self._dropping))
        if self._drops:
            self._loop.call_soon(self._next_drops)

    @web.middleware
    async def _date(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        self._note(request)
        return await handler(request)

    async def _on_reply(self, request: web.Request, reply: web.StreamResponse) -> None:
        if ARRIVED not in request:  # aiohttp refuses an unknown `Expect` before any middleware.
            self._note(request)
        if (connection := _connection_of(request)) and (task := asyncio.current_task()):
            task.add_done_callback(partial(connection.on_replied, request.content, reply))
            # A client that is told so can't lose its next request to a connection that is being closed.
            if connection.drop_rest(request) or 2 * len(self.open) > self._most:
                reply.force_close()
                reply.headers["Connection"] = "close"

    def _note(self, request: web.Request) -> None:
        connection = _connection_of(request)
        request[ARRIVED] = connection.begin(request) if connection else self.now()


def _connection_of(request: web.Request) -> "_Connection | None":
    protocol = request.transport and request.transport.get_protocol()
    return protocol if isinstance(protocol, _Connection) else None


class _Connection(asyncio.BufferedProtocol):
    """Stands before aiohttp's protocol, because only a buffered one is called before a read."""

    def __init__(self, connections: Connections, protocol: asyncio.Protocol) -> None:
        self._all = connections
        self._protocol = protocol
        self._arrivals = Arrivals(connections.now())
        self._last_byte = 0.0
        self._body: StreamReader | None = None
        self._unwanted: float = 0
        """The bytes that are left of a refused body."""

    def begin(self, request: web.Request) -> float:
        """Returns when the request arrived."""
        self._all.idle.pop(self, None)
        self._body = request.content
        return self._arrivals.date(request)

    def drop_rest(self, request: web.Request) -> bool:
        """Whether the rest of a large body is yet to come. A small one is left to aiohttp."""
        if not request.content.is_eof() and (size := request.content_length or inf) > UNASKED_BYTES:
            self._unwanted = size - request.content.total_bytes
        return self._unwanted > 0

    def on_replied(self, body: StreamReader, reply: web.StreamResponse, _: object) -> None:
        if isinstance(reply, web.Response):
            reply.body = None  # aiohttp keeps a reply until the next request.
        if body is self._body and not self.transport.get_write_buffer_size():
            self._all.idle[self] = self._all.now() + REFUSED_SECONDS * (self._unwanted > 0)

    def get_buffer(self, sizehint: int) -> memoryview:
        if self._unwanted > 0:
            return self._all.buffer
        self._last_byte = self._all.now() - seconds_since_last_byte(self._socket)
        begun = self._body and not self._body.is_eof() and self._body.get_read_buffer_limits()[1]
        return self._all.buffer[: begun or UNASKED_BYTES // 2]

    def buffer_updated(self, nbytes: int) -> None:
        if self._body and self._unwanted > 0:
            self._unwanted -= nbytes
            if self._unwanted > 0:
                self._all.dropped(self.transport)
            else:
                self.transport.close()
            return
        if self._all.idle.pop(self, None) is not None:
            self._all.idle[self] = self._all.now() + OWING_SECONDS
        data = bytes(self._all.buffer[:nbytes])
        self._arrivals.note(data, self._last_byte, self._protocol)
        self._protocol.data_received(data)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self._socket: socket.socket | None = transport.get_extra_info("socket")
        self._all.open.add(self)
        self._all.idle[self] = self._all.now() + OWING_SECONDS
        self._protocol.connection_made(transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self._all.open.discard(self)
        self._all.idle.pop(self, None)
        self._body = None
        self._protocol.connection_lost(exc)

    def eof_received(self) -> bool | None:
        return self._protocol.eof_received()

    def pause_writing(self) -> None:
        self._protocol.pause_writing()

    def resume_writing(self) -> None:
        self._protocol.resume_writing()

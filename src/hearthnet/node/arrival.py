"""When an HTTP request began to reach this machine.

A gateway that was paused or is overloaded finds requests waiting in the kernel. Their clients have been
counting all along, so their deadlines must too. The kernel says only when a connection's last byte came, and
a read lets more of a large request in. So it is asked just before each read.
"""

import asyncio
import socket
import struct
import sys
from collections.abc import Callable

from aiohttp import web
from aiohttp.typedefs import Handler

from hearthnet.net.sockets import SocketRuntime

ARRIVED = web.RequestKey("arrived", float)
"""By `SocketRuntime.now`, which counts sleep."""

# Linux's struct tcp_info, up to tcpi_last_data_recv in milliseconds.
_TCP_INFO = struct.Struct("52xI")
# As much as asyncio reads at once.
_READ_BYTES = 256 << 10


def make_runner(app: web.Application, last_writes_seconds: float) -> web.AppRunner:
    return web.AppRunner(
        app,
        access_log=None,
        # A handler is cancelled when its client hangs up, which is how a query's cancellation begins.
        handler_cancellation=True,
        # aiohttp would unpack all of a body that was refused, without letting anything else run.
        auto_decompress=False,
        shutdown_timeout=last_writes_seconds,
    )


class Arrivals:
    """Sets `ARRIVED` on each request of an app. It must be served with `protocols`."""

    def __init__(self, app: web.Application) -> None:
        self.now = SocketRuntime(asyncio.get_running_loop()).now
        self.buffer = memoryview(bytearray(_READ_BYTES))
        """All connections read into it, and copy their bytes out at once."""
        app.middlewares.insert(0, self._date)
        app.on_response_prepare.append(self._on_reply)

    def protocols(self, runner: web.AppRunner) -> Callable[[], asyncio.BaseProtocol]:
        server = runner.server
        assert server
        return lambda: _Connection(self, server())

    @web.middleware
    async def _date(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        self._note(request)
        return await handler(request)

    async def _on_reply(self, request: web.Request, reply: web.StreamResponse) -> None:
        """aiohttp refuses an unknown `Expect` before any middleware."""
        if ARRIVED not in request:
            self._note(request)

    def _note(self, request: web.Request) -> None:
        request[ARRIVED] = self.now()
        if request.transport and isinstance(connection := request.transport.get_protocol(), _Connection):
            request[ARRIVED] = connection.date(request)


class _Connection(asyncio.BufferedProtocol):
    """Stands before aiohttp's protocol, because only a buffered one is called before a read."""

    def __init__(self, arrivals: Arrivals, protocol: asyncio.Protocol) -> None:
        self._reads = {0: arrivals.now()}
        """When bytes came, by the number of requests whose heads had been parsed before them."""
        self._begun = -1
        """The last of those numbers whose bytes are known to have begun a request. Its date is final."""
        self._dated = 0
        self._in_body = False
        self._last_byte = 0.0
        self._arrivals = arrivals
        self._protocol = protocol
        self._socket: socket.socket | None = None

    def date(self, request: web.Request) -> float:
        """Call it once for each request, in order. A pipelined one is dated from the end of its head."""
        *spent, own = (heads for heads in self._reads if heads <= self._dated)
        for heads in spent:
            del self._reads[heads]
        self._dated += 1
        self._in_body = True
        request.content.on_eof(self._on_body_end)
        return self._reads[own]

    def _on_body_end(self) -> None:
        self._in_body = False

    def get_buffer(self, sizehint: int) -> memoryview:
        self._last_byte = self._arrivals.now() - _seconds_since_last_byte(self._socket)
        return self._arrivals.buffer

    def buffer_updated(self, nbytes: int) -> None:
        data = bytes(self._arrivals.buffer[:nbytes])
        # aiohttp has no public count. Without this one, requests that wait together would share a date.
        heads = getattr(self._protocol, "_request_count", self._dated)
        if heads != self._begun and not data.isspace():  # HTTP allows a blank line after a body.
            self._reads[heads] = self._last_byte
            if heads == self._dated and not self._in_body:
                self._begun = heads
        self._protocol.data_received(data)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._socket = transport.get_extra_info("socket")
        self._protocol.connection_made(transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self._protocol.connection_lost(exc)

    def eof_received(self) -> bool | None:
        return self._protocol.eof_received()

    def pause_writing(self) -> None:
        self._protocol.pause_writing()

    def resume_writing(self) -> None:
        self._protocol.resume_writing()


def _seconds_since_last_byte(connection: socket.socket | None) -> float:
    """0 where the system doesn't say."""
    if sys.platform != "linux" or connection is None:
        return 0.0
    try:
        info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
        milliseconds: int = _TCP_INFO.unpack(info)[0]
    except (OSError, struct.error):  # The client has left, or an emulated kernel gives only the first fields.
        return 0.0
    return milliseconds / 1000

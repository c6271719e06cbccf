"""When an HTTP request began to reach this machine.

A gateway that was paused or is overloaded finds requests waiting in the kernel. Their clients have been
counting all along, so their deadlines must too. The kernel says only when a connection's last byte came, and
a read lets more of a large request in. So it is asked just before each read.
"""

import socket
import struct
import sys

from aiohttp import web

ARRIVED = web.RequestKey("arrived", float)
"""By `SocketRuntime.now`, which counts sleep."""

# Linux's struct tcp_info, up to tcpi_last_data_recv in milliseconds.
_TCP_INFO = struct.Struct("52xI")


class Arrivals:
    """Those of one connection's requests."""

    def __init__(self, opened: float) -> None:
        self._reads = {0: opened}
        """When bytes came, by the number of requests whose heads had been parsed before them."""
        self._begun = -1
        """The last of those numbers whose bytes are known to have begun a request. Its date is final."""
        self._dated = 0
        self._in_body = False

    def date(self, request: web.Request) -> float:
        """Call it once for each request, in order. A pipelined one is dated from the end of its head."""
        *spent, own = (heads for heads in self._reads if heads <= self._dated)
        for heads in spent:
            del self._reads[heads]
        self._dated += 1
        self._in_body = True
        request.content.on_eof(self._on_body_end)
        return self._reads[own]

    def note(self, data: bytes, came: float, parser: object) -> None:
        """Call it before aiohttp's protocol, the `parser`, is given the bytes."""
        # aiohttp has no public count. Without this one, requests that wait together would share a date.
        heads = getattr(parser, "_request_count", self._dated)
        if heads != self._begun and not data.isspace():  # HTTP allows a blank line after a body.
            self._reads[heads] = came
            if heads == self._dated and not self._in_body:
                self._begun = heads

    def _on_body_end(self) -> None:
        self._in_body = False


def seconds_since_last_byte(connection: socket.socket | None) -> float:
    """0 where the system doesn't say."""
    if sys.platform != "linux" or connection is None:
        return 0.0
    try:
        info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
        milliseconds: int = _TCP_INFO.unpack(info)[0]
    except (OSError, ValueError, struct.error):  # It is closed, or an emulated kernel gives only some fields.
        return 0.0
    return milliseconds / 1000

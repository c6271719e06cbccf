"""A node's runtime with the partitions, the home link and the wrong clock that a file in its folder asks for.

The dialler of a link enforces both of its directions, since only it knows both ends. A partition acts as
it does on TCP: bytes wait in silence, and arrive after the heal unless their sender's kernel gave up. The
other end learns of that only when it next sends, or from a keepalive.
"""

import asyncio
from collections.abc import Callable
from math import inf
from pathlib import Path
from typing import Any, cast

import msgspec

from hearthnet.lab.uplink import Flow, Uplink
from hearthnet.net.dialling import DIRECT, Proxy
from hearthnet.net.sockets import UNACKNOWLEDGED_SECONDS, SocketRuntime, split_address
from hearthnet.node.files import read_json, write_json

FILE_NAME = "faults.json"
POLL_SECONDS = 0.2
KEEPALIVE_SECONDS = 60.0


class Impairments(msgspec.Struct, frozen=True):
    mute: frozenset[str] = frozenset()
    """The addresses of the relays that don't hear this node."""
    deaf: frozenset[str] = frozenset()
    """The addresses of the relays that this node doesn't hear."""
    skew: float = 0.0
    rate: float | None = None
    queue: float = 0.0
    """With `rate`, the uplink of the links that this node dials."""


def impair(folder: Path, impairments: Impairments) -> None:
    write_json(folder / FILE_NAME, impairments, durable=False)


class ImpairedRuntime(SocketRuntime):
    def __init__(self, loop: asyncio.AbstractEventLoop, folder: Path, proxy: Proxy = DIRECT) -> None:
        super().__init__(loop, proxy)
        self._path = folder / FILE_NAME
        self._impairments = Impairments()
        self._mute: set[tuple[str, int]] = set()
        self._deaf: set[tuple[str, int]] = set()
        self._crossings: dict[_Crossing, tuple[str, int]] = {}
        self.uplink = Uplink(self.now, self.call_later)
        self._poll()

    def wall(self) -> float:
        return super().wall() + self._impairments.skew

    async def connect(self, protocol: asyncio.Protocol, host: str, port: int) -> None:
        while (host, port) in self._mute | self._deaf:
            await asyncio.sleep(1.0)  # As the kernel repeats its SYN.
        crossing = _Crossing(self, protocol)
        await super().connect(crossing, host, port)
        self._crossings[crossing] = (host, port)

    def _poll(self) -> None:
        self.call_later(POLL_SECONDS, self._poll)
        if self._path.exists():
            self._impairments = read_json(self._path, Impairments, "a list of impairments")
        self.uplink.rate, self.uplink.queue = self._impairments.rate or inf, self._impairments.queue
        self._mute = set(map(split_address, self._impairments.mute))
        self._deaf = set(map(split_address, self._impairments.deaf))
        for crossing, relay in list(self._crossings.items()):
            crossing.outward.block(relay in self._mute)
            crossing.inward.block(relay in self._deaf)
            if not crossing.keep_alive():
                del self._crossings[crossing]


class _Direction:
    """One way of a connection. None stands for its end."""

    def __init__(
        self, runtime: SocketRuntime, deliver: Callable[[bytes | None], None], give_up: Callable[[], None]
    ) -> None:
        self.held: list[bytes | None] = []
        self._runtime = runtime
        self._deliver = deliver
        self._give_up = give_up
        self._blocked = False
        self._since = 0.0

    def send(self, data: bytes | None) -> None:
        if not self._blocked:
            self._deliver(data)
            return
        if not self.held:
            self._since = self._runtime.now()
        self.held.append(data)

    def block(self, blocked: bool) -> None:
        self._blocked = blocked
        if not blocked:
            held, self.held = self.held, []
            for data in held:
                self._deliver(data)
        elif self.held and self._runtime.now() > self._since + UNACKNOWLEDGED_SECONDS:
            self.held = []
            self._give_up()


class _Crossing(asyncio.Protocol):
    """Stands between a link and its socket: the transport of the first and the protocol of the second."""

    _socket: asyncio.Transport

    def __init__(self, runtime: ImpairedRuntime, link: asyncio.Protocol) -> None:
        self._runtime = runtime
        self._link: asyncio.Protocol | None = link
        self._whole_at = runtime.now()
        self._abandoned = False
        self.outward = _Direction(runtime, self._to_socket, lambda: self._to_link(None))
        self.inward = _Direction(runtime, self._to_link, self._abandon)
        self._flow = Flow(self.outward.send)

    def keep_alive(self) -> bool:
        """End a connection that has long been half open. Returns whether either end is left."""
        if self._link and not self._socket.is_closing():
            self._whole_at = self._runtime.now()
        elif self._runtime.now() > self._whole_at + KEEPALIVE_SECONDS:
            self._to_link(None)
            self._to_socket(None)
        return self._link is not None or not self._socket.is_closing()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        assert self._link
        self._socket = cast(asyncio.Transport, transport)
        self._link.connection_made(cast(asyncio.Transport, self))

    def data_received(self, data: bytes) -> None:
        self.inward.send(data)

    def connection_lost(self, exc: Exception | None) -> None:
        if not self._abandoned:
            self.inward.send(None)

    def get_extra_info(self, name: str) -> Any:
        return self._socket.get_extra_info(name)

    def get_write_buffer_size(self) -> int:
        held = self._flow.backlog + sum(len(data) for data in self.outward.held if data)
        return held + (0 if self._socket.is_closing() else self._socket.get_write_buffer_size())

    def pause_reading(self) -> None:
        self._socket.pause_reading()

    def resume_reading(self) -> None:
        self._socket.resume_reading()

    def is_closing(self) -> bool:
        return self._link is None

    def write(self, data: bytes) -> None:
        self._runtime.uplink.send(self._flow, data)

    def close(self) -> None:
        if self._link:
            self._link = None
            self._runtime.uplink.send(self._flow, None)

    def abort(self) -> None:
        if self._link:
            self._flow.discard()
            self.close()

    def _abandon(self) -> None:
        self._abandoned = True
        self._socket.abort()

    def _to_socket(self, data: bytes | None) -> None:
        if data is None:
            self._socket.close()
        elif self._socket.is_closing():
            self._runtime.call_later(0, lambda: self.inward.send(None))
        else:
            self._socket.write(data)

    def _to_link(self, data: bytes | None) -> None:
        if self._link is None:
            if data is not None:
                self.outward.send(None)
        elif data is None:
            link, self._link = self._link, None
            link.connection_lost(None)
        else:
            self._link.data_received(data)

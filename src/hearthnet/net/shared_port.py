"""One port for a relay's two processes. A connection's first byte says whether it is for the ledger's lane.

Strangers can't keep a seat out. Connections that wait here are bounded, and a flood displaces only its own.
"""

import asyncio
import contextlib
import os
import socket
from collections.abc import Callable

from hearthnet.net.crowd import Crowd
from hearthnet.net.listener import TcpListener
from hearthnet.net.subscriber import subscriber
from hearthnet.net.watchdog import SOONEST_CLOSE_SECONDS

# Any other link begins with a zero, the high byte of its handshake's length.
LANE_BYTE = b"L"
# Connections at each stage of opening. An honest one stays for a round trip.
MAX_OPENING = 1024


def source_of(connection: socket.socket) -> str:
    with contextlib.suppress(OSError):  # The peer has already gone.
        return subscriber(connection.getpeername()[0])
    return ""


def room_for_opening() -> int:
    """Each stage may take an eighth of the process's descriptors."""
    return min(MAX_OPENING, os.sysconf("SC_OPEN_MAX") // 8)


class SharedPort(TcpListener):
    def __init__(
        self,
        host: str,
        port: int,
        factory: Callable[[], asyncio.Protocol],
        to_lane: Callable[[socket.socket], object],
    ) -> None:
        super().__init__(host, port, factory)
        self._to_lane = to_lane
        self._silent = Crowd(room_for_opening(), self._give_up)
        self._deadlines: dict[socket.socket, asyncio.TimerHandle] = {}
        self._reserved_from = os.sysconf("SC_OPEN_MAX") - 2 * room_for_opening()
        """The kernel gives out the lowest free descriptor, so one this high means that few are left."""

    def close(self) -> None:
        super().close()
        for connection in list(self._deadlines):
            self._give_up(connection)

    def _take(self, connection: socket.socket) -> None:
        self._stop_waiting(connection)
        try:
            first = connection.recv(1, socket.MSG_PEEK | socket.MSG_DONTWAIT)
            if first == LANE_BYTE:
                connection.recv(1)
        except BlockingIOError:
            self._deadlines[connection] = self._loop.call_later(
                SOONEST_CLOSE_SECONDS, self._expire, connection
            )
            self._loop.add_reader(connection.fileno(), self._take, connection)
            self._silent.add(source_of(connection), connection)
            return
        except OSError:
            first = b""
        if first == LANE_BYTE:
            self._to_lane(connection)
        elif first and connection.fileno() < self._reserved_from:
            super()._take(connection)
        else:
            connection.close()

    def _expire(self, connection: socket.socket) -> None:
        """A moment later, since after a pause of ours the byte may be waiting."""
        self._deadlines[connection] = self._loop.call_later(1.0, self._give_up, connection)

    def _give_up(self, connection: socket.socket) -> None:
        self._stop_waiting(connection)
        connection.close()

    def _stop_waiting(self, connection: socket.socket) -> None:
        if deadline := self._deadlines.pop(connection, None):
            deadline.cancel()
            self._silent.discard(connection)
            self._loop.remove_reader(connection.fileno())


class Handoff:
    """Passes connections to another process as fast as that takes them, from each address in turn."""

    def __init__(self, channel: socket.socket) -> None:
        channel.setblocking(False)
        self._channel = channel
        self._loop = asyncio.get_running_loop()
        self._waiting: Crowd[socket.socket] = Crowd(room_for_opening(), socket.socket.close)

    def put(self, connection: socket.socket) -> None:
        self._waiting.add(source_of(connection), connection)
        self._pass()

    def close(self) -> None:
        self._loop.remove_writer(self._channel.fileno())
        self._channel.close()
        self._pass()

    def _pass(self) -> None:
        while self._waiting:
            connection = self._waiting.next_in_turn()
            try:
                socket.send_fds(self._channel, [LANE_BYTE], [connection.fileno()])
            except BlockingIOError:
                self._loop.add_writer(self._channel.fileno(), self._resume)
                return
            except OSError:
                pass  # The process is gone, and the peer will dial again.
            self._waiting.discard(connection)
            connection.close()

    def _resume(self) -> None:
        self._loop.remove_writer(self._channel.fileno())
        self._pass()

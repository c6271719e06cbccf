"""Closes links whose peer should have spoken and has not, or that hold too much memory."""

from typing import Protocol

from hearthnet.net.buffers import BufferLimit
from hearthnet.net.runtime import Runtime

SWEEP_SECONDS = 1.0
# The sweeps of silence after which a link is pinged, and closed.
PING_AT_SWEEP = 2
CLOSE_AT_SWEEP = 6
# The first sweep may come at once.
SOONEST_CLOSE_SECONDS = (CLOSE_AT_SWEEP - 1) * SWEEP_SECONDS


class WatchedLink(Protocol):
    heard: bool
    unread: bytes

    def ping(self) -> None: ...

    def close(self) -> None: ...


class Watchdog:
    """One timer for all links, and none when nothing is expected.

    It counts sweeps and not seconds, so a process that was itself paused doesn't blame its peers.
    Nor is a peer silent while its bytes wait to be handled.
    """

    def __init__(self, runtime: Runtime) -> None:
        self.buffers = BufferLimit()
        self._runtime = runtime
        self._sweeps: dict[WatchedLink, int] = {}
        self._armed = False

    def expect(self, link: WatchedLink) -> None:
        if link.heard or link not in self._sweeps:
            link.heard = False
            self._sweeps[link] = 0
            self._arm()

    def _arm(self) -> None:
        if self._sweeps and not self._armed:
            self._armed = True
            self._runtime.call_later(SWEEP_SECONDS, self._sweep)

    def _sweep(self) -> None:
        self._armed = False
        silent = [
            (link, 0 if link.unread else sweeps + 1)
            for link, sweeps in self._sweeps.items()
            if not link.heard
        ]
        self._sweeps = {link: sweeps for link, sweeps in silent if sweeps < CLOSE_AT_SWEEP}
        for link, sweeps in silent:
            if sweeps == PING_AT_SWEEP:
                link.ping()
            elif sweeps == CLOSE_AT_SWEEP:
                link.close()
        self._arm()

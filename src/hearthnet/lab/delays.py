"""Emulated distance: a runtime whose links hold each message back before they send it.

Each node delays what it sends, pings included, so the two directions of a link differ. A slow relay adds
its lateness to everything that passes through it. Handshakes are not delayed, and a link that closes
loses what it still held.
"""

from collections import deque
from collections.abc import Callable
from math import log

from hearthnet.crypto.signing import SigningKey
from hearthnet.net.runtime import Link, LinkHandler, Runtime, uniform

MEAN_DELAY = 0.025
SLOW_RELAY_DELAY = 0.5
SLOW_RELAY_SHARE = 0.05
# The event loop's timers are no finer than this.
_TIMER_SECONDS = 0.001


def link_delay(lot: float) -> float:
    """One-way seconds for a uniform `lot`: from a fifth of the mean to four times it, and mostly short."""
    return MEAN_DELAY * min(0.2 - 0.8075 * log(1 - lot), 4.0)


class DelayedRuntime:
    def __init__(self, inner: Runtime, lateness: float = 0.0) -> None:
        self.clock, self.now, self.wall, self.random = inner.clock, inner.now, inner.wall, inner.random
        self.call_later, self.call_from_thread = inner.call_later, inner.call_from_thread
        self._inner = inner
        self._lateness = lateness

    def dial(self, address: str, relay: bytes, key: SigningKey | None, handler: LinkHandler) -> Link:
        return self._inner.dial(address, relay, key, _DelayedHandler(self, handler))

    def listen(self, address: str, key: SigningKey, handler: LinkHandler) -> None:
        self._inner.listen(address, key, _DelayedHandler(self, handler))

    def draw_delay(self) -> float:
        return self._lateness + link_delay(uniform(self))


class _DelayedHandler:
    def __init__(self, runtime: DelayedRuntime, handler: LinkHandler) -> None:
        self._runtime = runtime
        self._handler = handler
        self.on_message, self.on_close = handler.on_message, handler.on_close

    def on_open(self, link: Link) -> None:
        # The link's own method is replaced, because its pings and their replies go through it too.
        link.send = _Line(self._runtime, link.send).push  # type: ignore[method-assign]
        self._handler.on_open(link)


class _Line:
    """What is on its way over one link. One timer serves it, because timers may fire out of order."""

    def __init__(self, runtime: DelayedRuntime, send: Callable[[bytes], None]) -> None:
        self._runtime = runtime
        self._send = send
        self._delay = runtime.draw_delay()
        self._queue: deque[tuple[float, bytes]] = deque()

    def push(self, message: bytes) -> None:
        self._queue.append((self._runtime.now() + self._delay, message))
        if len(self._queue) == 1:
            self._runtime.call_later(self._delay, self._release)

    def _release(self) -> None:
        now = self._runtime.now()
        while self._queue and self._queue[0][0] <= now + _TIMER_SECONDS:
            self._send(self._queue.popleft()[1])
        if self._queue:
            self._runtime.call_later(self._queue[0][0] - now, self._release)

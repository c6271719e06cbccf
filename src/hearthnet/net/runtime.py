"""All that a protocol core may know of the world: clocks, randomness, timers and links.

Cores import no socket, asyncio or clock, so the same code runs on `net.sockets` and in the seeded
simulator. Everything happens on one thread, and no call here calls back before it returns.
"""

from collections.abc import Callable
from typing import Protocol

from hearthnet.crypto.signing import SigningKey
from hearthnet.net.clock import Clock
from hearthnet.net.clock import Timer as Timer

# Added to a relay's "host:port", in `dial` or `listen`, this names its ledger's lane on that same port.
LANE = "/lane"
# A loop may fire a timer a little early.
_ROUNDING_SECONDS = 0.01


class PeerError(Exception):
    """The peer broke the protocol. Raised while handling its message, this costs it the link."""


class Stream(Protocol):
    """The part of asyncio's Transport that a link needs."""

    def write(self, data: bytes, /) -> None: ...

    def get_write_buffer_size(self) -> int: ...

    def close(self) -> None: ...

    def abort(self) -> None: ...


class Link(Protocol):
    """An ordered, encrypted stream of messages. It may be written to before it opens or after it closes."""

    peer: bytes | None
    """The other end's proven id, or None if it dialled anonymously."""

    address: str
    """The other end's IP address. It must never reach a log or a disk."""

    trouble: str
    """Why a dial failed, as a sentence for the user, if it was more than that nobody answered."""

    @property
    def received(self) -> int:
        """How many records have come. A large message is many."""

    @property
    def backlog(self) -> int:
        """Bytes sent that the network has not yet taken. A figure of a few kilobytes may be too high."""

    def send(self, message: bytes) -> None: ...

    def expect(self) -> None:
        """Note that the peer should speak soon. If it stays silent, even to a ping, the link closes."""

    def close(self) -> None: ...


class LinkHandler(Protocol):
    def on_open(self, link: Link) -> None: ...

    def on_message(self, link: Link, message: bytes) -> None:
        """`message` is never empty. Raise PeerError to close the link."""

    def on_close(self, link: Link) -> None:
        """Called once for each link that was opened or dialled, even if the dial failed."""


class Runtime(Protocol):
    @property
    def clock(self) -> Clock:
        """Running time, the loop's lag, and when the process last woke."""

    def now(self) -> float:
        """Seconds on a clock that never goes back and keeps counting while the machine sleeps."""

    def wall(self) -> float:
        """Unix seconds, which may be wrong."""

    def random(self, size: int, /) -> bytes:
        """Bytes fit for keys."""

    def call_later(self, delay: float, callback: Callable[[], object]) -> Timer:
        """`delay` is in real time, so a pause or a sleep makes the timer overdue. See `Wait`."""

    def call_from_thread(self, callback: Callable[[], object]) -> None:
        """Run `callback` on the cores' thread. This alone may be called from other threads."""

    def dial(self, address: str, relay: bytes, key: SigningKey | None, handler: LinkHandler) -> Link:
        """Link to the relay with this id at "host:port". Without `key` the caller stays anonymous."""

    def listen(self, address: str, key: SigningKey, handler: LinkHandler) -> None: ...


class Wait:
    """A timer on running time, for a wait on a peer. The time of a pause of ours is given back."""

    def __init__(self, runtime: Runtime, seconds: float, callback: Callable[[], object]) -> None:
        self._runtime = runtime
        self._callback = callback
        self._due = runtime.clock.running() + seconds
        self._timer: Timer | None = runtime.call_later(seconds, self._on_timer)
        runtime.clock.watch(lambda: self._timer)

    def cancel(self) -> None:
        if self._timer:
            self._timer.cancel()
            del self._callback
        self._timer = None

    def _on_timer(self) -> None:
        if (left := self._due - self._runtime.clock.running()) > _ROUNDING_SECONDS:
            self._timer = self._runtime.call_later(left, self._on_timer)
        else:
            callback = self._callback
            self.cancel()
            callback()


def uniform(runtime: Runtime) -> float:
    """An unpredictable number in [0, 1)."""
    return int.from_bytes(runtime.random(6), "big") / 2**48

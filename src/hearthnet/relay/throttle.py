"""Holds a forwarder's bytes below the uplink's rate, so that no queue builds up in front of the ledger's.

That queue is in a router or a modem, where nothing can pass it, and no one need know the rate. As in LEDBAT
(RFC 6817), a probe's one-way delay, less the least that was seen, is its time in the queue. The limit falls
while probes are late, and rises while they are prompt and bytes are waiting.

Invariants:
1. Nothing is dropped here. Links take turns, so a follower's page waits behind no other link's bytes, and
   `strain` turns queries away as the wait grows.
2. A minority of the relays that are probed can neither lower the limit nor keep it up.
3. Probes are sent by the byte, so an idle relay sends none and sets no timer.
"""

from collections import deque
from collections.abc import Callable
from math import inf
from statistics import median_low

from cachetools import LRUCache, TTLCache

from hearthnet.net.runtime import Runtime, Stream

# Bytes a second. The first is 2 Mbit/s, which fills an uplink of half that for under a second.
FIRST_RATE = 250_000
LEAST_RATE = 20_000
# A block takes five trips through uplinks, so queues of this length cost it half a second.
TARGET_SECONDS = 0.1
# This many relays are probed: in turn, or all at once while bytes wait. Their middle answer counts.
PANEL = 5
# A relay's answer counts for this many rounds of probes, in case it has gone.
ANSWER_ROUNDS = 4 * PANEL
# In seconds of the rate: the bytes between two probes, and those that may leave at once.
PROBE_SECONDS = 0.2
BURST_SECONDS = 0.25
# The limit's factor for a queue, and for each prompt probe. It rises slowly for a while after a cut.
CUT = 0.7
QUICK_GAIN, SLOW_GAIN = 1.05, 1.008
WARY_SECONDS = 5.0
# The least delay rises by this much a second, which follows drifting clocks and changing routes.
CREEP = 0.005
TURN_BYTES = 4096
assert TURN_BYTES < LEAST_RATE * BURST_SECONDS
TICK_SECONDS = 0.01
# A link with this much that the network has yet to take passes its turn. It would leave unpaced later.
STALLED_BYTES = 256 << 10


class Throttle:
    def __init__(self, runtime: Runtime, probe: Callable[[int], object]) -> None:
        """`probe` is told how many relays to probe."""
        self.cap = inf
        """The operator's, in bytes a second."""
        self._runtime = runtime
        self._probe = probe
        self._limit: float = FIRST_RATE
        self._paid_until = self._cut_at = -inf
        self._unprobed = 0.0
        self._turns: deque[Throttled] = deque()
        self._least: LRUCache[bytes, float] = LRUCache(4 * PANEL)
        self._rounds = 0
        self._answers: TTLCache[bytes, float] = TTLCache(PANEL, ANSWER_ROUNDS, lambda: self._rounds)
        """The newest of each relay. One that was held up gives many at once."""
        self._draining = 1.0
        """The part of the limit that may be used. The longer the queue, the less."""
        self.waiting = 0
        """Bytes, on the links that can take them. A peer that doesn't read says nothing of our uplink."""

    @property
    def rate(self) -> float:
        return max(LEAST_RATE, min(self._limit, self.cap) * self._draining)

    def wait(self) -> float:
        """The seconds that the waiting bytes need. None count while the limit is free to rise quickly."""
        return self.waiting / self.rate if self._wary() or self._limit >= self.cap else 0.0

    def wrap(self, stream: Stream) -> "Throttled":
        return Throttled(self, stream)

    def on_probed(self, relay: bytes, sent: float, arrived: float) -> None:
        delay = arrived - sent - CREEP * sent
        least = self._least[relay] = min(delay, self._least.get(relay, inf))
        self._answers[relay] = delay - least
        queue, limit = median_low(self._answers.values()), min(self._limit, self.cap)
        self._draining = TARGET_SECONDS / max(queue, TARGET_SECONDS)
        if sent <= self._cut_at:
            return
        if queue > TARGET_SECONDS:
            if limit <= LEAST_RATE:
                self._least.clear()  # No cut has helped, so the delay is not of our making.
            self._limit, self._cut_at = max(LEAST_RATE, CUT * limit), self._runtime.now()
        elif self.waiting:
            self._limit = limit * (SLOW_GAIN if self._wary() else QUICK_GAIN)

    def enqueue(self, stream: "Throttled") -> None:
        if not self._turns:
            self._runtime.call_later(TICK_SECONDS, self._serve)
        self._turns.append(stream)

    def _wary(self) -> bool:
        return self._runtime.now() < self._cut_at + WARY_SECONDS

    def spend(self, size: int) -> bool:
        """Whether the rate lets these bytes leave now. If so, they are counted."""
        now, seconds = self._runtime.now(), size / self.rate
        if (paid_until := max(self._paid_until, now - BURST_SECONDS) + seconds) > now:
            return False
        self._paid_until = paid_until
        self._unprobed += seconds
        if self._unprobed >= PROBE_SECONDS:
            self._unprobed = 0.0
            self._rounds += 1
            self._probe(PANEL if self._turns else 1)
        return True

    def _serve(self) -> None:
        turns, passed = self._turns, 0
        while passed < len(turns):
            if turns[0].stalled:
                turns.rotate(-1)
                passed += 1
            elif not self.spend(min(TURN_BYTES, len(turns[0].unsent))):
                break
            else:
                passed = 0
                if (stream := turns.popleft()).take_turn():
                    turns.append(stream)
        self.waiting = sum(len(stream.unsent) for stream in turns if not stream.stalled)
        if turns:
            self._runtime.call_later(TICK_SECONDS, self._serve)


class Throttled:
    """One link's `Stream`."""

    __slots__ = ("_queued", "_throttle", "inner", "unsent")

    def __init__(self, throttle: Throttle, inner: Stream) -> None:
        self.inner = inner
        self.unsent = bytearray()
        self._throttle = throttle
        self._queued = False

    @property
    def stalled(self) -> bool:
        return bool(self.unsent) and self.inner.get_write_buffer_size() > STALLED_BYTES

    def write(self, data: bytes, /) -> None:
        if not (self._queued or self._throttle.waiting) and self._throttle.spend(len(data)):
            self.inner.write(data)
            return
        self.unsent += data
        if not self._queued:
            self._queued = True
            self._throttle.enqueue(self)

    def take_turn(self) -> bool:
        """Returns whether it needs another."""
        if self.unsent:
            self.inner.write(bytes(self.unsent[:TURN_BYTES]))
            del self.unsent[:TURN_BYTES]
        self._queued = bool(self.unsent)
        return self._queued

    def get_write_buffer_size(self) -> int:
        return len(self.unsent) + self.inner.get_write_buffer_size()

    def close(self) -> None:
        """A link is closed, and not aborted, only with a few kilobytes left."""
        while self.unsent:
            self.take_turn()
        self.inner.close()

    def abort(self) -> None:
        self.unsent.clear()
        self.inner.abort()

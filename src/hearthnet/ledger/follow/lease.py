"""How old the newest head is, told without the wall clock.

A block that includes a nonce was made after the nonce was. So at the moment the nonce was drawn, the
committee's clocks showed at most that block's date. This anchor ties dates to `Runtime.now`,
which counts sleep.

Invariants:
1. Delaying a nonce, a stamp or a head only makes a head look older.
2. A head is never fresher than its arrival.
3. Anchors are not stored: a node that starts holds no lease.
4. An anchor ends where the heads' dates jump, since the committee's clocks may have been set there.
"""

import math

from hearthnet.ledger.follow.blocks import CLOCK_TOLERANCE_MS, Head
from hearthnet.ledger.follow.merkle import climb
from hearthnet.ledger.follow.messages import Path
from hearthnet.ledger.records import Parameters
from hearthnet.net.runtime import Runtime

# Twice the error of a poor quartz clock. An anchor is taken to lose this much of each second.
DRIFT = 2e-4
# By now drift has cost 0.7 s of each lease, and a new anchor is sought.
ANCHOR_SECONDS = 3600.0
# A nonce is retried every few seconds, and an older one would give a useless anchor.
MAX_NONCES = 16


class Lease:
    def __init__(self, runtime: Runtime, parameters: Parameters) -> None:
        self._runtime = runtime
        self._parameters = parameters
        self._nonces: dict[bytes, float] = {}
        self._anchor: tuple[float, float] | None = None
        """When the nonce was drawn, and the ledger's time of its block, in seconds."""
        self._good_until = -math.inf
        self._head_time = 0.0
        self._arrival = -math.inf
        self.void = False
        """While the ledger has two branches, no head of either is known to be the newest."""

    def held(self) -> bool:
        return self.age() < self._parameters.lease_seconds

    def end(self) -> float:
        """When the lease runs out, unless a newer head arrives."""
        return self._runtime.now() + (self._parameters.lease_seconds - self.age()) / (1 + DRIFT)

    def age(self) -> float:
        """Seconds since the newest head was made, at most. Infinite without an anchor."""
        now = self._runtime.now()
        return math.inf if self.void else max(self._ledger_time(now) - self._head_time, now - self._arrival)

    def wants_anchor(self) -> bool:
        """Also when the newest head arrived looking old, as all do once clocks are set back a little."""
        on_arrival = self._ledger_time(self._arrival) - self._head_time
        return self._runtime.now() >= self._good_until or on_arrival > self._parameters.lease_seconds / 2

    def draw_nonce(self) -> bytes:
        if len(self._nonces) >= MAX_NONCES:
            del self._nonces[next(iter(self._nonces))]
        nonce = self._runtime.random(32)
        self._nonces[nonce] = self._runtime.now()
        return nonce

    def awaits(self, nonce: bytes) -> bool:
        return nonce in self._nonces

    def on_head(self, head: Head, arrival: float) -> None:
        """Call this for each head, once every change up to it is applied."""
        assert arrival >= self._arrival, "the monotonic clock went back"
        date, slack = head.date / 1000, 2 * CLOCK_TOLERANCE_MS / 1000
        # A date also jumps after a stall. One from the future means that our own clock stood still.
        jumped = not -slack <= date - self._head_time <= self._parameters.lease_seconds
        # Guard: test_heads_dated_in_a_clock_jump_give_no_lease_when_their_hour_comes
        if jumped or date > self._ledger_time(arrival) + slack:
            self._anchor, self._good_until = None, -math.inf
        self._head_time, self._arrival = date, arrival

    def on_stamp(self, nonce: bytes, path: Path, head: Head) -> bool:
        """Return whether `path` shows that the committed `head` includes a nonce of ours."""
        if not self.awaits(nonce) or climb(nonce, path) != head.nonces:
            return False
        drawn, now = self._nonces.pop(nonce), self._runtime.now()
        if head.date / 1000 < self._ledger_time(drawn):
            self._anchor = (drawn, head.date / 1000)
        if now - drawn < 2 * self._parameters.block_seconds + 1:
            self._good_until = now + ANCHOR_SECONDS
            self._nonces.clear()
        return True

    def _ledger_time(self, moment: float) -> float:
        """The latest that the ledger's time can be at `moment`."""
        if self._anchor is None:
            return math.inf
        drawn, stamped = self._anchor
        return stamped + (moment - drawn) + abs(moment - drawn) * DRIFT

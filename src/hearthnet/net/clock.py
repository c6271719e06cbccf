"""The one owner of a process's time, and the only place that notices when the process stands still.

| Reading      | Counts                                         | For                             |
|--------------|------------------------------------------------|---------------------------------|
| `now`        | Everything, sleep included                     | Leases, deadlines and timers    |
| `running`    | All but pauses and sleeps                      | What is held against a peer     |
| `responsive` | Only time in which the loop was not behind     | The speed of our own link       |

A process can't see itself stop. It sees a timer fire late. Every timer is used for that, and while someone
must know of every pause, the clock ticks as well. It sets no timer of its own otherwise.

Invariants:
1. No reading goes back.
2. A sleep is a pause like any other. The loop's timers may have stood still through it, so they are set
   again as soon as it is noticed: at the first reading or timer after it.
"""

from collections.abc import Callable
from math import inf
from typing import Protocol

from hearthnet.net.lag import SAMPLE_SECONDS, Lag

# A loop that doesn't turn for this long is paused. Waits on peers have room for a shorter hold-up.
PAUSE_SECONDS = 1.0
TICK_SECONDS = PAUSE_SECONDS / 2
# After a pause, a node may have to find that its links are dead, make new ones, and get a lease. It is
# allowed so many times the pause for that, up to these seconds.
RECOVERY_FACTOR = 3
RECOVERY_SECONDS = 15.0

Callback = Callable[[], object]


class Timer(Protocol):
    def cancel(self) -> object: ...


class Clock:
    def __init__(
        self,
        now: Callable[[], float],
        slept: Callable[[], float],
        set_timer: Callable[[float, Callback], Timer],
    ) -> None:
        """`slept` gives the seconds so far that `now` has counted, and that `set_timer` may not have."""
        self.lag = Lag()
        """Sampled while someone watches with a tick of at most `SAMPLE_SECONDS`."""
        self.deadline_near = False
        """Whether a client must soon be told something, so that short turns matter more than all else."""
        self._now, self._slept, self._set_timer = now, slept, set_timer
        self._timers: dict[_Timer, Timer] = {}
        self._watchers: dict[Callback, float] = {}
        self._tick: _Timer | None = None
        self._turned_at = inf
        """When the pending tick was set."""
        self._read_at, self._sleep_seen = now(), slept()
        self._longest_gap = 0.0
        """Between two readings, since the pending tick fell due. All work takes many readings."""
        self._paused = self._behind = 0.0
        self._woke = self._recovered = -inf

    def now(self, expected: float = inf) -> float:
        """`expected` is when the loop should have turned, for a timer that is now firing."""
        last, now = self._read_at, self._now()
        if now <= last:
            return last
        self._read_at = now
        if self._tick and now > self._tick.due:
            self._longest_gap = max(self._longest_gap, now - max(last, self._tick.due))
        expected = expected if expected < self._turned_at else self._turned_at
        if now - last > PAUSE_SECONDS:
            seen, self._sleep_seen = self._sleep_seen, self._slept()
            # Guard: test_the_first_query_after_a_sleep_waits_for_its_links
            if self._sleep_seen - seen > PAUSE_SECONDS:
                expected = min(expected, now - (self._sleep_seen - seen))
                self._set_timers_again(now)
        if now > expected + PAUSE_SECONDS:
            self._paused += now - max(last, expected + PAUSE_SECONDS)
            recovery = min(RECOVERY_FACTOR * (now - expected), RECOVERY_SECONDS)
            self._woke, self._recovered = now, max(self._recovered, now + recovery)
        return now

    def running(self) -> float:
        """Up to `PAUSE_SECONDS` of each pause still count. While no one watches, more may."""
        return self.now() - self._paused

    def responsive(self) -> float:
        """Up to a tick of each hold-up still counts."""
        return min(self.now(), self._tick.due if self._tick else inf) - self._behind

    @property
    def woke(self) -> float:
        """When the last pause or sleep was seen to end."""
        self.now()
        return self._woke

    @property
    def recovered(self) -> float:
        """By when the node should have got over it."""
        self.now()
        return self._recovered

    def call_later(self, delay: float, callback: Callback) -> "_Timer":
        timer = _Timer(self, self.now() + delay, callback)
        self._timers[timer] = self._set_timer(delay, timer.fire)
        return timer

    def watch(self, needed: Callback, tick: float = TICK_SECONDS) -> None:
        """Tick at least every `tick` seconds, and call `needed` each time, until that returns false."""
        if self._watchers.get(needed) != tick:
            if not self._sampling:
                self.lag.forget_old(self.now())
            self._watchers[needed] = tick
            self._tick_within(tick, self.now())

    @property
    def _sampling(self) -> bool:
        return min(self._watchers.values(), default=inf) <= SAMPLE_SECONDS

    def _set_timers_again(self, now: float) -> None:
        for timer in sorted(self._timers, key=lambda each: each.due):
            self._timers[timer].cancel()
            self._timers[timer] = self._set_timer(max(0.0, timer.due - now), timer.fire)

    def _tick_within(self, seconds: float, since: float) -> None:
        if self._tick:
            if self._tick.due <= since + seconds:
                return
            self._tick.cancel()
        self._tick = self.call_later(max(0.0, since + seconds - self.now()), self._on_tick)
        self._turned_at, self._longest_gap = since, 0.0

    def _on_tick(self) -> None:
        assert self._tick
        now = self.now()
        late = max(0.0, now - self._tick.due)
        self._behind += late
        if self._sampling:
            self.lag.note(now, late, self._longest_gap)
        self._tick, self._turned_at = None, inf
        try:
            for needed in list(self._watchers):
                if not needed():
                    del self._watchers[needed]
        finally:
            if self._watchers:
                self._tick_within(min(self._watchers.values()), now)


class _Timer:
    __slots__ = ("_callback", "_clock", "due")

    def __init__(self, clock: Clock, due: float, callback: Callback) -> None:
        self.due = due
        self._clock = clock
        self._callback: Callback | None = callback

    def cancel(self) -> None:
        self._callback = None
        if handle := self._clock._timers.pop(self, None):
            handle.cancel()

    def fire(self) -> None:
        callback, self._callback = self._callback, None
        if callback:
            del self._clock._timers[self]
            self._clock.now(self.due)
            callback()

"""Ends queries by their deadlines, also when the gateway is so short of CPU that its loop turns slowly.

An ending takes several turns to reach its client. So while a deadline is near, the turns are timed, and a
query is ended as much earlier as they take. A pause says nothing of the next turn. It is one gap in the work,
where a lack of CPU slows all of it, so the longest gap in each run of slow turns is left out.
"""

from collections import deque
from collections.abc import Callable
from itertools import groupby
from typing import NamedTuple

from hearthnet.net.runtime import Runtime, Timer

# How long before a deadline the timing begins. No query is ended sooner than that.
WATCH_SECONDS = 10.0
TICK_SECONDS = 0.1
# The turns from the last look at the clock until a client has its ending, with one to spare.
TURNS = 6
# Endings are work too, and the first has only left when its turn is over. So of those that have half of their
# turns left, one turn takes only this many turns' worth.
CATCH_UP = 1.5
# So many ticks are remembered. One that is less late than this shows that the loop had time to spare.
SAMPLES = 8
QUICK_SECONDS = 0.05


class _Sample(NamedTuple):
    gap: float = 0.0
    """The longest part of the delay in which no work was seen."""
    delay: float = 0.0
    """How late a tick was."""


class Deadline:
    def __init__(self, deadlines: "Deadlines", at: float, expire: Callable[[], object]) -> None:
        self.at = at
        self.expire = expire
        self.timers: list[Timer] = []
        self._deadlines = deadlines

    def cancel(self) -> None:
        for timer in self.timers:
            timer.cancel()
        self.timers = []
        self._deadlines.near.pop(self, None)
        del self.expire


class Deadlines:
    def __init__(self, runtime: Runtime) -> None:
        """`runtime` must not be paced: deadlines go before all that waits."""
        self.near: dict[Deadline, None] = {}
        self._runtime = runtime
        self._samples: deque[_Sample] = deque(maxlen=SAMPLES)
        self._worked_at = self._gap = 0.0
        self._due: float | None = None

    def add(self, at: float, expire: Callable[[], object]) -> Deadline:
        """`expire` is called by the time `at`, and must cancel what this returns."""
        deadline, left = Deadline(self, at, expire), at - self._runtime.now()
        deadline.timers = [
            self._runtime.call_later(max(0, left), expire),
            self._runtime.call_later(max(0, left - WATCH_SECONDS), lambda: self._watch(deadline)),
        ]
        return deadline

    def note_work(self, now: float) -> None:
        """Call this often in the work that makes turns long. One slow turn is then enough to go by."""
        if self._due is not None and now > self._worked_at:
            self._worked_at, self._gap = now, max(self._gap, now - self._worked_at)

    def _watch(self, deadline: Deadline) -> None:
        self.near[deadline] = None
        if self._due is None:
            self._samples.clear()
            self._arm()

    def _arm(self) -> None:
        self._due = self._worked_at = self._runtime.now() + TICK_SECONDS
        self._gap = 0.0
        self._runtime.call_later(TICK_SECONDS, self._tick)

    def _turn(self) -> float:
        """The longest recent delay, pauses apart."""
        longest = 0.0
        for _, run in groupby(self._samples, lambda each: each.delay < QUICK_SECONDS):
            *others, paused = sorted(run)
            longest = max(longest, paused.delay - paused.gap, *(each.delay for each in others))
        return longest

    def _tick(self) -> None:
        assert self._due is not None
        self.note_work(now := self._runtime.now())
        self._samples.append(_Sample(self._gap, now - self._due))
        turn = self._turn()
        self._due = None
        if self.near:
            self._arm()
        # Guard: test_promise_1_a_starved_gateway_ends_its_queries_early_enough_for_its_clients
        if self.near and TURNS * turn > TICK_SECONDS:
            self._expire_early(now, turn)

    def _expire_early(self, now: float, turn: float) -> None:
        nearest = sorted(self.near, key=lambda each: each.at)
        catch_up = max(now + TURNS / 2 * turn, nearest[0].at + CATCH_UP * (turn + TICK_SECONDS))
        for deadline in nearest:
            # One ending can cause another.
            if deadline.at <= min(now + TURNS * turn, catch_up) and deadline in self.near:
                deadline.expire()

"""Ends queries by their deadlines, also when the gateway is so short of CPU that its loop turns slowly.

An ending takes several turns to reach its client. So while a deadline is near, the turns are timed, and a
query is ended as much earlier as they take. A long turn between quick ones is a pause, which says nothing of
the next.
"""

from collections import deque
from collections.abc import Callable
from itertools import groupby

from hearthnet.net.runtime import Runtime, Timer

# How long before a deadline the timing begins. No query is ended sooner than that.
WATCH_SECONDS = 10.0
TICK_SECONDS = 0.1
# The turns from the last look at the clock until a client has its ending, with one to spare.
TURNS = 6
# So many ticks are remembered. One that is less late than this shows that the loop had time to spare.
SAMPLES = 8
QUICK_SECONDS = 0.05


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
        self._delays: deque[float] = deque(maxlen=SAMPLES)
        self._due: float | None = None

    def add(self, at: float, expire: Callable[[], object]) -> Deadline:
        """`expire` is called by the time `at`, and must cancel what this returns."""
        deadline, left = Deadline(self, at, expire), at - self._runtime.now()
        deadline.timers = [
            self._runtime.call_later(max(0, left), expire),
            self._runtime.call_later(max(0, left - WATCH_SECONDS), lambda: self._watch(deadline)),
        ]
        return deadline

    def _watch(self, deadline: Deadline) -> None:
        self.near[deadline] = None
        if self._due is None:
            self._delays.extend([0.0] * SAMPLES)
            self._arm()

    def _arm(self) -> None:
        self._due = self._runtime.now() + TICK_SECONDS
        self._runtime.call_later(TICK_SECONDS, self._tick)

    def _turn(self) -> float:
        """The second longest delay among ticks that have no quick one between them."""
        runs = groupby(self._delays, lambda delay: delay < QUICK_SECONDS)
        return max(sorted([0.0, *run])[-2] for _, run in runs)

    def _tick(self) -> None:
        assert self._due is not None
        now = self._runtime.now()
        self._delays.append(now - self._due)
        horizon = now + TURNS * self._turn()
        self._due = None
        if self.near:
            self._arm()
        # Guard: test_promise_1_a_starved_gateway_ends_its_queries_early_enough_for_its_clients
        if horizon > now + TICK_SECONDS:
            for deadline in [each for each in self.near if each.at <= horizon]:
                if deadline in self.near:  # One ending can cause another.
                    deadline.expire()

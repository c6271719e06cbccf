"""Ends queries by their deadlines, also when the gateway is so short of CPU that its loop turns slowly.

An ending takes several turns to reach its client. So while a deadline is near, the loop's lag is sampled, and
a query is ended as much earlier as those turns take.
"""

from collections.abc import Callable

from hearthnet.net.clock import Clock
from hearthnet.net.lag import SAMPLE_SECONDS

# How long before a deadline the sampling begins. No query is ended sooner than that.
WATCH_SECONDS = 10.0
# The turns from the last look at the clock until a client has its ending, with one to spare.
TURNS = 6
# Endings are work too, and the first has only left when its turn is over. So of those that have half of their
# turns left, one turn takes only this many turns' worth.
CATCH_UP = 1.5


class Deadline:
    def __init__(self, deadlines: "Deadlines", at: float, expire: Callable[[], object]) -> None:
        """`expire` is called by the time `at`, and must cancel this."""
        self.at = at
        self.expire = expire
        self._deadlines = deadlines
        clock = deadlines.clock
        left = at - clock.now()
        self._timers = [
            clock.call_later(max(0, left), expire),
            clock.call_later(max(0, left - WATCH_SECONDS), lambda: deadlines.watch(self)),
        ]

    def cancel(self) -> None:
        for timer in self._timers:
            timer.cancel()
        self._deadlines.near.pop(self, None)
        del self.expire


class Deadlines:
    def __init__(self, clock: Clock) -> None:
        """The clock's own timers are not paced, so deadlines go before all that waits."""
        self.clock = clock
        self.near: dict[Deadline, None] = {}

    def watch(self, deadline: Deadline) -> None:
        self.near[deadline], self.clock.deadline_near = None, True
        self.clock.watch(self._on_tick, SAMPLE_SECONDS)

    def _on_tick(self) -> bool:
        turn = self.clock.lag.longest
        # Guard: test_promise_1_a_starved_gateway_ends_its_queries_early_enough_for_its_clients
        if self.near and TURNS * turn > SAMPLE_SECONDS:
            self._expire_early(self.clock.now(), turn)
        self.clock.deadline_near = bool(self.near)
        return self.clock.deadline_near

    def _expire_early(self, now: float, turn: float) -> None:
        nearest = sorted(self.near, key=lambda each: each.at)
        catch_up = max(now + TURNS / 2 * turn, nearest[0].at + CATCH_UP * (turn + SAMPLE_SECONDS))
        for deadline in nearest:
            # One ending can cause another.
            if deadline.at <= min(now + TURNS * turn, catch_up) and deadline in self.near:
                deadline.expire()

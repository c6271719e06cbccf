"""A clock that stands still while this process is held up, so that its own delays are not a peer's.

A process can't see a reply arrive. It sees it when it next runs. How late that is shows in its timers.
Leases and users' deadlines never go by this clock.
"""

from collections.abc import Callable
from math import inf

from hearthnet.net.runtime import Runtime


class Stopwatch:
    def __init__(self, runtime: Runtime, tick: float, slack: float = 0.0) -> None:
        """It looks for a hold-up every `tick` seconds, and overlooks a timer that is up to `slack` late."""
        self.needs: list[Callable[[], object]] = []
        """It looks from each `start` until none of these holds, so an idle node never wakes."""
        self._runtime = runtime
        self._tick_seconds = tick
        self._slack = slack
        self._lost = 0.0
        self._due = inf
        self._resumed = -inf

    def now(self) -> float:
        return min(self._runtime.now(), self._due) - self._lost

    @property
    def resumed(self) -> float:
        """When the last hold-up ended, on the runtime's clock."""
        now = self._runtime.now()
        return now if now > self._due else self._resumed

    def start(self) -> None:
        if self._due == inf:
            self._due = self._runtime.now() + self._tick_seconds + self._slack
            self._runtime.call_later(self._tick_seconds, self._tick)

    def _tick(self) -> None:
        self._resumed = self.resumed
        self._lost += max(0.0, self._runtime.now() - self._due)
        self._due = inf
        if any(needed() for needed in self.needs):
            self.start()

"""Keeps each turn of a gateway's loop short, so that a deadline never waits behind a pile of other work.

A lost link or a pause makes work fall due for every open query at once. So a timer that is late, or has no
delay, joins a queue that is worked off a stretch at a time. Between stretches the links are read and the
deadlines, which don't come through here, fire. A reply that came during our own pause thus cancels its
timeout, and nothing is sent twice for it.
"""

from collections import deque
from collections.abc import Callable

from hearthnet.crypto.signing import SigningKey
from hearthnet.net.lag import STRETCH_SECONDS
from hearthnet.net.runtime import Link, LinkHandler, Runtime, Timer

# A timer that is later than this may have been overtaken by a reply that is yet to be read.
LATE_SECONDS = 0.02
# A loop may run a callback that has no delay before it next reads.
READS_FIRST_SECONDS = 0.001


class _Task:
    __slots__ = ("callback", "timer")

    def __init__(self, callback: Callable[[], object]) -> None:
        self.callback: Callable[[], object] | None = callback
        self.timer: Timer | None = None

    def cancel(self) -> None:
        if self.timer:
            self.timer.cancel()
        self.callback = self.timer = None

    def run(self) -> None:
        callback, self.callback = self.callback, None
        if callback:
            callback()


class Pacer:
    """A `Runtime` that differs from the one it is given only in `call_later`."""

    def __init__(self, runtime: Runtime) -> None:
        self.clock, self.wall, self.random = runtime.clock, runtime.wall, runtime.random
        self.now = self.clock.now
        """Through the clock, which so sees that work is being done."""
        self._runtime = runtime
        self._ready: deque[_Task] = deque()
        self._working = False
        """Whether a stretch is running or due."""

    def dial(self, address: str, relay: bytes, key: SigningKey | None, handler: LinkHandler) -> Link:
        return self._runtime.dial(address, relay, key, handler)

    def listen(self, address: str, key: SigningKey, handler: LinkHandler) -> None:
        self._runtime.listen(address, key, handler)

    def call_from_thread(self, callback: Callable[[], object]) -> None:
        self._runtime.call_from_thread(callback)

    def call_later(self, delay: float, callback: Callable[[], object]) -> Timer:
        task = _Task(callback)
        if delay > 0:
            due = self.now() + delay
            task.timer = self._runtime.call_later(delay, lambda: self._on_timer(task, due))
        else:
            self._ready.append(task)
            self._wake(0)
        return task

    def _on_timer(self, task: _Task, due: float) -> None:
        task.timer = None
        if self._ready or self.now() > due + LATE_SECONDS:
            self._ready.append(task)
            self._wake(READS_FIRST_SECONDS)
        else:
            task.run()

    def _wake(self, delay: float) -> None:
        if self._ready and not self._working:
            self._working = True
            self._runtime.call_later(delay, self._work)

    def _work(self) -> None:
        until = self.now() + STRETCH_SECONDS
        try:
            while self._ready and self.now() < until:
                self._ready.popleft().run()
        finally:
            self._working = False
            self._wake(READS_FIRST_SECONDS)

"""A thread for work that a host's loop or its model can't wait for, such as tokenizing and compiling.

Lanes take turns, so a flood in one delays another by one piece of work at a time.
"""

from collections import deque
from collections.abc import Callable, Hashable
from concurrent.futures import Future
from functools import partial
from threading import Condition

from hearthnet.models.llama.threads import DeepThread, fulfil

Work = Callable[[], object]


class Workshop:
    def __init__(self) -> None:
        self._lanes: dict[Hashable, deque[Work]] = {}
        self._changed = Condition()
        self._closed = False
        self._thread = DeepThread(target=self._run, name="workshop", daemon=True)
        self._thread.start()

    def waiting(self, lane: Hashable) -> int:
        return len(self._lanes.get(lane, ()))

    def add(self, lane: Hashable, work: Work) -> None:
        """`work` must raise nothing."""
        with self._changed:
            self._lanes.setdefault(lane, deque()).append(work)
            self._changed.notify()

    def submit(self, work: Work) -> Future[object]:
        outcome: Future[object] = Future()
        self.add(None, partial(fulfil, outcome, work))
        return outcome

    def discard(self, lane: Hashable, work: Work) -> None:
        """Work that has begun runs to its end."""
        with self._changed:
            if work in self._lanes.get(lane, ()):
                self._lanes[lane].remove(work)
                if not self._lanes[lane]:
                    del self._lanes[lane]

    def close(self) -> None:
        with self._changed:
            self._closed = True
            self._lanes.clear()
            self._changed.notify()
        self._thread.join()

    def _run(self) -> None:
        while work := self._next():
            work()
            del work  # It holds a prompt.

    def _next(self) -> Work | None:
        with self._changed:
            self._changed.wait_for(lambda: self._lanes or self._closed)
            if self._closed:
                return None
            waiting = self._lanes.pop(lane := next(iter(self._lanes)))
            if len(waiting) > 1:
                self._lanes[lane] = waiting
            return waiting.popleft()

"""A query's course in time: its deadline, its state, the trace of its moves, and what it waits to do."""

from collections.abc import Callable
from math import inf

from hearthnet.gateway.outcome import MOVES, State, Step, Trace
from hearthnet.net.runtime import Runtime, Timer

# A query is ended this much before its deadline, since many endings may be due together: a tenth of its
# time, within these bounds.
MARGIN_SECONDS = (0.05, 0.4)


class Course:
    def __init__(self, runtime: Runtime, waited: float, seconds: float) -> None:
        """The query has `seconds` in all, and has `waited` some of them."""
        margin = min(max(seconds / 10, MARGIN_SECONDS[0]), MARGIN_SECONDS[1])
        self.arrived = runtime.now() - waited
        self.deadline = self.arrived + seconds - margin
        self.state = State.QUEUED
        self.checked_since = inf
        """When an answer was first whole, and had to wait."""
        self.trace = Trace([Step(waited, self.state)])
        self._runtime = runtime
        self._pause: Timer | None = None

    def enter(self, state: State, cause: str = "", host: bytes | None = None) -> None:
        assert state in MOVES[self.state], f"a query may not go from {self.state} to {state}"
        self.state = state
        if state is State.CHECKING:
            self.checked_since = min(self.checked_since, self._runtime.now())
        self._stop_pause()
        self.note(cause, host)

    def note(self, cause: str, host: bytes | None) -> None:
        self.trace.add(Step(self._runtime.now() - self.arrived, self.state, cause, host))

    def pause(self, seconds: float, then: Callable[[], object]) -> None:
        """Call `then` later, unless the query has moved by then."""
        self._stop_pause()
        self._pause = self._runtime.call_later(seconds, then)

    def _stop_pause(self) -> None:
        if self._pause:
            self._pause.cancel()
            self._pause = None

"""A query's open attempts. The first host to sign anything has the query, and the others are cancelled."""

from collections.abc import Callable, Iterator
from functools import partial

from hearthnet.models.engine import Token
from hearthnet.net.runtime import Runtime
from hearthnet.overlay.client.attempt import Attempt, End
from hearthnet.overlay.client.uplink import TICK_SECONDS

Blamer = Callable[[Attempt, End], object]


class _Overtaken:
    """Hears a loser out until its first token, or no staller would be late for long enough to be blamed."""

    def __init__(self, blame: Blamer) -> None:
        self._blame = blame

    def on_tokens(self, attempt: Attempt, tokens: list[Token]) -> None:
        attempt.cancel()

    def on_end(self, attempt: Attempt, end: End) -> None:
        attempt.cancel()
        self._blame(attempt, end)


class Race:
    def __init__(self, runtime: Runtime) -> None:
        self._runtime = runtime
        self.awaited: list[Attempt] = []
        """The query only hedges until these have ended. Once one has won, it is alone."""
        self._late: list[Attempt] = []
        """These have had their time, but can still win."""
        self._watched: dict[Attempt, tuple[float, Callable[[Attempt], object]]] = {}

    def __iter__(self) -> Iterator[Attempt]:
        return iter([*self.awaited, *self._late])

    def watch(self, attempt: Attempt, expected: float, on_overdue: Callable[[Attempt], object]) -> None:
        """The clock ticks meanwhile, since only so can it tell the gateway's own lag from a host's."""
        self._watched[attempt] = expected, on_overdue
        self._runtime.clock.watch(self._on_tick, TICK_SECONDS)

    def won(self, winner: Attempt, laggard: bytes = b"", blame: Blamer | None = None) -> None:
        """The `laggard` is overdue, and has yet to show whether it is only late."""
        for attempt in self:
            if attempt is winner:
                continue
            if blame and attempt.host.id == laggard and attempt in self.awaited:
                attempt.hand_over(_Overtaken(blame))
            else:
                self.cancel(attempt)
        self.awaited, self._late = [winner], []
        self._watched.clear()

    def ended(self, attempt: Attempt) -> None:
        self.awaited.remove(attempt)
        self._watched.pop(attempt, None)
        if attempt.open:
            self._late.append(attempt)

    def cancel(self, attempt: Attempt) -> None:
        (self.awaited if attempt in self.awaited else self._late).remove(attempt)
        self._watched.pop(attempt, None)
        attempt.cancel()

    def _on_tick(self) -> bool:
        for attempt, (expected, on_overdue) in list(self._watched.items()):
            if attempt.is_overdue(expected):
                del self._watched[attempt]
                self._runtime.call_later(0, partial(on_overdue, attempt))
        return bool(self._watched)

"""The steady tick on which frames leave hosts and text leaves gateways.

A gateway's streams share one beat, and so their wake-ups. At a host each stream has its own, since an entry
could know a host by the phase of a shared one.
"""

from collections.abc import Callable

from hearthnet.ledger.records import Parameters
from hearthnet.net.runtime import Runtime

# More would let text run over half a second behind, and fewer would double the relays' frames.
FRAME_TICKS = 2
# A timer may fire this early, and must not land on the same tick again.
_EARLY_SECONDS = 0.005


def frame_ticks(parameters: Parameters) -> int:
    return min(parameters.frame_ticks, FRAME_TICKS)


class Beat:
    def __init__(self, runtime: Runtime, tick_seconds: float, origin: float = 0.0) -> None:
        """Ticks are counted from the `origin`, on the wall clock."""
        self.seconds = tick_seconds
        self._runtime = runtime
        self._origin = origin
        self._due: dict[int, list[Callable[[], object]]] = {}

    def at_next(self, ticks: int, callback: Callable[[], object], skip: int = 0) -> None:
        """Call back once, `skip` ticks after the next whose number is a multiple of `ticks`."""
        since = self._runtime.wall() - self._origin
        tick = (int((since + _EARLY_SECONDS) / self.seconds) // ticks + 1) * ticks + skip
        if tick not in self._due:
            self._due[tick] = []
            self._runtime.call_later(tick * self.seconds - since, lambda: self._fire(tick))
        self._due[tick].append(callback)

    def _fire(self, tick: int) -> None:
        for callback in self._due.pop(tick):
            callback()

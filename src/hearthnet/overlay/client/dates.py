"""The date, for a record that must not lapse early. A machine's clock may be wrong, and its ledger old."""

from collections.abc import Callable

from hearthnet.net.runtime import Runtime


class Dates:
    """In Unix seconds. A record lasts from the `latest`, and lapses by the `earliest`.

    So no one clock ends a record early, whether it is wrong or jumps.
    """

    def __init__(self, runtime: Runtime, ledger: Callable[[], float]) -> None:
        """`ledger` gives the date of the newest block."""
        self.now, self.wall = runtime.now, runtime.wall
        self.lead = 0
        """How far the machine's clock is ahead of the ledger's. One that is wrong can still count days."""
        self._ledger = ledger
        self._block, self._seen_at = ledger(), runtime.now()

    def by_ledger(self) -> float:
        """The ledger's date goes on by the timer, which no one sets. Time that it was off doesn't count."""
        now = self.now()
        if (block := self._ledger()) != self._block:
            self._block, self._seen_at = block, now
        return block + now - self._seen_at

    def earliest(self) -> float:
        return min(self.wall() - self.lead, self.by_ledger())

    def latest(self) -> float:
        """With a lease, this is not too early even if the machine's clock is."""
        return max(self.wall() - self.lead, self._ledger())

"""The ledger as a host's duties see it: its presence, its judging and its admission.

A host follows the ledger from its start to its stop. While it rests, its duties have no lease and hear of no
block, as if its connection were down. So none of them announces it, or calls on a model that is unloaded.
"""

from hearthnet.ledger.follow.history import Reader
from hearthnet.ledger.view import Ledger, Watcher


class Duty:
    def __init__(self, ledger: Ledger) -> None:
        self.roster = ledger.roster
        self._ledger = ledger
        self._off = False
        self._watchers: list[Watcher] = []

    def switch(self, off: bool) -> None:
        """Those that come back take in the whole roster, as after a snapshot."""
        returns, self._off = self._off and not off, off
        for watcher in self._watchers if returns else ():
            watcher(None)

    @property
    def height(self) -> int:
        return self._ledger.height

    @property
    def time(self) -> int:
        return self._ledger.time

    def leased(self) -> bool:
        return not self._off and self._ledger.leased()

    def hurry(self) -> None:
        if not self._off:
            self._ledger.hurry()

    def watch(self, watcher: Watcher) -> None:
        self._watchers.append(watcher)
        self._ledger.watch(lambda changes: self._off or watcher(changes))

    def submit(self, transaction: bytes) -> None:
        self._ledger.submit(transaction)

    def verdicts(self, after: int, done: Reader) -> None:
        self._ledger.verdicts(after, done)

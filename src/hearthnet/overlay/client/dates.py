"""The date, for a record that must not lapse early. A machine's clock may be wrong, and its ledger old."""

from collections.abc import Callable
from typing import NamedTuple


class Dates(NamedTuple):
    """In Unix seconds. A record lasts from the `latest`, and lapses by the `earliest`."""

    wall: Callable[[], float]
    ledger: Callable[[], float]

    def earliest(self) -> float:
        return min(self.wall(), self.ledger())

    def latest(self) -> float:
        return max(self.wall(), self.ledger())

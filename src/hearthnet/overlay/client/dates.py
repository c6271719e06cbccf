"""The date, for a record that must not lapse early. A machine's clock may be wrong, and its ledger old."""

from collections.abc import Callable
from typing import NamedTuple

# The newest block may be this old though nothing is wrong, so a clock is believed that far ahead of it.
LAG_SECONDS = 300


class Dates(NamedTuple):
    """In Unix seconds. A record lasts from the `latest`, and lapses by the `earliest`."""

    wall: Callable[[], float]
    ledger: Callable[[], float]

    def earliest(self) -> float:
        return min(self.wall(), self.ledger() + LAG_SECONDS)

    def latest(self) -> float:
        return max(self.wall(), self.ledger())

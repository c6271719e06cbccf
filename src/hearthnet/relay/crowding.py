"""How crowded each of a door's hosts is, by the openings that the door has passed it.

An opening is a share that the door may turn away: one that brings a conversation to a host. Later turns don't
count, or a host that stalls or drops them would look idle.

It is the one measure of a host's load that the host has no say in. So a host that draws more than its share,
by a boast of speed or by hiding a part's demand, is soon passed over.

Invariant: a host is crowded only beside the door's other hosts of its kind. So however much junk is sent, and
wherever, a door calls at most a quarter of its hosts crowded.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable
from math import exp, inf

from hearthnet.ledger.records import Node
from hearthnet.overlay.wire.cells import Crowding

# Openings are counted over about this long.
MEMORY_SECONDS = 200.0
# A host is busy with so many openings more than three hosts in four stay within.
BUSY_OPENINGS = 1
# It is swamped above this multiple of that count, and so many more.
SWAMPED_RATIO, SWAMPED_OPENINGS = 1.3, 3


class Crowds:
    def __init__(self, now: Callable[[], float]) -> None:
        self._now = now
        self._reviewed = now()
        self._counts: dict[bytes, float] = {}
        self._limits: dict[tuple[str, bool], tuple[float, float]] = {}
        """For busy and swamped. By model and membership, which decide a host's share of the traffic."""

    def admit(self, host: Node, tolerates: Crowding) -> Crowding | None:
        """Count a share for the host, or return the crowding for which it is turned away."""
        if tolerates is Crowding.SWAMPED:
            return None
        count = self._counts.get(host.id, 0.0)
        busy, swamped = self._limits.get((host.model, host.member), (inf, inf))
        crowding = Crowding.SWAMPED if count > swamped else Crowding.BUSY if count > busy else Crowding.NONE
        if crowding > tolerates:
            return crowding
        self._counts[host.id] = count + 1
        return None

    def review(self, hosts: Iterable[Node]) -> None:
        """Age the counts, and keep only those of `hosts`, which are the door's now."""
        kept = exp((self._reviewed - self._now()) / MEMORY_SECONDS)
        self._reviewed = self._now()
        old, self._counts, kinds = self._counts, {}, defaultdict(list)
        for host in hosts:
            count = self._counts[host.id] = old.get(host.id, 0.0) * kept
            kinds[host.model, host.member].append(count)
        self._limits = {kind: _limits(sorted(counts)) for kind, counts in kinds.items()}


def _limits(counts: list[float]) -> tuple[float, float]:
    upper = counts[3 * len(counts) // 4]
    return upper + BUSY_OPENINGS, SWAMPED_RATIO * upper + SWAMPED_OPENINGS

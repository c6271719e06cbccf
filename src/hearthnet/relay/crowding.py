"""How crowded each of a door's hosts is, by the openings that the door has passed it.

An opening is a share that the door may turn away: one that brings a conversation to a host. Later turns don't
count, or a host that stalls or drops them would look idle.

It is the one measure of a host's load that the host has no say in. So a host that draws more than its share,
by a boast of speed or by hiding a part's demand, is soon passed over.

A door also hears complaints of a host's delays. Each gateway meets a staller too seldom to learn, but the
door hears from them all. It can't tell a true complaint from a false one, or an opening from junk.

Invariant: a host is crowded or late only beside the door's other hosts of its kind. So however much junk is
sent, and wherever, a door turns away from at most a quarter of them, but for a few openings between reviews.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from heapq import nlargest
from math import exp, inf
from statistics import median_low

from hearthnet.ledger.records import Node
from hearthnet.overlay.wire.cells import Crowding

# Openings are counted over about this long.
MEMORY_SECONDS = 200.0
# A host is busy with so many openings more than three hosts in four stay within.
BUSY_OPENINGS = 1
# It is swamped above this multiple of that count, and so many more.
SWAMPED_RATIO, SWAMPED_OPENINGS = 1.3, 3
# So many small openings for each host since the last review are a burst, in which every host soon passes that
# review's limits. The rest of them go by the present counts.
BURST_OPENINGS = 4
# The share of a prompt of a few lines. With longer ones, that rule lets one user's overload hurt others.
SMALL_BYTES = 1024
# Complaints are counted over about this long, so a staller gets another query every few minutes.
COMPLAINT_SECONDS = 600.0
# A host is late above this multiple of the median host's complaints, and so many more. One mishap is free.
LATE_RATIO, LATE_COMPLAINTS = 2.0, 1.5
FADED = 0.1
# More queries pass a late host by than a crowded one, and each may draw a colluder instead. So while any host
# is late, the quarter shrinks to so many fifths of itself, and false complaints win no more than junk does.
FIFTHS_IF_LATE = 4


def _faded(counts: dict[bytes, float], kept: float) -> dict[bytes, float]:
    return {host: count * kept for host, count in counts.items() if count * kept > FADED}


class Crowds:
    def __init__(self, now: Callable[[], float]) -> None:
        self._now = now
        self._reviewed, self._reviews = now(), 0
        self._counts: dict[bytes, float] = {}
        self.complaints: dict[bytes, float] = {}
        self._shares: dict[bytes, float] = {}
        """All that came for each host over the same time, unless it was turned away as late."""
        self._accused: set[bytes] = set()
        """Complaints since the last review count as one, since one mishap can end many streams."""
        self._late: set[bytes] = set()
        self._kinds: dict[tuple[str, bool], list[bytes]] = {}
        """The hosts by model and membership, which decide their share of the traffic."""
        self._small = Counter[tuple[str, bool]]()
        """The small openings since the last review, by kind."""
        self._places: dict[tuple[str, bool], int] = {}
        """How many hosts may be turned away from, by kind."""
        self._limits: dict[tuple[str, bool], tuple[float, float]] = {}
        """For busy and swamped, by kind."""

    def admit(self, host: Node, tolerates: Crowding, size: float = inf) -> Crowding | None:
        """Count a share of `size` bytes for the host, or return the crowding for which it is turned away."""
        if host.id in self._late and tolerates < Crowding.LATE:
            return Crowding.LATE
        self._shares[host.id] = self._shares.get(host.id, 0.0) + 1
        if tolerates >= Crowding.SWAMPED:
            return None
        count = self._counts.get(host.id, 0.0)
        busy, swamped = self._limits.get(kind := (host.model, host.member), (inf, inf))
        if size <= SMALL_BYTES and kind in self._kinds:
            self._small[kind] += 1
            if self._small[kind] > BURST_OPENINGS * len(self._kinds[kind]):
                busy, swamped = self._present_limits(kind)
        crowding = Crowding.SWAMPED if count > swamped else Crowding.BUSY if count > busy else Crowding.NONE
        if crowding > tolerates:
            return crowding
        self._counts[host.id] = count + 1
        return None

    def complain(self, host: Node) -> None:
        if host.id not in self._accused:
            self._accused.add(host.id)
            self.complaints[host.id] = self.complaints.get(host.id, 0.0) + 1

    def review(self, hosts: Iterable[Node]) -> None:
        """Age the counts. `hosts` are those that take queries now. A rest sheds no complaint or share."""
        age, self._reviewed = self._now() - self._reviewed, self._now()
        old, self._counts, self._kinds = self._counts, {}, defaultdict(list)
        for host in hosts:
            self._counts[host.id] = old.get(host.id, 0.0) * exp(-age / MEMORY_SECONDS)
            self._kinds[host.model, host.member].append(host.id)
        kept = exp(-age / COMPLAINT_SECONDS)
        self.complaints, self._shares = _faded(self.complaints, kept), _faded(self._shares, kept)
        self._late, self._places, self._reviews = set(), {}, self._reviews + 1
        for kind in self._kinds:
            self._judge(kind)
        self._limits = {kind: self._present_limits(kind) for kind in self._kinds}
        self._small.clear()
        self._accused.clear()

    def _judge(self, kind: tuple[str, bool]) -> None:
        """A host with few shares is allowed fewer complaints. Many earn it no more: they may be junk."""
        hosts = self._kinds[kind]
        allowed = LATE_RATIO * median_low(self.complaints.get(host, 0.0) for host in hosts)
        usual = max(1.0, median_low(self._shares.get(host, 0.0) for host in hosts))

        def excess(host: bytes) -> float:
            return self.complaints.get(host, 0.0) - allowed * min(1.0, self._shares.get(host, 0.0) / usual)

        places, late = (len(hosts) - 1) // 4, [host for host in hosts if excess(host) > LATE_COMPLAINTS]
        # A part of a place is had at that share of the reviews.
        self._places[kind] = (FIFTHS_IF_LATE * places + self._reviews % 5) // 5 if late else places
        self._late.update(nlargest(self._places[kind], late, key=excess))

    def _present_limits(self, kind: tuple[str, bool]) -> tuple[float, float]:
        counts = sorted(inf if host in self._late else self._counts[host] for host in self._kinds[kind])
        upper = counts[-1 - self._places[kind]]
        return upper + BUSY_OPENINGS, SWAMPED_RATIO * upper + SWAMPED_OPENINGS

"""What hosts have said in declining one query, and how much of it still holds."""

from collections.abc import Callable
from typing import NamedTuple

from hearthnet.ledger.records import Node
from hearthnet.models.engine import Busy
from hearthnet.models.outline import BYTES_PER_TOKEN
from hearthnet.routing.lots import Offer

# A decline stands this long. After that its host is like any other.
STANDING_SECONDS = 3.0
# A host that declines again and again counts as a new reader for this long. It outlasts a query's wait in an
# overload, when every further reader would be wasted.
NEW_READER_SECONDS = 6.0
# A query's way back to a host, and the decline's way here, during which the host reads on.
TRIP_SECONDS = 0.1
# One host is believed that a prompt is this many times as long as its bytes suggest, and two that it has a
# token for each byte. A longer prompt earns a longer patience, which a staller would take.
LONE_SCALE, MAX_SCALE = 1.25, BYTES_PER_TOKEN


class Decline(NamedTuple):
    busy: Busy
    heard: float
    wasted: float
    """The seconds that the query has spent on this host's late replies, and on returns that it declined."""

    @property
    def queue(self) -> float:
        return self.busy.wait - self.busy.reading

    def offer(self, host: Node, now: float) -> Offer:
        """What is left of the wait that it named. A host with no queue has been reading the prompt since."""
        wait, reading = self.busy.wait, self.busy.reading
        left = max(0.0, wait - (now - self.heard))
        unread = min(reading, max(0.0, left - TRIP_SECONDS)) if reading > wait / 2 else reading
        return Offer(host, max(0.0, left - reading), unread)


class Declines:
    def __init__(self, now: Callable[[], float]) -> None:
        self._now = now
        self.standing: dict[bytes, Decline] = {}
        """Each host's last decline, if that was recent at the last `review`."""
        self.liars: set[bytes] = set()
        """Hosts that declined a return although they could meet its patience, by their own word."""
        self._first_heard: dict[bytes, float] = {}
        self._lengths: dict[bytes, int] = {}

    def tokens(self, estimate: int) -> int:
        """The prompt's length, as far as these hosts are believed about it."""
        longest, second, *_ = [*sorted(self._lengths.values(), reverse=True), 0, 0]
        return max(estimate, min(longest, round(LONE_SCALE * estimate)), min(second, MAX_SCALE * estimate))

    def add(self, host: bytes, busy: Busy, patience: float, late: float) -> None:
        if host in self.standing and busy.wait <= patience:
            self.liars.add(host)
        now = self._now()
        self.standing[host] = Decline(busy, now, now - self._first_heard.setdefault(host, now - late))
        self._lengths[host] = max(busy.tokens, self._lengths.get(host, 0))

    def retract(self, host: bytes) -> None:
        """Believe nothing that this host has said."""
        self.standing.pop(host, None)
        self._lengths.pop(host, None)

    def review(self) -> None:
        oldest = self._now() - STANDING_SECONDS
        self.standing = {host: said for host, said in self.standing.items() if said.heard > oldest}

    def is_new(self, host: bytes) -> bool:
        """Whether even its first decline is recent. Declining again doesn't prolong that."""
        return self._first_heard[host] > self._now() - NEW_READER_SECONDS

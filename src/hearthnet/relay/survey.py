"""Which other relays are slow or down, as this one finds on its own links. It tells those who enter here.

A gateway asks too seldom to learn that of any relay by itself, and a relay has a link to each.
"""

from array import array
from itertools import count
from statistics import median_low

from hearthnet.ledger.roster import Roster
from hearthnet.net.runtime import Link, Runtime
from hearthnet.overlay.wire import cells

# A relay is slow if its best recent round trip is this much over the median.
SLOW_SECONDS = 0.3
# Any relay may be a middle, so each link is timed about once a minute, and a slow one sooner.
REVIEWS_A_SWEEP, REVIEWS_IF_SLOW = 32, 4
_SAMPLES = 2


class Survey:
    def __init__(self, runtime: Runtime, roster: Roster, own: bytes) -> None:
        self._runtime = runtime
        self._roster = roster
        self._own = own
        self._round_trips: dict[Link, list[float]] = {}
        self._echoes: dict[Link, tuple[bytes, float]] = {}
        self._turns = count()
        self._bad = array("I")
        """Packed, since each link keeps the list that it was last told."""
        self._told: dict[Link, array[int]] = {}

    def on_relay_link(self, link: Link) -> None:
        self._round_trips[link] = []
        self._echo(link)

    def on_echoed(self, link: Link, name: bytes) -> None:
        if link in self._echoes and self._echoes[link][0] == name:
            samples = self._round_trips[link]
            samples[:] = [*samples, self._runtime.now() - self._echoes.pop(link)[1]][-_SAMPLES:]
            if len(samples) < _SAMPLES and samples[0] > SLOW_SECONDS:
                self._echo(link)

    def on_link_lost(self, link: Link) -> None:
        for table in (self._round_trips, self._echoes, self._told):
            table.pop(link, None)

    def tell(self, link: Link) -> None:
        """Bring a gateway up to date. Only those that are asking are worth the bytes."""
        if (told := self._told.get(link, array("I"))) != self._bad:
            self._told[link] = self._bad
            link.send(cells.avoid({*told} ^ {*self._bad}))

    def review(self) -> None:
        """Judge the relays anew, and time those again whose turn it is."""
        best = {link: min(samples) for link, samples in self._round_trips.items() if samples}
        limit = median_low(best.values() or [0.0]) + SLOW_SECONDS
        slow = [link for link, seconds in best.items() if seconds > limit]
        late, linked = {link.peer for link in slow}, {self._own, *(link.peer for link in self._round_trips)}
        # One without a link is down, or so new that a query would wait for the handshake.
        bad = [relay for relay in self._roster.relays() if relay.id in late or relay.id not in linked]
        # If they are more than it is believed about, a slow relay is better than none.
        bad.sort(key=lambda relay: relay.id in linked)
        named = bad[: cells.most_avoided(len(self._roster.relay_numbers))]
        if turn := next(self._turns):  # At the first, none has been dialled yet.
            self._bad = array("I", sorted(relay.number for relay in named))
        due = list(best)[turn % REVIEWS_A_SWEEP :: REVIEWS_A_SWEEP]
        for link in (*due, *slow[turn % REVIEWS_IF_SLOW :: REVIEWS_IF_SLOW]):
            self._echo(link)

    def _echo(self, link: Link) -> None:
        if link not in self._echoes:
            name = self._runtime.random(cells.CIRCUIT_BYTES)
            self._echoes[link] = (name, self._runtime.now())
            link.send(cells.ECHO + name)
            link.expect()

"""When a gateway that nobody uses stops following the ledger, and what it knows meanwhile.

Invariants:
1. Resting gives no lease. The old one runs out, and a new one takes a certified head as ever.
2. Its relays' word decides only what a resting gateway says of its health. It asks for that at a fixed pace,
   so no relay can tell when someone looks.
"""

from collections.abc import Callable, Sequence
from math import inf

from hearthnet.crypto.hashing import digest
from hearthnet.ledger.follow.messages import Outlook
from hearthnet.ledger.roster import Roster
from hearthnet.net.runtime import Link, Runtime
from hearthnet.net.wire import encode

# By now following has cost about as much as the snapshot that ends a rest.
UNUSED_SECONDS = 3600.0
OUTLOOK_SECONDS = 5.0
# It wakes after this long without assurance, since the fault may be its entries' alone. Each gateway takes up
# to a quarter off, which spares relays a rush for snapshots.
UNASSURED_SECONDS = 120.0
# How long catching up may go without progress before it counts as an outage: a few blocks, and silent relays.
WAKING_SECONDS = 12.0
# Among so few relays, any move ends a rest at once. Among more, some relay has always moved, so each further
# one adds this much to the shortest rest that moves can end. With 300 that is eight hours.
FEW_RELAYS = 12
SECONDS_A_RELAY = 100.0
# An outlook's digests need only differ when the rosters do.
_DIGEST_BYTES = 6


def outlook_of(roster: Roster, serves: bool) -> Outlook:
    """The digest of the models covers the gate and upgrades too, since a change of any must end a rest."""
    listed = [roster.models[name] for name in sorted(roster.models)]
    models = digest(b"models", encode((listed, roster.gate.since, roster.upgrade)))
    relays = digest(b"addresses", encode(sorted((relay.id, relay.address) for relay in roster.relays())))
    return Outlook(serves, models[:_DIGEST_BYTES], relays[:_DIGEST_BYTES])


class Rest:
    def __init__(self, runtime: Runtime, leased: Callable[[], bool]) -> None:
        self.allowed: Callable[[], bool] = lambda: False
        """Whether the node is ready, and has nothing under way."""
        self.resting = False
        self._runtime = runtime
        self._leased = leased
        self._used = runtime.now()
        self._waking_until = -inf
        self._assured_at = self._began = self._used
        self._lost_link = False
        self._words: dict[Link, bool] = {}
        """What each link last said of the outlook. Silence is a no."""
        self._awaited: dict[Link, bool] = {}
        """The same for the last request, which may yet be answered."""

    @property
    def unused(self) -> bool:
        return self._runtime.now() >= self._used + UNUSED_SECONDS and not self.resting

    @property
    def assured(self) -> bool:
        """Whether at least half of its relays say that the network serves queries."""
        return 2 * sum(self._words.values()) >= len(self._words)

    @property
    def unassured_seconds(self) -> float:
        return 0.0 if self.assured else self._runtime.now() - self._assured_at

    @property
    def waking(self) -> bool:
        """Whether it is catching up after its start or a rest, which is no outage."""
        return self._runtime.now() < self.awake_at

    @property
    def awake_at(self) -> float:
        """When it caught up, or by when it should have."""
        if self._runtime.now() < self._waking_until and self._leased():
            self._waking_until = self._runtime.now()
        return self._waking_until

    def note_use(self) -> None:
        self._used = self._runtime.now()

    def begin(self) -> None:
        self.resting, self._words, self._awaited = True, {}, {}
        self._began, self._lost_link = self._runtime.now(), False

    def end(self) -> None:
        """Call it again with each step of a leap, which a slow link may draw out."""
        self.resting, self._waking_until = False, self._runtime.now() + WAKING_SECONDS

    def wake_by(self, time: float) -> None:
        self._waking_until = max(self._waking_until, time)

    def on_asked(self, link: Link, links: Sequence[Link]) -> None:
        """A new link counts with the others until it has been asked."""
        words = self._words | self._awaited
        self._words = {each: words.get(each, self.assured) for each in links}
        self._awaited = {link: False}
        if self.assured:
            self._assured_at = self._runtime.now()

    def on_link_lost(self) -> None:
        self._lost_link = True

    def is_outdated(self, roster: Roster, outlook: Outlook) -> bool:
        """Whether to fetch a newer roster. An entry that has moved must be found before the others move."""
        if not (self.resting and outlook.models):
            return False
        ours = outlook_of(roster, outlook.serves)
        shortest = 0 if self._lost_link else SECONDS_A_RELAY * (len(roster.relay_numbers) - FEW_RELAYS)
        moved = ours.relays != outlook.relays and self._runtime.now() - self._began >= shortest
        return moved or ours.models != outlook.models

    def on_word(self, link: Link, serves: bool) -> None:
        if link in self._awaited:
            self._awaited[link] = serves

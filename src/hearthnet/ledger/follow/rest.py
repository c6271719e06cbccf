"""When a gateway that nobody uses stops following the ledger, and what it knows meanwhile.

Invariants:
1. Resting gives no lease. The old one runs out, and a new one takes a certified head as ever.
2. Its relays' word decides only what a resting gateway says of its health. It asks for that at a fixed pace,
   so no relay can tell when someone looks.
"""

from collections.abc import Callable, Sequence
from math import inf

from hearthnet.net.runtime import Link, Runtime

# By now following has cost about as much as the snapshot that ends a rest.
UNUSED_SECONDS = 3600.0
OUTLOOK_SECONDS = 5.0
# It wakes after this long without assurance, since the fault may be its entries' alone. Each gateway takes up
# to a quarter off, which spares relays a rush for snapshots.
UNASSURED_SECONDS = 120.0
# How long catching up may go without progress before it counts as an outage: a few blocks, and silent relays.
WAKING_SECONDS = 12.0


class Rest:
    def __init__(self, runtime: Runtime, leased: Callable[[], bool]) -> None:
        self.allowed: Callable[[], bool] = lambda: False
        """Whether the node is ready, and has nothing under way."""
        self.resting = False
        self._runtime = runtime
        self._leased = leased
        self._used = runtime.now()
        self._waking_until = -inf
        self._assured_at = self._used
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
        """Whether it is catching up after a rest, which is no outage."""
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

    def end(self) -> None:
        """Call it again with each step of a leap, which a slow link may draw out."""
        self.resting, self._waking_until = False, self._runtime.now() + WAKING_SECONDS

    def on_asked(self, link: Link, links: Sequence[Link]) -> None:
        """A new link counts with the others until it has been asked."""
        words = self._words | self._awaited
        self._words = {each: words.get(each, self.assured) for each in links}
        self._awaited = {link: False}
        if self.assured:
            self._assured_at = self._runtime.now()

    def on_word(self, link: Link, serves: bool) -> None:
        if link in self._awaited:
            self._awaited[link] = serves

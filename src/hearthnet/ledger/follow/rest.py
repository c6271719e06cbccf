"""When a gateway that nobody uses stops following the ledger, and what it knows meanwhile.

Invariants:
1. Resting gives no lease. The old one runs out, and a new one takes a certified head as ever.
2. Its relays' word decides only what a resting gateway says of its health. It asks for that at a fixed pace,
   so no relay can tell when someone looks.
"""

from collections import deque
from collections.abc import Callable
from math import inf

from hearthnet.net.runtime import Link, Runtime

# By now following has cost about as much as the snapshot that ends a rest.
UNUSED_SECONDS = 3600.0
OUTLOOK_SECONDS = 5.0
# Most of so many requests must get a yes, so that one entry of three neither raises an alarm nor hides one.
OUTLOOKS = 3
# How long catching up may go without progress before it counts as an outage: a few blocks, and silent relays.
WAKING_SECONDS = 12.0


class Rest:
    def __init__(self, runtime: Runtime, leased: Callable[[], bool]) -> None:
        self.allowed: Callable[[], bool] = lambda: False
        """Whether the node is ready, and has nothing under way."""
        self.resting = False
        self.asked: Link | None = None
        self._runtime = runtime
        self._leased = leased
        self._used = runtime.now()
        self._waking_until = -inf
        self._words: deque[bool] = deque(maxlen=OUTLOOKS + 1)
        """What each request for the outlook brought. The last may yet be answered."""

    @property
    def unused(self) -> bool:
        return self._runtime.now() >= self._used + UNUSED_SECONDS and not self.resting

    @property
    def assured(self) -> bool:
        """Whether its relays say that the network serves queries."""
        return 2 * sum(list(self._words)[:-1]) > OUTLOOKS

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
        self.resting = True
        self._words.extend([True] * (OUTLOOKS + 1))

    def end(self) -> None:
        """Call it again with each step of a leap, which a slow link may draw out."""
        self.resting, self._waking_until = False, self._runtime.now() + WAKING_SECONDS

    def on_asked(self, link: Link) -> None:
        self.asked = link
        self._words.append(False)

    def on_word(self, link: Link, serves: bool) -> None:
        if link is self.asked:
            self._words[-1] = serves

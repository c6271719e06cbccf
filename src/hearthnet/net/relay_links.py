"""Keeps links to a chosen set of relays, dialling again when one is lost."""

import logging
from collections.abc import Mapping
from math import inf

from hearthnet.crypto.signing import SigningKey
from hearthnet.net.runtime import Link, LinkHandler, PeerError, Runtime, uniform
from hearthnet.net.troubles import Troubles

log = logging.getLogger(__name__)

FIRST_REDIAL_SECONDS = 0.25
# The longest wait before a dial, which bounds how long service takes to return after a partition.
LONGEST_REDIAL_SECONDS = 3.0


class RelayLinks:
    """`handler.on_close` also reports failed dials, after `failing` has been updated."""

    def __init__(self, runtime: Runtime, key: SigningKey | None, handler: LinkHandler) -> None:
        self.open: dict[bytes, Link] = {}
        self.failing: dict[bytes, int] = {}
        """Wanted relays whose link was lost, and how many times in a row."""
        self._troubles = Troubles()
        self._untold = True
        self._runtime = runtime
        self._key = key
        self._handler = handler
        self._wanted: Mapping[bytes, str] = {}
        self._links: dict[bytes, Link] = {}
        self._resting: set[bytes] = set()
        self._refused: set[Link] = set()
        """Those that are closing for a message that we refused. A new link would bring the same."""

    @property
    def trouble(self) -> str:
        """While no link is open: what a dial has shown, or else waits for, as a sentence for the user."""
        waits = (link.trouble for link in self._links.values() if not self.open)
        return self._troubles.first or next(filter(None, waits), "")

    @property
    def all_fail(self) -> bool:
        return len(self.failing) == len(self._wanted)

    @property
    def dialled(self) -> bool:
        """Whether a link is open, or each dial has failed. A wait for relays' replies counts from then."""
        return bool(self.open) or self.all_fail

    def want(self, addresses: Mapping[bytes, str]) -> None:
        """An empty address keeps a link that is open, and never dials it again."""
        self._wanted = addresses
        self.failing = {relay: count for relay, count in self.failing.items() if relay in addresses}
        self._troubles.keep(addresses)
        for relay, link in self._links.items():
            if relay not in addresses:
                link.close()
        for relay in addresses:
            self._dial(relay)

    def dial_as(self, key: SigningKey | None) -> None:
        """Replace its links with those of another identity, or of none."""
        if key is not self._key:
            self._key = key
            for link in list(self._links.values()):
                link.close()

    def on_open(self, link: Link) -> None:
        assert link.peer
        self.open[link.peer] = link
        self.failing.pop(link.peer, None)
        self._troubles.clear()
        self._untold = True
        self._handler.on_open(link)

    def on_message(self, link: Link, message: bytes) -> None:
        try:
            self._handler.on_message(link, message)
        except PeerError:
            self._refused.add(link)
            raise

    def on_close(self, link: Link) -> None:
        relay = link.peer
        assert relay
        del self._links[relay]
        self.open.pop(relay, None)
        refused = link in self._refused
        self._refused.discard(link)
        if relay in self._wanted:
            if not self.open:
                self._troubles.note(relay, link.trouble)
            failures = self.failing[relay] = self.failing.get(relay, 0) + 1
            rest = min(inf if refused else FIRST_REDIAL_SECONDS * failures, LONGEST_REDIAL_SECONDS)
            self._resting.add(relay)
            self._runtime.call_later(rest * (0.5 + uniform(self._runtime) / 2), lambda: self._redial(relay))
        # The first dial to end is often that of a dead relay, and says nothing of the others.
        if self._untold and self._troubles.first and self.all_fail:
            self._untold = False
            log.warning("%s", self.trouble)
        self._handler.on_close(link)

    def _redial(self, relay: bytes) -> None:
        self._resting.discard(relay)
        self._dial(relay)

    def _dial(self, relay: bytes) -> None:
        if self._wanted.get(relay) and relay not in self._links and relay not in self._resting:
            self._links[relay] = self._runtime.dial(self._wanted[relay], relay, self._key, self)

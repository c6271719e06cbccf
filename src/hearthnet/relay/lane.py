"""The ledger's lane: a replica with its own links to other relays' replicas. No user's byte travels on them.

The lane also times probes to a few other relays, by which `throttle` sees the queue on this relay's uplink.
"""

from collections import deque
from collections.abc import Callable, Mapping, Sequence
from itertools import islice
from typing import Protocol

from cachetools import LRUCache

from hearthnet.crypto.hashing import shuffled
from hearthnet.crypto.signing import SigningKey
from hearthnet.ledger.consensus.replica import Replica
from hearthnet.ledger.records import Genesis
from hearthnet.ledger.view import RelayLedger
from hearthnet.net.bucket import Bucket
from hearthnet.net.crowd import Crowd
from hearthnet.net.mesh import Mesh
from hearthnet.net.runtime import LANE, Link, PeerError, Runtime
from hearthnet.net.store import Store
from hearthnet.net.subscriber import subscriber
from hearthnet.net.wire import LEDGER, PROBE, Codec, Count
from hearthnet.relay.addresses import candidates
from hearthnet.relay.throttle import PANEL

# Two links for each relay of the largest network, which both ends may dial at once.
MAX_RELAY_LINKS = 8192
# Strangers may be relays that are joining, or seats of a committee that we have yet to learn of.
MAX_STRANGER_LINKS = 1024
# Their messages a second, from one address and from all. Each may take 3 ms, and a joining relay sends a few.
ADDRESS_RATE = 20
STRANGERS_RATE = 100
STRANGERS_BURST = 300
# The relays that are probed are drawn again this often, so that a panel of liars doesn't last.
PANEL_SECONDS = 60.0
MAX_UNANSWERED_PROBES = 16

# None asks for the other's clock, which it gives in milliseconds.
_PROBES: Codec[int | None] = Codec(Count | None, PROBE)

Guesses = Mapping[bytes, Sequence[str]]
Probed = Callable[[bytes, float, float], object]
"""Told of a relay, when a probe was sent to it, and when it arrived by that relay's own clock."""


class LedgerLane(Protocol):
    """A lane as its forwarder uses it, in the same process or in another."""

    @property
    def ledger(self) -> RelayLedger: ...

    def suggest(self, guesses: Guesses) -> None:
        """Give the addresses to try beside relays' listed ones."""

    def probe(self, count: int) -> None: ...


class Lane:
    def __init__(
        self,
        replica_type: Callable[..., Replica],
        runtime: Runtime,
        genesis: Genesis,
        store: Store,
        key: SigningKey,
        listen: str,
        probed: Probed,
    ) -> None:
        self.mesh = Mesh(runtime, key, self._addresses, self)
        self.ledger = replica_type(runtime, genesis, store, key, self.send)
        self._runtime = runtime
        self._probed = probed
        self._guesses: Guesses = {}
        self._relays: Crowd[Link] = Crowd(MAX_RELAY_LINKS, lambda link: link.close())
        self._strangers: Crowd[Link] = Crowd(MAX_STRANGER_LINKS, lambda link: link.close())
        self._allowances: LRUCache[str, Bucket] = LRUCache(MAX_STRANGER_LINKS)
        self._shared_allowance = Bucket(STRANGERS_RATE, STRANGERS_BURST, runtime.now())
        self._panel: deque[Link] = deque()
        self._panel_until = 0.0
        self._probes: dict[Link, list[float]] = {}
        """When each that is unanswered was sent."""
        self.ledger.watch(self._dial_ahead)
        runtime.listen(listen + LANE, key, self)

    def send(self, relay: bytes, message: bytes) -> None:
        self.mesh.send(relay, message)

    def suggest(self, guesses: Guesses) -> None:
        for relay, addresses in guesses.items():
            for address in addresses:
                if address not in self._guesses.get(relay, ()):
                    self.mesh.try_address(relay, address + LANE)
        self._guesses = guesses

    def probe(self, count: int) -> None:
        now = self._runtime.now()
        if now >= self._panel_until or len(self._panel) < min(PANEL, len(self.mesh)):
            self._panel = deque(islice(shuffled(self._runtime.random(32), self.mesh.open_links()), PANEL))
            self._panel_until = now + PANEL_SECONDS
        for link in islice(self._panel, count):
            if len(sent := self._probes.setdefault(link, [])) < MAX_UNANSWERED_PROBES:
                sent.append(now)
                link.send(_PROBES.encode(None))
        self._panel.rotate()

    def on_open(self, link: Link) -> None:
        if not link.peer:
            link.close()
        # One that we dialled while it was unlisted keeps this link if it joins again.
        elif self.mesh.dialled(link) or self.ledger.roster.is_relay(link.peer):
            self.ledger.link_up(link.peer, self.mesh.opened(link))
            self._relays.add(link.peer, link)
        else:
            self._strangers.add(subscriber(link.address), link)

    def on_message(self, link: Link, message: bytes) -> None:
        if link in self._strangers and not self._hears_stranger(link):
            return
        if message[0] == LEDGER:
            self.ledger.on_message(link, message)
        elif message[0] != PROBE:
            raise PeerError("not a message for the lane")
        elif (clock := _PROBES.decode(message)) is None:
            link.send(_PROBES.encode(int(1000 * self._runtime.now())))
        elif link.peer and (sent := self._probes.get(link)):
            self._probed(link.peer, sent.pop(0), clock / 1000)

    def on_close(self, link: Link) -> None:
        self._relays.discard(link)
        self._strangers.discard(link)
        self._probes.pop(link, None)
        if link in self._panel:
            self._panel.remove(link)
        self.mesh.closed(link)
        self.ledger.link_down(link)

    def _hears_stranger(self, link: Link) -> bool:
        """Identities are free, so strangers get a fixed part of the ledger's time, until they are listed."""
        if link.peer and self.ledger.roster.is_relay(link.peer):
            self._strangers.discard(link)
            self.on_open(link)
            return True
        now, source = self._runtime.now(), subscriber(link.address)
        own = self._allowances.setdefault(source, Bucket(ADDRESS_RATE, STRANGERS_BURST, now))
        return own.take(1, now) and self._shared_allowance.take(1, now)

    def _addresses(self, relay: bytes) -> list[str]:
        return [address + LANE for address in candidates(self.ledger, relay, self._guesses.get(relay, ()))]

    def _dial_ahead(self, changes: object) -> None:
        """Seats link up at once, or a leader would meet all the handshakes as it has to propose."""
        self.mesh.forget_departed()
        own, seats = self.ledger.voter.id, self.ledger.chain.seat_of
        for relay in seats if own in seats else ():
            if relay > own:
                self.mesh.link(relay)

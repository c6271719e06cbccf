"""Where other relays may be, while the roster can't be trusted to say.

Only a block changes a listed address, and seats that have moved must find each other to make one. Nor has
a seat that was unlisted any address. So a relay without a lease states its address on each link, and asks its
peers in turn for the relays that it can't dial.

An answer is only a guess to try beside the listed address. A link's handshake proves who was reached, so a
false one costs a dial.
"""

from collections.abc import Iterable
from itertools import count
from typing import Annotated

from msgspec import Meta

from hearthnet.ledger.records import Role
from hearthnet.ledger.view import RelayLedger
from hearthnet.net.mesh import Mesh
from hearthnet.net.runtime import Link, PeerError
from hearthnet.net.wire import ADDRESSES, Codec, Id, Record

# More than the largest committee can lack.
MAX_SOUGHT = 256

_Address = Annotated[str, Meta(max_length=260)]


class Here(Record, tag=1):
    address: _Address


class Where(Record, tag=2):
    relays: Annotated[tuple[Id, ...], Meta(max_length=MAX_SOUGHT)]


class There(Record, tag=3):
    addresses: Annotated[dict[Id, _Address], Meta(max_length=MAX_SOUGHT)]


MESSAGES: Codec[Here | Where | There] = Codec(Here | Where | There, ADDRESSES)


def candidates(ledger: RelayLedger, relay: bytes, guesses: Iterable[str]) -> list[str]:
    """Likeliest first. A relay that has yet to catch up knows newer addresses from its checkpoint."""
    known = (ledger.contacts().get(relay), _listed(ledger, relay), *guesses)
    return list(dict.fromkeys(filter(None, known)))


def _listed(ledger: RelayLedger, relay: bytes) -> str | None:
    node = ledger.roster.nodes.get(relay)
    return node.address if node and node.role is Role.RELAY else None


class Addresses:
    def __init__(self, ledger: RelayLedger, mesh: Mesh, own: str) -> None:
        self._ledger = ledger
        self._mesh = mesh
        self._own = own
        self._stated: dict[bytes, str] = {}
        """What other relays have said of themselves, until the roster agrees."""
        self._guesses: dict[bytes, dict[bytes, str]] = {}
        """For each relay, what each peer last said. So a liar replaces only its own."""
        self._asked: Link | None = None
        self._turns = count()

    def listed(self, relay: bytes) -> str | None:
        return _listed(self._ledger, relay)

    def candidates(self, relay: bytes) -> list[str]:
        return candidates(self._ledger, relay, self._guesses.get(relay, {}).values())

    def guesses(self) -> dict[bytes, list[str]]:
        return {relay: list(dict.fromkeys(said.values())) for relay, said in self._guesses.items()}

    def on_relay_link(self, link: Link) -> None:
        if not self._ledger.leased():
            link.send(MESSAGES.encode(Here(self._own)))

    def review(self) -> None:
        is_relay = self._ledger.roster.is_relay
        self._stated = {r: said for r, said in self._stated.items() if is_relay(r) and self.listed(r) != said}
        self._asked = None
        if self._ledger.leased():
            self._guesses.clear()
            return
        seats = set(self._seats())
        sought = sorted(self._lost(), key=lambda relay: relay not in seats)[:MAX_SOUGHT]
        if sought and (links := self._mesh.open_links()):
            self._asked = links[next(self._turns) % len(links)]
            self._asked.send(MESSAGES.encode(Where(tuple(sought))))

    def on_message(self, link: Link, message: bytes) -> None:
        if not link.peer:
            raise PeerError("a relay's message on an anonymous link")
        match MESSAGES.decode(message):
            case Here(address) if self._ledger.roster.is_relay(link.peer):
                self._stated[link.peer] = address
            case Where(relays) if self._ledger.roster.is_relay(link.peer):
                known = {r: found for r in relays if (found := self._stated.get(r) or self.listed(r))}
                link.send(MESSAGES.encode(There(known)))
            case There(addresses) if link is self._asked:
                self._asked = None
                for relay in self._lost():
                    if relay in addresses and addresses[relay] != self.listed(relay):
                        self._guesses.setdefault(relay, {})[link.peer] = addresses[relay]

    def _seats(self) -> list[bytes]:
        return [seat.id for seat in self._ledger.roster.epoch.committee]

    def _lost(self) -> list[bytes]:
        """The relays that could not be dialled, and the seats with no address to dial."""
        nowhere = [seat for seat in self._seats() if not self.candidates(seat)]
        return list(dict.fromkeys(self._mesh.lost() + nowhere))

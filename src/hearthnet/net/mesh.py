"""A relay's links to other relays: one for each pair, dialled by whichever needs it first."""

from collections.abc import Callable, Sequence

from hearthnet.crypto.signing import SigningKey
from hearthnet.net.runtime import Link, LinkHandler, Runtime
from hearthnet.net.troubles import Troubles

# How long a relay that could not be reached is reported as down without a new dial.
REDIAL_SECONDS = 1.0


class Mesh:
    """The owner's `handler` gets every event, and passes on to `opened` and `closed` those of relays.

    A relay with several possible addresses is dialled at the next after each failure.
    """

    def __init__(
        self,
        runtime: Runtime,
        key: SigningKey,
        addresses_of: Callable[[bytes], Sequence[str]],
        handler: LinkHandler,
    ) -> None:
        self._runtime = runtime
        self._key = key
        self._addresses_of = addresses_of
        self._handler = handler
        self._links: dict[bytes, Link] = {}
        self._dialling: dict[Link, float] = {}
        """Since when."""
        self._down: dict[bytes, tuple[int, float]] = {}
        """How many dials in a row have failed, and when the next may begin."""
        self._troubles = Troubles()

    @property
    def trouble(self) -> str:
        """The cause that a failed dial has shown since a link last opened, as a sentence for the user."""
        return self._troubles.first

    def __len__(self) -> int:
        return len(self._links)

    def any_open(self) -> bool:
        return any(link not in self._dialling for link in self._links.values())

    def open_links(self) -> list[Link]:
        return [link for link in self._links.values() if link not in self._dialling]

    def dialled(self, link: Link) -> bool:
        """Whether a link that has yet to be passed to `opened` began here."""
        return link in self._dialling

    def link(self, relay: bytes) -> Link | None:
        """A link that is open or being dialled."""
        if link := self._links.get(relay):
            return link
        failures, rest_until = self._down.get(relay, (0, 0.0))
        if relay == self._key.id or self._runtime.now() < rest_until:
            return None
        if not (addresses := self._addresses_of(relay)):
            return None
        link = self._links[relay] = self._dial(relay, addresses[failures % len(addresses)])
        return link

    def try_address(self, relay: bytes, address: str) -> None:
        """Unless a link is open. A dial under way may take seconds to fail, so this goes beside it."""
        if relay not in self._links or self._links[relay] in self._dialling:
            self._dial(relay, address)

    def _dial(self, relay: bytes, address: str) -> Link:
        link = self._runtime.dial(address, relay, self._key, self._handler)
        self._dialling[link] = self._runtime.now()
        return link

    def unreachable(self, relay: bytes) -> bool:
        """Whether the last dial failed, and no link has opened since."""
        return relay in self._down

    def lost(self) -> list[bytes]:
        """The relays that are `unreachable`."""
        return list(self._down)

    def send(self, relay: bytes, message: bytes) -> None:
        if link := self.link(relay):
            link.send(message)

    def opened(self, link: Link) -> float:
        """The newest link wins: a relay that dials again has lost the old one, though we may not know.

        Returns since when messages may have waited for this one.
        """
        assert link.peer
        self._down.pop(link.peer, None)
        self._links[link.peer] = link
        self._troubles.clear()
        return self._dialling.pop(link, self._runtime.now())

    def closed(self, link: Link) -> None:
        failed = self._dialling.pop(link, None) is not None
        if link.peer and self._links.get(link.peer) is link:
            del self._links[link.peer]
            if failed:
                self._troubles.note(link.peer, link.trouble)
                failures, _ = self._down.get(link.peer, (0, 0.0))
                self._down[link.peer] = (failures + 1, self._runtime.now() + REDIAL_SECONDS)

    def forget_departed(self) -> None:
        self._down = {relay: down for relay, down in self._down.items() if self._addresses_of(relay)}
        self._troubles.keep(self._down)

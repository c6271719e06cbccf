"""Which links may enter here. There is no way round, since middles and doors serve only listed relays."""

from hearthnet.ledger.view import Ledger
from hearthnet.net.runtime import Link
from hearthnet.overlay.keyring import proven_key


class Turnstile:
    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self._proven: dict[Link, tuple[bytes, ...]] = {}
        """Each link that has asked to enter, with the key of its last proof."""

    def on_proof(self, link: Link, body: bytes) -> None:
        self._proven[link] = (proven_key(body, link),)

    def admits(self, link: Link) -> bool:
        return self._ledger.roster.gate.admits(self._proven.setdefault(link, ()), self._ledger.time)

    def shut_out(self) -> list[Link]:
        return [link for link in self._proven if not self.admits(link)]

    def on_link_lost(self, link: Link) -> None:
        self._proven.pop(link, None)

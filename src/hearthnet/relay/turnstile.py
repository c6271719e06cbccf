"""Which links may enter here. There is no way round, since middles and doors serve only listed relays."""

from hearthnet.ledger.gate import GRACE_MS
from hearthnet.ledger.view import Ledger
from hearthnet.net.runtime import Link, Runtime
from hearthnet.overlay.keyring import proven_key


class Turnstile:
    def __init__(self, runtime: Runtime, ledger: Ledger) -> None:
        self._runtime = runtime
        self._ledger = ledger
        self._proven: dict[Link, tuple[bytes, ...]] = {}
        """Each link that has asked to enter, with its last two keys. Our roster may lack the newer."""

    @property
    def blind(self) -> bool:
        """Whether a vote that our ledger has missed may have shut out anyone by now."""
        return not self._ledger.leased() and self._time() >= self._ledger.time + GRACE_MS

    def on_proof(self, link: Link, body: bytes) -> None:
        self._proven[link] = (proven_key(body, link), *self._proven.get(link, ()))[:2]

    def admits(self, link: Link) -> bool:
        return self._ledger.roster.gate.admits(self._proven.setdefault(link, ()), self._time())

    def shut_out(self) -> list[Link]:
        return [link for link in self._proven if not self.admits(link)]

    def on_link_lost(self, link: Link) -> None:
        self._proven.pop(link, None)

    def _time(self) -> float:
        """It runs on if our ledger stalls."""
        return max(self._ledger.time, 1000 * self._runtime.wall())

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
        self._offset = 1000 * (runtime.wall() - runtime.now())
        """From `Runtime.now` to the ledger's time. The wall clock stands in only until the first lease."""
        ledger.watch(lambda changes: self._set_time())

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

    def _set_time(self) -> None:
        if self._ledger.leased():
            self._offset = self._ledger.time - 1000 * self._runtime.now()

    def _time(self) -> float:
        """It runs on if our ledger stalls."""
        return max(self._ledger.time, self._offset + 1000 * self._runtime.now())

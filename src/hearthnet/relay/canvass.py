"""A relay asks the others whether they can vote, for a command that may not show them its address.

Only a round that began after a request answers it, so no relay that had stopped by then is counted.
"""

from collections.abc import Callable

from hearthnet.ledger.roster import Roster
from hearthnet.net.runtime import Link, Runtime

# It allows for the slowest links that work. Two rounds fit an asker's patience.
ROUND_SECONDS = 5.0
# More than the largest committee. It bounds what strangers can make a relay send in a round.
MAX_CANVASSED = 256


def canvassed(roster: Roster) -> list[bytes]:
    """Those with seats come first."""
    votes = roster.epoch.votes()
    return sorted((relay.id for relay in roster.relays()), key=lambda id: id not in votes)[:MAX_CANVASSED]


class Canvass:
    def __init__(
        self,
        runtime: Runtime,
        ask: Callable[[bytes], set[bytes]],
        tell: Callable[[Link, set[bytes]], object],
    ) -> None:
        """`ask` sends other relays a nonce, and returns their ids. `tell` gives an asker the result."""
        self._runtime = runtime
        self._ask = ask
        self._tell = tell
        self._nonce = b""
        self._askers: dict[Link, None] = {}
        self._next_askers: dict[Link, None] = {}
        self._awaited: set[bytes] = set()
        self._able: set[bytes] = set()

    def on_request(self, link: Link) -> None:
        self._next_askers[link] = None
        if not self._nonce:
            self._next_round()

    def on_answer(self, relay: bytes, nonce: bytes, able: bool) -> None:
        if nonce == self._nonce and relay in self._awaited:
            self._awaited.remove(relay)
            if able:
                self._able.add(relay)
            if not self._awaited:
                self._reply()

    def _next_round(self) -> None:
        self._reply()
        self._askers, self._next_askers = self._next_askers, {}
        self._nonce = self._runtime.random(32) if self._askers else b""
        if self._askers:
            self._awaited, self._able = self._ask(self._nonce), set()
            self._runtime.call_later(ROUND_SECONDS, self._next_round)

    def _reply(self) -> None:
        askers, self._askers = self._askers, {}
        for link in askers:
            self._tell(link, self._able)

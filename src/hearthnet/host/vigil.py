"""A host that is off the network still follows the ledger, so that it can bear witness after a power cut.

It has a follower of its own for that, on the host's store. The host's must stay behind, or it would announce
the host and take up a juror's duties.
"""

from hearthnet.crypto.signing import SigningKey
from hearthnet.host.doors import HostLinks
from hearthnet.host.hours import Plug
from hearthnet.ledger.follow.follower import Follower
from hearthnet.ledger.records import Genesis
from hearthnet.net.runtime import Runtime
from hearthnet.net.store import Store


class Vigil:
    def __init__(
        self, runtime: Runtime, genesis: Genesis, store: Store, key: SigningKey, invitation: bytes = b""
    ) -> None:
        self._plug = Plug(runtime)
        self._genesis = genesis
        self._store = store
        self._key = key
        self._invitation = invitation
        self.ledger: Follower | None = None
        """Most hosts never rest, and are spared a second roster."""

    def keep(self, kept: bool) -> None:
        self._plug.pull(not kept)
        if kept and not self.ledger:
            self.ledger = Follower(self._plug, self._genesis, self._store)
            self.ledger.witness.invitation = self._invitation
            HostLinks(self._plug, self.ledger, self._key, serves=False)

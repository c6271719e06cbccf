"""Whom entries serve. In a private network that is whoever holds the secret of one of the gate's keys.

The ledger has only public keys. So anyone may read it, and an entry checks a proof without the secret.
"""

from collections.abc import Collection, Mapping

from hearthnet.crypto.signing import SigningKey
from hearthnet.net.wire import Id, Record

# The version of a private network's genesis, which can gain no field. Earlier releases refuse that version.
FOUNDED_PRIVATE = 2
# For so long after a vote, entries still serve whom they served before. Meanwhile members get the new secret.
GRACE_MS = 45_000
# A client gives up a lease and this much sooner. However old its roster, no entry then has to refuse it.
_MARGIN_MS = 5000


class KeyHeld(Record, tag=46):
    """A founder's node has the secret of one of the gate's keys."""

    founder: Id
    key: Id


class Gate(Record, tag=45):
    """It is also the change that sets it."""

    since: int = 0
    """When the last vote for a private network carried. Zero in a public one."""
    keys: tuple[Id, ...] = ()
    """Those made since, of which only one stays once the gate is settled."""
    makers: tuple[Id, ...] = ()
    """The founder who made each."""
    earlier: tuple[Id, ...] | None = None
    """The keys before that vote, or None if the network was public."""
    held: tuple[KeyHeld, ...] = ()
    settled: bool = False
    """Whether over half of the founders have held one key's secret. No other key is good after that."""

    def admits(self, keys: Collection[bytes], time: float) -> bool:
        """Whether entries serve the holder of these keys' secrets, at this ledger time."""
        if not self.since or any(key in keys for key in self.keys):
            return True
        admitted_before = self.earlier is None or any(key in keys for key in self.earlier)
        return admitted_before and time < self.since + GRACE_MS

    def shuts_out(self, keys: Collection[bytes], time: int, lease_seconds: float) -> bool:
        """As a client must take it, whose ledger time may be a lease behind its entries'."""
        return not self.admits(keys, time + 1000 * lease_seconds + _MARGIN_MS)

    def secret_among(self, held: Mapping[bytes, SigningKey]) -> SigningKey | None:
        """The one to show and to share. All take the first, so that all show the same."""
        return next((held[key] for key in self.keys if key in held), None)


PUBLIC = Gate()

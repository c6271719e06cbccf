"""Whom entries serve. In a private network that is whoever holds the secret of the gate's key.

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
    """A relay of the committee has the secret of an offered key."""

    relay: Id
    key: Id


class Gate(Record, tag=45):
    """It is also the change that sets it."""

    since: int = 0
    """When the last vote for a private network carried. Zero in a public one."""
    offered: tuple[Id, ...] = ()
    """The keys made since, of which only one stays once the gate is settled."""
    makers: tuple[Id, ...] = ()
    """The founder who made each."""
    earlier: tuple[Id, ...] | None = None
    """The keys before that vote, or None if the network was public."""
    held: tuple[KeyHeld, ...] = ()
    settled: bool = False
    """Whether relays with over a third of the seats have held one key's secret."""

    @property
    def keys(self) -> tuple[Id, ...]:
        """The one that is good, if there is one yet. An offered one may be known to a few users alone."""
        # Guard: test_no_key_is_shown_or_taken_until_over_a_third_of_the_seats_hold_it
        # Without it: return self.offered
        return self.offered if self.settled else ()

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
        """The one to show and to share."""
        return next((held[key] for key in self.keys if key in held), None)


PUBLIC = Gate()

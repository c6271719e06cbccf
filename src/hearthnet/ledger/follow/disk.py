"""The keys under which the ledger keeps things in a node's store. docs/protocol.md lists their values."""

from hearthnet.crypto.hashing import u64
from hearthnet.net.store import Store

FORMAT = 1

OWNER = b"ledger/owner"
# A follower deletes it at its first lease. Until then the store may stand in the place of a fuller one.
BLANK, UNDATED = b"ledger/blank", u64(0)
CHECKPOINT = b"ledger/followed"
MARK = b"ledger/floor"
# Each of these is also copied to a file beside the node's keys.
BESIDE_KEYS = (CHECKPOINT, MARK)
RECOVERY = b"ledger/caretakers"
RECOVERED = b"ledger/recovered"
RECOVERIES = b"ledger/recoveries"
OUTCASTS = b"ledger/outcasts"
FORMER_RECEIPTS = b"ledger/receipts"
UNBROKEN = b"ledger/unbroken"
LATER = b"ledger/later"
BEYOND = b"ledger/beyond"
FULLEST = b"ledger/fullest"
WAIVED = b"ledger/waived"
WAIVABLE = b"ledger/waivable"
CONFIRMED = b"ledger/confirmed"
DISPLACED = b"ledger/displaced"
RIVAL = b"ledger/rival"
VERDICTS_COMPLETE = b"ledger/linked"
PROVEN = b"ledger/proven"
KEY_COUNT = b"ledger/key count"
KEY_NUMBER = b"ledger/n"


class ForeignStateError(Exception):
    """The store was written by another network or another version."""


class Table:
    """Keys that sort by a number."""

    def __init__(self, name: bytes) -> None:
        self.prefix = b"ledger/" + name

    def key(self, number: int, suffix: bytes = b"") -> bytes:
        return self.prefix + u64(number) + suffix

    def scan(
        self, store: Store, first: int = 0, stop: int = 2**63, limit: int = 2**31
    ) -> list[tuple[bytes, bytes]]:
        return store.scan(self.key(first), self.key(stop), limit)

    def erasure(self, store: Store, stop: int) -> dict[bytes, bytes | None]:
        """A batch that deletes all below `stop`."""
        return {key: None for key, _ in self.scan(store, 0, stop)}


BODIES = Table(b"b")
STEPS = Table(b"s")
JOURNAL = Table(b"W")
# Releases up to 0.3.0 kept a block there without its effects, so no later release can commit it.
FORMER_JOURNALS = (Table(b"j"), Table(b"J"), Table(b"V"))
MANIFESTS = Table(b"m")
PARTS = Table(b"p")
HANDOVERS = Table(b"h")
KEYS = Table(b"k")
VERDICTS = Table(b"v")
RECEIPTS = Table(b"R")
SIGNERS = Table(b"S")
TALLIES = Table(b"T")


def erase(store: Store) -> None:
    """Set aside all that the ledger keeps, but for its owner, its tallies and what lies beside the keys."""
    rows = store.scan(b"ledger/", b"ledger0", 2**31)
    kept = {OWNER, BLANK, *BESIDE_KEYS, *(key for key, _ in TALLIES.scan(store))}
    store.set_aside({key: None for key, _ in rows if key not in kept})


def claim(store: Store, network: bytes) -> None:
    """Mark an empty store as this network's, and refuse any other."""
    owner = bytes([FORMAT]) + network
    found = store.get(OWNER)
    if found is None:
        store.write({OWNER: owner, BLANK: UNDATED})
    elif found != owner:
        cause = "another network" if found[:1] == owner[:1] else "another version of Hearthnet"
        raise ForeignStateError(
            f"this node's state was written for {cause}; "
            "move its state folder away, and the node will fetch the ledger again"
        )

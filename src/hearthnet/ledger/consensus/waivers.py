"""Leave to resume on fewer witnesses than usual, because the others are gone for good.

The founders give it in a recovery. A relay's operator gives it for that relay, after a halt of four weeks.

Invariants:
1. It lowers the number of witnesses, but never to none. A disk can't tell a first start from a return to
   its snapshot, and no clock can either. Only a host that saw the ledger go on can.
2. A host with an empty store knows nothing of the past, so it counts only if it is named. From then on it
   remembers, which makes the waiver good for one use.
3. It lapses after a week, since a host that has been away for long would confirm any old halt.
"""

from dataclasses import dataclass

from hearthnet.crypto.hashing import u64
from hearthnet.ledger.follow.blocks import Recovery

WAIVER_SECONDS = 7 * 86_400
_DATE_BYTES, _ID_BYTES = 8, 32


@dataclass(frozen=True)
class Waiver:
    date: int
    witnesses: int
    """How many are enough, or 0 if it takes the usual number."""
    empty_hosts: tuple[bytes, ...]
    """Those that count though their stores are empty. They need not be members."""

    @classmethod
    def of_founders(cls, recovery: Recovery | None) -> "Waiver | None":
        if recovery and (recovery.witnesses or recovery.empty_hosts):
            return cls(recovery.time, recovery.witnesses, recovery.empty_hosts)
        return None

    @classmethod
    def of_operator(cls, saved: bytes | None) -> "Waiver | None":
        if not saved:
            return None
        hosts = (saved[start : start + _ID_BYTES] for start in range(_DATE_BYTES, len(saved), _ID_BYTES))
        return cls(int.from_bytes(saved[:_DATE_BYTES]), 1, tuple(hosts))

    def holds(self, now: float) -> bool:
        # Guard: test_a_lower_number_of_witnesses_lapses_after_a_week
        # Without it: return True
        return abs(now - self.date / 1000) < WAIVER_SECONDS


def pack(date: int, empty_hosts: tuple[bytes, ...]) -> bytes:
    """An operator's waiver, as it is stored."""
    return u64(date) + b"".join(empty_hosts)

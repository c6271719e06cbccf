"""Whether a recovery is fresh, so that its relays may resume without witnesses.

`recover apply` sees for itself that the ledger has halted, but that soon stops being news. A recovery that
has lain on a disk may have lapsed, or may have been committed already if the disk is a snapshot. So it is
fresh only in a run that starts just after it was given, and in those that such a run passes it to.
"""

from hearthnet.crypto.hashing import u64
from hearthnet.ledger.consensus.chain import Chain
from hearthnet.ledger.follow import disk
from hearthnet.ledger.follow.blocks import Recovery
from hearthnet.ledger.follow.messages import Recover
from hearthnet.net.runtime import Runtime
from hearthnet.net.store import Store

# Time to start a relay. An operator who misses it has the hosts confirm the halt, or applies the file again.
FRESH_SECONDS = 60


class Freshness:
    def __init__(self, runtime: Runtime, store: Store, chain: Chain) -> None:
        self._runtime = runtime
        self._store = store
        self._chain = chain
        held, given = chain.archive.recovery(), int.from_bytes(store.get(disk.GIVEN) or b"")
        self._fresh = held if held and (self._is_recent(given) or self._is_recent(held.time)) else None

    @property
    def holds(self) -> bool:
        """Whether a recovery is under way, and is fresh."""
        if not (recovery := self._under_way()):
            return False
        just_committed = not self._chain.voters.recovery and self._is_recent(self._chain.head.date)
        return just_committed or recovery.same_draft(self._fresh)

    def notice(self) -> Recover | None:
        """What other relays are told of the recovery that is under way."""
        recovery = self._under_way()
        return Recover(recovery, stale=not self.holds) if recovery else None

    def on_notice(self, notice: Recover) -> None:
        """Call this once the chain has been offered its recovery."""
        if not (notice.stale or self.holds) and notice.recovery.same_draft(self._under_way()):
            self._fresh = notice.recovery
            self._store.write({disk.GIVEN: u64(int(1000 * self._runtime.wall()))})

    def _under_way(self) -> Recovery | None:
        """A recovery's block draws a new committee, whose seats must resume as its caretakers did."""
        chain, block = self._chain, self._chain.archive.recovered
        # Guard: test_seats_that_a_recovery_draws_need_no_witness
        # Without it: return chain.voters.recovery
        return chain.voters.recovery or (block.recovery if block and block.head == chain.head else None)

    def _is_recent(self, date: int) -> bool:
        return abs(self._runtime.wall() - date / 1000) < FRESH_SECONDS

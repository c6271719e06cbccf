"""What a seat keeps on disk of the height that it is deciding: its votes, their blocks, and certificates.

A block is kept with its effects. So a later release can commit it, whatever that makes of the same
transactions, and votes stay binding across an upgrade.
"""

from collections.abc import Iterable, Mapping

from hearthnet.crypto.hashing import u64
from hearthnet.ledger.consensus.chain import Candidate, Chain, Outcome
from hearthnet.ledger.follow import disk
from hearthnet.ledger.follow.blocks import Block, Certificate, Effects, Kind
from hearthnet.ledger.follow.messages import Vote
from hearthnet.net.store import Store
from hearthnet.net.wire import Codec, Record, encode


class _Row(Record):
    block: Block | None
    entry: Vote | Certificate | None
    effects: Effects | None = None


_ROW: Codec[_Row] = Codec(_Row)


class Journal:
    def __init__(self, store: Store, chain: Chain) -> None:
        height = chain.head.height + 1
        rows = _read(store, disk.JOURNAL, height)
        former = [row for table in disk.FORMER_JOURNALS for row in _read(store, table, height)]
        self._height = height
        self._count = len(rows)
        self.entries = [row.entry for row in rows if row.entry]
        self.candidates = {
            row.block.head.digest(): Candidate(row.block, Outcome.of(row.effects, chain.roster))
            for row in rows
            if row.block and row.effects
        }
        """The blocks that it holds, by head."""
        self.void_transactions = [each for row in former if row.block for each in row.block.body.transactions]
        """Those of blocks that an earlier release kept without their effects."""
        self.unsettled = any(
            isinstance(row.entry, Vote) and row.entry.kind is Kind.FINALIZE for row in former
        )
        """Whether the seat voted to finalize such a block, so that any one seat may have committed it."""

    def batch(
        self, entries: Iterable[Vote | Certificate], candidates: Mapping[bytes, Candidate]
    ) -> dict[bytes, bytes | None]:
        """The writes that add these entries. The first vote for a block takes that along."""
        batch: dict[bytes, bytes | None] = {}
        for entry in entries:
            new = isinstance(entry, Vote) and entry.head not in self.candidates
            if held := candidates.get(entry.head) if new else None:
                self.candidates[entry.head] = held
            row = _Row(held.block, entry, held.outcome.effects) if held else _Row(None, entry)
            batch[disk.JOURNAL.key(self._height, u64(self._count))] = encode(row)
            self._count += 1
        return batch


def _read(store: Store, table: disk.Table, height: int) -> list[_Row]:
    return [_ROW.decode(value) for _, value in table.scan(store, height, height + 1)]

"""The newest block that a relay has committed or been given: its mark's, or else its checkpoint's.

Both lie beside its keys and outlast its store. The relay votes at no lower height, holds no lease below it,
and gives up a chain that doesn't contain it. So relays whose stores are lost or old can't start the ledger
again from the past. Only the founders' recovery takes a floor down.
"""

from hearthnet.ledger.consensus.chain import Chain
from hearthnet.ledger.consensus.restart import RECOVER
from hearthnet.ledger.follow import checkpoints, disk, marks
from hearthnet.ledger.follow.blocks import Head, Recovery
from hearthnet.ledger.follow.marks import Mark, Reached
from hearthnet.ledger.follow.messages import Loss
from hearthnet.net.runtime import Runtime
from hearthnet.net.store import Store

# For this long a relay below its floor learns only from the floor's relays. Others may show a false chain.
CONTACTS_ONLY_SECONDS = 30.0


class Floor:
    def __init__(self, runtime: Runtime, store: Store, chain: Chain) -> None:
        self._runtime = runtime
        self._store = store
        self._chain = chain
        self._kept = {key: store.get(key) for key in disk.BESIDE_KEYS}
        self.restore()

    @property
    def head(self) -> Head:
        return self.block.head

    @property
    def reached(self) -> bool:
        return self._chain.head.height >= self.head.height

    @property
    def contacts(self) -> dict[bytes, str]:
        """Until it is reached, the addresses of its relays, which may be newer than our roster."""
        return {} if self.reached else self._addresses

    def restore(self) -> None:
        """Call this when the store has been erased."""
        if lost := {key: value for key, value in self._kept.items() if value != self._store.get(key)}:
            self._store.write(lost)
        chain = self._chain
        self._checkpoint, roster = checkpoints.read(
            chain.committee.genesis, self._kept[disk.CHECKPOINT] or b""
        )
        mark = marks.read(self._kept[disk.MARK])
        committee = chain.committee.of(roster.epoch, roster.founders.amendments).digest
        self.block = mark.above(self._checkpoint) or Reached(
            self._checkpoint, committee, roster.verdict_count
        )
        self._addresses = {relay.id: relay.address for relay in roster.relays()}
        self._strangers_from = self._runtime.now() + CONTACTS_ONLY_SECONDS
        self._objectors: set[bytes] = set()
        self.loss = mark.loss
        """What the relay knows that it has lost, since its nonce was last committed."""
        if mark.block and chain.head.height < mark.block.head.height:
            # Without its checkpoint the mark lapses, and the floor is the genesis.
            self.loss = max(self.loss, Loss.VOTES if self.head.height else Loss.BLOCKS)
        elif not (mark.block or chain.head.height or self.reached):
            self.loss = Loss.BLOCKS
        if self.loss != mark.loss:
            self._save(Mark(self.loss, mark.checkpoint, mark.block))

    def rise(self, with_checkpoint: bool) -> None:
        """Up to the chain's head."""
        if (
            self.reached
            and self._chain.head.height > (self._checkpoint if with_checkpoint else self.head).height
        ):
            self._move(with_checkpoint)

    def give_way(self, recovery: Recovery | None) -> None:
        """Come down, if the founders have given up the blocks above our chain's head and their verdicts."""
        chain = self._chain
        if not recovery or self.reached or recovery.time <= self.head.date:
            return
        # Guard: test_a_recovery_takes_no_floor_down_past_a_verdict_unless_it_forfeits_it
        if self.block.verdicts > chain.roster.verdict_count + recovery.forfeits:
            return
        self._move(with_checkpoint=True)

    def trusts(self, relay: bytes) -> bool:
        return self.reached or relay in self._addresses or self._runtime.now() >= self._strangers_from

    def contradicts(self, head: Head) -> bool:
        return head.height == self.head.height and head != self.head

    def disowns_chain(self, objector: bytes) -> bool:
        """Note that a relay's blocks don't follow from ours. Return whether a third of the floor's say so."""
        if self.reached or objector not in self._addresses:
            return False
        self._objectors.add(objector)
        return 3 * len(self._objectors) > len(self._addresses) and self._chain.head.height > 0

    def is_contained(self) -> bool:
        chain, block = self._chain, self.block
        return chain.roster.verdict_count >= block.verdicts and checkpoints.contains(
            chain.committee.genesis, chain.archive, block.head, block.committee
        )

    def obstacle(self) -> str | None:
        if self.reached or self._runtime.now() < self._strangers_from:
            return None
        return (
            f"It has seen block {self.head.height}, but has only block {self._chain.head.height}, and can't "
            "vote until a relay shows it the rest. If the ledger runs, --join with a new link. If not, start "
            f"the other relays. {RECOVER}"
        )

    def _move(self, with_checkpoint: bool) -> None:
        chain, head = self._chain, self._chain.head
        proof = chain.archive.proof(head.height)
        self.block = Reached(head, chain.committee.digest, chain.roster.verdict_count, proof)
        if with_checkpoint:
            self._checkpoint = head
        mark = Mark(self.loss, self._checkpoint.digest(), self.block)
        self._save(mark, checkpoints.pack(head, chain.roster) if with_checkpoint else None)

    def _save(self, mark: Mark, checkpoint: bytes | None = None) -> None:
        batch = ({disk.CHECKPOINT: checkpoint} if checkpoint else {}) | {disk.MARK: marks.pack(mark)}
        self._kept |= batch
        self._store.write(batch)

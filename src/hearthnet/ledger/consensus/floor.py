"""The newest block that a relay has committed or been given: its mark's, or else its checkpoint's.

Both lie beside its keys and outlast its store. The relay votes at no lower height, holds no lease below it,
and gives up a chain that doesn't contain it. So relays whose stores are lost or old can't start the ledger
again from the past. Only the founders' recovery takes a floor down.
"""

from collections.abc import Callable

from msgspec.structs import replace

from hearthnet.ledger.consensus.chain import Chain
from hearthnet.ledger.consensus.restart import RECOVER
from hearthnet.ledger.follow import checkpoints, disk, marks
from hearthnet.ledger.follow.blocks import Certificate, Head, Recovery
from hearthnet.ledger.follow.marks import Finalizing, Mark, Reached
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
        self._patient_until = runtime.now() + CONTACTS_ONLY_SECONDS
        """Giving up a chain doesn't renew this, since the relay may be shown the same one again and again."""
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
        chain, genesis = self._chain, self._chain.committee.genesis
        self._checkpoint, roster = checkpoints.read(genesis, self._kept[disk.CHECKPOINT] or b"")
        mark = marks.read(self._kept[disk.MARK])
        self.block = mark.newest(genesis, self._checkpoint, roster)
        self._finalizing = mark.finalizing if mark.goes_on_from(self._checkpoint) else None
        self._addresses = {relay.id: relay.address for relay in roster.relays()}
        self._strangers_from = self._runtime.now() + CONTACTS_ONLY_SECONDS
        self._objectors: set[bytes] = set()
        self.loss = mark.loss
        """What the relay knows that it has lost, since its nonce was last committed."""
        self._missed = mark.missed
        if mark.block and chain.head.height < mark.block.head.height:
            # Without its checkpoint the mark lapses, and the floor is the genesis or an old store's.
            remembers = self.head.height >= mark.block.head.height
            self.loss = max(self.loss, Loss.VOTES if remembers else Loss.BLOCKS)
            self._missed = mark.missed if remembers else mark.most_verdicts
        elif not (mark.block or chain.head.height or self.reached):
            self.loss = Loss.BLOCKS
        if self.loss != mark.loss:
            self._store.write(self._keep(replace(mark, loss=self.loss)))

    def rise(self, with_checkpoint: bool) -> None:
        """Up to the chain's head."""
        if (
            self.reached
            and self._chain.head.height > (self._checkpoint if with_checkpoint else self.head).height
        ):
            self._move(with_checkpoint)

    def bind(self, height: int, notarization: Certificate) -> dict[bytes, bytes]:
        """The writes that must be durable before a vote to finalize this block leaves."""
        assert height >= self.head.height, "a vote below the floor"
        if self._finalizing and self._finalizing.height > height:
            return {}
        self._finalizing = Finalizing(height, notarization)
        return self._keep(self._mark())

    def certificates(self, height: int) -> tuple[Certificate, ...]:
        """What the mark shows of a height that the chain lacks, whatever the store has lost."""
        if height == self.head.height and isinstance(self.block.proof, Certificate):
            return (self.block.proof,)
        bound = self._finalizing
        return (bound.notarization,) if bound and bound.height == height else ()

    def give_way(self, recovery: Recovery | None, loss_of: Callable[[Head], int]) -> None:
        """Come down, if the founders have given up the blocks above our chain's head and what they hold."""
        chain = self._chain
        if not recovery or self.reached or recovery.time <= self.head.date:
            return
        # An earlier release's head names no verdicts, so only the mark counts those.
        lost = max(loss_of(self.head), chain.lacks(self.block.verdicts, self.head.decrees))
        # Guard: test_a_recovery_takes_no_floor_down_past_a_verdict_unless_it_forfeits_it
        if lost > recovery.forfeits:
            return
        # The relay forgets those blocks now, so it must not vouch for them to the old committee.
        self.loss = max(self.loss, Loss.VOTES)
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
        if self.reached or self._runtime.now() < self._patient_until:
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
        self._patient_until = self._runtime.now() + CONTACTS_ONLY_SECONDS
        if self._finalizing and self._finalizing.height != head.height + 1:
            self._finalizing = None
        if with_checkpoint:
            self._checkpoint = head
        checkpoint = checkpoints.pack(head, chain.roster) if with_checkpoint else None
        self._store.write(self._keep(self._mark(), checkpoint))

    def _mark(self) -> Mark:
        missed = self._missed if self.loss else 0
        return Mark(self.loss, self._checkpoint.digest(), self.block, self._finalizing, missed=missed)

    def _keep(self, mark: Mark, checkpoint: bytes | None = None) -> dict[bytes, bytes]:
        batch = ({disk.CHECKPOINT: checkpoint} if checkpoint else {}) | {disk.MARK: marks.pack(mark)}
        self._kept |= batch
        return batch

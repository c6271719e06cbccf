"""The certified heads that a follower can show, should its relays go on from old disks without them.

It keeps every hand-over, and a head that covers its newest verdict or decree. So wherever relays are rolled
back to, the first receipt after that is signed by the committee that they know.

Invariant: a receipt is dropped only for a head that is chained to it, or because the founders gave it up.
"""

from collections.abc import Callable, Sequence
from contextlib import suppress

from hearthnet.crypto.hashing import digest, u64
from hearthnet.ledger.follow import disk
from hearthnet.ledger.follow.blocks import Head, Past, Proof
from hearthnet.ledger.follow.history import ENTRY, stored_chain
from hearthnet.ledger.follow.messages import BRANCH, Branch
from hearthnet.ledger.follow.signers import MAX_KEPT, KeptSigners
from hearthnet.net.runtime import PeerError
from hearthnet.net.store import Store
from hearthnet.net.wire import Codec, encode

# Only the first can be checked, but some may be left from a false chain. Each costs a relay a pairing.
MAX_SHOWN = 4
# A host has one for each branch that it has left. This many take an eighth of a new link's allowance.
MAX_LOOSE_ENDS = 64

FORMER: Codec[tuple[Branch, ...]] = Codec(tuple[Branch, ...])
"""Release 0.4.0 kept a few in one value."""


class Receipts:
    def __init__(self, store: Store, head: Head, verdicts: int = 0) -> None:
        """`head` is where the follower starts, with this many `verdicts`."""
        self._store = store
        _convert(store)
        self.signers = KeptSigners(store)
        self._head = head
        self._newest: Branch | None = None
        self._covering: Head | None = None
        """The receipt of this chain that is kept only for a verdict or a revocation."""
        self._covered = 0
        self._verdict_time = _newest_verdict_time(store, verdicts)
        self._stored_until = self.newest_time
        """No stored one is later. So a current node reads none, and a stalled disk doesn't stop it."""
        self._recent_after = 0
        """Spares `_latest` the older ones."""
        self._loose_ends: list[Branch] | None = None
        """Until the node leaps, its newest head covers all that it adds to these."""

    @property
    def newest_head(self) -> Head:
        """The newest that the node has kept, in any run."""
        return [self._head, *(each.head for each in _between(self._store, self._head.time))][-1]

    @property
    def newest_time(self) -> int:
        """That of the newest head that the node is known to have seen."""
        # Guard: test_hosts_of_every_release_know_of_a_verdict_that_old_copies_of_the_relays_lack
        # Without it: return self.newest_head.time
        return max(self.newest_head.time, self._verdict_time)

    def holds(self, head: Head) -> bool:
        return self._store.get(_key(head)) is not None

    def handovers(self) -> list[Head]:
        return [each.head for each in _between(self._store, 0) if each.head.successor]

    def add_handover(self, block: Branch) -> None:
        self._store.write({_key(block.head): encode(block)})
        self._stored_until = max(self._stored_until, block.head.time)

    def add(self, heads: Sequence[Head], proof: Proof, verdicts: int) -> Branch | None:
        """Take the next `heads`, with the last one's proof and count of `verdicts`.

        Returns a receipt from the same time that is not among them, and so is of another branch.
        """
        block, since = Branch(head := heads[-1], proof), self._head.time
        passed = _between(self._store, since, head.time + 1) if self._stored_until > since else []
        spent = [each.head for each in passed if each.head in heads and not each.head.successor]
        count = verdicts + head.decrees
        if head.successor or spent or count > self._covered:
            dropped = {_key(each): None for each in (self._covering, *spent) if each}
            self._store.write(dropped | {_key(head): encode(block)})
            self._covering, self._covered = None if head.successor else head, count
        self._newest, self._head = block, head
        self._stored_until = max(self._stored_until, head.time)
        return next((each for each in passed if each.head not in heads), None)

    def on_leap(self, head: Head) -> None:
        """Nothing shows that the snapshot is chained to what came before."""
        self._covering, self._covered, self._head = None, 0, head
        self._loose_ends = None

    def give_up(self, recovery: Branch) -> None:
        """Forget those up to its draft, but for the hand-overs that lead to it."""

        def is_given_up(each: Branch) -> bool:
            leads_to_it = each.head.successor and each.head.height < recovery.head.height
            return each.head.date <= recovery.drafted and not (leads_to_it or each.head == recovery.head)

        _forget(self._store, is_given_up)
        self._covered, self._newest, self._loose_ends = 0, None, None

    def within(self, after: int, before: int, anonymous: bool) -> list[Branch]:
        """The first few that are dated strictly between these ledger times.

        The older ones tell when the node joined and each time that it ran, and so would name it.
        """
        # Guard: test_a_relay_cannot_read_when_a_gateway_has_run
        # Without it: stored = _between(self._store, after, before, MAX_SHOWN)
        stored = [] if anonymous else _between(self._store, after, before, MAX_SHOWN)
        latest = [each for each in self._latest() if after < each.head.time < before]
        return list(dict.fromkeys(stored + latest))[:MAX_SHOWN]

    def with_keys(self, time: int, after: int, anonymous: bool) -> Branch | None:
        """The receipt of this time, as a relay can check it whose head is of the time `after`."""
        kept = self._latest() if anonymous else _between(self._store, after, time, MAX_KEPT + 2)
        handovers = [
            each for each in dict.fromkeys(kept) if each.head.successor and after < each.head.time < time
        ]
        for receipt in self.within(time - 1, time + 1, anonymous)[:1]:
            return self.signers.with_keys(receipt, handovers)
        return None

    def tips(self, anonymous: bool) -> list[Branch]:
        """The newest head. A host adds those whose verdicts it has not seen any later verdict follow."""
        if anonymous:
            return self._latest()[-1:]
        if self._loose_ends is None:
            self._loose_ends = _loose_ends(self._store)
        # Guard: test_a_witness_that_has_leapt_to_the_new_branch_still_stops_it
        # Without it: return self._latest()[-1:]
        return list(dict.fromkeys(self._loose_ends + self._latest()[-1:]))

    def verdict_counts(self) -> set[int]:
        """Those of its heads. A receipt would pass for a loose end if the next verdict were dropped."""
        return {each.head.past.verdicts for each in _between(self._store, 0) if each.head.past}

    def add_fetched(self, block: Branch) -> None:
        """A hand-over from before the node's head. It replaces no proof, since old keys may have made it."""
        if not self.holds(block.head):
            self.add_handover(block)
            self._loose_ends = None

    def newest_missing(self, past: Past | None) -> Past | None:
        """The last `Past` whose hand-over is not kept. One that names none stands for the earlier ones."""
        while past and past.handover:
            if not (saved := self._store.get(disk.RECEIPTS.key(past.time, past.handover[:8]))):
                return past
            past = BRANCH.decode(saved).head.past
        if not past or past.since == 1 or self._store.get(disk.UNBROKEN) == self._seal(past.since):
            return None
        return past

    def note_unbroken(self, since: int) -> None:
        """Every hand-over from before the upgrade at this height is kept."""
        self._store.write({disk.UNBROKEN: self._seal(since)})

    def last_recovery(self) -> Branch | None:
        block = BRANCH.decode(saved) if (saved := self._store.get(disk.RECOVERED)) else None
        return block if block and self.holds(block.head) else None

    def _seal(self, since: int) -> bytes:
        """It changes if one of those hand-overs is forgotten."""
        keys = (_key(head) for head in self.handovers() if head.height < since)
        return digest(b"receipts", u64(since), *keys)

    def _latest(self) -> list[Branch]:
        """The last few hand-overs, and the newest head."""
        kept = _between(self._store, self._recent_after)
        handovers = [each for each in kept if each.head.successor][-MAX_SHOWN:]
        if len(handovers) == MAX_SHOWN:
            self._recent_after = handovers[0].head.time - 1
        heads = [*kept[-1:], *filter(None, [self._newest])]
        return [*handovers, *sorted(heads, key=lambda each: each.head.time)[-1:]]


def prune_for_link(store: Store, has_verdicts: bool) -> None:
    """A link may lead off a false chain, whose receipts would stop the true one.

    Only a verdict or a decree is worth it. Nor is a mistaken recovery's block kept, which stops any other.
    """
    _convert(store)
    has_decrees = any(each.head.decrees for each in _between(store, 0))
    _forget(store, lambda each: not (has_verdicts or has_decrees) or each.recovery is not None)


def _key(head: Head) -> bytes:
    """Two branches may have a head at one height, and relays ask by time."""
    return disk.RECEIPTS.key(head.time, head.digest()[:8])


def _between(store: Store, start: int, stop: int = 2**63, limit: int = 2**31) -> list[Branch]:
    return [BRANCH.decode(value) for _, value in disk.RECEIPTS.scan(store, start + 1, stop, limit)]


def _loose_ends(store: Store) -> list[Branch]:
    """The first receipt of each chain of verdicts that ends here, and the last from an earlier release.

    A hand-over that no other receipt follows may be the end of a branch with a decree.
    """
    kept = _between(store, 0)
    followed = {each.head.past.handover for each in kept if each.head.past}
    decreed = (each for each in kept if each.head.decrees and each.head.successor)
    last = [each for each in decreed if each.head.digest() not in followed]
    first: dict[tuple[int, bytes], Branch] = {}
    former = []
    for each in kept:
        if not (past := each.head.past):
            former.append(each)
        elif past.verdicts:
            first.setdefault((past.verdicts, past.chain), each)
    ends = [each for (count, chain), each in first.items() if stored_chain(store, count) != chain]
    # The last may be a fetched one, which old keys can forge. But those lie below any that counts.
    highest = sorted(former, key=lambda each: each.head.height)[-1:]
    return former[-1:] + highest + (last + ends)[-MAX_LOOSE_ENDS:]


def _newest_verdict_time(store: Store, after: int) -> int:
    """Releases up to 0.3.0 kept no receipts, and a checkpoint may be an hour older than the last verdict."""
    with suppress(PeerError):
        return max((ENTRY.decode(row)[1].time for _, row in disk.VERDICTS.scan(store, after + 1)), default=0)
    return 0


def _forget(store: Store, unwanted: Callable[[Branch], bool]) -> None:
    if batch := {_key(each.head): None for each in _between(store, 0) if unwanted(each)}:
        store.write(batch)


def _convert(store: Store) -> None:
    if saved := store.get(disk.FORMER_RECEIPTS):
        rows = {_key(each.head): encode(each) for each in FORMER.decode(saved)}
        store.write({disk.FORMER_RECEIPTS: None, **rows})

"""Every verdict so far. A relay keeps them for good, and a follower drops old admissions.

A node that leaps to a snapshot misses the verdicts in between. The roster ends in a hash chain over all
of them, so the gap is filled backwards from its end, a page at a time, from any relay. A relay fills all of
it. Any other node goes back only as far as a reader wants.

Invariants:
1. A verdict is served only if it came under a certified head, or has been chained to one that did.
2. The verdicts after `_gap` are all stored, and chained to the roster that the node has now.
3. The stored verdicts 1 to `_linked` form one chain, which may be that of a branch the node has left.
4. Only a node with a lease says that there are no more.
5. A verdict is listed only once the node has held a lease with it. A relay that missed a recovery can show
   certified blocks that were given up, but it can't give a lease on them.
"""

from collections.abc import Callable, Container, Sequence
from contextlib import suppress
from functools import partial

from hearthnet.crypto.hashing import u64
from hearthnet.ledger.follow import disk
from hearthnet.ledger.follow.alarm import Alarm
from hearthnet.ledger.follow.messages import PAGE_VERDICTS, PATIENCE_SECONDS, Verdicts, WantVerdicts
from hearthnet.ledger.records import FULL_REPUTATION, Standing, Verdict
from hearthnet.ledger.roster import Roster, extend_verdict_chain
from hearthnet.net.runtime import PeerError, Runtime
from hearthnet.net.store import Store
from hearthnet.net.wire import Codec, encode

READER_SECONDS = 10.0
# Local HTTP requests that wait for a gap to be filled. More are told to come back later.
MAX_READERS = 64
# How often a reader at the end of the list looks for a lease.
LEASE_POLL_SECONDS = 0.25
# A follower keeps so many of the newest, whatever they say: 0.7 MB, and over an hour of 30,000 hosts'.
KEPT_VERDICTS = 5000
# The rest go a page at a time, once nobody has read them for so long. Reading them all may take many tries.
UNREAD_SECONDS = 3600.0
_PRUNING_PAUSE_SECONDS = 0.5

assert PAGE_VERDICTS <= KEPT_VERDICTS  # `recover` compares a node's last page.
assert LEASE_POLL_SECONDS < PATIENCE_SECONDS < READER_SECONDS  # A reader outlasts a relay that is silent.

Reader = Callable[[list[Verdict] | None], object]
ENTRY: Codec[tuple[bytes, Verdict]] = Codec(tuple[bytes, Verdict])
"""A verdict, and the chain before it."""
DISPLACED: Codec[tuple[Verdict, ...]] = Codec(tuple[Verdict, ...])
"""The last page of verdicts whose numbers another branch gave to others. `recover` must still list them."""


def stored_chain(store: Store, count: int) -> bytes | None:
    """The chain over the first `count` verdicts, if the next is stored."""
    with suppress(PeerError):
        return ENTRY.decode(store.get(disk.VERDICTS.key(count + 1)) or b"")[0]
    return None


class History:
    def __init__(
        self,
        runtime: Runtime,
        store: Store,
        roster: Roster,
        ask: Callable[[WantVerdicts], object],
        leased: Callable[[], bool],
    ) -> None:
        self._runtime = runtime
        self._store = store
        self._roster = roster
        self._ask = ask
        self._leased = leased
        self._insist = False
        self._needed_until = 0.0
        self._readers: dict[object, tuple[int, Reader]] = {}
        self._retry = Alarm(runtime, self._fill)
        self._proven = roster.verdict_count  # An earlier release kept no count, and a new store has none.
        """How many verdicts the node had when it last held a lease. It lists no others."""
        self.reload()

    @property
    def is_proven(self) -> bool:
        """Whether a lease has shown that no recovery gave up any of the roster's verdicts."""
        return self._leased() or self._roster.verdict_count <= self._proven

    def accept(self) -> None:
        """List the roster's verdicts from now on, with or without a lease."""
        self._prove(self._roster.verdict_count)

    def list_only(self, count: int) -> None:
        """A recovery has given up the verdicts after so many."""
        self._prove(min(count, self._proven))

    def _prove(self, count: int) -> None:
        if count != self._proven:
            self._proven = count
            self._store.write({disk.PROVEN: u64(count)})

    def reload(self) -> None:
        """Assume nothing but what the store holds."""
        if saved := self._store.get(disk.PROVEN):
            self._proven = int.from_bytes(saved)
        else:
            self._proven = min(self._proven, self._roster.verdict_count)
            self._store.write({disk.PROVEN: u64(self._proven)})
        self._linked = int.from_bytes(self._store.get(disk.VERDICTS_COMPLETE) or b"", "big")
        self.on_leap()

    def on_leap(self) -> None:
        self._gap, self._gap_chain = self._roster.verdict_count, self._roster.verdict_chain
        """The newest verdict that may be missing, or left from another run, and the chain after it."""

    def record(self, chain: bytes, verdicts: Sequence[Verdict]) -> None:
        """Store consecutive committed verdicts, which follow `chain`."""
        batch = self._displace(verdicts)
        for verdict in verdicts:
            key, entry = disk.VERDICTS.key(verdict.seq), encode((chain, verdict))
            if verdict.seq <= self._linked and self._store.get(key) != entry:
                self._linked = verdict.seq - 1
            batch[key] = entry
            chain = extend_verdict_chain(chain, verdict)
        self._save(batch, 0 if self._gap else verdicts[-1].seq)

    def keep_complete(self) -> None:
        """Fill any gap, however long that takes."""
        self._insist = True
        self._fill()

    def prune(self, counts: Callable[[], Container[int]]) -> None:
        """Drop old admissions, but for those that show the chain to go on from one of these `counts`."""
        if self._roster.verdict_count > KEPT_VERDICTS:
            self._prune_from(1, self._roster.verdict_count - KEPT_VERDICTS + 1, counts())

    def _prune_from(self, first: int, stop: int, counts: Container[int]) -> None:
        rows = disk.VERDICTS.scan(self._store, first, stop, PAGE_VERDICTS)
        if not rows or self._runtime.now() < self._needed_until:
            return
        batch: dict[bytes, bytes | None] = {}
        for key, row in rows:
            with suppress(PeerError):
                verdict = ENTRY.decode(row)[1]
                admits = (verdict.standing, verdict.reputation) == (Standing.VERIFIED, FULL_REPUTATION)
                if admits and verdict.seq - 1 not in counts:
                    batch[key] = None
        if batch:
            self._linked = 0
            self._save(batch, 0)
            self.on_leap()
        rest = partial(self._prune_from, int.from_bytes(rows[-1][0][-8:]) + 1, stop, counts)
        self._runtime.call_later(_PRUNING_PAUSE_SECONDS, rest)

    def read(self, after: int, done: Reader) -> None:
        if after < self._roster.verdict_count - KEPT_VERDICTS:
            self._needed_until = self._runtime.now() + UNREAD_SECONDS
        if (page := self._answer(after)) is not None:
            self._runtime.call_later(0, partial(done, page))
        elif len(self._readers) >= MAX_READERS:
            self._runtime.call_later(0, partial(done, None))
        else:
            ticket = object()
            self._readers[ticket] = (after, done)
            self._runtime.call_later(READER_SECONDS, partial(self._give_up, ticket))
            if not self._retry.is_set:
                self._fill()

    def serve(self, want: WantVerdicts) -> Verdicts | None:
        page = self._page(want.after, min(want.last, self._roster.verdict_count))
        return page if page and page.verdicts[-1].seq == want.last else None

    def lacks(self, count: int, chain: bytes) -> bool:
        """Whether our first `count` verdicts are known not to be those of this chain."""
        if count >= self._roster.verdict_count:
            return (count, chain) != (self._roster.verdict_count, self._roster.verdict_chain)
        self._link_stored()
        return count >= self._gap and stored_chain(self._store, count) not in (chain, None)

    def verdict(self, seq: int) -> Verdict | None:
        """That of this number, if it is stored and on the roster's chain."""
        self._link_stored()
        with suppress(PeerError):
            page = self._page(seq - 1, seq)
            return page.verdicts[0] if page else None
        return None

    def on_verdicts(self, page: Verdicts) -> None:
        if page.verdicts[-1].seq != self._gap:
            return
        chain = page.chain
        for verdict in page.verdicts:
            chain = extend_verdict_chain(chain, verdict)
        if chain != self._gap_chain:
            raise PeerError("verdicts that are not on the verdict chain")
        self.record(page.chain, page.verdicts)
        self._narrow(page.verdicts[0].seq - 1, page.chain)
        self._fill()

    def _displace(self, verdicts: Sequence[Verdict]) -> dict[bytes, bytes | None]:
        """A batch that keeps the stored verdicts which these overwrite."""
        displaced = []
        for verdict in verdicts:
            if stored := self._store.get(disk.VERDICTS.key(verdict.seq)):
                with suppress(PeerError):
                    if (old := ENTRY.decode(stored)[1]) != verdict:
                        displaced.append(old)
        if not displaced:
            return {}
        self._prove(min(self._proven, displaced[0].seq - 1))
        earlier = DISPLACED.decode(saved) if (saved := self._store.get(disk.DISPLACED)) else ()
        return {disk.DISPLACED: encode((*earlier, *displaced)[-PAGE_VERDICTS:])}

    def _narrow(self, gap: int, chain: bytes) -> None:
        self._gap, self._gap_chain = gap, chain
        if not gap:
            self._save({}, self._roster.verdict_count)

    def _save(self, batch: dict[bytes, bytes | None], complete: int) -> None:
        self._linked = max(self._linked, complete)
        self._store.write(batch | {disk.VERDICTS_COMPLETE: u64(self._linked)})

    def _answer(self, after: int) -> list[Verdict] | None:
        if self._leased() and after >= self._roster.verdict_count:
            return []
        # Guard: test_a_returning_relay_never_shows_a_follower_a_forfeited_verdict
        # Without it: last = self._roster.verdict_count
        last = self._roster.verdict_count if self.is_proven else self._proven
        assert last <= self._roster.verdict_count, "a verdict is listed that the roster lacks"
        page = self._page(after, last)
        return list(page.verdicts) if page else None

    def _page(self, after: int, last: int) -> Verdicts | None:
        """The stored verdicts from `after` + 1, up to the first gap."""
        # Guard: test_a_verdict_that_was_altered_on_disk_is_fetched_again
        if after < self._gap:
            return None
        rows = disk.VERDICTS.scan(self._store, after + 1, last + 1, PAGE_VERDICTS)
        entries = [ENTRY.decode(value) for _, value in rows]
        unbroken = tuple(verdict for seq, (_, verdict) in enumerate(entries, after + 1) if verdict.seq == seq)
        return Verdicts(entries[0][0], unbroken) if unbroken else None

    def _link_stored(self) -> None:
        while self._gap and (before := self._chain_before(self._gap, self._gap_chain)) is not None:
            # One linked verdict on the roster's chain vouches for all before it.
            self._narrow(0 if self._gap <= self._linked else self._gap - 1, before)

    def _fill(self) -> None:
        self._link_stored()
        for ticket, (after, done) in list(self._readers.items()):
            if (page := self._answer(after)) is not None:
                del self._readers[ticket]
                self._runtime.call_later(0, partial(done, page))
        wanted = 0 if self._insist else min((after for after, _ in self._readers.values()), default=self._gap)
        if wanted < self._gap:
            self._ask(WantVerdicts(max(wanted, self._gap - PAGE_VERDICTS), self._gap))
            self._retry.set(PATIENCE_SECONDS)
        elif self._readers:
            self._retry.set(LEASE_POLL_SECONDS)
        else:
            self._retry.cancel()

    def _chain_before(self, seq: int, chain: bytes) -> bytes | None:
        """None unless the stored verdict leads to `chain`."""
        try:
            before, verdict = ENTRY.decode(self._store.get(disk.VERDICTS.key(seq)) or b"")
        except PeerError:
            return None
        return before if extend_verdict_chain(before, verdict) == chain else None

    def _give_up(self, ticket: object) -> None:
        if reader := self._readers.pop(ticket, None):
            reader[1](None)

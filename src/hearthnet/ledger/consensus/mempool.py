"""Transactions on their way into a block.

A relay keeps what it is given in its `Outbox`, and offers it to the first leaders of every height until it
commits. So a leader that censors costs one block. Leaders hold offers in their `Inbox` for that height only.
Each priority has its own queue and its own share of an offer, and within one, sources take turns. So a flood
delays only its own source, and no number of newcomers holds up a verdict.

When every relay has a backlog, as at a cold start, their offers must not drown the leaders. So a relay starts
with a fair share of a height, and doubles it after each block that had room. It starts again after a full
one, and after a late or empty one, which is what drowning leaders leave.
"""

from collections import deque
from collections.abc import Callable, Hashable, Iterable, Iterator, Sequence
from functools import partial
from itertools import chain, islice

from hearthnet.crypto.hashing import shuffled
from hearthnet.ledger.follow.blocks import MAX_BLOCK_BYTES, MAX_ROOTS, Body
from hearthnet.ledger.follow.messages import MAX_OFFERED, OFFER_BYTES, Offer
from hearthnet.ledger.state.book import Book, Priority

# Each is checked again before it is offered again, at some 20 microseconds once its signature is cached.
MAX_WAITING = 2048
# A juror's findings on every host that it judges, at once.
MAX_WAITING_PER_SOURCE = 128
# Two minutes of blocks. Time during a halt does not count.
MAX_AGE_BLOCKS = 60
# A relay offers again within a height when new nonces or transactions arrive.
MAX_ROOTS_PER_RELAY = 8
# An honest relay offers only what was admissible a moment ago. This bounds the signatures wasted on others.
MAX_DUDS_PER_RELAY = 4
# All relays' fair shares together. Each transaction waits at about three relays.
FAIR_OFFERS_BYTES = 4 * MAX_BLOCK_BYTES


def in_turn(lanes: Iterable[Iterable[bytes]]) -> Iterator[bytes]:
    """One from each lane, round and round."""
    turns = deque(map(iter, lanes))
    while turns:
        lane = turns.popleft()
        for item in islice(lane, 1):
            yield item
            turns.append(lane)


def fitting(transactions: Iterable[bytes], room: int) -> tuple[bytes, ...]:
    taken = []
    for transaction in transactions:
        room -= len(transaction)
        if room < 0:
            break
        taken.append(transaction)
    return tuple(taken)


class Capacity:
    """How much a leader puts in a block. Where full ones execute too slowly, smaller ones keep leases."""

    def __init__(self) -> None:
        self.room = MAX_BLOCK_BYTES
        self.roomy = False
        """Whether the last block was on time, not empty, and under half full. Repeats thin out a full one."""

    def on_block(self, filled: int, late: bool) -> None:
        step = MAX_BLOCK_BYTES // 8
        self.roomy = not late and 0 < filled < self.room // 2
        self.room = max(self.room // 2, step) if late else min(self.room + step, MAX_BLOCK_BYTES)


def _fair_share(relays: int) -> int:
    return min(FAIR_OFFERS_BYTES // relays, OFFER_BYTES)


def _holds(priority_of: Callable[[bytes], Priority | None], priority: Priority, transaction: bytes) -> bool:
    """Whether the transaction would have an effect, and is at least of this priority."""
    found = priority_of(transaction)
    return found is not None and found <= priority


class Outbox:
    def __init__(self, priority_of: Callable[[bytes], Priority | None], relays: int) -> None:
        self._priority_of = priority_of
        self._queues = [Queue(partial(_holds, priority_of, priority), relays) for priority in Priority]

    def __contains__(self, transaction: bytes) -> bool:
        return any(transaction in queue for queue in self._queues)

    def add(self, source: Hashable, transaction: bytes, height: int) -> None:
        """One that would have no effect is dropped."""
        if transaction not in self and (priority := self._priority_of(transaction)) is not None:
            self._queues[priority].add(source, transaction, height)

    def take_new(self) -> tuple[tuple[bytes, ...], ...]:
        return tuple(queue.take_new() for queue in self._queues)

    def on_block(self, height: int, roomy: bool, relays: int) -> None:
        """Newcomers' share never grows, since they wait for their ration and not for room."""
        for priority, queue in zip(Priority, self._queues, strict=True):
            queue.on_block(height, roomy and priority is not Priority.RATIONED, relays)


class Queue:
    """A relay's waiting transactions of one priority."""

    def __init__(self, admissible: Callable[[bytes], bool], relays: int) -> None:
        self._admissible = admissible
        self._lanes: dict[Hashable, dict[bytes, int]] = {}
        """For each source, its transactions and the height at which each arrived."""
        self._sources: dict[bytes, Hashable] = {}
        self._offered: set[bytes] = set()
        self._vetted: set[bytes] = set()
        """Those added or found admissible at this height. Others are checked when their turn comes."""
        self._share = _fair_share(relays)

    def __contains__(self, transaction: bytes) -> bool:
        return transaction in self._sources

    def __len__(self) -> int:
        return len(self._sources)

    def add(self, source: Hashable, transaction: bytes, height: int) -> None:
        """When the queue is full, the source with most in it makes room."""
        if transaction in self or len(self._lanes.get(source, ())) >= MAX_WAITING_PER_SOURCE:
            return
        self._lanes.setdefault(source, {})[transaction] = height
        self._sources[transaction] = source
        self._vetted.add(transaction)
        if len(self) > MAX_WAITING:
            longest = max(self._lanes.values(), key=len)
            self._remove(next(reversed(longest)))

    def take_new(self) -> tuple[bytes, ...]:
        """What has not been offered for this height yet, within the relay's share. One always fits."""
        new = in_turn([self._new_in(list(lane)) for lane in self._lanes.values()])
        first = () if self._offered else tuple(islice(new, 1))
        room = self._share - sum(map(len, (*first, *self._offered)))
        taken = first + fitting(islice(new, MAX_OFFERED - len(first) - len(self._offered)), room)
        self._offered.update(taken)
        return taken

    def on_block(self, height: int, roomy: bool, relays: int) -> None:
        for transaction, source in list(self._sources.items()):
            if height - self._lanes[source][transaction] > MAX_AGE_BLOCKS:
                self._remove(transaction)
            elif transaction in self._offered:
                self._lanes[source] = self._lanes.pop(source)  # It had its turn.
        self._share = min(2 * self._share, OFFER_BYTES) if roomy else _fair_share(relays)
        self._offered.clear()
        self._vetted.clear()

    def _new_in(self, lane: list[bytes]) -> Iterator[bytes]:
        """Those that have committed are no longer admissible, and are removed on the way."""
        for transaction in lane:
            if transaction not in self._vetted and not self._admissible(transaction):
                self._remove(transaction)
            elif transaction not in self._offered:
                self._vetted.add(transaction)
                yield transaction

    def _remove(self, transaction: bytes) -> None:
        source = self._sources.pop(transaction)
        self._vetted.discard(transaction)
        del self._lanes[source][transaction]
        if not self._lanes[source]:
            del self._lanes[source]


class Inbox:
    """Offers for one height. Nothing is checked until the relay comes to lead."""

    def __init__(self) -> None:
        self._transactions: list[dict[bytes, tuple[bytes, ...]]] = [{} for _ in Priority]
        self._roots: dict[bytes, list[bytes]] = {}

    def add(self, relay: bytes, offer: Offer) -> None:
        for lanes, offered in zip(self._transactions, offer.transactions, strict=False):
            if offered:
                distinct = dict.fromkeys((*lanes.get(relay, ()), *offered))
                lanes[relay] = fitting(islice(distinct, MAX_OFFERED), OFFER_BYTES)
        roots = self._roots.setdefault(relay, [])
        if offer.root and len(roots) < MAX_ROOTS_PER_RELAY:
            roots.append(offer.root)

    def discard(self, last: Body) -> None:
        """Early offers may hold what the last block took, which would count among their relays' duds."""
        taken = {*last.transactions, *last.roots}
        for lanes in self._transactions:
            for relay, lane in lanes.items():
                lanes[relay] = tuple(each for each in lane if each not in taken)
        for roots in self._roots.values():
            roots[:] = (each for each in roots if each not in taken)

    def roots(self) -> tuple[bytes, ...]:
        return tuple(islice(in_turn(self._roots.values()), MAX_ROOTS))

    def urgent(self) -> Iterator[bytes]:
        """From each relay in turn, unchecked."""
        return in_turn(self._transactions[Priority.URGENT].values())

    def transactions(self, seed: bytes, book: Book, time: int) -> Iterator[bytes]:
        """Each is vetted as it is taken. Urgent and routine ones take turns, and newcomers come last."""
        seen: set[bytes] = set()

        def vetted(priority: Priority, offered: Sequence[bytes]) -> Iterator[bytes]:
            duds = 0
            for transaction in offered:
                if transaction in seen:
                    continue
                if _holds(book.priority, priority, transaction):
                    seen.add(transaction)
                    yield transaction
                elif (duds := duds + 1) == MAX_DUDS_PER_RELAY:
                    return

        urgent, routine, rationed = (
            in_turn(map(partial(vetted, priority), shuffled(seed, list(lanes.values()))))
            for priority, lanes in zip(Priority, self._transactions, strict=True)
        )
        return chain(in_turn((urgent, routine)), islice(rationed, book.ration(time)))

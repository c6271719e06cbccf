"""Which sequence holds which block. Running tasks and cached prefixes share one pool of cells.

Invariants:
- A task reuses cells only by way of a `State` that the scheduler offers it, and shares them without a copy.
- An ended task's sequence is shelved. When room is needed, what no one refers to goes first, and then the
  shelf that was used least recently. So a `State` may lead nowhere, which costs a reading and no error.
- A task that borrows cells names them anew, and is no use of their shelf. So no lender can tell of it.
- A shelf that must go is copied to main memory, if the pool has `spill_bytes`. The oldest copies make room.
- A model with recurrent layers or a sliding window can't go on from every block that a sequence has read.
"""

from collections.abc import Sequence
from dataclasses import dataclass, field
from time import monotonic
from weakref import ref

from hearthnet.models.engine import KEEP_SECONDS
from hearthnet.models.llama.native import Context, Saved
from hearthnet.models.prefixes import BLOCK_TOKENS


class State:
    """Names one block of a context, and all before it."""

    def __init__(self, lender: "State | None" = None) -> None:
        self.holders: list[Holder] = []
        self.lender = lender and ref(lender)
        """Another user's name for the same block, which leads to cells until this one has its own."""

    @property
    def sources(self) -> list["Holder"]:
        lender = self.lender and self.lender()
        return lender.holders if lender else self.holders


@dataclass(eq=False)
class Holder:
    """One of llama.cpp's sequences. It has read `end` tokens, and can go on from `start` or more."""

    number: int
    start: int = 0
    end: int = 0
    states: list[ref[State]] = field(default_factory=list)
    cells: list[object] = field(default_factory=list)
    """A name for each block's cells. Sequences that share them have the same."""
    checkpoint: int = 0
    """Where its conversation's next turn is likely to go on from."""
    ended: float = 0.0
    """When its task did."""
    saved: Saved | None = None
    """Set while it is a copy in main memory, and then it has no cells or number."""

    def serves(self, tokens: int) -> bool:
        return self.start <= tokens <= self.end

    def add(self, state: State) -> None:
        self.states.append(ref(state))
        if len(self.cells) < len(self.states):
            self.cells.append(object())
        tokens = len(self.states) * BLOCK_TOKENS
        # A new list, because another thread may be reading the old one.
        state.holders = [*(holder for holder in state.holders if holder.end >= tokens), self]
        state.lender = None


def longest(states: Sequence[State], copies: bool = True) -> tuple[int, Holder | None]:
    """The most tokens that can be had by way of `states`, and where. Cells are preferred to a copy."""
    for blocks in range(len(states), 0, -1):
        tokens = blocks * BLOCK_TOKENS
        holders = [holder for holder in reversed(states[blocks - 1].sources) if holder.serves(tokens)]
        resident = [holder for holder in holders if holder.saved is None]
        if found := resident or (holders if copies else []):
            return tokens, found[0]
    return 0, None


class Pool:
    def __init__(self, context: Context, spill_bytes: int = 0) -> None:
        self._context = context
        self._spill_bytes = spill_bytes
        self._free = list(reversed(range(context.sequences)))
        self._shelves: dict[Holder, None] = {}
        self._copies: dict[Holder, int] = {}
        """The bytes of each, oldest first."""

    @property
    def caching(self) -> bool:
        """Whether it keeps anything but its tasks' sequences."""
        return bool(self._shelves or self._copies)

    def open(self, states: Sequence[State]) -> Holder | None:
        """A sequence with as many of these blocks as can be had. None if tasks have every sequence."""
        while not self._free:
            if not self.make_room():
                return None
        holder = Holder(self._free.pop())
        for other in {other for state in states for other in state.sources}:
            self.refresh(other)
        tokens, source = longest(states)
        if not (source and source.saved is not None and self._restore(source.saved, holder)):
            tokens, source = longest(states, copies=False)
            if source:
                self._share(source, holder, states[: tokens // BLOCK_TOKENS])
        if not (source and self._context.trim(holder.number, tokens)):
            self._context.trim(holder.number, 0)
            return Holder(holder.number)
        holder.end = tokens
        self.refresh(holder)
        for state in states[: tokens // BLOCK_TOKENS]:
            holder.add(state)
        return holder

    def refresh(self, holder: Holder) -> None:
        """llama.cpp reuses the cells that a window has passed, whenever any sequence reads."""
        if holder.end and holder.saved is None:
            holder.start = self._context.earliest(holder.number)

    def shelve(self, holder: Holder) -> None:
        holder.ended = monotonic()
        self._shelves[holder] = None

    def make_room(self) -> bool:
        """Free some cells or sequences. False if there is no shelf left."""
        if not self._shelves:
            return False
        if not self.tidy():
            self._spill(next(iter(self._shelves)))
        return True

    def tidy(self) -> bool:
        """Cut each shelf after the last block that is still wanted, and that no newer shelf serves.

        Returns whether that freed any cells.
        """
        changed, served = False, set[State | None]([None])
        for holder in reversed([*self._copies, *self._shelves]):
            self.refresh(holder)
            usable = {
                state(): tokens
                for blocks, state in enumerate(holder.states, 1)
                if holder.serves(tokens := blocks * BLOCK_TOKENS)
            }
            end = max((tokens for state, tokens in usable.items() if state not in served), default=0)
            if holder in self._copies:
                # A copy can't be cut, and a wanted beginning must not keep its private end for good.
                keep = end and monotonic() < holder.ended + KEEP_SECONDS
            else:
                changed |= end < holder.end or not end
                keep = end and (end == holder.end or self._context.trim(holder.number, end))
                holder.end = end
            if keep:
                served.update(usable)
            else:
                self._drop(holder)
        return changed

    def clear(self) -> None:
        for holder in [*self._copies, *self._shelves]:
            self._drop(holder)

    def _share(self, source: Holder, target: Holder, states: Sequence[State]) -> None:
        self._context.share(source.number, target.number)
        target.cells = source.cells[: len(states)]
        # Guard: test_an_undrawn_prompt_neither_keeps_nor_revives_the_guess_that_it_hit
        if states[-1].lender:
            return
        if source in self._shelves:
            self._shelves[source] = self._shelves.pop(source)

    def _spill(self, shelf: Holder) -> None:
        # Guard: test_an_edit_of_a_chat_in_main_memory_is_answered_rightly
        if self._context.network.window:
            self._pin(shelf)
        if not self._spill_bytes or (size := self._context.state_bytes(shelf.number)) > self._spill_bytes:
            self._drop(shelf)
            return
        while sum(self._copies.values()) + size > self._spill_bytes:
            self._drop(next(iter(self._copies)))
        shelf.saved, shelf.cells = self._context.save(shelf.number), []
        self._copies[shelf] = size
        self._vacate(shelf)

    def _pin(self, shelf: Holder) -> None:
        """llama.cpp copies only the last window's cells, so a copy can go on only from where it ends."""
        place = shelf.checkpoint
        if place and shelf.serves(place) and self._context.trim(shelf.number, place):
            shelf.end = place
        shelf.start = shelf.end

    def _restore(self, saved: Saved, holder: Holder) -> bool:
        while not self._context.restore(holder.number, saved):
            if not self.make_room():
                return False
        return True

    def _drop(self, holder: Holder) -> None:
        holder.end, holder.saved = 0, None
        if self._copies.pop(holder, None) is None:
            self._vacate(holder)

    def _vacate(self, shelf: Holder) -> None:
        del self._shelves[shelf]
        self._context.trim(shelf.number, 0)
        self._free.append(shelf.number)

"""The one owner of a host's cache. It decides what is kept and where, and the backend does as it is told.

Invariants:
- A prompt finds only the contexts of its own salt, and the pins that it names. Nothing else, not even the
  same tokens, leads to a block.
- A pin's rank alone decides whether it is kept, and where. So a use leaves no trace on it.
- Pins take at most `PIN_SHARE` of the device's cache, and `SAVED_PIN_SHARE` of main memory.
- A block that leaves the device goes to main memory, unless it has a copy there already.
- Idle contexts make room first, by what their loss is expected to cost. Then waiting jobs do, and then pins.
"""

import heapq
from array import array
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from itertools import chain, count
from math import ceil, inf

from hearthnet.models.backend import ANSWER_TOKENS, Backend, Task
from hearthnet.models.placement import Placement
from hearthnet.models.prefixes import BLOCK_BYTES, BLOCK_TOKENS, TOKEN_BYTES, Entry, common_blocks
from hearthnet.models.reuse import Returns, harm

# A text that is not pinned takes its room once for each conversation. But junk can fill these shares.
PIN_SHARE, SAVED_PIN_SHARE = 0.6, 0.5
# Each prompt is compared with all the branches of its conversation, and each eviction weighs all contexts.
MAX_BRANCHES = 16
MAX_IDLE = 1024
# Contexts are cut by this many blocks at a time.
STEP_BLOCKS = 4
# The end of a prompt, which opens the answer, may read otherwise once that answer is history.
UNSETTLED_TOKENS = 16


class Cache:
    def __init__(self, now: Callable[[], float], backend: Backend, end_tokens: Iterable[int] = ()) -> None:
        self.returns = Returns(now)
        self.pins: dict[bytes, Entry] = {}
        self._now = now
        self._ends = tuple(array("I", [token]).tobytes() for token in end_tokens)
        self._backend = backend
        self._room = backend.room
        self._names = count()
        self._idle: dict[Entry, None] = {}
        self._waiting: dict[Entry, None] = {}
        self._running: dict[Entry, Task | None] = {}
        """Each has its task, once room has been made for that."""
        self._overflow: set[Entry] = set()
        """The pins whose place is in main memory."""

    def __len__(self) -> int:
        """The blocks that it takes of the device, beside those of jobs."""
        pins = (pin for pin in self.pins.values() if not self._has_job(pin))
        return len(_cells(self._idle) - _cells([*self._waiting, *self._running]) | _cells(pins))

    @property
    def idle(self) -> Iterable[Entry]:
        """The contexts that wait for a next turn."""
        return self._idle.keys()

    def entry(self, prompt: bytes, placement: Placement) -> Entry:
        """It is no part of the cache until it is admitted."""
        tokens = len(prompt) // TOKEN_BYTES
        blocks, settled = (max(0, tokens - last) // BLOCK_TOKENS for last in (1, UNSETTLED_TOKENS))
        sequence, now = next(self._names), self._now()
        return Entry(sequence, prompt, placement.salt, placement.texts, blocks, settled, settled, now)

    def quote(self, entry: Entry) -> tuple[int, int]:
        """The tokens that it needn't read, and how many of those must be restored. Looking is not a use."""
        _, held, copies = self._find(entry)
        saved = len(_run(copies, held)) * BLOCK_TOKENS
        return max(entry.length, held * BLOCK_TOKENS + saved), saved

    def agreed(self, entry: Entry, other: Entry) -> int:
        """The blocks that a prompt may have from another context, once that has been read."""
        # Guard: test_a_prompt_gets_only_its_own_tokens_and_only_by_its_salt_or_a_pin_that_it_names
        if not (entry.salt and entry.salt == other.salt) and other not in map(self.pins.get, entry.texts):
            return 0
        return min(entry.blocks, common_blocks(entry.tokens, other.tokens))

    def load(self, entries: Iterable[Entry], joining: Entry | None = None, tokens: int = 0) -> int:
        """The cells that these take, with another once that has read so many tokens."""
        cells, more = _cells(entries), 0
        if joining:
            source, held, _ = self._find(joining)
            cells, more = cells.union(source.cells[:held]), _span(tokens + ANSWER_TOKENS) - held
        return (len(cells) + more) * BLOCK_TOKENS

    def admit(self, entry: Entry) -> None:
        """Let a job take what it can now, so that its announced wait can't be evicted."""
        self._take(entry)
        self._waiting[entry] = None
        for other, agreed in self._relatives(entry):
            if other in self.pins.values():
                entry.floor = max(entry.floor, agreed)
            elif agreed >= min(other.settled, other.blocks):
                # It carries on from that one, unless that is the trunk of several.
                if other in self._idle and other.checkpoint == other.settled:
                    self._drop(other)
            elif self._room.rigid and agreed - entry.reach > entry.checkpoint - agreed:
                entry.checkpoint = min(agreed, entry.checkpoint)  # More branches are likely to part here.
        self.tidy()

    def start(self, entry: Entry, task: Task, tokens: int) -> None:
        """Make room for this many tokens and an answer, and have the task read those that are lacking."""
        self._take(entry)
        if saved := _run(entry.copies, entry.held):
            self._cut(entry, entry.held * BLOCK_TOKENS)
        self._running[entry] = self._waiting.pop(entry)
        self._reserve(entry, tokens)
        self.tidy()
        if saved:
            self._backend.restore(entry.sequence, saved)
            self._gain(entry, entry.held + len(saved))
        # A rigid model's copy is of a whole context, so it is of no use to a longer one.
        entry.copies = {} if self._room.rigid else entry.copies
        self._running[entry] = task
        self._backend.read(task, entry.sequence, entry.length, entry.checkpoint * BLOCK_TOKENS)

    def pause(self, entry: Entry) -> None:
        """Set its task aside, if it runs."""
        if task := self._running.pop(entry, None):
            self._waiting[entry] = None
            self._note(entry, task)
            self._cut(entry, entry.length)

    def release(self, entry: Entry, context: bytes) -> None:
        """Its job has ended. Keep what it has read, if anyone can ask for that."""
        self.pause(entry)
        del self._waiting[entry]
        if entry in self.pins.values():
            self._cut(entry, min(entry.held, entry.blocks) * BLOCK_TOKENS)
        elif entry.salt:
            self._cut(entry, entry.length if self._room.exact else entry.held * BLOCK_TOKENS)
            entry.blocks, entry.touched = entry.reach, self._now()
            entry.tokens = context[: max(entry.blocks * BLOCK_BYTES, entry.length * TOKEN_BYTES)]
            self._idle[entry] = None
            for old in [other for other in self._idle if other.salt == entry.salt][:-MAX_BRANCHES]:
                self._drop(old)
        else:
            self._drop(entry)
        self.tidy()

    def pin(self, name: bytes, entry: Entry, rank: float) -> bool:
        """Keep a text, if its rank earns it the room. Returns whether a job must now bring it there."""
        self._update()
        self.pins[name], entry.rank = entry, rank
        shares = PIN_SHARE * self._room.cache, SAVED_PIN_SHARE * self._room.saved
        left = [tokens / BLOCK_TOKENS for tokens in shares]
        self._overflow.clear()
        for each, pin in sorted(self.pins.items(), key=lambda pair: -pair[1].rank):
            if saved := pin.blocks > left[0]:
                self._overflow.add(pin)
            if pin.blocks > left[saved]:
                self.unpin(each)
            else:
                left[saved] -= pin.blocks
        self.tidy()
        has = entry.reach if entry in self._overflow else entry.held
        return name in self.pins and has < entry.settled and not self._has_job(entry)

    def unpin(self, name: bytes) -> None:
        """Its blocks stay for the conversations that have them, and no one else finds them."""
        if entry := self.pins.pop(name, None):
            self._overflow.discard(entry)
            if not self._has_job(entry):
                self._drop(entry)

    def expire(self, before: float) -> float:
        """Forget the conversations that have been idle since `before`. Returns the oldest use of the rest."""
        for entry in [entry for entry in self._idle if entry.touched <= before]:
            self._drop(entry)
        return min((entry.touched for entry in self._idle), default=inf)

    def clear(self) -> None:
        for name in list(self.pins):
            self.unpin(name)
        self.expire(inf)

    def tidy(self) -> None:
        """Bring the device and main memory within their limits."""
        self._update()
        cuts = self._leave_device()
        self._leave_memory()
        for entry, new in cuts.items():
            if saves := {block: name for block, name in new.items() if block in entry.copies}:
                self._backend.save(entry.sequence, saves)
            self._backend.cut(entry.sequence, entry.length)
        surplus = list(self._idle)[:-MAX_IDLE]
        for entry in [entry for entry in self._idle if entry.reach <= entry.floor or entry in surplus]:
            self._drop(entry)

    def _leave_device(self) -> dict[Entry, dict[int, int]]:
        """Decide what to cut. Returns those entries, each with the copies that are to be made first."""
        room, entries, cuts = self._room, self._entries(), dict[Entry, dict[int, int]]()
        holders = Counter(chain.from_iterable(entry.cells for entry in entries))
        pins, sequences = set(self.pins.values()), sum(bool(entry.cells) for entry in entries)
        lacking = len(holders) - room.cells / BLOCK_TOKENS
        excess = len(self) - room.cache // BLOCK_TOKENS
        misplaced = [pin for pin in self._overflow if pin.cells and not self._has_job(pin)]
        if max(lacking, excess, sequences - room.sequences, len(misplaced)) <= 0:
            return cuts
        in_use = Counter(chain.from_iterable(entry.cells for entry in self._running))
        for entry in self._cheapest(lambda entry: bool(entry.cells) and entry not in self._running, False):
            crowded = sequences > room.sequences
            if not (crowded or lacking > 0 or entry in misplaced or (excess > 0 and entry in self._idle)):
                break
            if lacking > 0 and in_use and entry in pins and not (entry in misplaced or self._has_job(entry)):
                # Pins give way as if no job shared their cells, or the cuts would show which one is in use.
                holders -= in_use
                lacking += len(holders & in_use)
                in_use.clear()
            kept = 0 if crowded else self._step(entry, len(entry.cells))
            new = cuts.setdefault(entry, {})
            for block, cell in enumerate(entry.cells[kept:], kept):
                holders[cell] -= 1
                lacking, excess = lacking - (not holders[cell]), excess - (not holders[cell])
                # Otherwise it can have the block from whoever still holds it.
                alone = not holders[cell] or entry in pins or room.rigid
                if alone and room.saved and block < entry.held and block not in entry.copies:
                    entry.copies[block] = new[block] = next(self._names)
            _shorten(entry, kept * BLOCK_TOKENS)
            sequences -= not kept
        return cuts

    def _leave_memory(self) -> None:
        names = frozenset[int]().union(*(entry.copies.values() for entry in self._entries()))
        if len(names) <= self._room.saved // BLOCK_TOKENS:
            self._backend.keep(names)
            return
        holders = Counter(chain.from_iterable(entry.copies.values() for entry in self._entries()))
        restoring = [entry for entry, task in self._running.items() if not task]
        victims = self._cheapest(lambda entry: bool(entry.copies) and entry not in restoring, True)
        while len(holders) > self._room.saved // BLOCK_TOKENS:
            entry = next(victims)
            end = max(entry.copies) + 1
            for block in range(self._step(entry, end), end):
                if (name := entry.copies.pop(block, None)) is not None:
                    holders[name] -= 1
                    if not holders[name]:
                        del holders[name]
        self._backend.keep(frozenset(holders))

    def _step(self, entry: Entry, blocks: int) -> int:
        """How many of them it keeps at a cut."""
        return 0 if self._room.rigid or blocks - STEP_BLOCKS <= entry.floor else blocks - STEP_BLOCKS

    def _cheapest(self, has_more: Callable[[Entry], bool], copies: bool) -> Iterator[Entry]:
        """Again and again, the entry whose last cells, or `copies`, are worth least."""
        now, speed, pins = self._now(), self._backend.speed, set(self.pins.values())

        def worth(entry: Entry) -> tuple[int, float, int, Entry]:
            if entry in self._waiting:
                return 1, 0.0, -entry.sequence, entry
            if entry in pins:
                in_place = (entry in self._overflow) == copies
                return 2 if in_place else -1, entry.rank, -entry.sequence, entry
            idle = now - entry.touched if entry in self._idle else 0.0
            # Or it would take the room of live ones' copies, which each of their turns would then save anew.
            if copies and self.returns.has_ended(idle):
                return 0, -idle, entry.sequence, entry
            if copies and entry.reach == entry.held:
                return 0, 0.0, entry.sequence, entry  # The device has those blocks too.
            if not copies and not self._overflow.isdisjoint(map(self.pins.get, entry.texts)):
                return 0, 0.0, entry.sequence, entry  # Main memory has its listed text too.
            if now >= entry.abandoned:
                return 0, 0.0, entry.sequence, entry
            return 0, self.returns.rate(idle) * harm(entry, speed, STEP_BLOCKS), entry.sequence, entry

        heap = sorted(map(worth, filter(has_more, self._entries())))
        while heap:
            yield (entry := heapq.heappop(heap)[-1])
            if has_more(entry):
                heapq.heappush(heap, worth(entry))

    def _entries(self) -> dict[Entry, None]:
        return dict.fromkeys(chain(self.pins.values(), self._idle, self._waiting, self._running))

    def _has_job(self, entry: Entry) -> bool:
        return entry in self._waiting or entry in self._running

    def _relatives(self, entry: Entry) -> list[tuple[Entry, int]]:
        others = (other for other in self._entries() if other is not entry)
        return [(other, agreed) for other in others if (agreed := self.agreed(entry, other))]

    def _find(self, entry: Entry) -> tuple[Entry, int, dict[int, int]]:
        """Who has the most of its blocks on the device, how many, and the copies that there are of any."""
        self._update()
        source, held, copies = entry, entry.held, entry.copies
        for other, agreed in self._relatives(entry):
            if not self._room.rigid or agreed >= other.reach:
                if min(agreed, other.held) > max(held, entry.length // BLOCK_TOKENS):
                    source, held = other, min(agreed, other.held)
                copies = copies | {block: name for block, name in other.copies.items() if block < agreed}
        if not self._room.rigid:
            return source, held, copies
        return (entry, 0, copies) if len(copies) > held and not entry.length else (source, held, {})

    def _take(self, entry: Entry) -> None:
        source, held, entry.copies = self._find(entry)
        if source is not entry:
            tokens = self._shared(entry, source, held)
            self._backend.copy(source.sequence, entry.sequence, tokens)
            entry.cells = source.cells[:held] + [next(self._names) for _ in range(held, _span(tokens))]
            self._gain(entry, held)
            entry.length = tokens

    def _shared(self, entry: Entry, source: Entry, blocks: int) -> int:
        """The tokens of these blocks, and any after them that its own conversation has read too."""
        if not (self._room.exact and entry.salt and entry.salt == source.salt):
            return blocks * BLOCK_TOKENS
        tokens = min(source.length, common_blocks(entry.tokens[:-TOKEN_BYTES], source.tokens, TOKEN_BYTES))
        # Only whole messages count, or the time saved would spell out the other's, a token at a time.
        # Guard: test_a_conversation_goes_on_from_its_last_whole_message_however_much_of_the_next_is_guessed
        if tokens < source.length - 1:
            while tokens % BLOCK_TOKENS and not entry.tokens.endswith(self._ends, 0, tokens * TOKEN_BYTES):
                tokens -= 1
        return tokens

    def _gain(self, entry: Entry, blocks: int) -> None:
        # A hit counts whole blocks, or one who shares a gateway could spell out another's prompt.
        entry.hit = min(entry.hit, entry.length) + (blocks - entry.length // BLOCK_TOKENS) * BLOCK_TOKENS
        entry.held, entry.length = blocks, blocks * BLOCK_TOKENS

    def _update(self) -> None:
        """Catch up with the backend: its tasks have read on, and a new room is an empty one."""
        if self._room is not self._backend.room:
            self._room = self._backend.room
            for entry in self._entries():
                entry.copies = {}
                if entry not in self._running:
                    self._cut(entry, 0)
        for entry, task in self._running.items():
            if task:
                self._note(entry, task)

    def _note(self, entry: Entry, task: Task) -> None:
        entry.length = task.read
        if not self._room.rigid:
            entry.held = entry.length // BLOCK_TOKENS
        elif entry.held < entry.checkpoint <= entry.length // BLOCK_TOKENS:
            entry.held = entry.checkpoint
        self._reserve(entry, entry.length)

    def _reserve(self, entry: Entry, tokens: int) -> None:
        while len(entry.cells) * BLOCK_TOKENS < tokens + ANSWER_TOKENS:
            entry.cells.append(next(self._names))

    def _cut(self, entry: Entry, tokens: int) -> None:
        _shorten(entry, tokens)
        self._backend.cut(entry.sequence, tokens)

    def _drop(self, entry: Entry) -> None:
        self._idle.pop(entry, None)
        self._cut(entry, 0)
        if entry.copies:
            self._leave_memory()


def _shorten(entry: Entry, tokens: int) -> None:
    entry.length, entry.held = tokens, min(entry.held, tokens // BLOCK_TOKENS)
    del entry.cells[_span(tokens) :]


def _span(tokens: int) -> int:
    return ceil(tokens / BLOCK_TOKENS)


def _cells(entries: Iterable[Entry]) -> set[int]:
    return set(chain.from_iterable(entry.cells for entry in entries))


def _run(copies: dict[int, int], start: int) -> dict[int, int]:
    """Those from this block on, up to the first gap."""
    run = dict[int, int]()
    while (block := start + len(run)) in copies:
        run[block] = copies[block]
    return run

"""Carries out the cache's orders on llama.cpp's sequences. It decides nothing.

Invariants:
- A sequence holds the right state for its first `length` tokens. An order that can't be carried out leaves
  fewer of them, which costs a reading and no error.
- With a sliding window, each sequence has a twin that shares its cells. llama.cpp reuses a cell that the
  window has passed only if one sequence has it, so such a model too can go on from any block.
- A rigid model's twin is the sequence as it was at its checkpoint. A pool that keeps only windows is rigid.
"""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from hearthnet.models.engine import EngineError
from hearthnet.models.llama.native import Context, Logits, Run, Saved
from hearthnet.models.prefixes import BLOCK_TOKENS

# The number of the sequence through which blocks pass to and from main memory.
_SCRATCH = 0
# A pool is packed once it holds under this share of the tokens that it has had.
_SPARSE_SHARE = 0.25
# Streams' cells are regrouped after this many steps. That briefly takes a copy of as many of each.
_GROUP_TOKENS = 16


@dataclass
class _Sequence:
    number: int
    """llama.cpp's. Its twin has the next."""
    length: int = 0
    twin_length: int = 0
    settled: int = 0
    """Its first tokens, whose cells must stay where they are or have no need to move."""


class _Copy(NamedTuple):
    start: int
    end: int
    state: Saved


class Pool:
    def __init__(self, context: Context, saved_bytes: int) -> None:
        self._context = context
        self._saved_bytes = saved_bytes
        window = context.network.window
        self.rigid = context.sliding or 0 < window < BLOCK_TOKENS or not _can_cut(context)
        self._twins = self.rigid or bool(window)
        self._free = list(range(1, context.sequences - self._twins, 1 + self._twins))
        self.size = len(self._free) - 1
        """The sequences that the cache may keep. It begins a new one before it drops an old."""
        self._sequences: dict[int, _Sequence] = {}
        self._copies: dict[int, _Copy] = {}
        self._buffers: list[Saved] = []
        """Those of forgotten copies. Fresh memory takes many times as long to fill."""
        self._written = 0
        """The tokens that it has had since it was packed."""

    def length(self, name: int) -> int:
        return self._sequences[name].length if name in self._sequences else 0

    def number(self, name: int) -> int | None:
        """None if llama.cpp has no sequence left."""
        return sequence.number if (sequence := self._open(name)) else None

    def grow(self, name: int, tokens: int, checkpoint: int) -> None:
        """Note that a sequence now has this many tokens."""
        sequence = self._sequences[name]
        self._written += tokens - sequence.length
        if tokens > sequence.length + 1:
            sequence.settled = tokens
        sequence.length = tokens
        # The twin must have a cell before the window passes it.
        behind = tokens - sequence.twin_length >= BLOCK_TOKENS // 2
        if self._twins and (tokens == checkpoint if self.rigid else behind):
            self._twin(sequence)

    def copy(self, source: int, target: int, tokens: int) -> None:
        self.cut(target, 0)
        if (old := self._sequences.get(source)) and (new := self._open(target)):
            self._context.share(old.number + self.rigid, new.number)
            new.length = old.twin_length if self.rigid else old.length
            old.settled = new.settled = new.length  # A shared cell that moved would become two.
            self._twin(new)
            self.cut(target, tokens)

    def cut(self, name: int, tokens: int) -> None:
        sequence, context = self._sequences.get(name), self._context
        if not sequence or 0 < sequence.length <= tokens:
            return
        if self.rigid and 0 < sequence.twin_length <= tokens:
            context.share(sequence.number + 1, sequence.number)
            sequence.length = sequence.twin_length
            return
        if self.rigid or not context.trim(sequence.number, tokens):
            context.trim(sequence.number, tokens := 0)
        sequence.settled = sequence.length = min(tokens, sequence.length)
        self._twin(sequence)
        if not sequence.length:
            self._free.append(self._sequences.pop(name).number)

    def save(self, name: int, block: int, copy: int) -> None:
        """A rigid model's copy is of all the blocks up to this one."""
        sequence, context, end = self._sequences.get(name), self._context, (block + 1) * BLOCK_TOKENS
        if not sequence or (sequence.twin_length != end if self.rigid else sequence.length < end):
            return
        start = 0 if self.rigid else end - BLOCK_TOKENS
        context.share(sequence.number + self.rigid, _SCRATCH, *(() if self.rigid else (start, end)))
        size = context.state_bytes(_SCRATCH)
        if (
            self._buffers
            or size + sum(len(each.state) for each in self._copies.values()) <= self._saved_bytes
        ):
            buffer = self._buffers.pop() if self._buffers else np.empty(size, np.uint8)
            self._copies[copy] = _Copy(start, end, context.save(_SCRATCH, buffer))
        context.trim(_SCRATCH, 0)

    def restore(self, name: int, copy: int) -> None:
        """llama.cpp restores only into an empty sequence, which then passes its cells on."""
        saved, context = self._copies.get(copy), self._context
        if saved and saved.start == self.length(name) and context.restore(_SCRATCH, saved.state):
            if sequence := self._open(name):
                context.append(_SCRATCH, sequence.number)
                self.grow(name, saved.end, saved.end)
            context.trim(_SCRATCH, 0)

    def read_again(self, name: int, ids: Sequence[int], start: int) -> Logits | None:
        """The logits after a sequence's first `ids`, of which those from `start` on get a pass of their own.

        The sequence stays as it is. None if there is no room, or if a rigid model's is past `start`.
        """
        sequence, context, held = self._sequences.get(name), self._context, min(start, self.length(name))
        if self.rigid and self.length(name) > start:
            return None
        if sequence and held:
            context.share(sequence.number, _SCRATCH, *(() if self.rigid else (0, held)))
        try:
            if held < start and context.read([Run(_SCRATCH, held, ids[held:start], 1)]) is None:
                return None
            rows = context.read([Run(_SCRATCH, start, ids[start:], 1)])
        finally:
            context.trim(_SCRATCH, 0)
        self._written += len(ids) - held
        return None if rows is None else rows[0]

    def regroup(self, names: Iterable[int]) -> None:
        """Steps deal cells to streams in turn, and a CPU reads a stream's faster if they lie together."""
        context, streams = self._context, [self._sequences[name] for name in names]
        if self._twins or context.network.gpu_share or len(streams) < 2:
            return
        if all(each.length - each.settled < _GROUP_TOKENS for each in streams):
            return
        moved: dict[int, Saved] = {}
        for each in streams:
            if (start := max(each.settled, each.length - _GROUP_TOKENS)) < each.length:
                context.share(each.number, _SCRATCH, start, each.length)
                moved[each.number] = context.save(_SCRATCH, np.empty(context.state_bytes(_SCRATCH), np.uint8))
                context.trim(_SCRATCH, 0)
                context.trim(each.number, start)
                each.settled = each.length
        for number, state in moved.items():
            if not context.restore(_SCRATCH, state):
                raise EngineError("llama.cpp has no room for the cells that it has just freed.")
            context.append(_SCRATCH, number)
            context.trim(_SCRATCH, 0)

    def keep(self, copies: frozenset[int]) -> None:
        forgotten = [self._copies.pop(name).state for name in self._copies.keys() - copies]
        self._buffers += [] if self.rigid else forgotten

    def shrink(self) -> None:
        """Give back the memory of what has been forgotten. It takes a copy of the rest, so not while busy."""
        self._buffers.clear()
        held = sum(sequence.length for sequence in self._sequences.values())
        if held < _SPARSE_SHARE * min(self._written, self._context.cells):
            self._written = held
            for name in [] if self._context.compact() else list(self._sequences):
                self.cut(name, 0)

    def _open(self, name: int) -> _Sequence | None:
        if name not in self._sequences and self._free:
            self._sequences[name] = _Sequence(self._free.pop())
        return self._sequences.get(name)

    def _twin(self, sequence: _Sequence) -> None:
        if self._twins:
            self._context.share(sequence.number, sequence.number + 1)
            sequence.twin_length = sequence.length


def _can_cut(context: Context) -> bool:
    """llama.cpp tells only by trying, as its own server does."""
    # If a context's first pass has no output, Mesa's software Vulkan driver crashes in the next.
    context.read([Run(_SCRATCH, 0, [0, 0], 1)])
    can = context.trim(_SCRATCH, 1)
    context.trim(_SCRATCH, 0)
    return can

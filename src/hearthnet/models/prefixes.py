"""Contexts, their blocks, and what the cache notes of each."""

from bisect import bisect_left
from dataclasses import dataclass, field
from math import inf

# A context is its token ids, of this many bytes each. The cache holds the model's state after whole blocks.
TOKEN_BYTES = 4
BLOCK_TOKENS = 64
BLOCK_BYTES = BLOCK_TOKENS * TOKEN_BYTES


def common_blocks(one: bytes, other: bytes, size: int = BLOCK_BYTES) -> int:
    blocks = range(min(len(one), len(other)) // size)
    return bisect_left(blocks, True, key=lambda block: not other.startswith(one[: (block + 1) * size]))


@dataclass(eq=False, slots=True)
class Entry:
    """One context in the cache: a job's, the end of a conversation's branch, or a pinned text."""

    sequence: int
    """Its name at the backend."""
    tokens: bytes
    salt: bytes
    texts: tuple[bytes, ...]
    """The names of the pins that it may use."""
    blocks: int
    """How many the cache could hold of it. A prompt's last token is always read, for its logits."""
    settled: int
    """The blocks of its prompt that the next turn is sure to repeat."""
    checkpoint: int
    """After how many blocks a rigid model keeps its state."""
    touched: float
    length: int = 0
    """The tokens in its sequence."""
    held: int = 0
    """The blocks there that another context can go on from."""
    cells: list[int] = field(default_factory=list)
    """A name for each block of the device that it takes, or is about to. Sharers have the same names."""
    copies: dict[int, int] = field(default_factory=dict)
    """By block, the name of its copy in main memory."""
    floor: int = 0
    """The blocks that a pin holds for it."""
    hit: int = 0
    """The tokens that it didn't have to read."""
    abandoned: float = inf
    """From when its prompt, which got no answer here, most likely has another host."""
    rank: float = 0.0
    """A pin's claim to its room."""
    day: int | None = None
    """The day for which a pin's text has these tokens."""

    @property
    def reach(self) -> int:
        """The blocks that it has, on the device or in main memory."""
        return max(self.held, max(self.copies, default=-1) + 1)

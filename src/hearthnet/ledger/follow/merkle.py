"""Hash trees, which show a nonce to be older than a block, or a piece to be part of one.

A path proves only that the root was computed from the leaf. That is all a lease needs, so leaves and
inner nodes are not told apart, and the paths of stacked trees can be joined end to end.
"""

from collections.abc import Sequence

from hearthnet.crypto.hashing import digest
from hearthnet.ledger.follow.messages import Path

# A tree's level `BRANCH_LEVELS` holds the roots of trees over this many leaves each.
BRANCH_LEVELS = 6
BRANCH = 1 << BRANCH_LEVELS


class Tree:
    def __init__(self, leaves: Sequence[bytes]) -> None:
        level = list(leaves)
        self._levels = [level]
        while len(level) > 1:
            odd = level[-1:] if len(level) % 2 else []
            level = [_join(level[at], level[at + 1]) for at in range(0, len(level) - 1, 2)] + odd
            self._levels.append(level)
        self.root = level[0] if level else b""

    def crowns(self) -> tuple[bytes, ...]:
        """The root of each branch. A tree over these has the same root as this one."""
        return tuple(self._levels[: BRANCH_LEVELS + 1][-1])

    def path(self, index: int) -> Path:
        path = []
        for level in self._levels:
            if index ^ 1 < len(level):
                path.append((index % 2 == 1, level[index ^ 1]))
            index //= 2
        return tuple(path)


def climb(leaf: bytes, path: Path) -> bytes:
    for on_the_left, sibling in path:
        leaf = _join(sibling, leaf) if on_the_left else _join(leaf, sibling)
    return leaf


def _join(left: bytes, right: bytes) -> bytes:
    return digest(b"nonce tree", left + right)

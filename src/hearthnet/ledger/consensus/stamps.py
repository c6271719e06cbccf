"""A relay's side of leases: it sends leaders one root for many nonces, and each sender its proof."""

from collections.abc import Iterator

from hearthnet.ledger.consensus.mempool import MAX_ROOTS_PER_RELAY
from hearthnet.ledger.follow.blocks import MAX_ROOTS, Effects, Head
from hearthnet.ledger.follow.merkle import BRANCH, Tree
from hearthnet.ledger.follow.messages import Path, Stamp
from hearthnet.net.runtime import Link

Sender = Link | None
"""None is the relay itself."""


class NonceDesk:
    """Holds one waiting nonce a link, and a bounded number of batches."""

    def __init__(self) -> None:
        self._waiting: dict[Sender, bytes] = {}
        self._batches: dict[bytes, tuple[Tree, dict[Sender, bytes]]] = {}
        self._missed: dict[bytes, tuple[Tree, dict[Sender, bytes]]] = {}
        """Those that the last block lacked. They may have been offered for the next too."""

    def add(self, sender: Sender, nonce: bytes) -> None:
        self._waiting[sender] = nonce

    def link_down(self, link: Link) -> None:
        self._waiting.pop(link, None)

    def take_root(self, relays: int) -> bytes | None:
        """Close a batch, unless there is none or the leaders would take no more."""
        if not self._waiting or len(self._batches) >= min(MAX_ROOTS_PER_RELAY, max(1, MAX_ROOTS // relays)):
            return None
        batch, self._waiting = self._waiting, {}
        tree = Tree(list(batch.values()))
        self._batches[tree.root] = (tree, batch)
        return tree.root

    def on_block(self, head: Head, effects: Effects) -> Iterator[tuple[Sender, Stamp]]:
        """Stamp the nonces that a block includes. The others wait for the next block."""
        newest, batches = self._batches, self._missed | self._batches
        self._batches, self._missed = {}, {}
        outer = Tree(effects.crowns) if batches else None
        for root, (tree, batch) in reversed(batches.items()):
            above = _path_from(root, effects.roots, outer) if outer else None
            if above is not None:
                for index, (sender, nonce) in enumerate(batch.items()):
                    if self._waiting.get(sender) == nonce:
                        del self._waiting[sender]
                    yield sender, Stamp(nonce, head.height, tree.path(index) + above)
            elif root in newest:
                self._missed[root] = tree, batch
                self._waiting |= {each: nonce for each, nonce in batch.items() if each not in self._waiting}


def _path_from(root: bytes, roots: bytes, crowns: Tree) -> Path | None:
    size = len(root)
    place, askew = divmod(roots.find(root), size)
    if askew:
        return None
    branch, leaf = divmod(place, BRANCH)
    packed = roots[branch * BRANCH * size : (branch + 1) * BRANCH * size]
    leaves = [packed[start : start + size] for start in range(0, len(packed), size)]
    return Tree(leaves).path(leaf) + crowns.path(branch)

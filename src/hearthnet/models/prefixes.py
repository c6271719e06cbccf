"""The prefix cache: a tree of shared parts, with conversations and their branches below them.

Invariants:
- A shared part is found only by a prompt that has all of its text, and any other block only by the salt of a
  conversation that has it. Nothing else, not even the same tokens, leads to a block.
- Only a prompt that drew the lot adds a shared part, or keeps one. Any other borrows its states, and is
  stored whole under its salt, so what is evicted next is the same whether it found a part or not.
- A node holds its first blocks, and holds any only while its parent holds all of its own.
- Blocks are evicted by what their loss is expected to cost. Waits count as their cube, so that the ends
  of several contexts go before the whole of one.
"""

import heapq
from bisect import bisect_left
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from itertools import count
from math import inf

from hearthnet.models.engine import KEEP_SECONDS
from hearthnet.models.outline import Mark, Outline
from hearthnet.models.placement import Placement
from hearthnet.models.reuse import Popularity, Returns
from hearthnet.models.sharing import LOT_ODDS
from hearthnet.net.runtime import Runtime

# A context is its token ids, of this many bytes each. The cache holds the model's state after whole blocks.
TOKEN_BYTES = 4
BLOCK_TOKENS = 64
BLOCK_BYTES = BLOCK_TOKENS * TOKEN_BYTES
# Each prompt is compared with all the branches of its conversation, and walks their paths.
MAX_BRANCHES = 16
MAX_DEPTH = 32
# A node has all its tokens however few blocks it holds, and each prompt is compared with the parts that it
# passes. So the tree has at most this many ends, or in a large cache one for each eviction step.
MAX_ENDS = 256
# The wait that a query has even with nothing to read, as seconds of reading.
BASE_SECONDS = 0.13
# Weighing the nodes takes a pass over all, so each eviction frees this share of the cache at least.
EVICTION_SHARE = 1 / 64
STEP_BLOCKS = 4
# An empty node keeps its place, and its popularity, while it is this likely to be asked for within a pause.
LEAST_CHANCE = 0.02
# With more to read again than both of these, a query goes to a faster host, so a further loss costs no more.
# That host has the whole context to read.
LONGEST_SECONDS, LONGEST_SHARE = 0.6, 0.5
# An abandoned prompt is valued like one that has been idle for this many usual pauses.
ABANDONED_PAUSES = 6


@dataclass(eq=False, slots=True)
class Node:
    """Blocks `start` to `end` of a context: a shared part, a branch, or the trunk of several branches."""

    parent: "Node | None"
    start: int
    tokens: bytes
    states: list[object] = field(default_factory=list)
    children: dict["Node", None] = field(default_factory=dict)
    touched: float = -inf
    """When a prompt last passed through it."""
    shared: bytes = b""
    """For a shared part, the key of its mark."""
    popularity: Popularity = field(default_factory=Popularity)
    branch: "Branch | None" = None

    @property
    def end(self) -> int:
        return self.start + len(self.tokens) // BLOCK_BYTES

    def path(self) -> list["Node"]:
        return [*self.parent.path(), self] if self.parent else []

    def height(self) -> int:
        return 1 + max((child.height() for child in self.children), default=0)

    def ends(self) -> list["Node"]:
        return [end for child in self.children for end in child.ends() or [child]]

    def held(self) -> list[object]:
        """The states of the context's blocks that can be had by way of this node."""
        if self.branch and self.branch.running:
            return list(self.branch.running)
        return [state for node in self.path() for state in node.states]


@dataclass(frozen=True, slots=True)
class Branch:
    """Marks a leaf: the end of one answer in a conversation."""

    salt: bytes
    asked: int
    """The blocks of its prompt that the next turn is sure to repeat."""
    running: Sequence[object]
    """While it streams, its states. They are in the stream's own memory."""


@dataclass(eq=False, slots=True)
class Visit:
    """One prompt's dealings with the cache."""

    prompt: bytes
    placement: Placement
    outline: Outline
    source: Node
    """The last shared part that it reads."""
    part: Node
    """The last shared part that it helps to keep. The rest of it is stored under its salt."""
    leaf: Node | None = None

    @property
    def blocks(self) -> int:
        """The most that it can have from the cache. The last token is always read, for its logits."""
        return (len(self.prompt) - TOKEN_BYTES) // BLOCK_BYTES

    def blocks_from(self, other: "Visit") -> int:
        """How many of its blocks will be held once the other prompt has been read."""
        if self.placement.salt and self.placement.salt == other.placement.salt:
            return common_blocks(self.prompt, other.prompt)
        return max((node.end for node in {*self.part.path()} & {*other.part.path()}), default=0)


def common_blocks(one: bytes, other: bytes) -> int:
    blocks = range(min(len(one), len(other)) // BLOCK_BYTES)
    return bisect_left(blocks, True, key=lambda block: not other.startswith(one[: (block + 1) * BLOCK_BYTES]))


class PrefixCache:
    """A block's state is the backend's own. The block is free once no one refers to that any more."""

    def __init__(self, runtime: Runtime, tokens: int, speed: Callable[[], float]) -> None:
        self.capacity = tokens // BLOCK_TOKENS
        self.returns = Returns(runtime.now)
        self._now = runtime.now
        self._speed = speed
        self._root = Node(None, 0, b"")
        self._leaves: dict[bytes, list[Node]] = {}
        """By salt, oldest first."""
        self._blocks = 0
        self._changes = 0

    def __len__(self) -> int:
        return self._blocks

    def visit(self, outline: Outline, prompt: bytes, placement: Placement) -> Visit:
        """Find the prompt's shared parts. That changes nothing."""
        # A drawn prompt keeps what it finds cached, which would confirm a guess at its tail.
        steps = outline.steps[: outline.body] if placement.drawn else outline.steps
        keys = {mark.key for mark in (*outline.parts, *steps)}

        def matches(node: Node) -> Iterator[Node]:
            yield node
            for child in node.children:
                if child.shared in keys and prompt.startswith(child.tokens, child.start * BLOCK_BYTES):
                    yield from matches(child)

        source = max(matches(self._root), key=lambda node: (len(node.held()), node.end))
        # Guard: test_guesses_that_wait_in_the_cache_do_not_show_which_one_a_user_has_sent
        if not placement.drawn:
            return Visit(prompt, placement, outline, source, self._root)
        return Visit(prompt, placement, outline, source, source)

    def share(self, visit: Visit, blocks: Callable[[Mark], int]) -> None:
        """Add a drawn prompt's shared parts, with nothing in them yet. `blocks` says where one ends."""
        self._tidy()
        # Guard: test_a_stranger_finds_only_the_field_of_a_user_who_drew_the_lot
        if not visit.placement.drawn:
            return
        part = visit.part
        for mark in visit.outline.marks:
            if (end := blocks(mark)) > part.end and len(part.path()) < MAX_DEPTH:
                tokens = visit.prompt[part.end * BLOCK_BYTES : end * BLOCK_BYTES]
                part = visit.part = Node(part, part.end, tokens, shared=mark.key)
        opening = visit.placement.salt not in self._leaves
        for node in self._attach(part):
            if opening:
                # It stands for the others, who leave no trace.
                node.popularity.count(self._now(), LOT_ODDS)

    def states(self, visit: Visit) -> Sequence[object]:
        """The states after the prompt's leading blocks, that it may keep. Looking is not a use."""
        own = (leaf.held()[:agreed] for leaf, agreed in self._branches(visit.placement.salt, visit.prompt))
        return max([visit.part.held(), *own], key=len)[: visit.blocks]

    def lent(self, visit: Visit) -> Sequence[object]:
        """The states of the shared parts that it reads. They are not for it to keep."""
        return visit.source.held()[: visit.blocks]

    def store(self, visit: Visit, context: bytes, states: Sequence[object], running: bool) -> None:
        """Hold the states of a context that begins with the visit's prompt."""
        salt, parent = visit.placement.salt, self._fork(visit, context)
        # A template may end a prompt otherwise than the same turn in a history.
        branch = Branch(salt, len(visit.prompt) // BLOCK_BYTES - 1, states if running else ())
        leaf = visit.leaf = Node(parent, parent.end, context[parent.end * BLOCK_BYTES :], branch=branch)
        for node in self._attach(leaf)[: -1 if running else None]:
            self._hold(node, max(node.states, list(states[node.start : node.end]), key=len))
        leaves = self._leaves.setdefault(salt, [])
        leaves.append(leaf)
        if len(leaves) > MAX_BRANCHES:
            self._remove(leaves[0])
        self._tidy()

    def abandon(self, visit: Visit) -> None:
        """The prompt was cancelled before its first token, most likely because another host has it."""
        if visit.leaf:
            visit.leaf.touched -= min(ABANDONED_PAUSES * self.returns.pause, KEEP_SECONDS / 2)

    def expire(self, before: float) -> float:
        """Forget all that no prompt has used since `before`. Returns the oldest use of what is left."""

        def oldest(node: Node) -> float:
            for child in [child for child in node.children if child.touched <= before]:
                self._remove(child)
            return min((min(child.touched, oldest(child)) for child in node.children), default=inf)

        return oldest(self._root)

    def clear(self) -> None:
        self.expire(inf)

    def _branches(self, salt: bytes, context: bytes) -> Iterator[tuple[Node, int]]:
        """Each of the conversation's leaves, with the blocks that it has in common with this context."""
        for leaf in self._leaves.get(salt, ()):
            yield leaf, common_blocks(b"".join([node.tokens for node in leaf.path()]), context)

    def _fork(self, visit: Visit, context: bytes) -> Node:
        """The node below which a context belongs. The leaf that it carries on from is removed."""
        branches = list(self._branches(visit.placement.salt, context))
        nearest, agreed = max(branches, key=lambda pair: pair[1], default=(self._root, 0))
        path = nearest.path()
        for leaf, common in branches:
            if leaf is visit.leaf or (leaf.branch and common >= leaf.branch.asked):
                self._remove(leaf)
        if visit.part.parent and visit.part not in path:
            return visit.part
        parent = visit.part
        for node in path[len(parent.path()) :]:
            assert node.parent
            if node not in node.parent.children or node.start >= agreed:
                break
            if node.end > agreed or node.branch:
                # A split pushes down all that is below it.
                deep = len(parent.path()) + node.height() >= MAX_DEPTH
                return parent if node.shared or deep else self._split(node, agreed)
            parent = node
        return parent

    def _split(self, node: Node, block: int) -> Node:
        """Make a node's blocks before this one into its new parent."""
        assert node.parent
        blocks, size = block - node.start, (block - node.start) * BLOCK_BYTES
        trunk = Node(node.parent, node.start, node.tokens[:size], node.states[:blocks], {node: None})
        del node.parent.children[node]
        node.parent.children[trunk] = None
        node.parent, node.start = trunk, block
        node.tokens, node.states = node.tokens[size:], node.states[blocks:]
        return trunk

    def _attach(self, last: Node) -> list[Node]:
        """Put a node and its path in the tree. They may be new, or have been evicted meanwhile."""
        for node in (path := last.path()):
            assert node.parent
            node.parent.children[node], node.touched = None, self._now()
        return path

    def _tidy(self) -> None:
        self._changes += 1
        if self._blocks > self.capacity or self._changes > self.capacity * EVICTION_SHARE:
            self._changes = 0
            ends = [end for end in self._root.ends() if not (end.branch and end.branch.running)]
            ends.sort(key=lambda end: (len(end.states), end.touched), reverse=True)
            for end in ends[max(MAX_ENDS, self.capacity // STEP_BLOCKS) :]:
                self._remove(end)
            self._evict()

    def _evict(self) -> None:
        """Trim the cheapest ends until there is room, and drop empty nodes that are not worth waiting for."""
        now, pause = self._now(), self.returns.pause
        base = BASE_SECONDS * self._speed() / BLOCK_TOKENS
        cap = LONGEST_SECONDS * self._speed() / BLOCK_TOKENS
        # By node: the requests a second that pass through it, and those times the blocks that each lacks.
        rates: dict[Node, float] = {}
        lacks: dict[Node, float] = {}
        ends: list[tuple[float, int, Node]] = []
        order = count()

        def offer(node: Node) -> None:
            if node.states and not any(child.states for child in node.children):
                rate = rates[node]
                cost = rate and rate * min(max(cap, LONGEST_SHARE * node.end), base + lacks[node] / rate) ** 2
                heapq.heappush(ends, (cost, next(order), node))

        def weigh(node: Node) -> None:
            running, idle = node.branch and node.branch.running, now - node.touched
            rate, lack = node.popularity.rate(now) if node.shared else 0.0, 0.0
            chance = rate * pause
            if node.branch and not running:
                chance = self.returns.chance(idle)
                rate = chance / (pause + idle)
            for child in list(node.children):
                weigh(child)
                rate, lack = rate + rates[child], lack + lacks[child]
            rates[node], lacks[node] = rate, lack + rate * (node.end - node.start - len(node.states))
            offer(node)
            if node.parent and not (node.states or node.children or running) and chance < LEAST_CHANCE:
                self._remove(node)

        weigh(self._root)
        most = self.capacity * (1 - EVICTION_SHARE) if self._blocks > self.capacity else inf
        while self._blocks > most:
            node = heapq.heappop(ends)[2]
            lost = min(STEP_BLOCKS, len(node.states))
            self._hold(node, node.states[:-lost])
            for above in node.path():
                lacks[above] += rates[node] * lost
            offer(node if node.states or not node.parent else node.parent)

    def _hold(self, node: Node, states: list[object]) -> None:
        self._blocks += len(states) - len(node.states)
        node.states = states

    def _remove(self, node: Node) -> None:
        for child in list(node.children):
            self._remove(child)
        self._hold(node, [])
        assert node.parent
        del node.parent.children[node]
        if node.branch:
            leaves = self._leaves[node.branch.salt]
            leaves.remove(node)
            if not leaves:
                del self._leaves[node.branch.salt]

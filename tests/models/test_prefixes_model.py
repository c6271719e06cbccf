"""The cache's tree against a plain model: a set of all that was stored, in which a state is its text."""

import random
from dataclasses import dataclass, field

import pytest

from hearthnet.lab.bench.workload import prose
from hearthnet.lab.world import World
from hearthnet.models import prefixes
from hearthnet.models.outline import Outline
from hearthnet.models.placement import Placement
from hearthnet.models.prefixes import BLOCK_BYTES, PrefixCache, Visit
from hearthnet.models.request import Message, Request


@dataclass(eq=False)
class Query:
    visit: Visit
    context: bytes
    states: list[bytes] = field(default_factory=list)
    streaming: bool = False


class Checked:
    """Uses a cache as the scheduler does, and checks all that it gives."""

    def __init__(self, tokens):
        self.world = World(1)
        self.cache = PrefixCache(self.world.machine("10.0.0.1"), tokens, lambda: 2500)
        self.stored: dict[bytes, set[bytes]] = {}
        self.parts: dict[bytes, int] = {}
        self.hits = 0

    def arrive(self, request, placement):
        # A template that some users have makes other tokens of the same text.
        prompt = bytes([request.seed]) + Outline.of(request).text
        prompt += b"".join(message.content.encode() for message in request.messages[1:])
        outline = Outline() if placement.private else Outline.of(request)
        query = Query(self.cache.visit(outline, prompt, placement), prompt)
        self.resume(query)
        return query

    def admit(self, query):
        self.cache.share(query.visit, lambda mark: mark.end // BLOCK_BYTES)
        if query.visit.placement.drawn:
            self.parts |= {mark.key: mark.end // BLOCK_BYTES for mark in query.visit.outline.marks}

    def resume(self, query):
        visit = query.visit
        states = max(self.cache.states(visit), self.cache.lent(visit), key=len)
        assert states == states_of(visit.prompt, len(states))
        marks = (*visit.outline.head, *visit.outline.steps)
        shared = max((self.parts.get(mark.key, 0) for mark in marks), default=0)
        assert {*states[shared:]} <= self.stored.get(visit.placement.salt, set())
        self.hits += bool(states)
        query.states = max(query.states, states, key=len)

    def read(self, query, blocks, running=False):
        texts = states_of(query.context, len(query.context))
        query.states = texts[: max(len(query.states), blocks)]
        # Others may fill in a part that this one has sent and not read.
        self.stored.setdefault(query.visit.placement.salt, set()).update(texts)
        self.cache.store(query.visit, query.context, query.states, running)

    def check_tree(self):
        nodes, leaves = [self.cache._root], set()
        for node in nodes:
            nodes += node.children
            text = b"".join(above.tokens for above in node.path())
            assert node.states == states_of(text, node.start + len(node.states))[node.start :]
            for child in node.children:
                assert child.parent is node and child.start == node.end and not node.branch
                assert not child.states or node.start + len(node.states) == node.end
            leaves |= {node} if node.branch else set()
        assert len(self.cache) == sum(len(node.states) for node in nodes) <= self.cache.capacity
        assert leaves == {leaf for each in self.cache._leaves.values() for leaf in each}


def states_of(text, blocks):
    return [text[: end * BLOCK_BYTES] for end in range(1, min(blocks, len(text) // BLOCK_BYTES) + 1)]


def any_request(lots, earlier):
    """A variant of a few parts, or a repeat, next turn or edit of an earlier request."""
    if earlier and lots.random() < 0.6:
        request = lots.choice(earlier[-6:])
        *kept, last = request.messages[: lots.randint(1, len(request.messages) + 3)]
        text = last.content[: lots.choice([None, lots.randint(0, len(last.content))])]
        more = [Message("user", prose(f"q{lots.random()}", 150))] * lots.randrange(2)
        return Request("m", (*kept, Message(last.role, text), *more), request.seed)

    def part(role, tokens):
        return Message(role, prose(f"{role}{lots.randrange(2)}", tokens) + lots.choice("AAAAAAAB"))

    head = [part("system", 300) for _ in range(lots.randrange(3))]
    return Request("m", (*head, part("user", lots.choice([20, 700, 1000]))), int(lots.random() < 0.1))


@pytest.mark.parametrize("seed", range(12))
def test_a_prompt_gets_only_its_own_tokens_states_and_only_by_a_whole_part_or_its_salt(seed, monkeypatch):
    lots = random.Random(seed)
    for limit, values in {"MAX_BRANCHES": [3, 16], "MAX_DEPTH": [4, 32], "MAX_ENDS": [4, 256]}.items():
        monkeypatch.setattr(prefixes, limit, lots.choice(values))
    checked, earlier, queries = Checked(lots.choice([1500, 6000, 50_000])), {}, []
    for _ in range(600):
        query = lots.choice(queries) if len(queries) > lots.randrange(8) else None
        if not query:
            salt = bytes([lots.randrange(5)])
            request = any_request(lots, earlier.setdefault(salt, []))
            earlier[salt].append(request)
            query = checked.arrive(request, Placement(salt, lots.random() < 0.1, drawn=lots.random() < 0.2))
            if lots.random() < 0.9:
                checked.admit(query)
                queries.append(query)
        elif query.streaming or lots.random() < 0.15:
            query.context += lots.randbytes(lots.randrange(900)) * query.streaming
            checked.read(query, len(query.context) * query.streaming)
            queries.remove(query)
        else:
            checked.resume(query)
            query.streaming = lots.random() < 0.7
            checked.read(query, len(query.context) if query.streaming else lots.randrange(9), query.streaming)
        checked.world.run(lots.choice([0, 0.1, 1, 1, 30]))
        if lots.random() < 0.02:
            checked.cache.expire(checked.world.time - lots.choice([0, 20, 200]))
        checked.check_tree()
    assert checked.hits > 50
    checked.cache.clear()
    assert not (len(checked.cache) or checked.cache._leaves)

"""The cache against a plain backend, in which a block's state is its text, and which checks every order."""

from dataclasses import dataclass, field, replace
from itertools import count
from math import inf
from random import Random

import pytest

from hearthnet.models import cache
from hearthnet.models.backend import Room
from hearthnet.models.cache import PIN_SHARE, SAVED_PIN_SHARE, Cache
from hearthnet.models.placement import Placement
from hearthnet.models.prefixes import BLOCK_BYTES, BLOCK_TOKENS, TOKEN_BYTES, Entry

HEADS = {bytes([name]): Random(name).randbytes(800 + 400 * name) for name in range(4)}
TEXTS = HEADS | {b"body": HEADS[b"\0"] + Random(9).randbytes(1200)}


def states_of(text, blocks):
    return [text[: end * BLOCK_BYTES] for end in range(1, blocks + 1)]


@dataclass(eq=False)
class Job:
    entry: Entry
    context: bytes
    read: int = 0
    running: bool = False


@dataclass
class Device:
    room: Room
    speed: int = 2500
    sequences: dict[int, list[tuple[int, bytes]]] = field(default_factory=dict)
    """Each block's place and state."""
    copies: dict[int, bytes] = field(default_factory=dict)
    places: count = field(default_factory=count)
    checkpoints: set[int] = field(default_factory=set)
    """The places of the blocks after which a rigid model can go on."""
    texts: dict[int, bytes] = field(default_factory=dict)
    """All of each sequence's tokens, with those after its last block."""

    def read(self, job, sequence, start, checkpoint):
        assert self.texts.get(sequence, b"") == job.context[: start * TOKEN_BYTES]
        states = [state for _, state in self.sequences.setdefault(sequence, [])]
        assert states == states_of(job.context, start // BLOCK_TOKENS)
        job.read, job.running = start, True

    def add(self, sequence, states):
        self.sequences.setdefault(sequence, []).extend((next(self.places), state) for state in states)
        places = {place for blocks in self.sequences.values() for place, _ in blocks}
        assert len(places) * BLOCK_TOKENS <= self.room.cells and len(self.sequences) <= self.room.sequences

    def cut(self, sequence, tokens):
        blocks = self.sequences.pop(sequence, [])
        self.texts[sequence] = self.texts.get(sequence, b"")[: tokens * TOKEN_BYTES]
        if tokens:
            self.sequences[sequence] = blocks[: tokens // BLOCK_TOKENS]

    def copy(self, source, target, tokens):
        blocks = self.sequences[target] = self.sequences[source][: tokens // BLOCK_TOKENS]
        self.texts[target] = self.texts[source][: tokens * TOKEN_BYTES]
        assert len(blocks) * BLOCK_TOKENS == tokens - self.room.exact * (tokens % BLOCK_TOKENS)
        assert len(self.sequences) <= self.room.sequences + 1
        assert not self.room.rigid or blocks[-1][0] in self.checkpoints

    def save(self, sequence, copies):
        assert not copies.values() & self.copies.keys()
        self.copies |= {name: self.sequences[sequence][block][1] for block, name in copies.items()}
        assert len(self.copies) * BLOCK_TOKENS <= self.room.saved

    def restore(self, sequence, copies):
        assert min(copies) == len(self.sequences.get(sequence, ())) and not (self.room.rigid and min(copies))
        self.add(sequence, [self.copies[name] for name in copies.values()])
        self.checkpoints.add(self.sequences[sequence][-1][0])
        self.texts[sequence] = self.sequences[sequence][-1][1]

    def keep(self, copies):
        self.copies = {name: state for name, state in self.copies.items() if name in copies}


class Host:
    """Uses a cache as the scheduler does."""

    def __init__(self, room):
        self.time, self.device, self.jobs, self.hits = 0.0, Device(room), [], 0
        self.cache = Cache(lambda: self.time, self.device)
        self.sent: dict[bytes, set[bytes]] = {}
        self.contexts: dict[bytes, set[bytes]] = {}

    def arrive(self, prompt, salt, texts=()):
        entry = self.cache.entry(prompt, Placement(salt, texts=texts))
        self.cache.admit(entry)
        public = [TEXTS[name] for name in texts if name in self.cache.pins]
        for state in states_of(prompt, entry.reach):
            assert state in self.sent.get(salt, ()) or any(text.startswith(state) for text in public)
        if entry.length % BLOCK_TOKENS:
            assert any(each.startswith(prompt[: entry.length * TOKEN_BYTES]) for each in self.contexts[salt])
        self.hits += entry.reach > 0
        self.jobs.append(job := Job(entry, prompt))
        self.note(job)
        return job

    def note(self, job):
        if salt := job.entry.salt:
            self.contexts.setdefault(salt, set()).add(job.context)
            self.sent.setdefault(salt, set()).update(states_of(job.context, len(job.context) // BLOCK_BYTES))

    def pin(self, name, rank):
        entry = self.cache.pins.get(name) or self.cache.entry(TEXTS[name], Placement(texts=(b"\0",)))
        if self.cache.pin(name, entry, rank):
            self.cache.admit(entry)
            self.jobs.append(Job(entry, TEXTS[name]))

    def read(self, job, tokens):
        length, others = len(job.context) // TOKEN_BYTES, [each.entry for each in self.jobs if each.running]
        if not job.running:
            if len(others) > 2 or self.cache.load(others, job.entry, length) > self.device.room.cells - 512:
                return
            self.cache.start(job.entry, job, length)
        job.read, blocks = min(job.read + tokens, length), self.device.sequences[job.entry.sequence]
        self.device.add(job.entry.sequence, states_of(job.context, job.read // BLOCK_TOKENS)[len(blocks) :])
        self.device.texts[job.entry.sequence] = job.context[: job.read * TOKEN_BYTES]
        self.device.checkpoints |= {place for place, _ in blocks[job.entry.checkpoint - 1 :][:1]}

    def end(self, job):
        self.jobs.remove(job)
        self.note(job)
        self.cache.release(job.entry, job.context)


def any_prompt(lots, earlier):
    """A text with a question, or a repeat, next turn or edit of an earlier context."""
    start = lots.choice(earlier[-4:] if earlier and lots.random() < 0.7 else list(TEXTS.values()))[:4000]
    cut = lots.choice([None, None, TOKEN_BYTES * lots.randrange(1000)])
    return start[:cut] + lots.randbytes(TOKEN_BYTES * lots.randint(1, 200))


@pytest.mark.parametrize("seed", range(80))
def test_a_prompt_gets_only_its_own_tokens_and_only_by_its_salt_or_a_pin_that_it_names(seed, monkeypatch):
    lots, earlier = Random(seed), {}
    for limit, values in {"MAX_BRANCHES": [3, 16], "MAX_IDLE": [6, 1024]}.items():
        monkeypatch.setattr(cache, limit, lots.choice(values))
    sizes = [1500, 6000], [0, 2000, 20_000], [2560, 5120, inf], [0], [5, inf], [False, False, True]
    room = Room(*map(lots.choice, sizes))
    host = Host(replace(room, exact=seed >= 48 and not room.rigid))
    for _ in range(600):
        job, event = lots.choice(host.jobs) if len(host.jobs) > lots.randrange(8) else None, lots.random()
        if not job and event < 0.1:
            host.pin(lots.choice(list(TEXTS)), lots.randrange(3))
        elif not job and event < 0.13:
            host.cache.unpin(lots.choice(list(TEXTS)))
            host.cache.expire(host.time - lots.choice([0, 20, 200]))
        elif not job:
            salt = lots.choice([b"", b"a", b"b", b"c", b"d"])
            host.arrive(any_prompt(lots, earlier.get(salt)), salt, tuple(lots.sample(list(TEXTS), 2)))
        elif event < 0.05 or (job.running and job.read * TOKEN_BYTES == len(job.context)):
            job.context += lots.randbytes(TOKEN_BYTES * lots.randrange(200))
            host.read(job, 200 * job.running)
            host.end(job)
            earlier.setdefault(job.entry.salt, []).append(job.context)
        elif event < 0.2:
            job.running = False
            host.cache.pause(job.entry)
        else:
            host.read(job, lots.choice([100, 9999, 9999]))
        host.time += lots.choice([0, 0.1, 1, 1, 30])
        host.cache.tidy()
        pinned = sum(pin.blocks for pin in host.cache.pins.values()) * BLOCK_TOKENS
        assert len(host.cache) * BLOCK_TOKENS <= room.cache
        assert pinned <= PIN_SHARE * room.cache + SAVED_PIN_SHARE * room.saved
    assert host.hits > 5
    while host.jobs:
        host.end(host.jobs[0])
    host.cache.clear()
    assert not (host.device.sequences or host.device.copies)


@pytest.mark.parametrize("seed", range(8))
def test_which_pin_a_user_hit_changes_nothing_of_the_pins(seed):
    """Their places depend on their ranks, while a stranger's prompts push all else out."""

    def answer(host, job):
        host.read(job, 9999)
        host.end(job)

    def seen(secret):
        lots, host = Random(seed), Host(Room(1250, saved=1500 * (seed % 2), cells=4096, sequences=6))
        for name in HEADS:
            host.pin(name, lots.random())
        while host.jobs:
            answer(host, host.jobs[0])
        answer(host, host.arrive(TEXTS[secret] + bytes(400), b"user", (secret,)))
        for length in range(500, 3300, 200):
            answer(host, host.arrive(lots.randbytes(TOKEN_BYTES * length), lots.randbytes(4)))
            yield {name: (pin.held, pin.reach) for name, pin in host.cache.pins.items()}

    first, *others = (list(seen(secret)) for secret in HEADS)
    assert all(other == first for other in others) and all(reach for _, reach in first[-1].values())


@pytest.mark.parametrize("tokens", [2400, 2600, 2800, 3000])
def test_which_pins_give_way_to_streams_does_not_show_which_one_a_stream_uses(tokens):
    texts = {bytes([name]): Random(name).randbytes(8 * BLOCK_BYTES + 100) for name in range(3)}

    def left(secret):
        host = Host(Room(3200, cells=4096 + 512))

        def read(entry):
            host.cache.admit(entry)
            host.jobs.append(job := Job(entry, entry.tokens))
            host.read(job, 9999)
            assert job.running

        for rank, (name, text) in enumerate(texts.items()):
            pin = host.cache.entry(text, Placement())
            assert host.cache.pin(name, pin, rank)
            read(pin)
            host.end(host.jobs[0])
        read(host.cache.entry(texts[secret], Placement(b"user", texts=(secret,))))
        read(host.cache.entry(bytes(TOKEN_BYTES * tokens), Placement(b"stranger")))
        while host.jobs:
            host.end(host.jobs[0])
        return [pin.held for pin in host.cache.pins.values()]

    first, *others = map(left, texts)
    assert others == [first, first] and (sum(first) < 24) == (tokens > 2500)

"""Workloads made from a seed, at the peak's load per host.

Each user's conversations follow from the seed and the user alone, so a shard makes only its own part.
"""

import heapq
from bisect import bisect
from collections.abc import Iterator
from dataclasses import dataclass, replace
from itertools import accumulate, count, takewhile
from math import ceil, inf, log
from random import Random

from hearthnet.lab.bench.workload import Said, Shard, Turn, prose, standing_alone, unrelated_prose
from hearthnet.lab.peak import PEAK_USERS, QUERIES_PER_HOST, USERS_PER_HOST
from hearthnet.models.prefixes import TOKEN_BYTES
from hearthnet.models.profiles import MID

ANSWER_TOKENS = 300
MAX_PART_TOKENS = 32_000
MAX_TURNS = 30
MAX_FAMILY = 12
# A private text leaves the rest of the longest prompt for a system prompt and questions.
MAX_PRIVATE_SHARE = 0.9
BURST_EVERY = 30.0
BURST_SECONDS = 10.0
BURST_FACTOR = 4
BURST_RANKS = 5
# What an entry admits from one address by default.
MAX_HEAVY_RATE = 100.0


@dataclass(frozen=True)
class Shape:
    """Lengths are mean tokens. Half of the prefixes begin a user's message, unless a private text does."""

    prefix: int
    """Shared with other conversations, by Zipf popularity."""
    turns: float = 3.5
    question: int = 80
    paste: int = 1000
    paste_share: float = 0.05
    """The share of turns that add a private text."""
    think_seconds: float = 18.0
    prefixes_per_host: float = 2.0
    common: int = 0
    """A system prompt before every prefix, which are then all documents."""
    crowd_share: float = 0.0
    """The share of traffic that turns to one new prefix, all at once, when the warm-up ends."""
    heavy: bool = False
    """Whether one more user sends as much as the network can carry, or as an entry admits."""
    agent_prompts: int = 0
    """If set, each conversation with tools begins with one of so many system prompts, as its prefix."""
    load: float = 1.0
    """Its queries a second, as a multiple of the peak's."""
    answer: int = ANSWER_TOKENS
    longest: float = inf
    """A conversation ends with the prompt that reaches this length."""
    user_skew: float = 0.7
    user_ranks: int = PEAK_USERS
    """A network with more users has more heavy ones and no heavier, whom an entry would refuse by default."""
    private: int = 0
    """A text of the user's own, which begins the first message of each conversation in a family."""
    private_share: float = 1.0
    """The share of families that have one. It takes the place of a prefix that is a document."""
    family: float = 1.0
    """The conversations that a user begins together. The others begin when the first has had its answer."""
    family_seconds: float = 0.0
    """How much later than that."""

    @property
    def answer_seconds(self) -> float:
        """The next turn is never meant to be sent before an answer ends."""
        return MID.stream_seconds(self.answer) + 0.5


_PEAK = Shape(prefix=1800)
# A few users send most turns, and prompts are so long that half of the peak's rate is as much to read.
_LONG = Shape(prefix=2000, load=0.5, longest=30_000, user_skew=1.2, user_ranks=1100)
_AGENTS = replace(_LONG, private=3000, family=3, turns=14, answer=120, think_seconds=2.5)
_DOCUMENTS = replace(_LONG, private=9000, private_share=0.8, family=3, family_seconds=8, turns=2)
SHAPES = {
    "peak": _PEAK,
    "peak-1500": Shape(prefix=300),
    "peak-6000": Shape(prefix=4800),
    "peak-agents": replace(_PEAK, agent_prompts=3),
    "chat": Shape(prefix=150, turns=5, question=50, paste_share=0.02, prefixes_per_host=0.05),
    "agents": replace(_AGENTS, paste=1500, paste_share=0.7, prefixes_per_host=0.02),
    "documents": replace(_DOCUMENTS, prefix=3000, paste_share=0, common=1000),
    "flash": replace(_PEAK, crowd_share=0.3),
    "unshared": Shape(prefix=0, turns=1, paste=2000, paste_share=1),
    "heavy": replace(_PEAK, heavy=True),
}
CROWD_TOKENS = 3000


@dataclass(frozen=True)
class Traffic:
    shape: Shape
    hosts: int
    seconds: float
    warmup: float
    seed: int
    load: float = 1.0
    tools: float = 0.0
    """The share of conversations in which every answer is a tool call. The others are as without it."""
    held: float = 0.0
    """The share of the other answers that are held. The stand-in writes no links, so they ask for jurors."""

    @property
    def rate(self) -> float:
        return self.hosts * QUERIES_PER_HOST * self.shape.load * self.load

    @property
    def users(self) -> int:
        return round(self.hosts * USERS_PER_HOST)

    def turns(self, shard: Shard) -> Iterator[Turn]:
        streams = [_Conversations(self, shard).turns()]
        if self.shape.crowd_share:
            streams.append(self._crowd(shard))
        if self.shape.heavy and shard.holds("heavy"):
            streams.append(self._heavy())
        return heapq.merge(*streams, key=lambda turn: turn.at)

    def past(self, age: float, shard: Shard) -> Iterator[Turn]:
        """The turns of so many seconds before, with the same users and prefixes."""
        return standing_alone(_Conversations(replace(self, seconds=age, warmup=0), shard, "past ").turns())

    def _arrivals(self, random: Random, rate: float) -> Iterator[tuple[int, float]]:
        at = self.warmup
        for number in count():
            at += random.expovariate(rate)
            if at >= self.warmup + self.seconds:
                return
            yield number, at

    def _crowd(self, shard: Shard) -> Iterator[Turn]:
        random = Random(f"crowd {self.seed}")
        news = prose(f"news{self.seed}", CROWD_TOKENS)
        for number, at in self._arrivals(random, self.rate * self.shape.crowd_share):
            if shard.holds(user := f"u{random.randrange(self.users)}"):
                yield _single(at, user, "crowd", number, news, prose(f"n{number}", self.shape.question))

    def _heavy(self) -> Iterator[Turn]:
        random = Random(f"heavy {self.seed}")
        for number, at in self._arrivals(random, min(3 * self.rate, MAX_HEAVY_RATE)):
            yield _single(at, "heavy", "heavy", number, "", prose(f"h{self.seed}.{number}", self.shape.paste))


def _single(at: float, user: str, group: str, number: int, lead: str, text: str) -> Turn:
    return _turn(at, user, f"{group}{number}", (Said("user", lead + text),), (len(lead),), True, group)


def _turn(
    at: float,
    user: str,
    name: str,
    messages: tuple[Said, ...],
    shared: tuple[int, ...],
    last: bool,
    group: str = "",
    answer: int = ANSWER_TOKENS,
) -> Turn:
    return Turn(
        at=round(at, 4),
        user=user,
        conversation=name,
        messages=messages,
        max_tokens=answer,
        temperature=0.7,
        group=group,
        last=last,
        shared=shared,
        tools=group == "tools",
        audited=group == "held",
    )


def _lognormal(random: Random, mean: float, sigma: float) -> float:
    return random.lognormvariate(log(mean) - sigma**2 / 2, sigma)


def _zipf(size: int, skew: float) -> list[float]:
    return list(accumulate(rank**-skew for rank in range(1, size + 1)))


class _Conversations:
    """Conversations begin before time zero too, so that the rate is steady once the warm-up's ramp ends."""

    def __init__(self, traffic: Traffic, shard: Shard, era: str = "") -> None:
        self._traffic = traffic
        self._era = era
        self._shape = shape = traffic.shape
        self._shard = shard
        random = Random(f"conversations {traffic.seed}")
        self._alike = ceil(traffic.users / shape.user_ranks)
        self._user_weights = self._alike * _zipf(traffic.users // self._alike, shape.user_skew)[-1]
        self._prefixes = _zipf(max(3, round(traffic.hosts * shape.prefixes_per_host)), 1.0)
        sizes = [_lognormal(random, 1, 0.8) for _ in self._prefixes]
        mean = sum(size / rank for rank, size in enumerate(sizes, 1)) / self._prefixes[-1]
        self._sizes = [min(round(size / mean * shape.prefix), MAX_PART_TOKENS) for size in sizes]
        self._end = traffic.warmup + traffic.seconds

    def turns(self) -> Iterator[Turn]:
        due: list[tuple[float, int, Turn, Iterator[Turn]]] = []
        for order, (start, *which) in enumerate([*self._all_starts(), (inf, 0, 0, 0, 0)]):
            while due and due[0][0] <= start:
                _, earlier, turn, rest = heapq.heappop(due)
                yield turn
                if following := next(rest, None):
                    heapq.heappush(due, (following.at, earlier, following, rest))
            rest = self._conversation(start, *which)
            if first := next(rest, None):
                heapq.heappush(due, (first.at, order, first, rest))

    def _all_starts(self) -> list[tuple[float, int, int, int, int]]:
        users = (user for user in range(self._traffic.users) if self._shard.holds(f"u{user}"))
        return sorted(each for user in users for start in self._starts(user) for each in self._family(*start))

    def _starts(self, user: int) -> Iterator[tuple[float, int, int, int]]:
        """The start, user, number and prefix of each of a user's families.

        They are drawn at the highest rate that the user can reach, and thinned to the rate of the moment.
        """
        random, shape = Random(f"{self._era}user {self._traffic.seed} {user}"), self._shape
        share = (user // self._alike + 1) ** -shape.user_skew / self._user_weights
        usual = share * self._traffic.rate / shape.turns / shape.family / (1 + self._mean_extra())
        most = BURST_FACTOR if user < BURST_RANKS else 1 + (BURST_FACTOR - 1) / self._prefixes[-1]
        at = -4 * ((shape.turns - 1) * (shape.answer_seconds + shape.think_seconds) + shape.family_seconds)
        for number in count():
            if (at := at + random.expovariate(usual * most)) >= self._end:
                return
            # Users and prefixes take turns to burst, and each time it is another of the most popular.
            period, phase = divmod(at, BURST_EVERY)
            rank, of_user = int(period // 2 % BURST_RANKS), period % 2 == 0
            bursting = (user == rank) if of_user else 1 / (rank + 1) / self._prefixes[-1]
            extra = (BURST_FACTOR - 1) * bursting if phase < BURST_SECONDS else 0.0
            lot = random.uniform(0, most)
            if lot < 1 + extra:
                prefix = bisect(self._prefixes, random.random() * self._prefixes[-1])
                yield at, user, number, prefix if of_user or lot < 1 else rank % len(self._prefixes)

    def _family(
        self, at: float, user: int, number: int, prefix: int
    ) -> Iterator[tuple[float, int, int, int, int]]:
        """Each conversation's start, and what else `_conversation` takes.

        Added time excuses only a text's first reading, so no second conversation is sent during that.
        """
        shape, random = self._shape, Random(f"family {self._name(user, number)}")
        yield at, user, number, prefix, 0
        at += MID.prefill_seconds(self._private_tokens(user, number)) + shape.answer_seconds
        for member in takewhile(lambda _: random.random() >= 1 / shape.family, range(1, MAX_FAMILY)):
            yield at + shape.family_seconds * _lognormal(random, 1, 1.2), user, number, prefix, member

    def _name(self, user: int, number: int) -> str:
        return f"{self._era}c{self._traffic.seed}.{user}.{number}"

    def _private_tokens(self, user: int, number: int) -> int:
        shape, random = self._shape, Random(f"private {self._name(user, number)}")
        if not shape.private or random.random() >= shape.private_share:
            return 0
        return round(min(_lognormal(random, shape.private, 0.7), MAX_PRIVATE_SHARE * shape.longest))

    def _mean_extra(self) -> float:
        """What bursts add to the rate on average, near enough. The base rate is that much lower."""
        share = (0.5 / self._user_weights + 0.45 / self._prefixes[-1]) / 2
        return (BURST_FACTOR - 1) * share * BURST_SECONDS / BURST_EVERY

    def _conversation(self, at: float, user: int, number: int, prefix: int, member: int) -> Iterator[Turn]:
        traffic, shape = self._traffic, self._shape
        family = self._name(user, number)
        name = f"{family}-{member}" if member else family
        random = Random(name)
        tools = Random(f"tools {family}").random() < traffic.tools
        joins = random.uniform(0, traffic.warmup / 2)
        end = traffic.warmup if random.random() < shape.crowd_share else self._end
        messages, lead = self._opening(prefix, tools)
        private = self._private_tokens(user, number)
        lead = unrelated_prose(f"own {family}", private) if private else lead
        # No one will send a private text of the past again, so ageing need not send it whole.
        shared = (*(len(message.content) for message in messages), 0 if private and self._era else len(lead))
        room = shape.longest - (sum(len(message.content) for message in messages) + len(lead)) // TOKEN_BYTES
        for index in range(MAX_TURNS):
            if at >= end:
                return
            tokens = _lognormal(random, shape.question, 0.8)
            if random.random() < shape.paste_share:
                tokens += _lognormal(random, shape.paste, 0.8)
            text = prose(f"{name}.{index}", round(min(tokens, MAX_PART_TOKENS, room)))
            room -= tokens + shape.answer
            messages.append(Said("tool" if tools and index else "user", lead + text))
            lead = ""
            following = at + shape.answer_seconds + _lognormal(random, shape.think_seconds, 0.9)
            last = random.random() < 1 / shape.turns or following >= end or index == MAX_TURNS - 1
            last |= room <= 0
            if at >= joins:
                held = traffic.held > 0 and Random(f"held {name}.{index}").random() < traffic.held
                group = "tools" if tools else "held" * held
                yield _turn(at, f"u{user}", name, tuple(messages), shared, last, group, shape.answer)
                messages, shared = [], ()
            else:
                messages.append(Said("assistant", prose(f"{name}.{index}a", shape.answer)))
            if last:
                return
            at = following

    def _opening(self, prefix: int, tools: bool) -> tuple[list[Said], str]:
        """The system prompts, and the document that begins the first message."""
        seed, shape = self._traffic.seed, self._shape
        if tools and shape.agent_prompts:
            return [Said("system", prose(f"agent{seed}.{prefix % shape.agent_prompts}", shape.prefix))], ""
        text = unrelated_prose(f"p{seed}.{prefix}", self._sizes[prefix]) if shape.prefix else ""
        if shape.common:
            return [Said("system", prose(f"rules{seed}", shape.common))], text
        return ([Said("system", text)], "") if text and (shape.private or prefix % 2 == 0) else ([], text)

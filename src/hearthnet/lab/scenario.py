"""A scenario is data: a network and its adversaries, loads, faults and a seed. Two backends can run it."""

import heapq
import re
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from itertools import count
from random import Random
from typing import Annotated

import msgspec
from msgspec.structs import replace

from hearthnet.lab.bench.traffic import SHAPES, Traffic
from hearthnet.lab.bench.workload import Said, Shard, Turn, prose
from hearthnet.lab.cheats.adversary import WORDS
from hearthnet.lab.faults import BUSIEST_HOST, SIMULATED, VOTES, Fault, Kind
from hearthnet.lab.launch.plan import Plan
from hearthnet.lab.launch.start import check_plan
from hearthnet.ledger.records import Parameters
from hearthnet.models.profiles import MID
from hearthnet.node.errors import SetupError

# In every prompt, so that a search of the nodes' folders shows whether one was stored.
MARKER = "quillwort"
_MARK = re.compile(MARKER.encode() + rb" (\S+) ")
_PREFIXES = 8
_PREFIX_TOKENS = 100

# The roles that can suffer a fault, if not all.
_ONLY: dict[Kind, tuple[str, ...]] = {
    **dict.fromkeys(("new_key", "new_model"), ("host",)),
    **dict.fromkeys(("move", "recovery"), ("relay",)),
    **dict.fromkeys(("join", *VOTES), ("relay", "host")),
}

_Positive = Annotated[float, msgspec.Meta(gt=0)]
Count = Annotated[int, msgspec.Meta(ge=1)]


def marked_text(name: str, size: int) -> str:
    """Its mark over and over, so that any piece of it can be searched for."""
    word = f"{MARKER} {name} "
    return (word * (size // len(word) + 2))[: max(size, len(word))]


def mark_in(data: bytes) -> bytes | None:
    """The name of the last turn that `data` holds."""
    found = _MARK.findall(data)
    return found[-1] if found else None


class Load(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=True):
    """Conversations of one kind, from each of some gateways."""

    name: str
    rate: _Positive
    """Queries a second from each gateway."""
    gateways: tuple[str, ...] = ()
    """Or none for all."""
    start: float = 0.0
    end: float | None = None
    turns: Count = 1
    """The most in a conversation."""
    pause: float = 3.0
    """Mean seconds between an answer and the next turn."""
    prompt_tokens: Count = 12
    """What each turn adds."""
    max_tokens: Count = 80
    deadline: _Positive = 30.0
    tools: bool = False
    schema: bool = False
    marked: bool = False
    """Whether prompts are `marked_text`, and not prose that begins with the mark."""
    audited: float = 0.0
    """The share that wait for their audit."""
    lanes: int = 0
    """If given, a batch job: all its queries are there from the start, and this many are open at a time."""
    varied: bool = False
    """Whether answers differ in length, and some are whole, stopped, abandoned or given too little time."""
    abandoned: float = 0.02
    """The share of `varied` queries whose client hangs up."""
    new_model: bool = False
    """Whether it asks for the model that an `add_model` brings."""

    def turns_of(self, gateway: str, seed: int, seconds: float) -> Iterator[Turn]:
        name = f"{self.name}.{seed}.{gateway}"
        random, at, turns = Random(name), self.start, []
        for number in count():
            if (at := at + random.expovariate(self.rate * 2 / (1 + self.turns))) >= (self.end or seconds):
                break
            due, length = self.start if self.lanes else at, random.randint(1, self.turns)
            for step in range(length):
                turn = self._turn(random, f"{name}.{number}", step, due, gateway)
                lane = f"{name}.{number % self.lanes}" if self.lanes else turn.conversation
                turns.append(replace(turn, conversation=lane, last=step == length - 1))
                due += MID.stream_seconds(turn.max_tokens or 0) + self.pause * random.expovariate(1)
                if due >= (self.end or seconds):
                    break
        return iter(sorted(turns, key=lambda turn: turn.at))

    def _turn(self, random: Random, name: str, step: int, at: float, gateway: str) -> Turn:
        text = prose(f"{MARKER} {name}.{step}", self.prompt_tokens)
        text = marked_text(f"{name}.{step}", len(text)) if self.marked else text
        turn = Turn(
            at=round(at, 3),
            user=gateway,
            gateway=gateway,
            conversation=name,
            group=self.name,
            messages=(Said("tool" if self.tools and step else "user", text),),
            shared=(),
            max_tokens=self.max_tokens,
            deadline=self.deadline,
            tools=self.tools,
            schema=self.schema,
            audited=random.random() < self.audited,
        )
        if not self.varied:
            return turn
        prefix = Said("system", prose(f"rules{random.randrange(_PREFIXES)}", _PREFIX_TOKENS))
        return replace(
            turn,
            messages=(prefix,) * (not step and random.random() < 0.3) + turn.messages,
            temperature=random.choice((0.0, 0.7, 1.0)),
            max_tokens=300 if random.random() < 0.05 else random.randint(1, self.max_tokens),
            stream=random.random() < 0.85,
            stop=(f"{random.choice('aeiou')} {random.choice('bdkmst')}",) * (random.random() < 0.05),
            deadline=round(random.uniform(0.05, 2), 2) if random.random() < 0.02 else self.deadline,
            hang_up=random.uniform(0.01, 1.5) if random.random() < self.abandoned else None,
        )


class Scenario(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=True):
    """Its nodes are named as in a test network: "relay-0", "host-3", "gateway-1"."""

    seed: int
    relays: Count
    hosts: Count
    gateways: Count
    cheats: tuple[str, ...] = ()
    """The kind of each host that cheats."""
    byzantine: int = 0
    usurping: bool = False
    """Whether the Byzantine relays, in place of their usual lies, work together to take the committee."""
    parameters: Parameters = Parameters()
    seconds: float = 60.0
    """For how long queries are sent."""
    traffic: str = ""
    """One of the benchmark's workloads, at the peak's load for each host, beside `loads`."""
    loads: tuple[Load, ...] = ()
    faults: tuple[Fault, ...] = ()
    link_delay: bool = False
    """Whether links are delayed and some relays are slow, as at the peak."""
    tapped: bool = False
    """Whether all that nodes receive and store is kept and searched, in the simulated world."""
    shared_operators: bool = False
    """Whether each host's operator runs a relay too, in the simulated world."""
    real_signatures: bool = False
    """Whether the simulated committee signs with BLS, which takes most of a run's time."""

    def plan(self) -> Plan:
        return Plan(
            seed=str(self.seed),
            sizes={"relay": self.relays, "host": self.hosts, "gateway": self.gateways},
            cheats=dict(Counter(self.cheats)),
            byzantine=self.byzantine,
            usurping=self.usurping,
            parameters=self._as_saved().parameters,
            link_delay=self.link_delay,
            faultable=True,
        )

    def _as_saved(self) -> "Scenario":
        """With its numbers as a file gives them: 30 and 30.0 would make other networks and requests."""
        return msgspec.convert(msgspec.to_builtins(self), Scenario)

    @property
    def needs_the_world(self) -> bool:
        simulated = any(BUSIEST_HOST in each.nodes or each.kind in SIMULATED for each in self.faults)
        return self.tapped or self.shared_operators or simulated

    def check(self) -> None:
        """Raises SetupError if it can't be run."""
        check_plan(plan := self.plan())
        names = {place.name for place in plan.places()}
        used = [name for each in self.faults for name in each.nodes if name != BUSIEST_HOST]
        used += [name for each in self.loads for name in each.gateways]
        words = [word for kind in self.cheats for word in kind.split("+")]
        for given, known in ((used, names), (words, WORDS), (self.traffic.split(), SHAPES)):
            if unknown := sorted(set(given).difference(known)):
                raise SetupError(f"the scenario names {', '.join(unknown)}, which it can't have")
        for fault in self.faults:
            if BUSIEST_HOST in fault.nodes and fault.kind == "old_disk":
                raise SetupError(f"an old disk is copied before the fault, so it can't name {BUSIEST_HOST}")
            if not 0 <= fault.start < fault.end:
                raise SetupError(f"{fault} must end after it starts")
            if (roles := _ONLY.get(fault.kind)) and not all(node.startswith(roles) for node in fault.nodes):
                raise SetupError(f"{fault} can name only a {' or '.join(roles)}")
            if fault.kind == "join" and fault.start:
                raise SetupError(f"{fault} must start at 0, since its nodes first run when it ends")
        if any(load.new_model for load in self.loads) and not self.adds_a_model:
            raise SetupError("a load asks for the new model, but no fault is an add_model")

    @property
    def adds_a_model(self) -> bool:
        return any(fault.kind == "add_model" for fault in self.faults)

    def turns(self, gateways: Sequence[str], new_model: bool = False) -> Iterator[Turn]:
        """Those of these gateways for one model, in order of time."""
        streams: list[Iterable[Turn]] = [
            load.turns_of(gateway, self.seed, self.seconds)
            for load in self._as_saved().loads
            for gateway in gateways
            if gateway in (load.gateways or gateways) and load.new_model == new_model
        ]
        for gateway in gateways if self.traffic and not new_model else ():
            streams.append(self._traffic_of(gateway))
        return heapq.merge(*streams, key=lambda turn: turn.at)

    def _traffic_of(self, gateway: str) -> Iterator[Turn]:
        shard = Shard(int(gateway.rpartition("-")[2]), self.gateways)
        turns = Traffic(SHAPES[self.traffic], self.hosts, self.seconds, 0, self.seed).turns(shard)
        return (replace(turn, gateway=gateway, deadline=60.0) for turn in turns)

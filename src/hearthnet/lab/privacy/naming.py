"""Gateways with different pasts send the same requests. No field past the entry may tell them apart.

Each field must be fixed by the request, fresh and random, or on a coarse public grid. Messages are taken
apart by type, so a new field is checked without being named here.
"""

from collections import defaultdict
from collections.abc import Callable, Hashable, Iterator
from math import log2
from typing import Any, NamedTuple

from msgspec import Struct
from msgspec.structs import asdict

from hearthnet.audit.messages import PETITIONS, Hearing, Preview
from hearthnet.gateway.core import Gateway
from hearthnet.gateway.outcome import Options
from hearthnet.host.core import Host
from hearthnet.lab.bench.player import TOOL
from hearthnet.lab.bench.workload import prose
from hearthnet.lab.events import Event, Searched
from hearthnet.lab.network import Network
from hearthnet.lab.privacy.recording import Delivery, Recording
from hearthnet.lab.world import Machine
from hearthnet.ledger.records import Parameters
from hearthnet.models.engine import Busy
from hearthnet.models.request import Message, Request
from hearthnet.models.standin import STANDIN
from hearthnet.overlay.wire.messages import REQUESTS, Ask, Generate

HOSTS, GATEWAYS = 12, 7
# The fields that do depend on a gateway's past or its secret, and the few values that each may take.
GRIDS: dict[str, Callable[[Any], bool]] = {
    "deadline": lambda seconds: log2(seconds).is_integer(),
    "patience": lambda seconds: (4 * seconds).is_integer(),
    "tolerates": lambda crowding: crowding in range(3),
    "tier": lambda tier: tier in range(8),
    "drawn": lambda flag: flag in (False, True),
    "ids_only": lambda flag: flag in (False, True),
    "held": lambda flag: flag in (False, True),
    "index": lambda share: share in range(5),
    "filler": lambda filler: not any(filler),
}
# A random value has at least this many bytes, and neither half of those recurs in another conversation.
FRESH_BYTES = 16
APPLICATION = prose("application", 600)
# A request's seed numbers its conversation. Those below this are the ones that every gateway sends.
PAST = 100


class Sighting(NamedTuple):
    gateway: str
    conversation: Hashable
    occasion: Hashable
    """Equal where gateways were asked to do the same, and None for what only one was."""
    field: str
    value: object


class _Users:
    def __init__(self, network: Network) -> None:
        self.network = network
        self.gateways = list(network.gateways.values())

    def say(
        self,
        gateways: list[Gateway],
        seed: int,
        *texts: str,
        system: str = "",
        options: Options | None = None,
        calls: bool = False,
    ) -> str:
        """Each gateway sends these turns at once. The answer is the same for all."""
        turns = (Message("assistant" if number % 2 else "user", text) for number, text in enumerate(texts))
        head = (Message("system", system),) if system else ()
        request = Request(STANDIN.name, (*head, *turns), seed, 12, tools=(TOOL,) * calls, must_call=calls)
        readings = [self.network.ask(request, options, gateway) for gateway in gateways]
        self.network.finish(*readings)
        return readings[0].text


def _different_pasts(seed: int) -> Recording:
    network = Network(seed, 12, HOSTS, GATEWAYS, profile="mid", parameters=Parameters(committee_seats=4))
    machines = [network.machines[node] for node in list(network.machines)[-GATEWAYS:]]
    extra = {machine: 0.013 * number for number, machine in enumerate(machines)}
    network.world.delay = lambda one, other: 0.02 + extra.get(one, 0) + extra.get(other, 0)
    recording = Recording(network)
    users = _Users(network)
    _live_apart(users, machines)
    _ask_alike(users)
    return recording


def _live_apart(users: _Users, machines: list[Machine]) -> None:
    """One gateway stays new. The others get earlier conversations, failures, a wrong clock and load."""
    network, (_, talker, unlucky, skewed, *busy) = users.network, users.gateways
    for seed in range(PAST, PAST + 3):
        users.say([talker], seed, "Hi", users.say([talker], seed, "Hi"), f"Topic {seed}")
        users.say([talker, skewed], seed + 10, f"Task {seed}", system=prose("other", 600))
        users.say([talker, unlucky], seed + 20, prose(f"paste{seed}", 2000))
    machines[3].skew = 1.2345
    network.world.isolate([machines[2]])
    network.world.at(network.world.time + 2.5, network.world.heal)
    users.say([unlucky], PAST + 30, "Are you there?")
    network.world.run(20)
    for gateway in busy[:2]:
        for number in range(HOSTS + 2):
            network.ask(Request(STANDIN.name, (Message("user", "Work"),), 1000 + number, 4000), None, gateway)
    network.world.run(2)


def _ask_alike(users: _Users) -> None:
    everyone, private = users.gateways, Options(cache="private")
    greeting = users.say(everyone, 1, "Hi")
    users.say(everyone, 1, "Hi", greeting, "I am Alice.")
    users.say(everyone, 2, "Hi", greeting, "Is this rash serious?")
    users.say(everyone, 3, "Hi", users.say(everyone, 3, "Hi", options=private), "And?", options=private)
    users.say(everyone, 4, "Check this", options=Options(audit_always=True))
    users.say(everyone, 10, "Look this up", calls=True)
    for number, gateway in enumerate(everyone):
        _decline_once(list(users.network.hosts.values()))
        users.say([gateway], 5, prose("declined", 400))
        users.say([gateway], 6, prose("letter", 1500), options=Options(40.0 + number, waited=0.0123 * number))
        users.say([gateway], 7, prose("rush", 4000), options=Options(1.2 + number / 37))
        for seed in (8, 9):
            users.say([gateway], seed, "A task", system=APPLICATION)


def _decline_once(hosts: list[Host]) -> None:
    def decline(*_: object) -> None:
        for host in hosts:
            del vars(host.engine)["generate"]
        raise Busy(5.0)

    for host in hosts:
        vars(host.engine)["generate"] = decline


def names(seed: int) -> list[Event]:
    """Each field that tells gateways apart is a violation."""
    recording = _different_pasts(seed)
    listed = list(recording.network.gateway.ledger.roster.nodes)
    sightings = [each for each in _sightings(recording) if each.value not in listed]
    values: dict[Hashable, set[str]] = defaultdict(set)
    conversations: dict[bytes, set[Hashable]] = defaultdict(set)
    for gateway, conversation, occasion, field, value in sightings:
        if value != b"":
            values[occasion, field].add(repr(value))
        for half in _halves(value):
            conversations[half].add((gateway, conversation))
    faults = {}
    for _, _, occasion, field, value in sightings:
        fixed = not occasion or value == b"" or len(values[occasion, field]) == 1
        fresh = (halves := _halves(value)) and all(len(conversations[half]) == 1 for half in halves)
        coarse = (grid := GRIDS.get(field.rpartition(".")[2])) and grid(value)
        if not (fixed or fresh or coarse):
            faults[field] = f"{field} tells gateways apart: {', '.join(sorted(values[occasion, field])):.200}"
    return [Searched("names", len(sightings), tuple(faults.values()))]


def _halves(value: object) -> tuple[bytes, ...]:
    half = FRESH_BYTES // 2
    return (value[:half], value[-half:]) if isinstance(value, bytes) and len(value) >= FRESH_BYTES else ()


def _sightings(recording: Recording) -> Iterator[Sighting]:
    tries: dict[Hashable, int] = defaultdict(int)
    for number, delivery in enumerate(recording.deliveries):
        message: object = REQUESTS.decode(delivery.payload)
        if isinstance(message, Ask):
            message = PETITIONS.decode(message.body)
        conversation: Hashable = ("none", number)
        occasion: Hashable = type(message).__name__
        if isinstance(message, Generate | Hearing | Preview):
            request = message.terms.request
            conversation = request.seed
            occasion = (occasion, request.seed, request.messages[-1].content)
        if isinstance(message, Generate):
            tries[delivery.gateway, occasion] += 1
            occasion = (occasion, tries[delivery.gateway, occasion], message.placement.tier)
        if isinstance(conversation, int) and conversation >= PAST:
            occasion = None
        for record in (message, *_layers(recording, delivery)):
            for field, value in _fields(type(record).__name__, record):
                yield Sighting(delivery.gateway, conversation, occasion, field, value)


def _layers(recording: Recording, delivery: Delivery) -> Iterator[Struct]:
    for path in delivery.paths:
        yield from (path.passage, path.onion, path.share)


def _fields(name: str, value: object) -> Iterator[tuple[str, object]]:
    if isinstance(value, Struct):
        for field, inner in asdict(value).items():
            yield from _fields(f"{name}.{field}", inner)
    else:
        yield name, value

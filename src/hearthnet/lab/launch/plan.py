"""A whole test network as a pure function of a few numbers and a seed.

Every machine computes the same identities, genesis and placement, so none has to talk to another
before the nodes do. The seed gives away every key: a planned network is for tests alone.
"""

from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, replace
from functools import cached_property
from itertools import islice
from typing import Any

import msgspec

from hearthnet.crypto.hashing import digest, shuffled
from hearthnet.crypto.signing import SigningKey
from hearthnet.lab.delays import SLOW_RELAY_SHARE
from hearthnet.lab.listing import BYZANTINE
from hearthnet.lab.peak import host_profile
from hearthnet.ledger.records import Genesis, Model, Parameters
from hearthnet.ledger.state.founding import found
from hearthnet.ledger.state.transactions import Application
from hearthnet.models.profiles import Profile
from hearthnet.models.standin import STANDIN
from hearthnet.node.files import planned_operator

ROLES = ("relay", "host", "gateway")
LOOPBACK = "127.0.0.1"
# Colluders know each other's successors this far ahead. At 100% churn an hour, few places get so far.
_KNOWN_GENERATIONS = 8


@dataclass(frozen=True)
class Place:
    """One node of a plan. When it leaves, the next generation takes its place under new keys."""

    seed: str
    role: str
    index: int
    machine: int
    port: int
    """The local HTTP port. A relay takes links on the next one."""
    cheat: str | None
    generation: int = 0

    @property
    def name(self) -> str:
        return f"{self.role}-{self.index}" + (f".{self.generation}" if self.generation else "")

    @cached_property
    def key(self) -> SigningKey:
        return SigningKey(digest(b"planned node", self.seed.encode(), self.name.encode()))

    @cached_property
    def operator(self) -> SigningKey:
        return planned_operator(self.key)

    def successor(self, generations: int = 1) -> "Place":
        return replace(self, generation=self.generation + generations)


def ports_needed(role: str) -> int:
    return 2 if role == "relay" else 1


class Plan(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    version: int = 1
    seed: str
    sizes: dict[str, int]
    """Nodes of each role, cheats included."""
    cheats: dict[str, int] = {}
    byzantine: int = 0
    usurping: bool = False
    """Whether the Byzantine relays, in place of their usual lies, work together to take the committee."""
    profile: str = "peak"
    parameters: Parameters = Parameters()
    models: tuple[Model, ...] = (STANDIN,)
    """Hosts serve these in turn."""
    settings: dict[str, dict[str, Any]] = {}
    """For a role, settings to put in each node's config.toml."""
    machines: tuple[str, ...] = (LOOPBACK,)
    """The name by which the others reach each machine."""
    placement: dict[str, tuple[int, ...]] = {}
    """For a role, the machines that run it, if not all."""
    first_port: int = 0
    per_process: dict[str, int] = {}
    """For a role, how many nodes share a process, if more than one."""
    churn: float = 0.0
    """The share of relays and hosts that are replaced each hour."""
    link_delay: bool = False
    """Whether links are delayed and some relays are slow, as at the peak."""
    faultable: bool = False
    founded: int = 0
    """The genesis' date in Unix seconds. A new network's founders are audited more than an old one's."""

    def places(self) -> list[Place]:
        next_port = [self.first_port] * len(self.machines)
        places = []
        for role in ROLES:
            machines = self.placement.get(role) or range(len(self.machines))
            cheats = self._cheats(role)
            for index in range(self.sizes[role]):
                machine = machines[index % len(machines)]
                places.append(Place(self.seed, role, index, machine, next_port[machine], cheats.get(index)))
                next_port[machine] += ports_needed(role)
        return places

    def processes(self, machine: int) -> Iterator[list[Place]]:
        """The machine's places, grouped by the process that they share."""
        local = [place for place in self.places() if place.machine == machine]
        for role in ROLES:
            remaining = (place for place in local if place.role == role)
            while group := list(islice(remaining, self.per_process.get(role, 1))):
                yield group

    def port_count(self, machine: int) -> int:
        return sum(ports_needed(place.role) for place in self.places() if place.machine == machine)

    def address(self, relay: Place) -> str:
        name = self.machines[relay.machine]
        return f"[{name}]:{relay.port + 1}" if ":" in name else f"{name}:{relay.port + 1}"

    def model(self, host: Place) -> Model:
        return self.models[host.index % len(self.models)]

    def hardware(self, host: Place) -> Profile:
        # Dividing first gives every machine the whole mix, whatever their number.
        machines = len(self.placement.get("host") or self.machines)
        return host_profile(self.profile, host.index // machines + host.index % machines)

    def is_slow(self, place: Place) -> bool:
        every = round(1 / SLOW_RELAY_SHARE)
        return self.link_delay and place.role == "relay" and place.index % every == every // 2

    def genesis(self) -> Genesis:
        founders = {
            place.key.id: self._application(place) for place in self.places() if place.role != "gateway"
        }
        return found("test network", 1000 * self.founded, self.parameters, self.models, founders)

    def colluders(self) -> list[bytes]:
        return [each.key.id for place in self.places() if place.cheat for each in self.holders(place)]

    def holders(self, place: Place) -> list[Place]:
        """The founder of a place, and those who may follow it."""
        return [place.successor(step) for step in range(_KNOWN_GENERATIONS if self.churn else 1)]

    def lots(self, purpose: str) -> bytes:
        return digest(b"planned lots", self.seed.encode(), purpose.encode())

    def _application(self, place: Place) -> Application:
        if place.role == "relay":
            return Application.for_relay(place.key, place.operator, self.address(place))
        speed = self.hardware(place).speed
        return Application.for_host(place.key, place.operator, self.model(place).name, speed)

    def _cheats(self, role: str) -> dict[int, str]:
        wanted = {"relay": {BYZANTINE: self.byzantine}, "host": self.cheats}.get(role, {})
        kinds = sorted(Counter(wanted).elements())
        return dict(zip(shuffled(self.lots(role), range(self.sizes[role])), kinds, strict=False))

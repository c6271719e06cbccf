"""Whole gateways, relays and hosts in a simulated world."""

from collections.abc import Callable, Collection
from dataclasses import dataclass, field

from msgspec.structs import replace

from hearthnet.crypto.signing import SigningKey
from hearthnet.gateway.core import Gateway
from hearthnet.gateway.outcome import Completion, Failure, Handle, Options
from hearthnet.host.core import Host
from hearthnet.lab.peak import host_profile
from hearthnet.lab.world import START_OF_TIME, Machine, World
from hearthnet.ledger.records import Model, Parameters
from hearthnet.ledger.state.founding import found
from hearthnet.ledger.state.transactions import Application
from hearthnet.models.request import Request
from hearthnet.models.standin import STANDIN, StandinEngine
from hearthnet.relay.core import Relay

RELAY_PORT = 7000
START_SECONDS = 60.0


@dataclass
class Reading:
    """All that one query told its listener."""

    world: World
    request: Request
    asked: float
    pieces: list[tuple[float, str]] = field(default_factory=list)
    endings: list[Completion | Failure] = field(default_factory=list)
    ended: float | None = None
    query: Handle | None = None

    @property
    def text(self) -> str:
        return "".join(text for _, text in self.pieces)

    def on_text(self, text: str) -> None:
        self.pieces.append((self.world.time, text))

    def on_complete(self, completion: Completion) -> None:
        self._end(completion)

    def on_failure(self, failure: Failure) -> None:
        self._end(failure)

    def _end(self, ending: Completion | Failure) -> None:
        self.endings.append(ending)
        self.ended = self.world.time


class Network:
    """`build` picks each node's class, by role and index. Hosts serve the `models` in turn.

    With `shared_operators` each host's operator runs a relay too. Otherwise every node has its own.
    Hosts can judge the `later_models` too, which the genesis lacks.
    """

    def __init__(
        self,
        seed: int,
        relays: int = 10,
        hosts: int = 8,
        gateways: int = 1,
        *,
        profile: str = "peak",
        parameters: Parameters | None = None,
        models: tuple[Model, ...] = (STANDIN,),
        later_models: tuple[Model, ...] = (),
        shared_operators: bool = False,
        build_relay: Callable[[int], Callable[..., Relay]] = lambda index: Relay,
        build_host: Callable[[int], Callable[..., Host]] = lambda index: Host,
        build_gateway: Callable[[int], Callable[..., Gateway]] = lambda index: Gateway,
    ) -> None:
        self.world = World(seed)
        self.machines: dict[bytes, Machine] = {}
        self.relays: dict[bytes, Relay] = {}
        self.hosts: dict[bytes, Host] = {}
        self.gateways: dict[bytes, Gateway] = {}
        self.on_start: list[Callable[[bytes], None]] = []
        """Each is given the id of every node that has just started."""
        self._starters: dict[bytes, Callable[[], None]] = {}
        self._latecomers: set[bytes] = set()
        self.applications: dict[bytes, Application] = {}
        self.keys: dict[bytes, SigningKey] = {}
        self._operators: dict[bytes, SigningKey] = {}
        self._relay_operators: list[SigningKey] = []
        self._profile = profile
        self._models = models
        self._later_models = later_models
        for index in range(relays):
            self._add_relay(index, build_relay(index))
        for index in range(hosts):
            shared = self._relay_operators[index] if shared_operators and index < relays else None
            self._add_host(index, build_host(index), shared)
        for index in range(gateways):
            self._add_gateway(index, build_gateway(index))
        time = int(START_OF_TIME * 1000) - 1
        self.genesis = found("simulated", time, parameters or Parameters(), models, self.applications)

    @property
    def gateway(self) -> Gateway:
        return next(iter(self.gateways.values()))

    def start(self) -> "Network":
        """Start every node, and run until each is ready and the gateways know all the keys."""
        for node in self._starters:
            if node not in self._latecomers:
                self._start(node)
        for _ in range(int(START_SECONDS * 2)):
            self.world.run(0.5)
            nodes: list[Relay | Host | Gateway] = [
                *self.relays.values(),
                *self.hosts.values(),
                *self.gateways.values(),
            ]
            rosters = (gateway.ledger.roster for gateway in self.gateways.values())
            if all(node.ready for node in nodes) and all(
                n.sealing_key for r in rosters for n in r.nodes.values()
            ):
                return self
        raise TimeoutError("the simulated network did not become ready")

    def leave_out(self, nodes: Collection[bytes]) -> None:
        """Before the start, take these out of the genesis. Only `restart` starts them."""
        founders = {node: each for node, each in self.applications.items() if node not in nodes}
        old = self.genesis
        self.genesis = found(old.name, old.time, old.parameters, old.models, founders)
        self._latecomers = set(nodes)

    def move(self, relay: bytes) -> None:
        """Copy a stopped relay's disk to a machine with another address, where it will start."""
        number = len(self.world.machines)
        old, new = self.machines[relay], self.world.machine(f"10.5.{number // 250}.{number % 250 + 1}")
        new.store.replace(old.store.synced)
        self.machines[relay] = new
        self.applications[relay] = replace(self.applications[relay], address=f"{new.ip}:{RELAY_PORT}")

    def restart(self, node: bytes) -> None:
        self.machines[node].crash()
        self._start(node)

    def join(self, build: Callable[..., Host] = Host, operator_of: bytes | None = None) -> bytes:
        """Start a host that the genesis doesn't know, uninvited, under a new operator or another host's."""
        host = self._add_host(len(self._operators), build, self._operators.get(operator_of or b""))
        self._start(host)
        return host

    def ask(
        self, request: Request, options: Options | None = None, gateway: Gateway | None = None
    ) -> Reading:
        reading = Reading(self.world, request, self.world.time)
        reading.query = (gateway or self.gateway).ask(request, options or Options(), reading)
        return reading

    def finish(self, *readings: Reading, timeout: float = 600.0) -> None:
        for reading in readings:
            self.world.run_until(reading.endings.__len__, timeout)

    def _start(self, node: bytes) -> None:
        self._starters[node]()
        for watcher in self.on_start:
            watcher(node)

    def _new_node(self, subnet: int, index: int) -> tuple[SigningKey, Machine]:
        key = self._new_key()
        self.keys[key.id] = key
        machine = self.machines[key.id] = self.world.machine(f"10.{subnet}.{index // 250}.{index % 250 + 1}")
        return key, machine

    def _new_key(self) -> SigningKey:
        return SigningKey(self.world.random.randbytes(32))

    def _add_relay(self, index: int, build: Callable[..., Relay]) -> None:
        key, machine = self._new_node(1, index)
        address = f"{machine.ip}:{RELAY_PORT}"
        self._relay_operators.append(operator := self._new_key())
        self.applications[key.id] = Application.for_relay(key, operator, address)

        def start() -> None:
            now_on, stated = self.machines[key.id], self.applications[key.id]
            self.relays[key.id] = build(now_on, self.genesis, now_on.store, key, stated, stated.address)

        self._starters[key.id] = start

    def _add_host(self, index: int, build: Callable[..., Host], operator: SigningKey | None) -> bytes:
        key, machine = self._new_node(2, index)
        profile, model = host_profile(self._profile, index), self._models[index % len(self._models)]
        speed = StandinEngine(machine, model, profile).speed
        operator = self._operators[key.id] = operator or self._new_key()
        self.applications[key.id] = Application.for_host(key, operator, model.name, speed)

        def start() -> None:
            application, models = self.applications[key.id], (*self._models, *self._later_models)
            engines = {each.name: StandinEngine(machine, each, profile) for each in models}
            own = engines[application.model]
            self.hosts[key.id] = build(
                machine,
                self.genesis,
                machine.store,
                key,
                application,
                own,
                lambda m: engines.get(m.name, own),
            )

        self._starters[key.id] = start
        return key.id

    def _add_gateway(self, index: int, build: Callable[..., Gateway]) -> None:
        key, machine = self._new_node(3, index)

        def start() -> None:
            self.gateways[key.id] = build(machine, self.genesis, machine.store, key)

        self._starters[key.id] = start

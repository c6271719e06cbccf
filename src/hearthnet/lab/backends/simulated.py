"""A scenario in the deterministic world, where a seed replays.

Whole nodes run, with their real links and ciphers. Only HTTP, sockets and SQLite are left out. Unless the
scenario says otherwise, the committee signs with a cheap stand-in for BLS.
"""

from collections.abc import Callable
from contextlib import nullcontext
from functools import lru_cache, partial
from itertools import cycle
from random import Random
from typing import cast
from unittest.mock import patch

from msgspec.structs import replace

from hearthnet.gateway.core import Gateway
from hearthnet.gateway.outcome import Completion, Failure, Listener, Options
from hearthnet.host.core import Host
from hearthnet.lab import byzantine, cheats, events, operators, usage
from hearthnet.lab.backends import readings
from hearthnet.lab.backends.recorder import STATUS_SECONDS, VERDICTS_SECONDS
from hearthnet.lab.bench.player import Player
from hearthnet.lab.bench.records import CONNECTION_LOST
from hearthnet.lab.delays import SLOW_RELAY_DELAY, link_delay
from hearthnet.lab.events import ID_DIGITS, Event
from hearthnet.lab.faults import BUSIEST_HOST, VOTES, Condition, Director, Fault, Kind
from hearthnet.lab.fuzz.fuzzer import STEP_SECONDS, Fuzzer
from hearthnet.lab.launch.plan import ROLES
from hearthnet.lab.ledgersim.cheap import CHEAP
from hearthnet.lab.network import Network
from hearthnet.lab.privacy import views
from hearthnet.lab.privacy.recording import Recording
from hearthnet.lab.privacy.sides import Onlooker
from hearthnet.lab.scenario import MARKER, Scenario
from hearthnet.lab.witness import Read
from hearthnet.lab.world import START_OF_TIME, Machine
from hearthnet.ledger import records
from hearthnet.ledger.consensus.replica import Replica
from hearthnet.ledger.follow.committee import BLS
from hearthnet.ledger.state import transactions as tx
from hearthnet.ledger.state.votes import order_digest
from hearthnet.models.request import Request
from hearthnet.models.standin import STANDIN, STANDIN_SMALL
from hearthnet.net.runtime import Timer
from hearthnet.relay.core import Relay

# Times near START_OF_TIME are rounded by less than this.
_ROUNDING = 1e-4
_LAST_LISTING_SECONDS = 3.0


def simulate(scenario: Scenario) -> list[Event]:
    return Simulation(scenario).run()


class _Connection:
    """One query's way to a gateway. Like HTTP, it waits for a paused one and is lost with a dead one."""

    def __init__(self, open_: dict["_Connection", None], listener: Listener) -> None:
        self.query: Timer | None = None
        self.on_text = listener.on_text
        self._open = open_
        self._listener = listener
        open_[self] = None

    def on_complete(self, completion: Completion) -> None:
        self._open.pop(self, None)
        self._listener.on_complete(completion)

    def on_failure(self, failure: Failure) -> None:
        self._open.pop(self, None)
        self._listener.on_failure(failure)

    def lose(self) -> None:
        self.on_failure(Failure(0, CONNECTION_LOST, "the gateway is not running"))

    def cancel(self) -> None:
        self._open.pop(self, None)
        if self.query:
            self.query.cancel()


class _Node:
    def __init__(self, network: Network, role: str, cheat: str | None, key: bytes) -> None:
        self.role, self.cheat, self.key = role, cheat, key
        self.running = True
        self.old_disk: dict[bytes, bytes] = {}
        self.connections: dict[_Connection, None] = {}
        self.requests: list[Request] = []
        self._network = network

    @property
    def id(self) -> str:
        return self.key.hex()[:ID_DIGITS]

    @property
    def machine(self) -> Machine:
        return self._network.machines[self.key]

    @property
    def program(self) -> Relay | Host | Gateway:
        network = self._network
        return network.relays.get(self.key) or network.hosts.get(self.key) or network.gateways[self.key]

    def call(self, action: Callable[[], object]) -> None:
        if self.running:
            self.machine.call_later(0, action)

    def ask(self, request: Request, options: Options, listener: Listener) -> _Connection:
        connection = _Connection(self.connections, listener)
        self.requests.append(request)

        def arrive() -> None:
            if connection in self.connections:
                connection.query = self._network.gateways[self.key].ask(request, options, connection)

        self.call(arrive)
        if not self.running:
            self._network.world.at(0, connection.lose)
        return connection

    def reading(self) -> usage.Reading:
        counters = self.program.counters() | {"link_sent_bytes": self.machine.bytes_sent}
        return usage.node_reading(self.role, bool(self.cheat), counters)


class Simulation:
    def __init__(self, scenario: Scenario) -> None:
        self._scenario = scenario
        plan = scenario.plan()
        places = {role: [place for place in plan.places() if place.role == role] for role in ROLES}
        self._colluders: set[bytes] = set()
        self._notes = bytearray()
        relay = byzantine.liar(plan.usurping, self._colluders)
        self.network = network = Network(
            scenario.seed,
            *(plan.sizes[role] for role in ROLES),
            parameters=plan.parameters,
            later_models=(STANDIN_SMALL,) * any(fault.kind == "new_model" for fault in scenario.faults),
            shared_operators=scenario.shared_operators,
            build_relay=lambda index: relay if places["relay"][index].cheat else Relay,
            build_host=lambda index: self._build_host(places["host"][index].cheat),
        )
        self._world = network.world
        self._nodes = {
            place.name: _Node(network, place.role, place.cheat, key)
            for place, key in zip(plan.places(), network.machines, strict=True)
        }
        self._colluders.update(node.key for node in self._nodes.values() if node.cheat)
        late = [self._nodes[name] for each in scenario.faults if each.kind == "join" for name in each.nodes]
        network.leave_out([node.key for node in late])
        for node in late:
            node.running = False
        self._inviters = cycle(founder.id for founder in network.genesis.founders)
        if scenario.link_delay:
            slow = {self._nodes[place.name].machine for place in places["relay"] if plan.is_slow(place)}
            self._world.delay = lambda one, other: (
                _distance(scenario.seed, one.ip, other.ip) + SLOW_RELAY_DELAY * (one in slow)
            )
        self.fuzzer = Fuzzer(network, scenario.seed, self._colluders)
        self._onlooker = Onlooker(network)
        self._recording: Recording | None = None
        self._meters = {role: usage.Meter(role) for role in ROLES}
        self._events: list[Event] = [events.Planned(1, plan, 0)]
        self._events += [events.Named(name, node.id) for name, node in self._nodes.items()]

    def run(self) -> list[Event]:
        fuzzed = any(fault.kind == "fuzz" for fault in self._scenario.faults)
        signatures = patch.dict(vars(BLS), {} if self._scenario.real_signatures else vars(CHEAP))
        with signatures, self.fuzzer.tampering() if fuzzed else nullcontext():
            return self._finish(*self._begin())

    def _begin(self) -> tuple[list[Player], float]:
        """Start the nodes and set all that is to come. Gives the load, and the Unix time of its start."""
        if self._scenario.tapped:
            self._recording = Recording(self.network)
        else:
            self.network.start()
        self._sweep()
        del self._events[-len(ROLES) :]  # The first sweep holds all that starting cost.
        world, began, write = self._world, self._clock(), self._events.append
        write(events.Opened(began, tuple(self._nodes), _ROUNDING))
        for node in self._nodes.values():
            self._every(STATUS_SECONDS, partial(self._read_status, node))
            self._every(VERDICTS_SECONDS[node.role], partial(self._read_verdicts, node))
        world.at(world.time + usage.SWEEP_SECONDS, partial(self._every, usage.SWEEP_SECONDS, self._sweep))
        self._every(STEP_SECONDS, self._fuzz)
        for at, cue in Director(self, list(self._nodes), self._clock, write).cues(self._scenario.faults):
            world.at(world.time + at, cue)
        for vote in (fault for fault in self._scenario.faults if fault.kind in VOTES):
            for at in (vote.start, (vote.start + vote.end) / 2):  # The command tries twice.
                world.at(world.time + at, partial(self._vote, vote))
        gateways, players = [name for name, node in self._nodes.items() if node.role == "gateway"], []
        for model in (STANDIN, STANDIN_SMALL):
            turns = self._scenario.turns(gateways, new_model=model is STANDIN_SMALL)
            players.append(Player(world.machine("10.4.0.1"), model, turns, self._nodes.__getitem__))
            players[-1].start()
        return players, began

    def _vote(self, vote: Fault) -> None:
        """A founder needs only its key, and an honest relay that runs."""
        relays = [
            each for each in self._nodes.values() if each.role == "relay" and each.running and not each.cheat
        ]
        for name, relay in zip(vote.nodes, cycle(relays)):
            relay.call(partial(self._cast, vote.kind == "add_model", self._nodes[name].key, relay))

    def _cast(self, adding: bool, founder: bytes, relay: _Node) -> None:
        """Unless it is counted already. One is lost if its founder casts another on the same block."""
        ledger, roster = relay.program.ledger, relay.program.ledger.roster
        order = tx.AddModel(STANDIN_SMALL) if adding else tx.RetireModel(STANDIN.name)
        done = STANDIN_SMALL.name in roster.models if adding else STANDIN.name not in roster.models
        if not (done or roster.founders.operator_of(founder) in roster.voters_for(order_digest(order))):
            decree = tx.Decree(ledger.time, order)
            ledger.submit(tx.encode_transaction(roster.network, self.network.keys[founder], decree))

    def _finish(self, players: list[Player], began: float) -> list[Event]:
        world = self._world
        world.run(max([self._scenario.seconds, *(fault.end for fault in self._scenario.faults)]))
        while not all(player.done for player in players):
            world.run(1.0)
        for node in self._nodes.values():
            self._read_verdicts(node)
        world.run(_LAST_LISTING_SECONDS)
        disks = {name: node.machine.store.items.values() for name, node in self._nodes.items()}
        leaks = [
            f"{n} holds a prompt" for n, disk in disks.items() if any(MARKER.encode() in v for v in disk)
        ]
        if self._recording:
            requests = [request for node in self._nodes.values() for request in node.requests]
            self._events += views.search(self._recording, requests)
        self._events.append(self._onlooker.findings())
        played = (record for player in players for record in player.records)
        queries = [events.Asked(replace(record, due=began + record.due)) for record in played]
        read = Read.of(self._clock(), bytes(self._notes))
        return [*self._events, *queries, read, events.Closed(self._clock(), tuple(leaks))]

    def aim(self, node: str) -> str:
        if node != BUSIEST_HOST:
            return node
        honest = {name: each for name, each in self._nodes.items() if each.running and not each.cheat}
        hosts = {name: each.key for name, each in honest.items() if each.role == "host"}
        return max(hosts, key=lambda name: self.network.hosts[hosts[name]].streams)

    def stop(self, node: str, politely: bool) -> bool:
        """Stopping politely is a process's work, so here it is a kill."""
        victim = self._nodes[node]
        was_running, victim.running = victim.running, False
        victim.machine.crash()
        for connection in list(victim.connections):
            connection.lose()
        return was_running

    def copy_disk(self, node: str) -> None:
        self._nodes[node].old_disk = dict(self._nodes[node].machine.store.synced)

    def alter(self, node: str, kind: Kind) -> None:
        victim, network = self._nodes[node], self.network
        machine, key, applications = victim.machine, victim.key, network.applications
        ledgers = {id: cast(Replica, relay.ledger) for id, relay in network.relays.items()}
        newest = max(ledgers.values(), key=lambda ledger: ledger.height)
        match kind:
            case "restore":
                machine.store.replace(operators.KEYS_ALONE if victim.role == "relay" else {})
            case "move":
                network.move(key)
            case "new_model":
                applications[key] = replace(applications[key], model=STANDIN_SMALL.name)
            case "join":
                # Founders take turns. One that was dropped, and may be off the roster, has no invitations.
                able = {
                    n.id for n in newest.roster.nodes.values() if n.standing is not records.Standing.DROPPED
                }
                inviter = network.keys[next(founder for founder in self._inviters if founder in able)]
                invitation = tx.encode_transaction(newest.roster.network, inviter, tx.Invite(key))
                applications[key] = replace(applications[key], invitation=invitation)
            case "recovery":
                gone = {n.key for n in self._nodes.values() if n.role == "relay" and not n.running} - {key}
                keys = [network.keys[each.id] for each in network.genesis.founders if each.id not in gone]
                draft = operators.draft_recovery(network.genesis, machine, ledgers[key], gone, keys)
                operators.apply_recovery(network.genesis, machine, draft)
            case _:
                machine.lose_disk(network.genesis, victim.old_disk if kind == "old_disk" else {})
        if kind in ("restore", "join"):
            operators.give_link(network.genesis, machine, newest)
        if kind == "new_key":
            victim.key = network.join(self._build_host(victim.cheat), operator_of=victim.key)
            victim.machine.crash()
            self._colluders.update([victim.key] if victim.cheat else [])
            self._events.append(events.Named(node, victim.id))
        if self._recording and victim.machine is not machine:
            self._recording.watch_machine(victim.machine)

    def start(self, node: str) -> None:
        if not self._nodes[node].running:
            self._nodes[node].running = True
            self.network.restart(self._nodes[node].key)
            if self._recording:
                self._recording.watch_node(self._nodes[node].key)

    def set(self, node: str, condition: Condition) -> None:
        machine = self._nodes[node].machine
        machine.skew, machine.store.full = condition.skew, condition.full_disk
        machine.uplink.rate, machine.uplink.queue = condition.rate, condition.queue
        (self.fuzzer.machines.add if condition.fuzzed else self.fuzzer.machines.discard)(machine)
        if machine in self._world.asleep and not condition.asleep:
            self._world.at(self._world.time, machine.clock.now, machine)  # As `node.waking` has Linux do.
        (machine.sleep if condition.asleep else machine.pause if condition.paused else machine.resume)()

    def connect(self, reaches: Callable[[str, str], bool]) -> None:
        self._world.heal()
        for name, sender in self._nodes.items():
            beyond = [node.machine for other, node in self._nodes.items() if not reaches(name, other)]
            self._world.partition([sender.machine], beyond, one_way=True)

    def _build_host(self, cheat: str | None) -> Callable[..., Host]:
        return partial(cheats.witnessed_host, self._notes.extend, cheat, self._colluders)

    def _clock(self) -> float:
        return START_OF_TIME + self._world.time

    def _every(self, seconds: float, action: Callable[[], None]) -> None:
        self._world.at(self._world.time + seconds, partial(self._every, seconds, action))
        action()

    def _fuzz(self) -> None:
        for node in self._nodes.values() if self.fuzzer.machines else ():
            if node.role == "host" and node.machine in self.fuzzer.machines and not node.machine.paused:
                node.call(partial(self.fuzzer.step, node.key))

    def _sweep(self) -> None:
        for role, meter in self._meters.items():
            used = {n.id: n.reading() for n in self._nodes.values() if n.role == role and n.running}
            self._events.append(meter.take(self._clock(), used))

    def _read_status(self, node: _Node) -> None:
        asked = self._clock()

        def read() -> None:
            program = node.program
            counter = {"host": "queries_total", "gateway": "attempts_total"}.get(node.role)
            queries = int(program.counters()[counter]) if counter else 0
            status = readings.status(node.id, program.ledger, asked, self._clock(), program.ready, queries)
            self._events.append(status)

        node.call(read)

    def _read_verdicts(self, node: _Node) -> None:
        asked = self._clock()

        def write(listed: tuple[events.Verdict, ...]) -> None:
            self._events.append(events.Listing(node.id, asked, self._clock(), 0, listed))

        node.call(lambda: readings.list_verdicts(node.program.ledger, write))


@lru_cache(maxsize=1 << 18)
def _distance(seed: int, sender: str, receiver: str) -> float:
    return link_delay(Random(f"{seed} {sender} {receiver}").random())

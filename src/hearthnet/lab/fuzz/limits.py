"""Trying the limits: the largest messages that each layer takes, and floods on a real relay's socket."""

import os
import resource
import socket
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

from msgspec.structs import replace

from hearthnet.lab import scenes
from hearthnet.lab.backends.simulated import Simulation
from hearthnet.lab.devnet import Devnet
from hearthnet.lab.events import Event, Refereed
from hearthnet.lab.fuzz.fuzzer import RATES, STEP_SECONDS
from hearthnet.lab.fuzz.mutation import inflate
from hearthnet.lab.listing import ListedNode
from hearthnet.lab.network import Network
from hearthnet.lab.scenario import Count
from hearthnet.lab.world import Event as Scheduled
from hearthnet.lab.world import World
from hearthnet.models.engine import Token
from hearthnet.models.placement import UNPLACED
from hearthnet.models.request import Message, Request
from hearthnet.models.standin import STANDIN
from hearthnet.net.link import CHUNK_BYTES, MAX_MESSAGE_BYTES, SecureLink
from hearthnet.net.runtime import Link
from hearthnet.net.sockets import split_address
from hearthnet.net.watchdog import Watchdog
from hearthnet.net.wire import encode
from hearthnet.node.system import raise_file_limit
from hearthnet.overlay.client.exchange import Exchange, Unanswered
from hearthnet.overlay.wire.messages import MAX_WAIT, Generate
from hearthnet.overlay.wire.transcript import Terms

# A whole simulated network of twenty-two nodes, over what its process began with.
NETWORK_MEMORY_BYTES = 1 << 30
NETWORK_CPU_SECONDS = 300
# What one address may add to a relay. With the 40 MB that it starts with, this is its whole budget.
RELAY_MEMORY_BYTES = 160 << 20
# What one gateway may add to a host. The gateway and the relays share the cap here.
HOST_MEMORY_BYTES = 400 << 20
_PING = b"\0\1"


def cap_memory(pid: int, more_bytes: int) -> None:
    """From now on the process's allocations fail once it has grown by `more_bytes`. Linux only."""
    size = int(Path(f"/proc/{pid}/statm").read_text().split()[0]) * resource.getpagesize()
    resource.prlimit(pid, resource.RLIMIT_AS, (size + more_bytes, resource.RLIM_INFINITY))


def largest(seed: int, steps: Count = 80) -> list[Event]:
    """Inflated traffic under the caps. Gives the longest CPU time that one event took on each role."""
    with ProcessPoolExecutor(1, max_tasks_per_child=1) as pool:
        return pool.submit(_largest_messages, seed, steps).result()


def floods(seed: int) -> list[Event]:
    """The megabytes that each flood adds to a host or a real relay. They don't depend on the seed."""
    with ProcessPoolExecutor(1, max_tasks_per_child=1) as pool:
        grown: dict[str, float | None] = {"longest requests": pool.submit(queued_requests, 60).result()}
    raise_file_limit()
    with TemporaryDirectory(prefix="hearthnet-fuzz-") as folder, Devnet(Path(folder)) as net:
        grown |= {name: flood(relay, name) for name, relay in zip(FLOODS, net.relays, strict=False)}
    broken = tuple(f"{name} broke a relay" for name in grown if grown[name] is None)
    return [Refereed(len(grown), grown, broken)]


def _largest_messages(seed: int, steps: int) -> list[Event]:
    scenario, seconds = scenes.fuzz(seed), steps * STEP_SECONDS
    faults = (replace(scenario.faults[0], end=seconds),)
    calm = scenario.seconds - scenes.FUZZ_SECONDS
    simulation = Simulation(replace(scenario, faults=faults, seconds=seconds + calm))
    fuzzer = simulation.fuzzer
    fuzzer.change, fuzzer.rates = inflate, RATES | {"record": 0, "payload": 0.1, "tokens": 0.2}
    world, longest = fuzzer.network.world, dict.fromkeys(("relay", "host", "gateway"), 0.0)
    names = (place.role for place in scenario.plan().places())
    roles = dict(zip(fuzzer.network.machines.values(), names, strict=True))

    def timed(role: str, callback: Callable[[], object]) -> None:
        start, own = time.process_time(), fuzzer.seconds_changing
        callback()
        longest[role] = max(longest[role], time.process_time() - start - (fuzzer.seconds_changing - own))

    def add(when: float, event: Scheduled) -> Scheduled:
        if event.machine in roles and event.callback:
            event.callback = partial(timed, roles[event.machine], event.callback)
        return World.add(world, when, event)

    vars(world)["add"] = add
    cap_memory(os.getpid(), NETWORK_MEMORY_BYTES)
    resource.setrlimit(resource.RLIMIT_CPU, (NETWORK_CPU_SECONDS, resource.RLIM_INFINITY))
    return [*simulation.run(), Refereed(fuzzer.mutations.total(), {"longest_event_seconds": longest})]


class _Deaf:
    progress = ticks = 0

    def on_reply(self, reply: bytes) -> None: ...

    def on_lost(self, why: Unanswered) -> None: ...


def queued_requests(count: int) -> float:
    """Send one host the longest requests that it accepts, with no limit to their patience, in a process of
    its own and under a cap. Gives the megabytes that the process grew by."""
    network = Network(seed=1).start()
    client, host = network.gateway.client, network.gateway.ledger.roster.hosts()[0]
    given = (Token(1, b"text"),) * (STANDIN.context - 100)
    request = Request(STANDIN.name, (Message("user", "Go on."),), seed=1, max_tokens=len(given) + 1)
    payload = encode(
        Generate(Terms(host.id, bytes(32), request, STANDIN.digest), given, MAX_WAIT, MAX_WAIT, UNPLACED)
    )
    before = _peak_megabytes(os.getpid())
    cap_memory(os.getpid(), HOST_MEMORY_BYTES)
    for _ in range(count):
        Exchange(client, host, payload, _Deaf(), client.exposure(), steady=False)
        network.world.run(0.5)
    assert network.hosts[host.id].queries > count // 2, "the requests did not reach the host"
    return _peak_megabytes(os.getpid()) - before


class _Caller:
    """An anonymous link to a relay that reads nothing after its handshake."""

    def __init__(self, relay: ListedNode, stack: ExitStack) -> None:
        assert relay.address
        self.records: list[bytes] = []
        self.socket = stack.enter_context(socket.create_connection(split_address(relay.address), timeout=10))
        machine = World(self.socket.fileno()).machine("caller")
        self.link = SecureLink(machine, Watchdog(machine), self, None, bytes.fromhex(relay.id))
        self.link.attach(self, "")

    def shake_hands(self) -> None:
        self.flush()
        self.link.data_received(self.socket.recv(50, socket.MSG_WAITALL))

    def flush(self) -> None:
        records, self.records = self.records, []
        self.socket.sendall(b"".join(records))

    def write(self, data: bytes, /) -> None:
        self.records.append(data)

    def get_write_buffer_size(self) -> int:
        return 0

    def close(self) -> None: ...

    def abort(self) -> None: ...

    def on_open(self, link: Link) -> None: ...

    def on_message(self, link: Link, message: bytes) -> None: ...

    def on_close(self, link: Link) -> None: ...


def _unfinished_handshake(caller: _Caller) -> None:
    caller.socket.sendall(b"\xff\xff" + bytes(65534))


def _unfinished_message(caller: _Caller) -> None:
    caller.shake_hands()
    caller.link.send(b"\1" * (MAX_MESSAGE_BYTES // CHUNK_BYTES * CHUNK_BYTES))
    caller.records.pop()
    caller.flush()


def _unread_replies(caller: _Caller) -> None:
    caller.shake_hands()
    for _ in range(70):
        for _ in range(10_000):
            caller.link.send(_PING)
        caller.flush()


FLOODS: dict[str, tuple[Callable[[_Caller], None], int]] = {
    "unfinished handshakes": (_unfinished_handshake, 5000),
    "unfinished messages": (_unfinished_message, 500),
    "unread replies": (_unread_replies, 16),
}
"""What one address does on each connection, and how many it opens."""


def flood(relay: ListedNode, name: str) -> float | None:
    """The megabytes that the relay's peak memory grew by, or None if the flood broke it under its cap."""
    behave, connections = FLOODS[name]
    before = _peak_megabytes(relay.pid)
    cap_memory(relay.pid, RELAY_MEMORY_BYTES)
    with ExitStack() as stack:
        for _ in range(connections):
            with suppress(OSError):  # Refusing us is what a limit is for.
                behave(_Caller(relay, stack))
        healthy = relay.ready() and "MemoryError" not in (Path(relay.dir) / "log").read_text()
        return _peak_megabytes(relay.pid) - before if healthy else None


def _peak_megabytes(pid: int) -> float:
    status = dict(line.split(":", 1) for line in Path(f"/proc/{pid}/status").read_text().splitlines())
    return int(status["VmHWM"].split()[0]) / 1024

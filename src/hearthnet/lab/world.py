"""A deterministic world of machines: virtual time, an in-memory network and disks that lose power.

Nodes run unchanged on a `Machine`, real links and ciphers included. One seed gives one history.
"""

import heapq
from collections import deque
from collections.abc import Callable, Iterable
from itertools import count
from random import Random

from hearthnet.crypto.signing import SigningKey
from hearthnet.lab.uplink import Flow, Uplink
from hearthnet.ledger.follow import checkpoints, disk
from hearthnet.ledger.records import Genesis
from hearthnet.net.clock import Clock
from hearthnet.net.link import SecureLink
from hearthnet.net.runtime import LANE, Link, LinkHandler, Timer
from hearthnet.net.sockets import UNACKNOWLEDGED_SECONDS, split_address
from hearthnet.net.store import Batch, MemoryStore, apply_batch
from hearthnet.net.watchdog import Watchdog
from hearthnet.overlay.client.sides import InStore

START_OF_TIME = 1_800_000_000.0
_RESEND_SECONDS = 0.5

_Port = tuple[int, bool]
"""Its number, and whether the ledger's lane on it is meant."""


def _locate(address: str) -> tuple[str, _Port]:
    ip, port = split_address(address.removesuffix(LANE))
    return ip, (port, address.endswith(LANE))


class Event:
    __slots__ = ("callback", "life", "machine")

    def __init__(self, machine: "Machine | None", callback: Callable[[], object]) -> None:
        self.machine = machine
        self.life = machine.life if machine else 0
        self.callback: Callable[[], object] | None = callback

    def cancel(self) -> None:
        self.callback = None


class _TimerEvent(Event):
    __slots__ = ()


class World:
    def __init__(self, seed: int, delay: float = 0.025) -> None:
        self.time = 0.0
        self.random = Random(seed)
        self.machines: dict[str, Machine] = {}
        self.delay: Callable[[Machine, Machine], float] = lambda sender, receiver: delay
        """One-way seconds. Replace it to model other links."""
        self.tap: Callable[[Machine, Link, bytes], object] | None = None
        """Shown each message, decrypted, before the machine that receives it."""
        self.current: Machine | None = None
        """The machine whose event is running."""
        self.asleep: set[Machine] = set()
        self._events: list[tuple[float, int, Event]] = []
        self._order = count()
        self._cut: set[tuple[str, str]] = set()

    def machine(self, ip: str) -> "Machine":
        if ip not in self.machines:
            self.machines[ip] = Machine(self, ip)
        return self.machines[ip]

    def at(self, time: float, callback: Callable[[], object], machine: "Machine | None" = None) -> Event:
        """Schedule `callback`. A `machine`'s event waits while it is paused, and dies with it."""
        return self.add(time, Event(machine, callback))

    def add(self, time: float, event: Event) -> Event:
        heapq.heappush(self._events, (max(time, self.time), next(self._order), event))
        return event

    def take_timers(self, machine: "Machine") -> list[tuple[float, Event]]:
        """Remove the machine's timers, and return them in order, with the seconds that each had left."""
        taken: list[tuple[float, Event]] = []
        kept = []
        for entry in sorted(self._events):
            time, _, event = entry
            if isinstance(event, _TimerEvent) and event.machine is machine:
                taken.append((time - self.time, event))
            else:
                kept.append(entry)
        self._events = kept  # A sorted list is a heap.
        return taken

    def run(self, seconds: float) -> None:
        self.run_until(lambda: False, seconds)

    def run_until(self, done: Callable[[], object], timeout: float) -> bool:
        end = self.time + timeout
        while not done():
            if not self._events or self._events[0][0] > end:
                self.time = end
                return False
            self.time, _, event = heapq.heappop(self._events)
            machine = event.machine
            if event.callback is None or (machine and machine.life != event.life):
                continue
            if machine and machine.paused:
                machine.held.append(event)
            else:
                self.current = machine
                event.callback()
        return True

    def partition(self, side: Iterable["Machine"], other: Iterable["Machine"], one_way: bool = False) -> None:
        """Lose what `side` sends to `other`, and the reverse unless `one_way`. Cuts add up until `heal`."""
        receivers = [machine.ip for machine in other]
        cuts = {(machine.ip, receiver) for machine in side for receiver in receivers}
        self._cut |= cuts if one_way else cuts | {(b, a) for a, b in cuts}

    def isolate(self, machines: Iterable["Machine"]) -> None:
        inside = list(machines)
        self.partition(inside, [machine for machine in self.machines.values() if machine not in inside])

    def heal(self) -> None:
        self._cut.clear()

    def reaches(self, sender: "Machine", receiver: "Machine") -> bool:
        if self.asleep and (sender in self.asleep or receiver in self.asleep):
            return False
        return (sender.ip, receiver.ip) not in self._cut


class Disk(MemoryStore):
    """A store whose newest batches are lost in a crash."""

    plays_a_disk = True

    def __init__(self, machine: "Machine") -> None:
        super().__init__(machine)
        self.synced: dict[bytes, bytes] = {}
        self.sync_seconds = 0.002
        self.full = False
        self._machine = machine
        self._unsynced: list[tuple[Batch, Callable[[], object] | None]] = []

    def write(self, batch: Batch, durable: Callable[[], object] | None = None) -> None:
        apply_batch(self.items, batch)
        self._unsynced.append((dict(batch), durable))
        if len(self._unsynced) == 1:
            self._machine.call_later(self.sync_seconds, self._sync)

    def lose_power(self) -> None:
        kept = 0 if self.full else self._machine.world.random.randint(0, len(self._unsynced))
        for batch, _ in self._unsynced[:kept]:
            apply_batch(self.synced, batch)
        self.replace(self.synced)

    def replace(self, contents: dict[bytes, bytes]) -> None:
        """Swap in an old copy of `synced`, or an empty disk."""
        self.synced, self.items, self._unsynced = dict(contents), dict(contents), []

    def _sync(self) -> None:
        if self.full:
            self._machine.call_later(0.5, self._sync)
            return
        written, self._unsynced = self._unsynced, []
        for batch, durable in written:
            apply_batch(self.synced, batch)
            if durable:
                self._machine.call_later(0, durable)


class Machine:
    """A `Runtime` with a disk. After `crash`, build the node again on the same machine."""

    def __init__(self, world: World, ip: str) -> None:
        self.world = world
        self.ip = ip
        self.skew = 0.0
        self.life = 0
        self.paused = False
        self.held: list[Event] = []
        self._slept = 0.0
        self._sleep: tuple[float, list[tuple[float, Event]]] | None = None
        """When it fell asleep, and its timers with the seconds that they had left."""
        self.clock = self._new_clock()
        self.store = Disk(self)
        self.uplink = Uplink(self.now, lambda delay, callback: world.at(world.time + delay, callback))
        self.bytes_sent = 0
        self._random = Random(world.random.getrandbits(64))
        self._watchdog = Watchdog(self)
        self._listeners: dict[_Port, tuple[SigningKey, LinkHandler]] = {}
        self.pipes: dict[_Pipe, None] = {}

    def now(self) -> float:
        return self.world.time

    def wall(self) -> float:
        return START_OF_TIME + self.world.time + self.skew

    def random(self, size: int, /) -> bytes:
        return self._random.randbytes(size)

    def call_later(self, delay: float, callback: Callable[[], object]) -> Timer:
        return self.clock.call_later(delay, callback)

    def call_from_thread(self, callback: Callable[[], object]) -> None:
        self.call_later(0, callback)

    def listen(self, address: str, key: SigningKey, handler: LinkHandler) -> None:
        self._listeners[_locate(address)[1]] = (key, handler)

    def dial(self, address: str, relay: bytes, key: SigningKey | None, handler: LinkHandler) -> Link:
        link = self._link(handler, key, relay)
        try:
            ip, port = _locate(address)
        except ValueError:
            link.close()
            return link
        if target := self.world.machines.get(ip):
            round_trip = self.world.delay(self, target) + self.world.delay(target, self)
            self.call_later(round_trip, lambda: self._connect(link, target, port, tries=3))
        return link

    def pause(self) -> None:
        self._wake()
        self.paused = True

    def sleep(self) -> None:
        """Suspend the machine as Linux does, until `resume`. It is off the network, and its timers stop."""
        if not self._sleep:
            self.paused, self._sleep = True, (self.world.time, self.world.take_timers(self))
            self.world.asleep.add(self)

    def resume(self) -> None:
        self._wake()
        self.paused = False
        held, self.held = self.held, []
        for event in held:
            if event.callback:
                event.callback()

    def crash(self) -> None:
        """Kill the node and cut the power. Its peers' links reset."""
        self._wake()
        self.life += 1
        self.paused, self.held = False, []
        self.clock = self._new_clock()
        self._watchdog = Watchdog(self)
        self._listeners = {}
        self.store.lose_power()
        for pipe in list(self.pipes):
            pipe.abort()

    def lose_disk(self, genesis: Genesis, contents: dict[bytes, bytes]) -> None:
        """Replace a stopped node's `state` folder. What lies beside its keys stays."""
        store = MemoryStore(self)
        store.items = dict(contents)
        if checkpoint := self.store.synced.get(disk.CHECKPOINT):
            checkpoints.trust(genesis, store, checkpoint)
        store.write({key: row for key in (disk.MARK, InStore.KEY) if (row := self.store.synced.get(key))})
        self.store.replace(store.items)

    def _new_clock(self) -> Clock:
        """It shows no time passing to a test that looks at a sleeping node."""
        return Clock(
            lambda: self._sleep[0] if self._sleep else self.now(), lambda: self._slept, self._set_timer
        )

    def _set_timer(self, delay: float, callback: Callable[[], object]) -> Timer:
        return self.world.add(self.world.time + delay, _TimerEvent(self, callback))

    def _wake(self) -> None:
        if self._sleep:
            (since, timers), self._sleep = self._sleep, None
            self._slept += self.world.time - since
            self.world.asleep.remove(self)
            for left, event in timers:
                self.world.add(self.world.time + left, event)

    def _link(self, handler: LinkHandler, key: SigningKey | None, relay: bytes | None) -> SecureLink:
        return SecureLink(self, self._watchdog, _Tapped(self, handler), key, relay)

    def _connect(self, link: SecureLink, target: "Machine", port: _Port, tries: int) -> None:
        if not (self.world.reaches(self, target) and self.world.reaches(target, self)):
            if tries:
                self.call_later(1.0, lambda: self._connect(link, target, port, tries - 1))
        elif port not in target._listeners:
            link.close()
        else:
            key, handler = target._listeners[port]
            near, far = _Pipe(self, link), _Pipe(target, target._link(handler, key, None))
            near.other, far.other = far, near
            far.link.attach(far, self.ip)
            link.attach(near, target.ip)


class _Tapped:
    def __init__(self, machine: Machine, handler: LinkHandler) -> None:
        self._machine = machine
        self._handler = handler

    def on_open(self, link: Link) -> None:
        self._handler.on_open(link)

    def on_message(self, link: Link, message: bytes) -> None:
        if self._machine.world.tap:
            self._machine.world.tap(self._machine, link, message)
        self._handler.on_message(link, message)

    def on_close(self, link: Link) -> None:
        self._handler.on_close(link)


class _Pipe:
    """One end of a TCP connection: in order, resent across a cut, and given up as the kernel would."""

    other: "_Pipe"

    def __init__(self, machine: Machine, link: SecureLink) -> None:
        self.machine = machine
        self.link = link
        self._life = machine.life
        self._world = machine.world
        self._closed = False
        self._last_arrival = 0.0
        self._stuck: deque[bytes | None] = deque()
        self._flow = Flow(self._transmit)
        machine.pipes[self] = None

    def write(self, data: bytes, /) -> None:
        if not self._closed:
            self.machine.bytes_sent += len(data)
            self.machine.uplink.send(self._flow, data)

    def get_write_buffer_size(self) -> int:
        return self._flow.backlog + (sum(len(data) for data in self._stuck if data) if self._stuck else 0)

    def close(self) -> None:
        if not self._closed:
            self._closed = True
            del self.machine.pipes[self]
            self.machine.uplink.send(self._flow, None)

    def abort(self) -> None:
        if not self._closed:
            self._flow.discard()
            self.close()

    def _transmit(self, data: bytes | None) -> None:
        if self._stuck or not self._world.reaches(self.machine, self.other.machine):
            self._stuck.append(data)
            if len(self._stuck) == 1:
                self._resend(self._world.time + UNACKNOWLEDGED_SECONDS)
            return
        arrival = self._world.time + self._world.delay(self.machine, self.other.machine)
        self._last_arrival = max(self._last_arrival, arrival)
        self._world.at(self._last_arrival, lambda: self.other._arrive(data), self.other.machine)

    def _resend(self, give_up: float) -> None:
        if self._world.reaches(self.machine, self.other.machine):
            stuck, self._stuck = self._stuck, deque()
            for data in stuck:
                self._transmit(data)
        elif self._world.time < give_up:
            self._world.at(self._world.time + _RESEND_SECONDS, lambda: self._resend(give_up))
        else:
            self._stuck.clear()
            self._closed = True
            self.machine.pipes.pop(self, None)
            if self.machine.life == self._life:
                self.machine.call_later(0, self.link.close)

    def _arrive(self, data: bytes | None) -> None:
        if self._closed:
            if data is not None:
                self._transmit(None)
        elif data is None:
            self.link.close()
        else:
            self.link.data_received(data)

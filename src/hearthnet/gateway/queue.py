"""Where one model's queries wait for room: at their own gateway, where waiting costs the network nothing.

- Only a window of queries may be looking for a host or uploading at once. Each that a host accepts widens
  it, and each that finds no room halves it and pauses the queue. Hosts that have no room for a long prompt
  may have some for a short one, so those go on.
- The next to go is the oldest query of the client that has the fewest under way. But a query that comes
  alone, after a burst that seems to be its client's, is likely another's. One at a time may go first.
  An answer under way goes before new queries, unless the uplink has room only for them.
- A query waits for up to half of its time. But in an overload, which `Shedding` tells from a batch job, it is
  refused after a short wait, so that little is left to work off when the overload ends.
"""

from collections import deque
from collections.abc import Callable, Hashable
from dataclasses import dataclass, field, replace
from functools import partial
from itertools import takewhile
from math import inf
from typing import Protocol

from cachetools import LRUCache

from hearthnet.gateway import refusals
from hearthnet.gateway.outcome import Failure
from hearthnet.gateway.shedding import OVERLOAD_WAIT_SECONDS, Phase, Shedding
from hearthnet.net.runtime import Runtime, Timer, uniform

FIRST_WINDOW = 32
# A host's word on when it will have room may be a lie, so the queue asks again this soon.
LONGEST_PAUSE_SECONDS = 1.0
# How often a queue that isn't moving is looked at.
TICK_SECONDS = 0.25
# A query that could go, and gets its turn this much later, has waited for the processor.
HELD_UP_SECONDS = 0.05
MAX_IDLE_FLOWS = 64
# A query comes alone if none has come for this long, and so many wait that one more ahead delays them little.
LONE_SECONDS = 1.0
BURST_QUERIES = 32
# The official clients ignore a longer Retry-After.
LONGEST_RETRY_SECONDS = 60.0


class Waiter(Protocol):
    deadline: float
    waiting_since: float
    """By the queue's clock."""
    short: bool
    """Whether any host reads its prompt in a moment. All of a flow are alike in this."""
    piled_up: bool
    """Whether it came while the gateway stood still. They are alike in this too."""

    @property
    def flow(self) -> Hashable:
        """Queries of one flow go in order, and flows share the room fairly."""

    @property
    def mark(self) -> Hashable:
        """The same when its request is sent again."""

    @property
    def under_way(self) -> bool:
        """Whether it has part of an answer. It is then never refused for want of room."""

    def obstacle(self) -> Failure | None:
        """What it needs, and the gateway knows to be full."""

    def admit(self, waited_for: Failure | None) -> None: ...

    def fail(self, failure: Failure) -> None:
        """End the query, which then calls `Queue.remove`."""


@dataclass
class _Flow:
    shedding: Shedding
    waiting: deque[Waiter] = field(default_factory=deque)
    open: int = 0
    """Its queries, waiting or not."""
    arrived_at: float = -inf
    vacant_since: float = inf
    """When the first query ended after that. Long ago if that one went first, and so filled no place."""
    ahead: Waiter | None = None
    """The open query that went before its turn."""
    cause: Failure | None = None
    """What it last had to wait for."""

    def add(self, query: Waiter, now: float, pile: int) -> None:
        self.open += 1
        if not self.waiting:
            self.cause = None
        oldest = next((each for each in self.waiting if each is not self.ahead), query)
        self.shedding.note_arrival(query.mark, self.open, now - oldest.waiting_since, pile)
        # Each query of a slow batch comes alone too, but it takes the place of one that has just ended.
        replaces = self.vacant_since <= now < self.vacant_since + LONE_SECONDS
        lone = now >= self.arrived_at + LONE_SECONDS and not replaces
        self.arrived_at, self.vacant_since = now, inf
        if lone and not self.ahead and len(self.waiting) >= BURST_QUERIES:
            self.ahead, self.vacant_since = query, -inf
            self.waiting.appendleft(query)
        else:
            self.waiting.append(query)

    def next(self) -> Waiter:
        """An answer that moves to another host sends all of itself, so a new query may fit where it can't."""
        first = self.waiting[0]
        if first.under_way and first.obstacle():
            return next((each for each in self.waiting if not each.under_way), first)
        return first


class Queue:
    def __init__(self, runtime: Runtime, clock: Callable[[], float]) -> None:
        """`clock` times the waits. It stands still in a pause of the gateway, which shows no want of room."""
        self._runtime = runtime
        self._clock = clock
        self._flows: dict[Hashable, _Flow] = {}
        self._idle = LRUCache[Hashable, _Flow](MAX_IDLE_FLOWS)
        """Flows that are being shed or tried, and have no query open."""
        self._pile = 0
        """The open queries that piled up."""
        self._opening: set[Waiter] = set()
        self._window: float = FIRST_WINDOW
        self._paused_until = {True: 0.0, False: 0.0}
        """For short queries, and for the others."""
        self._cause = refusals.GATEWAY_FULL
        self._step: Timer | None = None
        self._tick: Timer | None = None

    def __len__(self) -> int:
        return sum(len(flow.waiting) for flow in self._flows.values())

    def add(self, query: Waiter) -> None:
        if query.flow not in self._flows:
            idle = query.flow in self._idle
            self._flows[query.flow] = self._idle.pop(query.flow) if idle else _Flow(Shedding(self._clock))
        self._flows[query.flow].add(query, self._clock(), 0 if query.piled_up else self._pile)
        self._pile += query.piled_up
        self._wake()

    def put_back(self, query: Waiter) -> None:
        """An admitted query needs another host. It goes before those that have waited less."""
        flow = self._flows[query.flow]
        older = takewhile(lambda other: other.waiting_since < query.waiting_since, flow.waiting)
        flow.waiting.insert(0 if query.under_way or query is flow.ahead else len(list(older)), query)
        self.release(query)

    def no_room(self, query: Waiter, cause: Failure, seconds: float) -> None:
        self._window = max(1, self._window // 2)
        until = self._paused_until[False] = self._runtime.now() + min(seconds, LONGEST_PAUSE_SECONDS)
        if query.short or cause is not refusals.HOSTS_FULL:
            self._paused_until[True] = until
        self._cause = cause
        self.put_back(query)

    def accepted(self, query: Waiter) -> None:
        if not len(self):
            self._window, self._cause = max(FIRST_WINDOW, 2 * len(self._opening)), refusals.GATEWAY_FULL
        elif self._cause is refusals.RELAYS_FULL:
            # By one a round trip, as in TCP. A stream costs relays most after it is accepted, so gateways
            # that doubled their windows would fill them again before any refusal could say so.
            self._window += 1 / self._window
        else:
            self._window += 1
        self.release(query)

    def recall(self, query: Waiter) -> None:
        """The query needs no other host after all."""
        if query in (waiting := self._flows[query.flow].waiting):
            waiting.remove(query)
        self.release(query)

    def release(self, query: Waiter) -> None:
        """Give up the query's place in the window."""
        self._opening.discard(query)
        self._wake()

    def remove(self, query: Waiter, waiting: bool) -> None:
        flow = self._flows[query.flow]
        if not waiting:
            self._paused_until = {True: 0.0, False: 0.0}  # It has left room somewhere.
            flow.shedding.note_served()
        elif query in flow.waiting:
            flow.waiting.remove(query)
        flow.open -= 1
        self._pile -= query.piled_up
        flow.vacant_since = min(flow.vacant_since, self._clock())
        if flow.ahead is query:
            flow.ahead = None
        if not flow.open:
            del self._flows[query.flow]
            if flow.shedding.phase is not Phase.WAITING:
                self._idle[query.flow] = flow
        self.release(query)

    def _wake(self) -> None:
        if not self._step and any(flow.waiting for flow in self._flows.values()):
            self._step = self._runtime.call_later(0, partial(self._admit_one, self._runtime.now()))

    def _admit_one(self, due: float) -> None:
        """Only one, so that the `Pacer` can break a burst off."""
        self._step = None
        now, full = self._runtime.now(), len(self._opening) >= int(self._window)
        flows = (flow for flow in self._flows.values() if flow.waiting)
        for flow in sorted(flows, key=lambda flow: flow.open - len(flow.waiting)):
            query = flow.next()
            shut = full or now < self._paused_until[query.short]
            if cause := query.obstacle() or (self._cause if shut else None):
                self._hold(flow, cause)
            else:
                if now > due + HELD_UP_SECONDS:
                    self._hold(flow, refusals.PROCESSOR_FULL)
                flow.waiting.remove(query)
                self._opening.add(query)
                self._wake()
                query.admit(flow.cause)
                return

    def _hold(self, flow: _Flow, cause: Failure) -> None:
        flow.cause = cause
        self._tick = self._tick or self._runtime.call_later(TICK_SECONDS, self._on_tick)

    def _on_tick(self) -> None:
        self._tick, now = None, self._runtime.now()
        for flow in list(self._flows.values()):
            sheds = flow.shedding.sheds(flow.open)
            for query in list(flow.waiting):
                waited = self._clock() - query.waiting_since
                late = waited > query.deadline - now or (sheds and waited > OVERLOAD_WAIT_SECONDS)
                if late and flow.cause and not query.under_way:
                    # Spread out, so that those refused together don't return together.
                    least = OVERLOAD_WAIT_SECONDS if sheds else waited
                    retry = min(LONGEST_RETRY_SECONDS, least * (1 + 2 * uniform(self._runtime)))
                    flow.shedding.note_refusal(query.mark)
                    query.fail(replace(flow.cause, retry_after=retry))
        self._wake()

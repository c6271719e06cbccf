"""Where one model's queries wait for room: at their own gateway, where waiting costs the network nothing.

- Only a window of queries may be looking for a host or uploading at once. Each that a host accepts widens
  it, and each that finds no room halves it and pauses the queue. Hosts that have no room for a long prompt
  may have some for a short one, so those go on.
- The next to go is the oldest query of the client that has the fewest under way. But a query that comes
  alone, after a burst that seems to be its client's, is likely another's. One at a time may go first.
- A queue that is long but steady is a batch job, whose queries wait for up to half of their time. One that
  is slow and still growing is an overload. Until refusals have stopped, or it is long and steady again,
  queries are refused after a short wait, so that little is left to work off when the overload ends.
"""

from collections import deque
from collections.abc import Callable, Hashable
from dataclasses import dataclass, field, replace
from functools import partial
from math import inf
from typing import Protocol

from cachetools import LRUCache

from hearthnet.gateway import refusals
from hearthnet.gateway.outcome import Failure
from hearthnet.gateway.refused import Refused
from hearthnet.net.runtime import Runtime, Timer, uniform

FIRST_WINDOW = 32
# A host's word on when it will have room may be a lie, so the queue asks again this soon.
LONGEST_PAUSE_SECONDS = 1.0
# How often a queue that isn't moving is looked at.
TICK_SECONDS = 0.25
# A query that could go, and gets its turn this much later, has waited for the processor.
HELD_UP_SECONDS = 0.05
OVERLOAD_WAIT_SECONDS = 5.0
# A slow queue that has grown by fewer queries than this has met a passing hold-up, and is soon worked off.
OVERLOAD_QUERIES = 8
# Refusals keep an overload's queue steady too, and only stopping them tells. If it then grows again, the next
# try comes twice as late, up to this.
LONGEST_STEADY_SECONDS = 20.0
# Refusals empty a light user's queue again and again, so an overload outlasts the last of them by this long.
LINGER_SECONDS = 10.0
# Queries are refused many at a time, and a batch job takes a moment to replace them.
DIP_SECONDS = 0.5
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
    waiting: deque[Waiter] = field(default_factory=deque)
    open: int = 0
    """Its queries, waiting or not."""
    refused: Refused = field(default_factory=Refused)
    usual: int = 0
    """Its `demand` when it was last quick, or while it is overloaded, at `steady_since`."""
    steady_since: float = 0.0
    full_at: float = 0.0
    """When it was last not far below that."""
    steady_for: float = OVERLOAD_WAIT_SECONDS
    """How long it must stay near that to be overloaded no more."""
    most: int = 0
    """Its highest `demand` in the second half of that time."""
    overloaded: bool = False
    arrived_at: float = -inf
    ahead: Waiter | None = None
    """The open query that went before its turn."""
    refused_at: float = -inf
    """When it last lost a query to the overload."""
    cause: Failure | None = None
    """What it last had to wait for."""

    @property
    def demand(self) -> int:
        """Steady in a batch job, even while some of its workers sleep."""
        return self.open + self.refused.expected

    @property
    def _oldest(self) -> float:
        in_order = (query for query in self.waiting if query is not self.ahead)
        return next(in_order, self.waiting[0]).waiting_since

    def lingers(self, now: float) -> bool:
        return self.overloaded and self.open < OVERLOAD_QUERIES and now < self.refused_at + LINGER_SECONDS

    def add(self, query: Waiter, now: float) -> None:
        self.refused.note_arrival(query.mark)
        if (gone := self.refused.expire(now)) and not self.overloaded:  # Their going must not hide growth.
            self.usual, self.most = self.usual - gone, self.most - gone
        self._note_arrival(now)
        lone, self.arrived_at = now >= self.arrived_at + LONE_SECONDS, now
        if lone and not self.ahead and len(self.waiting) >= BURST_QUERIES:
            self.ahead = query
            self.waiting.appendleft(query)
        else:
            self.waiting.append(query)

    def _note_arrival(self, now: float) -> None:
        self.open += 1
        if not self.waiting:
            self.cause = None
        # Guard: test_a_light_users_queue_stays_short_for_as_long_as_an_overload_lasts
        if self.lingers(now):
            return
        # Guard: test_a_batch_that_follows_an_overload_loses_nothing
        fresh = (now < query.waiting_since + LONE_SECONDS for query in self.waiting)
        if not self.waiting or (self.overloaded and all(fresh)):
            self.overloaded, self.steady_for = False, OVERLOAD_WAIT_SECONDS
        grown = self.demand >= self.usual + OVERLOAD_QUERIES
        if self.overloaded:
            if self.demand > self.usual - OVERLOAD_QUERIES:
                self.full_at = now
            if grown or now > self.full_at + DIP_SECONDS:
                self._begin_overload(now)
            if now > self.steady_since + self.steady_for / 2:
                self.most = max(self.most, self.demand)
            # Guard: test_a_batch_job_is_refused_only_briefly_after_a_bump
            if now > self.steady_since + self.steady_for:
                self.overloaded, self.usual = False, self.demand
                self.steady_for = min(2 * self.steady_for, LONGEST_STEADY_SECONDS)
        elif self._grows_again(now):
            self._begin_overload(now)
        elif not self.waiting or now - self._oldest <= OVERLOAD_WAIT_SECONDS:
            self.usual = self.demand
        elif grown:
            self._begin_overload(now)

    def _grows_again(self, now: float) -> bool:
        """A batch job never asks for more than it has workers. On the first try, some may not be counted."""
        tried_before = self.steady_for > 2 * OVERLOAD_WAIT_SECONDS
        return tried_before and self.demand > self.most and now < self.refused_at + LINGER_SECONDS

    def _begin_overload(self, now: float) -> None:
        self.overloaded, self.usual, self.most, self.steady_since = True, self.demand, 0, now
        self.full_at = now


class Queue:
    def __init__(self, runtime: Runtime, clock: Callable[[], float]) -> None:
        """`clock` times the waits. It stands still in a pause of the gateway, which shows no want of room."""
        self._runtime = runtime
        self._clock = clock
        self._flows: dict[Hashable, _Flow] = {}
        self._idle = LRUCache[Hashable, _Flow](MAX_IDLE_FLOWS)
        """Overloaded flows that have no query open."""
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
            self._flows[query.flow] = self._idle.pop(query.flow, _Flow())
        self._flows[query.flow].add(query, self._clock())
        self._wake()

    def put_back(self, query: Waiter) -> None:
        """An admitted query needs another host. It goes before those that have yet to try."""
        self._flows[query.flow].waiting.appendleft(query)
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
        elif query in flow.waiting:
            flow.waiting.remove(query)
        flow.open -= 1
        if flow.ahead is query:
            flow.ahead = None
        if not flow.open:
            del self._flows[query.flow]
            if flow.overloaded:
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
            shut = full or now < self._paused_until[flow.waiting[0].short]
            if cause := flow.waiting[0].obstacle() or (self._cause if shut else None):
                self._hold(flow, cause)
            else:
                if now > due + HELD_UP_SECONDS:
                    self._hold(flow, refusals.PROCESSOR_FULL)
                query = flow.waiting.popleft()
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
            for query in list(flow.waiting):
                waited = self._clock() - query.waiting_since
                late = waited > query.deadline - now or (flow.overloaded and waited > OVERLOAD_WAIT_SECONDS)
                if late and flow.cause and not query.under_way:
                    # Spread out, so that those refused together don't return together.
                    retry = min(LONGEST_RETRY_SECONDS, waited * (1 + 2 * uniform(self._runtime)))
                    if flow.overloaded:
                        flow.refused_at = self._clock()
                    flow.refused.add(query.mark, self._clock() + retry)
                    query.fail(replace(flow.cause, retry_after=retry))
        self._wake()

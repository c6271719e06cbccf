"""Where one model's queries wait for room: at their own gateway, where waiting costs the network nothing.

- Only a window of queries may be looking for a host or uploading at once. Each that a host accepts widens
  it, and each that finds no room halves it and pauses the queue. Hosts that have no room for a long prompt
  may have some for a short one, so those go on.
- The next turn is for the flow that has the fewest under way. An answer under way goes before new queries,
  unless the uplink has room only for them.
- A flow is served oldest first, unless its `Trend` shows that it has room for all that now come.
  And a query that joins a batch alone goes first, since it may be a person's question.
- A query waits for up to half of its time, in a batch job or an overload, unless its flow is starved.
  A burst that waits only for the gateway itself keeps as many as its pace could still serve.
- A request's queries have one place in the queue, and once one has begun, none is refused for its wait.
- Jurors' room is for conversations under way. A new one waits long for it only behind its own flow's, and
  only in a batch, or if those are enough to have filled the jurors. Where only hosts are full, any of its
  gateway's flows count.
"""

from bisect import bisect, insort
from collections import deque
from collections.abc import Callable, Collection, Hashable
from dataclasses import dataclass, field, replace
from functools import partial
from itertools import takewhile
from math import ceil, inf, nextafter
from typing import Protocol

from cachetools import LRUCache

from hearthnet.gateway import refusals
from hearthnet.gateway.outcome import Failure
from hearthnet.gateway.trend import SLOW_SECONDS, SWING_SECONDS, Trend
from hearthnet.net.runtime import Runtime, Timer, uniform
from hearthnet.routing.core import LEAST_SHARE

FIRST_WINDOW = 32
# A host's word on when it will have room may be a lie, so the queue asks again this soon.
LONGEST_PAUSE_SECONDS = 1.0
# How often a queue that isn't moving is looked at.
TICK_SECONDS = 0.25
# A query that could go, and gets its turn this much later, has waited for the processor.
HELD_UP_SECONDS = 0.05
# A slow answer counts this much less after each later one.
NEEDED_DECAY = 0.9
# Past this share of the gateway's places the largest flow gives way, so that the others find some free.
FULL_SHARE = 15 / 16
MAX_IDLE_FLOWS = 64
# Where so many wait, one more before them delays them little.
BATCH_QUERIES = 32
# A flow's pace is measured over this long. It may yet rise by this factor, once its burst has been read.
PACE_SECONDS, PACE_RISE = 1.0, 2
# The official clients ignore a longer Retry-After.
RETRY_SECONDS = (1.0, 60.0)

_SHARED = (refusals.HOSTS_FULL, refusals.JURORS_FULL, refusals.RELAYS_FULL)
_OWN = (refusals.PROCESSOR_FULL, refusals.UPLINK_FULL, refusals.GATEWAY_FULL)


class Waiter(Protocol):
    deadline: float
    waiting_since: float
    """By the queue's clock."""
    intake_seconds: float
    """How long its request had been at the gateway when it first joined the queue."""
    short: bool
    """Whether any host reads its prompt in a moment. All of a flow are alike in this."""
    begins_checks: bool
    """Whether it opens a conversation that needs jurors. They are alike in this too."""
    follows: bool
    """Whether it is a later step of such a conversation, and so takes the place of the step before."""

    @property
    def flow(self) -> Hashable:
        """Flows share the room fairly."""

    @property
    def under_way(self) -> bool:
        """Whether it has part of an answer. It is then never refused for want of room."""

    @property
    def has_begun_sibling(self) -> bool:
        """Whether its refusal would throw away other answers to its request."""

    def obstacle(self) -> Failure | None:
        """What it needs, and the gateway knows to be full."""

    def admit(self, waited_for: Failure | None) -> None: ...

    def fail(self, failure: Failure) -> None:
        """End the query, which then calls `Queue.remove`."""


@dataclass
class _Flow:
    waiting: deque[Waiter] = field(default_factory=deque)
    """Answers under way, and then the rest by age."""
    open: int = 0
    """Its queries, waiting or not."""
    cause: Failure | None = None
    """What it last had to wait for."""
    busy_at: float = -inf
    """When it was last seen waiting behind its own queries, or at hosts behind its gateway's."""
    had_share_at: float = -inf
    """When its gateway was last seen with a light user's share."""
    began: dict[Waiter, tuple[float, float]] = field(default_factory=dict)
    """When each query was last admitted, and the seconds that it has in all."""
    needed: float = 0.0
    """The share of their time that its queries have lately taken after the queue."""
    served: deque[float] = field(default_factory=deque)
    """When its admitted queries ended, in the last `PACE_SECONDS`."""
    trend: Trend = field(default_factory=Trend)
    most: int = 0
    most_at: float = -inf
    """The most that it has had open, and since when. A worker's next query never passes that."""
    lone: Waiter | None = None
    """An open query that passed it, with no other just before or after."""

    @property
    def admitted(self) -> int:
        return self.open - len(self.waiting)

    @property
    def in_service(self) -> int:
        """Admitted conversations wait again at their jurors, so they may be many rounds' work."""
        return 0 if self.waiting and self.waiting[0].begins_checks else self.admitted

    def rank(self) -> tuple[bool, int]:
        return self.cause is refusals.JURORS_FULL and self.waiting[0].begins_checks, self.admitted

    def add(self, query: Waiter) -> None:
        if not self.waiting:
            self.cause = None
            self.trend.note_empty(query.waiting_since)
        insort(self.waiting, query, key=lambda each: -inf if each.under_way else each.waiting_since)
        self.open += 1
        self.trend.note_arrival(query.waiting_since, self.open, self.in_service, query.follows)
        if self.open > self.most:
            alone = query.waiting_since > self.most_at + SWING_SECONDS and len(self.waiting) > BATCH_QUERIES
            self.lone = (self.lone or query) if alone else None
            self.most, self.most_at = self.open, query.waiting_since

    def note_ended(self, query: Waiter, clock: float) -> None:
        self.open -= 1
        if query is self.lone:
            self.lone, self.most, self.most_at = None, self.most - 1, clock

    def next(self, now: float) -> Waiter:
        waiting, trend = self.waiting, self.trend
        # An answer that moves to another host sends all of itself, so a new query may fit where it can't.
        if waiting[0].under_way and not waiting[0].obstacle():
            return waiting[0]
        if self.lone and self.lone in waiting and not self.lone.obstacle():
            return self.lone
        if trend.shrinks(now, self.open):
            # The query that made the peak may be new too, or be the last of a burst.
            new = self._count_since(nextafter(trend.peaked_at, inf)) or self._count_since(trend.peaked_at)
            # More would have a queue of their own, and leave the backlog nothing.
            if 0 < new <= max(trend.swing(now), trend.drained(self.open)):
                return waiting[-new]
        return waiting[-self._count_since(-inf)]

    def note_served(self, clock: float) -> None:
        self.served.append(clock)
        while self.served[0] < clock - PACE_SECONDS:
            self.served.popleft()
        self.trend.note_served(clock, self.open - 1, self.in_service)

    def longest_wait(self, query: Waiter, place: int, now: float, clock: float) -> float:
        """`place` counts the flow's queries before it, admitted ones too."""
        if query.has_begun_sibling:
            return inf
        since = query.waiting_since
        seconds = clock - since + query.deadline - now
        pace = (len(self.served) - bisect(self.served, clock - PACE_SECONDS)) / PACE_SECONDS
        in_reach = place < PACE_RISE * pace * (query.deadline - now)
        stays = in_reach and self.cause in _OWN and self.trend.is_steady(clock)
        stale = self.trend.is_stale(since - query.intake_seconds, since)
        limits = [0 if stale else seconds if stays else seconds / 2]
        # Its answers end in waves, so it shows no pace. Each waits for as long as one could still be served.
        if self.cause is refusals.DOWNLINK_FULL and self.needed and not stale:
            limits = [seconds * max(0.5, 1 - 2 * self.needed)]
        # Some costs show only once an answer ends, so a long queue that is let in together doubles them.
        if self.trend.grows(clock):
            limits.append(max(SLOW_SECONDS, seconds * (1 - 2 * self.needed)))
        denied = self.cause in _SHARED and clock > self.had_share_at + SLOW_SECONDS
        if denied and self.trend.is_starved(clock):
            limits.append(SLOW_SECONDS)
        if query.begins_checks and self.cause in (refusals.JURORS_FULL, refusals.HOSTS_FULL):
            limits.append(max(0, self.busy_at - since) + SLOW_SECONDS - 2 * TICK_SECONDS)
        return min(limits)

    def _count_since(self, time: float) -> int:
        older = bisect(
            self.waiting, False, key=lambda each: each.waiting_since >= time and not each.under_way
        )
        return len(self.waiting) - older


class Queue:
    def __init__(
        self, runtime: Runtime, clock: Callable[[], float], places: int, sharers: Collection["Queue"] = ()
    ) -> None:
        """`clock` times the waits. It stands still in a pause of the gateway, which shows no want of room.

        `sharers` are the queues that have the same `places`, one for each model.
        """
        self._sharers = sharers
        self._runtime = runtime
        self._clock = clock
        self._most = int(FULL_SHARE * places)
        self._flows: dict[Hashable, _Flow] = {}
        self._idle = LRUCache[Hashable, _Flow](MAX_IDLE_FLOWS)
        """Flows that are starved, and have no query open."""
        self._opening: set[Waiter] = set()
        self._window: float = FIRST_WINDOW
        self._paused_until = {True: 0.0, False: 0.0}
        """For short queries, and for the others."""
        self._cause = refusals.GATEWAY_FULL
        self._step: Timer | None = None
        self._tick: Timer | None = None

    def __len__(self) -> int:
        return sum(len(flow.waiting) for flow in self._flows.values())

    def is_backlog(self, query: Waiter) -> bool:
        """Whether it has waited long, as part of an overload."""
        since, now, trend = query.waiting_since, self._clock(), self._flows[query.flow].trend
        waited = now > since + SLOW_SECONDS and not query.under_way
        return waited and trend.is_overflow(since - query.intake_seconds, since, now)

    def add(self, query: Waiter) -> None:
        if query.flow not in self._flows:
            self._flows[query.flow] = self._idle.pop(query.flow, _Flow())
        self._flows[query.flow].add(query)
        self._wake()

    def put_back(self, query: Waiter) -> None:
        """An admitted query needs another host. It goes before those that have waited less."""
        flow = self._flows[query.flow]
        older = takewhile(
            lambda each: each.under_way or each.waiting_since < query.waiting_since, flow.waiting
        )
        flow.waiting.insert(0 if query.under_way else len(list(older)), query)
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
        began, seconds = flow.began.pop(query, (0.0, inf))
        if not waiting:
            flow.needed = max(min(1, (self._clock() - began) / seconds), NEEDED_DECAY * flow.needed)
            self._paused_until = {True: 0.0, False: 0.0}  # It has left room somewhere.
            flow.note_served(self._clock())
        elif query in flow.waiting:
            flow.waiting.remove(query)
        flow.note_ended(query, self._clock())
        if not flow.open:
            del self._flows[query.flow]
            # Its last query got a host without waiting if there is no cause.
            if flow.cause and flow.trend.is_starved(self._clock()):
                self._idle[query.flow] = flow
        self.release(query)

    def _wake(self) -> None:
        if not self._step and any(flow.waiting for flow in self._flows.values()):
            self._step = self._runtime.call_later(0, partial(self._admit_one, self._runtime.now()))

    def _admit_one(self, due: float) -> None:
        """Only one, so that the `Pacer` can break a burst off."""
        self._step, now, clock = None, self._runtime.now(), self._clock()
        flows = (flow for flow in self._flows.values() if flow.waiting)
        for flow in sorted(flows, key=_Flow.rank):
            query = flow.next(clock)
            shut = self._lacks_window(flow) or now < self._paused_until[query.short]
            if cause := query.obstacle() or (self._cause if shut else None):
                self._hold(flow, cause)
            else:
                if now > due + HELD_UP_SECONDS:
                    self._hold(flow, refusals.PROCESSOR_FULL)
                flow.waiting.remove(query)
                flow.began[query] = clock, max(1, query.deadline - now + clock - query.waiting_since)
                self._opening.add(query)
                self._wake()
                query.admit(flow.cause)
                return

    def _lacks_window(self, flow: _Flow) -> bool:
        """Each flow has one place, or a question would wait for another program's burst to leave one."""
        return len(self._opening) >= int(self._window) and any(each in flow.began for each in self._opening)

    def _hold(self, flow: _Flow, cause: Failure) -> None:
        flow.cause = cause
        self._tick = self._tick or self._runtime.call_later(TICK_SECONDS, self._on_tick)

    def _on_tick(self) -> None:
        self._tick, now, clock = None, self._runtime.now(), self._clock()
        least, most = RETRY_SECONDS
        at_hosts = sum(flow.admitted for flow in self._flows.values()) - len(self._opening)
        everyone = [flow for queue in self._sharers or [self] for flow in queue._flows.values()]
        excess = sum(flow.open for flow in everyone) - self._most
        longest = max(everyone, key=lambda flow: len(flow.waiting), default=None)
        for flow in sorted(self._flows.values(), key=lambda flow: -len(flow.waiting)):
            places = flow.open - (excess if flow is longest else 0)
            # A light user's few answers are not what fills the jurors, and such users' backlogs add up.
            enough = flow.trend.is_steady(clock) or flow.admitted >= LEAST_SHARE
            if enough and flow.admitted > sum(each in flow.began for each in self._opening):
                flow.busy_at = clock
            if at_hosts >= LEAST_SHARE:
                flow.had_share_at = clock
                flow.trend.note_share()
                if flow.cause is refusals.HOSTS_FULL:
                    flow.busy_at = clock
            for place, query in enumerate(list(flow.waiting), flow.admitted):
                waited = clock - query.waiting_since
                hopeless = place >= places or waited > flow.longest_wait(query, place, now, clock)
                if hopeless and flow.cause and not query.under_way:
                    # Spread out, so that those refused together don't return together.
                    retry = min(most, ceil(max(least, waited) * (1 + 2 * uniform(self._runtime))))
                    flow.trend.note_refusal(clock, retry)
                    query.fail(replace(flow.cause, retry_after=retry))
        self._wake()

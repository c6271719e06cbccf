"""Keeps answers with logprobs within what the way back can carry: the relays' uplinks, and our own downlink.

Logprobs make a token up to 25 times as wide, and a host sends at its own pace. So the gateway limits the sum
of its open answers' widths, as TCP does its window, by how late their frames come. Nothing else waits.

- The limit rises only while it binds, nothing is queued, and those that were let in begin to flow.
- A queue that grows lowers it, and the youngest answers stand down. They go on when others have ended.
"""

from collections import deque
from math import inf
from typing import Protocol

from hearthnet.ledger.records import Model
from hearthnet.models.request import Request, answer_limit
from hearthnet.overlay.client.core import Client
from hearthnet.overlay.wire.packing import Packing

# In bytes a token, summed over answers. At 40 tokens a second, these are 0.6 and 0.15 Mbit/s.
FIRST_LIMIT, LEAST_LIMIT = 2000, 500
# An answer that is shorter than this is over within a second, and counts in part.
BRIEF_TOKENS = 40
TICK_SECONDS = 0.25
# A relay refuses some of everyone's prompts a little past this queue. A long way, as through Tor, is
# uneven too, so its round trip is added.
QUEUED_SECONDS = 0.2
# The limit's factors. It rises at each tick until the first cut, and from then on only after each wait.
QUICK_GAIN, SLOW_GAIN, CUT = 1.1, 1.05, 0.9
RISE_SECONDS = 1.5


class Stream(Protocol):
    width: float

    @property
    def received(self) -> int | None:
        """The tokens of its answer, while it has an attempt open."""

    @property
    def lag(self) -> float:
        """How far its frames are behind their beat."""

    @property
    def may_stand_down(self) -> bool: ...

    def stand_down(self) -> None: ...


class Downlink:
    def __init__(self, client: Client) -> None:
        self._client = client
        self._streams: dict[Stream, int | None] = {}
        """With the tokens that each had when it was let in, until it has more."""
        self._limit: float = FIRST_LIMIT
        self._wanted = 0.0
        """The width of an answer that has had to wait since the last tick."""
        self._rises_at: float | None = None
        """None until the first cut."""
        self._queues = deque([0.0] * 3, 3)
        self._least = 0.0
        """The shortest queue since the last cut showed. A host that skips a beat stays that far behind."""
        self._shows_at = -inf
        self._ticking = self._began = False

    def width(self, model: Model, request: Request) -> float:
        """What logprobs add to each of the answer's tokens."""
        if request.logprobs is None:
            return 0.0
        pieces = self._client.vocabularies.get(model) or ()
        added = Packing(model, pieces, request.logprobs).width - Packing(model, pieces).width
        return added * min(1, answer_limit(model, request) / BRIEF_TOKENS)

    def lacks_room(self, width: float) -> bool:
        if lacks := bool(width) and self._taken() > max(0, self._limit - width):
            self._wanted = width
        return lacks

    def add(self, stream: Stream) -> None:
        if stream.width:
            self._streams[stream] = stream.received
            if not self._ticking:
                self._ticking = True
                self._client.runtime.call_later(TICK_SECONDS, self._on_tick)

    def _taken(self) -> float:
        return sum(each.width for each in self._streams if each.received is not None)

    def _on_tick(self) -> None:
        for stream, had in list(self._streams.items()):
            if stream.received != had is not None:
                self._streams[stream], self._began = None, True
            if stream.received is None:
                del self._streams[stream]
        now, queues = self._client.runtime.now(), self._queues
        queues.append(self._measure())
        # What those that stood down have sent is still queued, so a cut shows only after that has come.
        self._least = queues[-1] if now < self._shows_at else min(self._least, queues[-1])
        if min(queues[-2], queues[-1]) > self._least + QUEUED_SECONDS + self._client.timing.echo:
            self._cut(now)
        elif self._wanted and self._began and queues[-1] <= QUEUED_SECONDS + self._client.timing.echo:
            self._raise(now)
        self._wanted, self._ticking = 0.0, bool(self._streams or self._wanted)
        if self._ticking:
            self._client.runtime.call_later(TICK_SECONDS, self._on_tick)
        else:
            self._limit, self._rises_at = FIRST_LIMIT, None

    def _raise(self, now: float) -> None:
        if self._rises_at is None or now >= self._rises_at:
            gain = QUICK_GAIN if self._rises_at is None else SLOW_GAIN
            self._limit = max(self._taken() + self._wanted, gain * self._limit)
            self._rises_at, self._began = self._rises_at and now + RISE_SECONDS, False

    def _cut(self, now: float) -> None:
        """Frames fall behind by the share of them that the way can't carry."""
        first, _, last = self._queues
        carried, taken = min(1, max(0.5, 1 - (last - first) / (2 * TICK_SECONDS))), self._taken()
        self._limit = max(LEAST_LIMIT, CUT * carried * min(self._limit, taken))
        self._shows_at = now + last + 2 * TICK_SECONDS
        self._rises_at = self._shows_at + RISE_SECONDS
        for stream in sorted(self._streams, key=lambda each: each.received or 0):
            if taken > max(self._limit, stream.width) and stream.may_stand_down:
                taken -= stream.width
                stream.stand_down()

    def _measure(self) -> float:
        """The queue that a quarter of the answers meet. So a few hosts that feign one slow nothing."""
        lags = sorted(each.lag for each in self._streams)
        return lags[3 * len(lags) // 4] if lags else 0.0

"""Ages a running network, by sending it those of its past's prompts that could change what it lists.

They go through their own users' gateways and the real rules, and nothing is declared public. Prompts that
begin alike go in their order, one at a time. Once their text is listed they go on, a few at a time, only
until it has a slot for each drawn first turn that the past sent in `SLOT_SECONDS`.

Jurors keep the listed texts that they have lately read. So the last first turns with tools are sent too.
"""

import asyncio
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterator
from itertools import cycle, islice
from math import ceil, inf
from random import Random

from msgspec.structs import replace

from hearthnet.gateway.core import Gateway
from hearthnet.gateway.outcome import Options
from hearthnet.host.demand import SLOT_SECONDS
from hearthnet.lab.bench.player import Target, opening, shared_keys
from hearthnet.lab.bench.workload import Shard, Turn
from hearthnet.models.outline import MIN_BODY_BYTES, Outline
from hearthnet.models.request import Request
from hearthnet.models.standin import STANDIN
from hearthnet.routing.slots import find

AT_ONCE = 16
# The time for a listing to reach the gateways.
GAP_SECONDS = 3.0
# Shards take turns, in rounds of at most this long. Only a text that needs many slots is in many shards.
ROUND_SECONDS = 20.0
# The most time that is spent on giving a text its slots.
WIDENING_SECONDS = 120.0
# A prompt earns one slot at most. A round has one for this share of those that lack, so as not to overshoot.
WIDENING_SHARE = 1 / 3
# The first turns with tools of so many last seconds are sent, in so many rounds. No text gets more
# turns than one round has, since by then most jurors have read it.
RECENT_SECONDS = 300.0
RECENT_ROUNDS = 20
# What is sent of a message's private part.
PRIVATE_CHARACTERS = 400

_WHOLE = Shard()
_Line = list[tuple[Target, Request]]


async def replay(
    turns: Iterator[Turn], gateway_of: Callable[[str], Target], shard: Shard = _WHOLE
) -> frozenset[bytes]:
    """Returns the run's `past`. All shards do this at once."""
    places, gap = asyncio.Semaphore(AT_ONCE), min(GAP_SECONDS * shard.count, ROUND_SECONDS)
    random = Random(shard.index)

    async def ask(gateway: Target, request: Request, slots: float) -> None:
        async with places:
            # Other shards may have done its work while it waited.
            if _could_list(gateway, request) or _width(gateway, request) < slots:
                gateway.ask(request, Options(), ending := _Ending())
                await ending.wait()

    async def send(line: _Line, slots: float) -> None:
        prompts, slots = deque(line), slots * shard.count
        for number in range(int(WIDENING_SECONDS / gap) if line else 0):
            await asyncio.sleep(gap - GAP_SECONDS if number else gap * shard.index / shard.count)
            await _catch_up(prompts[0][0])
            if number < len(line) and _could_list(*prompts[0]):
                count, wanted = 1, 0.0
            elif (lacking := slots - _width(*prompts[0])) > 0:
                # Rounded by lot, since each of many shards has only a small part of a prompt to send.
                count, wanted = int(WIDENING_SHARE * lacking / shard.count + random.random()), slots
            else:
                return
            await asyncio.gather(*(ask(*each, wanted) for each in islice(cycle(prompts), count)))
            prompts.rotate(-count)

    async def send_recent() -> None:
        while recent:
            turn = recent.popleft()
            sent[alike := _beginning(request := opening(STANDIN, turn))] += 1
            if sent[alike] <= at_once:
                gateway_of(turn.gateway or turn.user).ask(request, Options(), ending := _Ending())
                await ending.wait()

    def note(turn: Turn) -> Turn:
        recent.extend([turn] if turn.tools else [])
        while recent and recent[0].at < turn.at - RECENT_SECONDS:
            recent.popleft()
        return turn

    recent = deque[Turn]()
    lines, past = await _line_up(map(note, turns), gateway_of)
    await asyncio.gather(*(send(*line) for line in lines))
    sent, at_once = Counter[object](), ceil(len(recent) / RECENT_ROUNDS)
    await asyncio.gather(*(send_recent() for _ in range(at_once)))
    return past


async def _line_up(
    turns: Iterator[Turn], gateway_of: Callable[[str], Target]
) -> tuple[list[tuple[_Line, float]], frozenset[bytes]]:
    """Each text's prompts, one for each gateway that could list it, and the slots that they ask for."""
    lines: defaultdict[object, _Line] = defaultdict(list)
    sent, age = Counter[object](), SLOT_SECONDS
    senders: defaultdict[object, set[Target]] = defaultdict(set)
    past: set[bytes] = set()
    for turn in turns:
        await asyncio.sleep(0)  # Gateways on this loop must keep their leases.
        request, gateway = opening(STANDIN, _shortened(turn)), gateway_of(turn.gateway or turn.user)
        alike = _beginning(request)
        if turn.shared is None or alike not in senders:
            past.update(shared_keys(request, turn))
        if gateway not in senders[alike] and _could_list(gateway, request):
            senders[alike].add(gateway)
            lines[alike].append((gateway, request))
        sent[alike] += gateway in senders[alike]
        age = max(age, turn.at)
    return [(line, sent[alike] * SLOT_SECONDS / age) for alike, line in lines.items()], frozenset(past)


def _shortened(turn: Turn) -> Turn:
    """A long private part lists nothing, and hours of such prompts at once would widen their beginnings."""
    if not turn.shared or len(turn.shared) != len(turn.messages):
        return turn
    *head, last = turn.messages
    cut = replace(last, content=last.content[: turn.shared[-1] + PRIVATE_CHARACTERS])
    return replace(turn, messages=(*head, cut))


def _beginning(request: Request) -> object:
    *head, first = request.messages
    return request.tools, *head, len(first.content) > MIN_BODY_BYTES and first.content[:MIN_BODY_BYTES]


def _could_list(gateway: Target, request: Request) -> bool:
    """Only an embedded gateway can be asked."""
    return not isinstance(gateway, Gateway) or gateway.router.could_list(request)


def _width(gateway: Target, request: Request) -> float:
    """That of its longest listed text. Without one there is nothing to widen."""
    if not isinstance(gateway, Gateway):
        return inf
    matches = find(gateway.ledger, request.model, Outline.of(request).families).matches
    return matches[0].listing.width_at(gateway.ledger.time) if matches else inf


async def _catch_up(gateway: Target) -> None:
    """An idle gateway's bulletin may be half a lease old."""
    await asyncio.sleep(GAP_SECONDS * 2 / 3)
    if isinstance(gateway, Gateway):
        gateway.ledger.hurry()
    await asyncio.sleep(GAP_SECONDS / 3)


class _Ending(asyncio.Event):
    def on_sent(self) -> None: ...

    def on_text(self, text: str) -> None: ...

    def on_complete(self, completion: object) -> None:
        self.set()

    def on_failure(self, failure: object) -> None:
        self.set()

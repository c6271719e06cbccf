"""Ages a running network, by sending it those of its past's prompts that could change what it lists.

They go through their own users' gateways and the real rules, and nothing is declared public. Prompts that
begin alike go in their order, one at a time. Once their text is listed they go on, a few at a time, only
until it has the slots that the past's drawn turns would have earned it.

A slot gets its text from a prompt, and jurors keep the listed texts that they have lately read. So some of
the last first turns are sent too.
"""

import asyncio
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from itertools import cycle, islice, takewhile
from math import ceil, inf
from random import Random

from msgspec.structs import replace

from hearthnet.gateway.core import Gateway
from hearthnet.gateway.outcome import Options
from hearthnet.host.demand import SLOT_SECONDS, weight
from hearthnet.lab.bench.player import Target, opening, shared_keys
from hearthnet.lab.bench.workload import Shard, Turn
from hearthnet.models.outline import BYTES_PER_TOKEN, MIN_BODY_BYTES, Outline
from hearthnet.models.request import Request
from hearthnet.models.sharing import draws_lot
from hearthnet.models.standin import STANDIN
from hearthnet.routing.slots import EVERYWHERE_SHARE, Match, find

AT_ONCE = 16
# The time for a listing to reach the gateways.
GAP_SECONDS = 3.0
# Shards take turns, in rounds of at most this long. Only a text that needs many slots is in many shards.
ROUND_SECONDS = 20.0
# The most time that is spent on giving a text its slots.
WIDENING_SECONDS = 120.0
# A prompt earns one slot at most. A round has one for this share of those that lack, so as not to overshoot.
WIDENING_SHARE = 1 / 3
# No text is widened beyond this share of the hosts, since all are then its slots, for some minutes.
WIDEST_SHARE = 1.2 * EVERYWHERE_SHARE
# The first turns with tools of so many last seconds are sent, in so many rounds. No text gets more
# turns than one round has, since by then most jurors have read it.
RECENT_SECONDS = 300.0
RECENT_ROUNDS = 20
# Of the other first turns of that time, a text gets so many for each slot, which leaves few slots empty.
FILLING_TURNS = 3
# What is sent of a message's private part.
PRIVATE_CHARACTERS = 400

_WHOLE = Shard()


@dataclass
class _Line:
    """The past's prompts that begin alike."""

    prompts: dict[Target, Request] = field(default_factory=dict)
    """One for each gateway that could list their text."""
    turns: list[tuple[bool, int]] = field(default_factory=list)
    """All of those gateways' turns: whether each was a first, and its tokens."""

    def slots(self, age: float) -> float:
        """Those that the turns earn their text, once it is listed."""
        text = _text(*next(iter(self.prompts.items())))
        weights = (weight(first, tokens - text.end.tokens) for first, tokens in self.turns if text)
        return sum(weights) * SLOT_SECONDS / age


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

    async def send(line: _Line) -> None:
        prompts = deque(line.prompts.items())
        for number in range(int(WIDENING_SECONDS / gap) if prompts else 0):
            await asyncio.sleep(gap - GAP_SECONDS if number else gap * shard.index / shard.count)
            await _catch_up(prompts[0][0])
            slots = min(line.slots(age) * shard.count, WIDEST_SHARE * _hosts(prompts[0][0]))
            if number < len(prompts) and _could_list(*prompts[0]):
                count, wanted = 1, 0.0
            elif (lacking := slots - _width(*prompts[0])) > 0:
                # Rounded by lot, since each of many shards has only a small part of a prompt to send.
                count, wanted = int(WIDENING_SHARE * lacking / shard.count + random.random()), slots
            else:
                return
            await asyncio.gather(*(ask(*each, wanted) for each in islice(cycle(prompts), count)))
            prompts.rotate(-count)

    async def send_recent(turns: deque[Turn], wanted: Callable[[Target, Request], bool]) -> None:
        while turns:
            turn = turns.popleft()
            if wanted(gateway := gateway_of(turn.gateway or turn.user), request := opening(STANDIN, turn)):
                gateway.ask(request, Options(), ending := _Ending())
                await ending.wait()

    def reaches_jurors(gateway: Target, request: Request) -> bool:
        sent[alike := _beginning(request)] += 1
        return sent[alike] <= at_once

    def fills_slot(gateway: Target, request: Request) -> bool:
        if _drawn(gateway) or not (text := _text(gateway, request)):
            return False
        # Rounded up, since only a few of many shards have a turn of a rare text.
        sent[text.key] += 1
        return sent[text.key] <= ceil(FILLING_TURNS * _width(gateway, request) / shard.count)

    def note(turn: Turn) -> Turn:
        recent.extend([turn] if _first(turn) is turn else [])
        while recent and recent[0].at < turn.at - RECENT_SECONDS:
            recent.popleft()
        return turn

    recent = deque[Turn]()
    lines, age, past = await _line_up(map(note, turns), gateway_of)
    await asyncio.gather(*map(send, lines))
    calls = deque(turn for turn in recent if turn.tools)
    others = deque(_shortened(turn) for turn in recent if not turn.tools)
    sent, at_once = Counter[object](), ceil(len(calls) / RECENT_ROUNDS)
    await asyncio.gather(*map(_catch_up, {gateway_of(turn.gateway or turn.user) for turn in others}))
    await asyncio.gather(*(send_recent(others, fills_slot) for _ in range(AT_ONCE)))
    await asyncio.gather(*(send_recent(calls, reaches_jurors) for _ in range(at_once)))
    return past


async def _line_up(
    turns: Iterator[Turn], gateway_of: Callable[[str], Target]
) -> tuple[list[_Line], float, frozenset[bytes]]:
    """The lines, how long the past is, and the keys of what it shared."""
    lines, age, past = defaultdict[object, _Line](_Line), SLOT_SECONDS, set[bytes]()
    for turn in turns:
        await asyncio.sleep(0)  # Gateways on this loop must keep their leases.
        gateway, first, age = gateway_of(turn.gateway or turn.user), _first(turn), max(age, turn.at)
        if first is not turn and not _drawn(gateway):
            continue
        alike = _beginning(request := opening(STANDIN, _shortened(first)))
        if first is turn and (turn.shared is None or alike not in lines):
            past.update(shared_keys(request, turn))
        line = lines[alike]
        if gateway not in line.prompts and _could_list(gateway, request):
            line.prompts[gateway] = request
        if gateway in line.prompts:
            line.turns.append(
                (first is turn, sum(len(said.content) for said in turn.messages) // BYTES_PER_TOKEN)
            )
    return list(lines.values()), age, frozenset(past)


def _first(turn: Turn) -> Turn:
    """The first turn of its conversation."""
    messages = tuple(takewhile(lambda said: said.role != "assistant", turn.messages)) or turn.messages
    return turn if len(messages) == len(turn.messages) else replace(turn, messages=messages)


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


def _drawn(gateway: Target) -> bool:
    """Only an embedded gateway can be asked."""
    return not isinstance(gateway, Gateway) or draws_lot(gateway.router.secret)


def _could_list(gateway: Target, request: Request) -> bool:
    return not isinstance(gateway, Gateway) or gateway.router.could_list(request)


def _text(gateway: Target, request: Request) -> Match | None:
    """Its longest listed text."""
    if not isinstance(gateway, Gateway):
        return None
    return next(iter(find(gateway.ledger, request.model, Outline.of(request).families).matches), None)


def _width(gateway: Target, request: Request) -> float:
    """Without a listed text there is nothing to widen."""
    text = _text(gateway, request)
    return text.listing.width_at(gateway.ledger.time) if text and isinstance(gateway, Gateway) else inf


def _hosts(gateway: Target) -> int:
    return len(gateway.router.hosts.pool(STANDIN.name)) if isinstance(gateway, Gateway) else 0


async def _catch_up(gateway: Target) -> None:
    """An idle gateway's bulletin may be half a lease old."""
    await asyncio.sleep(GAP_SECONDS * 2 / 3)
    if isinstance(gateway, Gateway):
        gateway.ledger.hurry()
    await asyncio.sleep(GAP_SECONDS / 3)


class _Ending(asyncio.Event):
    def on_sent(self) -> None: ...

    def on_read(self, unread_seconds: float) -> None: ...

    def on_text(self, text: str) -> None: ...

    def on_complete(self, completion: object) -> None:
        self.set()

    def on_failure(self, failure: object) -> None:
        self.set()

"""Ages a running network, by sending it those of its past's prompts that could change what it lists.

They go through their own users' gateways and the real rules, and nothing is declared public. Prompts that
begin alike go in their order, one at a time, so that none looks like a crowd. What is lost is the past's
demand for texts that were listed already: slots grow to their number only during the warm-up.
"""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Iterator

from hearthnet.gateway.core import Gateway
from hearthnet.gateway.outcome import Options
from hearthnet.lab.bench.player import Target, opening, shared_keys
from hearthnet.lab.bench.workload import Turn
from hearthnet.models.outline import MIN_BODY_BYTES
from hearthnet.models.request import Request
from hearthnet.models.standin import STANDIN

AT_ONCE = 16
# The time for a listing to reach the gateways.
GAP_SECONDS = 3.0

_Lines = dict[object, list[tuple[Target, Request]]]


async def replay(turns: Iterator[Turn], gateway_of: Callable[[str], Target]) -> frozenset[bytes]:
    """Returns the run's `past`."""
    places = asyncio.Semaphore(AT_ONCE)

    async def send(line: list[tuple[Target, Request]]) -> None:
        for gateway, request in line:
            if _could_list(gateway, request):
                async with places:
                    gateway.ask(request, Options(), ending := _Ending())
                    await ending.wait()
                await asyncio.sleep(GAP_SECONDS)

    lines, past = await _line_up(turns, gateway_of)
    await asyncio.gather(*map(send, lines.values()))
    return past


async def _line_up(
    turns: Iterator[Turn], gateway_of: Callable[[str], Target]
) -> tuple[_Lines, frozenset[bytes]]:
    """A gateway counts once for a text, so its repeats are left out."""
    lines: _Lines = defaultdict(list)
    senders: defaultdict[object, set[Target]] = defaultdict(set)
    past: set[bytes] = set()
    for turn in turns:
        await asyncio.sleep(0)  # Gateways on this loop must keep their leases.
        request, gateway = opening(STANDIN, turn), gateway_of(turn.gateway or turn.user)
        alike = _beginning(request)
        if turn.shared is None or alike not in senders:
            past.update(shared_keys(request, turn))
        if gateway not in senders[alike] and _could_list(gateway, request):
            senders[alike].add(gateway)
            lines[alike].append((gateway, request))
    return lines, frozenset(past)


def _beginning(request: Request) -> object:
    *head, first = request.messages
    return request.tools, *head, len(first.content) > MIN_BODY_BYTES and first.content[:MIN_BODY_BYTES]


def _could_list(gateway: Target, request: Request) -> bool:
    """Only an embedded gateway can be asked."""
    return not isinstance(gateway, Gateway) or gateway.router.could_list(request)


class _Ending(asyncio.Event):
    def on_sent(self) -> None: ...

    def on_text(self, text: str) -> None: ...

    def on_complete(self, completion: object) -> None:
        self.set()

    def on_failure(self, failure: object) -> None:
        self.set()

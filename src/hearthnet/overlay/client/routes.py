"""Which middles and doors follow a round's entries.

An entry sees its middle. So middles are drawn first, by a function that is not given the host, and doors
give way to them. A lot that left out the host's doors or operator would name the host by who never came up.
"""

from collections.abc import Callable, Sequence, Set
from typing import NamedTuple

from hearthnet.crypto.hashing import shuffled
from hearthnet.ledger.records import Node
from hearthnet.ledger.roster import Roster

Drawbacks = tuple[int, ...]
"""What speaks against a relay, the gravest first."""


class Route(NamedTuple):
    entry: Node
    middle: Node
    door: Node
    """It may be the middle itself, where relays are few."""


def draw_middle(
    roster: Roster, lot: bytes, barred: Set[bytes], drawbacks: Callable[[Node], Drawbacks]
) -> Node | None:
    """Any of the relays with the least drawbacks, with equal chances, but none of a `barred` operator."""
    flawed = []
    for number in shuffled(lot, roster.relay_numbers):
        relay = roster.numbered[number]
        if relay.sealing_key and relay.operator not in barred:
            if not any(drawbacks(relay)):
                return relay
            flawed.append(relay)
    return min(flawed, key=drawbacks, default=None)


def add_doors(
    starts: Sequence[tuple[Node, Node]],
    doors: Sequence[Node],
    taken: Set[bytes],
    drawbacks: Callable[[Route], Drawbacks],
) -> list[Route]:
    """A door for each entry and middle. Its operator is `taken`, or on another path, only if all doors' are.

    Leaving that path out instead would tell its entry something of the host's doors.
    """
    routes: list[Route] = []
    used = {relay.operator for start in starts for relay in start}
    # A middle that is one of the doors can fall back on itself, so it chooses last.
    for entry, middle in sorted(starts, key=lambda start: start[1].operator in {d.operator for d in doors}):
        others = used - {middle.operator} | taken | {route.door.operator for route in routes}
        if options := [Route(entry, middle, door) for door in doors if door.operator != entry.operator]:
            free = [route for route in options if route.door.operator not in others]
            routes.append(min(free or options, key=drawbacks))
    return sorted(routes, key=lambda route: starts.index(route[:2]))

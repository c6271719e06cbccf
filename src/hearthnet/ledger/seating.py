"""How many seats the committee needs, and how many of them each tree may have. All in integers.

Invariants:
- Where four trees or more run relays, none has a third of the seats. With fewer, one must have a third, and
  none has a quorum if the others run three relays. The founders can exempt a tree from both.
- Seats repeat only where that limit would leave some unfilled and a relay without one. No relay then has over
  a quarter, and it takes no fewer relays to halt or fork the ledger than if none did.
- A draw is safe if colluders, all of them listed, get a third of it at most once in `ODDS` epochs.
"""

from bisect import bisect_left
from collections import Counter
from collections.abc import Container, Iterable, Mapping, Sequence
from functools import lru_cache
from heapq import heapify, heappop, heappush
from itertools import accumulate
from math import comb
from typing import NamedTuple

from hearthnet.ledger.founders import Exemption
from hearthnet.ledger.records import Node, quorum_of
from hearthnet.ledger.roster import Roster

ODDS = 1_000_000
# A committee grows by itself only to the largest that consensus has been run with.
MOST_SEATS = 151
# So many trees can each have under a third.
ENOUGH_TREES = 4
# Beside fewer relays of other trees, denying one a quorum would leave too few seats to survive a loss.
LEAST_OTHER_RELAYS = 3


def is_safe(seats: int, listed: int, colluders: int) -> bool:
    """Whether a fair draw of so many seats from so many relays is safe: a hypergeometric tail."""
    seats, colluders = min(seats, listed), min(colluders, listed)
    thirds = range(max(1, -(-seats // 3)), min(seats, colluders) + 1)
    bad = sum(comb(colluders, theirs) * comb(listed - colluders, seats - theirs) for theirs in thirds)
    return ODDS * bad <= comb(listed, seats)


@lru_cache(maxsize=64)
def safe_size(least: int, listed: int, colluders: int) -> int:
    """The fewest seats, from `least` on, whose draw is safe. Failing that, the most that are allowed."""
    sizes = range(least, MOST_SEATS)
    return next((seats for seats in sizes if is_safe(seats, listed, colluders)), max(least, MOST_SEATS))


@lru_cache(maxsize=64)
def shortest_list(least: int, colluders: int) -> int:
    """The fewest relays from which the largest committee can safely be drawn."""
    # One in eight is safe for `MOST_SEATS` however long the list.
    lengths, seats = range(3 * colluders + 1, 8 * colluders + 2), max(least, MOST_SEATS)
    return lengths[bisect_left(lengths, True, key=lambda listed: is_safe(seats, listed, colluders))]


def seated(
    order: Sequence[Node], size: int, exemptions: Mapping[bytes, Exemption], away: Container[bytes] = ()
) -> list[Node]:
    """The relay in each of at most `size` seats.

    Small trees keep a committee small, and so easy to take by luck. Repeating their seats makes room for more
    of the large trees' relays, but not for those that are `away`.
    """
    single = _first(order, allowances(Counter(relay.tree for relay in order), size, exemptions))[:size]
    if len(single) == min(size, len(order)) or trees_with_a_third(single, len(single)):
        return single
    sitting = {relay.id for relay in single}
    order = [relay for relay in order if relay.id in sitting or relay.id not in away]
    relays = Counter(relay.tree for relay in order)
    lowest = max(Counter(relay.tree for relay in single).values()) + 1
    highest = min(max(relays.values()), (min(size, MOST_SEATS) - 1) // 3)
    for limit in range(highest, lowest - 1, -1):
        seats = _repeated(_first(order, dict.fromkeys(relays, limit)), limit)
        # Guard: test_repeats_make_no_committee_easier_to_halt_or_take
        # Without it: if seats:
        if seats and margin(seats).relays >= margin(single).relays:
            return seats
    return single


def _first(order: Sequence[Node], room: dict[bytes, int]) -> list[Node]:
    """These relays, passing over those whose tree has used its room."""
    seats = []
    for relay in order:
        if room[relay.tree]:
            room[relay.tree] -= 1
            seats.append(relay)
    return seats


def _repeated(relays: Sequence[Node], limit: int) -> list[Node] | None:
    """Just so many seats that `limit` is under a third, spread as evenly as may be. None if too few relays.

    Each further seat goes to a relay that has fewest, in the tree that has fewest.
    """
    total, seats, trees = 3 * limit + 1, list(relays), dict[bytes, list[Node]]()
    for relay in relays:
        trees.setdefault(relay.tree, []).append(relay)
    heapify(turns := [(1, len(members), tree) for tree, members in trees.items()])
    while turns and len(seats) < total:
        fewest, held, tree = heappop(turns)
        if held < limit and 4 * (fewest + 1) <= total:
            seats.append(trees[tree][held % len(trees[tree])])
            heappush(turns, ((held + 1) // len(trees[tree]), held + 1, tree))
    return seats if len(seats) == total else None


class Margin(NamedTuple):
    """How many more a committee can lose, whichever they are. Negative if it has no quorum."""

    seats: int
    relays: int


def margin(seats: Sequence[Node], absent: Container[bytes] = ()) -> Margin:
    votes = Counter(relay.id for relay in seats if relay.id not in absent)
    spare = votes.total() - quorum_of(len(seats))
    return Margin(spare, min(spare, _losses_within(spare, votes)))


def _losses_within(spare: int, votes: Counter[bytes]) -> int:
    """How many of those who have the most votes can be lost together."""
    return sum(lost <= spare for lost in accumulate(sorted(votes.values(), reverse=True)))


def allowances(relays: Counter[bytes], size: int, exemptions: Mapping[bytes, Exemption]) -> dict[bytes, int]:
    """Each tree's most seats while none repeats, under the highest limit that leaves none with too many."""
    listed = relays.total()
    exempt = {tree: _excused(exemptions.get(tree), size, listed - n) for tree, n in relays.items()}
    others = listed - max(relays.values(), default=0)

    alike = Counter((count, exempt[tree]) for tree, count in relays.items())

    def is_too_high(limit: int) -> bool:
        seats = {(count, excused): min(count, max(limit, excused)) for count, excused in alike}
        total = min(size, sum(each * alike[kind] for kind, each in seats.items()))
        most = max((each for (_, excused), each in seats.items() if each > excused), default=0)
        if len(relays) >= ENOUGH_TREES:
            return 3 * most >= total
        return others >= LEAST_OTHER_RELAYS and most >= quorum_of(total)

    highest = max(1, bisect_left(range(1, size + 1), True, key=is_too_high))
    return {tree: min(count, max(highest, exempt[tree])) for tree, count in relays.items()}


def _excused(exemption: Exemption | None, size: int, others: int) -> int:
    """The seats that a tree may have whatever the limit, beside so many relays of other trees."""
    if exemption is None:
        return 0
    return min(exemption.seats or size, size if exemption.quorum else 2 * others)


def seat_holders(roster: Roster) -> list[Node]:
    """The relay in each seat, less those that have been unlisted since the draw."""
    return [roster.nodes[seat.id] for seat in roster.epoch.committee if seat.id in roster.nodes]


def halts_without(roster: Roster, leaver: bytes, down: Container[bytes]) -> bool:
    """Whether seats that are dealt anew without this relay could pass to so many that are `down`.

    Those who sit come first. The others' lots are not on the roster, so those that are down come next.
    """
    votes = roster.epoch.votes()
    order = [relay for relay in roster.relays() if relay.id != leaver]
    order.sort(key=lambda relay: (relay.id not in votes, relay.id not in down))
    sizes = {votes.total(), max(votes.total(), roster.parameters.committee_seats)}
    return any(margin(seated(order, size, roster.exemptions), down).seats < 0 for size in sizes)


def trees_with_a_third(holders: Iterable[Node], seats: int) -> dict[bytes, int]:
    """Their seats, by tree."""
    held = Counter(relay.tree for relay in holders)
    return {tree: count for tree, count in sorted(held.items()) if 3 * count >= seats}


def settled(roster: Roster) -> tuple[list[Node], int]:
    """The seat holders and the number of seats. For a genesis, those that its first block leaves."""
    holders, seats = seat_holders(roster), len(roster.epoch.committee)
    if not roster.begun:
        seats = len(holders := seated(holders, seats, roster.exemptions))
    return holders, seats


def losses_survived(roster: Roster, down: int = 0) -> int:
    """How many operators the ledger can lose at once, whichever they are, beside `down` seats."""
    holders, seats = settled(roster)
    return _losses_within(len(holders) - down - quorum_of(seats), Counter(each.operator for each in holders))

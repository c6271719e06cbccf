"""How many seats the committee needs, and how many of them each tree may have. All in integers.

Invariants, of which the first outranks the second:
- A committee is safe: colluders, all of them listed, get a third of it at most once in `ODDS` epochs,
  whichever trees they are in. Either it has over three times as many seats as there are colluders, or it is
  taken from so few places of a random order that they hardly ever hold that many.
- Within that, no tree has a third of the seats. If one must, its share is the least that it can be. The
  founders can exempt a tree from this.

A draw gives a relay one seat. A committee that 0.5.0 drew may give it several, until its epoch ends.
"""

from bisect import bisect_left
from collections import Counter
from collections.abc import Container, Iterable, Iterator, Mapping, Sequence
from fractions import Fraction
from functools import lru_cache
from itertools import accumulate, combinations
from math import comb
from typing import NamedTuple

from hearthnet.ledger.founders import Exemption
from hearthnet.ledger.records import Node, quorum_of
from hearthnet.ledger.roster import Roster

ODDS = 1_000_000
# A committee grows by itself up to this size, at which 3,000 relays outlast nights with 60% of them up.
MOST_SEATS = 253
# No limit on trees leaves fewer seats than survive a loss.
LEAST_SEATS = 4
# Among so many relays without a seat, a forecast tries every choice of those that are candidates.
_MOST_ENUMERATED = 8


def is_safe(seats: int, listed: int, colluders: int, places: int = 0) -> bool:
    """Whether any seats among the first `places` of a random order are safe: a hypergeometric tail."""
    seats, colluders = min(seats, listed), min(colluders, listed)
    places = max(places, seats)
    honest, bad = listed - colluders, 0
    least = max(1, -(-seats // 3), places - honest)
    ways = comb(colluders, least) * comb(honest, places - least) if least <= places else 0
    for theirs in range(least, min(places, colluders) + 1):
        bad += ways
        ways = (
            ways * (colluders - theirs) * (places - theirs) // ((theirs + 1) * (honest - places + theirs + 1))
        )
    return ODDS * bad <= comb(listed, places)


def safe_size(least: int, colluders: int) -> int:
    """The fewest seats, from `least` on, that are safe however many relays leave before the draw."""
    return max(least, min(3 * colluders + 1, MOST_SEATS))


@lru_cache(maxsize=64)
def shortest_list(least: int, colluders: int) -> int:
    """The fewest relays from which the largest committee can safely be drawn."""
    # One in eight is safe for `MOST_SEATS` however long the list.
    lengths, seats = range(3 * colluders + 1, 8 * colluders + 2), max(least, MOST_SEATS)
    return lengths[bisect_left(lengths, True, key=lambda listed: is_safe(seats, listed, colluders))]


def usual_list(roster: Roster) -> int:
    """Nor does the list shrink below two thirds of what is usual."""
    return -(-2 * roster.usual_relays // 3)


def least_up(roster: Roster) -> int:
    """How many relays must stay up, and vote, for a draw to lack a quorum at most once in `ODDS` epochs."""
    rule = Rule.of(roster)
    listed = max(shortest_list(rule.size, rule.colluders), usual_list(roster))
    return listed - _most_absent(rule.size, listed)


@lru_cache(maxsize=64)
def _most_absent(seats: int, listed: int) -> int:
    return bisect_left(range(1, listed), True, key=lambda absent: not is_safe(seats, listed, absent))


@lru_cache(maxsize=64)
def reach(seats: int, listed: int, colluders: int) -> int:
    """How far down its order a draw may go, in passing over the relays of large trees."""
    further = range(seats + 1, listed + 1)
    return seats + bisect_left(further, True, key=lambda depth: not is_safe(seats, listed, colluders, depth))


class Rule(NamedTuple):
    """All that a committee depends on, beside the order of its candidates."""

    size: int
    colluders: int
    exemptions: Mapping[bytes, Exemption]

    @classmethod
    def of(cls, roster: Roster) -> "Rule":
        """For the next draw."""
        colluders = roster.colluding_relays
        if colluders is None:
            colluders = colluders_among(len(roster.relay_numbers))
        return cls(safe_size(roster.parameters.committee_seats, colluders), colluders, roster.exemptions)

    @property
    def fewest(self) -> int:
        """The seats that a safe committee takes."""
        return min(self.size, 3 * self.colluders + 1)


def colluders_among(peak: int) -> int:
    """15% of the relays' peak. One more point allows for the peak's fading over a night."""
    return 16 * peak // 100


def seated(order: Sequence[Node], rule: Rule) -> list[Node]:
    """The first relays of `order`, passing over those whose tree has used its allowance."""
    shortlist = order[: reach(rule.size, len(order), rule.colluders)]
    room, seats = allowances(Counter(relay.tree for relay in shortlist), rule), []
    for relay in shortlist:
        if room[relay.tree]:
            room[relay.tree] -= 1
            seats.append(relay)
    return seats[: rule.size]


def with_spare(seats: list[Node], waiting: Iterable[Node], rule: Rule) -> list[Node]:
    """A seat that would stay empty, and doesn't raise the quorum, goes to the first whose tree has room."""
    if not has_spare(seats, rule):
        return seats
    firsts: dict[bytes, Node] = {}
    for relay in waiting:
        firsts.setdefault(relay.tree, relay)
    longer = ([*seats, relay] for relay in firsts.values())
    return next((each for each in longer if seated(each, rule) == each), seats)


def has_spare(seats: Sequence[Node], rule: Rule) -> bool:
    return len(seats) != rule.size and quorum_of(len(seats) + 1) == quorum_of(len(seats))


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


def allowances(relays: Counter[bytes], rule: Rule) -> dict[bytes, int]:
    """Each tree's most seats, under one limit for all.

    Of the limits that fill enough seats, it is the highest that gives no tree a third, or else no more of a
    share than the lowest does.
    """
    listed, size = relays.total(), rule.size
    exempt = {tree: _excused(rule.exemptions.get(tree), size, listed - n) for tree, n in relays.items()}
    alike = Counter((count, exempt[tree]) for tree, count in relays.items())

    def filled(limit: int) -> int:
        return min(size, sum(trees * min(n, max(limit, excused)) for (n, excused), trees in alike.items()))

    def share(limit: int) -> Fraction:
        most = max((min(n, limit) for n, excused in alike if min(n, limit) > excused), default=0)
        return Fraction(most, filled(limit) or 1)

    limits = range(1, size + 1)
    enough = min(max(rule.fewest, LEAST_SEATS), size, listed)
    least = share(limits[bisect_left(limits, enough, key=filled)])
    highest = bisect_left(limits, True, key=lambda limit: (it := share(limit)) > least and 3 * it >= 1)
    return {tree: min(count, max(highest, exempt[tree])) for tree, count in relays.items()}


def _excused(exemption: Exemption | None, size: int, others: int) -> int:
    """The seats that a tree may have whatever the limit, beside so many relays of other trees."""
    if exemption is None:
        return 0
    return min(exemption.seats or size, size if exemption.quorum else 2 * others)


def is_full(roster: Roster, tree: bytes) -> bool:
    """Whether one more relay, on the invitations that a founder starts with, would buy its tree a quorum.

    If the other trees' relays could all collude, they may not have a third, and this one gets the rest. So
    only keeping that relay off the list denies both. Beside a single other relay, not even that does.
    """
    if roster.parameters.founder_quota or tree in roster.exemptions:
        return False
    others = sum(relay.tree != tree for relay in roster.relays())
    if not 1 < others <= colluders_among(len(roster.relay_numbers) + 1):
        return False
    return not any(node.grants for node in roster.nodes.values() if node.tree == tree)


def seat_holders(roster: Roster) -> list[Node]:
    """The relay in each seat, less those that have been unlisted since the draw."""
    return [roster.nodes[seat.id] for seat in roster.epoch.committee if seat.id in roster.nodes]


def halts_without(roster: Roster, gone: Container[bytes], down: Container[bytes]) -> bool:
    """Whether seats that are dealt anew, once these are off the list, could pass to so many that are `down`.

    Those who sit come first, and those who have left last. The others' lots are not on the roster, so those
    that are down are taken to be the luckiest. Nor does it show which of them are untried, so any may be.
    """
    votes = roster.epoch.votes()
    order = [relay for relay in roster.relays() if relay.id not in gone]
    order.sort(key=lambda relay: (relay.id not in votes, not relay.sealing_key, relay.id not in down))
    rule = Rule.of(roster)
    rules = rule, rule._replace(size=safe_size(len(votes), rule.colluders))
    sitting = [relay for relay in order if relay.id in votes]
    others = order[len(sitting) :]
    for tried in _choices(others, down) if sitting else [others]:
        ids = {relay.id for relay in tried}
        waiting = sorted((it for it in others if it.id not in ids), key=lambda it: it.id not in down)
        for each in rules:
            seats = with_spare(seated([*sitting, *tried], each), waiting, each)
            if margin(seats, down).seats < 0:
                return True
    return False


def _choices(relays: Sequence[Node], down: Container[bytes]) -> Iterator[Sequence[Node]]:
    """Every subset of a few relays. Of many, it gives none, all, and those that are down."""
    if len(relays) > _MOST_ENUMERATED:
        yield from ((), relays, [relay for relay in relays if relay.id in down])
    else:
        for count in range(len(relays) + 1):
            yield from combinations(relays, count)


def trees_with_a_third(holders: Iterable[Node], seats: int) -> dict[bytes, int]:
    """Their seats, by tree."""
    held = Counter(relay.tree for relay in holders)
    return {tree: count for tree, count in sorted(held.items()) if 3 * count >= seats}


def settled(roster: Roster) -> tuple[list[Node], int]:
    """The seat holders and the number of seats. For a genesis, those that its first block leaves."""
    holders, seats = seat_holders(roster), len(roster.epoch.committee)
    if not roster.begun:
        others = [relay for relay in roster.relays() if relay not in holders]
        seats = len(holders := seated(holders + others, Rule.of(roster)))
    return holders, seats


def losses_survived(roster: Roster, down: int = 0) -> int:
    """How many operators the ledger can lose at once, whichever they are, beside `down` seats."""
    holders, seats = settled(roster)
    return _losses_within(len(holders) - down - quorum_of(seats), Counter(each.operator for each in holders))

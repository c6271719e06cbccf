"""The two bounds on the committee, computed exactly. See journal/single-seats.md.

    python experiments/committee/limits_on_trees.py [--quick]

The first is the chance that 15% of the relays' peak get a third of a draw, whichever trees they choose. The
second is the most seats that one founder's default invitations can buy beside so many single relays.
"""

import sys
from collections import Counter
from fractions import Fraction
from math import comb

from hearthnet.ledger import seating
from hearthnet.ledger.odds import Draw
from hearthnet.ledger.records import Parameters, quorum_of
from hearthnet.ledger.state.founding import MAX_QUOTA

PEAKS = (34, 400) if "--quick" in sys.argv else (*range(4, 501), *range(510, 3001, 10))
SHAPES = ((4, 1, 1, 1), (7, 1, 1, 1), (31, 1, 1, 1), (147, 1, 1, 1), (70, 70, 1, 1, 1), (100, 30, 10, 3))
DOWN = 0.05


def rule_for(peak: int) -> seating.Rule:
    colluders = seating.colluders_among(peak)
    return seating.Rule(seating.safe_size(Parameters().committee_seats, colluders), colluders, {})


def seats_of(shape: tuple[int, ...]) -> list[int]:
    relays = Counter({bytes([tree]): size for tree, size in enumerate(shape)})
    return list(seating.allowances(relays, rule_for(sum(shape))).values())


def chance_of_a_third(peak: int, listed: int) -> Fraction:
    """As if every colluder within the draw's reach got a seat, in the smallest committee that is allowed."""
    rule, colluders = rule_for(peak), 15 * peak // 100
    if 3 * colluders < rule.fewest:
        return Fraction(0)
    places = seating.reach(rule.size, listed, rule.colluders)
    return Draw(listed, colluders, places).at_least(-(-rule.fewest // 3))


def lengths(peak: int) -> set[int]:
    """Some that the list may have, from its shortest to the peak."""
    shortest = seating.shortest_list(seating.MOST_SEATS, seating.colluders_among(peak))
    return {shortest + (peak - shortest) * step // 4 for step in range(5)}


def halted(seats: int) -> float:
    losses = range(seats - quorum_of(seats) + 1, seats + 1)
    return sum(comb(seats, down) * DOWN**down * (1 - DOWN) ** (seats - down) for down in losses)


if __name__ == "__main__":
    worst, peak, listed = max((chance_of_a_third(p, n), p, n) for p in PEAKS for n in lengths(p))
    print(f"The worst chance of a third is {float(worst):.2g}, with {listed} of {peak} relays listed.")
    print("other relays | the tree's relays | its seats | all seats | quorum")
    for others in range(2, 15):
        most = max(n for n in range(1, MAX_QUOTA + 2) if seating.colluders_among(n + others) < others)
        seats = seats_of((most, *[1] * others))
        print(others, most, seats[0], sum(seats), quorum_of(sum(seats)), sep=" | ")
    print(f"relays | seats | halted, if each relay is down {DOWN:.0%} of the time")
    for shape in SHAPES:
        print(shape, seats := seats_of(shape), f"{halted(sum(seats)):.3%}", sep=" | ")

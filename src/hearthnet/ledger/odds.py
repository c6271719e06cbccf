"""The odds that colluders pass a forgery, exactly. Integers give every machine the same result."""

from bisect import bisect_left
from collections import Counter
from dataclasses import dataclass
from fractions import Fraction
from functools import lru_cache
from math import comb, perm


@dataclass(frozen=True)
class Draw:
    """So many `seats` are filled by lot, in a secret order, from `members` of whom some are `colluders`."""

    members: int
    colluders: int
    seats: int

    def __post_init__(self) -> None:
        assert 0 <= self.colluders <= self.members and 0 <= self.seats <= self.members, self

    def at_least(self, count: int) -> Fraction:
        """The chance that colluders have so many of the seats."""
        honest, shares = self.members - self.colluders, range(count, self.seats + 1)
        ways = sum(comb(self.colluders, theirs) * comb(honest, self.seats - theirs) for theirs in shares)
        return Fraction(ways, comb(self.members, self.seats))

    def forgery(self, lead: int, passes: int) -> Fraction:
        """The chance that among the first few readers, colluders lead by `lead` or number `passes`.

        That is their best case, in which no honest juror is heard and the gateway asks all.
        """
        ways, orders = 0, Counter({0: 1})
        for asked in range(1, self.seats + 1):
            before, orders = orders, Counter()
            for theirs, count in before.items():
                orders[theirs] += count
                if 2 * (theirs + 1) - asked >= lead or theirs + 1 >= passes:
                    ways += count * self._fillings(asked, theirs + 1)
                else:
                    orders[theirs + 1] += count
        return Fraction(ways, perm(self.members, self.seats))

    def _fillings(self, first: int, theirs: int) -> int:
        """The ways to fill all seats so that colluders have `theirs` given places among the `first`."""
        ways = perm(self.colluders, theirs) * perm(self.members - self.colluders, first - theirs)
        return ways * perm(self.members - first, self.seats - first)


# A result takes a few milliseconds, and only a change of the roster brings a new question.
@lru_cache(maxsize=1024)
def safe_passes(draw: Draw, odds: Fraction) -> int:
    """The fewest readers that colluders get with these odds at most. It may be more than there are."""
    return bisect_left(range(draw.seats + 1), True, key=lambda count: draw.at_least(count) <= odds)


@lru_cache(maxsize=1024)
def safe_lead(draw: Draw, passes: int, odds: Fraction) -> int:
    """The least lead that, with `passes` as the other way, keeps a forgery to these odds."""
    return bisect_left(range(draw.seats + 1), True, key=lambda lead: draw.forgery(lead, passes) <= odds)

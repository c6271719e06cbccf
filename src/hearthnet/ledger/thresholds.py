"""How many jurors each decision takes, as functions of counts.

Every threshold assumes that all colluders are present: 15% of the peak, and so more of a quiet night.

| To                | In a jury drawn by lot                | Where everyone sits on the jury           |
|-------------------|---------------------------------------|-------------------------------------------|
| Pass by a lead    | The check's, raised to keep its odds  | The same                                  |
| Pass by number    | Over 40%, and over its colluders      | Most readers, and over all colluders      |
| Admit             | 60%                                   | 60%                                       |
| Suspend for fails | 60%                                   | Most readers, two, and over all colluders |
| Suspend otherwise | 60%                                   | 60%, and over all colluders               |
| Drop or unseat    | 60%, with the missing counted against | The same                                  |
|                   | it, and over its colluders            |                                           |

An answer that a user waits for is read by the whole pool, in a secret order, and takes the right-hand
column. Where those are more than are ever asked, only the lead passes it.

A held answer's lead and number together keep forgeries to `FORGERY_ODDS`, and a lead of two keeps them to
1 in 24. A reader is a voter whose operator runs none of the gateway's entries. Absence lowers "most readers"
only as far as silent colluders would have a veto. Passes from one founder's tree need a second, where others
can give it.
"""

from collections import Counter
from collections.abc import Sequence, Set
from dataclasses import dataclass
from fractions import Fraction
from itertools import count

from hearthnet.ledger.odds import Draw, safe_lead, safe_passes

# One forged tool call can take over a user's machine.
FORGERY_ODDS = Fraction(1, 25_000)
# A drop is for good, and juries are public. 3,000 hosts have 160 million of them in a year.
FRAMING_ODDS = Fraction(1, 10**11)
# The most who are asked to read one answer. The honest may need so many to gain their lead over silent
# colluders, and the second number once half of the peak are away.
MAX_READERS = 90
MAX_READERS_AT_NIGHT = 270
# The least lead for a held answer. By day it keeps 15% colluders to `FORGERY_ODDS`.
HELD_LEAD = 6
# A gateway's entries, whose operators read none of its prompts.
MAX_ENTRIES = 6
# Colluders are at most so many twentieths of the peak.
_COLLUDING = 3
# Each step down in the lead multiplies the odds of a forgery by this, by day.
_HONEST_TO_COLLUDING = Fraction(20 - _COLLUDING, _COLLUDING)

assert _HONEST_TO_COLLUDING**-HELD_LEAD <= FORGERY_ODDS < _HONEST_TO_COLLUDING ** (1 - HELD_LEAD)
assert FRAMING_ODDS < FORGERY_ODDS
assert HELD_LEAD < MAX_READERS < MAX_READERS_AT_NIGHT


@dataclass(frozen=True, slots=True, kw_only=True)
class Thresholds:
    """What the ledger asks of one jury."""

    quorum: int
    """How many admit: 60%."""
    suspending: int
    """How many suspend on any finding: a quorum, and in a jury of a whole pool more than its colluders."""
    bar: int
    """How many drop or unseat: 60% of those who would speak if none were missing, and more than colluders
    draw at `FRAMING_ODDS`. It may be out of reach."""
    majority: int
    """How many passes of one transcript contradict the jurors that failed it."""
    step: int
    """Over 40%, which colluders short of a veto can't supply."""
    floor: int
    """More than all colluders, who may all sit on one jury."""
    credible: int = 0
    """More than colluders draw at `FORGERY_ODDS`. A suspension by fewer lengthens no later one."""
    by_day: int = 1
    """Most of the fewest readers that it has with no one absent, up to `HELD_LEAD`."""

    @property
    def accomplices(self) -> int:
        """How many jurors may side with a cheat, which is one of the colluders itself."""
        return max(0, self.floor - 2)


@dataclass(frozen=True, slots=True)
class Mark:
    """What a gateway asks of the readers of one answer. Either of these passes it."""

    lead: int
    """By how many the passes outnumber all other readers, counting from the first in a secret order."""
    passes: int
    """How many pass it in all. Only this wins a disputed case."""
    blocs: tuple[frozenset[int], ...] = ()
    """Places in that order that may all be one person's. Passes within one of them need a second."""
    against: int = HELD_LEAD
    """The lead by which fails and doubts withhold it. It is a held answer's, since liars risk nothing."""
    leads: tuple[int, ...] = ()
    """For each place in the order, a lead that must also be reached if the count ends there."""

    @property
    def least(self) -> int:
        """The fewest readers who can pass the answer."""
        return min(self.least_lead, self.passes)

    @property
    def least_lead(self) -> int:
        """The lead that passes the answer if all readers do."""
        return next(place + 1 for place in count() if place + 1 >= self.lead_at(place))

    def lead_at(self, place: int) -> int:
        return max((self.lead, *self.leads[place : place + 1]))

    def is_seconded(self, places: Set[int]) -> bool:
        return not any(places <= bloc for bloc in self.blocs)


def colluders_among(peak: int) -> int:
    return _COLLUDING * peak // 20


def drawn_evenly(peak: int) -> int:
    """The fewest among whom a lot picks the first readers.

    Colluders are at most 17.5% of them, and at any size are in at most 81% of circles.
    """
    return peak - (peak - 1) // 7


def keeps_circles_private(first: int, peak: int) -> bool:
    """Whether colluders are in at most 81% of the circles that a lot picks among the `first`."""
    colluders = min(first, colluders_among(peak))
    others = Draw(first - 1, max(0, colluders - 1), min(first - 1, MAX_READERS))
    size = 1 + max(HELD_LEAD, safe_lead(others, first, FORGERY_ODDS))
    return Draw(first, colluders, min(first, size)).at_least(1) <= Fraction(81, 100)


def quorum_among(size: int) -> int:
    return -(-3 * size // 5)


def most_of(size: int) -> int:
    """So many that no tie is enough."""
    return size // 2 + 1


def most_barred(hosts: int) -> int:
    """How many of the pool's hosts the operators of a gateway's entries may run: a third."""
    return hosts // 3


def for_verdicts(
    *, size: int, full: int, seats_by_day: int, whole: bool, deserted: bool, peak: int, draw: Draw
) -> Thresholds:
    """For a jury of this `size`, which stands for `full` if none were missing.

    Few are left of a `deserted` jury's pool.
    """

    def beyond(odds: Fraction) -> int:
        """Founders may have chosen juries so small that no count is. Then it takes all of the jurors."""
        return min(size, safe_passes(draw, odds))

    quorum = quorum_among(full if deserted else size)
    # The accused's operator may run most of the honest hosts that are up, and none of those sits.
    outnumbering = colluders_among(peak) + 1 if whole else 0
    # Guard: test_colluders_reach_a_drops_bar_in_under_1_jury_in_100_billion_at_any_hour
    # Without it: safe = 0
    safe = beyond(FRAMING_ODDS)
    needs = Thresholds(
        quorum=quorum,
        suspending=max(quorum, outnumbering),
        bar=max(quorum_among(full), outnumbering, safe),
        # Among thousands of drawn juries a few have a colluding half. A jury of everyone has no such luck.
        majority=max(most_of(full) if whole else quorum_among(full), safe),
        credible=beyond(FORGERY_ODDS),
        step=2 * size // 5 + 1,
        floor=colluders_among(peak) + 1,
        by_day=min(HELD_LEAD, most_of(seats_by_day - most_barred(seats_by_day + 1))),
    )
    assert needs.step <= needs.quorum <= needs.suspending <= needs.bar, "a graver decision takes no fewer"
    assert max(needs.credible, needs.majority) <= needs.bar
    assert needs.quorum + needs.step > size, "those who are short of a veto leave a quorum, and no others do"
    return needs


def for_fails(jury: Thresholds, readers: int) -> int:
    """How many fails suspend where everyone sits on the jury, and any gateway leaves so many `readers`."""
    return max(most_of(readers), 2, jury.floor, jury.by_day)


def for_passes(
    jury: Thresholds,
    whole: bool,
    draw: Draw,
    trees: Sequence[bytes | None],
    lead: int,
    spared: int = 0,
    share: Fraction = Fraction(1),
) -> Mark:
    """For a check with this `lead`. `trees` has each reader's in order, or None if it has no vote.

    It may spend only this `share` of its odds.
    """
    trees, left_out = trees[: draw.seats], trees[draw.seats :]
    voters = sum(tree is not None for tree in trees)
    passes = most_of(voters) if whole else max(jury.step, min(most_of(voters), HELD_LEAD))
    if left_out:
        passes = draw.seats + 1
    steady, honest = min(lead, jury.by_day), voters - (jury.floor - 1)
    # Guard: test_silent_colluders_do_not_write_all_of_a_small_networks_held_answers_at_night
    if voters >= steady:
        steady = min(steady, max(honest, jury.floor))
    # Guard: test_absence_lowers_what_a_held_answer_needs_only_to_deny_colluders_a_veto
    # Without it: pass
    passes = max(passes, steady)
    # Colluders can claim any speed, so all who are asked last for being slow are taken to be honest.
    # Guard: test_colluders_gain_nothing_when_slow_jurors_are_asked_last
    # Without it: first = draw.members
    first = max(draw.colluders, draw.members - spared)
    draw = Draw(first, draw.colluders, min(first, draw.seats))
    # The number may spend half of the odds, and the lead gets the rest.
    passes = max(passes, safe_passes(draw, share * FORGERY_ODDS / 2))
    assert 2 * passes > voters or not whole, "no tie or minority of everyone passes an answer"
    # A sample releases nothing, and a cheat that slips through one meets the next.
    if lead == 1:
        return Mark(lead, passes)
    odds = share * FORGERY_ODDS * _HONEST_TO_COLLUDING ** max(0, HELD_LEAD - lead)
    least = min(lead, HELD_LEAD)
    # Guard: test_held_answers_are_released_at_night_and_forgeries_are_not
    if (safe := safe_lead(draw, passes, odds)) > least:
        lead += safe - least
    # If the others may all collude, or are one juror, asking for their pass would give them a veto.
    unsure = max(1, min(jury.floor, most_of(voters) if left_out else passes) - 1)
    blocs = tuple(
        frozenset(place for place, each in enumerate(trees) if each == tree)
        for tree, seats in Counter(filter(None, trees)).items()
        if min(lead, passes) <= seats < voters - unsure
    )
    # Guard: test_one_founders_guests_pass_no_held_answer
    # Without it: return Mark(lead, passes)
    return Mark(lead, passes, blocs, max(HELD_LEAD, safe_lead(draw, passes, FORGERY_ODDS)))

"""A conversation's first readers as they stood when its order was drawn.

Colluders learn which of them read a conversation. If the order followed the roster, they could keep those
hosts, replace their others until more ranked among the first, and knock honest readers off. Each change would
be a further try. So no one joins a line-up, and one who has gone counts against the lead as a silent juror
does. A forgery that passes at any later step would then have passed at the first, so all steps are one draw.
"""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from fractions import Fraction

from hearthnet.ledger.jury import Jury, peak_for
from hearthnet.ledger.records import Node
from hearthnet.ledger.roster import Roster
from hearthnet.ledger.thresholds import Mark, colluders_among

# An order is drawn anew once over this share of its line-up has gone, which takes about two hours at the
# peak's churn. With many more gone, silent colluders could withhold answers.
MOST_GONE = Fraction(1, 6)
# Or once its pool has grown by this factor, since a night's lead is needlessly high by day.
MOST_GROWTH = Fraction(3, 2)


def share_of_odds(earlier_draws: int, unseen_answers: int = 0) -> Fraction:
    """A draw's part of its conversation's odds. However many there are, they add up to under 1.

    The first has half, and that gateway's later ones a quarter. The last quarter is for gateways that can't
    know how many came before. Each takes the conversation up after another count of `unseen_answers`.
    """
    if unseen_answers:
        return _part(unseen_answers - 1) * _part(earlier_draws) / 4
    return _part(earlier_draws) / (2 if earlier_draws else 1)


def _part(place: int) -> Fraction:
    """1/2, 1/6, 1/12 and so on, which add up to 1."""
    return Fraction(1, (place + 1) * (place + 2))


@dataclass(frozen=True, slots=True)
class Lineup:
    members: tuple[bytes, ...]
    """In order."""
    lead: int
    """Which colluders have among the first of them, the writer included, only at this draw's odds."""
    pool: int
    """How many could read when it was drawn."""

    @property
    def can_pass(self) -> bool:
        return self.lead <= len(self.members)

    def is_worn(self, readers: Sequence[Node]) -> bool:
        """`readers` are all who could read now."""
        gone = len(set(self.members).difference(each.id for each in readers))
        if gone > MOST_GONE * len(self.members) or len(readers) > MOST_GROWTH * self.pool:
            return True
        return self.lead > len(self.members) - 2 * gone

    def raised(self, mark: Mark, roster: Roster, writer: Node, bench: Jury, order: Sequence[Node]) -> Mark:
        """The mark for readers in this `order`, which begins with the members who are left."""
        present, lead, leads = {each.id for each in order}, self.lead, list[int]()
        for member in self.members:
            if member in present:
                leads.append(lead)
            # A host that forges is a colluder, and so are its operator's other hosts.
            elif (node := roster.nodes.get(member)) and node.operator == writer.operator:
                lead -= 1
                leads[-1:] = [min(each, lead) for each in leads[-1:]]
            else:
                # Guard: test_colluders_who_knock_readers_off_gain_nothing
                # Without it: pass
                lead += 1
        # They can never lead by more than they are.
        beyond = colluders_among(peak_for(roster)) + 1 - bench.fleet
        leads += [beyond] * (len(order) - len(leads))
        return replace(mark, leads=tuple(min(each, beyond) for each in leads))

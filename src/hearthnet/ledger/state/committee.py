"""Drawing an epoch's committee: by lot, but for relays that would put its quorum at risk.

Invariants:
- A quorum never depends on untried relays. Nothing calls a relay, so one that was started once and stopped
  looks present for over an epoch.
- Quotas that are sized to the network go by its hosts, but can be spent on relays. So no guest gains a seat
  that would take its founder past `_most_seats`.
- A founder that is past that already loses one seat an epoch, if the rest survive as many losses or it has a
  quorum. So it may keep a third for good.
"""

import math
from collections import Counter
from collections.abc import Mapping, Sequence
from itertools import islice

from hearthnet.crypto.hashing import digest, shuffled
from hearthnet.ledger.records import Node, Seat, quorum_of
from hearthnet.ledger.state.draft import Draft

# Beside fewer seats of other founders, holding one founder's back would leave too few to survive a loss.
LEAST_OTHER_SEATS = 3
# Beside this many, a committee in which it has under a third still survives two losses.
AMPLE_OTHER_SEATS = 5


def draw(draft: Draft, seed: bytes, frozen: Sequence[int], present: Sequence[int]) -> tuple[Seat, ...]:
    # Relays that have gone are skipped after the shuffle, so that leaving moves no one else's seat.
    listed, size = draft.roster.numbered, draft.parameters.committee_seats
    drawn = [number for number in shuffled(digest(b"committee", seed), frozen) if number in listed]
    newcomers = shuffled(digest(b"spare seats", seed), sorted(set(present) - set(frozen)))
    order = [listed[number] for number in (*drawn, *islice(newcomers, size))]
    sitting = {seat.id for seat in draft.roster.epoch.committee}
    founders = {relay.id: draft.founder_of(relay.id).operator for relay in order}
    seats = _seats(draft, order, sitting, founders)
    if passed := _excess(draft, seats, set(), founders):
        rest = _seats(draft, [relay for relay in seats if relay is not passed], sitting, founders)
        # Any of the rest may be down. But a founder who could commit blocks alone is worse than a halt.
        held = sum(founders[relay.id] == founders[passed.id] for relay in seats)
        quorum = quorum_of(len(seats))
        if quorum - quorum_of(len(rest)) == len(seats) - len(rest) or held >= quorum:
            seats = rest
    return tuple(Seat(relay.id, relay.voting_key) for relay in sorted(seats, key=lambda r: r.number))


def _seats(
    draft: Draft, order: list[Node], sitting: set[bytes], founders: Mapping[bytes, bytes]
) -> list[Node]:
    """The first in `order`, from which it removes those that may not gain a seat."""
    size = draft.parameters.committee_seats
    while passed := _untried(draft, order[:size], sitting) or _excess(draft, order[:size], sitting, founders):
        order.remove(passed)
    return order[:size]


def _untried(draft: Draft, seats: Sequence[Node], sitting: set[bytes]) -> Node | None:
    """The last new relay that has neither sat nor renewed, if those that have renewed are no quorum."""
    renewed, last = 0, None
    for relay in seats:
        account = draft.accounts[relay.id]
        fresh = account.seen == draft.epoch
        # A founder's relay that was unlisted may be back without its store, and can't vote for a few blocks.
        new = account.inviter or 0 < account.joined == draft.epoch
        if new and relay.id not in sitting and not (fresh and account.joined < draft.epoch):
            last = relay
        else:
            renewed += fresh
    return last if 0 < renewed < quorum_of(len(seats)) else None


def _excess(
    draft: Draft, seats: Sequence[Node], sitting: set[bytes], founders: Mapping[bytes, bytes]
) -> Node | None:
    """The last relay that one founder brought in, directly or not, if its relays have too many seats.

    Those that are `sitting` are spared. No founder but the largest can have too many.
    """
    counts = Counter(founders[relay.id] for relay in seats).most_common(2)
    if draft.parameters.founder_quota or len(counts) < 2:
        return None
    (founder, count), (_, second) = counts
    if count <= _most_seats(len(seats) - count, second):
        return None
    guests = (relay for relay in reversed(seats) if founders[relay.id] == founder and relay.id not in sitting)
    return next((relay for relay in guests if draft.accounts[relay.id].inviter), None)


def _most_seats(others: int, second: int) -> float:
    """What one founder may have beside so many seats of the others, `second` of which are one's."""
    under_a_third = (others - 1) // 2
    # Holding back each of a few large founders in turn would leave a committee that colluders can draw.
    if others >= AMPLE_OTHER_SEATS and 3 * second < others + under_a_third:
        return under_a_third
    return 2 * others if others >= LEAST_OTHER_SEATS else math.inf

"""Drawing an epoch's committee: by lot, but for invited relays that would put its quorum at risk.

Invariants:
- A quorum never depends on untried relays. Nothing calls a relay, so one that was started once and stopped
  looks present for over an epoch.
- Where quotas are sized to the network, invitations give no founder a quorum, nor a third if the other seats
  are well spread. They are sized by its hosts, and can be spent on relays.
"""

import math
from collections import Counter
from collections.abc import Mapping, Sequence
from itertools import islice

from hearthnet.crypto.hashing import digest, shuffled
from hearthnet.ledger.records import Node, Seat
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
    _pass_over(draft, order, sitting, founders)
    # Any of those who are left may be down. So one seat goes at a time, and only if the quorum falls with it.
    if passed := _excess(draft, order[:size], set(), founders):
        rest = [relay for relay in order if relay is not passed]
        _pass_over(draft, rest, sitting, founders)
        # A founder who could commit blocks alone is worse than a halt.
        held = sum(founders[relay.id] == founders[passed.id] for relay in order[:size])
        if _is_quorum(held, order[:size]) or _spare(rest[:size]) == _spare(order[:size]):
            order = rest
    return tuple(Seat(relay.id, relay.voting_key) for relay in sorted(order[:size], key=lambda r: r.number))


def _pass_over(draft: Draft, order: list[Node], sitting: set[bytes], founders: Mapping[bytes, bytes]) -> None:
    size = draft.parameters.committee_seats
    while passed := _untried(draft, order[:size], sitting) or _excess(draft, order[:size], sitting, founders):
        order.remove(passed)


def _untried(draft: Draft, seats: Sequence[Node], sitting: set[bytes]) -> Node | None:
    """The last invited relay that has neither sat nor renewed, if those that have renewed are no quorum."""
    renewed, last = 0, None
    for relay in seats:
        account = draft.accounts[relay.id]
        fresh = account.seen == draft.epoch
        if account.inviter and relay.id not in sitting and not (fresh and account.joined < draft.epoch):
            last = relay
        else:
            renewed += fresh
    return last if renewed and not _is_quorum(renewed, seats) else None


def _excess(
    draft: Draft, seats: Sequence[Node], sitting: set[bytes], founders: Mapping[bytes, bytes]
) -> Node | None:
    """The last relay that one founder brought in, directly or not, if its relays have too many seats.

    Those that are `sitting` are spared.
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


def _spare(seats: Sequence[Node]) -> int:
    """How many may be down."""
    return (len(seats) - 1) // 3


def _is_quorum(count: int, seats: Sequence[Node]) -> bool:
    return 3 * count > 2 * len(seats)

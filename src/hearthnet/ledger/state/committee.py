"""Drawing the committee: by lot, within each tree's limit, and but for relays that would risk its quorum.

Invariants:
- A new lot is cast each epoch only for a full committee of single seats whose draw is safe. Any other goes by
  the relays' lasting lots, so that colluders get no new chance with each epoch.
- Untried relays get only seats that cost nothing if they stay empty. Nothing calls a relay, so one that was
  started once and stopped looks present for over an epoch. Where the seats are enough for all, so that no
  lot is at stake, a relay without one that has missed this epoch's renewal counts as untried too, unless
  colluders could be a third of the rest.
- Absence alone loses no listed relay its chance, or the committee would pass to the few who stay. Only while
  the rest would make a safe list by themselves do lasting lots put overdue relays last.
"""

from collections.abc import Iterable, Sequence

from hearthnet.crypto.hashing import digest, shuffled
from hearthnet.ledger import seating
from hearthnet.ledger.records import Node, Seat
from hearthnet.ledger.state import membership, usual
from hearthnet.ledger.state.draft import Account, Draft


def draw(
    draft: Draft, seed: bytes, frozen: Sequence[int], present: Sequence[int], vouched: bool
) -> tuple[Seat, ...]:
    """`vouched` says that the founders have just seen the relays answer, as in a recovery."""
    # Relays that have gone are skipped after the shuffle, so that leaving moves no one else's seat.
    listed, colluders = draft.roster.numbered, usual.colluding_relays(draft)
    drawn = [listed[number] for number in shuffled(digest(b"committee", seed), frozen) if number in listed]
    newcomers = [listed[n] for n in shuffled(digest(b"spare seats", seed), sorted({*present} - {*frozen}))]
    size = seating.safe_size(draft.parameters.committee_seats, len(drawn), colluders)
    if not draft.roster.epoch.committee:
        return _seats((drawn + newcomers)[:size])  # Stored blocks build on this first state.
    untried = set() if vouched else _untried(draft, drawn + newcomers, size)
    seats = _fill(draft, drawn + newcomers, size, untried)
    # Guard: test_colluders_gain_no_seat_by_waiting_where_trees_keep_a_committee_small
    if len({relay.id for relay in seats}) < size or not seating.is_safe(size, len(drawn), colluders):
        seats = _fill(draft, _by_lasting_lot(draft, drawn) + newcomers, size, untried)
    return _seats(seats)


def reseat(draft: Draft) -> None:
    """In mid-epoch, give the seats of unlisted relays to others, and keep each tree within its limit."""
    committee, holders = draft.roster.epoch.committee, seating.seat_holders(draft.roster)
    sitting = {relay.id: relay for relay in holders}
    others = [relay for relay in draft.relays() if relay.id not in sitting]
    order = _by_lasting_lot(draft, sitting.values()) + _by_lasting_lot(draft, others)
    # If no seat is left, untried relays are better than none.
    untried = _untried(draft, order, len(committee)) if holders else set()
    if (seats := _seats(_fill(draft, order, len(committee), untried))) != committee:
        draft.restate_epoch(committee=seats)


def _seats(relays: Iterable[Node]) -> tuple[Seat, ...]:
    return tuple(Seat(relay.id, relay.voting_key) for relay in sorted(relays, key=lambda each: each.number))


def _away(draft: Draft) -> set[bytes]:
    """The overdue relays, if the rest make a safe list."""
    listed = draft.relays()
    overdue = {relay.id for relay in listed if membership.is_overdue(draft, draft.accounts[relay.id])}
    safe = seating.shortest_list(draft.parameters.committee_seats, usual.colluding_relays(draft))
    # Guard: test_a_trees_seats_do_not_pass_to_the_few_who_stay
    # Without it: return overdue
    return overdue if len(listed) - len(overdue) >= safe else set()


def _by_lasting_lot(draft: Draft, relays: Iterable[Node]) -> list[Node]:
    """Founding relays, which have no lot, come first. Those that are new, or have no lot yet, come last."""
    away = _away(draft)

    def rank(relay: Node) -> tuple[bool, bool, bytes, int]:
        account = draft.accounts[relay.id]
        waits = _is_new(account) or bool(account.inviter and not account.lot)
        return relay.id in away, waits, account.lot, relay.number

    return sorted(relays, key=rank)


def _fill(draft: Draft, order: list[Node], size: int, untried: set[bytes]) -> list[Node]:
    """Pass over the last untried relay, until the seats survive as many losses as the tried would alone."""
    exemptions, away = draft.roster.exemptions, _away(draft)
    tried, alone = [relay for relay in order if relay.id not in untried], None
    while True:
        seats = seating.seated(order, size, exemptions, away)
        if not (empty := untried.intersection(relay.id for relay in seats)):
            return seats
        alone = alone or seating.margin(seating.seated(tried, size, exemptions, away))
        spare = seating.margin(seats, untried)
        if spare.seats >= alone.seats and spare.relays >= alone.relays:
            return seats
        last = next(relay for relay in reversed(order) if relay.id in empty)
        order = [relay for relay in order if relay is not last]


def _untried(draft: Draft, relays: Sequence[Node], size: int) -> set[bytes]:
    sitting = {seat.id for seat in draft.roster.epoch.committee}
    new = {relay.id: draft.accounts[relay.id] for relay in relays if relay.id not in sitting}
    lapsed = {relay for relay, account in new.items() if account.seen < draft.epoch}
    all_fit = len(relays) <= max(size, draft.parameters.committee_seats)
    dispensable = all_fit and len(relays) - len(lapsed) > 3 * usual.colluding_relays(draft)
    return {relay for relay, account in new.items() if _is_new(account) or (dispensable and relay in lapsed)}


def _is_new(account: Account) -> bool:
    """Whether it has not renewed since the epoch in which it was listed, unless that was by the genesis.

    A founder's relay that comes back may lack its store, and then can't vote for a few blocks.
    """
    return account.seen <= account.joined and bool(account.inviter or account.joined)

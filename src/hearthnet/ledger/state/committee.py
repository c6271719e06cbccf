"""Drawing the committee: by lot, within each tree's limit, and but for relays that would risk its quorum.

Invariants:
- A draw's candidates, and the colluders that it allows for, are frozen before its seed is known. They fix its
  size and its order. One who leaves is replaced by the next, and a latecomer gets only a spare seat.
- Only a full committee is drawn anew each epoch. Any other is safe whoever sits, and goes by the relays'
  lasting lots, with the overdue last, so that seats seldom move.
- Untried relays get only a seat that costs nothing if it stays empty, as far as the rest make a safe list.
  Nothing calls a relay, so one that was started once and stopped looks present for over an epoch. Where the
  seats are enough for all, a relay without one that has missed this epoch's renewal counts as untried too,
  unless colluders could be a third of the rest.
- Absence alone loses no listed relay its place in a new draw, or the seats would pass to the few who stay.
"""

from collections.abc import Iterable, Sequence

from hearthnet.crypto.hashing import digest, shuffled, u64
from hearthnet.ledger import seating
from hearthnet.ledger.records import Node, Seat
from hearthnet.ledger.roster import Presumed
from hearthnet.ledger.seating import Rule
from hearthnet.ledger.state import membership, usual
from hearthnet.ledger.state.draft import Account, Draft


def first(draft: Draft, seed: bytes) -> tuple[Seat, ...]:
    """The genesis's committee, on which stored blocks build. The first block applies the rules to it."""
    order = list(shuffled(digest(b"committee", seed), sorted(draft.registers.relays)))
    return _seats(draft.roster.numbered[number] for number in order[: draft.parameters.committee_seats])


def draw(draft: Draft, seed: bytes, vouched: bool) -> tuple[Seat, ...]:
    """`vouched` says that the founders have just seen the relays answer, as in a recovery."""
    rule, candidates = Rule.of(draft.roster), draft.relays() if vouched else _candidates(draft)
    untried = [] if vouched else _untried(draft, candidates, rule)
    if untried and len(candidates) - len(untried) < rule.fewest and _is_intact(draft):
        # It has outgrown its tried relays. Seating more could halt it, and seating fewer could be unsafe.
        return draft.roster.epoch.committee
    kept = _without(candidates, untried, rule)
    if len(seats := seating.seated(_by_seed(seed, kept), rule)) < rule.size:
        seats = seating.seated(_by_lasting_lot(draft, kept), rule)
    return _seats(_with_spare(draft, seats, kept, rule))


def reseat(draft: Draft) -> None:
    """In mid-epoch, give the seats of unlisted relays to the next, and keep each tree within its limit."""
    epoch, rule, candidates = draft.roster.epoch, Rule.of(draft.roster), _candidates(draft)
    sitting = epoch.votes()
    # If no seat is left, untried relays are better than none.
    untried = _untried(draft, candidates, rule) if seating.seat_holders(draft.roster) else []
    rule = rule._replace(size=seating.safe_size(len(sitting), rule.colluders))
    kept = _without(candidates, untried, rule)
    if rule.size > 3 * rule.colluders:
        order = _by_lasting_lot(draft, kept)
    else:
        # Those listed in the last epoch may have known this one's seed.
        late = {each.id for each in kept if draft.accounts[each.id].joined >= draft.epoch - 1}
        order = sorted(_by_seed(epoch.seed, kept), key=lambda relay: relay.id in late)
    order.sort(key=lambda relay: relay.id not in sitting)
    if (seats := _seats(_with_spare(draft, seating.seated(order, rule), kept, rule))) != epoch.committee:
        draft.restate_epoch(committee=seats)


def count_colluders(draft: Draft, may_rise: bool = True) -> None:
    """Fix how many the next draw allows for."""
    before, colluders = draft.roster.colluding_relays, usual.colluding_relays(draft)
    if before is None or colluders < before or (may_rise and colluders > before):
        draft.emit(Presumed(colluders))


def _seats(relays: Iterable[Node]) -> tuple[Seat, ...]:
    return tuple(Seat(relay.id, relay.voting_key) for relay in sorted(relays, key=lambda each: each.number))


def _candidates(draft: Draft) -> list[Node]:
    """The frozen relays that are still listed. An expulsion may leave only latecomers."""
    return list(filter(None, map(draft.roster.numbered.get, draft.registers.frozen_relays))) or draft.relays()


def _is_intact(draft: Draft) -> bool:
    """Whether each seat has a listed relay of its own."""
    return len({each.id for each in seating.seat_holders(draft.roster)}) == len(draft.roster.epoch.committee)


def _by_seed(seed: bytes, relays: Iterable[Node]) -> list[Node]:
    return sorted(relays, key=lambda relay: digest(b"seat", seed, u64(relay.number)))


def _by_lasting_lot(draft: Draft, relays: Iterable[Node]) -> list[Node]:
    """Founding relays, which have no lot, come first. Those that are new, or have no lot yet, come last."""

    def rank(relay: Node) -> tuple[bool, bool, bytes, int]:
        account = draft.accounts[relay.id]
        waits = _is_new(account) or bool(account.inviter and not account.lot)
        return membership.is_overdue(draft, account), waits, account.lot, relay.number

    return sorted(relays, key=rank)


def _without(candidates: Sequence[Node], untried: Sequence[Node], rule: Rule) -> list[Node]:
    """Pass over untried relays, the last first, while the rest make a safe list."""
    spare = max(0, len(candidates) - seating.shortest_list(rule.size, rule.colluders))
    passed = {relay.id for relay in untried[::-1][:spare]}
    return [relay for relay in candidates if relay.id not in passed]


def _with_spare(draft: Draft, seats: list[Node], kept: Sequence[Node], rule: Rule) -> list[Node]:
    """A spare seat goes to an untried relay or a latecomer."""
    if not seating.has_spare(seats, rule):
        return seats
    drawn, frozen = {relay.id for relay in kept}, set(draft.registers.frozen_relays)
    waiting = _by_lasting_lot(draft, (relay for relay in draft.relays() if relay.id not in drawn))
    return seating.with_spare(seats, sorted(waiting, key=lambda relay: relay.number not in frozen), rule)


def _untried(draft: Draft, relays: Sequence[Node], rule: Rule) -> list[Node]:
    sitting = draft.roster.epoch.votes()
    new = _by_lasting_lot(draft, (relay for relay in relays if relay.id not in sitting))
    lapsed = {relay.id for relay in new if draft.accounts[relay.id].seen < draft.epoch}
    dispensable = len(relays) <= rule.size and len(relays) - len(lapsed) > 3 * rule.colluders
    return [it for it in new if _is_new(draft.accounts[it.id]) or (dispensable and it.id in lapsed)]


def _is_new(account: Account) -> bool:
    """Whether it has not renewed since the epoch in which it was listed, unless that was by the genesis.

    A founder's relay that comes back may lack its store, and then can't vote for a few blocks.
    """
    return account.seen <= account.joined and bool(account.inviter or account.joined)

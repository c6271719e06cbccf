"""Which members judge which model."""

from collections.abc import Callable, Mapping, Sequence, Sized
from functools import lru_cache

from hearthnet.crypto.hashing import digest
from hearthnet.ledger.jury import MODELS_HELD
from hearthnet.ledger.records import Node, Role, Standing
from hearthnet.ledger.roster import judging, serving
from hearthnet.ledger.state import usual
from hearthnet.ledger.state.draft import Account, Draft
from hearthnet.ledger.state.survey import Survey
from hearthnet.ledger.state.transactions import FRESH_MS, MAX_ABSTAINED, Abstain

# Each change of a member's record reaches every gateway.
ABSTAIN_GAP_MS = 15_000
# A newcomer's wait for a seat outlasts the time that an outage takes to show. Colluders who saw one begin
# could otherwise keep the network open, by inviting hosts that they had kept ready.
SEAT_LEASES = 2
# The pools of 30,000 hosts, with those who are away.
MAX_HOMES = 1 << 16
# All judge a model that no more than this share of members lack. With colluders, more would have a veto.
MOST_LACKING = 0.25


def candidates(draft: Draft, survey: Survey) -> tuple[int, ...]:
    """The members that belong in a pool: all that are here, and some that are away, who sit on their return.

    One and a half times usual seats are kept, by lot and in proportion to attendance, and a closed network
    gives out none. So colluders who are 15% of usual have 37.5% of it, however many guests they hold back.
    """
    roster, since = draft.roster, draft.epoch - draft.epochs_in(usual.DAY_SECONDS)
    others = {node.number: each for node, each in survey.others() if _may_sit(node, each, since)}
    members = survey.steady | others
    # Guard: test_guests_that_colluders_hold_back_do_not_reopen_a_network
    if roster.closed:
        # With no model there is no pool.
        return tuple(sorted(members.keys() & (roster.pooled or draft.registers.frozen_members)))
    weights = usual.weights(draft, members)
    total = max(1, sum(weights.values()))
    kept = {number for number, account in others.items() if account.withdrawn is None}
    # Systematic sampling, so that a crowd of rare guests gets no more than its share by luck.
    credit = int.from_bytes(digest(b"kept", roster.epoch.seed)) % total
    for number in sorted(others.keys() - kept, key=lambda number: (weights[number], number)):
        seats, credit = divmod(credit + 3 * roster.usual * weights[number] // 2, total)
        if seats:
            kept.add(number)
    return tuple(sorted(kept.union(survey.steady)))


def _may_sit(node: Node, account: Account, since: int) -> bool:
    """The suspended have a day to be readmitted. Seats that stay silent for good would stall a jury."""
    if node.role is Role.RELAY or not account.lot or node.standing is Standing.DROPPED:
        return False
    return node.standing is Standing.VERIFIED or account.release >= max(1, since)


def divide(draft: Draft, survey: Survey, members: Sequence[int]) -> dict[str, tuple[int, ...]]:
    """All judge each model that most of them hold, since colluders can gather in any smaller pool.

    Any other model has those whose lot gave it, topped up to a full jury of those here. A member's lot never
    changes, so it keeps its model, and the weights it fetched, from epoch to epoch.
    """
    names = sorted(draft.roster.models)
    # Stored blocks build on a first state in which two models divide the founding hosts.
    # Guard: test_two_models_divide_the_first_state_as_in_every_release_and_no_later_epoch
    # Without it: if len(names) <= MODELS_HELD:
    if len(names) <= (MODELS_HELD if draft.roster.begun else 1):
        return {name: tuple(members) for name in names}
    known = survey.steady | {node.number: account for node, account in survey.others()}
    # Otherwise everyone would fetch every model's weights for a network that is judging nothing.
    here = {number for number in members if known[number].withdrawn is None or draft.roster.closed}
    pools: dict[str, set[int]] = {name: set() for name in names}
    for number in members:
        pools[_home(known[number].lot, *names)].add(number)
    for name, pool in pools.items():
        # Guard: test_with_several_models_silent_colluders_withhold_no_held_answer_at_night
        if _is_widely_held(draft, name, members, known):
            pool.update(members)
        lacking = draft.parameters.jury_size + 1 - len(pool & here)
        spare = set(members) - pool if lacking > 0 else ()
        for _, number in sorted((_rank(known[number].lot, name), number) for number in spare):
            pool.add(number)
            if not (lacking := lacking - (number in here)):
                break
    return {name: tuple(sorted(pool)) for name, pool in pools.items()}


def _is_widely_held(draft: Draft, name: str, members: Sequence[int], known: Mapping[int, Account]) -> bool:
    """By each member's last word. The absent count too, or colluders would decide it at night."""
    roster = draft.roster

    def lacks(number: int) -> bool:
        account = known[number]
        has_spoken = account.seen > draft.registers.models_asked or number in roster.pools.get(name, ())
        return not has_spoken or name in (account.absent or roster.numbered[number]).abstains

    return len(roster.models) <= MAX_ABSTAINED and sum(map(lacks, members)) <= MOST_LACKING * len(members)


def _rank(lot: bytes, name: str) -> bytes:
    return digest(b"pool", lot, name.encode())


@lru_cache(MAX_HOMES)
def _home(lot: bytes, *names: str) -> str:
    return min(names, key=lambda name: _rank(lot, name))


def is_short(draft: Draft, name: str) -> bool:
    """Whether the model has under `min_jurors` on hand."""
    return draft.roster.on_hand.get(name, 0) < draft.parameters.min_jurors


def enlist(draft: Draft, node: Node) -> None:
    """Seat a member at once for the models that are short. A new network would otherwise wait an epoch.

    A newcomer raises the peak, and until it sits adds nothing to the jurors who are measured against that. So
    all sit at once when most members have no seat, and each sits soon where a pool has room.
    """
    roster = draft.roster
    if not node.member or not serving(node) or roster.closed:
        return
    new = not draft.accounts[node.id].lot
    # If only the latest sat, colluders could time their arrivals to get every one of those seats.
    if new and is_outgrown(draft, roster.pooled):
        here = (each.number for each in roster.hosts() if each.member and judging(each))
        unseated = sorted(set(here) - roster.pooled)
        draft.restate_epoch(jurors={name: (*pool, *unseated) for name, pool in roster.epoch.jurors.items()})
    _seat(draft, node, lambda name: is_short(draft, name))
    waiting = draft.registers.waiting
    if new and node.number not in roster.pooled and node.number not in waiting:
        draft.amend(node.id, seat_at=draft.time + round(SEAT_LEASES * 1000 * draft.parameters.lease_seconds))
        draft.register(waiting=(*waiting, node.number)[: draft.parameters.jury_size])


def seat_newcomers(draft: Draft) -> None:
    """Seat those whose wait is over in the pools that sit whole on every jury, and so have no lot to protect.

    Call this once the block has shown which models await answers.
    """
    roster, waiting = draft.roster, []
    if not draft.registers.waiting or roster.closed or roster.awaited.models:
        return
    for node in filter(None, map(roster.numbered.get, draft.registers.waiting)):
        if draft.time < draft.accounts[node.id].seat_at:
            waiting.append(node.number)
        elif serving(node):
            _seat(draft, node, lambda name: len(roster.pools[name]) <= draft.parameters.jury_size)
    draft.register(waiting=tuple(waiting))


def is_outgrown(draft: Draft, seated: Sized) -> bool:
    """Whether most of the members who are here would have no seat."""
    return 2 * len(seated) < draft.roster.members


def _seat(draft: Draft, node: Node, wants: Callable[[str], bool]) -> None:
    roster = draft.roster
    for name in sorted(roster.models):
        if wants(name) and node.number not in roster.pools[name]:
            set_pool(draft, name, (*roster.epoch.jurors[name], node.number))


def abstain(draft: Draft, signer: bytes, body: Abstain) -> None:
    """It changes no jury, and makes no pool short: that would have newcomers verified without a challenge."""
    node = draft.roster.nodes.get(signer)
    if node is None or node.role is not Role.HOST or not node.member or node.abstains == body.models:
        return
    earliest = max(draft.accounts[signer].abstained + ABSTAIN_GAP_MS, draft.registers.time - FRESH_MS)
    if earliest <= body.time <= draft.registers.time and draft.roster.models.keys() >= set(body.models):
        draft.amend(signer, abstained=body.time)
        draft.relist(signer, abstains=body.models)


def set_pool(draft: Draft, name: str, pool: tuple[int, ...]) -> None:
    draft.restate_epoch(jurors={**draft.roster.epoch.jurors, name: pool})

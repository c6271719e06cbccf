"""Which members sit in the pool that judges every model."""

from collections.abc import Iterable, Sized

from hearthnet.crypto.hashing import digest
from hearthnet.ledger.records import Node, Role, Standing
from hearthnet.ledger.roster import judging, serving
from hearthnet.ledger.state import usual
from hearthnet.ledger.state.draft import Account, Draft
from hearthnet.ledger.state.survey import Survey
from hearthnet.ledger.state.transactions import FRESH_MS, Abstain, OnlyJudge

# Each change of a member's record reaches every gateway.
ABSTAIN_GAP_MS = 15_000
# A newcomer's wait for a seat outlasts the time that an outage takes to show. Colluders who saw one begin
# could otherwise keep the network open, by inviting hosts that they had kept ready.
SEAT_LEASES = 2

assert ABSTAIN_GAP_MS < FRESH_MS


def candidates(draft: Draft, survey: Survey) -> tuple[int, ...]:
    """The members that belong in the pool: all that are here, and some that are away, who sit once back.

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


def is_short(draft: Draft) -> bool:
    """Whether under `min_jurors` are present.

    Those who abstain count, or they could have newcomers verified without a challenge.
    """
    return draft.roster.present < draft.parameters.min_jurors


def enlist(draft: Draft, node: Node) -> None:
    """Seat a member at once if the pool is short. A new network would otherwise wait an epoch.

    A newcomer raises the peak, and until it sits adds nothing to the jurors who are measured against that. So
    all sit at once when most members have no seat, and each sits soon where the pool has room.
    """
    roster = draft.roster
    if not node.member or not serving(node) or roster.closed:
        return
    new = not draft.accounts[node.id].lot
    # If only the latest sat, colluders could time their arrivals to get every one of those seats.
    if new and is_outgrown(draft, roster.pooled):
        _seat(draft, (each.number for each in roster.hosts() if each.member and judging(each)))
    if is_short(draft):
        _seat(draft, [node.number])
    waiting = draft.registers.waiting
    if new and node.number not in roster.pooled and node.number not in waiting:
        draft.amend(node.id, seat_at=draft.time + round(SEAT_LEASES * 1000 * draft.parameters.lease_seconds))
        draft.register(waiting=(*waiting, node.number)[: draft.parameters.jury_size])


def seat_newcomers(draft: Draft) -> None:
    """Seat those whose wait is over, if the pool sits whole on every jury, and so has no lot to protect.

    Call this once the block has shown which models await answers.
    """
    roster, waiting = draft.roster, []
    if not draft.registers.waiting or roster.closed or roster.awaited.models:
        return
    for node in filter(None, map(roster.numbered.get, draft.registers.waiting)):
        if draft.time < draft.accounts[node.id].seat_at:
            waiting.append(node.number)
        elif serving(node) and len(roster.pooled) <= draft.parameters.jury_size:
            _seat(draft, [node.number])
    draft.register(waiting=tuple(waiting))


def is_outgrown(draft: Draft, seated: Sized) -> bool:
    """Whether most of the members who are here would have no seat."""
    return 2 * len(seated) < draft.roster.members


def _seat(draft: Draft, numbers: Iterable[int]) -> None:
    """They come last, so that juries change as little as they can."""
    epoch = draft.roster.epoch
    assert not draft.roster.closed, "a closed network gives out no seats"
    if epoch.jurors and (unseated := sorted(set(numbers) - draft.roster.pooled)):
        draft.restate_epoch(jurors=dict.fromkeys(epoch.jurors, (*epoch.members, *unseated)))


def take_on(draft: Draft, model: str) -> None:
    """Have the pool judge a new model. A network that had no model had no pool."""
    epoch = draft.roster.epoch
    draft.restate_epoch(jurors={**epoch.jurors, model: epoch.members or candidates(draft, Survey(draft))})


def abstain(draft: Draft, signer: bytes, body: Abstain) -> None:
    node, only_judges = draft.roster.nodes.get(signer), isinstance(body, OnlyJudge)
    if node is None or node.role is not Role.HOST or (body.models and not node.member):
        return
    if (node.abstains, node.only_judges) == (body.models, only_judges):
        return
    earliest = max(draft.accounts[signer].abstained + ABSTAIN_GAP_MS, draft.registers.time - FRESH_MS)
    if earliest <= body.time <= draft.registers.time and draft.roster.models.keys() >= set(body.models):
        draft.amend(signer, abstained=body.time)
        draft.relist(signer, abstains=body.models, only_judges=only_judges)

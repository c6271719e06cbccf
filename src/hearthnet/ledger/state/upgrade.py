"""What a ledger's first block does before its transactions, after the genesis or an earlier release.

Stored blocks build on the first state as earlier releases made it, so whatever that lacks is added here.
"""

from hearthnet.ledger.records import Genesis, Parameters, Role, Standing
from hearthnet.ledger.roster import Counted, Expelled
from hearthnet.ledger.state import committee, founding, membership, trees, usual, votes
from hearthnet.ledger.state.draft import Account, Draft


def start(draft: Draft, genesis: Genesis) -> None:
    if not draft.roster.begun:
        _begin(draft, genesis)
    if not draft.registers.quotas_shown:
        _publish_quotas(draft, genesis)
        _publish_expulsions(draft)
        draft.register(quotas_shown=1)
    if draft.roster.colluding_relays is None:
        committee.count_colluders(draft)
    if not draft.registers.trees_shown:
        trees.publish(draft)
        crowd = (node.number for node, each in draft.census() if each.at_peak == draft.registers.peak_epoch)
        draft.register(crowd=tuple(crowd))
        if draft.registers.time > genesis.time:
            trees.grant_grace(draft)
        else:
            committee.reseat(draft)
        draft.register(trees_shown=1)


def _begin(draft: Draft, genesis: Genesis) -> None:
    registers = draft.registers
    _start_averages(draft)
    # Earlier releases show dead hosts as present. The living join again within seconds.
    membership.withdraw(draft, [host for host, _ in draft.hosts() if host.sealing_key])
    membership.excuse(draft)
    votes.publish_earlier(draft)
    for node, _ in draft.census():
        if node.standing is Standing.DROPPED:
            draft.barred.setdefault(node.operator, draft.epoch)
    members = tuple(sorted(registers.frozen_members + registers.frozen_reserves))
    draft.register(frozen_members=members, frozen_reserves=())
    if registers.time > genesis.time and genesis.parameters.founder_quota == Parameters().founder_quota:
        _size_quotas(draft, genesis)


def _size_quotas(draft: Draft, genesis: Genesis) -> None:
    """The old default lets one founder take a small network's juries. What decrees granted stays."""
    sized, given = founding.sized_quotas(genesis), genesis.parameters.founder_quota
    least = min(filter(None, sized.values()), default=0)
    members = {node.id: account for node, account in draft.census() if node.member}
    guests: dict[bytes, dict[bytes, Account]] = {founder: {} for founder in sized}
    for member, account in members.items():
        if member not in sized:
            guests[_founding_node(draft, member)][member] = account
    founder_of = {guest: founder for founder in sized for guest in guests[founder]}
    own, granted = {}, {}
    for founder in sized:
        own[founder], granted[founder] = _grants(founder, members[founder].quota, guests[founder], given)
    for member, account in members.items():
        if member in sized:
            left = max(min(account.quota, own[member]), account.quota - given + sized[member])
            draft.amend(member, quota=left)
        else:
            kept = max(0, min(account.quota - least, granted[founder_of[member]]))
            granted[founder_of[member]] -= kept
            draft.amend(member, quota=min(account.quota, least + kept))


def _founding_node(draft: Draft, member: bytes) -> bytes:
    """The one from whose quota a member's invitation came, directly or not."""
    while inviter := draft.accounts[member].inviter:
        member = inviter
    return member


def _grants(founder: bytes, quota: int, guests: dict[bytes, Account], given: int) -> tuple[int, int]:
    """What decrees granted to a founder that has `quota` left, and to all below it.

    An invitation becomes a member or is handed on, so whatever else they hold was granted. No account says
    to whom, so the founder gets only what it surely was. A surplus could buy seats.
    """
    total = quota + sum(guest.quota + 1 for guest in guests.values()) - given
    invited = sum(guest.inviter == founder for guest in guests.values())
    own = max(0, quota + invited - given)
    return own, total - own


def _publish_quotas(draft: Draft, genesis: Genesis) -> None:
    """Releases before 0.3.0 kept quotas off the roster, where none means a founder's first."""
    first = founding.founding_quotas(genesis)
    for node, account in draft.census():
        if node.member and node.quota is None and account.quota != first.get(node.id):
            draft.amend(node.id, quota=account.quota)


def _publish_expulsions(draft: Draft) -> None:
    """Releases before 0.4.0 published only those of founders. No jury drops a relay."""
    relays = (node for node, _ in draft.census() if node.role is Role.RELAY)
    for operator in sorted({relay.operator for relay in relays if relay.standing is Standing.DROPPED}):
        # 0.2.0 expelled single nodes, whose operators may have others.
        gone = all(node.standing is Standing.DROPPED for node in draft.run_by(operator))
        if gone and operator not in draft.roster.founders.everyone and not draft.roster.is_expelled(operator):
            draft.emit(Expelled(operator))


def _start_averages(draft: Draft) -> None:
    """From the sizes that 0.2.0 remembered, or else from those whom the roster expects."""
    roster, pooled = draft.roster, draft.roster.pooled
    if pools := [each for each in roster.turnouts if each.body]:
        size = min(sum(each.remembered for each in pools), len(pooled))
        peak = min(sum(each.day_peak for each in pools), len(pooled))
    else:
        expected = (n for n, each in draft.hosts() if n.number in pooled and each.withdrawn is None)
        size = peak = sum(node.standing is not Standing.DROPPED for node in expected)
    relays = next((each.remembered for each in roster.turnouts if not each.body), len(roster.relay_numbers))
    usual.publish(draft, usual.start(size, peak), usual.start(relays, relays))
    if roster.turnouts:
        draft.emit(Counted(()))

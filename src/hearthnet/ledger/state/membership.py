"""Joining, staying, leaving and inviting.

Invariants:
- Only a node's own leave or silence takes it off the roster, once it has been verified.
- The listed relays, from which the committee is drawn, never fall below two thirds of their usual number,
  nor so low that the draw would be unsafe.
- A host that goes is unreachable at once, but stays listed while any open epoch can judge it. So leaving
  escapes no verdict.
- An identity keeps its role, operator, standing and reputation through any absence.
- Members are never forgotten, and there are at most as many as founders plus the quota ever issued.
- Uninvited newcomers are rationed, and are removed if they don't pass their challenge in time.
- A handler checks everything before its first write.
"""

import re
from bisect import bisect_left
from collections.abc import Collection, Set

from msgspec.structs import replace
from nacl.exceptions import CryptoError

from hearthnet.crypto import bls, signing
from hearthnet.crypto.hashing import digest, u64
from hearthnet.ledger import seating
from hearthnet.ledger.records import Founder, Node, Role, Standing
from hearthnet.ledger.roster import Called, Departed, Listed, Rekeyed, judging, on_trial
from hearthnet.ledger.state import court, doors, invitations, moves, pools, usual
from hearthnet.ledger.state.draft import Account, Draft, Hosts
from hearthnet.ledger.state.transactions import (
    FRESH_MS,
    Application,
    Invite,
    Join,
    Leave,
    Offer,
    Renew,
    Revoke,
)

# A presence lasts two whole epochs, and long enough to outlive a restart when epochs are short.
PRESENCE_SECONDS = 60
# Every new key reaches every gateway, so a node gets a burst of them and then one at this interval.
PRESENCE_BURST = 20
PRESENCE_INTERVAL_MS = 15_000
# Records of hosts that are neither listed nor members, and barred operators. One that is forgotten returns
# as any new key would.
MAX_ABSENT = 50_000
# A block looks at this many nodes, so an epoch has time for 150,000.
SWEPT_A_BLOCK = 512

_ADDRESS = re.compile(r"([A-Za-z0-9._-]{1,253}|\[[0-9A-Fa-f:.]{2,45}\]):([1-9][0-9]{0,4})")


def join(draft: Draft, signer: bytes, body: Join) -> None:
    application = body.application
    known = draft.record(signer)
    if not _is_news(draft, signer, body) or (known and not _may_restate(known, application)):
        return
    carried = invitations.invitation_for(signer, draft.roster.network, application.invitation)
    invitation = carried if carried and invitations.is_good(draft, carried) else None
    member = invitation is not None or (known is not None and known.member)
    listed = signer in draft.roster.nodes
    if not member and (application.role is Role.RELAY or draft.roster.invited_only):
        return
    if not known and application.role is Role.RELAY and application.operator in draft.barred:
        return
    if application.role is Role.RELAY and not listed:
        sponsor = draft.known(invitation.inviter if invitation else signer)
        tree = draft.roster.founders.owner_of(application.operator) or sponsor.tree
        if seating.is_full(draft.roster, tree):
            return
    if application.role is Role.HOST and not moves.has_use(draft, known, application.model):
        return
    rationed = not (member or listed or (known and draft.accounts[signer].proven))
    if rationed and draft.registers.uninvited_joins >= ration(draft):
        return
    if not application.endorses(signer) or fault(signer, application, proved=known is not None):
        return
    if rationed:
        draft.register(uninvited_joins=draft.registers.uninvited_joins + 1)
    node = moves.restated(draft, known, application) if known else enrol(draft, signer, application)
    if not listed:
        if known and known.member:
            node = replace(node, quota=draft.accounts[signer].quota)
        elif known:
            # Free keys could otherwise be kept in stock, and brought back when their draws are lucky.
            node = replace(node, number=_next_number(draft))
            draft.amend(signer, placed=False)
        list_anew(draft, node)
    elif node != draft.roster.nodes[signer]:
        draft.emit(Listed(node))
    if invitation:
        invitations.spend(draft, invitation)
    # Guard: test_a_conviction_binds_the_operator
    if not known and node.role is Role.HOST and node.operator in draft.barred:
        court.drop(draft, draft.roster.nodes[signer], court.BARRED)
    if node.role is Role.HOST and node.sealing_key != body.sealing_key:
        draft.amend(signer, callers=())
    _present(draft, signer, body)


def renew(draft: Draft, signer: bytes, body: Renew) -> None:
    node = draft.roster.nodes.get(signer)
    if node is None or node.standing is Standing.DROPPED or not _is_news(draft, signer, body):
        return
    if draft.roster.invited_only and not node.member:
        return
    if node.role is Role.RELAY or moves.has_use(draft, node, node.moving or node.model):
        _present(draft, signer, body)


def leave(draft: Draft, signer: bytes, body: Leave) -> None:
    node = draft.roster.nodes.get(signer)
    if node is None or (account := draft.accounts[signer]).withdrawn is not None:
        return
    if timely(draft, body.time, account.stamp):
        draft.amend(signer, stamp=body.time)
        withdraw(draft, [node])
        if node.role is Role.RELAY:
            unlist_relays(draft, [node][: _expirable_relays(draft)])


def invite(draft: Draft, signer: bytes, body: Invite | Offer) -> None:
    """Make a listed host a member. A node that isn't listed brings its invitation in its `Join`."""
    invitee, link = (body.key, body) if isinstance(body, Offer) else (body.invitee, None)
    invitation = invitations.Invitation(signer, invitee, body.quota, link)
    if invitee in draft.roster.nodes and invitations.is_good(draft, invitation):
        invitations.spend(draft, invitation)
        _staff(draft, invitee)


def revoke(draft: Draft, signer: bytes, body: Revoke) -> None:
    """Void an operator's invitations. It has an effect at most once a block, so these can't fill one."""
    if (node := draft.record(signer)) and node.member:
        last = draft.accounts[signer].revoked
        if timely(draft, body.time, last) and last < draft.time:
            for each in draft.run_by(node.operator):
                if each.member:
                    invitations.revoke(draft, each.id)


def timely(draft: Draft, time: int, last: int) -> bool:
    return time > last and abs(time - draft.registers.time) <= FRESH_MS


def fault(node_id: bytes, stated: Application | Founder, proved: bool = False) -> str | None:
    """What is wrong with a node's description of itself, if anything.

    `proved` says that the ledger already holds its keys. Checking a pairing again for every relay that
    restarts would stall the blocks that they are all waiting for.
    """
    if stated.role is Role.HOST:
        if stated.address or stated.voting_key or stated.possession:
            return "a host has no address or voting key"
        return None if stated.speed > 0 else "a host's speed must be positive"
    if stated.model or stated.speed:
        return "a relay has no model or speed"
    if not (address := _ADDRESS.fullmatch(stated.address)) or int(address[2]) > 65535:
        return f"the address {stated.address!r} is not host:port"
    if proved:
        return None
    if not _can_be_dialled(node_id):
        return "its id is not a usable key"
    if not bls.verify_possession(stated.voting_key, node_id, stated.possession):
        return "it has not proved that it holds its voting key"
    return None


def enrol(draft: Draft, node_id: bytes, stated: Application | Founder) -> Node:
    """Open an account for a new identity, and return its first record."""
    number = _next_number(draft)
    draft.accounts[node_id] = Account(joined=draft.epoch, seen=draft.epoch, attendance=0)
    host = stated.role is Role.HOST
    return Node(
        node_id,
        number,
        stated.role,
        stated.operator,
        member=False,
        address=stated.address,
        voting_key=stated.voting_key,
        model=stated.model,
        speed=stated.speed,
        position=position(draft.roster.epoch.seed, number) if host else 0,
        standing=Standing.PENDING if host else Standing.VERIFIED,
    )


def position(seed: bytes, number: int) -> int:
    """It depends on nothing that the host chooses, its key least of all."""
    return int.from_bytes(digest(b"position", seed, u64(number))[:8], "big")


def list_anew(draft: Draft, node: Node) -> None:
    draft.amend(node.id, absent=None, joined=draft.epoch)
    if node.role is Role.RELAY:
        draft.emit(Listed(node))
        doors.open_relay(draft, node)
    else:
        draft.emit(Listed(replace(node, doors=doors.furnish(draft, node))))


def overdue_relays(draft: Draft) -> list[Node]:
    """The relays that may be expired now: in an epoch's second half."""
    if 2 * (draft.time - draft.roster.epoch.start) < draft.epoch_ms:
        return []
    return [relay for relay in draft.relays() if is_overdue(draft, draft.accounts[relay.id])]


def relays_on_trial(draft: Draft) -> list[Node]:
    """Newcomers that have renewed, and await a seat. They may be expired as soon as they fall silent."""
    sitting, stale = draft.roster.epoch.votes(), last_stale(draft)
    waiting = ((relay, draft.accounts[relay.id]) for relay in draft.relays() if relay.id not in sitting)
    return [relay for relay, it in waiting if stale <= it.joined < it.seen and (it.inviter or it.joined)]


def expire_relays(draft: Draft, gone: Set[bytes]) -> list[Node]:
    """Unlist those of `gone` that are overdue or on trial, and return them."""
    due = overdue_relays(draft) + relays_on_trial(draft) if any(map(draft.roster.is_relay, gone)) else []
    named = {relay.id: relay for relay in due if relay.id in gone}
    relays = list(named.values())[: _expirable_relays(draft)]
    unlist_relays(draft, relays)
    return relays


def excuse(draft: Draft) -> None:
    """Count everyone who is present as renewed in this epoch, after a time in which nobody could renew."""
    for node, account in draft.census():
        if account.withdrawn is None and node.sealing_key and account.seen < draft.epoch:
            draft.amend(node.id, seen=draft.epoch)


def withdraw(draft: Draft, nodes: Collection[Node]) -> None:
    """Make nodes unreachable. They stay listed."""
    for node in nodes:
        draft.amend(node.id, withdrawn=draft.epoch)
        _end_call(draft, node)
        if node.sealing_key:
            draft.emit(Rekeyed(node.number, b""))


def unlist_relays(draft: Draft, relays: Collection[Node]) -> None:
    if relays:
        doors.close_relays(draft, {relay.number for relay in relays})
    for relay in relays:
        draft.amend(relay.id, withdrawn=draft.epoch)
        _unlist(draft, relay)


def sweep(draft: Draft, oldest: int) -> None:
    """Among the next few nodes, unlist the hosts that no epoch from `oldest` on can name.

    An epoch's turn begins a sweep, unless the last is still under way. A closed network keeps its members
    listed, so that everyone can see whom it waits for.
    """
    if not draft.registers.unswept:
        return
    numbers, due = sorted(draft.roster.numbered), []
    part = numbers[: bisect_left(numbers, draft.registers.unswept)][-SWEPT_A_BLOCK:]
    draft.register(unswept=part[0] if len(part) == SWEPT_A_BLOCK else 0)
    for node in map(draft.roster.numbered.__getitem__, part):
        account = draft.accounts[node.id]
        gone = account.withdrawn is not None and moves.is_past(account.withdrawn, oldest)
        unproven = not account.proven and not node.member and account.joined < oldest
        if node.role is Role.HOST and (gone or unproven) and not (node.member and draft.roster.closed):
            due.append(node)
    doors.vacate(draft, due)
    for host in due:
        _unlist(draft, host)


def forget(draft: Draft, hosts: Hosts) -> None:
    """Prune the accounts of the absent, who must all be among `hosts`, and the barred operators."""
    absent = []
    for _, account in hosts:
        if (last := account.absent) and not last.member:
            if (dropped := last.standing is Standing.DROPPED) or account.proven:
                absent.append((dropped, account.seen, last.id))
            elif account.stamp < draft.time - FRESH_MS:
                del draft.accounts[last.id]
    for *_, node_id in sorted(absent, reverse=True)[MAX_ABSENT:]:
        del draft.accounts[node_id]
    for _, operator in sorted((-when, key) for key, when in draft.barred.flattened().items())[MAX_ABSENT:]:
        del draft.barred[operator]


def _can_be_dialled(node_id: bytes) -> bool:
    """Some keys can sign and yet have no X25519 form."""
    try:
        signing.exchange_key(node_id)
    except CryptoError:
        return False
    return True


def _is_news(draft: Draft, signer: bytes, body: Join | Renew) -> bool:
    """A waiting node signs its presence again and again. Once one is in, the rest must not fill blocks."""
    node, account = draft.roster.nodes.get(signer), draft.accounts.get(signer) or Account(0, 0)
    if not timely(draft, body.time, account.stamp):
        return False
    if node and node.sealing_key == body.sealing_key:
        return account.seen < draft.epoch or _answers(draft, node, body)
    return account.busy_until - draft.time < PRESENCE_BURST * _presence_interval(draft)


def _answers(draft: Draft, node: Node, body: Join | Renew) -> bool:
    return node.called and body.time >= draft.calls[node.number].time


def _end_call(draft: Draft, node: Node) -> None:
    if node.called:
        del draft.calls[node.number]
        draft.emit(Called(node.number, False))


def _presence_interval(draft: Draft) -> int:
    return min(PRESENCE_INTERVAL_MS, draft.epoch_ms // 4)


def ration(draft: Draft) -> int:
    """How many uninvited joins this epoch allows so far. Most are released over time, so there is no rush."""
    cap = max(int(draft.roster.parameter("admissions")), draft.roster.present // 10)
    elapsed = min(draft.time - draft.roster.epoch.start, draft.epoch_ms)
    return -(-cap * (draft.epoch_ms + 3 * elapsed) // (4 * draft.epoch_ms))


def _may_restate(known: Node, application: Application) -> bool:
    stated = application.role, application.operator, application.voting_key
    return (known.role, known.operator, known.voting_key) == stated and known.standing is not Standing.DROPPED


def _present(draft: Draft, signer: bytes, body: Join | Renew) -> None:
    node, account = draft.roster.nodes[signer], draft.accounts[signer]
    stayed = account.seen < draft.epoch and node.number in draft.roster.pooled and judging(node)
    attendance = usual.attendance(draft, account, stayed and not draft.roster.closed)
    draft.amend(signer, stamp=body.time, seen=draft.epoch, withdrawn=None, attendance=attendance)
    if _answers(draft, node, body):
        _end_call(draft, node)
    if node.sealing_key != body.sealing_key:
        draft.amend(signer, busy_until=max(account.busy_until, draft.time) + _presence_interval(draft))
        draft.emit(Rekeyed(node.number, body.sealing_key))
    if node.role is Role.HOST:
        if account.seen < draft.epoch:
            doors.rotate(draft, node)
        doors.refurnish(draft, node)
        _staff(draft, signer)


def _staff(draft: Draft, host_id: bytes) -> None:
    """Verify a member whom no jury could, unless one has suspended it. A closed network takes no one new."""
    host, account = draft.roster.nodes[host_id], draft.accounts[host_id]
    if not host.member:
        return
    if draft.roster.closed:
        unjudgeable = account.proven and host.standing is Standing.PENDING
    else:
        unjudgeable = host.model in draft.roster.models and pools.is_short(draft)
    if on_trial(host) and unjudgeable and not account.release:
        court.verify(
            draft, host, "Verified as a member, because its model had too few jurors to set a challenge."
        )
    pools.enlist(draft, draft.roster.nodes[host_id])


def is_overdue(draft: Draft, account: Account) -> bool:
    """Whether it has left, or has not renewed in this epoch or the last."""
    return account.withdrawn is not None or account.seen <= last_stale(draft)


def last_stale(draft: Draft) -> int:
    """The last epoch whose presences have run out."""
    return draft.epoch - draft.epochs_in(PRESENCE_SECONDS, at_least=2)


def _expirable_relays(draft: Draft) -> int:
    """How many relays may be unlisted. Any more keep their seats, so the ledger halts before it shrinks."""
    relays, frozen = draft.registers.relays, draft.registers.frozen_relays
    safe = seating.shortest_list(draft.parameters.committee_seats, usual.colluding_relays(draft))
    # The next committee is drawn from the frozen relays, so newcomers make up for none of those.
    spare = min(len({*relays} & {*frozen}) - safe, len(relays) - seating.usual_list(draft.roster))
    return max(0, spare)


def _next_number(draft: Draft) -> int:
    draft.register(next_number=draft.registers.next_number + 1)
    return draft.registers.next_number - 1


def _unlist(draft: Draft, node: Node) -> None:
    _end_call(draft, node)
    draft.amend(node.id, absent=replace(node, sealing_key=b"", doors=(), called=False))
    draft.emit(Departed(node.number))

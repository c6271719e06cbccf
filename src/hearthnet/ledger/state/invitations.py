"""Invitations, which make a node a member at the cost of its inviter's quota.

A member signs a dated `Offer` for a key: that of a node which it knows, or a link's. With a link's key, its
holder signs a `Redeem` for its own node, so whoever sees that in a block can't use the link. Invariants:
- An offer is spent once, by the first block that has its `Redeem` or a `Join` that carries it.
- A redeemed link is kept for its node until that joins, unless its inviter is dropped.
- A revocation voids its operator's earlier offers that are unspent, and every `Invite`, which has no date.
"""

from enum import IntEnum
from typing import NamedTuple

from hearthnet.crypto.hashing import digest
from hearthnet.ledger.records import Standing
from hearthnet.ledger.state import trees
from hearthnet.ledger.state.draft import Draft
from hearthnet.ledger.state.transactions import Invite, Offer, Redeem, Transaction, well_formed
from hearthnet.net.wire import encode


class Invitation(NamedTuple):
    inviter: bytes
    invitee: bytes
    quota: int
    link: Offer | None = None


class Lapse(IntEnum):
    """What has become of an invitation."""

    NONE = 0
    USED = 1
    REVOKED = 2
    EXPIRED = 3
    NO_QUOTA = 4
    KEPT = 5
    """It is paid for, and awaits this node's `Join`."""


def invitation_for(invitee: bytes, network: bytes, data: bytes) -> Invitation | None:
    """What `data` holds, if that is an authentic one. It may have lapsed."""
    match _authentic(network, data):
        case Transaction(signer, Invite(named, quota)) if named == invitee:
            return Invitation(signer, invitee, quota)
        case Transaction(signer, Offer() as link) if link.key == invitee:
            return Invitation(signer, invitee, link.quota, link)
        case Transaction(signer, Redeem() as body) if body.invitee == invitee:
            return _redeemed(network, signer, body)
    return None


def lapse(draft: Draft, invitation: Invitation) -> Lapse:
    if not (account := draft.accounts.get(invitation.inviter)):
        return Lapse.NO_QUOTA
    if link := invitation.link:
        if _name(invitation) in account.kept:
            dropped = draft.known(invitation.inviter).standing is Standing.DROPPED
            return Lapse.REVOKED if dropped else Lapse.KEPT
        if link.key in account.links:
            return Lapse.USED
    if (link.time if link else 0) < account.revoked:
        return Lapse.REVOKED
    if link and link.expires <= draft.time:
        return Lapse.EXPIRED
    return Lapse.NONE if account.quota > invitation.quota else Lapse.NO_QUOTA


def is_good(draft: Draft, invitation: Invitation) -> bool:
    invitee = draft.record(invitation.invitee)
    if invitee and (invitee.member or invitee.standing is Standing.DROPPED):
        return False
    return lapse(draft, invitation) in (Lapse.NONE, Lapse.KEPT)


def redeem(draft: Draft, signer: bytes, body: Redeem) -> None:
    """Keep a link for a node that may not join for hours."""
    invitation = _redeemed(draft.roster.network, signer, body)
    if invitation and is_good(draft, invitation) and lapse(draft, invitation) is Lapse.NONE:
        _pay(draft, invitation)


def spend(draft: Draft, invitation: Invitation) -> None:
    """Make a listed node a member."""
    inviter, invitee, quota, _ = invitation
    if lapse(draft, invitation) is Lapse.NONE:
        _pay(draft, invitation)
    draft.amend(
        inviter, kept=tuple(each for each in draft.accounts[inviter].kept if each != _name(invitation))
    )
    draft.amend(invitee, inviter=inviter, quota=quota)
    founder = trees.inherited(draft, draft.roster.nodes[invitee])
    draft.relist(invitee, member=True, quota=quota, founder=founder)


def _pay(draft: Draft, invitation: Invitation) -> None:
    inviter, _, quota, link = invitation
    account = draft.accounts[inviter]
    links = (*account.links, link.key) if link else account.links
    draft.amend(
        inviter, quota=account.quota - quota - 1, links=links, kept=(*account.kept, _name(invitation))
    )


def _name(invitation: Invitation) -> bytes:
    """It covers the quota, or an inviter could pay for a small offer, and bring a larger for the same key."""
    return digest(b"invitation", encode(invitation))


def _redeemed(network: bytes, signer: bytes, body: Redeem) -> Invitation | None:
    match _authentic(network, body.offer):
        case Transaction(inviter, Offer() as link) if link.key == signer:
            return Invitation(inviter, body.invitee, link.quota, link)
    return None


def _authentic(network: bytes, data: bytes) -> Transaction | None:
    found = well_formed(data)
    return found if found and found.authentic(network) else None

"""Invitations, which make a node a member at the cost of its inviter's quota.

A member signs a dated `Offer` for a key: that of a node which it knows, or a link's. With a link's key, its
holder signs a `Redeem` for its own node, so whoever sees that in a block can't use the link. Invariants:
- An offer belongs to the node of the first `Redeem` in a block, be that by itself or inside a `Join`.
- It is kept for that node until it expires, while its inviter stands.
- A revocation voids its operator's earlier offers whose nodes have not joined, and every `Invite`, which has
  no date. Those that were kept are refunded.
"""

from collections.abc import Sequence
from enum import IntEnum
from typing import NamedTuple

from hearthnet.ledger.records import Standing
from hearthnet.ledger.state import trees
from hearthnet.ledger.state.draft import Draft, KeptOffer
from hearthnet.ledger.state.transactions import Invite, Offer, Redeem, Transaction, well_formed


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
        kept = next((each for each in account.kept if each.key == link.key and draft.time < each.until), None)
        # The quota must agree, or an inviter could pay for a small offer, and bring a larger for its key.
        if kept and (kept.invitee, kept.quota) == (invitation.invitee, invitation.quota):
            dropped = draft.known(invitation.inviter).standing is Standing.DROPPED
            return Lapse.REVOKED if dropped else Lapse.KEPT
        if link.key in account.links or (kept and kept.invitee != invitation.invitee):
            return Lapse.USED
    if (link.time if link else 0) < account.revoked:
        return Lapse.REVOKED
    if link and link.expires <= draft.time:
        return Lapse.EXPIRED
    refunds = sum(each.refund for each in _superseded(draft, invitation))
    return Lapse.NONE if account.quota + refunds > invitation.quota else Lapse.NO_QUOTA


def is_good(draft: Draft, invitation: Invitation) -> bool:
    invitee = draft.record(invitation.invitee)
    if invitee and (invitee.member or invitee.standing is Standing.DROPPED):
        return False
    return lapse(draft, invitation) in (Lapse.NONE, Lapse.KEPT)


def redeem(draft: Draft, signer: bytes, body: Redeem) -> None:
    """Keep an offer for a node that may not join for hours."""
    invitation = _redeemed(draft.roster.network, signer, body)
    if not (invitation and invitation.link and is_good(draft, invitation)):
        return
    if lapse(draft, invitation) is Lapse.NONE:
        _pay(draft, invitation)
        kept = KeptOffer(
            signer, body.invitee, invitation.quota, invitation.quota + 1, invitation.link.expires
        )
        draft.amend(invitation.inviter, kept=(*draft.accounts[invitation.inviter].kept, kept))


def revoke(draft: Draft, inviter: bytes) -> None:
    _void(draft, inviter, _refundable(draft, inviter))
    draft.amend(inviter, revoked=draft.time)


def spend(draft: Draft, invitation: Invitation) -> None:
    """Make a listed node a member."""
    inviter, invitee, quota, link = invitation
    if lapse(draft, invitation) is Lapse.NONE:
        _pay(draft, invitation)
    if link:
        account = draft.accounts[inviter]
        others = tuple(each for each in account.kept if each.key != link.key)
        draft.amend(inviter, links=(*account.links, link.key), kept=others)
    draft.amend(invitee, inviter=inviter, quota=quota)
    founder = trees.inherited(draft, draft.roster.nodes[invitee])
    draft.relist(invitee, member=True, quota=quota, founder=founder)


def _pay(draft: Draft, invitation: Invitation) -> None:
    _void(draft, inviter := invitation.inviter, _superseded(draft, invitation))
    draft.amend(inviter, quota=draft.accounts[inviter].quota - invitation.quota - 1)


def _superseded(draft: Draft, invitation: Invitation) -> list[KeptOffer]:
    """Its inviter's kept offers that have run out, and an earlier one for the same card."""
    key = invitation.link.key if invitation.link else None
    return [it for it in _refundable(draft, invitation.inviter) if it.until <= draft.time or it.key == key]


def _refundable(draft: Draft, inviter: bytes) -> Sequence[KeptOffer]:
    """A dropped member's are void already, and its quota is gone for good."""
    node = draft.known(inviter)
    return () if node.standing is Standing.DROPPED else draft.accounts[inviter].kept


def _void(draft: Draft, inviter: bytes, voided: Sequence[KeptOffer]) -> None:
    account, keys = draft.accounts[inviter], {each.key for each in voided}
    if voided:
        others = tuple(each for each in account.kept if each.key not in keys)
        draft.amend(inviter, quota=account.quota + sum(each.refund for each in voided), kept=others)


def _redeemed(network: bytes, signer: bytes, body: Redeem) -> Invitation | None:
    match _authentic(network, body.offer):
        case Transaction(inviter, Offer() as link) if link.key == signer:
            return Invitation(inviter, body.invitee, link.quota, link)
    return None


def _authentic(network: bytes, data: bytes) -> Transaction | None:
    found = well_formed(data)
    return found if found and found.authentic(network) else None

"""Invitations, which make a node a member at the cost of its inviter's quota.

A member signs an `Invite` for a node that it knows, or an `Offer` for a link's key, with which the link's
holder signs a `Redeem` for its own node. So whoever sees that in a block can't use the link.
"""

from enum import IntEnum
from typing import NamedTuple

from hearthnet.ledger.records import Standing
from hearthnet.ledger.state import trees
from hearthnet.ledger.state.draft import Draft
from hearthnet.ledger.state.transactions import Invite, Offer, Redeem, Transaction, well_formed


class Invitation(NamedTuple):
    inviter: bytes
    invitee: bytes
    quota: int
    link: Offer | None = None


class Lapse(IntEnum):
    """Why an invitation is of no use."""

    NONE = 0
    USED = 1
    REVOKED = 2
    EXPIRED = 3
    NO_QUOTA = 4


def invitation_for(invitee: bytes, network: bytes, data: bytes) -> Invitation | None:
    """What `data` holds, if that is an authentic one. It may have lapsed."""
    match _authentic(network, data):
        case Transaction(signer, Invite(named, quota)) if named == invitee:
            return Invitation(signer, invitee, quota)
        case Transaction(signer, Redeem(named, offer)) if named == invitee:
            match _authentic(network, offer):
                case Transaction(inviter, Offer() as link) if link.key == signer:
                    return Invitation(inviter, invitee, link.quota, link)
    return None


def lapse(draft: Draft, invitation: Invitation) -> Lapse:
    account = draft.accounts.get(invitation.inviter)
    if account and (link := invitation.link):
        if link.key in account.links:
            return Lapse.USED
        if link.time < account.revoked:
            return Lapse.REVOKED
        if link.expires <= draft.time:
            return Lapse.EXPIRED
    return Lapse.NONE if account and account.quota > invitation.quota else Lapse.NO_QUOTA


def is_good(draft: Draft, invitation: Invitation) -> bool:
    invitee = draft.record(invitation.invitee)
    if invitee and (invitee.member or invitee.standing is Standing.DROPPED):
        return False
    return not lapse(draft, invitation)


def spend(draft: Draft, invitation: Invitation) -> None:
    inviter, invitee, quota, link = invitation
    draft.amend(inviter, quota=draft.accounts[inviter].quota - quota - 1)
    if link:
        draft.amend(inviter, links=(*draft.accounts[inviter].links, link.key))
    draft.amend(invitee, inviter=inviter, quota=quota)
    founder = trees.inherited(draft, draft.roster.nodes[invitee])
    draft.relist(invitee, member=True, quota=quota, founder=founder)


def _authentic(network: bytes, data: bytes) -> Transaction | None:
    found = well_formed(data)
    return found if found and found.authentic(network) else None

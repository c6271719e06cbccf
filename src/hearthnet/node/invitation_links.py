"""One-use invitation links. Unlike other join links, each holds a secret: a key that is never sent."""

import logging
from collections.abc import Callable
from contextlib import suppress

from hearthnet.crypto.signing import SigningKey
from hearthnet.ledger.follow.messages import Membership, WantMembership
from hearthnet.ledger.state.invitations import Lapse, invitation_for
from hearthnet.ledger.state.transactions import Offer, Redeem, Revoke, encode_transaction
from hearthnet.net.runtime import PeerError
from hearthnet.net.wire import Codec, Id, Record
from hearthnet.node.errors import SetupError
from hearthnet.node.members import ask_membership
from hearthnet.node.visit import COMMIT_BLOCKS, Visit

log = logging.getLogger(__name__)

# A sample names its own maker, so no one can use it. It only has to outlast the question.
_SAMPLE_SECONDS = 600
# A host's hours begin within a day, and its model's download may take another.
_TIGHT_HOURS = 48
_LAPSES: dict[int, str] = {
    Lapse.USED: "has been used already",
    Lapse.REVOKED: "has been revoked",
    Lapse.EXPIRED: "has expired",
    Lapse.NO_QUOTA: "is from a member who has no invitations left",
}


class Ticket(Record):
    """What such a link has in the place of an invitation."""

    seed: Id
    offer: bytes

    @staticmethod
    def read(data: bytes) -> "Ticket | None":
        with suppress(PeerError):
            return Codec[Ticket](Ticket).decode(data)
        return None

    def invitation(self, network: bytes, node: bytes) -> bytes:
        return encode_transaction(network, SigningKey(self.seed), Redeem(node, self.offer))


def dated_offer(visitor: Visit, key: bytes, quota: int, seconds: float) -> Offer:
    now = visitor.ledger.time
    return Offer(key, now, now + round(seconds * 1000), quota)


def issue(visitor: Visit, quota: int, seconds: float) -> Ticket:
    key, network = SigningKey(visitor.runtime.random(32)), visitor.ledger.roster.network
    body = dated_offer(visitor, key.id, quota, seconds)
    return Ticket(key.seed, encode_transaction(network, visitor.folder.key, body))


async def try_out(visitor: Visit, quota: int) -> Membership | None:
    """What relays say of this node, and of a link from it that hands on so much."""
    sample = issue(visitor, quota, _SAMPLE_SECONDS)
    return await _ask(visitor, sample.invitation(visitor.ledger.roster.network, visitor.folder.key.id))


async def accept(ticket: Ticket, visitor: Visit) -> None:
    """Give the folder the link's invitation. That spends nothing.

    `--join` may be in the command of every start, so a link that has lapsed stops only the first.
    """
    folder, network = visitor.folder, visitor.ledger.roster.network
    invitation = ticket.invitation(network, folder.key.id)
    if not invitation_for(folder.key.id, network, invitation):
        raise SetupError("the link's invitation is damaged; ask for another")
    found = await _ask(visitor, invitation)
    if found and found.member:
        return
    if found and found.lapse in _LAPSES:
        # Guard: test_the_slower_of_two_friends_starts_again_with_its_command
        if invitation == folder.invitation:
            return
        _refuse(visitor, found.lapse)
    elif found or not folder.invitation:
        folder.write_invitation(invitation)


async def redeem(visitor: Visit) -> None:
    """Have the ledger keep the folder's invitation for this node, which may not be listed for hours."""
    key, roster, invitation = visitor.folder.key, visitor.ledger.roster, visitor.folder.invitation
    terms, node = invitation_for(key.id, roster.network, invitation), roster.nodes.get(key.id)
    if not (terms and terms.link) or (node and node.member):
        return
    if terms.link.key == key.id:  # An offer for a card is a link whose key is the node's own.
        invitation = Ticket(key.seed, invitation).invitation(roster.network, key.id)
    found = await _ask(visitor, invitation)
    if found and (found.member or found.barred or found.lapse in _LAPSES):
        return
    if found and not found.lapse:
        with suppress(SetupError):  # A halted ledger may be waiting for this very node.
            await visitor.catch_up()
            visitor.ledger.submit(invitation)
            found = await _await(visitor, invitation, lambda lapse: lapse != Lapse.NONE)
    if not (found and found.lapse):
        log.warning("The ledger has yet to take this invitation. Until it does, that can lapse or be used.")
    elif found.lapse in _LAPSES and not found.member:
        _refuse(visitor, found.lapse)
    elif (hours := (terms.link.expires - visitor.ledger.time) / 3_600_000) < _TIGHT_HOURS:
        log.warning(
            "This invitation expires in %.1f hours. A node that has not begun to serve by then, as outside "
            "its `hours` or during a download, needs another.",
            hours,
        )


async def check(visitor: Visit) -> None:
    """Say if the invitation that was made for this node has lapsed."""
    found = await _ask(visitor, visitor.folder.invitation)
    if found and not found.member and found.lapse in (Lapse.REVOKED, Lapse.EXPIRED):
        _refuse(visitor, found.lapse)


def _refuse(visitor: Visit, lapse: int) -> None:
    words = f"invitation link {_LAPSES[lapse]}"
    if not visitor.folder.store_path.exists():
        raise SetupError(f"this {words}; ask for another, or leave out --join to start without an invitation")
    log.warning("This %s, so the node starts without it.", words)


async def revoke_all(visitor: Visit) -> bool:
    """False if the node is no member, and so has made no invitation.

    No roster shows a revocation, so relays are asked about a link that is made for the purpose.
    """
    await visitor.catch_up()
    ledger, node = visitor.ledger, visitor.folder.key.id
    sample = issue(visitor, 0, 0).invitation(ledger.roster.network, node)
    visitor.submit(Revoke(ledger.time))
    if await _await(visitor, sample, lambda lapse: lapse == Lapse.REVOKED):
        return True
    if (found := await _ask(visitor, sample)) and not found.member:
        return False
    raise SetupError("the ledger did not take the revocation; try again")


async def _await(visitor: Visit, invitation: bytes, is_done: Callable[[int], bool]) -> Membership | None:
    """Ask after each of the next few blocks, until what was submitted has had its effect."""
    ledger = visitor.ledger
    for height in range(ledger.height, ledger.height + COMMIT_BLOCKS):
        await visitor.commits(lambda _: ledger.height > height)  # noqa: B023 (it is awaited at once)
        if (found := await _ask(visitor, invitation)) and is_done(found.lapse):
            return found
    return None


async def _ask(visitor: Visit, invitation: bytes) -> Membership | None:
    question = WantMembership(visitor.folder.key.id, visitor.folder.operator.id, invitation)
    return await ask_membership(visitor.runtime, visitor.some_relays(), question)

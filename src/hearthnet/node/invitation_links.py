"""One-use invitation links. Unlike other join links, each holds a secret: a key that is never sent."""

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


def issue(visitor: Visit, quota: int, seconds: float) -> Ticket:
    key, ledger = SigningKey(visitor.runtime.random(32)), visitor.ledger
    offer = Offer(key.id, ledger.time, ledger.time + round(seconds * 1000), quota)
    return Ticket(key.seed, encode_transaction(ledger.roster.network, visitor.folder.key, offer))


async def redeem(ticket: Ticket, visitor: Visit) -> None:
    """Give the folder its invitation, unless relays say that the link has lapsed.

    `--join` may be in the command of every start, so a link that was taken once stops no later one.
    """
    folder, network = visitor.folder, visitor.ledger.roster.network
    invitation = ticket.invitation(network, folder.key.id)
    if not invitation_for(folder.key.id, network, invitation):
        raise SetupError("the link's invitation is damaged; ask for another")
    # Guard: test_the_slower_of_two_friends_starts_again_with_its_command
    if invitation == folder.invitation:
        return
    found = await _ask(visitor, ticket)
    if found and found.member:
        return
    if found and found.lapse in _LAPSES:
        raise SetupError(
            f"this invitation link {_LAPSES[found.lapse]}; ask for another, or leave out --join to start "
            "without an invitation"
        )
    if found or not folder.invitation:
        folder.write_invitation(invitation)


async def revoke_all(visitor: Visit) -> None:
    """No roster shows a revocation, so relays are asked about a link that is made for the purpose."""
    await visitor.catch_up()
    ledger, sample = visitor.ledger, issue(visitor, 0, 0)
    visitor.submit(Revoke(ledger.time))
    for height in range(ledger.height, ledger.height + COMMIT_BLOCKS):
        await visitor.commits(lambda _: ledger.height > height)  # noqa: B023 (it is awaited at once)
        if (found := await _ask(visitor, sample)) and found.lapse == Lapse.REVOKED:
            return
    raise SetupError("the ledger did not take that; give the folder of the member that made the links")


async def _ask(visitor: Visit, ticket: Ticket) -> Membership | None:
    node = visitor.folder.key.id
    question = WantMembership(node, invitation=ticket.invitation(visitor.ledger.roster.network, node))
    return await ask_membership(visitor.runtime, visitor.some_relays(), question)

"""What a Byzantine relay does in the committee and to those who follow the ledger through it.

It always censors findings. Its other lies take turns, and in between it follows the chain like any relay.
"""

from collections.abc import Container
from enum import Enum, auto
from functools import partial
from typing import Any, cast

from msgspec.structs import replace

from hearthnet.lab.byzantine.moods import Moods
from hearthnet.ledger.consensus.member import Member
from hearthnet.ledger.consensus.offers import Offers
from hearthnet.ledger.consensus.replica import Replica
from hearthnet.ledger.follow.blocks import CLOCK_TOLERANCE_MS, Block, Body, Head, Kind, changes_digest
from hearthnet.ledger.follow.messages import MESSAGES, Certified, Follow, Heads, Piece, Proposal, Submit, Vote
from hearthnet.ledger.records import Role
from hearthnet.ledger.roster import Departed
from hearthnet.ledger.state.transactions import Dispute, Finding, Join, Renew, decode_transaction
from hearthnet.net.runtime import Link, Runtime
from hearthnet.net.wire import encode

DRIP_SECONDS = 0.9


class Lie(Enum):
    EQUIVOCATE = auto()
    """Propose two blocks, and nullify every view that it also notarizes and finalizes."""
    ABSTAIN = auto()
    """Say nothing to anyone."""
    WITHHOLD = auto()
    """Show each certificate and piece to only a few."""
    CENSOR_ALL = auto()
    """Propose blocks without transactions or nonces."""
    MISDATE = auto()
    """Date blocks at the edge of what voters accept, so that some do and some don't."""
    DRIP = auto()
    """Give followers one head at a time, late."""
    FORGE = auto()
    """Give followers changes that no committee made, and seats votes and pieces that don't verify."""


def _is_finding(transaction: bytes) -> bool:
    return isinstance(decode_transaction(transaction).body, Finding | Dispute)


class LyingMember(Member):
    @property
    def _lies(self) -> Moods[Lie]:
        return cast(LyingReplica, self._owner).lies

    def _propose(self) -> None:
        grounds = self.core.grounds()
        if self._lies.current() is not Lie.EQUIVOCATE or (grounds and grounds[0].kind is Kind.NOTARIZE):
            super()._propose()
            return
        block = self._fresh_block()
        twin = self._chain.build(block.head.date + 1, block.body).block
        share = self._lies.random.uniform(0.05, 0.5)
        usual, other = (self._code.parcels(each, self.core.seat) for each in (block, twin))
        self._disperse(
            {seat: (other if self._lies.random.random() < share else usual)[seat] for seat in usual}
        )

    def _fresh_block(self) -> Block:
        block, lie = super()._fresh_block(), self._lies.current()
        date, body = block.head.date, block.body
        body = replace(body, transactions=tuple(each for each in body.transactions if not _is_finding(each)))
        if lie is Lie.CENSOR_ALL:
            body = replace(body, transactions=(), roots=())
        if lie is Lie.MISDATE:
            date += self._lies.random.choice((-1, 1)) * (CLOCK_TOLERANCE_MS - self._lies.random.randrange(50))
        return self._chain.build(date, body).block


class LyingReplica(Replica):
    member_type = LyingMember

    def __init__(self, runtime: Runtime, *arguments: Any) -> None:
        self.lies = Moods(runtime, list(Lie))
        super().__init__(runtime, *arguments)

    def on_message(self, link: Link, message: bytes) -> None:
        lie = self.lies.current()
        match decoded := MESSAGES.decode(message):
            case Submit(transaction) if _is_finding(transaction):
                pass
            case Follow(whole=False) if lie in (Lie.DRIP, Lie.FORGE):
                self._runtime.call_later(DRIP_SECONDS, partial(self._drip, link, decoded.height, lie))
            case Proposal() | Piece() | Vote() | Certified():
                super().on_message(link, message)
            case _ if lie is not Lie.ABSTAIN:
                super().on_message(link, message)

    def send(self, relay: bytes, message: bytes) -> None:
        lie, random = self.lies.current(), self.lies.random
        match decoded := MESSAGES.decode(message) if relay != self.voter.id else None:
            case Proposal() | Piece() | Vote() | Certified() if lie is Lie.ABSTAIN:
                return
            case Piece(data=data) if lie is Lie.FORGE:
                message = MESSAGES.encode(replace(decoded, data=random.randbytes(len(data))))
            case Certified() | Piece() if lie is Lie.WITHHOLD and random.random() < 0.7:
                return
            case Vote(kind=Kind.NOTARIZE) if lie is Lie.EQUIVOCATE:
                self._nullify(decoded)
            case Vote(kind=Kind.FINALIZE) if lie is Lie.FORGE:
                message = MESSAGES.encode(replace(decoded, signature=self.voter.signer.sign(b"")))
        super().send(relay, message)

    def _nullify(self, vote: Vote) -> None:
        signature = self.voter.signer.sign(
            self.committee.statement(vote.height, vote.view, Kind.NULLIFY, b"")
        )
        for relay in self.chain.seat_of:
            super().send(relay, MESSAGES.encode(Vote(vote.height, vote.view, Kind.NULLIFY, b"", signature)))

    def _drip(self, link: Link, height: int, lie: Lie) -> None:
        heads, blocks = self.chain.archive.heads(height, self.height), self.chain.archive.blocks(height)
        if not heads or not blocks:
            return
        step = heads.steps[0]
        if lie is Lie.FORGE:
            changes = encode([Departed(node.number) for node in self.roster.hosts()])
            step = replace(step, head=replace(step.head, changes=changes_digest(changes)), changes=changes)
        link.send(MESSAGES.encode(Heads((step,), blocks.commits[0].proof, more=False)))


class UsurpingMember(Member):
    @property
    def _usurper(self) -> "UsurpingReplica":
        return cast(UsurpingReplica, self._owner)

    def _timely(self, head: Head) -> bool:
        return True

    def _acceptable(self, block: Block) -> bool:
        return block.body.leader in self._usurper.ring or not self._usurper.vetoes

    def _fresh_body(self, date: int) -> Body:
        body, usurper, chain = super()._fresh_body(date), self._usurper, self._chain
        kept = tuple(each for each in body.transactions if not usurper.censors(each))
        # Those who are really away stay listed, or the ring would no longer be needed for a quorum.
        overdue = [
            node for node in chain.book.overdue(chain.head.next_time(date)) if node not in usurper.ring
        ]
        voter = self._voter
        living = tuple(each for each in overdue if each in voter.answers or not voter.pulse.is_silent(each))
        return replace(body, transactions=kept, gone=living)


class UsurpingOffers(Offers):
    def forget(self) -> None:
        super().forget()
        self._leaders = len(self._chain.seats)  # Its own renewals must reach whoever of the ring leads.

    def _offer_answers(self) -> None:
        """It passes on no host's answer."""


class UsurpingReplica(Replica):
    """It votes only for its ring's blocks, which leave out other relays' presences and expire them."""

    member_type = UsurpingMember
    offers_type = UsurpingOffers
    vetoes = True

    def __init__(self, *arguments: Any, ring: Container[bytes]) -> None:
        self.ring = ring
        super().__init__(*arguments)

    def censors(self, data: bytes) -> bool:
        transaction = decode_transaction(data)
        body, known = transaction.body, self.roster.nodes.get(transaction.signer)
        role = body.application.role if isinstance(body, Join) else known and known.role
        return isinstance(body, Join | Renew) and role is Role.RELAY and transaction.signer not in self.ring

"""Seats that attack the spreading of blocks, on a network that loses nothing."""

from msgspec.structs import replace

from hearthnet.lab.ledgersim.cluster import CheapReplica, Delivery, Node
from hearthnet.lab.ledgersim.referee import Violation
from hearthnet.lab.ledgersim.story import Story
from hearthnet.ledger.consensus import pieces
from hearthnet.ledger.consensus.member import Member
from hearthnet.ledger.follow.blocks import MAX_BLOCK_BYTES, Block, Kind
from hearthnet.ledger.follow.messages import MESSAGES, Message, Parcel, Piece, Proposal, Vote
from hearthnet.ledger.records import quorum_of

SABOTAGE_SECONDS = 40.0
# What a saboteur puts in a head, where no run of its body would.
FALSE_CHANGES = bytes(32)


class _Saboteur(Member):
    def _propose(self) -> None:
        """Each seat gets its part of one of two proposals, which may be wrong, or it gets nothing."""
        if (grounds := self.core.grounds()) and grounds[0].kind is Kind.NOTARIZE:
            super()._propose()
            return
        block, random = self._fresh_block(), self._runtime.random
        kinds = [self._parcels(block, lot) for lot in random(2)]
        odds = random(1)[0] % 3 * 64
        given = {seat: kinds[random(1)[0] < odds][seat] for seat in kinds[0]}
        self._disperse({seat: parcel for seat, parcel in given.items() if random(1)[0] >= odds // 2})

    def _parcels(self, block: Block, lot: int) -> dict[int, Parcel]:
        code, own, random = pieces.Code(self._chain), self.core.seat, self._runtime.random
        match lot % 6:
            case 0:
                block = self._chain.build(block.head.date + lot, block.body).block
            case 1:
                block = replace(block, head=replace(block.head, changes=FALSE_CHANGES))
            case 2 | 3:  # No one body has these pieces. The second kind even differ in length.
                honest, longer = code._shares, bytes(lot % 6 - 2)
                code._shares = lambda data: [  # type: ignore[method-assign]
                    random(len(each)) + longer if random(1)[0] < 64 else each for each in honest(data)
                ]
            case 4:
                huge, parcels = bytes(MAX_BLOCK_BYTES), code.parcels(block, own)
                size = len(huge) * code.needed if lot % 12 == 4 else parcels[own].size
                return {seat: replace(each, size=size, data=huge) for seat, each in parcels.items()}
        return code.parcels(block, own)


class _SaboteurReplica(CheapReplica):
    member_type = _Saboteur


class Sabotage(Story):
    """Up to a third of the seats lead with bad, missing or conflicting pieces, and pass on such ones.

    Theirs arrive first. Yet an honest leader's block must get every honest seat's vote.
    """

    sizes = ((4, 4), (7, 7), (10, 10), (13, 13))
    present = False
    losses = latenesses = (0,)

    def rage(self) -> None:
        seats = len(self.relays)
        self.liars = self.random.sample(self.relays, seats - quorum_of(seats))
        self._newest: dict[Node, Piece] = {}
        """The last that each seat has passed on."""
        self._votes: dict[bytes, set[Node]] = {}
        """Who has voted for each honest leader's head."""
        self._false: set[bytes] = set()
        for node in self.liars:
            node.build = _SaboteurReplica
        self.start()
        self.run(SABOTAGE_SECONDS)
        self.note("saboteurs", *self.liars)
        for voters in list(self._votes.values())[:-1]:
            if len(voters) < quorum_of(seats):
                raise Violation(f"spoilt block: an honest leader's got {len(voters)} honest votes")

    def end(self) -> None:
        super().end()
        self.remove(self.liars)

    def on_send(self, sender: Node, message: Message) -> None:
        honest = sender not in self.liars
        match message:
            case Proposal(parcel=Parcel(head)) if honest:
                self._votes.setdefault(head.digest(), {sender})
            case Proposal(parcel=Parcel(head)) if head.changes == FALSE_CHANGES:
                self._false.add(head.digest())
            case Vote(kind=Kind.NOTARIZE) if honest:
                self._votes.get(message.head, set()).add(sender)
                if message.head in self._false:
                    raise Violation(f"blind vote: {sender.name} notarizes a head that no body gives")
            case Piece():
                self._newest[sender] = message
                if honest and len(message.data) >= MAX_BLOCK_BYTES:
                    raise Violation(f"amplified: {sender.name} passes on {len(message.data)} bytes")

    def deliveries(self, sender: Node, receiver: Node, message: Message, encoded: bytes) -> list[Delivery]:
        if sender not in self.liars:
            return [(0.05 + 0.01 * self.random.random(), encoded)]
        if not isinstance(message, Piece):
            return [(0.05, encoded)]
        junk = replace(message, data=self.random.randbytes(len(message.data)))
        others = self.random.choice(list(self._newest.values()))
        lies = [junk, others, replace(message, path=message.path[1:]), replace(message, data=b""), message]
        return [(0.02, MESSAGES.encode(each)) for each in self.random.sample(lies, self.random.randrange(3))]

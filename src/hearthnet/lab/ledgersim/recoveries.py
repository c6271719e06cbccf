"""The founders' recovery of a halted ledger, while the relays that they gave up may still be there."""

import math
from functools import partial
from typing import cast

from msgspec.structs import replace

from hearthnet.lab.ledgersim.cluster import Node, key_of
from hearthnet.lab.ledgersim.referee import Violation
from hearthnet.lab.ledgersim.stories import Colluding
from hearthnet.lab.ledgersim.story import LOPSIDED, Story, await_seats, furthest
from hearthnet.ledger.consensus import recovery
from hearthnet.ledger.consensus.replica import Replica
from hearthnet.ledger.follow.blocks import Kind, Recovery
from hearthnet.ledger.follow.follower import Follower
from hearthnet.ledger.follow.messages import MESSAGES, Certified, Message, Recover, Vote
from hearthnet.ledger.founders import UNAMENDED
from hearthnet.ledger.state.transactions import AddFounder, Decree, Expel, Order, encode_transaction

# Three heartbeats.
MEETING_SECONDS = 16.0


class Rescue(Colluding):
    """Over a third of the committee goes, often in mid-block, and the founders' recovery races its return."""

    sizes = ((7, 7), (7, 7), (4, 4), (6, 4), (8, 7))
    _ambush: tuple[type, Kind] | None = None

    def rage(self) -> None:
        random = self.random
        self._survivors = self._collude()
        """The honest relays that have not gone."""
        self._gone: list[Node] = []
        self.start()
        self._veto(False)
        if self.trees:
            await_seats(self)
        self.run(random.uniform(3, 12))
        self._ambush = random.choice((Vote, Certified)), random.choice((Kind.NOTARIZE, Kind.FINALIZE))
        self.world.run_until(lambda: self._gone, 30)
        self.run(random.choice((3, 3, 10)))
        draft, seats = self._draft(), self.referee.committee.total()
        # Once two thirds are gone they could go on alone, and founders must be sure that they won't.
        self._for_good = 3 * self._seats_among(self._gone) > 2 * seats
        if not self._for_good and random.random() < 0.7:
            self.later(random.uniform(0, 6), self._come_back)
        self.run(random.uniform(0, 3))
        self._apply(draft)
        self.run(random.uniform(8, 14))

    def end(self) -> None:
        """The founders try again if their recovery lapsed. Only then do those who stayed away return."""
        self.raging = False
        self.world.heal()
        for node in self.followers:
            if isinstance(node.ledger, Follower):
                node.ledger.link_up(node.link_to(furthest(self._survivors)))
        for _ in range(4):
            if self.await_blocks(3, 30):
                break
            self._apply(self._draft())
        if not self._for_good:
            self.mend()

    def on_send(self, sender: Node, message: Message) -> None:
        if self._ambush and isinstance(message, self._ambush[0]):
            sent = message if isinstance(message, Vote) else cast(Certified, message).certificates[0]
            if sent.kind is self._ambush[1]:
                self._ambush = None
                self._strike(sender, before_finalizing=sent is message and sent.kind is Kind.NOTARIZE)

    def _strike(self, first: Node, before_finalizing: bool) -> None:
        honest, seats, random = self._survivors, self._seats_among(self.relays), self.random
        seated = [node for node in honest if self._seats_among([node])]
        # A whole quorum that goes in mid-block can take a committed block with it, which no one could keep.
        most = seats if before_finalizing else 2 * seats // 3
        count = random.choice((math.ceil(seats / 3), random.randint(math.ceil(seats / 3), most)))
        random.shuffle(seated)
        seated.sort(key=lambda node: node is not first)
        gone = self._holding(seated, count)[: len(honest) - 1]
        # Nor could anyone keep the last block if it has reached no survivor yet.
        if furthest(node for node in honest if node not in gone).replica.height < self.referee.height:
            gone = self._holding(gone, 2 * seats // 3)
        self._gone, self._survivors = gone, [node for node in honest if node not in gone]
        self.note("halts", *gone)
        self.isolate(gone)
        self.referee.excuse_absence(*gone)
        for node in gone:
            self.world.at(self.world.time + (0 if before_finalizing else 0.5), node.crash)

    def _come_back(self) -> None:
        """They may reach only some of the survivors."""
        self.note("returns in a recovery", *self._gone)
        self.world.heal()
        others = [node for node in self.relays if node not in self._gone]
        self.isolate(self._gone + self.random.sample(others, self.random.randint(0, len(others))))
        self.revive(*self._gone)

    def _seats_among(self, nodes: list[Node]) -> int:
        return sum(self.referee.committee[node.id] for node in nodes)

    def _holding(self, nodes: list[Node], seats: int) -> list[Node]:
        """The first of these that have at most so many seats, passing over those that don't fit."""
        chosen: list[Node] = []
        for node in nodes:
            if self._seats_among([*chosen, node]) <= seats:
                chosen.append(node)
        return chosen

    def _draft(self) -> Recovery | None:
        return self.draft(furthest(self._survivors), self._gone) if self._gone else None

    def _apply(self, draft: Recovery | None) -> None:
        if draft:
            self.recover(self._survivors, self._gone, draft)


class LopsidedRescue(Rescue):
    """The same, where the limit on trees leaves some relays without a seat."""

    trees = LOPSIDED


class Succession(Rescue):
    """The same, while votes replace the founders. Those who were expelled try a recovery of their own."""

    def rage(self) -> None:
        heirs = [key_of("heir", index) for index in range(3)]
        orders: list[Order] = [AddFounder(key.id) for key in heirs]
        orders += [Expel(key.id) for key in self.signers[:3]]
        self.signers = heirs + self.signers
        for order in orders:
            self.later(self.random.uniform(1, 14), partial(self._vote, order))
        super().rage()

    def _vote(self, order: Order) -> None:
        ledger = furthest(self._survivors).replica
        for key in self.signers:
            if key.id in ledger.roster.founders.active:
                ledger.submit(encode_transaction(ledger.roster.network, key, Decree(ledger.time, order)))

    def _apply(self, draft: Recovery | None) -> None:
        if draft and draft.founders.expelled:
            self._usurp(draft)
        super()._apply(draft)

    def _usurp(self, draft: Recovery) -> None:
        """A majority of the first founders, but not of today's, names other relays as gone."""
        survivor = furthest(self._survivors)
        rival = replace(draft, time=draft.time + 1, gone=(), founders=UNAMENDED, signatures=())
        for key in self.founders()[: len(self.genesis.founders) // 2 + 1]:
            rival = recovery.signed(self.genesis, rival, key)
        self.note("recoveries by the expelled")
        self.deliver(survivor, survivor, MESSAGES.encode(Recover(rival)))
        if survivor.replica.chain.voters.recovery == rival:
            raise Violation("committee handed over: to the caretakers of founders who were expelled")


class Partings(Story):
    """The committee was only cut off, or had gone on with blocks that the founders never saw.

    No rule can prevent this second branch. So the referee watches only the survivors, and the story demands
    that the right relays stop once the two sides can reach each other.
    """

    losses = latenesses = (0,)

    def __init__(self, seed: int) -> None:
        super().__init__(seed)
        self.liars = self.relays
        self._survivors = self.random.sample(self.relays, self.random.randint(1, 2))
        self._others = [node for node in self.relays if node not in self._survivors]
        self.referee.excuse_absence(*self._others)
        self.referee.excuse_votes(*self._others)

    def entries_of(self, follower: Node) -> list[Node]:
        return self._survivors

    def on_start(self, node: Node, ledger: Replica | Follower) -> None:
        if node not in self._others:
            super().on_start(node, ledger)

    def rage(self) -> None:
        random, world, survivors, others = self.random, self.world, self._survivors, self._others
        self.start()
        world.run(random.uniform(6, 12))
        self.isolate(others)
        self.accuse(random.choice(others))
        world.run(random.choice((8, 24, 24, 50)))
        if dead := random.random() < 0.3:
            self.remove(others)
        world.run(2)
        self.recover(survivors, gone=others)
        world.run(6)
        self.accuse(survivors[0])
        world.run(random.choice((6, 6, 120)))
        if dead:
            self.revive(*random.sample(others, random.randint(1, len(others))))
        kept = survivors[0].replica.chain.archive
        if not kept.recovered:
            raise Violation("no progress: the survivors have not recovered the ledger")
        self.note("meetings of branches")
        world.heal()
        world.run(MEETING_SECONDS)
        if going_on := [node.name for node in others if node.ledger and not node.ledger.forked_at()]:
            raise Violation(f"unnoticed fork: {going_on[0]} lacks the recovery, and has not stopped")
        stopped = [bool(node.replica.forked_at()) for node in survivors]
        if dead and any(stopped):
            raise Violation("false alarm: blocks that the founders gave up have stopped the survivors")
        if not dead and kept.head(kept.recovered.head.height) and not all(stopped):
            raise Violation(
                "unnoticed fork: the survivors go on beside a branch that outlived their recovery"
            )
        self._choose(survivors, others)

    def _choose(self, survivors: list[Node], others: list[Node]) -> None:
        """The founder guide's way out."""
        self.remove(others)
        if any(node.replica.forked_at() for node in survivors):
            self.world.run(5)
            self.recover(survivors, gone=others)
        self.world.run(20)
        for node in others:
            self.give_link(node, survivors[0].replica)
            node.start()
        self.world.run_until(lambda: all(node.replica.leased() for node in others), 2 * MEETING_SECONDS)
        for node in others:
            self.referee.on_start(node, node.replica)

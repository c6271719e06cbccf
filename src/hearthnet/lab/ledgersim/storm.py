"""The adversary of a simulated run. It goes right up to the bounds that `consensus.restart` states.

- Twins hold up to a third of the seats. They also forge replies and votes.
- Members that lose a disk may resume by roll call while, with the twins, they hold under 2q - n seats.
  Up to n - q more lose disks and hear no answers to their roll call, so only the nonce rule protects them.
- A blackout cuts all power at the instant of a commit, and loses as many disks as a roll call tolerates.
"""

import math
from collections.abc import Sequence
from functools import partial

from hearthnet.lab.events import Event
from hearthnet.lab.ledgersim.cluster import Delivery, Node
from hearthnet.lab.ledgersim.forgery import forge
from hearthnet.lab.ledgersim.referee import HONEST_SKEW_SECONDS
from hearthnet.lab.ledgersim.story import LOPSIDED, Disks, Story, await_seats, copy_disks, furthest
from hearthnet.ledger.consensus.replica import Replica
from hearthnet.ledger.consensus.restart import answers_enough
from hearthnet.ledger.follow import disk
from hearthnet.ledger.follow.follower import Follower
from hearthnet.ledger.follow.messages import MESSAGES, Certified, Message, Present, Proposal, Verdicts, Vote
from hearthnet.ledger.records import quorum_of

STORM_SECONDS = 30.0
BLACKOUT_SECONDS = 10.0
# Twins and those who hear no roll call may be over a third together, so the latter hear again in the end.
DEAF_SECONDS = 20.0
HOUR = 3600.0


class Storm(Story):
    sizes = tuple((seats + spare, seats) for spare in range(3) for seats in (4, 4, 4, 5, 7, 7) * 3)
    present = False
    losses: Sequence[float] = (0, 0, 0.02, 0.15)
    latenesses: Sequence[float] = (0, 0.03, 0.2)
    paces: Sequence[float] = (1.0, 2.0, 4.0)
    """The most seconds between two faults."""
    splits: Sequence[float] = (0.2, 0.5)
    """The share of the nodes that a partition cuts off."""

    def __init__(self, seed: int) -> None:
        super().__init__(seed)
        self._seats = self.genesis.parameters.committee_seats
        self._quorum = quorum_of(self._seats)
        self._honest = list(self.relays)
        self._amnesiacs: dict[Node, bool] = {}
        """Those rejoining after losing a disk, and whether each may resume by roll call."""
        self._gagged: list[Node] = []
        """Nodes of which only answers to roll calls arrive."""
        self._backups: Disks = {}
        self._ambush = self.random.choice((0, 0.01, 0.05))

    def rage(self) -> None:
        random = self.random
        self._cast()
        began = self.world.time
        faults = (*[self._partition] * 2, self._heal, self._crash, self._pause, self._fill_disk)
        pace = random.choice(self.paces)
        blackout = random.choice((0, random.uniform(0, STORM_SECONDS / 2), math.inf, math.inf, math.inf))
        while self.world.time < began + STORM_SECONDS:
            self.world.run(random.uniform(0, pace))
            self.referee.check_nodes()
            if self.world.time > began + blackout:
                blackout = math.inf
                self._blackout()
            random.choice(faults)()
            node = random.choice(self.nodes)
            if random.random() < 0.3:
                self._backups |= copy_disks([node])
            else:
                self.may_accuse(node, 0.4)

    def end(self) -> None:
        """Mend all but the followers' clocks. One of each pair of twins stays, and still forges verdicts."""
        super().end()
        for relay in self.relays:
            relay.machine.skew = max(-HONEST_SKEW_SECONDS, min(relay.machine.skew, HONEST_SKEW_SECONDS))
        self.remove(self.liars[1::2])
        self._redial(self.followers[0])
        self.world.at(self.world.time + DEAF_SECONDS, self._let_all_resume)

    def calm(self) -> list[Event]:
        """Most verdicts commit only in the calm. So the follower's are harmed after it, and read again."""
        history, follower, friend = super().calm(), self.followers[0], furthest(self._honest).replica
        follower.crash()
        if self.random.random() < 0.3:
            self._spoil_verdict(follower)
        else:
            follower.lose_disk({})
        self.give_link(follower, friend)
        follower.start()
        self._redial(follower)
        assert follower.ledger
        return history + self.read({follower: follower.ledger}, friend.roster.verdict_count)

    def deliveries(self, sender: Node, receiver: Node, message: Message, encoded: bytes) -> list[Delivery]:
        random = self.random
        answers_roll = isinstance(message, Present)
        if self._amnesiacs.get(receiver) is False if answers_roll else sender in self._gagged:
            return []
        lies = 0.5 if isinstance(message, Verdicts) else 0.03 * self.raging
        if sender in self.liars and isinstance(sender.ledger, Replica) and random.random() < lies:
            encoded = MESSAGES.encode(forge(sender.ledger, message))
        return super().deliveries(sender, receiver, message, encoded)

    def on_send(self, sender: Node, message: Message) -> None:
        """Faults that strike just as a node speaks find the narrow windows."""
        if (
            not self._gagged
            and isinstance(message, Vote | Certified | Proposal)
            and self.random.random() < self._ambush
        ):
            self.later(0, self.random.choice((self._partition, partial(self._crash, sender))))

    def _redial(self, follower: Node) -> None:
        """If all its entries are dead twins, one link moves to the twin that stays, and the rest stay silent.

        A real node's links close and are dialled again, but that layer doesn't run here.
        """
        if any(entry.ledger for entry in follower.entries):
            return
        assert isinstance(follower.ledger, Follower)
        dead = follower.entries[0]
        follower.entries[0] = self.by_id[dead.id][0]
        follower.ledger.link_down(follower.link_to(dead))
        follower.ledger.link_up(follower.link_to(follower.entries[0]))
        self.note("redials", follower)

    def _let_all_resume(self) -> None:
        for node in self._amnesiacs:
            self._excuse(node)

    def _cast(self) -> None:
        random = self.random
        for _ in range(random.choice((0, 1, self._seats - self._quorum))):
            self._double(random.choice(self._honest))
        for node in self.nodes:
            node.machine.store.sync_seconds = random.choice((0.002, 0.002, 0.05, 0.3))
        for node in self.followers + (self.relays[:1] if random.random() < 0.15 else []):
            node.machine.skew += random.choice((-HOUR, -4.0, 4.0, HOUR))
            self.note("wrong clocks", node)
        self.start()

    def _double(self, original: Node) -> Node:
        assert original.key
        twin = self.add_relay(f"{original.name}-twin", original.key)
        twin.invitation = original.invitation
        twin.machine.store.replace(original.machine.store.synced)
        self._honest.remove(original)
        self.liars += [original, twin]
        self.referee.excuse_votes(original)
        self.note("twins", original)
        return twin

    def _partition(self) -> None:
        self.world.heal()
        sides: tuple[list[Node], list[Node]] = ([], [])
        share = self.random.choice(self.splits)
        for node in self._honest + self.followers:
            sides[self.random.random() < share].append(node)
        for index, twin in enumerate(self.liars):
            sides[index % 2].append(twin)
        near, far = self.random.sample([[node.machine for node in side] for side in sides], 2)
        self.world.partition(near, far, one_way=self.random.random() < 0.3)
        self.note("partitions", *sides[1])

    def _heal(self) -> None:
        self.world.heal()
        self.note("heals")

    def _pause(self) -> None:
        node = self.random.choice(self.nodes)
        self.remove([node], "pauses")
        self.later(self.random.expovariate(0.15), partial(self._wake, node))

    def _wake(self, node: Node) -> None:
        node.machine.resume()
        self.referee.check_nodes()

    def _fill_disk(self) -> None:
        node = self.random.choice(self.nodes)
        self.remove([node], "full disks")
        self.later(self.random.expovariate(0.4), partial(setattr, node.machine.store, "full", False))

    def _crash(self, node: Node | None = None) -> None:
        """A crash is a power cut: it keeps a random prefix of the writes that were not yet synced."""
        node = node or self.random.choice(self.nodes)
        self._forgive()
        self.remove([node])
        if self.random.random() < 0.6 and (node not in self._honest or self._may_forget(node)):
            self._lose_disk(node)
        elif node in self.followers:
            self._spoil_verdict(node)
        self.later(self.random.choice((0, 0, 0.5, 4)) * self.random.random(), partial(self.revive, node))

    def _forgive(self) -> None:
        for node in list(self._amnesiacs):
            if isinstance(node.ledger, Replica) and not node.ledger.voter.state.rejoining:
                del self._amnesiacs[node]

    def _may_forget(self, node: Node) -> bool:
        """Make `node` an amnesiac if the bounds leave room for one."""
        if node not in self._amnesiacs:
            resuming = sum(self._amnesiacs.values())
            # A blackout overdraws this, and until its victims have rejoined no further disk is lost.
            room = 2 * self._quorum - self._seats - 1 - len(self.liars) // 2 - resuming
            if room > 0:
                self._excuse(node)
            elif room == 0 and len(self._amnesiacs) - resuming < self._seats - self._quorum:
                self._amnesiacs[node] = False
        return node in self._amnesiacs

    def _excuse(self, node: Node) -> None:
        self._amnesiacs[node] = True
        self.referee.excuse_votes(node)

    def _lose_disk(self, node: Node) -> None:
        backup = self._backups.get(node, {}) if self.random.random() < 0.6 else {}
        node.lose_disk(backup)
        self.note("old disks" if backup else "empty disks", node)

    def _spoil_verdict(self, node: Node) -> None:
        """As in a store of the first format, which had no checksums and whose verdicts no one has chained."""
        store = node.machine.store
        if rows := disk.VERDICTS.scan(store):
            key, value = self.random.choice(rows)
            contents = store.synced | {key: value[:-1] + bytes([value[-1] ^ 1]), disk.VERDICTS_COMPLETE: b""}
            store.replace(contents)
            self.note("damaged verdicts", node)

    def _outage(self, node: Node) -> float:
        late = node in self._gagged and self.random.random() < 0.7
        return BLACKOUT_SECONDS if late else self.random.random()

    def _blackout(self) -> None:
        """Commit a block without some members, cut all power, and erase most of those who finalized it."""
        random, referee, nodes = self.random, self.referee, self.nodes
        self.mend()
        self.await_blocks(1, BLACKOUT_SECONDS)
        self.world.run(0.2)
        seated = [node for node in self._honest if isinstance(node.ledger, Replica) and node.ledger.member]
        random.shuffle(seated)
        self.world.isolate(node.machine for node in seated[: self._seats - self._quorum])
        committed = self.await_blocks(1, BLACKOUT_SECONDS)
        self._forgive()
        if not committed or self._amnesiacs:
            return
        self.note("blackouts")
        self.remove(nodes)
        finalizers = [node for node in self._honest if referee.last_finalized.get(node) == referee.height]
        tolerated = self._quorum + answers_enough(self._seats) - self._seats - 1 - len(self.liars) // 2
        random.shuffle(finalizers)
        for node in finalizers[:tolerated]:
            self._excuse(node)
            self._lose_disk(node)
        for twin in self.liars:
            self._lose_disk(twin)
        self._heal()
        self._gagged = finalizers[tolerated:]
        for node in nodes:
            self.later(self._outage(node), partial(self.revive, node))
        self.world.run(BLACKOUT_SECONDS)
        self._gagged = []


class Lopsided(Storm):
    """Twins, the heaviest first, hold just under a third of the seats. Only they may lose their disks.

    Every relay without a seat is a twin too.
    """

    trees = LOPSIDED
    present = True
    # A miscounted quorum shows only if both sides of a partition are large, and have peace to commit.
    losses, latenesses, paces, splits = Story.losses, Story.latenesses, (5.0,), (0.5,)

    def _cast(self) -> None:
        self._ambush = 0
        await_seats(self.start())
        self.referee.excuse_absence(*self.relays)
        votes = self.referee.committee
        room = votes.total() - quorum_of(votes.total()) if self.random.random() < 0.8 else 0
        self.random.shuffle(self._honest)
        for node in sorted(self._honest, key=lambda each: -votes[each.id]):
            if votes[node.id] <= room:
                room -= votes[node.id]
                self._double(node).start()

    def _may_forget(self, node: Node) -> bool:
        return False

    def _blackout(self) -> None:
        self.note("blackouts")
        for node in self.nodes:
            self._crash(node)

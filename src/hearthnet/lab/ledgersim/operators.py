"""What operators do to relays after a power cut: restores, join links, upgrades and recoveries.

These go beyond the bounds that `consensus.restart` states, but always leave a node that knows of the last
block. So the ledger may halt, and must not fork.
"""

from collections import defaultdict
from collections.abc import Sequence
from functools import partial
from typing import Any

from msgspec.structs import replace

from hearthnet.lab.ledgersim.cluster import CheapReplica, Cluster, Node
from hearthnet.lab.ledgersim.story import Story, small_cluster
from hearthnet.ledger.consensus import recovery
from hearthnet.ledger.consensus.chain import Candidate, Outcome
from hearthnet.ledger.consensus.replica import Replica
from hearthnet.ledger.consensus.restart import WARY_SECONDS
from hearthnet.ledger.follow import checkpoints, disk, marks
from hearthnet.ledger.follow.blocks import Block, Body, Kind
from hearthnet.ledger.follow.messages import MESSAGES, Loss, Message, RollCall, Vote

# How long founders wait for a ledger whose relays all run, before they recover it.
FOUNDERS_WAIT_SECONDS = 30.0
# When the one relay that knows of the last block starts. The last is after all the others' waits have ended.
KEEPER_DELAYS = (3, 12, 12 + WARY_SECONDS)


class NextRelease(CheapReplica):
    """It makes another head of every block than the release before."""

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        plain = self.chain.build

        def build(date: int, body: Body, former: bool = False) -> Candidate:
            candidate = plain(date, body, former)
            effects = replace(candidate.outcome.effects, filled=candidate.outcome.effects.filled + 1)
            head = replace(candidate.block.head, effects=effects.digest())
            return Candidate(Block(head, body), Outcome(effects, candidate.outcome.plan))

        self.chain.build = build  # type: ignore[method-assign]


class Operated(Story):
    def _back_up(self) -> dict[Node, dict[bytes, bytes]]:
        """Start the network, copy each relay's `state` folder, and go on for some blocks."""
        self._cluster.start()
        self._run(self._random.uniform(1, 10))
        backups = {node: dict(node.machine.store.synced) for node in self._cluster.relays}
        height = self._referee.height
        self._run(self._random.uniform(0, 8))
        self._world.run_until(lambda: all(each.height > height + 1 for each in self._ledgers()), 60)
        return backups

    def _ledgers(self, among: Sequence[Node] = ()) -> list[Replica]:
        return [node.ledger for node in among or self._cluster.relays if isinstance(node.ledger, Replica)]

    def _cut_power(self) -> bytes:
        """Return the newest checkpoint that anyone can have been given."""
        furthest = max(self._ledgers(), key=lambda ledger: ledger.height)
        for node in self._cluster.nodes:
            node.crash()
        return checkpoints.pack(furthest.head, furthest.roster)

    def _join(self, node: Node, link: bytes) -> None:
        checkpoints.trust(self._cluster.genesis, node.machine.store, link)
        node.machine.store.replace(node.machine.store.items)
        self._note("join links", node)

    def _recover(self, gone: list[Node], among: Sequence[Node] = ()) -> None:
        """As the founders would from the furthest relay that they reach, forfeiting nothing."""
        genesis, ledger = self._cluster.genesis, max(self._ledgers(among), key=lambda each: each.height)
        node = self._cluster.by_id[ledger.voter.id][0]
        ids, now = [each.id for each in gone if each.id], int(1000 * (node.machine.wall() + 1))
        earlier = recovery.with_forerunners(ledger.chain.archive.recoveries.values())
        draft = recovery.propose(genesis, ledger.roster, ledger.height, ids, now, earlier)
        for key in self._cluster.founders()[: ledger.roster.founders.threshold]:
            draft = recovery.signed(genesis, draft, key)
        node.crash()
        recovery.install(genesis, node.machine.store, draft)
        node.start()
        self._note("recoveries", node)


class Restores(Operated):
    """The power fails as a block commits. All but one of its voters may come back with less than they had."""

    kinds: tuple[str, ...] = ("old disks", "empty disks", "keys alone")

    @staticmethod
    def cluster(seed: int) -> Cluster:
        seats = (4, 5, 6, 7)[seed % 4]
        return small_cluster(seed, seats, seats)

    def rage(self) -> None:
        random, referee, relays = self._random, self._referee, self._cluster.relays
        self._calls: dict[Node, RollCall] = {}
        self._votes: defaultdict[bytes, set[tuple[Node, Kind]]] = defaultdict(set)
        backups = self._back_up()
        self._world.isolate(node.machine for node in random.sample(relays, (len(relays) - 1) // 3))
        self._world.run_until(partial(lambda last: referee.height > last, referee.height), 30)
        self._world.run(random.choice((0, 0, 0.01, 0.3)))
        votes = self._votes[referee.heads[referee.height].digest()]
        keeper = random.choice(
            [node for node in relays if {(node, Kind.NOTARIZE), (node, Kind.FINALIZE)} <= votes]
        )
        link, share = self._cut_power(), random.choice((0.3, 0.7, 1))
        self._world.heal()
        self._keep(keeper, backups[keeper])
        if random.random() < 0.3:
            self._note("upgrades")
            for node in relays:
                node.build = NextRelease
        for node in relays:
            if node is not keeper and random.random() < share:
                self._restore(node, backups[node])
            if random.random() < 0.2:
                self._join(node, link)
            self._later(
                random.choice(KEEPER_DELAYS) if node is keeper else random.random(),
                partial(self._start, node),
            )
        self._run(max(KEEPER_DELAYS) + 4)

    def end(self) -> None:
        super().end()
        height = self._referee.height
        if not self._world.run_until(lambda: self._referee.height > height + 1, FOUNDERS_WAIT_SECONDS):
            self._recover([])

    def on_send(self, sender: Node, message: Message) -> None:
        if isinstance(message, RollCall):
            self._calls[sender] = message
        elif isinstance(message, Vote):
            self._votes[message.head].add((sender, message.kind))

    def _keep(self, keeper: Node, backup: dict[bytes, bytes]) -> None:
        """It has all that it had."""

    def _restore(self, node: Node, backup: dict[bytes, bytes]) -> None:
        self._referee.excuse_votes(node)
        kind = self._random.choice(self.kinds)
        if kind == "keys alone":
            node.machine.store.replace({disk.MARK: marks.pack(marks.Mark(Loss.BLOCKS))})
        elif kind == "whole copies":
            mark = replace(marks.read(backup.get(disk.MARK)), loss=Loss.VOTES)  # As its file's age shows.
            node.machine.store.replace(backup | {disk.MARK: marks.pack(mark)})
        else:
            node.lose_disk(backup if kind == "old disks" else {})
        self._note(kind, node)

    def _start(self, node: Node) -> None:
        """One that is slow to start finds roll calls waiting, and reads them before any timer rings."""
        node.start()
        if self._calls and self._random.random() < 0.5:
            self._note("slow starts", node)
            for caller, call in list(self._calls.items()):
                self._cluster.deliver(caller, node, MESSAGES.encode(call))


class Ruins(Restores):
    """The same, but whole folders may be old copies, and that one voter has only the files beside its keys.

    So the last block may be nowhere, and the ledger must halt until that voter's store is found again.
    """

    kinds = (*Restores.kinds, "whole copies", "whole copies")

    def end(self) -> None:
        if not self._world.run_until(
            partial(lambda last: self._referee.height > last, self._referee.height), 20
        ):
            self._note("stores found again", self._keeper)
            self._keeper.crash()
            self._keeper.machine.store.replace(self._store)
        super().end()

    def _back_up(self) -> dict[Node, dict[bytes, bytes]]:
        """Some are from the very last block, since those look the most like a whole disk."""
        backups, height = super()._back_up(), self._referee.height
        self._world.run_until(lambda: self._referee.height > height, 30)
        self._world.run(0.4)
        fresh = {node: dict(node.machine.store.synced) for node in backups}
        return self._random.choice((backups, fresh))

    def _keep(self, keeper: Node, backup: dict[bytes, bytes]) -> None:
        self._keeper, self._store = keeper, dict(keeper.machine.store.synced)
        self._referee.excuse_votes(keeper)
        keeper.lose_disk(self._random.choice(({}, backup)))


class Stragglers(Operated):
    """Most relays are lost, and the survivors hold fewer blocks than they have seen. Founders recover it."""

    losses = latenesses = (0,)

    @staticmethod
    def cluster(seed: int) -> Cluster:
        return small_cluster(seed, 7, 7).with_presence()

    def rage(self) -> None:
        random, referee, relays = self._random, self._referee, self._cluster.relays
        backups = self._back_up()
        self._world.run_until(partial(lambda last: referee.height > last, referee.height), 30)
        self._world.run(0.3)
        link, survivors = self._cut_power(), random.sample(relays, random.randint(1, 3))
        gone = [node for node in relays if node not in survivors]
        for node in relays:
            referee.excuse_absence(node)
        for node in survivors:
            referee.excuse_votes(node)
            if random.random() < 0.5:
                node.lose_disk(backups[node])
            else:
                node.machine.store.replace(backups[node])
                self._join(node, link)
            node.start()
        self._world.run(10)
        furthest = max(self._ledgers(), key=lambda ledger: ledger.height)
        self._lossless = furthest.roster.verdict_count == len(referee.verdicts)
        if self._lossless:
            self._note("blocks given up")
            referee.give_up_above(furthest.height)
        self._recover(gone)
        self._world.run(10)

    def end(self) -> None:
        """A recovery that would lose a verdict has had no effect, so the lost relays are needed."""
        if not self._lossless:
            super().end()

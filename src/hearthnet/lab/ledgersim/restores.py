"""What operators do to relays after a power cut: restores, rollbacks, join links and upgrades.

These go beyond the bounds that `consensus.restart` states, but always leave a node that knows of the last
block. So the ledger may halt, and must not fork.
"""

from collections import defaultdict
from functools import partial
from typing import Any

from msgspec.structs import replace

from hearthnet.lab.ledgersim.cluster import CheapReplica, Node
from hearthnet.lab.ledgersim.story import Disks, Story, copy_disks, furthest
from hearthnet.lab.operators import KEYS_ALONE, apply_recovery
from hearthnet.ledger.consensus import waivers
from hearthnet.ledger.consensus.chain import Candidate, Outcome
from hearthnet.ledger.consensus.replica import Replica
from hearthnet.ledger.consensus.restart import WARY_SECONDS
from hearthnet.ledger.follow import disk, marks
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


class PowerCut(Story):
    def _back_up(self) -> Disks:
        """Start the network, copy each relay's `state` folder, and go on for some blocks."""
        self.start()
        self.run(self.random.uniform(1, 10))
        backups, height = copy_disks(self.relays), self.referee.height
        self.run(self.random.uniform(0, 8))
        self.world.run_until(lambda: all(node.replica.height > height + 1 for node in self.relays), 60)
        return backups

    def _cut_power(self) -> Replica:
        """Return the newest ledger of which anyone can have been given a link."""
        newest = furthest(self.relays).replica
        self.remove(self.nodes)
        return newest


class Restores(PowerCut):
    """The power fails as a block commits. All but one of its voters may come back with less than they had."""

    sizes = ((4, 4), (5, 5), (6, 6), (7, 7))
    present = False
    kinds: tuple[str, ...] = ("old disks", "empty disks", "keys alone")

    def rage(self) -> None:
        random, referee, relays = self.random, self.referee, self.relays
        self._calls: dict[Node, RollCall] = {}
        self._votes: defaultdict[bytes, set[tuple[Node, Kind]]] = defaultdict(set)
        backups = self._back_up()
        self.isolate(random.sample(relays, (len(relays) - 1) // 3))
        self.await_blocks(1, 30)
        self.world.run(random.choice((0, 0, 0.01, 0.3)))
        votes = self._votes[referee.heads[referee.height].digest()]
        keeper = random.choice(
            [node for node in relays if {(node, Kind.NOTARIZE), (node, Kind.FINALIZE)} <= votes]
        )
        newest, share = self._cut_power(), random.choice((0.3, 0.7, 1))
        self.world.heal()
        self._keep(keeper, backups[keeper])
        if random.random() < 0.3:
            self.note("upgrades")
            for node in relays:
                node.build = NextRelease
        for node in relays:
            if node is not keeper and random.random() < share:
                self._restore(node, backups[node])
            if random.random() < 0.2:
                self.give_link(node, newest)
            delay = random.choice(KEEPER_DELAYS) if node is keeper else random.random()
            self.later(delay, partial(self._start, node))
        self.run(max(KEEPER_DELAYS) + 4)

    def end(self) -> None:
        super().end()
        if not self.await_blocks(2, FOUNDERS_WAIT_SECONDS):
            self.recover(self.relays, gone=[])

    def on_send(self, sender: Node, message: Message) -> None:
        if isinstance(message, RollCall):
            self._calls[sender] = message
        elif isinstance(message, Vote):
            self._votes[message.head].add((sender, message.kind))

    def _keep(self, keeper: Node, backup: dict[bytes, bytes]) -> None:
        """It has all that it had."""

    def _restore(self, node: Node, backup: dict[bytes, bytes]) -> None:
        self.referee.excuse_votes(node)
        kind = self.random.choice(self.kinds)
        if kind == "keys alone":
            node.machine.store.replace(KEYS_ALONE)
        elif kind == "whole copies":
            mark = replace(marks.read(backup.get(disk.MARK)), loss=Loss.VOTES)  # As its file's age shows.
            node.machine.store.replace(backup | {disk.MARK: marks.pack(mark)})
        else:
            node.lose_disk(backup if kind == "old disks" else {})
        self.note(kind, node)

    def _start(self, node: Node) -> None:
        """One that is slow to start finds roll calls waiting, and reads them before any timer rings."""
        node.start()
        if self._calls and self.random.random() < 0.5:
            self.note("slow starts", node)
            for caller, call in list(self._calls.items()):
                self.deliver(caller, node, MESSAGES.encode(call))


class Ruins(Restores):
    """The same, but whole folders may be old copies, and that one voter has only the files beside its keys.

    So the last block may be nowhere, and the ledger must halt until that voter's store is found again.
    """

    kinds = (*Restores.kinds, "whole copies", "whole copies")

    def end(self) -> None:
        if not self.await_blocks(1, 20):
            self.note("stores found again", self._keeper)
            self._keeper.crash()
            self._keeper.machine.store.replace(self._store)
        super().end()

    def _back_up(self) -> Disks:
        """Some are from the very last block, since those look the most like a whole disk."""
        backups = super()._back_up()
        self.await_blocks(1, 30)
        self.world.run(0.4)
        return self.random.choice((backups, copy_disks(self.relays)))

    def _keep(self, keeper: Node, backup: dict[bytes, bytes]) -> None:
        self._keeper, self._store = keeper, dict(keeper.machine.store.synced)
        self.referee.excuse_votes(keeper)
        keeper.lose_disk(self.random.choice(({}, backup)))


class Stragglers(PowerCut):
    """Most relays are lost, and the survivors hold fewer blocks than they have seen. Founders recover it."""

    losses = latenesses = (0,)

    def rage(self) -> None:
        random, referee, backups = self.random, self.referee, self._back_up()
        self.await_blocks(1, 30)
        self.world.run(0.3)
        newest, survivors = self._cut_power(), random.sample(self.relays, random.randint(1, 3))
        referee.excuse_absence(*self.relays)
        referee.excuse_votes(*survivors)
        for node in survivors:
            if random.random() < 0.5:
                node.lose_disk(backups[node])
            else:
                node.machine.store.replace(backups[node])
                self.give_link(node, newest)
            node.start()
        self.world.run(10)
        left = furthest(self.relays).replica
        self._lossless = left.roster.verdict_count == len(referee.verdicts)
        if self._lossless:
            self.note("blocks given up")
            referee.give_up_above(left.height)
        self.recover(self.relays, gone=[node for node in self.relays if node not in survivors])
        self.world.run(10)

    def end(self) -> None:
        """A recovery that would lose a verdict has had no effect, so the lost relays are needed."""
        if not self._lossless:
            super().end()


class Rollbacks(Story):
    """Relays' disks go back to snapshots from before a verdict, and nothing on them shows it.

    Three fifths of the hosts have seen the verdict, and may be the last to return. No block may come.
    """

    # With more relays than seats, the committee changes every few blocks.
    sizes = ((4, 4), (6, 6), (7, 7), (7, 4), (9, 7))
    hosts, hosts_run = 10, True
    present = False
    losses = latenesses = (0,)

    def rage(self) -> None:
        random, old = self.random, self._snapshots()
        unaware = self.host_nodes[: random.choice((0, 2, 2 * self.hosts // 5, 2 * self.hosts // 5))]
        self._newest = self._convict(unaware)
        self._intact = random.sample(self.relays, random.choice((0, 0, 1, (len(self.relays) - 1) // 4)))
        for node in self.relays:
            if node not in self._intact:
                beside_keys = {key: value for key, value in old[node].items() if key in disk.BESIDE_KEYS}
                node.machine.store.replace(old[node] if random.random() < 0.9 else beside_keys)
                self.note("rollbacks", node)
                self.later(3 * random.random(), node.start)
        fate = random.choice(("run on", "restart", "restart late", "stay away"))
        self.note(f"witnesses that {fate}")
        for node in self.followers:
            if node in unaware:
                self.later(random.random(), node.start)
            elif fate != "run on":
                node.crash()
                self.later({"restart": 5, "restart late": 40}.get(fate, 1e6) * random.random(), node.start)
        self.world.run(45)

    def end(self) -> None:
        """The intact relays return, or else one's newest disk is found."""
        if not self._intact:
            node = self.random.choice(self.relays)
            node.crash()
            node.machine.store.replace(self._newest[node])
        super().end()

    def _snapshots(self) -> Disks:
        """All are of one instant, or each is of its own."""
        random, together = self.random, self.random.random() < 0.5
        random.shuffle(self.host_nodes)
        self.start()
        self.await_blocks(2, 30)
        self.world.run(random.uniform(0, 20))
        disks: Disks = {}
        for node in self.relays:
            self.world.run(0 if together else random.uniform(0, 4))
            disks |= copy_disks([node])
        return disks

    def _convict(self, unaware: list[Node]) -> Disks:
        """All but the `unaware` see a verdict, and later the power fails. Returns the relays' disks then."""
        self.remove(unaware)
        self.world.run(self.random.choice((0, 5, 30)))
        while not all(node.ledger.roster.verdict_count for node in self.nodes if node.ledger):
            if not self.referee.verdicts:
                self.accuse(self.relays[0])
            self.world.run(6)
        self.world.run(self.random.choice((1, 10, 40)))
        self.await_blocks(1, 30)
        self.world.run(0.8)
        self.referee.excuse_votes(*self.relays)
        self.remove(self.relays)
        return copy_disks(self.relays)


class Replays(Rollbacks):
    """The same, but the snapshots hold a recovery or a waiver that needs one witness, and has been used.

    Every host has seen the verdict, and some then lose their stores.
    """

    def rage(self) -> None:
        random, old = self.random, self._snapshots()
        self._newest, self._intact = self._convict(unaware=[]), []
        self.remove(self.followers)
        for node in self.relays:
            node.machine.store.replace(old[node])
            self.note("rollbacks", node)
            self.later(3 * random.random(), node.start)
        for node in random.sample(self.host_nodes, random.randint(0, 3)):
            node.machine.store.replace({})
            self.note("empty witnesses", node)
            self.later(5 * random.random(), node.start)
        self.world.run(45)

    def _snapshots(self) -> Disks:
        self.start()
        self.await_blocks(2, 30)
        self.world.run(0.8)
        self.remove(self.nodes)
        self.revive(*self.relays)
        self.world.run(10)
        draft, waived = self.draft(furthest(self.relays), gone=[], witnesses=1), self.random.random() < 0.5
        self.remove(self.relays)
        self.note("waivers" if waived else "recoveries")
        for node in self.relays:
            if waived:  # As if the halt had lasted four weeks.
                store = node.machine.store
                store.replace(store.items | {disk.WAIVED: waivers.pack(draft.time, empty_hosts=())})
            else:
                apply_recovery(self.genesis, node.machine, draft)
        disks = copy_disks(self.relays)
        self.revive(*self.nodes)
        self.await_blocks(2, 30)
        return disks

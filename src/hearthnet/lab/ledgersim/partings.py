"""Founders recover a ledger whose committee was only cut off, or had gone on with blocks that they never saw.

No rule can prevent this second branch. So the referee watches only the survivors, and the story demands that
the right relays stop once the two sides can reach each other.
"""

from hearthnet.lab.ledgersim.cluster import Cluster, Node
from hearthnet.lab.ledgersim.operators import Operated
from hearthnet.lab.ledgersim.referee import Violation
from hearthnet.lab.ledgersim.story import small_cluster
from hearthnet.ledger.consensus.replica import Replica
from hearthnet.ledger.follow import checkpoints

# Three heartbeats.
MEETING_SECONDS = 16.0


class Partings(Operated):
    losses = latenesses = (0,)

    @staticmethod
    def cluster(seed: int) -> Cluster:
        return small_cluster(seed, 7, 7).with_presence()

    def rage(self) -> None:
        random, cluster, world = self._random, self._cluster, self._world
        survivors = random.sample(cluster.relays, random.randint(1, 2))
        others = [node for node in cluster.relays if node not in survivors]
        self._part(survivors, others)
        cluster.accuse(random.choice(others))
        world.run(random.choice((8, 24, 24, 50)))
        if dead := random.random() < 0.3:
            for node in others:
                node.crash()
        world.run(2)
        self._recover(others, survivors)
        world.run(6)
        cluster.accuse(survivors[0])
        world.run(random.choice((6, 6, 120)))
        for node in random.sample(others, random.randint(1, len(others))) if dead else ():
            node.start()
        kept = _ledger(survivors[0]).chain.archive
        if not kept.recovered:
            raise Violation("no progress: the survivors have not recovered the ledger")
        self._note("meetings of branches")
        world.heal()
        world.run(MEETING_SECONDS)
        if going_on := [node.name for node in others if node.ledger and not node.ledger.forked_at()]:
            raise Violation(f"unnoticed fork: {going_on[0]} lacks the recovery, and has not stopped")
        stopped = [bool(_ledger(node).forked_at()) for node in survivors]
        if dead and any(stopped):
            raise Violation("false alarm: blocks that the founders gave up have stopped the survivors")
        if not dead and kept.head(kept.recovered.head.height) and not all(stopped):
            raise Violation(
                "unnoticed fork: the survivors go on beside a branch that outlived their recovery"
            )
        self._choose(survivors, others)

    def _part(self, survivors: list[Node], others: list[Node]) -> None:
        cluster, referee = self._cluster, self._referee
        self.liars = cluster.relays
        cluster.entries_of = lambda _: survivors  # type: ignore[method-assign,assignment]
        cluster.on_start = lambda node, ledger: None if node in others else referee.on_start(node, ledger)
        for node in others:
            referee.excuse_absence(node)
            referee.excuse_votes(node)
        cluster.start()
        self._world.run(self._random.uniform(6, 12))
        self._world.isolate(node.machine for node in others)

    def _choose(self, survivors: list[Node], others: list[Node]) -> None:
        """The founder guide's way out."""
        for node in others:
            node.crash()
        if any(_ledger(node).forked_at() for node in survivors):
            self._world.run(5)
            self._recover(
                [node for node in others if node.id in _ledger(survivors[0]).roster.nodes], survivors
            )
        self._world.run(20)
        chosen = _ledger(survivors[0])
        for node in others:
            self._join(node, checkpoints.pack(chosen.head, chosen.roster))
            node.start()
        self._world.run_until(lambda: all(_ledger(node).leased() for node in others), 2 * MEETING_SECONDS)
        for node in others:
            self._referee.on_start(node, _ledger(node))


def _ledger(node: Node) -> Replica:
    assert isinstance(node.ledger, Replica)
    return node.ledger

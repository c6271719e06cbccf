"""Replicas and followers in simulated time, with a referee watching."""

from collections.abc import Callable, Iterable

from hearthnet.lab.ledgersim.cluster import HOSTS, Cluster, Node
from hearthnet.lab.ledgersim.referee import Referee
from hearthnet.ledger.follow.messages import MESSAGES, Message
from hearthnet.ledger.records import Parameters, Verdict

Meddler = Callable[[Node, Node, Message], Message | None]


class Rig(Cluster):
    """Relays renew their presence. `meddle` may change each message, or drop it."""

    def __init__(self, relays: int = 4, followers: int = 1, seed: int = 1, hosts=HOSTS, **parameters) -> None:
        super().__init__(seed, relays, followers, Parameters(jury_size=1, min_jurors=1, **parameters), hosts)
        self.referee = Referee(self)
        self.meddle: Meddler = lambda sender, receiver, message: message
        self.on_start, self.fate = self.referee.on_start, self._fate
        self.present = True

    def _fate(self, sender: Node, receiver: Node, encoded: bytes) -> list[tuple[float, bytes]]:
        message = self.meddle(sender, receiver, MESSAGES.decode(encoded))
        return self.prompt_delivery(sender, receiver, MESSAGES.encode(message)) if message else []

    def run(self, seconds: float) -> "Rig":
        self.world.run(seconds)
        return self

    def serves_within(self, seconds: float, nodes: Iterable[Node] | None = None) -> bool:
        """Whether the running nodes all come to hold a lease on a head newer than any there is now."""
        height = self.referee.height
        ledgers = [node.ledger for node in nodes or self.nodes if node.ledger]
        return self.world.run_until(
            lambda: all(each.height > height and each.leased() for each in ledgers), seconds
        )

    def convict(self, through: Node | None = None) -> None:
        count = len(self.referee.verdicts)
        self.accuse(through or next(node for node in self.relays if node.ledger))
        assert self.world.run_until(lambda: len(self.referee.verdicts) > count, 15)

    def listed_verdicts(self, node: Node) -> list[Verdict] | None:
        pages = []
        node.ledger.verdicts(0, pages.append)
        assert self.world.run_until(lambda: pages, 15)
        return pages[0]

    def lists_all_verdicts(self, node: Node) -> bool:
        return self.listed_verdicts(node) == [verdict for _, verdict in sorted(self.referee.verdicts.items())]


def restart(node: Node, disk: dict[bytes, bytes] | None = None) -> None:
    """`disk` replaces all that the node had, its checkpoint too."""
    node.crash()
    if disk is not None:
        node.machine.store.replace(disk)
    node.start()

"""A story is faults on a cluster with bad links, and then a calm in which every node must be served again.

Unlike a scenario's faults, a story's can strike at a message, and can depend on what the nodes hold.
"""

import logging
from abc import ABC, abstractmethod
from collections import Counter
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import nullcontext
from functools import partial
from unittest.mock import patch

from hearthnet.lab import events, operators
from hearthnet.lab.backends import readings
from hearthnet.lab.events import Event, Refereed
from hearthnet.lab.launch.plan import Plan
from hearthnet.lab.ledgersim.cluster import HOSTS, Cluster, Delivery, Node
from hearthnet.lab.ledgersim.referee import HONEST_SKEW_SECONDS, Referee, Violation
from hearthnet.ledger import seating
from hearthnet.ledger.consensus import pieces
from hearthnet.ledger.consensus.replica import Replica
from hearthnet.ledger.follow.blocks import Recovery
from hearthnet.ledger.follow.follower import Follower
from hearthnet.ledger.follow.messages import MESSAGES, Message, Proposal, Vote
from hearthnet.ledger.follow.tracker import Tracker
from hearthnet.ledger.records import Parameters
from hearthnet.net.runtime import PeerError

log = logging.getLogger(__name__)

# The storm may leave a bare quorum at a late view, with long timeouts. How soon service returns is reported.
CALM_SECONDS = 60.0
GROWING_SECONDS = 120.0
# Networks in which one or two founders bring in most relays, so that some get no seat. Of more than ten
# relays, two would collude, and could be half of those that a recovery leaves.
LOPSIDED = ((4, 1, 1, 1), (5, 1, 1, 1, 1), (4, 4, 1, 1), (6, 2, 1, 1), (4, 3, 1, 1, 1))

Disks = dict[Node, dict[bytes, bytes]]


class Story(Cluster, ABC):
    sizes: Sequence[tuple[int, int]] = ((7, 7),)
    """The relays and the seats, of which seeds take each in turn."""
    trees: Sequence[Sequence[int]] = ()
    """In place of those, the relays of each founder's tree."""
    hosts = HOSTS
    hosts_run = False
    present = True
    losses: Sequence[float] = (0, 0, 0.02)
    latenesses: Sequence[float] = (0, 0.03)
    """The shares of messages that are lost and late are drawn from these."""

    def __init__(self, seed: int, parameters: Parameters | None = None, name: str = "") -> None:
        trees = self.trees[seed % len(self.trees)] if self.trees else ()
        relays, seats = (len(trees), 31) if trees else self.sizes[seed % len(self.sizes)]
        brisk = Parameters(
            epoch_seconds=6.0,
            lease_seconds=8.0,
            committee_seats=seats,
            snapshot_blocks=(3, 5, 128)[seed // 6 % 3],
            jury_size=1,
            min_jurors=1,
            doors=1,
        )
        super().__init__(seed, relays, 1, parameters or brisk, self.hosts, name)
        for tree, size in enumerate(trees):
            for _ in range(size - 1):
                self.invite_relay(tree)
        self.host_nodes = self.add_hosts() if self.hosts_run else []
        self.referee = Referee(self)
        self.signers = self.founders()
        self.liars: list[Node] = []
        """Nodes that others may rightly blame."""
        self.raging = True
        self._counts: Counter[str] = Counter()
        self._last_sent: tuple[bytes, Message] | None = None
        self._loss, self._lateness = map(self.random.choice, (self.losses, self.latenesses))
        for node in self.nodes:
            node.machine.skew = self.random.uniform(-HONEST_SKEW_SECONDS, HONEST_SKEW_SECONDS)

    @classmethod
    def play(cls, seed: int, coded: bool = False) -> list[Event]:
        """With `coded`, even these small blocks are cut into pieces."""
        story = cls(seed)
        with patch.object(pieces, "SPARE_BYTES", 0) if coded else nullcontext():
            story.rage()
            story.end()
            return story.calm()

    @abstractmethod
    def rage(self) -> None:
        """Start the cluster, and run it through the faults."""

    def end(self) -> None:
        """Mend whatever the ledger needs in order to serve again."""
        self.raging = False
        self.mend()

    def on_start(self, node: Node, ledger: Replica | Follower) -> None:
        self.referee.on_start(node, ledger)

    def on_send(self, sender: Node, message: Message) -> None:
        """Shown each message as it leaves."""

    def on_accusation(self, sender: Node, receiver: Node, error: PeerError) -> None:
        if sender not in self.liars:
            raise Violation(f"false accusation: {receiver.name} of {sender.name}: {error}")

    def fate(self, sender: Node, receiver: Node, encoded: bytes) -> list[Delivery]:
        if not self._last_sent or self._last_sent[0] is not encoded:
            self._last_sent = (encoded, MESSAGES.decode(encoded))
            self.referee.on_send(sender, self._last_sent[1])
            self.on_send(sender, self._last_sent[1])
        message = self._last_sent[1]
        if log.isEnabledFor(logging.DEBUG):
            log.debug("%8.3f %s > %s: %s", self.world.time, sender.name, receiver.name, _summary(message))
        return self.deliveries(sender, receiver, message, encoded)

    def deliveries(self, sender: Node, receiver: Node, message: Message, encoded: bytes) -> list[Delivery]:
        random = self.random
        prompt = (0.005 + 0.1 * random.random(), encoded)
        luck = random.random() if self.raging else 1.0
        if luck < self._loss:
            return []
        if luck < self._loss + self._lateness:
            late = (random.expovariate(0.7), encoded)
            return [late, prompt] if random.random() < 0.2 else [late]
        return [prompt]

    def note(self, fault: str, *victims: Node) -> None:
        self._counts[fault] += 1
        log.debug("%8.3f %s %s", self.world.time, fault.upper(), " ".join(node.name for node in victims))

    def run(self, seconds: float) -> None:
        """Let time pass, with a verdict on its way now and then."""
        end = self.world.time + seconds
        while self.world.time < end:
            self.world.run(min(self.random.uniform(0, 4), end - self.world.time))
            self.referee.check_nodes()
            self.may_accuse(self.random.choice(self.nodes), 0.15)

    def may_accuse(self, node: Node, chance: float) -> None:
        if node.ledger and not node.machine.paused and self.random.random() < chance:
            self.accuse(node)

    def await_blocks(self, count: int, seconds: float) -> bool:
        height = self.referee.height + count
        return self.world.run_until(lambda: self.referee.height >= height, seconds)

    def later(self, delay: float, action: Callable[[], object]) -> None:
        self.world.at(self.world.time + delay, lambda: self.raging and action())

    def isolate(self, nodes: Iterable[Node]) -> None:
        self.world.isolate(node.machine for node in nodes)

    def mend(self) -> None:
        self.world.heal()
        self.revive(*self.nodes)

    def revive(self, *nodes: Node) -> None:
        for node in nodes:
            node.machine.store.full = False
            node.machine.resume()
            if node.ledger is None:
                node.start()
                self.note("restarts", node)

    def remove(self, nodes: Sequence[Node], how: str = "crashes") -> None:
        """Keep these from their work until they are revived."""
        self.note(how, *nodes)
        for node in nodes:
            if how == "crashes":
                node.crash()
            elif how == "pauses":
                node.machine.pause()
            elif how == "partitions":
                self.isolate([node])
            elif how == "full disks":
                node.machine.store.full = True
            elif how == "leaves" and node.presence:
                node.presence.leave()
                self.world.at(self.world.time + 5, node.crash)

    def give_link(self, node: Node, friend: Tracker) -> None:
        operators.give_link(self.genesis, node.machine, friend)
        self.note("join links", node)

    def draft(self, relay: Node, gone: Iterable[Node], witnesses: int = 0) -> Recovery:
        roster = relay.replica.roster
        listed = [node.id for node in gone if node.id in roster.nodes]
        keys = [key for key in self.signers if key.id in roster.founders.active]
        return operators.draft_recovery(self.genesis, relay.machine, relay.replica, listed, keys, witnesses)

    def recover(self, among: Iterable[Node], gone: Iterable[Node], draft: Recovery | None = None) -> None:
        """As the founders would, at the furthest relay that they reach."""
        relay = furthest(among)
        draft = draft or self.draft(relay, gone)
        relay.crash()
        operators.apply_recovery(self.genesis, relay.machine, draft)
        relay.start()
        self.note("recoveries", relay)

    def calm(self) -> list[Event]:
        world, referee = self.world, self.referee
        began, height, count = world.time, referee.height, len(referee.verdicts)
        live = {node: node.ledger for node in self.nodes if node.ledger}
        while not all(ledger.height > height and ledger.leased() for ledger in live.values()):
            if world.time > began + CALM_SECONDS:
                heights = {node.name: ledger.height for node, ledger in live.items()}
                raise Violation(f"no progress: {heights}")
            world.run(0.25)
            referee.check_nodes()
        self._counts["verdicts"] = len(referee.verdicts)
        self._counts["hand-overs"] = sum(bool(head.successor) for head in referee.heads.values())
        found = Refereed(referee.height, {**self._counts, "seconds_to_recover": round(world.time - began, 2)})
        return [*self._planned(), *self.read(live, count), found]

    def read(self, live: Mapping[Node, Replica | Follower], count: int) -> list[Event]:
        """What these nodes say, and what was committed. Each must list at least `count` verdicts."""
        world, began = self.world, self.world.time
        lists: dict[Node, tuple[events.Verdict, ...]] = {}
        for node, ledger in live.items():
            readings.list_verdicts(ledger, partial(lists.__setitem__, node), insist=True)
        world.run_until(lambda: len(lists) == len(live), CALM_SECONDS)
        committed = tuple(readings.as_listed(each) for _, each in sorted(self.referee.verdicts.items()))
        history: list[Event] = [events.Listing("referee", began, world.time, 0, committed)]
        for node, ledger in live.items():
            if node not in lists or not count <= len(lists[node]) <= len(committed):
                raise Violation(f"lost verdict: {node.name} doesn't list the {count} committed")
            history.append(events.Listing(node.name, began, world.time, 0, lists[node]))
            history.append(readings.status(node.name, ledger, began, world.time, ready=True))
        return history

    def _planned(self) -> list[Event]:
        """Any host may be convicted here, so all count as cheats."""
        sizes = {"relay": len(self.by_id), "host": self.hosts, "gateway": 0}
        plan = Plan(seed="", sizes=sizes, cheats={"swap": self.hosts}, parameters=self.genesis.parameters)
        ids = (host.hex()[: events.ID_DIGITS] for host in self.host_keys)
        return [events.Planned(1, plan, 0), *(events.Named(f"host-{n}", id) for n, id in enumerate(ids))]


def copy_disks(nodes: Iterable[Node]) -> Disks:
    return {node: dict(node.machine.store.synced) for node in nodes}


def furthest(relays: Iterable[Node]) -> Node:
    return max(relays, key=lambda node: node.ledger.height if node.ledger else -1)


def await_seats(cluster: Cluster) -> None:
    """Run a lopsided network until every relay knows that all are listed, and as many sit as may."""

    def has_grown(node: Node) -> bool:
        roster = node.replica.roster
        due = seating.seated(roster.relays(), seating.Rule.of(roster))
        return len(roster.relay_numbers) == len(cluster.relays) and len(roster.epoch.committee) == len(due)

    if not cluster.world.run_until(lambda: all(map(has_grown, cluster.relays)), GROWING_SECONDS):
        raise Violation("no progress: the guests are not listed, or have no seats")


def _summary(message: Message) -> str:
    words = [type(message).__name__]
    for name in ("height", "view", "after", "again", "rejoining"):
        if hasattr(message, name):
            words.append(f"{name}={getattr(message, name)}")
    for each in (message,) if isinstance(message, Vote) else getattr(message, "certificates", ()):
        words.append(f"{each.kind.name}({each.view}, {each.head[:3].hex()})")
    if isinstance(message, Proposal) and message.parcel:
        words.append(message.parcel.head.digest()[:3].hex())
    return " ".join(words)

"""A story of calls and answers, with real hosts' presences and doors' reporters over real consensus."""

from functools import partial
from math import inf

from hearthnet.crypto.sealing import SealingKeys
from hearthnet.lab.ledgersim.cluster import CheapUsurper, LooseLink, Node, application_of
from hearthnet.lab.ledgersim.referee import Violation
from hearthnet.lab.ledgersim.story import Story, furthest
from hearthnet.ledger.consensus.replica import Replica
from hearthnet.ledger.follow.follower import Follower
from hearthnet.ledger.follow.presence import Presence
from hearthnet.ledger.records import Parameters
from hearthnet.ledger.roster import Roster, serving
from hearthnet.ledger.state.transactions import decode_transaction
from hearthnet.net.runtime import Link
from hearthnet.relay.reporter import Reporter

# What the docs promise: an outage is counted, and a return is, within these.
NOTICE_SECONDS = 30.0
RETURN_SECONDS = 15.0


class _DoorLink(LooseLink):
    """All that a door sends here is the word that the host is called."""

    def send(self, message: bytes) -> None:
        host = self._far
        if host.ledger:
            host.cluster.world.at(host.cluster.world.time + 0.05, host.ledger.hurry, host.machine)


class _Censor(CheapUsurper):
    vetoes = False

    def censors(self, data: bytes) -> bool:
        return decode_transaction(data).signer not in self.ring


class Calls(Story):
    """Hosts die, pause, leave and return. One door calls every guest, and as leader censors all others."""

    hosts, hosts_run = 10, True
    losses = latenesses = (0,)

    def __init__(self, seed: int) -> None:
        epoch, doors = (20.0, 600.0)[seed % 2], (3, 5)[seed // 2 % 2]
        super().__init__(seed, Parameters(epoch_seconds=epoch, doors=doors, jury_size=1, min_jurors=1))
        self.present_hosts = []
        self._ids = dict(zip(self.host_nodes, self.host_keys, strict=True))
        self._links: dict[bytes, list[Link]] = {}
        self._steady: list[Node] = []
        """The hosts that are up, and that the ledger has counted since they came."""
        self._liar, *self._honest = self.random.sample(self.relays, len(self.relays))
        self._liar.build = partial(_Censor, ring={self._liar.id, self._ids[self.host_nodes[0]]})

    def on_start(self, node: Node, ledger: Replica | Follower) -> None:
        super().on_start(node, ledger)
        if node.key:
            # Relays have no links to each other here, so only the liar acts as a sentinel.
            links, dialling = ({}, 0.0) if node is self._liar else (self._links, inf)
            Reporter(node.machine, node.replica, node.key, links, lambda: dialling)
        elif key := node.host_key:
            sealing = SealingKeys(node.machine.random)
            node.presence = Presence(node.machine, ledger, key, sealing, application_of(key, False))

    def rage(self) -> None:
        random = self.random
        self.start()
        self._return()
        for _ in range(random.choice((1, 2))):
            self._watch(random.uniform(0, 15))
            if random.random() < 0.4:
                door = random.choice(self._honest)
                door.crash()
                self.later(random.uniform(0, 5), partial(self.revive, door))
                self.note("restarts of doors", door)
            elif random.random() < 0.3:
                self._halt()
            self._go(random.sample(self.host_nodes, random.choice((1, 3, 5, 6, 8, self.hosts))))
            self._return()
        self.accuse(self._honest[0])
        self.world.run(6)

    def _halt(self) -> None:
        """The ledger stops while calls are open, for longer than the time to answer."""
        self.world.run_until(lambda: any(host.called for host in self._roster.hosts()), 20)
        stopped = self.random.sample(self._honest, 3)
        self.note("halts in mid-call", *stopped)
        self.remove(stopped, "pauses")
        self._watch(self.random.uniform(5, 25))
        self.revive(*stopped)
        self._watch(15)

    def _go(self, hosts: list[Node]) -> None:
        self.remove(hosts, self.random.choice(("crashes", "crashes", "pauses", "leaves")))
        for host in hosts:
            self._steady.remove(host)
            del self._links[self._ids[host]]
        self._watch(NOTICE_SECONDS)
        roster, up = self._roster, self.hosts - len(hosts)
        if (roster.present, roster.closed) != (up, 5 * up <= 2 * self.hosts):
            raise Violation(
                f"wrong count: {roster.present} are present, and {up} up; closed: {roster.closed}"
            )

    def _return(self) -> None:
        for host in self.host_nodes:
            self.revive(host)
            self._links[self._ids[host]] = [_DoorLink(self._liar, host, host.name)]
        self._watch(RETURN_SECONDS)
        if (present := self._roster.present) != self.hosts:
            raise Violation(f"wrong count: {present} of {self.hosts} are present after their return")
        self._steady = list(self.host_nodes)

    def _watch(self, seconds: float) -> None:
        for _ in range(round(seconds)):
            self.world.run(1)
            self.referee.check_nodes()
            for host in self._steady:
                if not serving(self._roster.nodes[self._ids[host]]):
                    raise Violation(f"live host silenced: {host.name}")

    @property
    def _roster(self) -> Roster:
        return furthest(self._honest).replica.roster

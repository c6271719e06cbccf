"""Replicas and followers on `World` machines, joined by links that promise nothing.

Real links are ordered and reliable until they close. These may lose, repeat and reorder every message,
which covers all that closing and redialling can do, and they skip the ciphers.
"""

from collections.abc import Callable
from functools import cache, partial
from typing import cast

from msgspec.structs import replace

from hearthnet.crypto.hashing import digest, u64
from hearthnet.crypto.sealing import SealingKeys
from hearthnet.crypto.signing import SigningKey
from hearthnet.lab.byzantine.ledger import UsurpingReplica
from hearthnet.lab.ledgersim.cheap import CHEAP
from hearthnet.lab.world import START_OF_TIME, Machine, World
from hearthnet.ledger.consensus.replica import Replica
from hearthnet.ledger.follow.follower import Follower
from hearthnet.ledger.follow.messages import MESSAGES, Inquiry, Testimony
from hearthnet.ledger.follow.presence import Presence
from hearthnet.ledger.follow.witness import testimony_subject, vouch
from hearthnet.ledger.jury import jury
from hearthnet.ledger.records import Genesis, Parameters, Standing
from hearthnet.ledger.state.founding import found
from hearthnet.ledger.state.transactions import (
    Application,
    Finding,
    Invite,
    Join,
    Opinion,
    Renew,
    encode_transaction,
)
from hearthnet.models.standin import STANDIN
from hearthnet.net.relay_links import LONGEST_REDIAL_SECONDS
from hearthnet.net.runtime import PeerError

HOSTS = 8
LINKS_PER_FOLLOWER = 3
# The cluster signs presences for nodes that don't, well within the shortest time that one lasts.
RENEWAL_SECONDS = 25.0
LOOK_SECONDS = 3.0

# How every encoded inquiry begins, which spares decoding each message.
_INQUIRY = MESSAGES.encode(Inquiry(bytes(32), bytes(32)))[:3]

Delivery = tuple[float, bytes]
"""A delay, and the message that arrives after it."""


class CheapReplica(Replica):
    scheme = CHEAP

    def send(self, relay: bytes, message: bytes) -> None:
        """A lone relay's inquiries go only to itself, and the blank witnesses must hear them."""
        super().send(relay, message)
        if relay == self.voter.id and message.startswith(_INQUIRY):
            self._send(relay, message)


class CheapUsurper(UsurpingReplica):
    scheme = CHEAP


class CheapFollower(Follower):
    scheme = CHEAP


@cache
def key_of(role: str, index: int) -> SigningKey:
    return SigningKey(digest(b"simulated key", role.encode(), u64(index)))


@cache
def application_of(key: SigningKey, relay: bool = True) -> Application:
    """Every node is its own operator."""
    if relay:
        return Application.for_relay(key, key, f"{key.id[:8].hex()}.invalid:7000")
    return Application.for_host(key, key, STANDIN.name, 2500)


@cache
def genesis_of(relays: int, hosts: int, name: str, time: int) -> Genesis:
    applications = {}
    for role, count in (("relay", relays), ("host", hosts)):
        for key in map(partial(key_of, role), range(count)):
            applications[key.id] = application_of(key, relay=role == "relay")
    return found(name, time, Parameters(), [STANDIN], applications)


class Node:
    """A machine, and what runs on it. Twins are two nodes with one key."""

    def __init__(self, cluster: "Cluster", name: str, key: SigningKey | None) -> None:
        self.cluster = cluster
        self.name = name
        self.key = key
        self.id = key.id if key else b""
        self.machine: Machine = cluster.world.machine(name)
        self.ledger: Replica | Follower | None = None
        self.build: Callable[..., Replica] = CheapReplica
        self.presence: Presence | None = None
        self.invitation = b""
        self.inquiry: Inquiry | None = None
        """A seat's last that the blank witnesses answered."""
        self.entries: list[Node] = []
        self.host_key: SigningKey | None = None
        """Set for a follower that bears witness as a host does."""
        self._links: dict[Node, LooseLink] = {}

    @property
    def replica(self) -> Replica:
        assert isinstance(self.ledger, Replica)
        return self.ledger

    def link_to(self, other: "Node") -> "LooseLink":
        if other not in self._links:
            self._links[other] = LooseLink(self, other, other.name)
        return self._links[other]

    def new_link_to(self, other: "Node", address: str) -> "LooseLink":
        return LooseLink(self, other, address)

    def start(self) -> None:
        cluster, machine = self.cluster, self.machine
        if self.key:
            self.ledger = self.build(machine, cluster.genesis, machine.store, self.key, self._send)
            if cluster.present:
                application = replace(application_of(self.key), invitation=self.invitation)
                self.presence = Presence(
                    machine, self.ledger, self.key, SealingKeys(machine.random), application
                )
            cluster.link_anew(self)
        else:
            self.ledger = CheapFollower(machine, cluster.genesis, machine.store)
            self.ledger.witness.invitation = self.invitation
            self.entries = list(cluster.entries_of(self))
            for relay in self.entries:
                self.ledger.link_up(self.link_to(relay), self.host_key)
        cluster.on_start(self, self.ledger)

    def crash(self) -> None:
        self.machine.crash()
        self.ledger = None

    def lose_disk(self, contents: dict[bytes, bytes]) -> None:
        self.machine.lose_disk(self.cluster.genesis, contents)

    def _send(self, relay: bytes, message: bytes) -> None:
        if message.startswith(_INQUIRY):
            self.cluster.testify(self, cast(Inquiry, MESSAGES.decode(message)))
        for receiver in self.cluster.by_id.get(relay, ()) if relay != self.id else ():
            self.cluster.carry(self, receiver, message)


class LooseLink:
    backlog = received = 0
    trouble = ""

    def __init__(self, near: Node, far: Node, address: str) -> None:
        self.peer = far.id or None
        self.address = address
        self._near = near
        self._far = far

    def send(self, message: bytes) -> None:
        self._near.cluster.carry(self._near, self._far, message)

    def expect(self) -> None:
        """Silence never closes these links."""

    def close(self) -> None:
        self._near.cluster.on_accusation(self._far, self._near, PeerError("the link was closed"))


class Cluster:
    present = False
    """Whether relays renew their presence."""

    def __init__(
        self,
        seed: int,
        relays: int,
        followers: int,
        parameters: Parameters,
        hosts: int = HOSTS,
        name: str = "",
    ) -> None:
        self.world = World(seed)
        self.random = self.world.random
        founded = genesis_of(relays, hosts, "simulated", int(START_OF_TIME * 1000) - 1)
        self.genesis = replace(founded, name=name or f"simulated {seed}", parameters=parameters)
        self.relays: list[Node] = []
        self.by_id: dict[bytes, list[Node]] = {}
        for index in range(relays):
            self.add_relay(f"relay{index}", key_of("relay", index))
        self.followers = [Node(self, f"follower{index}", None) for index in range(followers)]
        self.host_keys = {key.id: key for key in map(partial(key_of, "host"), range(hosts))}
        self.present_hosts = list(self.host_keys.values())
        self.blank_witnesses = list(self.host_keys.values())
        """Hosts that don't run here, and tell any seat which asks that they have seen nothing."""
        self._renew_at = 0.0

    @property
    def nodes(self) -> list[Node]:
        return self.relays + self.followers

    def add_relay(self, name: str, key: SigningKey) -> Node:
        node = Node(self, name, key)
        self.relays.append(node)
        self.by_id.setdefault(key.id, []).append(node)
        return node

    def founders(self) -> list[SigningKey]:
        relays = len(self.genesis.founders) - len(self.host_keys)
        return [*self.host_keys.values(), *map(partial(key_of, "relay"), range(relays))]

    def invite_relay(self, tree: int | None = None) -> Node:
        """As a guest of that founding relay. By default they take turns, which keeps their trees even."""
        key = key_of("relay", len(self.relays))
        inviters = self.founders()[len(self.host_keys) :]
        inviter = inviters[len(self.relays) % len(inviters) if tree is None else tree]
        node = self.add_relay(f"relay{len(self.relays)}", key)
        node.invitation = encode_transaction(self.genesis.network(), inviter, Invite(key.id))
        return node

    def entries_of(self, follower: Node) -> list[Node]:
        return self.random.sample(self.relays, min(LINKS_PER_FOLLOWER, len(self.relays)))

    def add_hosts(self) -> list[Node]:
        """Have every host follow the ledger, and testify to what it has seen."""
        self.blank_witnesses = []
        for index, key in enumerate(self.host_keys.values()):
            self.followers.append(node := Node(self, f"host{index}", None))
            node.host_key = key
        return self.followers[-len(self.host_keys) :]

    def link_anew(self, relay: Node) -> None:
        """A relay that restarts has lost its links, and its followers dial again."""

        def dial(node: Node) -> None:
            if isinstance(node.ledger, Follower):
                node.ledger.link_down(link := node.link_to(relay))
                node.ledger.link_up(link, node.host_key)

        for node in self.followers:
            if node.ledger and node.host_key and relay in node.entries:
                delay = LONGEST_REDIAL_SECONDS * self.random.random()
                self.world.at(self.world.time + delay, partial(dial, node), node.machine)

    def start(self) -> "Cluster":
        for node in self.nodes:
            node.start()
        if not self._renew_at:
            self._keep_present()
        return self

    def _keep_present(self) -> None:
        """No host runs here, and without members that are present the network would close."""
        self.world.at(self.world.time + LOOK_SECONDS, self._keep_present)
        if due := self.world.time >= self._renew_at:
            self._renew_at = self.world.time + RENEWAL_SECONDS
        running = [node.ledger for node in self.relays if node.ledger and not node.machine.paused]
        ledgers = sorted(running, key=lambda ledger: -ledger.height)[:2]
        relays = [] if self.present else [nodes[0].key for nodes in self.by_id.values() if nodes[0].key]
        for key in self.present_hosts + relays if ledgers else ():
            time, node = ledgers[0].time, ledgers[0].roster.nodes.get(key.id)
            wanted = not node or due or node.called or not node.sealing_key
            if wanted and not (node and node.standing is Standing.DROPPED):
                application = application_of(key, relay=key.id in self.by_id)
                body = Renew(time, key.id) if node else Join(time, key.id, application)
                for ledger in ledgers:
                    ledger.submit(encode_transaction(self.genesis.network(), key, body))

    def on_start(self, node: Node, ledger: Replica | Follower) -> None:
        """Told whenever a node starts."""

    def on_accusation(self, sender: Node, receiver: Node, error: PeerError) -> None:
        raise error

    def prompt_delivery(self, sender: Node, receiver: Node, encoded: bytes) -> list[Delivery]:
        return [(0.005 + 0.04 * self.random.random(), encoded)]

    fate = prompt_delivery

    def carry(self, sender: Node, receiver: Node, message: bytes) -> None:
        world = self.world
        for delay, arriving in self.fate(sender, receiver, message):
            if receiver.ledger and world.reaches(sender.machine, receiver.machine):
                world.at(
                    world.time + delay, partial(self.deliver, sender, receiver, arriving), receiver.machine
                )

    def testify(self, seat: Node, inquiry: Inquiry) -> None:
        if inquiry == seat.inquiry:
            return
        seat.inquiry, subject = inquiry, testimony_subject(inquiry.nonce, 0)
        for key in self.blank_witnesses:
            answer = MESSAGES.encode(Testimony(inquiry.seat, 0, vouch(key, self.genesis.network(), subject)))
            self.world.at(self.world.time + 0.1, partial(self.deliver, seat, seat, answer), seat.machine)

    def deliver(self, sender: Node, receiver: Node, message: bytes) -> None:
        assert receiver.ledger
        try:
            receiver.ledger.on_message(receiver.link_to(sender), message)
        except PeerError as error:
            self.on_accusation(sender, receiver, error)

    def accuse(self, through: Node, accused: bytes | None = None) -> bytes | None:
        """Submit findings that convict the `accused`, or any host that is still verified. Returns its id."""
        assert through.ledger
        roster = through.ledger.roster
        hosts = [host for host in roster.hosts() if host.standing is Standing.VERIFIED]
        if not hosts:
            return None
        host = roster.nodes[accused] if accused else self.random.choice(hosts)
        drawn = jury(roster, roster.epoch.number, host)
        finding = Finding(roster.epoch.number, host.id, bytes(32), Opinion.FAIL)
        for juror in drawn.jurors[: drawn.bar]:
            through.ledger.submit(encode_transaction(roster.network, self.host_keys[juror.id], finding))
        return host.id

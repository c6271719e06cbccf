"""Judges a simulated run from outside: from what nodes send, and from what they show their users."""

from collections import Counter
from collections.abc import Sequence
from functools import partial

from hearthnet.lab.ledgersim.cluster import Cluster, Node
from hearthnet.lab.world import START_OF_TIME
from hearthnet.ledger.follow.blocks import CLOCK_TOLERANCE_MS, Head, Kind
from hearthnet.ledger.follow.messages import Message, Proposal, Vote
from hearthnet.ledger.follow.tracker import Tracker
from hearthnet.ledger.records import Verdict
from hearthnet.ledger.roster import Change, Judged, Roster

# Clocks that count as right are within this of the truth.
HONEST_SKEW_SECONDS = 0.5
# A relay that has been up and linked for this long has been heard from.
HEARD_SECONDS = 15.0
# Writes that wait for a full disk, each with all that its callback holds in memory.
MAX_WAITING_WRITES = 30
_BLOCK_TIME_ERROR = CLOCK_TOLERANCE_MS / 1000 + HONEST_SKEW_SECONDS


class Violation(Exception):
    """A broken promise."""


class Referee:
    def __init__(self, cluster: Cluster) -> None:
        self.height = 0
        self.heads: dict[int, Head] = {}
        self.verdicts: dict[int, Verdict] = {}
        self.excused: set[bytes] = set()
        """Relays that may contradict themselves: twins, and those that resume by roll call on a lost disk."""
        self.ring: set[bytes] = set()
        """Relays that collude to take the committee."""
        self.committee = Counter[bytes]()
        """Each relay's seats."""
        self.clock_errors = {0.0}
        """By how much all relays' clocks have been wrong together."""
        self.last_finalized: dict[Node, int] = {}
        """The greatest height at which each node has voted to finalize."""
        self._cluster = cluster
        self._listed: set[bytes] = set()
        self._absent: set[bytes] = set()
        self._started: dict[bytes, float] = {}
        self._votes: dict[tuple[bytes, int, int, Kind], bytes] = {}
        self._proposed: dict[Head, float] = {}
        self._committed: dict[int, float] = {}

    def excuse_votes(self, *nodes: Node) -> None:
        self.excused.update(node.id for node in nodes)

    def excuse_absence(self, *nodes: Node) -> None:
        """They may be unlisted from now on."""
        self._absent.update(node.id for node in nodes)

    def give_up_above(self, height: int) -> None:
        """The founders abandon the later blocks, none of which has a verdict."""
        for later in range(height + 1, self.height + 1):
            self.heads.pop(later, None)
            self._committed.pop(later, None)
        self.height = height

    def on_start(self, node: Node, ledger: Tracker) -> None:
        self._started[node.id] = self._cluster.world.time
        ledger.watch(partial(self._on_advance, node, ledger))
        self._on_advance(node, ledger, ())

    def on_send(self, sender: Node, message: Message) -> None:
        if isinstance(message, Proposal) and message.parcel:
            self._proposed.setdefault(message.parcel.head, self._cluster.world.time)
        if isinstance(message, Vote) and message.kind is Kind.FINALIZE:
            self.last_finalized[sender] = message.height
        if isinstance(message, Vote) and sender.id and sender.id not in self.excused:
            ballot = (sender.id, message.height, message.view)
            rival = {Kind.NULLIFY: Kind.FINALIZE, Kind.FINALIZE: Kind.NULLIFY}.get(message.kind)
            earlier = self._votes.setdefault((*ballot, message.kind), message.head)
            if earlier != message.head or (rival and (*ballot, rival) in self._votes):
                raise Violation(f"double vote: {sender.name} at height {message.height}, view {message.view}")

    def check_nodes(self) -> None:
        """No node may hold a lease on a roster superseded over a lease ago, or grow without end."""
        limit = self._cluster.genesis.parameters.lease_seconds + 2 * _BLOCK_TIME_ERROR
        for node in self._cluster.nodes:
            store = node.machine.store
            if store.full and sum(bool(durable) for _, durable in store._unsynced) > MAX_WAITING_WRITES:
                raise Violation(f"leak: {node.name} keeps waiting for its full disk")
            if node.ledger and node.ledger.leased():
                stale = self._cluster.world.time - self._committed[node.ledger.height]
                if stale > limit:
                    raise Violation(f"stale lease: {node.name} holds one on a head {stale:.1f} s old")

    def _on_advance(self, node: Node, ledger: Tracker, changes: Sequence[Change] | None) -> None:
        head, now = ledger.head, self._cluster.world.time
        if self.heads.setdefault(head.height, head) != head:
            raise Violation(f"fork: {node.name} has another head at height {head.height}")
        if head.height not in self._committed:
            self._committed[head.height] = now
            self.height = max(self.height, head.height)
            self._check_time(head, now)
            self._check_seats(head, ledger.roster)
        for change in changes or ():
            if isinstance(change, Judged):
                verdict = change.verdict
                if self.verdicts.setdefault(verdict.seq, verdict) != verdict:
                    raise Violation(f"fork: {node.name} has another verdict number {verdict.seq}")

    def _check_time(self, head: Head, now: float) -> None:
        date, earliest = head.date / 1000 - START_OF_TIME, self._proposed.get(head, 0) - _BLOCK_TIME_ERROR
        if head.height and not any(
            earliest <= date - off <= now + _BLOCK_TIME_ERROR for off in self.clock_errors
        ):
            raise Violation(f"wrong time: block {head.height} is dated {date:.1f} s at {now:.1f} s")

    def _check_seats(self, head: Head, roster: Roster) -> None:
        self.committee = roster.epoch.votes()
        seats, theirs = self.committee.total(), sum(self.committee[relay] for relay in self.ring)
        if theirs >= 2 * (2 * seats // 3 + 1) - seats:
            raise Violation(f"committee handed over: colluders hold {theirs} of {seats} seats")
        before, self._listed = self._listed, {relay.id for relay in roster.relays()}
        for relay in before - self._listed - self._absent - self.ring:
            node, up = (
                self._cluster.by_id[relay][0],
                self._proposed.get(head, 0) - self._started.get(relay, 0),
            )
            if self._cluster.present and node.ledger and up > HEARD_SECONDS:
                raise Violation(f"expired behind its back: {node.name} at height {head.height}")

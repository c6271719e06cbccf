"""The state that only relays keep, and the scratch copy on which a block is tried out.

Invariants:
- Every value is immutable, so a draft can share them with the committed state.
- A draft reads through to the committed state and writes only to itself. Making one copies no table.
- The roster changes only through `Draft.emit`, so followers that apply the same changes agree with it.
- All else that a draft does is in its `Writes`, so relays that apply those agree with it too.
- Tables are in no particular order. Whatever walks one sorts it first.
"""

import copy
import math
from bisect import insort
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, MutableMapping
from dataclasses import dataclass, field
from typing import Any, TypeVar

from msgspec.structs import asdict, replace

from hearthnet.ledger.jury import Jury, jury
from hearthnet.ledger.records import Age, Node, Role, Standing, Verdict
from hearthnet.ledger.ring import Ring, discard, place
from hearthnet.ledger.roster import Amended, Change, EpochSet, Judged, Listed, Roster, judging, offering
from hearthnet.net.store import apply_batch
from hearthnet.net.wire import Record

K = TypeVar("K")
V = TypeVar("V")

# Averages are whole numbers of millionths, so that every machine computes the same.
ONE = 1_000_000
Averages = tuple[int, ...]
"""A size's moving averages over a day and a week, and its fading peak."""
# More than a full block can name.
MAX_JURIES = 2048


class KeptOffer(Record, gc=False):
    """An invitation that is paid for, and whose node has yet to join."""

    key: bytes
    invitee: bytes
    quota: int
    """What it hands on."""
    refund: int
    """What its inviter gets back if it is voided."""
    until: int


class Account(Record, gc=False):
    """An identity's history. It outlasts the node's stay on the roster."""

    joined: int
    """The epoch in which it was last listed anew."""
    seen: int
    """The epoch of its last presence."""
    stamp: int = -1
    """The time in its last accepted presence or leave."""
    busy_until: int = 0
    """When the presences that it has sent so far are paid for."""
    withdrawn: int | None = None
    """The epoch in which it left or expired. None while it is present."""
    absent: Node | None = None
    """Its last record, while it is off the roster."""
    proven: bool = False
    """Whether it has ever been verified."""
    placed: bool = False
    """Whether its position was drawn from a seed that it could not know when it joined."""
    inviter: bytes = b""
    quota: int = 0
    lot: bytes = b""
    """Drawn after the invitation is spent. A host can then sit in the pool. It decides a relay's turn."""
    since: int = 0
    """The first epoch whose findings may admit or suspend it."""
    trusted_from: int = 0
    """The epoch at whose start it ceases to be a suspect or unseated."""
    suspensions: int = 0
    release: int = 0
    """The epoch at whose start its suspension runs out."""
    contradictions: int = 0
    watchable_at: int = 0
    may_watch_at: int = 0
    called_in: int = 0
    callers: tuple[int, ...] = ()
    """The last doors that opened a call of it in that epoch, since it last joined.

    For a relay, the hosts that it has called as a sentinel.
    """
    abstained: int = 0
    """The time in its last accepted `Abstain`."""
    widened: int = 0
    slots_paid: int = 0
    """The time in its last accepted `Wishes`, and when those are paid for."""
    attendance: int = ONE
    """The share of recent epochs for which it was there, as of `seen`. Earlier releases' start in full."""
    moved: int = 0
    """While it waits to change its model, the last epoch in which it took queries."""
    at_peak: int | None = None
    """Retired: before 0.5, it was in the crowd if this equalled `Registers.peak_epoch`."""
    seat_at: int = 0
    """When a new member's wait for a seat is over."""
    served: int = 0
    """The answers that an uninvited host has given since it joined or was suspended, until it is old."""
    vouched: tuple[tuple[int, int], ...] = ()
    """The jurors that have vouched for its last epoch, each with a count of its answers."""
    sponsored: tuple[bytes, ...] = ()
    """The tags that it has lately listed or renewed."""
    links: tuple[bytes, ...] = ()
    """The keys of its invitation links that have been used."""
    revoked: int = 0
    """The time of the block that took its operator's last `Revoke`."""
    kept: tuple[KeptOffer, ...] = ()
    prepared: int = 0
    """The time in its last accepted `Prepared`."""
    checked_epochs: int = 0
    """For how many more epochs of serving a host stays `checked`."""


Hosts = list[tuple[Node, Account]]


class OpenCall(Record, gc=False):
    time: int
    clock: int
    """The earliest that it can have been made, in ledger time and on `Registers.call_clock`."""
    doors: tuple[int, ...] = ()
    """Those that have made it, each once."""


class Ballot(Record):
    """When a founder last voted. The roster has what for."""

    stamp: int = -1
    orders: tuple[bytes, ...] = ()
    """Retired: the open votes of 0.2.0."""
    seen: int = 0
    """The epoch of that vote, or in which it became a founder."""
    busy_until: int = 0


class Registers(Record):
    time: int
    next_number: int
    relays: tuple[int, ...]
    uninvited_joins: int
    """How many this epoch has let in."""
    frozen_relays: tuple[int, ...]
    frozen_members: tuple[int, ...]
    """These two are the candidates for the next epoch's draws, fixed when this one began."""
    frozen_reserves: tuple[int, ...] = ()
    service: int = 0
    excused: int = 0
    """These three are unused. Blocks that 0.2.0 stored write them."""
    usual_hosts: Averages = ()
    usual_relays: Averages = ()
    """Both are empty until the first block."""
    call_clock: int = 0
    turns_taken: int = 0
    turns_due: int = 0
    """How many members the ledger has called in turn, and has yet to."""
    sample: tuple[int, ...] = ()
    """The jurors called after a halt who have yet to answer."""
    sample_weight: int = 0
    """Retired."""
    peak_members: int = 0
    """The fading peak of the verified member hosts that are present, seated or not."""
    peak_epoch: int = -1
    """Retired."""
    quotas_shown: int = 0
    """1 once the roster has every member's quota."""
    waiting: tuple[int, ...] = ()
    """The new members who may soon have seats."""
    trees_shown: int = 0
    """1 once the roster has every member's tree."""
    blunders: tuple[int, ...] = (0, 0)
    """How many young keys, and how many other hosts, this epoch has suspended for one blunder."""
    daily_peaks: tuple[int, ...] = ()
    """The most verified member hosts that were present at once on each recent day. Today comes last."""
    wary_until: int = 0
    """The epoch until whose end no key counts as old, since old ones have been convicted."""
    crowd: tuple[int, ...] = ()
    """The new jurors who were there when an epoch last ended with as many as their peak."""
    unswept: int = 0
    """The sweep has yet to look at the nodes whose numbers are below this."""
    models_asked: int = 0
    """Retired."""
    sampled: tuple[int, ...] = ()
    unsampled: tuple[int, ...] = ()
    """While a count after a halt is in doubt, the jurors whom it has called, and the rest in their order."""
    after_long_halt: int = 0
    """The epoch that followed the last halt of four weeks, unless enough hosts were back by its end."""
    wary_of_young_until: int = 0
    """The epoch until whose end no key counts as young short of old age, since young ones were convicted."""


class Tables(Record):
    accounts: MutableMapping[bytes, Account]
    guests: MutableMapping[int, tuple[int, ...]]
    """For each relay, the hosts whose door it is."""
    tallies: MutableMapping[tuple[int, int], bytes]
    """By epoch and host number. They are the largest table, and take a quarter of the room encoded."""
    ballots: MutableMapping[bytes, Ballot]
    reveals: MutableMapping[bytes, bytes]
    """This epoch's leaders and their signatures over its number."""
    reports: MutableMapping[bytes, Any] = {}  # noqa: RUF012 (msgspec copies an empty default)
    peaks: MutableMapping[str, Any] = {}  # noqa: RUF012
    """These two are 0.2.0's. They keep their places in a dump, and are never filled."""
    barred: MutableMapping[bytes, int] = {}  # noqa: RUF012
    """The operators of dropped hosts, each with the epoch in which the ledger noted that."""
    calls: MutableMapping[int, OpenCall] = {}  # noqa: RUF012


TABLES = tuple(name for name in Tables.__struct_fields__ if name not in ("reports", "peaks"))


class Writes(Record):
    """What a block does to the tables and the registers. None deletes."""

    accounts: dict[bytes, Account | None]
    guests: dict[int, tuple[int, ...] | None]
    tallies: dict[tuple[int, int], bytes | None]
    ballots: dict[bytes, Ballot | None]
    reveals: dict[bytes, bytes | None]
    registers: dict[str, int | tuple[int, ...]]
    reports: dict[bytes, Any] = {}  # noqa: RUF012
    peaks: dict[str, Any] = {}  # noqa: RUF012
    barred: dict[bytes, int | None] = {}  # noqa: RUF012
    calls: dict[int, OpenCall | None] = {}  # noqa: RUF012

    def apply(self, tables: Tables, registers: Registers) -> Registers:
        for name in TABLES:
            apply_batch(getattr(tables, name), getattr(self, name))
        return replace(registers, **self.registers)


def in_order(table: Mapping[Any, V]) -> dict[Any, V]:
    return {key: table[key] for key in sorted(table)}


class Layer(MutableMapping[K, V]):
    """Changes to a mapping, kept apart from it."""

    def __init__(self, base: Mapping[K, V]) -> None:
        self._base = base
        self._written: dict[K, V | None] = {}
        self.writes = 0

    def get(self, key: K, default: Any = None, /) -> Any:
        """The inherited one takes twice as long, and each finding makes 45 calls."""
        value = self._written[key] if key in self._written else self._base.get(key)
        return default if value is None else value

    def __getitem__(self, key: K) -> V:
        if (value := self._written[key] if key in self._written else self._base[key]) is None:
            raise KeyError(key)
        return value

    def __contains__(self, key: Any) -> bool:
        return self.get(key) is not None

    def __setitem__(self, key: K, value: V) -> None:
        self._written[key] = value
        self.writes += 1

    def __delitem__(self, key: K) -> None:
        self._written[key] = None
        self.writes += 1

    def __iter__(self) -> Iterator[K]:
        return iter(self.flattened())

    def __len__(self) -> int:
        return len(self.flattened())

    def flattened(self) -> dict[K, V]:
        """A copy, which is ten times as fast to walk."""
        copied = dict(self._base)
        apply_batch(copied, self._written)
        return copied

    def written(self) -> dict[K, V | None]:
        return in_order(self._written)


@dataclass
class Index:
    """What is worked out from the committed state, for all drafts on it."""

    fleets: defaultdict[bytes, set[bytes]] = field(default_factory=lambda: defaultdict(set))
    """The ids of each operator's nodes. A conviction need not walk the roster."""
    juries: dict[tuple[int, int], Jury] = field(default_factory=dict)
    """By epoch and host number. Drawing one is most of a finding's cost, and a leader runs each thrice."""
    members: dict[int, Account] = field(default_factory=dict)
    uninvited: dict[int, Account] = field(default_factory=dict)
    """The steady hosts, on which no rule of an epoch's turn acts while they renew."""
    unsteady: set[bytes] = field(default_factory=set)
    rings: dict[str, list[Node]] = field(default_factory=dict)
    """By model, the members that take queries."""

    def add(self, node: Node, account: Account) -> None:
        if node.role is Role.RELAY:
            return
        if node.member and offering(node) and not account.absent:
            insort(self.rings.setdefault(node.model, []), node, key=place)
        grown = account.placed and (account.lot if node.member else node.age is Age.OLD)
        waits = node.suspect or node.checked or node.moving or account.vouched
        if judging(node) and grown and not waits and account.withdrawn is None:
            (self.members if node.member else self.uninvited)[node.number] = account
        else:
            self.unsteady.add(node.id)

    def remove(self, node: Node) -> None:
        self.members.pop(node.number, None)
        self.uninvited.pop(node.number, None)
        self.unsteady.discard(node.id)
        discard(self.rings.get(node.model, []), node)


class Draft:
    def __init__(
        self,
        roster: Roster,
        tables: Tables,
        registers: Registers,
        time: int,
        index: Index,
    ) -> None:
        self._index, self._juries = index, index.juries
        self.roster = copy.copy(roster)
        self.roster.nodes = self.nodes = Layer(roster.nodes)
        self.roster.numbered = self._numbered = Layer(roster.numbered)
        self.roster.bulletin = Layer(roster.bulletin)
        self.roster.models = dict(roster.models)
        self.parameters = roster.parameters
        self._registers_before = self.registers = registers
        """Its `time` is the parent block's."""
        self.time = time
        self.changes: list[Change] = []
        self.accounts = Layer(tables.accounts)
        self.guests = Layer(tables.guests)
        self.tallies = Layer(tables.tallies)
        self.ballots = Layer(tables.ballots)
        self.reveals = Layer(tables.reveals)
        self.barred = Layer(tables.barred)
        self.calls = Layer(tables.calls)
        self._layers: dict[str, Layer[Any, Any]] = {name: getattr(self, name) for name in TABLES}

    @property
    def epoch(self) -> int:
        return self.roster.epoch.number

    @property
    def epoch_ms(self) -> int:
        return round(self.parameters.epoch_seconds * 1000)

    def epochs_in(self, seconds: float, at_least: int = 1) -> int:
        """Terms are counted in epochs, so that a halted ledger doesn't run them down."""
        return max(at_least, math.ceil(seconds / self.parameters.epoch_seconds))

    def edits(self) -> int:
        """A count that grows with every change and every write."""
        return len(self.changes) + sum(layer.writes for layer in self._layers.values())

    def emit(self, change: Change) -> None:
        self.changes.append(change)
        self.roster.apply((change,))
        self._juries = {}

    def jury(self, epoch: int, host: Node) -> Jury:
        if (drawn := self._juries.get((epoch, host.number))) is None:
            drawn = jury(self.roster, epoch, host)
            if len(self._juries) < MAX_JURIES:
                self._juries[epoch, host.number] = drawn
        return drawn

    def relist(self, node_id: bytes, **fields: Any) -> None:
        """Change a node's record, on the roster or off it."""
        if node := self.roster.nodes.get(node_id):
            self.emit(Listed(replace(node, **fields)))
        else:
            self.amend(node_id, absent=replace(self.known(node_id), **fields))

    def restate_epoch(self, **fields: Any) -> None:
        self.emit(EpochSet(replace(self.roster.epoch, **fields), min(self.roster.epochs)))

    def restate_founders(self, **operators: Iterable[bytes]) -> None:
        before = self.roster.founders.amendments
        after = replace(before, **{name: tuple(sorted(each)) for name, each in operators.items()})
        if after != before:
            self.emit(Amended(after))

    def judge(self, host_id: bytes, standing: Standing, reputation: int, reason: str) -> None:
        assert standing is not Standing.PENDING
        assert standing is Standing.DROPPED or self.known(host_id).standing is not Standing.DROPPED
        seq = self.roster.verdict_count + 1
        self.emit(Judged(Verdict(seq, host_id, standing, reputation, self.time, reason)))

    def amend(self, node_id: bytes, **fields: Any) -> None:
        assert fields.get("quota", 0) >= 0, "no one gives more invitations than it has"
        self.accounts[node_id] = replace(self.accounts[node_id], **fields)
        node = self.roster.nodes.get(node_id) if "quota" in fields else None
        if node and node.member and node.quota != fields["quota"]:
            self.relist(node_id, quota=fields["quota"])

    def register(self, **fields: Any) -> None:
        self.registers = replace(self.registers, **fields)

    def record(self, node_id: bytes) -> Node | None:
        """The node's record, on the roster or off it."""
        account = self.accounts.get(node_id)
        return (account.absent or self.roster.nodes[node_id]) if account else None

    def operators_behind(self, member: bytes) -> set[bytes]:
        """Whoever may really run a member: its operator, its inviter's, and so on to the first founder."""
        operators = {self.known(member).operator}
        while operators.isdisjoint(self.roster.founders.everyone) and (
            member := self.accounts[member].inviter
        ):
            operators.add(self.known(member).operator)
        return operators

    def known(self, node_id: bytes) -> Node:
        """The record of a node that has an account."""
        return self.accounts[node_id].absent or self.roster.nodes[node_id]

    def census(self) -> Iterator[tuple[Node, Account]]:
        """Every node that the ledger knows, by number. Only upgrades and decrees can afford this."""
        accounts = self.accounts.flattened()
        known = self._numbered.flattened() | {
            a.absent.number: a.absent for a in accounts.values() if a.absent
        }
        return ((node, accounts[node.id]) for node in map(known.__getitem__, sorted(known)))

    def hosts(self) -> Hosts:
        """The listed hosts of the census."""
        return [(node, each) for node, each in self.census() if node.role is Role.HOST and not each.absent]

    def ring(self, model: str) -> Ring:
        """The members that took its queries before this block."""
        return self._index.rings.get(model, ())

    def sorted_hosts(self) -> Index:
        """A copy of the index's hosts, with this draft's changes."""
        index = Index(members=self._index.members.copy(), uninvited=self._index.uninvited.copy())
        index.unsteady |= self._index.unsteady
        for node in filter(None, map(self.record, self.accounts.written() | self.nodes.written())):
            index.remove(node)
            index.add(node, self.accounts[node.id])
        return index

    def relays(self) -> list[Node]:
        """In an order that every node shares, which the roster's own is not."""
        return [self.roster.numbered[number] for number in self.registers.relays]

    def run_by(self, operator: bytes) -> list[Node]:
        """The operator's nodes, listed or not, by number."""
        new = {change.node.id for change in self.changes if isinstance(change, Listed)}
        known = filter(None, map(self.record, new.union(self._index.fleets.get(operator, ()))))
        return sorted((node for node in known if node.operator == operator), key=lambda node: node.number)

    def redo(self, writes: Writes) -> None:
        for name, layer in self._layers.items():
            layer.update(getattr(writes, name))
        self.register(**writes.registers)

    def writes(self) -> Writes:
        before = asdict(self._registers_before)
        registers = {name: value for name, value in asdict(self.registers).items() if value != before[name]}
        return Writes(registers=registers, **{name: layer.written() for name, layer in self._layers.items()})

"""The part of the ledger's state that every node holds, and the changes that move it forward.

The committee derives changes by executing blocks. Every other node receives them under a certified head.
All apply them here, so all nodes at one height hold the same roster.
"""

from bisect import insort
from collections import Counter
from collections.abc import Iterable, MutableMapping, Sequence
from typing import Any

from cachetools import LRUCache
from msgspec.structs import replace

from hearthnet.crypto.hashing import digest
from hearthnet.ledger.bulletin import Dealt, Listing, Widened, carried_into, seeded
from hearthnet.ledger.founders import UNAMENDED, Amendments, Aye, Exemption, Founders
from hearthnet.ledger.gate import PUBLIC, Gate, KeyHeld
from hearthnet.ledger.overrides import Override, added
from hearthnet.ledger.records import (
    UNSEATED_REPUTATION,
    Epoch,
    Genesis,
    Model,
    Node,
    Role,
    Standing,
    Turnout,
    Verdict,
)
from hearthnet.net.wire import Codec, Record, encode

# Two answers for each of 30,000 hosts. A quiet roster would keep one for every set of absentees.
MAX_CONVICTABLE = 60_000
# About a kilobyte each, and more than a heavy user has streams.
MAX_JURIES = 2048
# Over an hour's departures among 30,000 hosts.
MAX_FORMER = 4096


class Listed(Record, tag=1):
    """A node joined, or its record changed."""

    node: Node


class Rekeyed(Record, tag=2, gc=False):
    """A node has a new sealing key. These come by the hundred, so the garbage collector is kept off them."""

    number: int
    sealing_key: bytes


class Departed(Record, tag=3):
    number: int


class Judged(Record, tag=4):
    """A verdict. It also sets the standing and reputation of its host, if that is on the roster."""

    verdict: Verdict


class Watched(Record, tag=5):
    """The host's jury of `epoch` is asked to probe it. Nothing on the roster changes."""

    number: int
    epoch: int


class EpochSet(Record, tag=6):
    """An epoch began, gained jurors or lost seats. Those before `oldest` are closed."""

    epoch: Epoch
    oldest: int


class ModelAdded(Record, tag=7):
    model: Model


class ModelRetired(Record, tag=8):
    name: str


class Rehoused(Record, tag=9, gc=False):
    """A host has other doors."""

    number: int
    doors: tuple[int, ...]


class Counted(Record, tag=10):
    """The counts of 0.2.0. The first block after it starts the averages from them, and clears them."""

    turnouts: tuple[Turnout, ...]


class Restricted(Record, tag=11):
    """The founders shut uninvited hosts out, or let them in again."""

    invited_only: bool


class Called(Record, tag=12, gc=False):
    """A door has called a host, or the call is over."""

    number: int
    called: bool


class Averaged(Record, tag=13):
    """How many jurors and relays are usual, and the most member hosts there have been, lately and ever."""

    hosts: int
    relays: int
    peak: int = 0
    highest: int = 0


class Presumed(Record, tag=40):
    """How many colluding relays the next draw of the committee allows for."""

    colluders: int


class Voted(Record, tag=14):
    """These are now a founder's open votes."""

    voter: bytes
    ayes: tuple[Aye, ...]
    cast: bytes = b""
    """The digest of the order as it was signed, by which the voter knows that it counted."""


class Carried(Record, tag=15):
    """The order with this digest takes effect, and the votes for it are spent."""

    order: bytes


class Amended(Record, tag=16):
    """The founders have changed. The open votes of those who no longer count lapse."""

    amendments: Amendments


class Awaited(Record, tag=17):
    """The models that have too few jurors unless open calls are answered, and those refused meanwhile."""

    models: tuple[str, ...] = ()
    refused: tuple[str, ...] = ()
    lost: tuple[int, ...] = ()
    late: tuple[int, ...] = ()
    """The jurors who owe those answers, and those of them who are not counted on meanwhile."""


class Expelled(Record, tag=19):
    """The founders have expelled an operator who is not one of them."""

    operator: bytes


class Exempted(Record, tag=21):
    """These are now the exemptions, sorted by tree."""

    exemptions: tuple[Exemption, ...]


class Upgrade(Record, tag=31):
    """The last release to which the network has switched, and the one that it is to switch to next."""

    running: str = ""
    voted: str = ""


NO_UPGRADE = Upgrade()
NONE_AWAITED = Awaited()

Change = (
    Listed
    | Rekeyed
    | Rehoused
    | Departed
    | Judged
    | Watched
    | EpochSet
    | ModelAdded
    | ModelRetired
    | Counted
    | Restricted
    | Gate
    | KeyHeld
    | Called
    | Averaged
    | Presumed
    | Voted
    | Carried
    | Amended
    | Listing
    | Widened
    | Dealt
    | Awaited
    | Expelled
    | Exempted
    | Override
    | Upgrade
)


class RosterImage(Record):
    """A whole roster in canonical order, for snapshots and checkpoints."""

    nodes: tuple[Node, ...]
    models: tuple[Model, ...]
    epochs: tuple[Epoch, ...]
    verdict_count: int
    verdict_chain: bytes
    turnouts: tuple[Turnout, ...] = ()
    invited_only: bool = False
    usual: int = 0
    usual_relays: int = 0
    amendments: Amendments = UNAMENDED
    ayes: tuple[tuple[bytes, tuple[Aye, ...]], ...] = ()
    widths: tuple[Widened, ...] = ()
    """Retired: the bulletin of 0.4.0."""
    awaited: Awaited = NONE_AWAITED
    peak: int = 0
    expelled: tuple[bytes, ...] = ()
    exemptions: tuple[Exemption, ...] = ()
    bulletin: tuple[Listing, ...] = ()
    overrides: tuple[Override, ...] = ()
    colluding_relays: int | None = None
    highest: int = 0
    gate: Gate = PUBLIC
    upgrade: Upgrade = NO_UPGRADE


CHANGES: Codec[tuple[Change, ...]] = Codec(tuple[Change, ...])
IMAGE: Codec[RosterImage] = Codec(RosterImage)


def extend_verdict_chain(chain: bytes, verdict: Verdict) -> bytes:
    return digest(b"verdict chain", chain, encode(verdict))


class Roster:
    """One object for a node's whole life: catching up from a snapshot refills it in place."""

    def __init__(self, genesis: Genesis, image: RosterImage) -> None:
        self.network = genesis.network()
        self.parameters = genesis.parameters
        self.founded = genesis.time
        self._genesis = genesis
        self.former: LRUCache[bytes, Node] = LRUCache(MAX_FORMER)
        """Admitted hosts that this node has seen leave. Nodes don't agree on it, so no rule may use it."""
        self.restore(image)

    def restore(self, image: RosterImage) -> None:
        self.nodes: MutableMapping[bytes, Node] = {node.id: node for node in image.nodes}
        self.numbered: MutableMapping[int, Node] = {node.number: node for node in image.nodes}
        self.relay_numbers = tuple(node.number for node in image.nodes if node.role is Role.RELAY)
        self.models = {model.name: model for model in image.models}
        self.epochs = {epoch.number: epoch for epoch in image.epochs}
        """The current epoch, and the recent ones whose answers can still be judged."""
        self.epoch = image.epochs[-1]
        self.verdict_count = image.verdict_count
        self.verdict_chain = image.verdict_chain
        self.turnouts = image.turnouts
        self.invited_only, self.gate = image.invited_only, image.gate
        self.usual, self.usual_relays = image.usual, image.usual_relays
        """How many jurors are usually present, and relays listed. Zero until the first block."""
        self.colluding_relays = image.colluding_relays
        """How many the next draw of the committee allows for. None until the first block."""
        self.peak = image.peak
        """The most verified member hosts that have lately been present at once, with seats or without."""
        self.highest = max(image.highest, image.peak)
        """The highest peak since the founders last accepted a smaller size."""
        self.members = sum(map(_is_member_here, image.nodes))
        """How many are now."""
        self.convictable: LRUCache[tuple[int, str, frozenset[int]], bool] = LRUCache(MAX_CONVICTABLE)
        """What `jury.can_convict` has worked out since the last change."""
        self.juries: LRUCache[tuple[Node, frozenset[int]], tuple[Any, Sequence[Node]]] = LRUCache(MAX_JURIES)
        """And `jury.sitting`."""
        self.founders = Founders(self._genesis, image.amendments)
        self.ayes = dict(image.ayes)
        """Each founder's open votes. A draft shares it, so a change makes it anew."""
        self.bulletin: MutableMapping[bytes, Listing] = {entry.tag: entry for entry in image.bulletin}
        self._tags: list[bytes] = []
        self._new_tags: tuple[bytes, ...] = ()
        """The bulletin's, sorted once someone has asked, and those that have come since."""
        self.awaited = image.awaited
        self.overrides = image.overrides
        self.upgrade = image.upgrade
        self._expelled = image.expelled
        self.exemptions = {each.tree: each for each in image.exemptions}
        self.pooled = frozenset[int]()
        """The numbers of the members that judge in this epoch."""
        self.present = 0
        """How many of them can judge now."""
        self.only_judging = 0
        """How many of those take no queries."""
        self.abstaining = Counter[str]()
        """For each model, how many of those present say that they lack it."""
        self._count()

    def on_hand(self, model: str) -> int:
        """How many jurors are present for a model. One that lacks it counts as absent."""
        return self.present - self.abstaining[model]

    @property
    def begun(self) -> bool:
        """Whether a block has started the averages."""
        return self.usual_relays > 0

    @property
    def needed(self) -> int:
        """How many jurors keep the network open."""
        return needed_of(self.usual)

    @property
    def closed(self) -> bool:
        return self.present < self.needed

    def image(self) -> RosterImage:
        return RosterImage(
            tuple(self.numbered[number] for number in sorted(self.numbered)),
            tuple(self.models[name] for name in sorted(self.models)),
            tuple(self.epochs[number] for number in sorted(self.epochs)),
            self.verdict_count,
            self.verdict_chain,
            self.turnouts,
            self.invited_only,
            self.usual,
            self.usual_relays,
            self.founders.amendments,
            tuple((voter, self.ayes[voter]) for voter in sorted(self.ayes)),
            (),
            self.awaited,
            self.peak,
            self._expelled,
            tuple(self.exemptions.values()),
            tuple(self.bulletin[tag] for tag in sorted(self.bulletin)),
            self.overrides,
            self.colluding_relays,
            self.highest,
            self.gate,
            self.upgrade,
        )

    def sorted_tags(self) -> Sequence[bytes]:
        """The bulletin's. A draft must not ask, since it shares the list with the committed roster."""
        self._tags = self._tags or sorted(self.bulletin)
        for tag in self._new_tags:
            insort(self._tags, tag)
        self._new_tags = ()
        return self._tags

    def parameter(self, name: str, epochs_ahead: int = 0) -> float:
        """One that founders may have changed."""
        value = getattr(self.parameters, name) or 0.0
        for each in self.overrides:
            if each.name == name and each.epoch <= self.epoch.number + epochs_ahead:
                value = each.value
        return value

    def is_expelled(self, operator: bytes) -> bool:
        """Of those whom earlier releases expelled, it knows the founders, and whoever ran a relay."""
        return operator in self._expelled or operator in self.founders.amendments.expelled

    def shrinks_to(self, hosts: int, relays: int) -> bool:
        """Whether accepting these sizes would change anything. Those present raise the peaks again."""
        members = self.present if self.closed else self.members
        lowers_peak = hosts > 0 and max(hosts, members, self.parameters.min_jurors) < self.highest
        sizes = (hosts, self.present, self.usual), (relays, len(self.relay_numbers), self.usual_relays)
        return lowers_peak or any(
            size and max(size, (2 * here + 1) // 3) < usual for size, here, usual in sizes
        )

    def voters_for(self, order: bytes) -> list[bytes]:
        return [voter for voter, ayes in self.ayes.items() if any(aye.order == order for aye in ayes)]

    def is_relay(self, node_id: bytes) -> bool:
        """Whether it is a listed relay, or one that was unlisted and has yet to lose its seat."""
        if node := self.nodes.get(node_id):
            return node.role is Role.RELAY
        return any(seat.id == node_id for seat in self.epoch.committee)

    def relays(self) -> list[Node]:
        return [self.numbered[number] for number in self.relay_numbers]

    def hosts(self) -> list[Node]:
        return [node for node in self.nodes.values() if node.role is Role.HOST]

    def doors(self, host: Node) -> list[Node]:
        return [self.numbered[number] for number in host.doors if number in self.numbered]

    def apply(self, changes: Sequence[Change]) -> None:
        if changes:
            self.convictable, self.juries = LRUCache(MAX_CONVICTABLE), LRUCache(MAX_JURIES)
        for change in changes:
            match change:
                case Called():
                    self._keep(replace(self.numbered[change.number], called=change.called))
                case Rehoused():
                    self._keep(replace(self.numbered[change.number], doors=change.doors))
                case Rekeyed():
                    self._put(replace(self.numbered[change.number], sealing_key=change.sealing_key))
                case Listed(node):
                    if node.role is Role.RELAY and node.number not in self.numbered:
                        self.relay_numbers += (node.number,)
                    self._put(node)
                case Departed(number):
                    self._recount(leaver := self.numbered[number], None)
                    if leaver.role is Role.HOST and is_admitted(leaver):
                        self.former[leaver.id] = leaver
                    if self.nodes.pop(self.numbered.pop(number).id).role is Role.RELAY:
                        self.relay_numbers = tuple(relay for relay in self.relay_numbers if relay != number)
                case Judged(verdict):
                    self._judge(verdict)
                case Widened(tag, grains, time) if tag in self.bulletin:
                    self.bulletin[tag] = replace(self.bulletin[tag], grains=grains, time=time)
                case Listing():
                    if self._tags and change.tag not in self.bulletin:
                        self._new_tags += (change.tag,)
                    self.bulletin[change.tag] = change
                case Dealt(seed):
                    self.bulletin = seeded(self.bulletin.values(), self.epoch.number + 1, seed, moving=True)
                case EpochSet(epoch, oldest):
                    if epoch.number != self.epoch.number:
                        self.bulletin = carried_into(epoch, self.bulletin.values())
                        self._tags, self._new_tags = [], ()
                    self.epochs = {n: old for n, old in self.epochs.items() if n >= oldest}
                    redrawn = (epoch.jurors, epoch.reserves) != (self.epoch.jurors, self.epoch.reserves)
                    self.epoch = self.epochs[epoch.number] = epoch
                    if redrawn:
                        self._count()
                case ModelAdded(model):
                    self.models[model.name] = model
                case ModelRetired(name):
                    del self.models[name]
                case Counted(turnouts):
                    self.turnouts = turnouts
                case Averaged(hosts, relays, peak, highest):
                    self.usual, self.usual_relays, self.peak = hosts, relays, peak
                    self.highest = max(highest, peak)
                case Presumed(colluders):
                    self.colluding_relays = colluders
                case Awaited():
                    self.awaited = change
                case Expelled(operator):
                    self._expelled += (operator,)
                case Exempted(exemptions):
                    self.exemptions = {each.tree: each for each in exemptions}
                case Override():
                    self.overrides = added(self.overrides, change)
                case Upgrade():
                    self.upgrade = change
                case Restricted(invited_only):
                    self.invited_only = invited_only
                case Gate():
                    self.gate = change
                case KeyHeld():
                    self.gate = replace(self.gate, held=(*self.gate.held, change))
                case Voted(voter, ayes):
                    self.ayes = self.ayes | {voter: ayes}
                case Carried(order):
                    left = {
                        who: tuple(a for a in ayes if a.order != order) for who, ayes in self.ayes.items()
                    }
                    self.ayes = {who: ayes for who, ayes in left.items() if ayes}
                case Amended(amendments):
                    self.founders = Founders(self._genesis, amendments)
                    self.ayes = {who: ayes for who, ayes in self.ayes.items() if who in self.founders.active}

    def _judge(self, verdict: Verdict) -> None:
        self.verdict_count = verdict.seq
        self.verdict_chain = extend_verdict_chain(self.verdict_chain, verdict)
        if host := self.nodes.get(verdict.host):
            self._put(replace(host, standing=verdict.standing, reputation=verdict.reputation))

    def _put(self, node: Node) -> None:
        self._recount(self.numbered.get(node.number), node)
        self._keep(node)

    def _keep(self, node: Node) -> None:
        """Enough for a change that no count depends on. An outage brings thousands."""
        self.nodes[node.id] = self.numbered[node.number] = node

    def _count(self) -> None:
        """Take in the epoch's pool, looking only at those who have joined it or left it."""
        before, self.pooled = self.pooled, frozenset(self.epoch.members)
        for node in filter(None, map(self.numbered.get, before ^ self.pooled)):
            self._tally(node, 1 if node.number in self.pooled else -1)

    def _recount(self, before: Node | None, after: Node | None) -> None:
        self.members += _is_member_here(after) - _is_member_here(before)
        for sign, node in (-1, before), (1, after):
            if node and node.number in self.pooled:
                self._tally(node, sign)

    def _tally(self, juror: Node, sign: int) -> None:
        """It makes `abstaining` anew, because a draft shares that with the committed roster."""
        if judging(juror):
            self.present += sign
            self.only_judging += sign * juror.only_judges
            if juror.abstains:
                self.abstaining = self.abstaining + Counter(dict.fromkeys(juror.abstains, sign))


def discredited(changes: Iterable[Change]) -> set[bytes]:
    """The hosts that these changes drop, or suspend for wrong answers."""
    return {each.verdict.host for each in changes if isinstance(each, Judged) and each.verdict.discredits}


def needed_of(usual: int) -> int:
    """Over two fifths. Colluders who are 15% of usual are then under 37.5%, which is short of a veto.

    A size of one needs none, so that founders who have lost every host can start again.
    """
    return 2 * usual // 5 + 1 if usual > 1 else 0


def is_admitted(host: Node) -> bool:
    """Whether its key took an invitation or a challenge, and is not banned. Any other key is free."""
    return host.standing is not Standing.DROPPED and (host.member or host.standing is not Standing.PENDING)


def serving(node: Node) -> bool:
    """Whether gateways may send to this node and doors deliver to it."""
    return node.role is Role.HOST and node.standing is Standing.VERIFIED and bool(node.sealing_key)


def may_offer(node: Node) -> bool:
    """Whether it could take queries. A host that is changing its model only judges."""
    return serving(node) and not node.moving and not node.untried


def offering(node: Node) -> bool:
    """Whether it takes queries."""
    return may_offer(node) and not node.only_judges


def on_trial(node: Node) -> bool:
    """Whether it has a challenge to pass now."""
    return node.standing is Standing.PENDING or (node.standing is Standing.VERIFIED and node.untried)


def seated(node: Node) -> bool:
    """Whether it is neither dropped nor contradicted."""
    return node.reputation > UNSEATED_REPUTATION


def judging(node: Node | None) -> bool:
    """Whether a member of the pool is there, and its findings count."""
    return node is not None and serving(node) and seated(node)


def can_judge(node: Node | None, model: str) -> bool:
    """Whether it is there for this model."""
    return node is not None and judging(node) and model not in node.abstains


def _is_member_here(node: Node | None) -> bool:
    return node is not None and node.member and judging(node)

"""The values that the ledger keeps and every node reads. Ledger times are Unix milliseconds.

Records are stored as arrays, so a field is never removed or moved, and a new one comes last with a default.
`Genesis`, `Parameters`, `Model` and `Verdict` are hashed into ids and chains, and can't change at all.
"""

from collections import Counter
from enum import IntEnum
from functools import cached_property
from itertools import chain

import msgspec

from hearthnet.crypto.hashing import digest
from hearthnet.net.wire import Id, Record, encode

# Reputation is in thousandths. A dropped host has none, and a contradicted juror has `UNSEATED_REPUTATION`.
FULL_REPUTATION = 1000
UNSEATED_REPUTATION = 500

# In the reason of a suspension for silence. A `Verdict` has no field for its cause, and can't gain one.
UNANSWERED_PROBES = "got no answer to their probes"
# How the reason begins if a juror is unseated. That verdict repeats whatever standing the juror has.
UNSEATED = "Reputation lowered"


class Role(IntEnum):
    RELAY = 1
    HOST = 2


class Standing(IntEnum):
    PENDING = 0
    """A newcomer, or a host whose suspension has run out, that has yet to pass its challenge."""
    VERIFIED = 1
    SUSPENDED = 2
    DROPPED = 3


class Age(IntEnum):
    NEW = 0
    YOUNG = 1
    OLD = 2


class Parameters(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """A network's constants, fixed by its genesis file."""

    epoch_seconds: float = 600.0
    block_seconds: float = 2.0
    lease_seconds: float = 20.0
    tick_seconds: float = 0.2
    frame_ticks: int = 8
    """The most ticks between frames. The gateway plays each frame's text out over the ticks."""
    committee_seats: int = 151
    doors: int = 5
    jury_size: int = 45
    min_jurors: int = 5
    admissions: int = 32
    """Uninvited hosts that may join in an epoch, or a tenth of the member hosts if that is more."""
    founder_quota: int = 64
    """How many members each founding node can bring in, directly or through those it invites.

    Zero gives each founder as many as can't take a jury, which is what `hearthnet network create` asks for.
    """
    audit_rate: float | None = None
    """One fixed rate for all hosts, in place of rates that follow membership and age."""
    entry_rate: float = 100.0
    """Queries a second that an entry admits from one address."""
    snapshot_blocks: int = 128
    """Blocks between snapshots. A relay keeps two snapshots, and the blocks since the older."""


class Model(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    name: str
    engine: str
    digest: str
    """Hex SHA-256 that names the weights and chat template."""
    context: int
    default_max_tokens: int | None = None
    """The length of an answer whose request sets none. None means until the context is full."""
    end_tokens: tuple[int, ...] = ()
    longest_token: int = 128
    """The most bytes of text in one token. Frames allow this much for each, so that none shows its length."""
    fingerprint_bytes: int = 0
    features: tuple[str, ...] = ()
    """What requests may ask for beyond plain chat: "tools", "schema"."""
    tolerances: dict[str, float] = {}
    source: str = ""
    """Where hosts can fetch the weights."""
    sample: bytes = b""
    """A known answer, up to 4 KB, that a host checks itself against before it joins."""


class Node(Record, gc=False):
    """A relay or host on the roster."""

    id: Id
    number: int
    """A serial that the ledger assigns and never reuses. Draws use it, since a node can choose its id."""
    role: Role
    operator: Id
    member: bool
    sealing_key: bytes = b""
    """Empty until the node's first presence. Without one it can't be reached."""
    address: str = ""
    """A relay's public "host:port"."""
    voting_key: bytes = b""
    model: str = ""
    speed: int = 0
    """The prefill tokens a second that a host claims."""
    position: int = 0
    """A host's 64-bit place for prefix hashing, drawn by the ledger."""
    doors: tuple[int, ...] = ()
    """The numbers of a host's doors."""
    standing: Standing = Standing.VERIFIED
    reputation: int = FULL_REPUTATION
    suspect: bool = False
    """Whether jurors' doubts have a host audited at the newcomers' rate."""
    verified_at: int = 0
    """When a host was last verified. Founders have no such time."""
    called: bool = False
    """Whether a door has lost this host, which must now renew or be withdrawn."""
    abstains: tuple[str, ...] = ()
    """The models that this member says it can't judge, for want of their weights or of memory."""
    quota: int | None = None
    """A member's invitations, for its owner to see. None until they first change."""
    moving: str = ""
    """The model that a host will change to, once its answers under `model` can't be judged any more."""
    untried: bool = False
    """Whether a host has changed its model, and has yet to pass that model's challenge."""
    grants: tuple[tuple[int, int], ...] = ()
    """The sizes of a member's recent grants of quota, each with the epoch from which it may recur."""
    founder: bytes = b""
    """The founder who brought a member in, directly or not. Empty if that is its own operator."""
    age: Age = Age.NEW
    """How much an uninvited host would lose with its key."""
    only_judges: bool = False
    """Whether a host has asked for no queries. It stays present, and is judged and probed as before."""
    prepared: str = ""
    """The last release that the founders voted for, and for which this node has said that it is ready."""
    checked: bool = False
    """Whether jurors must pass each of a host's answers, since it was lately suspended for wrong ones."""
    barred: bool = False
    """Whether a relay is told no secret, since a host of its operator has been dropped. It keeps its seat."""

    @property
    def tree(self) -> bytes:
        """The operator of the founder who runs this member or brought it in."""
        return self.founder or self.operator


def was_granted(member: Node, quota: int, epoch: int) -> bool:
    """Whether a vote for this grant would be a late one for a decree that has carried."""
    return any(size == quota and epoch < until for size, until in member.grants)


class Seat(Record):
    id: Id
    voting_key: bytes


def quorum_of(seats: int) -> int:
    """Over two thirds."""
    return 2 * seats // 3 + 1


class Epoch(Record, dict=True):
    number: int
    start: int
    seed: bytes
    committee: tuple[Seat, ...]
    """Each seat is one vote. A relay may have several."""
    jurors: dict[str, tuple[int, ...]]
    """The pool, listed under each model that it judges. Earlier releases gave each model a part of it."""
    reserves: dict[str, tuple[int, ...]] = {}  # noqa: RUF012 (msgspec copies an empty default)
    """The rest of the pool, in epochs that 0.2.0 drew."""

    def votes(self) -> Counter[bytes]:
        """How many seats each of the committee's relays has."""
        return Counter(seat.id for seat in self.committee)

    @cached_property
    def members(self) -> tuple[int, ...]:
        """The numbers of the member hosts in its pool, frozen before `seed` was known."""
        return tuple(dict.fromkeys(chain.from_iterable(map(self.listed_under, sorted(self.jurors)))))

    def pool(self, model: str) -> tuple[int, ...]:
        """Who judges a model: all members, however they are listed, or none if the epoch lacks the model."""
        return self.members if model in self.jurors else ()

    def listed_under(self, model: str) -> tuple[int, ...]:
        return self.jurors.get(model, ()) + self.reserves.get(model, ())


class Turnout(Record):
    """What 0.2.0 counted of one pool, or of the relays. Its stored blocks and snapshots hold these."""

    body: str
    """A model's name. Empty for the relays."""
    reachable: int
    remembered: int
    """The most that were reachable in an hour."""
    day_peak: int


class Verdict(Record):
    seq: int
    host: Id
    standing: Standing
    reputation: int
    time: int
    reason: str

    @property
    def discredits(self) -> bool:
        """Whether the host's answers can't be trusted. Every ban says so, but a suspension for silence."""
        if self.standing is Standing.SUSPENDED:
            return not (UNANSWERED_PROBES in self.reason or self.reason.startswith(UNSEATED))
        return self.standing is Standing.DROPPED


class Founder(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """A founding node. Founders start as members, and founding hosts as verified."""

    id: Id
    role: Role
    operator: Id
    address: str = ""
    voting_key: bytes = b""
    possession: bytes = b""
    model: str = ""
    speed: int = 0


class Genesis(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, dict=True):
    """All that defines a network. It is shared as JSON."""

    version: int = 1
    name: str
    time: int
    parameters: Parameters
    models: tuple[Model, ...]
    founders: tuple[Founder, ...]

    def network(self) -> bytes:
        """The id that every signature in this network covers."""
        return self._network

    @cached_property
    def operators(self) -> dict[bytes, bytes]:
        """For each key of a founding node or operator, the operator."""
        nodes = {each.id: each.operator for each in self.founders}
        return nodes | {operator: operator for operator in nodes.values()}

    @cached_property
    def _network(self) -> bytes:
        return digest(b"genesis", encode(self))

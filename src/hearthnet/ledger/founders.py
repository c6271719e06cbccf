"""Who the founders are now: those of the genesis, as decrees and absences have amended them."""

from functools import cached_property

from hearthnet.ledger.records import Genesis
from hearthnet.net.wire import Id, Record


class Amendments(Record):
    """Operators by which the founders differ from the genesis's, each list sorted."""

    added: tuple[Id, ...] = ()
    expelled: tuple[Id, ...] = ()
    away: tuple[Id, ...] = ()
    """Founders who have not been seen for four weeks. They count again when they return."""


UNAMENDED = Amendments()


class Aye(Record):
    """A founder's vote for an order that has yet to carry."""

    order: bytes
    """The order's digest."""
    words: str
    """The order as `hearthnet network` takes it. Empty if an earlier release kept only its digest."""
    epoch: int
    """The one in which it was cast."""
    time: int = 0
    """Its block's, or 0 if it was cast under release 0.5 or an earlier one."""


class Exemption(Record):
    """Lets one founder's tree have a third of the committee."""

    tree: Id
    seats: int | None = None
    until: int | None = None
    """An upgrade leaves a tree so many seats, until this epoch. A voted exemption has no limits."""
    quorum: bool = True
    """Whether those seats may be a quorum."""


class Founders:
    """Each has one vote, which its operator key or the key of any of its founding nodes casts."""

    def __init__(self, genesis: Genesis, amendments: Amendments = UNAMENDED) -> None:
        self._genesis = genesis
        self.amendments = amendments

    def owner_of(self, key: bytes) -> bytes | None:
        """The founder whose key this is, even if it has been expelled."""
        return self._genesis.operators.get(key, key if key in self.amendments.added else None)

    def operator_of(self, key: bytes) -> bytes | None:
        """The founder for whom `key` signs, whether away or not."""
        operator = self.owner_of(key)
        return None if operator in self.amendments.expelled else operator

    def may_add(self, operator: bytes) -> bool:
        return self.owner_of(operator) is None

    @cached_property
    def everyone(self) -> frozenset[bytes]:
        ever = frozenset(self._genesis.operators.values()).union(self.amendments.added)
        return ever.difference(self.amendments.expelled)

    @cached_property
    def active(self) -> frozenset[bytes]:
        """Those whose votes count. There is always one."""
        return self.everyone.difference(self.amendments.away)

    @property
    def threshold(self) -> int:
        """How many of them carry a decree or a recovery."""
        return len(self.active) // 2 + 1

"""A ledger that is only a roster, for whatever needs nodes to choose from and no consensus."""

from collections.abc import Callable, Iterable, Sequence

from hearthnet.crypto.hashing import digest, u64
from hearthnet.ledger.records import FULL_REPUTATION, Epoch, Genesis, Model, Node, Parameters, Role, Verdict
from hearthnet.ledger.roster import Change, Roster, RosterImage
from hearthnet.ledger.view import Watcher


def host_record(number: int, model: str, speed: int, member: bool = True) -> Node:
    name = digest(b"simulated host", u64(number))
    position = int.from_bytes(name[:8], "big")
    return Node(
        name,
        number,
        Role.HOST,
        name,
        member,
        name,
        "",
        b"",
        model,
        speed,
        position,
        reputation=FULL_REPUTATION,
    )


class ScriptedLedger:
    """Always leased, and changed only by `advance`."""

    height = 0

    def __init__(self, model: Model, hosts: Iterable[Node], now: Callable[[], float] = lambda: 0) -> None:
        self._now = now
        genesis = Genesis(name="scripted", time=0, parameters=Parameters(), models=(model,), founders=())
        self.roster = Roster(
            genesis, RosterImage(tuple(hosts), (model,), (Epoch(0, 0, b"", (), {}),), 0, b"")
        )
        self._watchers: list[Watcher] = []

    @property
    def time(self) -> int:
        return round(1000 * self._now())

    def advance(self, changes: Sequence[Change]) -> None:
        self.roster.apply(changes)
        for watcher in self._watchers:
            watcher(changes)

    def leased(self) -> bool:
        return True

    def hurry(self) -> None:
        """There is no newer head."""

    def watch(self, watcher: Watcher) -> None:
        self._watchers.append(watcher)

    def submit(self, transaction: bytes) -> None:
        """Nothing commits."""

    def verdicts(self, after: int, done: Callable[[list[Verdict] | None], object]) -> None:
        done(None)

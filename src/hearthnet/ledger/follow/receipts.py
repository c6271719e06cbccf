"""The certified heads that a follower can show, should its relays go on from old disks without them."""

from collections import deque
from collections.abc import Callable

from hearthnet.ledger.follow import disk
from hearthnet.ledger.follow.blocks import Head, recovery_in
from hearthnet.ledger.follow.messages import HANDOVERS_SHOWN, Branch
from hearthnet.net.store import Store
from hearthnet.net.wire import Codec, encode

BRANCHES: Codec[tuple[Branch, ...]] = Codec(tuple[Branch, ...])


class Receipts:
    def __init__(self, store: Store, known: int = 0) -> None:
        """`known` is how many verdicts the follower starts with."""
        self._store = store
        self._latest: deque[Branch] = deque(maxlen=HANDOVERS_SHOWN + 1)
        """The last hand-overs, and the newest head that came with its proof."""
        self._earlier = _saved(store)
        """Those of the last run. It starts from an older head, and may pass them on another branch."""
        self._proven = known if self._earlier else 0

    def add(self, branch: Branch, verdicts: int) -> None:
        """They are saved whenever the count of `verdicts` up to this head is one that no receipt proves."""
        if self._latest and not self._latest[-1].head.successor:
            self._latest.pop()
        self._latest.append(branch)
        if verdicts > self._proven:
            self._proven = verdicts
            self._store.write({disk.RECEIPTS: encode(tuple(self._latest))})

    def give_up(self, date: int) -> None:
        """Forget those up to a recovery's draft, since the founders chose to lose them."""

        def wanted(branch: Branch) -> bool:
            return branch.head.date > date

        self._earlier, self._proven = tuple(filter(wanted, self._earlier)), 0
        self._latest = deque(filter(wanted, self._latest), self._latest.maxlen)
        _keep_saved(self._store, wanted)

    def all(self) -> tuple[Branch, ...]:
        return (*self._earlier, *self._latest)

    def passed_by(self, head: Head) -> tuple[Branch, ...]:
        """The last run's, once, as soon as relays that have this head can tell whether they are theirs."""
        if not self._earlier or head.time <= self._earlier[-1].head.time:
            return ()
        earlier, self._earlier = self._earlier, ()
        return earlier


def forget_recoveries(store: Store) -> None:
    """For a link, which may lead off a mistaken recovery's branch. That one's block stops any other."""
    _keep_saved(store, lambda branch: not recovery_in(branch.head, branch.proof))


def _keep_saved(store: Store, wanted: Callable[[Branch], bool]) -> None:
    if saved := _saved(store):
        store.write({disk.RECEIPTS: encode(tuple(filter(wanted, saved)))})


def _saved(store: Store) -> tuple[Branch, ...]:
    saved = store.get(disk.RECEIPTS)
    return BRANCHES.decode(saved) if saved else ()

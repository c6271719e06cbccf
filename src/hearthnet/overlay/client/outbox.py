"""Holds a gateway's messages back until its disk has the record of who will read and carry them.

Invariant: when a share leaves, either that record is durable, or the store is marked as one that lacks some.
A slow or full disk therefore stops no query. One that can't even take the mark stops all.
"""

from collections.abc import Callable

from hearthnet.ledger.follow.alarm import Alarm
from hearthnet.net.runtime import Runtime
from hearthnet.net.store import Store

# For one sync. A spinning disk needs less, and two of these make no path look late.
PATIENCE_SECONDS = 0.15

# The store counts its syncs, so that one which has lost its latest can be told.
SYNCS = b"register/syncs"

Sends = list[Callable[[], object]]


class Outbox:
    def __init__(self, runtime: Runtime, store: Store, mark: Callable[[bool], bool]) -> None:
        """`mark` notes whether the store is whole, and says if it could. A no must take no room on disk."""
        self.stuck = False
        """Whether the store lacks records, and nothing says so. No share may leave."""
        self.syncs = int.from_bytes(store.get(SYNCS) or b"")
        self._runtime = runtime
        self._store = store
        self._mark = mark
        self._current: Sends | None = None
        """What waits for the sync that is under way."""
        self._next: Sends | None = None
        """What waits for records that were written since that began."""
        self._behind = self._vouched = False
        self._patience = Alarm(runtime, self._fall_behind)

    def written(self) -> None:
        """The store has a new record."""
        if self._next is None:
            self._next = []
            if self._current is None:
                self._runtime.call_later(0, self._sync)

    def send(self, send: Callable[[], object]) -> None:
        """Call `send` after all earlier ones, once every record so far is safe."""
        waiting = self._current if self._next is None else self._next
        if waiting is None or self._behind:
            send()
        else:
            waiting.append(send)

    def _sync(self) -> None:
        self._current, self._next = self._next, None
        self._patience.set(PATIENCE_SECONDS)
        self.syncs += 1
        self._store.write({SYNCS: self.syncs.to_bytes(8)}, self._on_synced)

    def _on_synced(self) -> None:
        self._patience.cancel()
        self._release(self._current)
        self._current = None
        if self._next is not None:
            self._sync()
            return
        self._behind = self.stuck = False
        self._vouched = self._vouched or self._mark(True)

    def _fall_behind(self) -> None:
        self._behind, self._vouched = True, False
        self.stuck = not self._mark(False)
        self._release(self._current)
        self._release(self._next)

    def _release(self, sends: Sends | None) -> None:
        if sends:
            for send in sends:
                send()
            sends.clear()

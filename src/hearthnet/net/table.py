"""A map in memory whose rows expire, with a copy in a store so that they outlast a restart."""

from collections import OrderedDict
from collections.abc import Callable
from contextlib import suppress
from typing import Generic, TypeVar

from hearthnet.net.runtime import PeerError, Runtime
from hearthnet.net.store import Store
from hearthnet.net.wire import Codec, encode

V = TypeVar("V")

SWEEP_SECONDS = 3600.0


class Table(Generic[V]):
    def __init__(
        self,
        runtime: Runtime,
        store: Store,
        name: bytes,
        rows: Codec[tuple[int, V]],
        capacity: int,
        crowded_out: Callable[[int], object] = lambda until: None,
        date: Callable[[], float] | None = None,
    ) -> None:
        """Beyond `capacity` the oldest row makes room, and `crowded_out` is told when it was to expire.

        Rows expire by `date`, or else by this machine's clock.
        """
        self._date = date or runtime.wall
        self._runtime = runtime
        self._store = store
        self._start, self._stop = name + b"/", name + b"0"
        self._codec = rows
        self._capacity = capacity
        self._crowded_out = crowded_out
        self._rows: OrderedDict[bytes, tuple[int, V]] = OrderedDict()
        """Each value after the Unix second at which it expires, in the order of writing."""
        self._sweeping = False
        self._load()
        store.watch_loss(self._restore)

    def get(self, key: bytes) -> V | None:
        row = self._rows.get(key)
        return row[1] if row and row[0] > self._date() else None

    def rows(self) -> list[tuple[bytes, V, int]]:
        """Each as `put` was given it."""
        return [(key, value, until) for key, (until, value) in self._rows.items()]

    def put(self, key: bytes, value: V, until: int) -> None:
        row = self._rows[key] = until, value
        self._rows.move_to_end(key)
        self._store.write({self._start + key: encode(row)})
        if len(self._rows) > self._capacity:
            oldest, (due, _) = next(iter(self._rows.items()))
            self._crowded_out(due)
            self.delete(oldest)
        self._plan_sweep()

    def renew(self, key: bytes, until: int) -> None:
        if (row := self._rows.get(key)) and row[0] < until:
            self.put(key, row[1], until)

    def delete(self, key: bytes) -> None:
        if self._rows.pop(key, None):
            self._store.write({self._start + key: None})

    def _load(self) -> None:
        stored = {}
        for key, row in self._store.scan(self._start, self._stop, 2 * self._capacity):
            with suppress(PeerError):
                stored[key.removeprefix(self._start)] = self._codec.decode(row)
        self._rows = OrderedDict(sorted((stored | self._rows).items(), key=lambda item: item[1][0]))
        self._plan_sweep(0.0)  # Not at once, since its owner may not know the date yet.

    def _restore(self) -> None:
        self._store.write({self._start + key: encode(row) for key, row in self._rows.items()})
        self._load()

    def _sweep(self) -> None:
        now = self._date()
        for key in [key for key, (until, _) in self._rows.items() if until <= now]:
            self.delete(key)
        self._plan_sweep()

    def _plan_sweep(self, seconds: float = SWEEP_SECONDS) -> None:
        if self._rows and not self._sweeping:
            self._sweeping = True
            self._runtime.call_later(seconds, self._on_timer)

    def _on_timer(self) -> None:
        self._sweeping = False
        self._sweep()

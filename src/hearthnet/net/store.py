"""What a core may know of its disk: an ordered map of bytes, changed in atomic batches."""

from bisect import bisect_left, bisect_right, insort
from collections.abc import Callable, Iterable, Mapping, MutableMapping
from typing import Protocol, TypeVar

from hearthnet.net.runtime import Runtime

K = TypeVar("K")
V = TypeVar("V")

Batch = Mapping[bytes, bytes | None]
"""Keys and their new values. None deletes."""

# Keys begin with a word.
AFTER_ALL_KEYS = b"\xff"
# The keys of one table begin with the same so many bytes, and sort by their age.
TABLE_BYTES = 8
# The most rows of one table that a copy holds: all the verdicts that a follower keeps, or eight weeks' heads.
MAX_RESIDENT_ROWS = 8192


class Store(Protocol):
    @property
    def misread(self) -> bool:
        """Whether a read has failed, and so found nothing, since the watchers were last called."""

    def get(self, key: bytes) -> bytes | None:
        """Reads see every earlier write, durable or not."""

    def scan(self, start: bytes, stop: bytes, limit: int) -> list[tuple[bytes, bytes]]:
        """The first `limit` pairs with start <= key < stop, in key order."""

    def write(self, batch: Batch, durable: Callable[[], object] | None = None) -> None:
        """Apply `batch` whole, after all earlier ones, and call `durable` once a power cut can't undo it.

        A crash keeps some prefix of the batches. While the disk is full, `durable` waits.
        """

    def set_aside(self, batch: Batch) -> None:
        """Apply a batch that deletes what peers may not have. A store on disk keeps its old file too."""

    def watch_loss(self, watcher: Callable[[], object]) -> None:
        """Call `watcher` whenever reads have been wrong and writes lost. It must start over from the store.

        A store that was damaged is then empty, and one that couldn't be read for a while is whole.
        """


class MemoryStore:
    """A store for a node that keeps nothing."""

    misread = False

    plays_a_disk = False

    def __init__(self, runtime: Runtime) -> None:
        self._runtime = runtime
        self.items: dict[bytes, bytes] = {}

    def get(self, key: bytes) -> bytes | None:
        return self.items.get(key)

    def scan(self, start: bytes, stop: bytes, limit: int) -> list[tuple[bytes, bytes]]:
        return sorted(item for item in self.items.items() if start <= item[0] < stop)[:limit]

    def write(self, batch: Batch, durable: Callable[[], object] | None = None) -> None:
        apply_batch(self.items, batch)
        if durable:
            self._runtime.call_later(0, durable)

    def set_aside(self, batch: Batch) -> None:
        self.write(batch)

    def watch_loss(self, watcher: Callable[[], object]) -> None:
        """Memory isn't checked for damage."""


class Resident:
    """Another store, with a copy in memory, so that reads wait for no disk. Nothing else may write to that.

    Some tables are kept for good, so the copy has only their newest rows. The store is asked for the rest.
    """

    def __init__(self, store: Store) -> None:
        self._store = store
        self.watch_loss = store.watch_loss
        store.watch_loss(self._load)
        self._load()

    @property
    def misread(self) -> bool:
        return self._store.misread

    def get(self, key: bytes) -> bytes | None:
        return self._store.get(key) if self._is_evicted(key) else self._items.get(key)

    def scan(self, start: bytes, stop: bytes, limit: int) -> list[tuple[bytes, bytes]]:
        if any(start <= last and table < stop for table, last in self._evicted.items()):
            return self._store.scan(start, stop, limit)
        first, end = bisect_left(self._keys, start), bisect_left(self._keys, stop)
        return [(key, self._items[key]) for key in self._keys[first : min(end, first + limit)]]

    def write(self, batch: Batch, durable: Callable[[], object] | None = None) -> None:
        self._apply(batch)
        self._store.write(batch, durable)

    def set_aside(self, batch: Batch) -> None:
        self._apply(batch)
        self._store.set_aside(batch)

    def _load(self) -> None:
        self._items = dict(self._store.scan(b"", AFTER_ALL_KEYS, 2**62))
        self._keys = list(self._items)
        self._evicted: dict[bytes, bytes] = {}
        """By table, the last key that the copy has let go of."""
        self._evict(self._items)

    def _is_evicted(self, key: bytes) -> bool:
        return key <= self._evicted.get(key[:TABLE_BYTES], b"")

    def _evict(self, written: Iterable[bytes]) -> None:
        for table in {key[:TABLE_BYTES] for key in written}:
            first = bisect_left(self._keys, table)
            end = bisect_right(self._keys, table, key=lambda key: key[:TABLE_BYTES])
            if old := self._keys[first : max(first, end - MAX_RESIDENT_ROWS)]:
                del self._keys[first : first + len(old)]
                apply_batch(self._items, dict.fromkeys(old))
                self._evicted[table] = old[-1]

    def _apply(self, batch: Batch) -> None:
        batch = {key: value for key, value in batch.items() if not self._is_evicted(key)}
        for key, value in batch.items():
            if value is None and key in self._items:
                del self._keys[bisect_left(self._keys, key)]
            elif value is not None and key not in self._items:
                insort(self._keys, key)
        apply_batch(self._items, batch)
        self._evict(batch)


def resident(store: Store) -> Store:
    """A store that is only memory needs no copy, which would double a large test network's."""
    return store if isinstance(store, MemoryStore) and not store.plays_a_disk else Resident(store)


def apply_batch(items: MutableMapping[K, V], batch: Mapping[K, V | None]) -> None:
    for key, value in batch.items():
        if value is None:
            items.pop(key, None)
        else:
            items[key] = value

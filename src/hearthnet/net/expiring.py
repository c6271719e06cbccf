"""A mapping for users' text and secrets, which must leave memory on time even when a node is idle."""

from collections import OrderedDict
from collections.abc import Callable, Iterable, Iterator, MutableMapping
from typing import TypeVar

from hearthnet.net.runtime import Runtime

K = TypeVar("K")
V = TypeVar("V")


class ExpiringCache(MutableMapping[K, V]):
    """Each item is dropped `seconds` after it was last set, by a timer. Reading doesn't prolong it.

    The items' sizes add up to `capacity` at most, and the oldest make room. One larger than that is not kept.
    """

    def __init__(
        self,
        runtime: Runtime,
        capacity: float,
        seconds: float,
        size: Callable[[V], int] = lambda value: 1,
        dropped: Callable[[V], object] = lambda value: None,
    ) -> None:
        """`dropped` is called with each value that leaves."""
        self._dropped = dropped
        self._runtime = runtime
        self._capacity = capacity
        self._seconds = seconds
        self._size = size
        self._items: OrderedDict[K, tuple[V, int, float]] = OrderedDict()
        """Each value with its size and its deadline, oldest first."""
        self._total = 0
        self._armed = False

    def __getitem__(self, key: K) -> V:
        self.trim()
        return self._items[key][0]

    def __setitem__(self, key: K, value: V) -> None:
        self.set_all((key,), value)

    def __delitem__(self, key: K) -> None:
        value, size, _ = self._items.pop(key)
        self._total -= size
        self._dropped(value)

    def __iter__(self) -> Iterator[K]:
        self.trim()
        return iter(list(self._items))

    def __len__(self) -> int:
        self.trim()
        return len(self._items)

    @property
    def total(self) -> int:
        """The sum of the items' sizes."""
        self.trim()
        return self._total

    def set_all(self, keys: Iterable[K], value: V) -> None:
        size = self._size(value)
        item = (value, size, self._runtime.now() + self._seconds)
        for key in keys:
            if key in self._items:
                del self[key]
            if size <= self._capacity:
                self._items[key] = item
                self._total += size
        self.trim()

    def first(self, keys: Iterable[K]) -> tuple[K, V] | None:
        """The first of these keys that it holds, with its value."""
        self.trim()
        return next(((key, self._items[key][0]) for key in keys if key in self._items), None)

    def prolong(self, key: K) -> None:
        """Count the item's time from now, if it is still there."""
        if item := self._items.pop(key, None):
            self._items[key] = (*item[:2], self._runtime.now() + self._seconds)

    def drop_oldest(self) -> None:
        del self[next(iter(self._items))]

    def trim(self) -> None:
        """Every read calls this too, because timers stand still while a machine sleeps."""
        now = self._runtime.now()
        while self._items:
            key, (_, _, deadline) = next(iter(self._items.items()))
            if deadline > now and self._total <= self._capacity:
                if not self._armed:
                    self._armed = True
                    self._runtime.call_later(deadline - now, self._on_timer)
                return
            del self[key]

    def _on_timer(self) -> None:
        self._armed = False
        self.trim()

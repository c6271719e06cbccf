"""A bounded set of things that many sources hold, in which no source can crowd out a smaller one."""

from collections.abc import Callable, Hashable
from typing import Generic, TypeVar

T = TypeVar("T")


class Crowd(Generic[T]):
    def __init__(self, limit: int, evict: Callable[[T], object]) -> None:
        """Past `limit`, `evict` is given the oldest member of the source that has most."""
        self._limit = limit
        self._evict = evict
        self._sources: dict[T, Hashable] = {}
        self._members: dict[Hashable, dict[T, None]] = {}

    def __len__(self) -> int:
        return len(self._sources)

    def __contains__(self, member: T) -> bool:
        return member in self._sources

    def add(self, source: Hashable, member: T) -> None:
        self._sources[member] = source
        self._members.setdefault(source, {})[member] = None
        if len(self) > self._limit:
            self.discard(oldest := next(iter(max(self._members.values(), key=len))))
            self._evict(oldest)

    def discard(self, member: T) -> None:
        if member in self._sources:
            source = self._sources.pop(member)
            del self._members[source][member]
            if not self._members[source]:
                del self._members[source]

    def next_in_turn(self) -> T:
        """The oldest member of each source in turn."""
        source = next(iter(self._members))
        members = self._members[source] = self._members.pop(source)
        return next(iter(members))

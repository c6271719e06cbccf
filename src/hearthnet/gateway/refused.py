"""One client's refused requests that it may send again, once it has waited out their `Retry-After`."""

from collections.abc import Hashable
from math import inf

# How late a client may be that obeys the header, which is rounded up to whole seconds.
RETURN_SECONDS = 2.0
SWEEP_SECONDS = 0.25


class Refused:
    def __init__(self) -> None:
        self._due: dict[Hashable, list[float]] = {}
        self._count = 0
        self._swept_at = -inf
        self._retries = False

    @property
    def expected(self) -> int:
        """How many will return. None, until the client has sent one again."""
        return self._count * self._retries

    def add(self, mark: Hashable, due: float) -> None:
        self._due.setdefault(mark, []).append(due + RETURN_SECONDS)
        self._count += 1

    def note_arrival(self, mark: Hashable) -> None:
        if self._count and (times := self._due.get(mark)):
            times.remove(min(times))
            self._count, self._retries = self._count - 1, True

    def expire(self, now: float) -> int:
        """Returns how many of the expected have stayed away."""
        expected = self.expected
        if now > self._swept_at + SWEEP_SECONDS:
            left = ((mark, [due for due in times if due > now]) for mark, times in self._due.items())
            self._due, self._swept_at = {mark: times for mark, times in left if times}, now
            self._count = sum(map(len, self._due.values()))
        return expected - self.expected

"""The hosts that must pass jurors before they complete an answer, because a case of theirs was undecided.

Not knowing is not guilt, so such a host is still used. But a cheat must gain nothing by being hard to grade,
so only a pass ends its probation, and time doesn't. A doubt falls only with all who are behind it.
"""

from collections.abc import Callable, Iterable
from enum import IntEnum

from cachetools import LRUCache

# More hosts than one gateway has undecided cases with. Past it, the one that was least lately met goes free.
MAX_HOSTS = 16_384
# The doubter where there was no juror to ask. No vote can expel it.
_NO_ONE = b""


class Probation(IntEnum):
    NONE = 0
    UNCHECKED = 1
    """Jurors said nothing against it. Its text streams, and only the ending waits."""
    DOUBTED = 2
    """It may well not pass. Its text is kept back, so that the query can start over unseen."""


class Probations:
    def __init__(self, is_expelled: Callable[[bytes], bool]) -> None:
        self._is_expelled = is_expelled
        self._hosts: LRUCache[bytes, bool] = LRUCache(MAX_HOSTS)
        self._doubted: LRUCache[bytes, frozenset[bytes]] = LRUCache(MAX_HOSTS)
        """With their doubters. Apart, since each query asks, and an outage can leave all hosts unchecked."""

    def of(self, host: bytes) -> Probation:
        if not self._hosts.get(host):
            return Probation.NONE
        doubters = self._doubted.get(host, ())
        return Probation.UNCHECKED if all(map(self._is_expelled, doubters)) else Probation.DOUBTED

    def doubted(self) -> list[bytes]:
        return [host for host in list(self._doubted) if self.of(host) is Probation.DOUBTED]

    def impose(self, host: bytes, probation: Probation, doubters: Iterable[bytes] = ()) -> None:
        """`doubters` are the operators whose jurors kept it from passing."""
        self._hosts[host] = True
        if probation is Probation.DOUBTED:
            self._doubted[host] = self._doubted.get(host, frozenset()).union(set(doubters) or {_NO_ONE})

    def lift(self, host: bytes) -> None:
        self._hosts.pop(host, None)
        self._doubted.pop(host, None)

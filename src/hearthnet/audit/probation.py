"""The hosts that must pass jurors before they complete an answer, because a case of theirs was undecided.

Not knowing is not guilt, so such a host is still used. But a cheat must gain nothing by being hard to grade,
so only a pass ends its probation, and time doesn't.
"""

from enum import IntEnum

from cachetools import LRUCache

# More hosts than one gateway has undecided cases with. Past it, the one that was least lately met goes free.
MAX_HOSTS = 16_384


class Probation(IntEnum):
    NONE = 0
    UNCHECKED = 1
    """Jurors said nothing against it. Its text streams, and only the ending waits."""
    DOUBTED = 2
    """It may well not pass. Its text is kept back, so that the query can start over unseen."""


class Probations:
    def __init__(self) -> None:
        self._hosts: LRUCache[bytes, Probation] = LRUCache(MAX_HOSTS)
        self._doubted: LRUCache[bytes, None] = LRUCache(MAX_HOSTS)
        """Apart as well, since each query asks for them, and an outage can leave all hosts unchecked."""

    def of(self, host: bytes) -> Probation:
        return self._hosts.get(host, Probation.NONE)

    def doubted(self) -> list[bytes]:
        return [host for host in self._doubted if host in self._hosts]

    def impose(self, host: bytes, probation: Probation) -> None:
        self._hosts[host] = max(self.of(host), probation)
        if probation is Probation.DOUBTED:
            self._doubted[host] = None

    def lift(self, host: bytes) -> None:
        self._hosts.pop(host, None)
        self._doubted.pop(host, None)

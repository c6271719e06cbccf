"""What a cached conversation is worth: how soon it may be asked for, and what its loss would cost."""

from collections.abc import Callable
from math import exp, log

from cachetools import LRUCache

from hearthnet.models.prefixes import BLOCK_TOKENS, Entry

# Estimates follow about this many of the latest turns.
MEMORY_TURNS = 100
# What is assumed before there are any, with the weight of a few.
FIRST_PAUSE_SECONDS = 15.0
FIRST_TURNS = 4
# A conversation has ended once it is idle for this multiple of the longest recent pause. That pause counts so
# much less after each later one, and is taken to be this long at first.
ENDED_RATIO, LONGEST_DECAY, FIRST_LONGEST_SECONDS = 2, 0.97, 60.0
# Each of these is under 200 bytes, and together they span many pauses of a busy host.
MAX_REMEMBERED = 2048
# A turn that must read this much again is among the slowest, and would be about as quick at another host.
SLOW_TURN_SECONDS = 0.8
# A context's very last blocks are worth this share of those beyond that.
QUICK_BLOCK_SHARE = 0.03


class Returns:
    """Conversations. A share of turns has a next one, after a pause that is taken to be log-logistic."""

    def __init__(self, now: Callable[[], float]) -> None:
        self.pause = FIRST_PAUSE_SECONDS
        """The median."""
        self._longest = FIRST_LONGEST_SECONDS
        self._now = now
        self._ended: LRUCache[bytes, float] = LRUCache(MAX_REMEMBERED)
        self._turns, self._returns = float(FIRST_TURNS), FIRST_TURNS / 2
        self._pauses = 0

    def began(self, salt: bytes) -> None:
        if (ended := self._ended.pop(salt, None)) is not None:
            self._returns += 1
            self._pauses += 1
            self._longest = max(self._now() - ended, LONGEST_DECAY * self._longest)
            weight = 1 / min(MEMORY_TURNS, FIRST_TURNS + self._pauses)
            self.pause *= exp(weight * log(max(self._now() - ended, 0.1) / self.pause))

    def ended(self, salt: bytes) -> None:
        self._ended[salt] = self._now()
        self._turns = self._turns * (1 - 1 / MEMORY_TURNS) + 1
        self._returns *= 1 - 1 / MEMORY_TURNS

    def has_ended(self, idle: float) -> bool:
        return idle > ENDED_RATIO * self._longest

    def rate(self, idle: float) -> float:
        """The chance that a conversation which has been idle this long comes back, for each second's wait."""
        share = min(self._returns / self._turns, 0.95)
        paused = share / (1 + (idle / self.pause) ** 2)
        return paused / (paused + 1 - share) / (self.pause + idle)


def harm(entry: Entry, speed: float, step: int) -> float:
    """What each block of its next loss is worth.

    It grows as the square of what is lost, up to `SLOW_TURN_SECONDS`. So a host that is short of room takes a
    little more from every context, before it takes the whole of the one least likely to be asked for.
    """
    lost = entry.blocks - max(entry.reach, entry.floor) + step
    return max(QUICK_BLOCK_SHARE, min(1.0, lost * BLOCK_TOKENS / speed / SLOW_TURN_SECONDS) ** 2)

"""How many of a head's verdicts and decrees our branch lacks, which is what a recovery must forfeit.

Counts alone don't tell, since relays that were rolled back go on to enact things of their own. So the count
starts at the last point of our branch that the head can share. That is our state at the head's time, because
a rollback's new blocks come after the lost ones. If the head is at odds even with that, it is the hand-over
before, and then the genesis. The number may then be too high.
"""

from bisect import bisect_right
from collections.abc import Callable
from dataclasses import dataclass

from hearthnet.ledger.follow.blocks import Head, Past
from hearthnet.ledger.records import Verdict

_ORIGIN = Head(0, 0, b"", b"", b"")


@dataclass(frozen=True)
class OwnBranch:
    head: Head
    verdict_count: int
    verdict: Callable[[int], Verdict | None]
    """The one of this number. Those before some number may be unknown."""
    lacks: Callable[[int, bytes], bool]
    """Whether our first so many verdicts are known not to be those of this chain."""
    last_handover: Callable[[int], Head | None]
    next_handover: Callable[[int], Head | None]
    """The last up to this height, and the first from it on."""

    def lacks_of(self, head: Head) -> tuple[int, int]:
        past = head.next_past()
        return self.lacks_as_of(head.time, past) if past else (0, 0)

    def lacks_as_of(self, time: int, past: Past) -> tuple[int, int]:
        """How many verdicts, and how many decrees, of a branch that had this `past` at that time."""
        before = self.last_handover(min(past.height, self.head.height)) or _ORIGIN
        foreign = past.handover != (before.digest() if before.past else b"")
        if foreign:  # The branches had parted by that hand-over.
            time, before = past.time, self._handover_before(past)
        after = self._next_mark(before.height + 1)
        # One of ours that it doesn't name, though it is later, shows that the branches parted before that.
        skipped = after.past and after.successor and after.time <= time
        verdicts = decrees = 0
        if parted := self.lacks(past.verdicts, past.chain):
            by_then = 0 if skipped else self.verdicts_by(time)
            verdicts = _beyond(past.verdicts, by_then, before.verdicts)
        if not self._has_last_decree(time, past, foreign, parted or foreign):
            by_then = 0 if skipped or after.time > time else after.decrees
            decrees = _beyond(past.decrees, by_then, before.decrees)
        return verdicts, decrees

    def verdicts_by(self, time: int) -> int:
        """How many of ours are known to be no later."""
        if time >= self.head.time:
            return self.verdict_count
        numbers = range(1, self.verdict_count + 1)
        count = bisect_right(numbers, time, key=lambda seq: it.time if (it := self.verdict(seq)) else 0)
        return count if count and self.verdict(count) else 0

    def _has_last_decree(self, time: int, past: Past, foreign: bool, parted: bool) -> bool:
        if foreign and past.decreed >= past.height:
            return False
        mark = self._next_mark(past.decreed)
        ours = mark.past or Past(0)
        if ours.decreed == past.decreed:
            return ours.decrees == past.decrees and (mark.height > past.decreed or mark.time <= time)
        # A revocation need not hand over, and a node that is only behind may have stopped between two.
        return not parted and ours.decreed > past.decreed and ours.decrees > past.decrees

    def _next_mark(self, height: int) -> Head:
        """The first head from this height on that is sure to be kept, or else our newest."""
        since = self.head.past.since if self.head.past else self.head.height
        return self.next_handover(max(height, since)) or self.head

    def _handover_before(self, past: Past) -> Head:
        def at(height: int) -> Head:
            return self.last_handover(height) or _ORIGIN

        heights = range(min(past.height, self.head.height + 1))
        return at(max(0, bisect_right(heights, past.time, key=lambda height: at(height).time) - 1))


def _beyond(count: int, *shared: int) -> int:
    """Its last one is not ours, so it shares fewer than it has."""
    return count - max((each for each in shared if each < count), default=0)

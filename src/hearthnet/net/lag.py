"""How far behind the loop runs, told by how late the clock's ticks are.

That counts both the process's own queue of work and its wait for a CPU.
"""

from collections import deque
from itertools import groupby
from math import inf
from statistics import fmean
from typing import NamedTuple

# How long each kind of work that can wait goes on before the loop turns: links' bytes, a gateway's late
# timers, and its new requests. A client needs about seven turns to connect and get a refusal, and on crowded
# cores each takes several times as long. journal/short-turns.md has the measurements.
STRETCH_SECONDS = 0.005

SAMPLE_SECONDS = 0.1
SAMPLES = 8
MEAN_SAMPLES = 4
# An older sample says nothing of now.
SAMPLE_LIFE_SECONDS = 5.0
# A tick that is less late than this shows that the loop had time to spare.
QUICK_SECONDS = 0.05


class _Sample(NamedTuple):
    gap: float = 0.0
    """The longest part of the delay in which no work was seen."""
    delay: float = 0.0


class Lag:
    def __init__(self) -> None:
        self._samples = deque([_Sample()] * SAMPLES, SAMPLES)
        self._sampled_at = -inf

    def note(self, now: float, delay: float, gap: float) -> None:
        """Quick ticks may come more often than samples are kept."""
        if delay >= QUICK_SECONDS or now > self._sampled_at + 0.9 * SAMPLE_SECONDS:
            self._samples.append(_Sample(gap, delay))
            self._sampled_at = now

    def forget_old(self, now: float) -> None:
        """Call this before sampling begins again."""
        if now > self._sampled_at + SAMPLE_LIFE_SECONDS:
            self._samples.extend([_Sample()] * SAMPLES)

    @property
    def standing(self) -> float:
        """The lesser of the last two delays. As in CoDel, a burst doesn't count."""
        return min(self._samples[-1].delay, self._samples[-2].delay)

    @property
    def mean(self) -> float:
        return fmean([self._samples[-age].delay for age in range(1, MEAN_SAMPLES + 1)])

    @property
    def longest(self) -> float:
        """The longest recent delay, pauses apart.

        A pause says nothing of the next turn. It is one gap in the work, where a lack of CPU slows all of it,
        so the longest gap in each run of slow turns is left out.
        """
        longest = 0.0
        for _, run in groupby(self._samples, lambda each: each.delay < QUICK_SECONDS):
            *others, paused = sorted(run)
            longest = max(longest, paused.delay - paused.gap, *(each.delay for each in others))
        return longest

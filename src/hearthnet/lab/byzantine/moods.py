"""A liar that always lies is soon avoided, so these change their behaviour every few seconds."""

from collections.abc import Sequence
from random import Random
from typing import Generic, TypeVar

from hearthnet.net.runtime import Runtime

T = TypeVar("T")

SHORTEST_SECONDS = 2.0
LONGEST_SECONDS = 15.0


class Moods(Generic[T]):
    def __init__(self, runtime: Runtime, choices: Sequence[T]) -> None:
        self.random = Random(runtime.random(16))
        self._runtime = runtime
        self._choices = choices
        self._mood = choices[0]
        self._unplayed: list[T] = []
        """Each mood has its turn before any comes again, so that a short run meets them all."""
        self._until = 0.0

    def current(self) -> T:
        if (now := self._runtime.now()) >= self._until:
            self._unplayed = self._unplayed or self.random.sample(self._choices, len(self._choices))
            self._mood = self._unplayed.pop()
            self._until = now + self.random.uniform(SHORTEST_SECONDS, LONGEST_SECONDS)
        return self._mood

"""Guesses at an answer's next tokens, copied from its own context, and how many are worth a place in a pass.

The seed fixes each token, so a guess stands if it is the token that is then drawn. A wrong one costs only
time. See journal/speculation.md.
"""

from collections.abc import Sequence
from itertools import cycle, islice

# The lengths of pass that are tried. Each has a cost of its own, since llama.cpp picks its method by length.
PASS_TOKENS = (2, 4, 8, 16)
# A guess's chance until an answer has shown its own, by the binary digits in the length of its match.
_CHANCES = (0.0, 0.2, 0.4, 0.7, 0.85, 0.95)
_LONGEST_MATCH = 1 << len(_CHANCES) - 2
# A first guess at each of those passes, in steps.
_FIRST_COSTS = {tokens: 1 + 0.3 * (tokens - 1) for tokens in PASS_TOKENS}
# How much of each surprise is learnt.
_RATE = 0.1
# A cost that noise has raised would never be tried again, so each step takes back this share of the rise.
_FORGETTING = 0.002
# A draft must promise this many times a step's rate, since chances and costs are only estimates.
_LEAST_GAIN = 1.1


class Drafter:
    """Follows one answer. It guesses every token, read or not, and so learns its chances at no cost."""

    def __init__(self) -> None:
        self._text = ""
        """The context, with a character for each token, since Python searches a text fastest."""
        self._source = self._match = 0
        """The place of the next guess, and how many tokens before it are the context's last."""
        self._chances = list(_CHANCES)

    def guess(self, ids: Sequence[int], count: int) -> list[tuple[int, float]]:
        """The next tokens after `ids`, each with the chance that it and all before it are right."""
        new = "".join(map(chr, ids[len(self._text) :]))
        if len(new) > max(PASS_TOKENS):
            self._text, new, self._match = self._text + new[:-1], new[-1], 0
        for token in new:
            self._follow(token)
        guesses, chance = [], 1.0
        copied = islice(cycle(self._text[self._source : self._source + count]), count * bool(self._match))
        for match, token in enumerate(copied, self._match):
            chance *= self._chances[_rank(match)]
            guesses.append((ord(token), chance))
        return guesses

    def _follow(self, token: str) -> None:
        right = bool(self._match) and self._text[self._source] == token
        if rank := _rank(self._match):
            self._chances[rank] += _RATE * (right - self._chances[rank])
        self._text += token
        if right:
            self._source, self._match = self._source + 1, self._match + 1
        if not right or self._match < _LONGEST_MATCH:
            self._search(self._match + 1 if right else 1, right)

    def _search(self, least: int, keep: bool) -> None:
        """For the longest match. An edit goes on from about where it last copied, so that is tried first."""
        text, start = self._text, self._source
        self._match *= keep
        for length in range(least, min(_LONGEST_MATCH + 1, len(text))):
            end = text[-length:]
            if (place := text.find(end, max(0, start - length), -1)) < 0:
                place = text.rfind(end, 0, max(0, start - 1))
            if place < 0:
                return
            self._source, self._match = place + length, length


class DraftCosts:
    """What passes of one stream's tokens take on this machine, in steps."""

    def __init__(self) -> None:
        self._steps = dict(_FIRST_COSTS)

    def steps(self, tokens: int) -> float:
        return self._steps[tokens]

    def record(self, tokens: int, steps: float) -> None:
        self._steps[tokens] *= min(steps / self._steps[tokens], 2) ** (2 * _RATE)

    def forget(self) -> None:
        for each, first in _FIRST_COSTS.items():
            self._steps[each] -= _FORGETTING * max(0.0, self._steps[each] - first)

    def best(self, guesses: Sequence[tuple[int, float]], most_steps: float) -> list[int]:
        """The first guesses that promise the most tokens a second. None, if a plain step does."""
        rates = {1: _LEAST_GAIN}
        for tokens, steps in self._steps.items():
            if tokens <= len(guesses) + 1 and steps <= most_steps:
                rates[tokens] = (1 + sum(chance for _, chance in guesses[: tokens - 1])) / steps
        return [id for id, _ in guesses[: max(rates, key=rates.__getitem__) - 1]]


def _rank(match: int) -> int:
    return min(match, _LONGEST_MATCH).bit_length()

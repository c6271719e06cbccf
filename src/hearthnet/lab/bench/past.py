"""A network's past: the turns with which `--age` has it list the texts that it would have listed by then."""

from collections.abc import Iterable, Iterator
from itertools import takewhile

from msgspec.structs import replace

from hearthnet.lab.bench.traffic import ANSWER_TOKENS
from hearthnet.lab.bench.workload import Said, Turn, prose, standing_alone


def before(age: float, turns: Iterable[Turn]) -> Iterator[Turn]:
    """The turns before that time. Their answers are of no use."""
    for turn in standing_alone(takewhile(lambda turn: turn.at < age, turns)):
        yield turn if turn.tools or turn.schema else replace(turn, max_tokens=1)


def after(age: float, turns: Iterable[Turn]) -> Iterator[Turn]:
    """The other turns, timed from then. One that carries on a past conversation brings all of it."""
    earlier: dict[str, tuple[Said, ...]] = {}
    for turn in turns:
        messages = (*earlier.pop(turn.conversation, ()), *turn.messages)
        if turn.at >= age:
            whole = len(messages) == len(turn.messages)
            yield replace(turn, at=turn.at - age, messages=messages, shared=turn.shared if whole else None)
        elif not turn.last:
            answer = prose(f"{turn.conversation} {turn.at}", turn.max_tokens or ANSWER_TOKENS)
            earlier[turn.conversation] = (*messages, Said("assistant", answer))

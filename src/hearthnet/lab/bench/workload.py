"""A workload's turns, and the files that hold them."""

from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from functools import cache
from pathlib import Path
from random import Random
from typing import Annotated, Literal, TypeVar
from zlib import crc32

import msgspec
from msgspec.structs import replace

from hearthnet.models.outline import BYTES_PER_TOKEN
from hearthnet.models.prefixes import TOKEN_BYTES
from hearthnet.models.request import MAX_ANSWER_TOKENS
from hearthnet.node.errors import SetupError
from hearthnet.node.files import reading, writing

T = TypeVar("T")

TRACE_BLOCK_TOKENS = 512
_CORPUS_BYTES = 1 << 20
_LETTERS = "etaoinshrdlucm"


class Said(msgspec.Struct, frozen=True, gc=False):
    role: Literal["system", "developer", "user", "assistant", "tool"]
    content: str


class Turn(msgspec.Struct, kw_only=True, omit_defaults=True):
    at: Annotated[float, msgspec.Meta(ge=0)]
    user: str
    conversation: str
    messages: Annotated[tuple[Said, ...], msgspec.Meta(min_length=1)]
    max_tokens: Annotated[int, msgspec.Meta(ge=1, le=MAX_ANSWER_TOKENS)] | None = None
    temperature: Annotated[float, msgspec.Meta(ge=0, le=2)] = 1.0
    group: str = ""
    """Turns of one group get figures of their own."""
    last: bool = False
    """Whether the conversation's history is forgotten afterwards."""
    shared: tuple[int, ...] | None = None
    """For each of the first messages, how many of its characters other conversations may begin with too.
    None means that they may share any of the prompt, which takes far more to record."""
    gateway: str = ""
    """The name of a scenario's gateway. Without one, users are dealt to the gateways."""
    tools: bool = False
    """Whether the answer must be a tool call, which the next turn's `tool` message then answers."""
    schema: bool = False
    """Whether the answer must be JSON that fits a small schema."""
    audited: bool = False
    stream: bool = True
    stop: tuple[str, ...] = ()
    deadline: Annotated[float, msgspec.Meta(gt=0)] | None = None
    hang_up: Annotated[float, msgspec.Meta(gt=0)] | None = None
    """Seconds after which the client goes away."""


def standing_alone(turns: Iterable[Turn]) -> Iterator[Turn]:
    """Each as a conversation of its own. A later turn keeps only its first, and the length of the rest."""
    begun: dict[str, tuple[Turn, int]] = {}
    for turn in turns:
        first, rest = begun.pop(turn.conversation, (turn, 0))
        rest += sum(len(said.content) for said in turn.messages if first is not turn)
        if not turn.last:
            begun[turn.conversation] = first, rest + BYTES_PER_TOKEN * (turn.max_tokens or 0)
        later = () if first is turn else (Said("assistant", "." * rest), Said("user", "?"))
        yield replace(first, at=turn.at, messages=first.messages + later, last=True)


@dataclass(frozen=True)
class Shard:
    """One of `count` parts of a workload, which share no user."""

    index: int = 0
    count: int = 1

    def holds(self, user: str) -> bool:
        return crc32(user.encode()) % self.count == self.index

    def split(self, parts: int) -> list["Shard"]:
        return [Shard(self.index + part * self.count, self.count * parts) for part in range(parts)]


def prose(name: str, tokens: int) -> str:
    """Word-like text of this length, the same for the same `name`, with which it begins."""
    start = crc32(name.encode()) % (_CORPUS_BYTES // 2)
    return f"{name} {_corpus()[start : start + max(0, tokens * TOKEN_BYTES - len(name) - 1)]}"


def unrelated_prose(name: str, tokens: int) -> str:
    """As `prose`, in an alphabet of its own. Texts that are cut from nearly one place would share a tag."""
    alphabet = str.maketrans(_LETTERS, "".join(Random(name).sample(_LETTERS, len(_LETTERS))))
    return prose(name, tokens).translate(alphabet)


@cache
def _corpus() -> str:
    random = Random(0)
    words = ["".join(random.choices(_LETTERS, k=random.randint(2, 8))) for _ in range(2000)]
    return " ".join(random.choices(words, k=_CORPUS_BYTES // 5))


def read_workload(path: Path, shard: Shard) -> Iterator[Turn]:
    """The turns of a workload file or a Mooncake trace. The whole file is checked before any is given."""
    is_trace = any("hash_ids" in first for _, first in zip([0], _lines(path, dict), strict=False))
    read: Callable[[], Iterable[Turn]] = (lambda: _trace(path)) if is_trace else (lambda: _lines(path, Turn))
    ends: dict[str, int] = {}
    owners: dict[str, str] = {}
    latest = 0.0
    for number, turn in enumerate(read()):
        if turn.at < latest:
            raise SetupError(f"{path}: turn {number + 1} is earlier than the one before it; sort by time")
        latest, ends[turn.conversation] = turn.at, number
        owners.setdefault(turn.conversation, turn.user)
    if not ends:
        raise SetupError(f"{path} has no turns; give one JSON object a line")
    return (
        msgspec.structs.replace(turn, last=ends[turn.conversation] == number)
        for number, turn in enumerate(read())
        if shard.holds(owners[turn.conversation])
    )


def write_workload(path: Path, turns: Iterable[Turn]) -> None:
    with writing(path), path.open("wb") as file:
        file.writelines(msgspec.json.encode(turn) + b"\n" for turn in turns)


def _lines(path: Path, kind: type[T]) -> Iterator[T]:
    decode = msgspec.json.Decoder(kind).decode
    with reading(path), path.open(encoding="utf-8-sig") as file:
        for number, line in enumerate(file, 1):
            try:
                if line.strip():
                    yield decode(line)
            except msgspec.DecodeError as error:
                raise SetupError(f"{path}, line {number}, is not a turn: {error}") from error


class _TraceLine(msgspec.Struct):
    timestamp: Annotated[float, msgspec.Meta(ge=0)]
    input_length: Annotated[int, msgspec.Meta(ge=1)]
    output_length: Annotated[int, msgspec.Meta(ge=0, le=MAX_ANSWER_TOKENS)]
    hash_ids: Annotated[tuple[int, ...], msgspec.Meta(min_length=1)]


def _trace(path: Path) -> Iterator[Turn]:
    """A trace names no users and holds no answers, so each line is one message, sent on its own.

    Its first block is a system prompt that all share. Lines that share the second are taken as one user's.
    """
    for number, line in enumerate(_lines(path, _TraceLine)):
        text = "".join(prose(f"b{block}", TRACE_BLOCK_TOKENS) for block in line.hash_ids)
        yield Turn(
            at=line.timestamp / 1000,
            user=f"u{line.hash_ids[:2][-1]}",
            conversation=f"c{number}",
            messages=(Said("user", text[: line.input_length * TOKEN_BYTES]),),
            max_tokens=max(1, line.output_length),
        )

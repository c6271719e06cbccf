"""What a run leaves behind. Runs of different shards, on any machines, merge into one report.

A file holds the records column by column and compressed, at under 20 bytes each, so that millions can be
gathered from many machines. While a run lasts, its file is a row of such parts, so a crash loses little.
"""

import lzma
import os
import struct
from collections.abc import Iterator
from itertools import accumulate, pairwise
from pathlib import Path
from typing import Any, Literal

import msgspec
from msgspec.structs import replace

from hearthnet.lab.usage import Sending, Usage
from hearthnet.lab.witness import Read
from hearthnet.node.errors import SetupError
from hearthnet.node.files import reading, write_file, writing

COMPLETE = "complete"
WRONG = "wrong"
CANCELLED = "cancelled"
CONNECTION_LOST = "connection_lost"
MALFORMED = "malformed"
NEVER_ENDED = "never_ended"
ENDED_TWICE = "ended_twice"
KEY_BYTES = 6
MAGIC = b"\xfd7zXZ"

Shown = Literal["", "right", "wrong"]


class Record(msgspec.Struct, array_like=True, gc=False):
    """One query. It holds no text."""

    due: float
    """When it should have been sent, in seconds from the run's start. Its waits count from then."""
    lag: float
    """How late the load generator sent it."""
    group: str
    prompt_tokens: int
    own_tokens: int
    """The whole blocks of the prompt that its conversation's last query left behind."""
    marks: tuple[tuple[bytes, int], ...]
    """A key and a length in blocks for each longer prefix that another conversation may have sent."""
    outcome: str = ""
    """One of the outcomes above, or the code of the failure."""
    status: int = 200
    """A failure's HTTP status, or 0 if the gateway did not say that it failed."""
    shown: Shown = ""
    """Whether the text that came, if any, is a beginning of the right answer."""
    first_token: float = 0.0
    seconds: float = 0.0
    longest_pause: float = 0.0
    cached_tokens: int = 0
    hosts: tuple[bytes, ...] = ()
    """The first KEY_BYTES of the id of each host that gave a part of the answer."""
    text_lag: float = 0.0
    """How far its tokens ran behind a direct stream that began with the same first token, on average."""
    last_burst: int = 0
    """The tokens that came together at its end."""
    deadline: float = 0.0
    """Or 0 if it was left to the gateway."""
    held: bool = False
    """Whether jurors had to pass it before it could complete."""
    streamed: bool = True
    """Whether its text could be shown as it came."""
    gateway: str = ""
    seed: int = 0
    """Its request's, by which hosts' notes name it."""
    follows: int = 0
    """The seed of its conversation's first query, if that is another."""
    gateway_number: int = 0
    """Which of the benchmark's gateways took it. Modulo the number of shards, it is the shard's."""
    model: str = ""
    held_wait: float = -1.0
    """From its last token's arrival at the gateway to its release. Negative if it needed no jurors."""
    first_asked: float = -1.0
    """From its arrival at the gateway until a host was asked. Negative if the gateway is another process."""
    last_asked: float = 0.0
    """... until the host that gave the first token was asked,"""
    signed: float = 0.0
    """... and until that token arrived."""
    detour: str = ""
    """What first kept that host from being asked, such as another's decline."""
    trail: str = ""
    """Its steps up to a slow first token: each one's milliseconds, state, cause and host."""


class Run(msgspec.Struct, kw_only=True):
    version: Literal[3] = 3
    warmup: float
    records: list[Record]
    began: float = 0.0
    """The Unix time from which records count."""
    usage: list[Usage] = []
    sending: list[Sending] = []
    """Both are of the embedded gateways."""
    reads: list[Read] = []
    past: frozenset[bytes] = frozenset()
    """The keys of the prefixes that were sent before the run, which a cache could have held."""
    work: dict[str, float] = {}
    """What the nodes did meanwhile, as `usage.totals` gives it, and the load's own "load.cpu"."""
    steady_work: dict[str, float] = {}
    """The same from the warm-up's end to the load's, with the "queries" that were due then."""
    cpu_wait: dict[str, float] = {}
    """For each shard's machine, the share of the time in which some process waited for a core."""

    @classmethod
    def merged(cls, runs: list["Run"]) -> "Run":
        return cls(
            warmup=max(run.warmup for run in runs),
            records=[record for run in runs for record in run.records],
            began=min(run.began for run in runs),
            usage=[usage for run in runs for usage in run.usage],
            sending=[each for run in runs for each in run.sending],
            reads=[each for run in runs for each in run.reads],
            past=frozenset().union(*(run.past for run in runs)),
            work=_added([run.work for run in runs]),
            steady_work=_added([run.steady_work for run in runs]),
            cpu_wait={machine: share for run in runs for machine, share in run.cpu_wait.items()},
        )

    @classmethod
    def read(cls, path: Path) -> "Run":
        with reading(path):
            data = path.read_bytes()
        try:
            parts = [msgspec.msgpack.decode(part, type=tuple[Run, list[Any]]) for part in _streams(data)]
            runs = [replace(run, records=_records(columns)) for run, columns in parts]
        except (lzma.LZMAError, msgspec.DecodeError) as error:
            raise SetupError(f"{path} was not written by this version's --records: {error}") from error
        if not runs:
            raise SetupError(f"{path} holds no records; name a file that --records wrote")
        return cls.merged(runs)

    def write(self, path: Path) -> None:
        write_file(path, self._packed(lzma.PRESET_DEFAULT))

    def append(self, path: Path) -> None:
        """In one write, since several processes share the file, and with little CPU, since a load runs."""
        with writing(path), path.open("ab", buffering=0) as file:
            file.write(self._packed(preset=0))
            os.fsync(file.fileno())

    def _packed(self, preset: int) -> bytes:
        data = msgspec.msgpack.encode((replace(self, records=[]), _columns(self.records)))
        return lzma.compress(data, preset=preset)


def _streams(data: bytes) -> Iterator[bytes]:
    """Each whole compressed stream. A crash can leave half of the last, and zeros for the rest."""
    data = data.rstrip(b"\0")
    while data:
        decompressor = lzma.LZMADecompressor(lzma.FORMAT_XZ)
        part = decompressor.decompress(data)
        if not decompressor.eof:
            return
        yield part
        data = decompressor.unused_data


def _added(parts: list[dict[str, float]]) -> dict[str, float]:
    return {name: sum(each.get(name, 0) for each in parts) for part in parts for name in part}


# The columns of numbers, and how many steps each keeps of one unit.
_STEPS = {
    "due": 1000,
    "lag": 1000,
    "prompt_tokens": 1,
    "own_tokens": 1,
    "first_token": 1000,
    "seconds": 100,
    "longest_pause": 100,
    "cached_tokens": 1,
    "text_lag": 100,
    "last_burst": 1,
    "gateway_number": 1,
    "held_wait": 1000,
    "first_asked": 1000,
    "last_asked": 1000,
    "signed": 1000,
}
_NUMBER_BYTES = 4


def _columns(records: list[Record]) -> list[Any]:
    records = sorted(records, key=lambda record: record.due)
    columns: list[Any] = []
    for name in Record.__struct_fields__:
        values = [getattr(record, name) for record in records]
        if name in _STEPS:
            numbers = [round(value * _STEPS[name]) for value in values]
            if name == "due":
                numbers = [later - earlier for earlier, later in pairwise([0, *numbers])]
            # Bytes of equal weight compress far better side by side.
            data = struct.pack(f"<{len(numbers)}i", *numbers)
            values = [data[place::_NUMBER_BYTES] for place in range(_NUMBER_BYTES)]
        columns.append(values)
    return columns


def _records(columns: list[Any]) -> list[Record]:
    for index, name in enumerate(Record.__struct_fields__[: len(columns)]):
        if name in _STEPS:
            planes = columns[index]
            data = bytearray(_NUMBER_BYTES * len(planes[0]))
            for place, plane in enumerate(planes):
                data[place::_NUMBER_BYTES] = plane
            numbers = struct.unpack(f"<{len(planes[0])}i", data)
            steps = _STEPS[name]
            whole = accumulate(numbers) if name == "due" else numbers
            columns[index] = whole if steps == 1 else [number / steps for number in whole]
    return msgspec.convert(list(zip(*columns, strict=True)), list[Record])

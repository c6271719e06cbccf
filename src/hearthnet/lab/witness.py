"""Who read which prompt, and how long it took. A test network's hosts note the seed of each request.

The load gives each query a seed of its own, so a probe matches no query, and no text is kept.
"""

import contextlib
import struct
from collections.abc import Callable
from enum import IntEnum
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple, TypeVar
from weakref import WeakKeyDictionary

import msgspec
from cachetools import LRUCache

from hearthnet.audit.juror import Juror, Reply
from hearthnet.audit.messages import Hearing, Preview
from hearthnet.host.core import Host
from hearthnet.host.stream import Stream
from hearthnet.lab.sharing import hosts_follower
from hearthnet.lab.stock import Pin, Stock, Stocktaker, pin_of
from hearthnet.ledger.follow.follower import Follower
from hearthnet.ledger.records import Genesis, Model
from hearthnet.models.engine import Cancel, Engine
from hearthnet.models.request import Request
from hearthnet.net.store import Store
from hearthnet.overlay.server.inbox import Call, Responder
from hearthnet.overlay.wire.messages import Declined, Generate

FILE_NAME = "readers"
# A host that is sent a prompt again within so many others is still one reader.
_REMEMBERED = 256
_NOTE = struct.Struct("<BI")
_SEEDS = 1 << 32

EngineFor = Callable[[Model], Engine | None]


class Reader(IntEnum):
    HOST = 0
    JUROR = 1
    COLLUDING_HOST = 2
    """One whose own answers are right."""
    COLLUDING_JUROR = 3
    CORRUPT_HOST = 4
    """A colluder that spoils some of its answers."""


# In place of a `Reader`, this marks a request that its host set out to answer with wrong tokens.
_SPOILED = len(Reader)
# These come as a pair: the start of a colluding host's id, and a request that it was asked to answer.
_NAME, _TAKEN = _SPOILED + 1, _SPOILED + 2
# A row of one of these is a `Served`, a `Turned` or a `Stock`.
_SERVED, _TURNED, _STOCK = range(_TAKEN + 1, _TAKEN + 4)
NAME_DIGITS = 8


class Served(NamedTuple):
    """A first token, as its host saw it. Both times count from the request's arrival."""

    seed: int
    host: int
    """The first NAME_DIGITS of its id."""
    speed: int
    fetched_ms: int
    """Until it had the prompt's listed text."""
    signed_ms: int
    pin: int = Pin.NO_TEXT


class Turned(NamedTuple):
    """A prompt that its host declined, with the wait that it named, and the reading in that."""

    seed: int
    host: int
    speed: int
    wait_ms: int
    reading_ms: int
    pin: int


_Row = TypeVar("_Row", Served, Turned, Stock)


class Read(msgspec.Struct, frozen=True, tag="read"):
    """The requests that one machine's hosts have read since its last such event, up to the Unix time `at`."""

    at: float
    seeds: tuple[list[int], ...]
    """A list for each `Reader`."""
    spoiled: list[int] = []
    taken: dict[str, list[int]] = {}
    """Those that each colluder was asked to answer, by the first NAME_DIGITS of its id."""
    served: list[Served] = []
    turned: list[Turned] = []
    stocks: list[Stock] = []

    @classmethod
    def of(cls, at: float, notes: bytes) -> "Read":
        seeds: tuple[list[int], ...] = tuple([] for _ in range(_STOCK + 1))
        taken: dict[str, list[int]] = {}
        for (before, host), (reader, seed) in pairwise([(0, 0), *_NOTE.iter_unpack(notes)]):
            seeds[reader].append(seed)
            if (before, reader) == (_NAME, _TAKEN):
                taken.setdefault(f"{host:0{NAME_DIGITS}x}", []).append(seed)
        rows = _rows(Served, seeds[_SERVED]), _rows(Turned, seeds[_TURNED]), _rows(Stock, seeds[_STOCK])
        return cls(at, seeds[:_SPOILED], seeds[_SPOILED], taken, *rows)


def _rows(kind: type[_Row], numbers: list[int]) -> list[_Row]:
    return list(map(kind._make, zip(*[iter(numbers)] * len(kind._fields), strict=False)))


class Notebook:
    """The file to which all of one machine's hosts append. It is read on from where it ended at first."""

    def __init__(self, root: Path) -> None:
        self._path = root / FILE_NAME
        self._place = self._path.stat().st_size if self._path.exists() else 0

    def write(self, note: bytes) -> None:
        with contextlib.suppress(OSError), self._path.open("ab", buffering=0) as file:  # A disk may be full.
            file.write(note)

    def news(self, at: float) -> list[Read]:
        with contextlib.suppress(FileNotFoundError), self._path.open("rb") as file:
            file.seek(self._place)
            notes = file.read()
            if whole := len(notes) - len(notes) % _NOTE.size:
                self._place += whole
                return [Read.of(at, notes[:whole])]
        return []


def _ms(seconds: float) -> int:
    return round(1000 * seconds)


def short_id(host: bytes) -> int:
    return int(host.hex()[:NAME_DIGITS], 16)


class Witness:
    """One host's notes."""

    def __init__(self, write: Callable[[bytes], object], host: bytes, as_host: Reader) -> None:
        self._write = write
        self.stocktaker = Stocktaker(short_id(host))
        self._name = b"" if as_host is Reader.HOST else _NOTE.pack(_NAME, short_id(host))
        self._as_host = as_host
        self._as_juror = Reader.JUROR if as_host is Reader.HOST else Reader.COLLUDING_JUROR
        self._noted: LRUCache[int, None] = LRUCache(_REMEMBERED)

    def saw(self, request: Request, as_juror: bool) -> None:
        if not 0 <= request.seed < _SEEDS:
            return
        if request.seed not in self._noted:
            self._noted[request.seed] = None
            self._write(_NOTE.pack(self._as_juror if as_juror else self._as_host, request.seed))
        if self._name and not as_juror:
            self._write(self._name + _NOTE.pack(_TAKEN, request.seed))

    def note(self, row: Served | Turned | Stock) -> None:
        kind = {Served: _SERVED, Turned: _TURNED, Stock: _STOCK}[type(row)]
        if all(0 <= number < _SEEDS for number in row):
            self._write(b"".join(_NOTE.pack(kind, number) for number in row))

    def spoils(self, request: Request) -> None:
        if 0 <= request.seed < _SEEDS:
            self._write(_NOTE.pack(_SPOILED, request.seed))


class WitnessedJuror(Juror):
    witness: Witness | None = None

    def _fetch_text(self, petition: Hearing | Preview, reply: Reply) -> Cancel:
        self._saw(petition)
        return super()._fetch_text(petition, reply)

    def _saw(self, petition: Hearing | Preview) -> None:
        if self.witness:
            self.witness.saw(petition.terms.request, as_juror=True)


class WitnessedStream(Stream):
    on_signed: Callable[[], object] | None = None

    def _advance(self) -> None:
        super()._advance()
        if self._signature and (tell := self.on_signed):
            self.on_signed = None
            tell()


_arrivals: WeakKeyDictionary[Call, float] = WeakKeyDictionary()


class WitnessedHost(Host):
    juror: WitnessedJuror
    stream_class = WitnessedStream
    _pin = Pin.NO_TEXT

    def make_follower(self, genesis: Genesis, store: Store) -> Follower:
        return hosts_follower(self.runtime, genesis, store)

    def make_juror(self, store: Store, engine_for: EngineFor) -> Juror:
        return WitnessedJuror(self.runtime, self.ledger, self.client, self.key, store, engine_for)

    def generate(self, call: Call, order: Generate) -> Responder:
        if not (witness := self.juror.witness):
            return super().generate(call, order)
        witness.saw(order.terms.request, as_juror=False)
        if stock := witness.stocktaker.look(self, order.placement):
            witness.note(stock)
        # Now, since the prompt is about to fill an empty slot.
        self._pin = pin = pin_of(self, order.placement)
        names, arrived = self._names(order), _arrivals[call]
        stream, fetched = super().generate(call, order), _ms(self.runtime.now() - arrived)
        if isinstance(stream, WitnessedStream):
            stream.on_signed = lambda: witness.note(
                Served(*names, fetched, _ms(self.runtime.now() - arrived), pin)
            )
        return stream

    def _start(self, stream: Stream, order: Generate, prepared: bool) -> Declined | None:
        declined = super()._start(stream, order, prepared)
        if declined and not prepared and self.juror.witness:
            waits = _ms(declined.wait), _ms(declined.reading)
            self.juror.witness.note(Turned(*self._names(order), *waits, self._pin))
        return declined

    def _names(self, order: Generate) -> tuple[int, int, int]:
        return order.terms.request.seed, short_id(self.key.id), self.engine.speed

    def _accept(self, call: Call, payload: bytes) -> Responder:
        _arrivals[call] = self.runtime.now()
        return super()._accept(call, payload)

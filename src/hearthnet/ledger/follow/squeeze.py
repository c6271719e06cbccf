"""Compression for the ledger's pages, on the wire only. Digests cover the plain bytes, so no two nodes need
compress alike.

Changes mix random keys with small numbers, and zlib alone saves a third. Sorted into columns, they halve.
"""

import struct
import zlib
from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import accumulate, islice, pairwise, repeat
from typing import Any

from hearthnet.net.runtime import PeerError
from hearthnet.net.wire import Codec, Count, Record, encode

# Keys and digests don't shrink, so real pages are far from this. It bounds the work that a message can cause.
MAX_RATIO = 8
_WORD = 8


class _Numbers(Record, tag=1):
    planes: tuple[bytes, ...]
    """All the lowest bytes, then all the next, as far as any is set."""


class _Strings(Record, tag=2):
    lengths: bytes
    joined: bytes


class _Others(Record, tag=3):
    values: tuple[Any, ...]


_Column = _Numbers | _Strings | _Others


class _Table(Record):
    counts: tuple[Count, ...]
    """Each block's number of changes."""
    kinds: bytes
    """Each change's tag."""
    columns: dict[int, tuple[_Column, ...]]
    """For each tag, one for each field."""


_TABLE: Codec[_Table] = Codec(_Table)
_ROWS: Codec[list[list[Any]]] = Codec(list[list[Any]])


def deflate(data: bytes) -> bytes:
    squeezed = zlib.compress(data)
    return squeezed if len(data) <= MAX_RATIO * len(squeezed) else zlib.compress(data, level=0)


def inflate(data: bytes, most: int) -> bytes:
    inflater = zlib.decompressobj()
    try:
        plain = inflater.decompress(data, min(most, MAX_RATIO * len(data)) + 1)
    except zlib.error as error:
        raise PeerError(f"malformed compression: {error}") from error
    if not inflater.eof or len(plain) > most:
        raise PeerError("compressed data that is cut short, or too large")
    return plain


def pack(blocks: Sequence[bytes]) -> bytes:
    """Each is a block's encoded changes: an array of tagged records, as `encode` writes it."""
    changes = list(map(_ROWS.decode, blocks))
    kinds, rows = bytearray(), defaultdict[int, list[list[Any]]](list)
    for block in changes:
        for row in block:
            kinds.append(row[0])
            rows[row[0]].append(row)
    columns = {
        kind: tuple(map(_column, islice(zip(*some, strict=False), 1, None))) for kind, some in rows.items()
    }
    return deflate(encode(_Table(tuple(map(len, changes)), bytes(kinds), columns)))


def unpack(data: bytes, most: int) -> list[bytes]:
    """It gives some bytes for any table. Only a certified digest says whether they are the blocks' own."""
    table = _TABLE.decode(inflate(data, most))
    rows: dict[int, Iterator[tuple[Any, ...]]] = defaultdict(lambda: iter(()))
    for kind, columns in table.columns.items():
        rows[kind] = zip(repeat(kind), *map(_values, columns), strict=False)
    changes = (next(rows[kind], None) for kind in table.kinds)
    try:
        return [encode(list(islice(changes, count))) for count in table.counts]
    except RecursionError as error:
        raise PeerError("a change that is nested too deeply") from error


def _column(values: tuple[Any, ...]) -> _Column:
    types = set(map(type, values))
    if types == {int} and min(values) >= 0:
        words, width = struct.pack(f"<{len(values)}Q", *values), (max(1, *values).bit_length() + 7) // 8
        return _Numbers(tuple(words[place::_WORD] for place in range(width)))
    if types == {bytes} and max(map(len, values)) < 256:
        return _Strings(bytes(map(len, values)), b"".join(values))
    return _Others(values)


def _values(column: _Column) -> Sequence[Any]:
    match column:
        case _Numbers(planes):
            if not 0 < len(planes) <= _WORD or len(set(map(len, planes))) > 1:
                raise PeerError("a ragged column")
            words = bytearray(_WORD * len(planes[0]))
            for place, plane in enumerate(planes):
                words[place::_WORD] = plane
            return struct.unpack(f"<{len(planes[0])}Q", words)
        case _Strings(lengths, joined):
            return [joined[start:end] for start, end in pairwise(accumulate(lengths, initial=0))]
    return column.values

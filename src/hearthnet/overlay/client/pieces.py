"""Finds the earlier texts that a text quotes, whatever was changed around or between the quoted parts.

A text's own bytes say where its pieces begin, so a passage has the same pieces wherever it stands. A text is
filed under a sample of them, those with the lowest checksums, and a later one is looked up by far more.
"""

import json
import re
from array import array
from bisect import bisect
from collections import Counter
from collections.abc import Callable, Collection, Iterator, Sequence
from itertools import accumulate, groupby, islice
from typing import NamedTuple
from zlib import crc32

from cachetools import LRUCache

from hearthnet.net.runtime import Runtime
from hearthnet.net.store import Store
from hearthnet.net.table import Table
from hearthnet.net.wire import Codec
from hearthnet.overlay.client.tally import TEMPLATE_USES, Tally

# With the most hashes, one lookup in 13,000 finds a stranger's conversation, and so bars too many.
HASH_BYTES = 4
PIECE_BYTES = 28
# One piece in common may be a stock phrase, or two hashes that collide.
QUOTED_PIECES = 2
# A text is filed under one piece in so many, within these bounds.
SAMPLE_STEP, LEAST_SAMPLE, MOST_SAMPLE = 32, 8, 32
# These are all the pieces of about 10 kB.
MOST_LOOKUPS = SAMPLE_STEP * MOST_SAMPLE
# So many lines of a text are counted.
MOST_LINES = 1024
# About so many pieces lie across the seam of two passages, and are new even if neither passage is.
SEAM_PIECES = 4
MAX_TEXTS = 81_920
# So many hashes take about 100 MB. A batch of short raw prompts would file twelve times as many.
ROOMY_HASHES = 1_048_576
RECENT_TEXTS = 256

_FIRST, _EVEN = re.escape(bytes(range(3, 256, 4))), re.escape(bytes(range(0, 256, 2)))
# A piece follows about every tenth character. In any script, 12 bytes are a whole number of those.
_PIECE = re.compile(b"[%b](?=(.{11}[%b].{%d}))" % (_FIRST, _EVEN, PIECE_BYTES - 12), re.DOTALL)
_ESCAPED_LETTERS = re.compile(r"\\u[0-9a-fA-F]{4}(?:\\u[0-9a-fA-F]{4})*")
_LINE_NUMBER = re.compile(r"\n {0,8}[0-9]{1,6}(?:[\t→]|: | ?\|)")
# Lines without letters are data, whose order is all that they say.
_LETTERS = re.compile(rb"[A-Za-z\x80-\xff]{2}")
_SAMPLES: Codec[tuple[int, bytes]] = Codec(tuple[int, bytes])

Pieces = dict[bytes, int]
"""The hashes of a text's pieces, in their order there, each with its checksum."""


class Cut(NamedTuple):
    pieces: Pieces
    """Those that it is looked up by."""
    row: Sequence[int]
    """The checksums of all, in order."""
    lines: Sequence[int]


def cut_up(text: str, hashed: Callable[[bytes], bytes]) -> Cut:
    pieces = _PIECE.findall(b"".join(lines := _lines_of(text)))
    distinct = dict.fromkeys(pieces)
    lowest = set(sorted(distinct, key=crc32)[:MOST_LOOKUPS])
    return Cut(
        {hashed(piece): crc32(piece) for piece in filter(lowest.__contains__, distinct)},
        array("I", map(crc32, pieces)),
        array("I", map(_line_checksum, filter(_LETTERS.search, lines[:MOST_LINES]))),
    )


def _lines_of(text: str) -> list[bytes]:
    """A comma ends one too. Spacing, JSON's escapes and the numbers of lines make no difference."""
    text = _ESCAPED_LETTERS.sub(lambda found: json.loads(f'"{found[0]}"'), text)
    text = _LINE_NUMBER.sub("\n", text.replace(r"\n", "\n").replace(r"\t", "\t").replace(r"\r", ""))
    return text.encode(errors="ignore").translate(None, b" \t\r\\").replace(b",", b",\n").split()


def _lines_under_pieces(lines: list[bytes]) -> Iterator[tuple[int, list[int]]]:
    """The checksum of each piece that lies across several of them, with theirs."""
    ends, checksums = list(accumulate(map(len, lines))), list(map(_line_checksum, lines))
    for match in islice(_PIECE.finditer(b"".join(lines)), MOST_LOOKUPS):
        if (first := bisect(ends, match.start(1))) < (last := bisect(ends, match.end(1) - 1)):
            yield crc32(match[1]), checksums[first : last + 1]


def _line_checksum(line: bytes) -> int:
    """It differs from that of a piece with the same bytes."""
    return crc32(line.removesuffix(b","), 1)


def sample_of(pieces: Pieces) -> list[bytes]:
    return sorted(pieces, key=pieces.__getitem__)[: max(LEAST_SAMPLE, len(pieces) // SAMPLE_STEP)]


class Samples(Table[bytes]):
    """For each text's record, the hashes of its sampled pieces that no earlier text had, and their uses."""

    def __init__(
        self,
        runtime: Runtime,
        store: Store,
        tally: Tally,
        crowded_out: Callable[[int], object],
        date: Callable[[], float],
    ) -> None:
        super().__init__(runtime, store, b"register/pieces", _SAMPLES, MAX_TEXTS, crowded_out, date)
        self._records = {piece: record for record, sample, _ in self.rows() for piece in _unpack(sample)}
        self._latest: LRUCache[bytes, bytes] = LRUCache(RECENT_TEXTS)
        """For a record, all hashes of the last text that had or quoted it. These stay off the disk."""
        self._tally = tally

    @property
    def has_room(self) -> bool:
        return len(self._records) < ROOMY_HASHES

    def has(self, piece: bytes) -> bool:
        return piece in self._records

    def quoted(self, hashes: Collection[bytes]) -> dict[bytes, int]:
        """The records of the texts that these pieces are from, and how many from each are no template's."""
        filed = [piece for piece in hashes if piece in self._records]
        found = Counter(self._records[piece] for piece in filed)
        quoted = {record: self._uses(record) for record, pieces in found.items() if pieces >= QUOTED_PIECES}
        had = set(filed)
        return {
            record: sum(piece in had and count < TEMPLATE_USES for piece, count in uses.items())
            for record, uses in quoted.items()
        }

    def share_from(self, record: bytes, sample: Sequence[bytes]) -> float:
        return sum(self._records.get(piece) == record for piece in sample) / len(sample)

    def share_in(self, record: bytes, pieces: Pieces) -> float:
        """How much of what that text added to earlier ones is among these."""
        filed = self._uses(record)
        return sum(piece in pieces for piece in filed) / max(1, len(filed))

    def reordered(self, text: str, cut: Cut) -> set[bytes]:
        """Its filed pieces that lie across a template's lines, which other prompts had in another order.

        There are none if it repeats such a line, as data does and a list of labels doesn't.
        """
        if all(self._tally[line] < TEMPLATE_USES for line in cut.lines):
            return set()
        lines = _lines_of(text)[:MOST_LINES]
        repeats, found = Counter(map(_line_checksum, lines)), set()
        for common, block in groupby(lines, lambda line: self._tally[_line_checksum(line)] >= TEMPLATE_USES):
            for checksum, across in _lines_under_pieces(list(block)) if common else ():
                if (
                    min(map(self._tally.__getitem__, across)) - max(0, self._tally[checksum] - 1)
                    >= TEMPLATE_USES
                ):
                    if any(repeats[line] > 1 for line in across):
                        return set()
                    found.add(checksum)
        return {piece for piece, checksum in cut.pieces.items() if checksum in found and self.has(piece)}

    def file(self, record: bytes, cut: Cut, quoted: Collection[bytes], until: int, raw: bool) -> float:
        """Returns about what share of the text is new."""
        sample = sample_of(pieces := cut.pieces)
        # The rest of a template is no more this text's own than the part that was sampled before.
        seen = b"".join(self._latest.get(each, b"") for each in quoted)
        self._latest.update(dict.fromkeys((*quoted, record), b"".join(pieces)))
        new = [piece for piece in sample if piece not in self._records and piece not in seen]
        common = self._tally.common(cut.row, {pieces[piece] for piece in new}, until)
        own = [piece for piece in new if raw or pieces[piece] not in common]
        self.add(record, own + (self._field(cut, until) if len(own) < LEAST_SAMPLE else []), until)
        return len(new) / max(1, len(sample))

    def add(self, record: bytes, hashes: Sequence[bytes], until: int) -> None:
        if new := [piece for piece in hashes if piece not in self._records]:
            self._records.update(dict.fromkeys(new, record))
            self.put(record, _pack(self._uses(record) | dict.fromkeys(new, 0)), until)

    def count(self, cut: Cut, counted: set[int], until: int) -> None:
        """One more prompt has left with this text. Its other texts' checksums are `counted` already."""
        hashes = {piece for piece, checksum in cut.pieces.items() if checksum not in counted}
        main = set(cut.pieces.values()) - counted
        rest = {*cut.row, *cut.lines} - main - counted
        counted.update(main, rest)
        self._tally.count(main, rest)
        self._tally.keep_templates(cut.row, until)
        for record in sorted(set(filter(None, map(self._records.get, hashes)))):
            uses = self._uses(record)
            if more := {each: uses[each] + 1 for each in uses.keys() & hashes if uses[each] < TEMPLATE_USES}:
                self.put(record, _pack(uses | more), until)

    def delete(self, key: bytes) -> None:
        for piece in self._uses(key):
            self._records.pop(piece, None)
        super().delete(key)

    def _uses(self, record: bytes) -> dict[bytes, int]:
        return _unpack(self._rows.get(record, (0, b""))[1])

    def _field(self, cut: Cut, until: int) -> list[bytes]:
        """A sample of what a text adds to its template. There is none until that template has been seen."""
        pieces = cut.pieces
        common = self._tally.common(cut.row, set(pieces.values()), until)
        sent = {piece for piece, checksum in pieces.items() if self._tally[checksum] or checksum in common}
        if any(piece in self._records and piece not in sent for piece in pieces):
            return []
        if len(pieces) == MOST_LOOKUPS:  # What longer texts had beyond their lookups is soon forgotten.
            reach = max(map(pieces.__getitem__, sent), default=0)
            pieces = {piece: rank for piece, rank in pieces.items() if rank <= reach}
        runs = [list(run) for _, run in groupby(pieces, sent.__contains__)]
        added = []
        for run in runs:
            if run[0] not in sent:
                added += run[0 if run is runs[0] else SEAM_PIECES : None if run is runs[-1] else -SEAM_PIECES]
        return sorted(added, key=pieces.__getitem__)[:LEAST_SAMPLE]


def split(hashes: bytes, size: int = HASH_BYTES) -> list[bytes]:
    return [hashes[start : start + size] for start in range(0, len(hashes), size)]


def _pack(uses: dict[bytes, int]) -> bytes:
    return b"".join(piece + bytes([count]) for piece, count in uses.items())


def _unpack(sample: bytes) -> dict[bytes, int]:
    return {each[:-1]: each[-1] for each in split(sample, HASH_BYTES + 1)}

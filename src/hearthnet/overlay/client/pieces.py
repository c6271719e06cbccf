"""Finds the earlier texts that a text quotes, whatever was changed around or between the quoted parts.

A text's own bytes say where its pieces begin, so a passage has the same pieces wherever it stands. A text is
filed under a sample of them, those with the lowest checksums, and a later one is looked up by far more.
"""

import json
import re
from collections import Counter
from collections.abc import Callable, Collection, Sequence, Set
from itertools import groupby
from math import ceil
from zlib import crc32

from cachetools import LRUCache

from hearthnet.net.runtime import Runtime
from hearthnet.net.store import Store
from hearthnet.net.table import Table
from hearthnet.net.wire import Codec

# With the most hashes, one lookup in 13,000 finds a stranger's conversation, and so bars too many.
HASH_BYTES = 4
PIECE_BYTES = 28
# One piece in common may be a stock phrase, or two hashes that collide.
QUOTED_PIECES = 2
# A text is filed under one piece in so many, within these bounds.
SAMPLE_STEP, LEAST_SAMPLE, MOST_SAMPLE = 32, 8, 32
# These are all the pieces of about 10 kB.
MOST_LOOKUPS = SAMPLE_STEP * MOST_SAMPLE
# About so many pieces lie across the seam of two passages, and are new even if neither passage is.
SEAM_PIECES = 4
MAX_TEXTS = 81_920
RECENT_TEXTS = 256
RECENT_PIECES = 131_072
# A text or piece that so many conversations or other texts have had is a template's.
TEMPLATE_USES = 4
# In a text of up to so many bytes, one edit may spoil nearly all pieces.
SHORT_BYTES = 240
# Such a text is cut into so many parts, and its ends are so many of those.
PARTS, END_PARTS = 12, 8

_FIRST, _EVEN = re.escape(bytes(range(3, 256, 4))), re.escape(bytes(range(0, 256, 2)))
# A piece follows about every tenth character. In any script, 12 bytes are a whole number of those.
_PIECE = re.compile(b"[%b](?=(.{11}[%b].{%d}))" % (_FIRST, _EVEN, PIECE_BYTES - 12), re.DOTALL)
_ESCAPED_LETTERS = re.compile(r"\\u[0-9a-fA-F]{4}(?:\\u[0-9a-fA-F]{4})*")
_LINE_NUMBER = re.compile(r"\n {0,8}[0-9]{1,6}(?:[\t→]|: | ?\|)")
_SAMPLES: Codec[tuple[int, bytes]] = Codec(tuple[int, bytes])

Pieces = dict[bytes, int]
"""The hashes of a text's pieces, in their order there, each with its checksum."""


def pieces_of(text: str, hashed: Callable[[bytes], bytes]) -> Pieces:
    """Spacing, JSON's escapes and the numbers of lines make no difference."""
    text = _ESCAPED_LETTERS.sub(lambda found: json.loads(f'"{found[0]}"'), text)
    text = _LINE_NUMBER.sub("", text.replace(r"\n", "\n").replace(r"\t", "\t").replace(r"\r", ""))
    pieces = _PIECE.findall(text.encode(errors="ignore").translate(None, b" \t\r\n\\"))
    distinct = dict.fromkeys(pieces)
    lowest = set(sorted(distinct, key=crc32)[:MOST_LOOKUPS])
    return {hashed(piece): crc32(piece) for piece in filter(lowest.__contains__, distinct)}


def sample_of(pieces: Pieces) -> list[bytes]:
    return sorted(pieces, key=pieces.__getitem__)[: max(LEAST_SAMPLE, len(pieces) // SAMPLE_STEP)]


def ends_of(text: str) -> list[list[bytes]]:
    """Two thirds of a short text, taken from its two ends in every proportion, so that an edit spares some.

    The first list is its own. The others are those of a longer or shorter text that it may be an edit of.
    """
    data = text.encode()
    own, longest = ceil(len(data) / PARTS), SHORT_BYTES // PARTS
    sizes = range(ceil(own * 3 / 4), min(len(data) // END_PARTS, longest) + 1)
    return [_ends(data, own) if own in sizes else [], *(_ends(data, size) for size in sizes if size != own)]


def _ends(data: bytes, size: int) -> list[bytes]:
    """Each comes in as many forms as make a quote, since one hash may collide."""
    kept = size * END_PARTS
    ends = (data[:head] + data[len(data) - kept + head :] for head in range(0, kept + 1, size))
    return [bytes([form]) + each for each in ends for form in range(QUOTED_PIECES)]


class Samples(Table[bytes]):
    """For each text's record, the hashes of its sampled pieces that no earlier text had, and their uses."""

    def __init__(
        self, runtime: Runtime, store: Store, crowded_out: Callable[[int], object], date: Callable[[], float]
    ) -> None:
        super().__init__(runtime, store, b"register/pieces", _SAMPLES, MAX_TEXTS, crowded_out, date)
        self._records = {piece: record for record, sample, _ in self.rows() for piece in _unpack(sample)}
        self._latest: LRUCache[bytes, bytes] = LRUCache(RECENT_TEXTS)
        """For a record, all hashes of the last text that had or quoted it. These stay off the disk."""
        self._sent: Counter[bytes] = Counter()
        """How many recent prompts had each piece, sampled or not. This too stays off the disk."""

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

    def file(self, record: bytes, pieces: Pieces, quoted: Collection[bytes], until: int, raw: bool) -> float:
        """Returns about what share of the text is new."""
        sample = sample_of(pieces)
        # The rest of a template is no more this text's own than the part that was sampled before.
        seen = b"".join(self._latest.get(each, b"") for each in quoted)
        self._latest.update(dict.fromkeys((*quoted, record), b"".join(pieces)))
        new = [piece for piece in sample if piece not in self._records and piece not in seen]
        own = [piece for piece in new if raw or self._sent[piece] < TEMPLATE_USES]
        self.add(record, own + (self._field(pieces) if len(own) < LEAST_SAMPLE else []), until)
        return len(new) / max(1, len(sample))

    def add(self, record: bytes, hashes: Sequence[bytes], until: int) -> None:
        if new := [piece for piece in hashes if piece not in self._records]:
            self._records.update(dict.fromkeys(new, record))
            self.put(record, _pack(self._uses(record) | dict.fromkeys(new, 0)), until)

    def count(self, hashes: Set[bytes], until: int) -> None:
        """One more prompt has left with these pieces."""
        self._sent.update(hashes)
        if len(self._sent) > RECENT_PIECES:
            self._sent = Counter({piece: count // 2 for piece, count in self._sent.items() if count > 1})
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

    def _field(self, pieces: Pieces) -> list[bytes]:
        """A sample of what a text adds to its template. There is none until that template has been seen."""
        if any(piece in self._records and piece not in self._sent for piece in pieces):
            return []
        if len(pieces) == MOST_LOOKUPS:  # Longer texts had room for fewer of the template's pieces.
            reach = max((rank for piece, rank in pieces.items() if piece in self._sent), default=0)
            pieces = {piece: rank for piece, rank in pieces.items() if rank <= reach}
        runs = [list(run) for _, run in groupby(pieces, self._sent.__contains__)]
        added = []
        for run in runs:
            if run[0] not in self._sent:
                added += run[0 if run is runs[0] else SEAM_PIECES : None if run is runs[-1] else -SEAM_PIECES]
        return sorted(added, key=pieces.__getitem__)[:LEAST_SAMPLE]


def split(hashes: bytes, size: int = HASH_BYTES) -> list[bytes]:
    return [hashes[start : start + size] for start in range(0, len(hashes), size)]


def _pack(uses: dict[bytes, int]) -> bytes:
    return b"".join(piece + bytes([count]) for piece, count in uses.items())


def _unpack(sample: bytes) -> dict[bytes, int]:
    return {each[:-1]: each[-1] for each in split(sample, HASH_BYTES + 1)}

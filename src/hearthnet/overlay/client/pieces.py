"""Finds the earlier texts that a text quotes, whatever was changed around or between the quoted parts.

A text's own bytes say where its pieces begin, so a passage has the same pieces wherever it stands. A text is
filed under a sample of them, those with the lowest checksums, and a later one is looked up by far more.
"""

import re
from collections import Counter
from collections.abc import Callable, Collection, Iterator, Sequence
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
MAX_TEXTS = 81_920
RECENT_TEXTS = 256
# In a text of up to so many bytes, one edit may spoil nearly all pieces.
SHORT_BYTES = 240
# Such a text is cut into so many parts, and its ends are so many of those.
PARTS, END_PARTS = 12, 8

_FIRST, _EVEN = re.escape(bytes(range(3, 256, 4))), re.escape(bytes(range(0, 256, 2)))
# A piece follows about every tenth character. In any script, 12 bytes are a whole number of those.
_PIECE = re.compile(b"[%b](?=(.{11}[%b].{%d}))" % (_FIRST, _EVEN, PIECE_BYTES - 12), re.DOTALL)
_SAMPLES: Codec[tuple[int, bytes]] = Codec(tuple[int, bytes])


def pieces_of(text: str) -> list[bytes]:
    """Its sample comes first. Spacing makes no difference."""
    pieces = _PIECE.findall(text.encode().translate(None, b" \t\r\n"))
    return sorted(dict.fromkeys(pieces), key=crc32)[:MOST_LOOKUPS]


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
    """For each text's record, the hashes of those of its sampled pieces that no earlier text had."""

    def __init__(
        self, runtime: Runtime, store: Store, crowded_out: Callable[[int], object], date: Callable[[], float]
    ) -> None:
        super().__init__(runtime, store, b"register/pieces", _SAMPLES, MAX_TEXTS, crowded_out, date)
        self._records = {piece: record for record, sample, _ in self.rows() for piece in _split(sample)}
        self._latest: LRUCache[bytes, bytes] = LRUCache(RECENT_TEXTS)
        """For a record, all hashes of the last text that had or quoted it. These stay off the disk."""

    def quoted(self, hashes: Sequence[bytes]) -> dict[bytes, int]:
        """The records of the texts that these pieces are from, and how many are from each."""
        found = Counter(filter(None, map(self._records.get, hashes)))
        return {record: pieces for record, pieces in found.items() if pieces >= QUOTED_PIECES}

    def file(self, record: bytes, hashes: Sequence[bytes], quoted: Collection[bytes], until: int) -> float:
        """Returns about what share of the text is new."""
        sample = hashes[: max(LEAST_SAMPLE, len(hashes) // SAMPLE_STEP)]
        # The rest of a template is no more this text's own than the part that was sampled before.
        seen = b"".join(self._latest.get(each, b"") for each in quoted)
        self._latest.update(dict.fromkeys((*quoted, record), b"".join(hashes)))
        return self.add(record, [piece for piece in sample if piece not in seen], until) / max(1, len(sample))

    def add(self, record: bytes, hashes: Sequence[bytes], until: int) -> int:
        """Returns how many of them no earlier text had."""
        if new := [piece for piece in hashes if piece not in self._records]:
            self._records.update(dict.fromkeys(new, record))
            self.put(record, (self.get(record) or b"") + b"".join(new), until)
        return len(new)

    def delete(self, key: bytes) -> None:
        for piece in _split(self._rows.get(key, (0, b""))[1]):
            self._records.pop(piece, None)
        super().delete(key)


def _split(sample: bytes) -> Iterator[bytes]:
    return (sample[start : start + HASH_BYTES] for start in range(0, len(sample), HASH_BYTES))

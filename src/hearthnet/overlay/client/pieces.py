"""Finds the earlier texts that a text quotes, whatever was changed around or between the quoted parts.

A text's own bytes say where its pieces begin, so a passage has the same pieces wherever it stands. A text is
filed under a sample of them, those with the lowest checksums, and a later one is looked up by far more.
"""

import re
from collections import Counter
from collections.abc import Callable, Collection, Iterator, Sequence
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

_FIRST, _EVEN = re.escape(bytes(range(3, 256, 4))), re.escape(bytes(range(0, 256, 2)))
# A piece follows about every tenth character. In any script, 12 bytes are a whole number of those.
_PIECE = re.compile(b"[%b](?=(.{11}[%b].{%d}))" % (_FIRST, _EVEN, PIECE_BYTES - 12), re.DOTALL)
_SAMPLES: Codec[tuple[int, bytes]] = Codec(tuple[int, bytes])


def pieces_of(text: str) -> list[bytes]:
    """Its sample comes first. Spacing makes no difference."""
    pieces = _PIECE.findall(text.encode().translate(None, b" \t\r\n"))
    return sorted(dict.fromkeys(pieces), key=crc32)[:MOST_LOOKUPS]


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
        if new := [piece for piece in sample if piece not in self._records and piece not in seen]:
            self._records.update(dict.fromkeys(new, record))
            self.put(record, b"".join(new), until)
        return len(new) / max(1, len(sample))

    def delete(self, key: bytes) -> None:
        for piece in _split(self._rows.get(key, (0, b""))[1]):
            self._records.pop(piece, None)
        super().delete(key)


def _split(sample: bytes) -> Iterator[bytes]:
    return (sample[start : start + HASH_BYTES] for start in range(0, len(sample), HASH_BYTES))

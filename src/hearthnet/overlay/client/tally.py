"""How many prompts have had each piece or line, sampled or not. That tells a template from its fields.

The counts stay in memory: pieces overlap, so a thief who had them all could spell out a text, a few letters
at a time. The disk gets only stretches of templates, which lie end to end and must each be guessed whole.
"""

from collections import Counter
from collections.abc import Callable, Iterable, Sequence, Set
from itertools import groupby
from struct import pack

from hearthnet.net.runtime import Runtime
from hearthnet.net.store import Store
from hearthnet.net.table import Table
from hearthnet.net.wire import Codec

# A text or piece that so many conversations or other texts have had is a template's.
TEMPLATE_USES = 4
# Each of the two counts takes about 10 MB at this size.
RECENT_PIECES = 131_072
# A stretch is so many pieces in a row, or about 100 characters.
STRETCH_PIECES = 6
# These are 2 MB of templates, and 40 kB of any one text.
MAX_STRETCHES, MOST_KEPT_PIECES = 32_768, 4096

_STRETCHES: Codec[tuple[int, bool]] = Codec(tuple[int, bool])


class Tally:
    """It knows pieces and lines by their checksums. A `row` has those of all of a text's pieces, in order."""

    def __init__(
        self, runtime: Runtime, store: Store, hashed: Callable[[bytes], bytes], date: Callable[[], float]
    ) -> None:
        self._hashed = hashed
        self._main: Counter[int] = Counter()
        self._rest: Counter[int] = Counter()
        """Lines, and what a text has beyond its lookups. A few long documents would crowd out all else."""
        self._stretches = Table(runtime, store, b"register/stretch", _STRETCHES, MAX_STRETCHES, date=date)

    def __getitem__(self, checksum: int) -> int:
        return self._main.get(checksum, 0) + self._rest.get(checksum, 0)

    def count(self, main: Set[int], rest: Set[int]) -> None:
        self._main, self._rest = _with_room(self._main), _with_room(self._rest)
        self._main.update(main)
        self._rest.update(rest)

    def common(self, row: Sequence[int], among: Set[int], until: int) -> set[int]:
        """Those that are a template's, even if their counts are lost."""
        counted = {each for each in among if self[each] >= TEMPLATE_USES}
        rare = among - counted
        kept = self._kept(row, (at for at, each in enumerate(row) if each in rare), until)
        return counted | {row[at] for at in kept if row[at] in rare}

    def keep_templates(self, row: Sequence[int], until: int) -> None:
        """A part that is too short for a stretch is kept piece by piece."""
        common = [at for at, each in enumerate(row) if self[each] >= TEMPLATE_USES][:MOST_KEPT_PIECES]
        kept = self._kept(row, common, until)
        for part in _runs(common) if not kept.issuperset(common) else ():
            size = STRETCH_PIECES if len(part) >= STRETCH_PIECES else 1
            for run in _runs(at for at in part if at not in kept):
                starts = range(run[0], run[-1] + 2 - size)
                for start in (*starts[:-1:size], *starts[-1:]):
                    self._stretches.put(self._key(row[start : start + size]), True, until)

    def _kept(self, row: Sequence[int], places: Iterable[int], until: int) -> set[int]:
        """Renews a stretch over each of these rising places that has one, and returns what they cover."""
        kept: set[int] = set()
        missed = -1
        for at in (each for each in places if each not in kept):
            starts = range(min(at, len(row) - STRETCH_PIECES), max(missed, at - STRETCH_PIECES), -1)
            for start, end in (*((start, start + STRETCH_PIECES) for start in starts), (at, at + 1)):
                if self._stretches.get(key := self._key(row[start:end])):
                    self._stretches.renew(key, until)
                    kept.update(range(start, end))
                    break
            else:
                missed = at
        return kept

    def _key(self, stretch: Sequence[int]) -> bytes:
        return self._hashed(pack(f"<{len(stretch)}I", *stretch))


def _runs(places: Iterable[int]) -> list[list[int]]:
    return [[at for _, at in run] for _, run in groupby(enumerate(places), lambda pair: pair[1] - pair[0])]


def _with_room(counts: Counter[int]) -> Counter[int]:
    """What came only once goes first."""
    if len(counts) > RECENT_PIECES:
        counts = Counter({each: count for each, count in counts.items() if count > 1})
        while len(counts) > RECENT_PIECES * 3 // 4:
            counts = Counter({each: count // 2 for each, count in counts.items() if count > 1})
    return counts

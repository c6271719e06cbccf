"""A PDF page's text, with the part of its meaning that lies in where its words stand.

A file may draw its words in any order, so lines are made from their places. Close words make a cell.
A page's cells share one scale of columns, which is stretched wherever one of them would overrun its place.
Raised and lowered letters are marked as in TeX.
"""

import re
import unicodedata
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from itertools import accumulate, groupby, islice, pairwise
from operator import attrgetter
from statistics import median

from hearthnet.gateway.api.pdf_ink import Box

HIDDEN = "[Hidden text is left out]"
DRAWING = "[Drawing]"
# These two open before words, and a bracket closes them. They claim no meaning: a chart's grid overlaps too.
CROSSED, FRAMED = "[Overlapped, perhaps struck out: ", "[Drawing around: "

# These are in font sizes. The widest gap in a cell, one that is written as two spaces, and a usual space.
_GAP, _DOUBLE, _SPACE = 0.95, 0.7, 0.35
# How far apart the baselines of one line may be, and those of a line and of what is raised or lowered in it.
_LEVEL, _SHIFTED = 0.25, 0.62
# A letter that is smaller than this beside another is no power of it. The other may be a drop capital.
_SMALLEST = 0.45
# The most columns of padding across a page.
_COLUMNS = 200
# Of so many cells at the end of a column of prose or at its start, so many go on with a sentence.
_SAMPLE, _FLOWING = 40, 4
# A fraction with a slanted bar, which is no power.
_SLANTED = re.compile(r" ?\^\{(\d+)\}(?:[/\u2044]_\{(\d+)\}|\u2044(\d+))")


@dataclass(slots=True, eq=False)
class Word:
    """Or a mark that stands among words."""

    text: str
    ink: Box
    left: float
    right: float
    base: float
    size: float
    mark: str = ""
    spaced: bool = False
    """Whether a space was typed before it."""
    parted: bool = False
    """Whether it begins a word, and is not only another kind of letter in one."""
    alone: bool = False
    """Whether it is no part of a line, as a turned word or a large drawing is none."""
    loose: bool = False
    """Whether it has no baseline of its own, as a drawing has none."""
    order: int = 0


class _Cell:
    def __init__(self, first: Word, *others: Word) -> None:
        self.words, self.main, self.left, self.right = [first], first, first.left, first.right
        self.text, self.down = "", 0.0
        for word in others:
            self.add(word)

    def add(self, word: Word) -> None:
        self.words.append(word)
        self.right = max(self.right, word.right)
        if not word.loose and (self.main.loose or word.size > 1.1 * self.main.size):
            self.main = word

    def distance(self, word: Word) -> float | None:
        """From its baseline, if the word goes on with it."""
        main, last = self.main, self.words[-1]
        small, large = sorted((main.size, word.size))
        gap, rise = (word.left - self.right) / large, abs(word.base - main.base)
        if gap > _GAP or word.alone or main.alone:
            return None
        if min(rise, abs(word.base - last.base)) <= (2 if word.loose or main.loose else 1) * _LEVEL * small:
            return rise
        near = gap < _SPACE and word.left > self.right - 3 * large and word.left > main.left
        pairs = ((abs(word.base - each.base), *sorted((each.size, word.size))) for each in (main, last))
        shifted = any(far <= _SHIFTED * large and small > _SMALLEST * large for far, small, large in pairs)
        return rise if near and shifted else None

    def spell(self) -> str:
        main, parts = self.main, list[tuple[str, list[Word]]]()
        for word in self.words:
            rise, smaller = (main.base - word.base) / main.size, word.size < 0.9 * main.size
            level = word.loose or word.mark == FRAMED or abs(rise) <= (0.1 if smaller else _LEVEL)
            script = "" if level else "^" if rise > 0 else "_"
            if parts and parts[-1][0] and (script == parts[-1][0] or word.size < 0.9 * parts[-1][1][0].size):
                parts[-1][1].append(word)  # A power may have a power.
            else:
                parts.append((script, [word]))
        text, last = "", main
        for mark, alike in groupby(parts, lambda part: max(each.mark for each in part[1])):
            for at, (script, words) in enumerate(alike):
                word = words[0]
                gap = (word.left - last.right) / main.size
                apart = word.spaced or word.loose or last.loose or gap > (0.1 if word.parted else 0.2)
                spaces = (word.spaced or gap > 0.2 if script else apart or gap < -1) + (gap > _DOUBLE)
                if not (word.text == HIDDEN and text.endswith(HIDDEN)):
                    inner = script and _Cell(*(replace(each, mark="") for each in words)).spell()
                    text += " " * spaces * bool(text) + mark * (not at)
                    text += f"{script}{{{inner}}}" if script else word.text
                last = words[-1]
            text += "]" * bool(mark)
        return text


def is_backwards(text: str) -> bool:
    return unicodedata.bidirectional(text[-1]) in ("R", "AL")


def one_line(words: list[Word]) -> str:
    return " ".join(page_text(words).split())


def page_text(words: list[Word], divides: Callable[[Box], bool] = lambda _: False) -> str:
    """`words` are in the order of their drawing. `divides` tells whether a rule runs down through a place."""
    if not words:
        return ""
    usual = median([each.size for each in words])
    for capital in (each for each in words if len(each.text) == 1 and usual < _SMALLEST * each.size):
        beside = (each for each in words if abs(each.left - capital.right) < usual and each is not capital)
        lines = [each for each in beside if capital.ink.shares(each.ink)[1] > 0]
        if len(lines) > 1:  # It is a drop capital.
            first = min(lines, key=attrgetter("base"))
            capital.base, capital.size, capital.right = first.base, first.size, first.left
    cells = list(_cells(words, divides))
    for cell in cells:
        cell.text, cell.down = cell.spell(), cell.main.base
    _unfold(sorted((each for each in cells if each.main.order), key=lambda each: each.main.order), cells)
    rows, written = _rows(cells), []
    column = _scale(rows, words)
    for row in rows:
        line = ""
        for cell in row:
            line = (line + "  " * bool(line)).ljust(column[cell.left]) + cell.text
        written.append(line)
    # Lines of marks alone, as of a chart's dots, are given only at the start.
    runs = groupby(written, lambda line: line.strip() == HIDDEN or 3 * (set(line.split()) == {DRAWING}))
    spelt = _SLANTED.sub(
        r" \1/\2\3", "\n".join(line for most, run in runs for line in islice(run, most or None))
    )
    return spelt.encode("utf-16", "surrogatepass").decode("utf-16", "replace")


def _rows(cells: list[_Cell]) -> list[list[_Cell]]:
    rows, apart = list[list[_Cell]](), list[list[_Cell]]()
    for cell in sorted(cells, key=attrgetter("down", "main.order")):
        if cell.main.alone:
            apart.append([cell])
        elif rows and cell.down - rows[-1][0].down <= 2 * _LEVEL * min(cell.main.size, rows[-1][0].main.size):
            rows[-1].append(cell)
        else:
            rows.append([cell])
    return [sorted(row, key=attrgetter("left")) for row in sorted(rows + apart, key=lambda row: row[0].down)]


def _cells(words: list[Word], divides: Callable[[Box], bool]) -> Iterator[_Cell]:
    """A narrow gap ends a cell too, if it has a rule in it, or the next word is in line with another cell."""
    cells, bands = [], defaultdict[int, list[_Cell]](list)
    for word in sorted(words, key=attrgetter("left")):
        reach = min(1.5 * word.size, 200)
        near = (
            each
            for band in range(int(word.base - reach) // 16, int(word.base + reach) // 16 + 1)
            for each in bands[band]
        )
        fitting = {each: far for each in near if (far := each.distance(word)) is not None}
        cell, middle = min(fitting, key=fitting.__getitem__, default=None), int(word.base - word.size / 3)
        if cell and not (
            word.left > cell.right + 1
            and divides(Box(int(cell.right), middle, int(word.left) + 1, middle + 1))
        ):
            cell.add(word)
        else:
            cells.append(cell := _Cell(word))
            bands[int(word.base) // 16].append(cell)
    short = (_sides(each.left, each.right) for each in cells if len(each.words) < 3)
    lines = {(side, at + slack) for sides in short for side, at in sides for slack in (-1, 0, 1)}
    for cell in cells:
        gaps, start = [(b.left - a.right) / cell.main.size for a, b in pairwise(cell.words)], 0
        # In a line of prose, all spaces are alike.
        usual = median(gaps) if len(gaps) > 3 else 0
        for at, (gap, word) in enumerate(zip(gaps, cell.words[1:], strict=True), 1):
            wide = gap > (_DOUBLE if word.spaced else min(max(_SPACE, 2 * usual), 0.5))
            if wide and not lines.isdisjoint(_sides(word.left, word.right)):
                yield _Cell(*cell.words[start:at])
                start = at
        yield _Cell(*cell.words[start:])


def _sides(left: float, right: float) -> list[tuple[int, int]]:
    return list(enumerate(map(round, (left, (left + right) / 2, right))))


def _unfold(drawn: list[_Cell], cells: list[_Cell]) -> None:
    """Where prose goes on at the head of another column, that column is moved under the first."""
    for at, (last, head) in enumerate(pairwise(drawn), 1):
        if head.left <= last.left or head.down > last.down - _FLOWING * head.main.size:
            continue
        before, after = (
            [
                each
                for each in some
                if len(each.text) > 15 and each.text[0].isalpha() and not each.text[0].isupper()
            ]
            for some in (drawn[max(at - _SAMPLE, 0) : at], drawn[at : at + _SAMPLE])
        )
        before = [each for each in before if each.right < head.left]
        after = [each for each in after if each.left > last.right]
        if len(before) >= _FLOWING and after:
            top, foot = head.down - head.main.size, last.down + last.main.size / 2
            gutter = (max(each.right for each in before) + min(each.left for each in after)) / 2
            for cell in cells:
                cell.down += (foot - top) * (cell.down > foot or (cell.down > top and cell.left > gutter))


def _scale(rows: list[list[_Cell]], words: list[Word]) -> dict[float, int]:
    """The column for each side of a cell. It grows with the place, so what is apart stays apart."""
    places = sorted({side for row in rows for cell in row for side in (cell.left, cell.right)})
    widths = [(each.right - each.left) / len(each.text) for each in words if each.text[0] != "["]
    usual = 1 / max(median(widths or [10]), (places[-1] - places[0]) / _COLUMNS, 1)
    steps = [usual * (right - left) for left, right in pairwise(places)]
    starts = sorted(cell.left for row in rows for cell in row[1:])

    def stretch(left: float, right: float, columns: int) -> None:
        for at in range(bisect_left(places, left), bisect_left(places, right)):
            steps[at] = max(steps[at], columns * (places[at + 1] - places[at]) / (right - left))

    for row in rows:
        for cell in row:
            # A line of prose that runs across a table's columns belongs to none of them.
            if len(row) > 1 or bisect_right(starts, cell.left) == bisect_left(starts, cell.right) < len(
                starts
            ):
                stretch(cell.left, cell.right, len(cell.text))
        for first, second in pairwise(row):
            stretch(first.right, second.left, 2)
    return dict(zip(places, map(round, accumulate(steps, initial=0)), strict=True))

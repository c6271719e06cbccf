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
from copy import copy
from dataclasses import dataclass, replace
from itertools import accumulate, groupby, islice, pairwise
from operator import attrgetter
from statistics import median

from hearthnet.gateway.api.pdf_ink import Box

HIDDEN = "[Hidden text is left out]"
DRAWING = "[Drawing]"
# These two open before words, and a bracket closes them. They claim no meaning: a chart's grid overlaps too.
CROSSED, FRAMED = "[Overlapped, perhaps struck out: ", "[Drawing around: "
BARRED = "[Bar over: "
STRESSES = BOLD, ITALIC, UNDERLINED = "Bold", "Italic", "Underlined"
BLACK = "Colour #000000"

# These are in font sizes. The widest gap in a cell, one that is written as two spaces, and a usual space.
_GAP, _DOUBLE, _SPACE = 0.95, 0.7, 0.35
# How far apart the baselines of one line may be, and those of a line and of what is raised or lowered in it.
_LEVEL, _SHIFTED = 0.25, 0.62
# A letter that is smaller than this beside another is no power of it. The other may be a drop capital.
_SMALLEST = 0.45
# In pixels, the height of a band of the page in which cells are looked for.
_BAND = 24
# The most columns of padding across a page.
_COLUMNS = 200
# Of so many cells at the end of a column of prose or at its start, so many run on into the next line.
_SAMPLE, _FLOWING = 40, 2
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
    """Whether any space is before it."""
    alone: bool = False
    """Whether it is no part of a line, as a turned word or a large drawing is none."""
    loose: bool = False
    """Whether it has no baseline of its own, as a drawing has none."""
    order: int = 0
    run: int = 0
    """The number of its unbroken run of letters, which may be several words if its look changes."""
    look: frozenset[str] = frozenset()
    """Its colour, its ground's, and its stresses, each as a mark would name it."""


class Cell:
    def __init__(self, first: Word, *others: Word) -> None:
        self.words, self.main, self.left, self.right = [first], first, first.left, first.right
        self.text, self.down = "", 0.0
        for word in others:
            self.add(word, len(self.words))

    def add(self, word: Word, at: int) -> None:
        self.words.insert(at, word)
        self.left, self.right = min(self.left, word.left), max(self.right, word.right)
        if not word.loose and (self.main.loose or word.size > 1.1 * self.main.size):
            self.main = word

    def is_level(self, word: Word, left: float) -> bool:
        """Whether that goes on with its line, from that place."""
        if left - self.right > _GAP * min(self.main.size, 2 * word.size) or word.alone or self.main.alone:
            return False
        return any(
            abs(word.base - each.base)
            <= (1 + (word.loose or each.loose)) * _LEVEL * min(each.size, word.size)
            for each in (self.main, self.words[-1])
        )

    def is_shifted(self, word: Word) -> bool:
        """Whether that is raised or lowered at its end, or is what its start is raised against."""
        for each in (self.main, self.words[-1]):
            small, large = sorted((each.size, word.size))
            gap = (word.left - self.right) / large
            # Only what is smaller may step back, as an index under a power does.
            near = (-3 if word.size < 0.9 * self.main.size else -_SPACE) < gap < _SPACE
            touching = abs(word.base - each.base) <= _SHIFTED * large or (
                each.loose and each.ink.shares(word.ink)[1] > 0
            )
            touching |= word.loose and each.ink.shares(word.ink)[1] > 0
            if (
                near
                and touching
                and small > _SMALLEST * large
                and word.left > self.left
                and not (word.alone or each.alone)
            ):
                return True
        return False

    def script(self, at: int) -> str:
        """^ if that word is raised, and _ if it is lowered."""
        main, word, small = self.main, self.words[at], 0.9 * self.main.size
        for after in islice(self.words, at + 1, None):  # A root's sign stands where its number does.
            if not (word.text.startswith("√") and (word.size < small or after.text.startswith(BARRED))):
                break
            word = after
        rise, smaller = (main.base - word.base) / main.size, word.size < small
        if word.loose and not (smaller and word.text.startswith(BARRED)):
            return ""
        if word.mark == FRAMED:
            while at and self.words[at - 1].mark == FRAMED:
                at -= 1
            # What opens a frame after a space is a badge or a key, and so is all on its level.
            if self.words[at].spaced and abs(self.words[at].base - word.base) < 0.1 * word.size:
                return ""
        slack = 0.1 if smaller else _LEVEL
        # A fraction under a bar is small, and a little raised, and yet no power.
        return "^" if rise > (_LEVEL if word.loose else slack) else "_" if rise < -slack else ""

    def spell(self) -> str:
        main, parts = self.main, list[tuple[str, list[Word]]]()
        for at, word in enumerate(self.words):
            script = self.script(at)
            if parts and parts[-1][0] and (script == parts[-1][0] or word.size < 0.9 * parts[-1][1][0].size):
                parts[-1][1].append(word)  # A power may have a power.
            else:
                parts.append((script, [word]))
        text, last = "", main
        # A power's mark stands around it if all its words have the same, and otherwise within it.
        for mark, alike in groupby(parts, lambda part: _common_mark(part[1])):
            for at, (script, words) in enumerate(alike):
                word = words[0]
                gap = (word.left - last.right) / min(main.size, max(word.size, last.size))
                apart = (
                    word.spaced or word.loose or last.loose or gap > 0.2 or (word.parted and last.text != "_")
                )
                spaces = (word.spaced or gap > 0.2 if script else apart or gap < -1) + (gap > _DOUBLE)
                if not (word.text == HIDDEN and text.endswith(HIDDEN)):
                    inner = (
                        script and Cell(*(replace(each, mark="") if mark else each for each in words)).spell()
                    )
                    text += " " * spaces * bool(text) + mark * (not at)
                    text += f"{script}{{{inner}}}" if script else word.text
                last = words[-1]
            text += "]" * bool(mark)
        return text


def _common_mark(words: list[Word]) -> str:
    return words[0].mark * all(each.mark == words[0].mark for each in words)


def is_backwards(text: str) -> bool:
    return unicodedata.bidirectional(text[-1]) in ("R", "AL")


def one_line(words: list[Word]) -> str:
    return " ".join(page_text(words).split())


def page_text(
    words: list[Word],
    divides: Callable[[Box], bool] = lambda _: False,
    mark: Callable[[list[list[Cell]]], None] = lambda _: None,
) -> str:
    """`words` are in the order of their drawing.

    `divides` tells whether a rule runs down through a place, and `mark` may add marks to the rows.
    """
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
    _unfold(cells)
    rows, written = _rows(cells), []
    mark(rows)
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


def _rows(cells: list[Cell]) -> list[list[Cell]]:
    rows, apart = list[list[Cell]](), list[list[Cell]]()
    for cell in sorted(cells, key=attrgetter("down", "main.order")):
        if cell.main.alone:
            apart.append([cell])
        elif rows and cell.down - rows[-1][0].down <= 2 * _LEVEL * min(cell.main.size, rows[-1][0].main.size):
            rows[-1].append(cell)
        else:
            rows.append([cell])
    return [sorted(row, key=attrgetter("left")) for row in sorted(rows + apart, key=lambda row: row[0].down)]


def _cells(words: list[Word], divides: Callable[[Box], bool]) -> Iterator[Cell]:
    """A narrow gap ends a cell too, if it has a rule in it, or the next word is in line with another cell."""

    def is_ruled(cell: Cell, word: Word) -> bool:
        middle = int(word.base - word.size / 3)
        return word.left > cell.right + 1 and divides(
            Box(int(cell.right), middle, int(word.left) + 1, middle + 1)
        )

    # What was drawn in one go stays together, or a tall formula's parts would join the lines around it.
    phrases: list[Cell] = []
    for word in sorted(words, key=attrgetter("order")):
        cell = phrases[-1] if phrases and phrases[-1].main.order else None
        goes_on = cell and cell.is_level(word, word.left) and word.left > cell.right - word.size
        if cell and (goes_on or cell.is_shifted(word)) and not is_ruled(cell, word):
            cell.add(word, len(cell.words))
        else:
            phrases.append(Cell(word))
    cells, bands = [], defaultdict[int, list[Cell]](list)
    for phrase in sorted(phrases, key=attrgetter("left")):
        main, band = phrase.main, int(phrase.main.base) // _BAND
        near = [
            each for step in (-1, 0, 1) for each in bands[band + step] if not is_ruled(each, phrase.words[0])
        ]
        level = [each for each in near if each.is_level(main, phrase.left)]
        fitting = level or [each for each in near if len(phrase.words) == 1 and each.is_shifted(main)]
        if cell := min(fitting, key=lambda each: abs(each.main.base - main.base), default=None):
            for word in phrase.words:
                later = (at for at, each in enumerate(cell.words) if each.left > word.left)
                cell.add(word, next(later, len(cell.words)) if phrase.left < cell.right else len(cell.words))
        else:
            cells.append(phrase)
            bands[band].append(phrase)
    short = (_sides(each.left, each.right) for each in cells if len(each.words) < 3)
    lines = {(side, at + slack) for sides in short for side, at in sides for slack in (-1, 0, 1)}
    for cell in cells:
        gaps, start = [(b.left - a.right) / cell.main.size for a, b in pairwise(cell.words)], 0
        # In a line of prose, all spaces are alike.
        usual = median(gaps) if len(gaps) > 3 else 0
        for at, (gap, word) in enumerate(zip(gaps, cell.words[1:], strict=True), 1):
            wide = gap > (_DOUBLE if word.spaced else min(max(_SPACE, 2 * usual), 0.5))
            if wide and not lines.isdisjoint(_sides(word.left, word.right)):
                yield Cell(*cell.words[start:at])
                start = at
        yield Cell(*cell.words[start:])


def _sides(left: float, right: float) -> list[tuple[int, int]]:
    return list(enumerate(map(round, (left, (left + right) / 2, right))))


def _unfold(cells: list[Cell]) -> None:
    """Where prose goes on at the head of another column, that column is moved under the first.

    A form's questions may be drawn before its answers too, and those must stay side by side.
    """
    drawn: list[Cell] = []  # Each line that was drawn in one go.
    for cell in sorted((each for each in cells if each.main.order), key=attrgetter("main.order")):
        if drawn and abs(cell.down - drawn[-1].down) < cell.main.size / 2 and cell.left > drawn[-1].left:
            drawn[-1].right, drawn[-1].text = cell.right, drawn[-1].text + cell.text
        else:
            drawn.append(copy(cell))
    for at, (last, head) in enumerate(pairwise(drawn), 1):
        if head.left <= last.right or head.down > last.down - 1.5 * head.main.size:
            continue
        before = _prose([each for each in drawn[max(at - _SAMPLE, 0) : at] if each.right < head.left])
        after = _prose([each for each in drawn[at : at + _SAMPLE] if each.left > last.right])
        if len(before) >= _FLOWING and after:
            top, foot = head.down - head.main.size, last.down + last.main.size / 2
            first = min(after, key=attrgetter("left"))
            gutter = (max(each.right for each in before) + first.left) / 2
            for cell in cells + drawn:
                moved = cell.down > foot or (cell.down > top and gutter < cell.left < first.right)
                cell.down += (foot - top) * moved


def _prose(cells: list[Cell]) -> list[Cell]:
    """The long lines that run on into the next: that begins in lower case, or both fill their column."""
    return [
        line
        for line, under in pairwise(cells)
        if line.right - line.left > 10 * line.main.size
        and 0 < under.down - line.down < 1.8 * line.main.size
        and line.text[-1] not in "?:"
        and (
            (under.text[0].isalpha() and not under.text[0].isupper())
            or abs(line.right - under.right) < 2 * line.main.size
        )
    ]


def _scale(rows: list[list[Cell]], words: list[Word]) -> dict[float, int]:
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

"""Puts a mark among a page's words wherever it has ink that they don't account for.

A mark says where ink is, and never what it means. Only rules go without one, and ground and
underlines, which are a part of their words' looks.
"""

import re
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise
from statistics import median
from typing import Generic, TypeVar

from hearthnet.gateway.api.pdf_ink import THIN, Box, Ink, around, is_like
from hearthnet.gateway.api.pdf_lines import (
    BARRED,
    CROSSED,
    DRAWING,
    FRAMED,
    HIDDEN,
    UNDERLINED,
    Word,
    one_line,
)

T = TypeVar("T")

EMPTY = "[Empty box]"

# These are in font sizes. How far from a bar the words over and under it may be, or from its ends.
_REACH = 0.6
# How far under the baseline an underline lies at most, and how far over it a fraction's bar at least.
_UNDER, _AXIS = 0.4, 0.1
# The largest bullet, and the highest frame that singles out words in a line.
_BULLET, _FRAME = 0.55, 3
# The height of a capital letter, and how much longer than its words an underline may be.
_CAPITAL, _SPARE = 0.7, 2
# In pixels: how far apart two areas are that only a rule divides, and the height of a band of the page.
_ADJACENT, _BAND = 4 * THIN, 32
_WORDY = re.compile(r"^[^[]*?[A-Za-z]{4}")
_LETTERS = re.compile(r"^[^[]*?[A-Za-z]{2}")


class _Bands(Generic[T]):
    """Finds things by their height on the page, which may have thousands."""

    def __init__(self) -> None:
        self._bands = defaultdict[int, list[T]](list)

    def add(self, thing: T, box: Box) -> None:
        for band in range(box.top // _BAND, box.bottom // _BAND + 1):
            self._bands[band].append(thing)

    def near(self, box: Box) -> list[T]:
        bands = range(box.top // _BAND, box.bottom // _BAND + 1)
        return list(dict.fromkeys(each for band in bands for each in self._bands[band]))


class Marks:
    def __init__(self, words: list[Word], ink: Ink, page: Box) -> None:
        self._ink, self._words, self._bands = ink, list[Word](), _Bands[Word]()
        self._size = median([each.size for each in words] or [20])
        _mark_overlaps(words)
        for word in words:
            self._add(word)
        if ink.blank:
            return
        for line in ink.lines if any(UNDERLINED in each.look for each in words) else ():
            self._rule_out(line)
        bars = [bar for bar in sorted(ink.bars, key=lambda bar: bar.width) if self._stack(bar)]
        shapes = [box for box in ink.shapes() if not any(bar.grown(2, 2).holds(box) for bar in bars)]
        wholes = _Bands[Box]()
        for box in sorted([*shapes, *self._areas(page)], key=lambda box: -box.width * box.height):
            if not any(each.holds(box) for each in wholes.near(box)) and self._mark(box):
                wholes.add(box.grown(THIN, THIN), box.grown(THIN, THIN))

    def words(self) -> list[Word]:
        return [each for each in self._words if each.text]

    def _add(self, word: Word) -> None:
        self._words.append(word)
        self._bands.add(word, word.ink.grown(0, min(int(word.size), 4 * _BAND)))

    def _near(self, box: Box) -> list[Word]:
        return [each for each in self._bands.near(box) if each.text]

    def _rule_out(self, line: Box) -> None:
        """It is no underline if it is a rule under a whole row, a filled blank, or the line of a sum."""
        near = self._near(line.grown(0, _BAND))
        row = [each for each in near if each.look and -2 < line.top - each.base < _UNDER * each.size]
        row.sort(key=lambda each: each.left)
        if not (over := [each for each in row if line.left < (each.left + each.right) / 2 < line.right]):
            return
        ink, size, at = around([each.ink for each in over]), over[0].size, row.index(over[0])
        figures = all(each.text[-1].isdigit() for each in over)
        last = row[at - 1].text[-1] if at and over[-1] is row[-1] else ""
        entered = last == ":" or (figures and last.isalpha())
        column = {
            each.base > line.top
            for each in self._near(line.grown(0, int(2 * size)))
            if each.text[-1].isdigit()
            and abs(each.ink.right - ink.right) < size / 4
            and -size * 1.5 < each.ink.shares(ink)[1] < 0
        }
        # A list of options that are numbers has true underlines, and nothing else in its rows.
        summed = figures and len(column) == 2 and (at or line.top - over[0].base > _AXIS * 1.5 * size)
        wide = line.width - ink.width > _SPARE * size
        cells = any(b.left - a.right > size for a, b in pairwise(over))
        if (over == row and (wide or cells)) or (wide and entered) or (summed and (not at or entered)):
            for each in over:
                each.look -= {UNDERLINED}

    def _stack(self, bar: Box) -> bool:
        """Makes one word of a bar and those under and over it, if they fit it as in a fraction or a root."""
        y, near = (
            (bar.top + bar.bottom) / 2,
            [each for each in self._near(bar.grown(0, _BAND)) if not each.alone],
        )
        spanned = [each for each in near if bar.left < (each.left + each.right) / 2 < bar.right]
        ends = [each for each in near if each not in spanned and bar.shares(each.ink)[0] > -each.size]
        signs = (each for each in ends if each.loose and each.left < bar.left)
        root = next((each for each in signs if abs(each.ink.top - y) < 3 + each.size / 16), None)
        # A bar that begins at a root's head is the root's, even if it grazes what is under it.
        if any(each.ink.top + 1 + (each.size / 4 if root else 0) < y < each.base - 1 for each in spanned):
            return False
        spanned = [each for each in spanned if bar.shares(each.ink)[0] > each.ink.width - each.size / 3]
        closest = max(spanned, key=lambda each: bar.shares(each.ink)[1], default=None)
        spanned = [
            each for each in spanned if closest and abs(each.order - closest.order) <= 4 * len(spanned)
        ]
        touching = (each.ink for each in spanned if bar.shares(each.ink)[1] > -_REACH * each.size)
        whole = around([bar, *touching, *([root.ink] if root else [])])
        spanned = [each for each in spanned if whole.shares(each.ink)[1] > 0]  # A power is further off.
        over = [each for each in spanned if each.ink.top + each.ink.bottom < 2 * y]
        if not (under := [each for each in spanned if each not in over]):
            return False
        upper, lower = (around([each.ink for each in some]) for some in (over or under, under))
        size, orders = max(each.size for each in under), [each.order for each in spanned]
        spare = (bar.width - max(lower.width, upper.width)) / size
        # Otherwise it is a rule, as over a total, a caption or a footnote.
        sums = not self._ink.is_dash(bar) and not any(_WORDY.search(each.text) for each in spanned)
        in_one_go = not any(min(orders) < each.order < max(orders) for each in near if each not in spanned)
        centred = (
            abs(lower.left + lower.right - upper.left - upper.right) < _REACH * size and spare < 2 * _REACH
        )
        on_axis = any(_AXIS < (each.base - y) / each.size < 0.5 for each in ends)
        listed = any(
            each.text[-1].isdigit()
            and abs(each.ink.right - upper.right) < size / 4
            and 0 < upper.top - each.ink.bottom < size
            for each in self._near(upper.grown(0, _BAND))
        )
        # A fraction's bar is about as far from both its parts, and an underline hugs the upper.
        drop = y - max((each.base for each in over), default=y)
        hugs = min(each.base - _CAPITAL * each.size for each in under) - y > 1.5 * drop
        underline = hugs and any(_LETTERS.search(each.text) for each in over)
        if over and not root and (on_axis or (centred and sums and in_one_go and not (listed or underline))):
            text, base, loose = f"[{one_line(over)} over {one_line(under)}]", y + size / 4, True
            line = (
                each for each in ends if whole.top < each.base - each.size / 3 < whole.bottom + each.size / 3
            )
            if word := max(line, key=lambda each: (not each.loose, bar.shares(each.ink)[0]), default=None):
                loose = whole.bottom > word.base  # Or it is a power.
                base, size = (word.base, word.size) if loose else (word.base - word.size / 3, 0.7 * word.size)
        elif root or (
            sums
            and ends
            and abs(bar.width - lower.width) < _REACH * size
            and _is_over(bar, lower, near, size)
        ):
            spanned, whole, loose = under, around([bar, lower]), True
            if root:
                _add_index(root, [each for each in near if each.size < 0.9 * size], bar)
            text, base = f"{BARRED}{one_line(under)}]", max(under, key=lambda each: each.size).base
        else:
            return False
        for each in spanned:
            each.text = ""
        for each in near:  # The bar may lie close under the line above.
            if 0 < bar.bottom - each.base < _REACH * each.size and bar.shares(each.ink)[0] > 0:
                each.look -= {UNDERLINED}
        order, look = spanned[0].order, under[-1].look
        self._add(Word(text, whole, bar.left, bar.right, base, size, loose=loose, order=order, look=look))
        return True

    def _areas(self, page: Box) -> Iterator[Box]:
        """Those that mean something: a tint that no word stands on, or a frame around a part of a line."""
        areas, inner, bands = self._ink.areas(), page.grown(-1, -1), _Bands[Box]()
        held = {box: [each for each in self._near(box) if box.holds(each.ink)] for box in areas}
        grounds = {box for box in areas if held[box] or inner.shares(box) != (box.width, box.height)}
        for box in areas:
            bands.add(box, box)
        inward = sorted(areas, key=lambda box: -box.width * box.height)
        for word, colour in {word: areas[box] for box in inward for word in held[box]}.items():
            if word.look:
                word.look |= {f"Ground #{colour[::-1].hex()}"}
        for box, colour in areas.items():
            near = bands.near(box.grown(0, _ADJACENT))
            row = [each for each in near if abs(each.top - box.top) + abs(each.bottom - box.bottom) <= THIN]
            if box not in grounds:
                if any(each in grounds and each.holds(box) and is_like(colour, areas[each]) for each in near):
                    continue
                if grounds.isdisjoint(row) or not all(is_like(colour, areas[each]) for each in row):
                    yield box
            elif held[box] and box.height < _FRAME * held[box][0].size:
                column = [
                    each for each in near if abs(each.left - box.left) + abs(each.right - box.right) <= THIN
                ]
                in_table = any(each != box and min(box.shares(each)) > -_ADJACENT for each in row + column)
                line = (each for each in self._near(box) if box.top < each.base < box.bottom)
                if not in_table and any(each not in held[box] for each in line):
                    yield box

    def _mark(self, box: Box) -> bool:
        """Returns whether that mark stands for all that lies within the place."""
        near = [each for each in self._near(box) if each.text not in (DRAWING, EMPTY)]
        touched = [each for each in near if min(box.grown(THIN, 2).shares(each.ink)) > 0]
        alike = [each for each in touched if box.height < _FRAME * each.size]
        held = [each for each in touched if box.holds(each.ink)]
        if any(each.mark == CROSSED or each.text == HIDDEN for each in alike):
            return False
        if held and all(each in alike for each in held):
            for each in held:
                each.mark = FRAMED
        elif not _is_underline(box, near):
            self._add(word := self._drawing(box, [each for each in near if not each.loose], bool(held)))
            return not held and word.text != EMPTY
        return False

    def _drawing(self, box: Box, near: list[Word], has_words: bool) -> Word:
        y = (box.top + box.bottom) / 2
        line = (each for each in near if -_AXIS * each.size - 1 < each.base - y < 1.15 * each.size)
        word = max(line, key=lambda each: box.shares(each.ink)[0], default=None)
        base, size = (word.base, word.size) if word else (y + self._size / 3, self._size)
        if word and box.height <= THIN and box.width > THIN and base - y < _AXIS * size + 1:
            return Word("_", box, box.left, box.right, base, size, look=word.look)
        hollow = self._ink.is_outline(box) if box.width < _FRAME * size and not has_words else None
        if hollow is not None and word and word.left > box.left and box.width < _BULLET * size:
            text = "◦" if hollow else "•"
        else:
            text = EMPTY if hollow else DRAWING
        return Word(text, box, box.left, box.right, base, size, loose=True, alone=box.height > _FRAME * size)


def _add_index(root: Word, small: list[Word], bar: Box) -> None:
    """What stands over a root's short arm goes with its sign, or it would pass for a power."""
    for each in small:
        across, down = root.ink.shares(each.ink)
        if (
            across > each.ink.width / 3
            and down > 0
            and each.left + each.right < 2 * bar.left
            and each is not root
        ):
            root.text, each.text = f"{root.text}^{{{each.text}}}", ""
            root.mark = "" if each.mark == CROSSED else root.mark  # The two overlap each other.


def _mark_overlaps(words: list[Word]) -> None:
    """Words on words are marked, as where slashes strike one out. A word's shadow is dropped."""
    above: list[Word] = []
    for word in sorted((each for each in words if each.text != HIDDEN), key=lambda each: each.ink.top):
        above = [each for each in above if each.ink.bottom > word.ink.top]
        for other in [
            each for each in above if each.left < word.right and word.left < each.right and each.text
        ]:
            small, large = sorted((word, other), key=lambda each: each.size)
            (width, height), lowest = word.ink.shares(other.ink), min(word.ink.height, other.ink.height)
            # A letter that is raised or lowered may be tucked in further.
            least = 0.6 if abs(word.base - other.base) > small.size / 8 else 0.2
            if width <= least * small.size or 2 * height <= lowest or "\u2044" in word.text + other.text:
                continue
            if word.run and word.run == other.run:  # An italic f hangs over what follows it.
                continue
            if word.text == other.text and abs(word.left - other.left) < small.size / 4:
                other.text = ""
            else:  # A watermark overlaps half a page, and marks only itself.
                large.mark = CROSSED
                small.mark = CROSSED if large.size < _FRAME * small.size else small.mark
        above.append(word)


def _is_over(bar: Box, ink: Box, near: list[Word], size: float) -> bool:
    """Whether a bar belongs to the ink under it, and not to a line above."""
    above = (each for each in near if bar.shares(each.ink)[0] > -size and each.base < bar.bottom + 2)
    apart = all(bar.top + 1 - each.base > _UNDER / 2 * each.size for each in above)
    return apart and bar.shares(ink)[0] > 0 and -2 < ink.top - bar.bottom < _UNDER * size


def _is_underline(box: Box, near: list[Word]) -> bool:
    for word in near:
        under, shared = box.bottom - word.base - 2, box.shares(word.ink)[0]
        if box.top < word.base - 2 or word.loose:
            continue
        if (
            len(word.text) > 1
            and shared >= word.ink.width - 2
            and box.height <= THIN
            and under < 2 * _UNDER * word.size
        ):
            return True  # It may be the line over a total.
        reach = word.size / 3 * (box.top >= word.base)  # Between words, one on the baseline is an underscore.
        if under <= _UNDER * word.size and shared > 2 - reach:
            return not any(_is_over(box, each.ink, near, each.size) for each in near)
    return False

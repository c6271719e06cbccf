"""Puts a mark among a page's words wherever it has ink that they don't account for.

A mark says where ink is, and never what it means. Only rules, ground and underlines go without one.
"""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator
from statistics import median

from hearthnet.gateway.api.pdf_ink import THIN, Box, Ink, around, is_like
from hearthnet.gateway.api.pdf_lines import CROSSED, DRAWING, FRAMED, HIDDEN, Word, one_line

EMPTY = "[Empty box]"

# These are in font sizes. How far from a bar the words over and under it may be, or from its ends.
_REACH = 0.6
# How far under the baseline most underlines lie, and all. A fraction's bar is further over it than the last.
_CLOSE_UNDER, _UNDER, _AXIS = 0.18, 0.4, 0.1
# The largest bullet, and the highest frame that singles out words in a line.
_BULLET, _FRAME = 0.55, 3
# In pixels: how far apart two areas are that only a rule divides.
_ADJACENT = 4 * THIN


def marked(words: list[Word], ink: Ink, page: Box) -> list[Word]:
    words = _overlaps(words)
    if ink.blank:
        return words
    size = median([each.size for each in words] or [20])
    shapes, drawings = ink.shapes(), list[Box]()
    for bar in sorted(ink.bars(), key=lambda bar: bar.width):
        if _stack(bar, words, ink.is_dash(bar)):
            shapes = [each for each in shapes if not bar.grown(2, 2).holds(each)]
    for box in [*shapes, *_areas(ink, words, page)]:
        near = [
            each
            for each in words
            if each.ink.top - each.size < box.bottom and box.top < each.ink.bottom + each.size
        ]
        touched = [each for each in near if min(box.grown(THIN, 2).shares(each.ink)) > 0]
        if any(
            (each.mark == CROSSED or each.text == HIDDEN) and box.height < _FRAME * each.size
            for each in touched
        ):
            continue
        held = [each for each in touched if box.holds(each.ink)]
        if held and all(box.height < _FRAME * each.size for each in held):
            for each in held:
                each.mark = FRAMED
        elif not any(_is_underline(box, each) for each in near):
            drawings.append(box)
    whole: list[Box] = []
    for box in sorted(drawings, key=lambda box: -box.width * box.height):
        if not any(each.grown(THIN, THIN).holds(box) for each in whole):
            if not any(box.holds(each.ink) for each in words):
                whole.append(box)
            words.append(_drawing(box, ink, words, size))
    return words


def _overlaps(words: list[Word]) -> list[Word]:
    """Words on words are marked, as where slashes strike one out. A word's shadow is dropped."""
    above: list[Word] = []
    for word in sorted((each for each in words if each.text != HIDDEN), key=lambda each: each.ink.top):
        above = [each for each in above if each.ink.bottom > word.ink.top]
        for other in above:
            if other.left < word.right and word.left < other.right and other.text:
                small, large = sorted((word, other), key=lambda each: each.size)
                width, height = word.ink.shares(other.ink)
                if width > min(small.size / 4, small.ink.width - 1) and 2 * height > min(
                    word.ink.height, other.ink.height
                ):
                    if word.text == other.text and abs(word.left - other.left) < small.size / 4:
                        other.text = ""
                    else:  # A watermark overlaps half a page, and marks only itself.
                        large.mark = CROSSED
                        small.mark = CROSSED if large.size < _FRAME * small.size else small.mark
        above.append(word)
    return [each for each in words if each.text]


def _stack(bar: Box, words: list[Word], dash: bool) -> bool:
    """Makes one word of a bar and of those under and over it, if they fit it as in a fraction or a root."""
    y, over, under, beside = (bar.top + bar.bottom) / 2, list[Word](), list[Word](), None
    underline = False
    for word in words:
        reach, ink, height = _REACH * word.size, word.ink, (word.base - y) / word.size
        if ink.top - reach > y or ink.bottom + reach < y or word.alone:
            continue
        if not bar.left < (word.left + word.right) / 2 < bar.right:
            underline |= -_CLOSE_UNDER < height < _AXIS
            beside = word if -word.size < bar.shares(ink)[0] <= 1 and _AXIS < height < 0.5 else beside
        elif ink.top + 1 < y < word.base - 1:
            return False
        else:
            (under if ink.top + ink.bottom > 2 * y else over).append(word)
    if not under:
        return False
    size, lower = max(each.size for each in under), around([each.ink for each in under])
    upper = around([each.ink for each in over or under])
    whole = around([bar, lower, upper])
    # A power is further from the bar than its base is.
    among = [each for each in words if bar.left < each.left + 1 < bar.right and whole.shares(each.ink)[1] > 0]
    for each in among:
        if each not in over and each not in under and each.right < bar.right + 2:
            (under if each.ink.top + each.ink.bottom > 2 * y else over).append(each)
    centred = abs(lower.left + lower.right - upper.left - upper.right) < _REACH * size
    spare, stray = (bar.width - max(lower.width, upper.width)) / size, (whole.width - bar.width) / size
    if over and stray < _REACH and (beside or (centred and spare < 2 * _REACH and not (underline or dash))):
        text, base = f"[{one_line(over)} over {one_line(under)}]", beside.base if beside else y + size / 4
    elif underline or dash or over or spare > _REACH or lower.top - y > _UNDER * size:
        return False
    else:
        text, base = f"[Bar over: {one_line(under)}]", max(each.base for each in under)
    words[:] = [each for each in words if each not in over and each not in under]
    words.append(Word(text, whole, bar.left, bar.right, base, beside.size if beside else size, loose=True))
    return True


def _areas(ink: Ink, words: list[Word], page: Box) -> Iterator[Box]:
    """Those that mean something: a tint that no word stands on, or a frame around a part of a line."""
    areas, inner, downwards = ink.areas(), page.grown(-1, -1), sorted(words, key=lambda each: each.ink.top)
    tops, rows, columns = [each.ink.top for each in downwards], defaultdict(list), defaultdict(list)
    lines = {
        box: downwards[bisect_left(tops, box.top - _ADJACENT) : bisect_left(tops, box.bottom)]
        for box in areas
    }
    held = {box: [each for each in lines[box] if box.holds(each.ink)] for box in areas}
    grounds = {box for box in areas if held[box] or inner.shares(box) != (box.width, box.height)}
    for box in areas:
        for slack in range(-2, 3):
            rows[box.top + slack].append(box)
            columns[box.left + slack].append(box)
    for box, colour in areas.items():
        row = [each for each in rows[box.top] if abs(each.bottom - box.bottom) <= 2]
        if box not in grounds:
            if any(is_like(colour, areas[each]) and each.holds(box) for each in grounds):
                continue
            if grounds.isdisjoint(row) or not all(is_like(colour, areas[each]) for each in row):
                yield box
        elif held[box] and box.height < _FRAME * held[box][0].size:
            cells = row + [each for each in columns[box.left] if abs(each.right - box.right) <= 2]
            in_table = any(each != box and min(box.shares(each)) > -_ADJACENT for each in cells)
            if not in_table and sum(box.top < each.base < box.bottom for each in lines[box]) > len(held[box]):
                yield box


def _is_underline(box: Box, word: Word) -> bool:
    under = box.top - word.base >= -2 and box.bottom - word.base <= _UNDER * word.size + 2
    reach = (
        word.size / 3 * (box.top >= word.base)
    )  # Between words, one that is on the baseline is an underscore.
    return under and box.shares(word.ink)[0] > 2 - reach and not word.loose


def _drawing(box: Box, ink: Ink, words: list[Word], size: float) -> Word:
    y = (box.top + box.bottom) / 2
    line = [each for each in words if each.base - 1.15 * each.size < y < each.base and not each.loose]
    nearest = max(line, key=lambda each: box.shares(each.ink)[0], default=None)
    size = nearest.size if nearest else size
    if box.height <= THIN and box.width > THIN:
        for word in words:
            if abs(word.base - y) < _AXIS * word.size + 1 and box.shares(word.ink)[0] > -word.size:
                return Word("_", box, box.left, box.right, word.base, word.size)
    hollow = ink.is_outline(box) if box.width < _FRAME * size else None
    if hollow is not None and nearest and nearest.left > box.left and box.width < _BULLET * size:
        text = "◦" if hollow else "•"
    else:
        text = EMPTY if hollow and not any(box.holds(each.ink) for each in line) else DRAWING
    base = nearest.base if nearest else y + size / 3
    return Word(text, box, box.left, box.right, base, size, loose=True, alone=box.height > _FRAME * size)

"""A PDF page's text, with the part of its meaning that lies in where its letters stand.

PDFium's own text has 106 for a million, and no sign of a table's empty cell or of code's indentation. So
raised and lowered letters are marked as in TeX, and what follows a wide gap is padded to its column.
"""

import sys
from collections.abc import Container, Iterable, Iterator
from ctypes import c_double
from itertools import pairwise
from math import hypot
from statistics import median
from typing import NamedTuple

from pypdfium2 import raw

UNKNOWN = "\ufffd"
HIDDEN = "[Hidden text is left out]"
# It says what is seen, since a chart's grid may cross a label too.
CROSSED = "[Line drawn through: "
# In the widths of a usual letter: from one letter to the next across a wide gap, and the most padding.
_WIDE, _LAST_COLUMN = 4, 200


class _Letter(NamedTuple):
    gap: str
    """The white space that PDFium has before it."""
    text: str
    along: float
    up: float
    size: float
    crossed: bool


def page_text(
    page: object, places: Iterable[int], hidden: Container[int] = (), crossed: Container[int] = ()
) -> str:
    """`page` is PDFium's handle for a page's text. Each run of `hidden` characters becomes one mark."""
    if not (letters := list(_letters(page, places, hidden, crossed))):
        return ""
    steps = [b.along - a.along for a, b in pairwise(letters) if not b.gap and b.along > a.along]
    width, margin = median(steps or [5.0]), min(each.along for each in letters)
    lines, script, base, last = [""], "", letters[0], letters[0]
    crossing = False
    for letter in letters:
        step, rise = letter.along - last.along, letter.up - base.up
        beside = step > -width and abs(rise) < 0.7 * base.size
        wide = bool(letter.gap) and step > _WIDE * width
        smaller = 0.45 * base.size < letter.size < 0.9 * base.size  # Less, and the base is a drop capital.
        shifted = beside and not wide and smaller and abs(rise) > 0.1 * base.size
        mark = ("^{" if rise > 0 else "_{") if shifted else ""
        if script and mark != script:
            lines[-1] += "}"
        lines[-1] += "]" * (crossing > letter.crossed)
        if "\n" in letter.gap and not beside:
            lines.append("")
        if wide or not lines[-1]:
            column = round(min((letter.along - margin) / width, _LAST_COLUMN))
            lines[-1] = (lines[-1] + "  " * bool(lines[-1])).ljust(column)
        elif letter.gap.strip("\r\n") or (letter.gap and not (mark or script)):
            lines[-1] += " "
        lines[-1] += CROSSED * (letter.crossed > crossing) + mark * (mark != script) + letter.text
        script, crossing, base, last = mark, letter.crossed, base if mark else letter, letter
    spelt = "\n".join(lines) + "}" * bool(script) + "]" * crossing
    return spelt.encode("utf-16", "surrogatepass").decode("utf-16", "replace")


def _letters(
    page: object, places: Iterable[int], hidden: Container[int], crossed: Container[int]
) -> Iterator[_Letter]:
    """Their places are measured along their own lines, which may be turned."""
    x, y, turn, gap, level = c_double(), c_double(), raw.FS_MATRIX(), "", None
    text = ""
    for at in places:
        code = raw.FPDFText_GetUnicode(page, at)
        hyphen = code == 2 and raw.FPDFText_IsHyphen(page, at)  # It stands for the line's end too.
        named = not raw.FPDFText_HasUnicodeMapError(page, at)
        if named and code in (9, 10, 13, 32):
            gap += chr(code)
            continue
        if at in hidden and text == HIDDEN:
            gap = ""
            continue
        raw.FPDFText_GetCharOrigin(page, at, x, y)
        if y.value != level:  # Asking this of every letter would take twice as long.
            raw.FPDFText_GetMatrix(page, at, turn)
            level, scale = y.value, hypot(turn.a, turn.b) or 1
            cos, sin = turn.a / scale, turn.b / scale
            size = abs(raw.FPDFText_GetFontSize(page, at)) * hypot(turn.c, turn.d)
        text = "-" if hyphen else chr(code) if named and 32 <= code <= sys.maxunicode else UNKNOWN
        text = HIDDEN if at in hidden else text
        along, up = x.value * cos + y.value * sin, y.value * cos - x.value * sin
        yield _Letter(gap, text, along, up, size, at in crossed)
        gap = "\n" * hyphen

"""The ink of a page that is drawn without its text.

Ink is wherever the colour changes. Long level or upright lines are rules, and what words stand on is ground.
Those two are a page's furniture. All other ink is reported by its place, whatever drew it and whatever it is.
"""

import re
from bisect import bisect_left, bisect_right
from collections.abc import Iterator
from functools import cached_property
from operator import and_, or_
from typing import NamedTuple

# All lengths are in pixels, of which a point has two. A rule is at least twice this long.
_HALF_RULE = 32
# Half of the widest gap in a dashed line, and half of the thickest line.
_HALF_GAP, THIN = 4, 4
# So many rows at each end of a stretch that are alike make a rule, however many are between.
_ALIKE = _HALF_RULE + 2 * THIN
# The widest of a frame's round corners.
_CORNER = 28
# The least difference that shows, of 255. Printers' black and screens' black differ by 35.
CONTRAST = 40
# A tint may be far fainter. This is in quarters of that unit.
_TINT = 2

_ONES = re.compile("1+")
_DIGITS = b"0" + b"1" * 255


class Box(NamedTuple):
    left: int
    top: int
    right: int
    bottom: int

    @property
    def width(self) -> int:
        return self.right - self.left

    @property
    def height(self) -> int:
        return self.bottom - self.top

    def grown(self, x: int, y: int) -> "Box":
        return Box(self.left - x, self.top - y, self.right + x, self.bottom + y)

    def holds(self, other: "Box") -> bool:
        """Whether the other's middle is in it."""
        x, y = other.left + other.right, other.top + other.bottom
        return 2 * self.left <= x <= 2 * self.right and 2 * self.top <= y <= 2 * self.bottom

    def shares(self, other: "Box") -> tuple[int, int]:
        """The width and the height that they have in common. A gap is negative."""
        return (
            min(self.right, other.right) - max(self.left, other.left),
            min(self.bottom, other.bottom) - max(self.top, other.top),
        )


def around(boxes: list[Box]) -> Box:
    lefts, tops, rights, bottoms = zip(*boxes, strict=True)
    return Box(min(lefts), min(tops), max(rights), max(bottoms))


class _Grid(NamedTuple):
    """Most rows are like the one above. So the middle of each long stretch of them is left out."""

    full: int
    heights: list[int]
    """That of each row which is kept."""


class _Pixels:
    """A set of pixels, with one integer's bits for each row. Python then works on whole rows at once."""

    def __init__(self, rows: list[int], grid: _Grid) -> None:
        self.rows, self._grid = rows, grid

    def __or__(self, other: "_Pixels") -> "_Pixels":
        return _Pixels(list(map(or_, self.rows, other.rows)), self._grid)

    def __invert__(self) -> "_Pixels":
        return _Pixels(list(map(self._grid.full.__xor__, self.rows)), self._grid)

    def __sub__(self, other: "_Pixels") -> "_Pixels":
        return _Pixels(list(map(and_, self.rows, (~other).rows)), self._grid)

    def grown(self, x: int, y: int) -> "_Pixels":
        rows, whole = self.rows, self._grid.full
        for step in _steps(x):
            wider = {row: (row | row << step | row >> step) & whole for row in set(rows)}
            rows = list(map(wider.__getitem__, rows))
        for step in _steps(y):
            rows = list(map(or_, map(or_, rows, rows[step:] + [0] * step), [0] * step + rows))
        return _Pixels(rows, self._grid)

    def solid(self, x: int, y: int) -> "_Pixels":
        """The parts that are over twice as wide and as high."""
        return (~(~self).grown(x, y)).grown(x, y)

    def joined(self, x: int, y: int) -> "_Pixels":
        """With gaps of up to twice that filled."""
        return ~(~self).solid(x, y)

    def row(self, y: int) -> int:
        return self.rows[min(max(bisect_right(self._grid.heights, y), 1), len(self.rows)) - 1]

    def meets(self, box: Box) -> bool:
        columns = (1 << max(box.right, 0)) - (1 << max(min(box.left, box.right), 0))
        first, end = (
            bisect_right(self._grid.heights, box.top) - 1,
            bisect_left(self._grid.heights, box.bottom),
        )
        return any(map(columns.__and__, self.rows[max(first, 0) : end]))

    def patches(self) -> list[tuple[Box, int]]:
        """The place of each connected part, and a column that it has in its top row."""
        parts: list[list[int]] = []  # Its box, that column, and the part that it was found to belong to.
        above: list[tuple[int, int, int]] = []

        def root(at: int) -> int:
            while (parent := parts[at][5]) != at:
                parts[at][5] = at = parts[parent][5]
            return at

        rows, heights = self.rows, self._grid.heights
        starts = [y for y, row in enumerate(rows) if not y or row != rows[y - 1]]
        for top, bottom in zip(starts, [*starts[1:], len(rows)], strict=True):
            here, first = [], 0
            for run in _ONES.finditer(f"{rows[top]:b}"[::-1]):
                left, right = run.span()
                while first < len(above) and above[first][1] < left:
                    first += 1
                parts.append([left, heights[top], right, heights[bottom], left, own := len(parts)])
                for at in range(first, len(above)):
                    if above[at][0] > right:
                        break
                    own, other = sorted((own, root(above[at][2])))
                    kept, gone = parts[own], parts[other]
                    kept[0], kept[2], kept[3] = min(kept[0], gone[0]), max(kept[2], gone[2]), heights[bottom]
                    gone[5] = own
                here.append((left, right, own))
            above = here
        return [(Box(*part[:4]), part[4]) for at, part in enumerate(parts) if part[5] == at]


def _steps(reach: int) -> Iterator[int]:
    """Shifts that add up to it, and leave no pixel out."""
    done = 0
    while step := min(done + 1, reach - done):
        yield step
        done += step


class Ink:
    def __init__(self, drawn: bytearray, width: int) -> None:
        """`drawn` has four bytes for each pixel."""
        self._drawn, self._width = drawn, width
        level, upright = _edges(drawn, width)
        self._edges = level | upright
        self.blank = not any(self._edges.rows)
        if self.blank:
            return
        self._level, self._upright = level.joined(_HALF_GAP, 0), upright.joined(0, _HALF_GAP)
        rows = self._level.solid(_HALF_RULE, 0)
        # The sides of boxes in a close list are no dashes of one line.
        lids = (level.solid(THIN + 1, 0) - rows.grown(0, 2)).grown(2, _HALF_GAP)
        columns = (self._upright - lids | upright).solid(0, _HALF_RULE)
        # What is thicker is a texture, as in a photograph.
        texture = self._edges.solid(THIN, THIN).grown(THIN, THIN)
        self._rows = rows - rows.solid(0, THIN) - texture
        self._columns = columns - columns.solid(THIN, 0) - texture
        self._rules = (self._rows | self._columns).grown(2, 2)
        self._rest = self._edges - self._rules

    def crosses(self, box: Box, upright: bool) -> bool:
        """Whether anything lies there, but for a rule between columns that a word runs over."""
        if not self._rest.meets(box) and not (self._level if upright else self._upright).meets(box):
            return False
        return not self.is_plain(box.grown(*(2 * _HALF_GAP, 0) if upright else (0, 2 * _HALF_GAP)))

    def is_near(self, box: Box) -> bool:
        return not self.blank and (self._rest.meets(box) or self._level.meets(box))

    def is_dash(self, bar: Box) -> bool:
        """Whether a rule goes on beyond it."""
        ends = bar.left - 3 * _HALF_GAP, bar.right + 3 * _HALF_GAP
        return any(self.is_ruled(x, bar.top, bar.bottom) for x in ends)

    def divides(self, box: Box) -> bool:
        return not self.blank and self._columns.meets(box)

    def wall(self, x: int, y: int) -> int:
        """Where the nearest upright rule on the left of that place ends, or 0 if there is none."""
        if self.blank:
            return 0
        return (self._columns.row(y) & (1 << max(x, 0)) - 1).bit_length()

    def is_ruled(self, x: int, top: int, bottom: int) -> bool:
        """Whether a level rule passes there."""
        return not self.blank and self._rows.meets(Box(x, top, x + 1, bottom))

    def is_plain(self, box: Box) -> bool:
        left, right, stride = 4 * max(box.left, 0), 4 * min(box.right, self._width), 4 * self._width
        starts = range(stride * max(box.top, 0), stride * box.bottom, stride)
        pixels = b"".join([self._drawn[at + left : at + right] for at in starts])
        return not pixels or all(max(pixels[at::4]) - min(pixels[at::4]) <= CONTRAST for at in range(3))

    @cached_property
    def bars(self) -> list[Box]:
        """Level lines that touch nothing else."""
        return _thin(self._edges)

    @cached_property
    def lines(self) -> list[Box]:
        """The bars, and the rows of dots or dashes."""
        return list({*self.bars, *_thin(self._edges.joined(_HALF_GAP, 0))})

    def shapes(self) -> list[Box]:
        """All that is no rule, and no short side or round corner between rules."""
        found = (box.grown(-1, -1) for box, _ in self._rest.grown(1, 1).patches())
        return [box for box in found if not self._is_joint(box)]

    def _is_joint(self, box: Box) -> bool:
        left, top, right, bottom = box
        if box.height <= 2 * THIN and all(
            self._columns.meets(Box(x - 5, top - 2, x + 5, bottom + 2)) for x in (left, right)
        ):
            return True
        if box.width <= min(2 * THIN, box.height):
            return all(self._rules.meets(Box(left, y - 2, right, y + 2)) for y in (top, bottom))
        corners = [Box(x, y, x, y).grown(3, 3) for x in (left, right) for y in (top, bottom)]
        if not any(self._rows.meets(each.grown(2, 2)) for each in corners):
            return False
        along = Box((left + right) // 2, top - 6, (left + right) // 2 + 1, bottom + 6)
        return (
            box.width <= _CORNER and sum(map(self._rules.meets, corners)) > 1 and not self._rows.meets(along)
        )

    def areas(self) -> dict[Box, bytearray]:
        """Each area within edges that is thicker than a line, with its colour."""
        edges = (self._edges | self._rows | self._columns).grown(2, 2)
        found = ((box, 4 * (box.top * self._width + x)) for box, x in (~edges).patches())
        return {box: self._drawn[at : at + 3] for box, at in found if min(box.width, box.height) > THIN + 1}

    def is_outline(self, box: Box) -> bool | None:
        """Whether a round or square shape is hollow, or solid. None if it is neither, as a tick is."""
        x, y, inset = (
            (box.left + box.right) // 2,
            (box.top + box.bottom) // 2,
            -max(box.width // 4 + 1, min((box.width - 1) // 2, THIN)),
        )
        sides = (x, box.top), (x, box.bottom), (box.left, y), (box.right, y)
        if (
            box.width < THIN
            or abs(box.width - box.height) > 1 + box.width / 5
            or not self.is_plain(box.grown(inset, inset))
        ):
            return None
        if not all(self._edges.meets(Box(x, y, x, y).grown(2, 2)) for x, y in sides):
            return None
        inside, outside = (4 * (y * self._width + each) for each in (x, max(box.left - 2, 0)))
        return is_like(self._drawn[inside : inside + 3], self._drawn[outside : outside + 3])


def _thin(pixels: _Pixels) -> list[Box]:
    return [box for box, _ in pixels.patches() if box.height <= min(2 * THIN, box.width - 2)]


def is_like(first: bytearray, second: bytearray) -> bool:
    return all(abs(a - b) < 4 * _TINT for a, b in zip(first, second, strict=True))


def _edges(drawn: bytearray, width: int) -> tuple[_Pixels, _Pixels]:
    """The pixels that differ from those above them, and from those on their left.

    A row is one integer. Each byte keeps its upper six bits, so that no subtraction borrows from the next.
    """
    stride = 4 * width
    ones = int.from_bytes(b"\1\1\1\0" * width, "little")
    six, bias, highest = 0x3F * ones, (0x80 - _TINT) * ones, 0x80 * ones

    def differ(first: bytearray, second: bytearray) -> int:
        if first == second:
            return 0
        a, b = (int.from_bytes(each, "little") >> 2 & six for each in (first, second))
        far = ((a + bias - b) | (b + bias - a)) & highest
        return int((far | far >> 8 | far >> 16).to_bytes(stride, "little")[-4::-4].translate(_DIGITS), 2)

    height, level, upright, grid = len(drawn) // stride, [], [], _Grid((1 << width) - 1, [])
    top, last = 0, drawn[:stride]
    while top < height:
        row = drawn[top * stride : (top + 1) * stride]
        bottom = next((y for y in range(top + 1, height) if not drawn.startswith(row, y * stride)), height)
        kept = [*range(top, min(top + _ALIKE, bottom)), *range(max(top + _ALIKE, bottom - _ALIKE), bottom)]
        level += [differ(row, last)] + [0] * (len(kept) - 1)
        upright += [differ(row, row[:4] + row[:-4])] * len(kept)
        grid.heights.extend(kept)
        top, last = bottom, row
    grid.heights.append(height)
    return _Pixels(level, grid), _Pixels(upright, grid)

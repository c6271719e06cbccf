"""A PDF page's text as a reader sees it: without what is hidden, and with what a line is drawn through.

A letter is seen if the page, drawn without it and with it, differs in its place.
So the inkless text that OCR lays on a scan is never seen. Nothing says that the picture still shows it.
"""

import re
from collections import Counter
from ctypes import addressof, c_double
from functools import cached_property, lru_cache
from math import ceil, hypot, pi, sqrt
from operator import sub

import pypdfium2
from pypdfium2 import raw

from hearthnet.gateway.api.pdf_lines import page_text

# Pixels to a point, and the most pixels of a page.
_SCALE, _PIXELS = 2, 8_000_000
# The least difference that shows, of 255. Printers' black and screens' black differ by 35.
_CONTRAST = 40
# What is no more pixels high than this is judged whole.
_DOT = 4
# PDFium follows drawings within drawings less deep than this.
_DEEPEST = 100
# One letter in so many is asked which way it runs. Asking all made a full page a fifth slower.
_TURN_STRIDE = 5
# In font sizes above the baseline, from a letter's head down. An underline lies under the last.
_HEIGHTS = [each / 100 for each in range(66, -1, -3)]
# Those of them at which a line goes through a letter. A bar over a small one, as in a mean, is above the 7th.
_THROUGH, _THROUGH_SMALL, _SMALL = range(4, 17), range(7, 17), 0.6
# Dots and dashes are looked for at so many places in a font size. A gap is up to 0.7 of it, and a dash 1.5.
_PLACES, _GAP, _DASH = 20, 14, 30
_DASHES = re.compile(f"(?<!-)-{{1,{_DASH}}}( {{1,{_GAP}}}-{{1,{_DASH}}}(?!-))+")

# Left, top, right and bottom, in pixels.
_Box = tuple[int, int, int, int]


class Sight:
    def __init__(self, page: pypdfium2.PdfPage) -> None:
        """It switches the page's texts off."""
        self._page, (self._left, _, _, self._top) = page, page.get_bbox()
        self._scale = min(_SCALE, sqrt(_PIXELS / (page.get_width() * page.get_height())))
        self._width = ceil(page.get_size()[page.get_rotation() // 90 % 2] * self._scale)
        self.letters, self.turned = _upright(page)
        self.parts = list(page.get_objects(max_depth=_DEEPEST))
        self.places = range(self.letters.count_chars())
        self.hidden, self._crossed = set[int](), set[int]()
        if self.places:
            _switch([each.raw for each in self.parts if each.type == raw.FPDF_PAGEOBJ_TEXT], False)
            self._bare = self._draw([])
            self._height = len(self._bare) // (4 * self._width)
            self._look()

    def text(self) -> str:
        return page_text(self.letters.raw, self.places, self.hidden, self._crossed)

    def text_in(self, left: float, bottom: float, right: float, top: float, lines: bool = True) -> str:
        """That of the letters whose middles are there, on one line."""
        places = (at for at, (x, y) in enumerate(self._middles) if left <= x <= right and bottom <= y <= top)
        return " ".join(
            page_text(self.letters.raw, places, self.hidden, self._crossed if lines else ()).split()
        )

    @cached_property
    def _middles(self) -> list[tuple[float, float]]:
        boxes = (self.letters.get_charbox(at, loose=True) for at in self.places)
        return [((left + right) / 2, (bottom + top) / 2) for left, bottom, right, top in boxes]

    def _look(self) -> None:
        hidden = self.hidden
        # Texts that overlap are drawn apart, or a label on a box would vouch for what is under it.
        layers: list[tuple[bytearray, list[object], dict[int, _Box]]] = []
        for text, boxes in self._texts():
            lefts, tops, rights, bottoms = zip(*boxes.values(), strict=True)
            left, top, right, bottom = min(lefts), min(tops), max(rights), max(bottoms)
            x0, y0, x1, y1 = self._loose_box(min(boxes)) or (left, top, right, bottom)  # Commas are too low.
            if not self._is_even(min(left, x0), min(top, y0), max(right, x1), max(bottom, y1)):
                self._crossed.update(filter(self._is_crossed, boxes))
            middle, edge = (top + bottom) // 2 * self._width, min(2, (right - left) // 2)
            free = (each for each in layers if 1 not in each[0][middle + left + edge : middle + right - edge])
            if not (layer := next(free, None)):
                layers.append(layer := (bytearray(self._width * self._height), [], {}))
            taken, ones = layer[0], b"\1" * (right - left)
            for row in range(top * self._width, bottom * self._width, self._width):
                taken[row + left : row + right] = ones
            layer[1].append(text)
            layer[2].update(boxes)
        for _, texts, boxes in layers:
            drawn = self._draw(texts)
            hidden.update(at for at, box in boxes.items() if not self._shows(drawn, *box))
            for at in boxes.keys() & {each + step for each in hidden for step in (-1, 1)}:
                left, top, right, bottom = boxes[at]  # At a box's end, a letter's side may stick out.
                if not self._shows(
                    drawn, left + (right - left) // 4, top, right - (right - left) // 4, bottom
                ):
                    hidden.add(at)
        self._crossed -= hidden

    def _texts(self) -> list[tuple[object, dict[int, _Box]]]:
        """Each text with the places of its letters that are on the page."""
        letters = self.letters.raw
        found: dict[int, tuple[object, dict[int, _Box]]] = {}
        x0, x1, y0, y1 = c_double(), c_double(), c_double(), c_double()
        for at in self.places:
            if raw.FPDFText_GetUnicode(letters, at) in (9, 10, 13, 32, 160):
                continue
            if not (text := raw.FPDFText_GetTextObject(letters, at)):
                continue
            _, boxes = found.setdefault(addressof(text.contents), (text, {}))
            raw.FPDFText_GetCharBox(letters, at, x0, x1, y0, y1)
            if box := self._box(x0.value, y1.value, x1.value, y0.value):
                boxes[at] = box
            else:
                self.hidden.add(at)
        return [each for each in found.values() if each[1]]

    def _loose_box(self, at: int) -> _Box | None:
        """As high as the font, and not just as the letter."""
        raw.FPDFText_GetLooseCharBox(self.letters.raw, at, loose := raw.FS_RECTF())
        return self._box(loose.left, loose.top, loose.right, loose.bottom)

    def _box(self, left: float, top: float, right: float, bottom: float) -> _Box | None:
        """None if its middle is off the page."""
        x0, x1 = int((left - self._left) * self._scale), int((right - self._left) * self._scale) + 1
        y0, y1 = int((self._top - top) * self._scale), int((self._top - bottom) * self._scale) + 1
        if x0 >= 0 and y0 >= 0 and x1 <= self._width and y1 <= self._height:
            return x0, y0, x1, y1
        on = 0 < x0 + x1 < 2 * self._width and 0 < y0 + y1 < 2 * self._height
        return (max(x0, 0), max(y0, 0), min(x1, self._width), min(y1, self._height)) if on else None

    def _draw(self, texts: list[object]) -> memoryview:
        _switch(texts, True)
        upright = -self._page.get_rotation() % 360
        drawn = self._page.render(self._scale, rotation=upright, prefer_bgrx=True)
        _switch(texts, False)
        return memoryview(drawn.buffer).cast("B")

    def _shows(self, drawn: memoryview, left: int, top: int, right: int, bottom: int) -> bool:
        """In both halves, since a tail may stick out of a box. A small letter is drawn paler than it is."""
        least, middle = min(_CONTRAST, (right - left) * (bottom - top) // 3), (top + bottom - 1) // 2
        bare, stride, length = self._bare, 4 * self._width, 4 * (right - left)
        halves = range(middle, top - 1, -1), range(middle, bottom)
        for rows in (
            halves if bottom - top > _DOT else [range(max(top - 1, 0), min(bottom + 1, self._height))]
        ):
            for row in rows:
                at = row * stride + 4 * left
                if _difference(drawn[at : at + length], bare[at : at + length]) > least:
                    break
            else:
                return False
        return True

    def _is_even(self, left: int, top: int, right: int, bottom: int) -> bool:
        """Whether all of a place has one colour. Most have, which spares looking for lines."""
        drawn = self._bare
        starts = range(4 * (top * self._width + left), 4 * bottom * self._width, 4 * self._width)
        row = bytes(drawn[starts[0] : starts[0] + 4]) * (right - left)
        return all(bytes(drawn[at : at + len(row)]) == row for at in starts)

    def _is_crossed(self, at: int) -> bool:
        """Whether a line runs across a letter, or a row of dots or dashes on plain ground does."""
        raw.FPDFText_GetCharOrigin(self.letters, at, x := c_double(), y := c_double())
        raw.FPDFText_GetMatrix(self.letters, at, turn := raw.FS_MATRIX())
        size, (left, bottom, right, top) = (
            raw.FPDFText_GetFontSize(self.letters, at),
            self.letters.get_charbox(at),
        )
        across = ((left + right) / 2 - x.value) * turn.a + ((bottom + top) / 2 - y.value) * turn.b
        middle = across / (hypot(turn.a, turn.b) ** 2 or 1)
        height = (right - left) * abs(turn.c) + (top - bottom) * abs(turn.d)
        through = _THROUGH_SMALL if height < _SMALL * size * hypot(turn.c, turn.d) ** 2 else _THROUGH

        drawn, scale, width = self._bare, self._scale, self._width
        rises = [(up * size * turn.c * scale, up * size * turn.d * scale) for up in _HEIGHTS]

        def cut(place: float) -> str:
            along = middle + place * size / _PLACES
            column = (x.value + along * turn.a - self._left) * scale
            row = (self._top - y.value - along * turn.b) * scale
            starts = [4 * (int(row - up) * width + int(column + aside)) for aside, up in rises]
            return _kind(b"".join([drawn[start : start + 4] for start in starts]), through)

        if all(cut(place) in "-=" for place in (0, -_PLACES / 8, _PLACES / 8)):
            return True
        # Most letters have no dash within a gap's reach, which spares looking further.
        if next((kind for place in range(_GAP + 1) if (kind := cut(place - 2)) != " "), "") != "-":
            return False
        reach = _GAP + _DASH + 1
        found = _DASHES.finditer("".join(map(cut, range(-reach, reach + 1))))
        return any(each.start() - 2 <= reach < each.end() + 2 for each in found)


@lru_cache(4096)
def _kind(pixels: bytes, through: range) -> str:
    """What a cut down a letter meets where a line would go through it.

    That is nothing (" "), a line with one colour above and below ("-"), several ("="), or an edge ("?").
    """
    if not pixels or all(max(pixels[at::4]) - min(pixels[at::4]) <= _CONTRAST for at in range(3)):
        return " "
    steps = [_difference(pixels[:3], pixels[at : at + 3]) for at in range(0, len(pixels), 4)]
    plain = "".join(" " if step <= _CONTRAST // 8 else "-" for step in steps)
    if not (marked := [at for at, step in enumerate(steps) if at in through and step > _CONTRAST]):
        return " "
    if " " not in plain[marked[0] :]:
        return "?"
    return "-" if len(plain[: through.stop].split()) == 1 else "="


def _upright(page: pypdfium2.PdfPage) -> tuple[pypdfium2.PdfTextPage, bool]:
    """The page's letters, read with most of them upright, and whether others may be out of order.

    PDFium orders words from the left of the page as it is shown, whichever way they run.
    """
    letters, shown = page.get_textpage(), page.get_rotation()
    sample = range(0, letters.count_chars(), _TURN_STRIDE)
    written = (at for at in sample if not raw.FPDFText_IsGenerated(letters.raw, at))
    turns = Counter(_turn(letters.raw, at) for at in written)
    if (most := max(turns, key=turns.__getitem__, default=shown)) != shown:
        page.set_rotation(most)
        letters = page.get_textpage()
        page.set_rotation(shown)
    return letters, any((turn - most) % 360 >= 180 for turn in turns)


def _turn(letters: object, at: int) -> int:
    """The page's rotation that brings a letter most nearly upright. A negative size turns it over."""
    quarters: int = round(raw.FPDFText_GetCharAngle(letters, at) * -2 / pi)
    return 90 * (quarters + (2 if raw.FPDFText_GetFontSize(letters, at) < 0 else 0)) % 360


def _switch(parts: list[object], on: bool) -> None:
    for each in parts:
        raw.FPDFPageObj_SetIsActive(each, on)


def _difference(first: bytes | memoryview, second: bytes | memoryview) -> int:
    return max(map(abs, map(sub, first, second)), default=0)

"""Which of a PDF page's characters a reader can't see, whatever hides them.

The page is drawn without its text and with it, and a letter is seen if that makes a difference in its place.
"""

from ctypes import addressof, c_double, c_uint
from math import ceil, sqrt
from operator import sub

import pypdfium2
from pypdfium2 import raw

# Pixels to a point, and the most pixels of a page.
_SCALE, _PIXELS = 2, 8_000_000
# The least difference that shows, of 255. Printers' black and screens' black differ by 35.
_CONTRAST = 40
# What is no more pixels high than this is judged whole.
_DOT = 4
_INKLESS = raw.FPDF_TEXTRENDERMODE_INVISIBLE, raw.FPDF_TEXTRENDERMODE_CLIP

# Left, top, right and bottom, in pixels.
_Box = tuple[int, int, int, int]


class Sight:
    def __init__(self, page: pypdfium2.PdfPage, texts: list[object]) -> None:
        """`texts` are PDFium's handles for all that draws text on the page. They are switched off."""
        self._page, (self._left, _, _, self._top) = page, page.get_bbox()
        self._scale = min(_SCALE, sqrt(_PIXELS / (page.get_width() * page.get_height())))
        self._width = ceil(page.get_size()[page.get_rotation() // 90 % 2] * self._scale)
        for each in texts:
            raw.FPDFPageObj_SetIsActive(each, False)
        self._bare = self._draw([])
        self._height = len(self._bare) // (4 * self._width)

    def unseen(self, letters: object) -> set[int]:
        """`letters` is PDFium's handle for the page's text."""
        hidden = set[int]()
        # Texts that overlap are drawn apart, or a label on a box would vouch for what is under it.
        layers: list[tuple[bytearray, list[object], dict[int, _Box]]] = []
        for text, boxes in self._texts(letters, hidden):
            lefts, tops, rights, bottoms = zip(*boxes.values(), strict=True)
            left, top, right, bottom = min(lefts), min(tops), max(rights), max(bottoms)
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
        return hidden

    def _texts(self, letters: object, hidden: set[int]) -> list[tuple[object, dict[int, _Box]]]:
        """Each text with its letters' places. What needs no drawing to be judged goes to `hidden`."""
        found: dict[int, tuple[object, dict[int, _Box], bool]] = {}
        x0, x1, y0, y1, loose = c_double(), c_double(), c_double(), c_double(), raw.FS_RECTF()
        for at in range(raw.FPDFText_CountChars(letters)):
            if raw.FPDFText_GetUnicode(letters, at) in (9, 10, 13, 32, 160):
                continue
            if not (text := raw.FPDFText_GetTextObject(letters, at)):
                continue
            if (key := addressof(text.contents)) not in found:
                found[key] = text, {}, _inkless(text)
            _, boxes, inkless = found[key]
            if inkless:
                raw.FPDFText_GetLooseCharBox(letters, at, loose)
                box = self._box(loose.left, loose.top, loose.right, loose.bottom)
            else:
                raw.FPDFText_GetCharBox(letters, at, x0, x1, y0, y1)
                box = self._box(x0.value, y1.value, x1.value, y0.value)
            if not box or (inkless and not self._pictured(*box)):
                hidden.add(at)
            elif not inkless:
                boxes[at] = box
        return [(text, boxes) for text, boxes, _ in found.values() if boxes]

    def _box(self, left: float, top: float, right: float, bottom: float) -> _Box | None:
        """None if its middle is off the page."""
        x0, x1 = int((left - self._left) * self._scale), int((right - self._left) * self._scale) + 1
        y0, y1 = int((self._top - top) * self._scale), int((self._top - bottom) * self._scale) + 1
        if x0 >= 0 and y0 >= 0 and x1 <= self._width and y1 <= self._height:
            return x0, y0, x1, y1
        on = 0 < x0 + x1 < 2 * self._width and 0 < y0 + y1 < 2 * self._height
        return (max(x0, 0), max(y0, 0), min(x1, self._width), min(y1, self._height)) if on else None

    def _draw(self, texts: list[object]) -> memoryview:
        for each in texts:
            raw.FPDFPageObj_SetIsActive(each, True)
        drawn = self._page.render(self._scale, rotation=-self._page.get_rotation() % 360, prefer_bgrx=True)
        for each in texts:
            raw.FPDFPageObj_SetIsActive(each, False)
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
                if any(
                    map(least.__lt__, map(abs, map(sub, drawn[at : at + length], bare[at : at + length])))
                ):
                    break
            else:
                return False
        return True

    def _pictured(self, left: int, top: int, right: int, bottom: int) -> bool:
        """A scan's text has no ink, and stands roughly on its picture. It is seen unless that is blank."""
        third = (bottom - top) // 3
        left, right = max(0, min(left, right - 2 * third)), min(self._width, max(right, left + 2 * third))
        for row in range(top + third, bottom - third // 2):
            greens = self._bare[4 * (row * self._width + left) + 1 : 4 * (row * self._width + right) : 4]
            if max(greens) - min(greens) > _CONTRAST:
                return True
        return False


def _inkless(text: object) -> bool:
    raw.FPDFPageObj_GetFillColor(text, colour := c_uint(), colour, colour, opacity := c_uint(1))
    mode = raw.FPDFTextObj_GetTextRenderMode(text)
    return mode in _INKLESS or (mode == raw.FPDF_TEXTRENDERMODE_FILL and not opacity.value)

"""A PDF page's words as a reader sees them: each in its place, and none that is hidden.

A letter is seen if the page, drawn without it and with it, differs in its place.
So the inkless text that OCR lays on a scan is never seen. Nothing says that the picture still shows it.
Places are in pixels, from the top left of the page when it is turned so that most of its letters are upright.
"""

import math
from collections import Counter
from collections.abc import Callable, Iterator
from ctypes import addressof, c_double, c_ubyte, c_uint
from dataclasses import dataclass, field, replace
from functools import cache, lru_cache, partial
from itertools import groupby, pairwise, product
from operator import attrgetter, itemgetter, sub

import pypdfium2
from pypdfium2 import raw

from hearthnet.gateway.api.pdf_fonts import UNKNOWN, Fonts, cluster, stresses
from hearthnet.gateway.api.pdf_ink import CONTRAST, Box, Ink, around
from hearthnet.gateway.api.pdf_letters import FOUND, TYPED, Letter, correct, follows, kind
from hearthnet.gateway.api.pdf_lines import BLACK, CROSSED, HIDDEN, ITALIC, UNDERLINED, Word

# Pixels to a point, and the most pixels of a page.
_SCALE, _PIXELS = 2, 8_000_000
# What is no more pixels high than this is judged whole.
_DOT = 4
# PDFium follows drawings within drawings less deep than this.
_DEEPEST = 100
# One letter in so many is asked which way it runs. Asking all made a full page a fifth slower.
_TURN_STRIDE = 5
# These are in font sizes. A small letter's middle, over the baseline. An underline and a bar lie outside it.
_BAND = 0.2, 0.38
# A program that lacks an italic font slants its letters by more than this.
_SLANT = 0.1
_BLANKS = frozenset((9, 10, 13, 32, 160))


@dataclass
class _Text:
    """What is switched on and off as one: a text object, or those of a cluster."""

    parts: list[object]
    size: float
    cos: float
    sin: float
    turn: int
    spell: Callable[[int], str]
    look: frozenset[str] = frozenset()
    letters: list[Letter] = field(default_factory=list)


# The page's text objects in the order of their drawing, with what they spell if they are a cluster.
_Groups = dict[int, tuple[str, list[pypdfium2.PdfObject]]]


class Sight:
    def __init__(self, page: pypdfium2.PdfPage, fonts: Fonts) -> None:
        """It turns the page, and switches its texts off."""
        self.parts = list(page.get_objects(max_depth=_DEEPEST))
        written, groups = [each for each in self.parts if each.type == raw.FPDF_PAGEOBJ_TEXT], _Groups()
        for part in written:
            key, said = cluster(part.raw) or (addressof(part.raw.contents), "")
            groups.setdefault(key, (said, []))[1].append(part)
        self._page, self._fonts, letters = page, fonts, _upright(page)
        scale = self._scale = min(_SCALE, math.sqrt(_PIXELS / (page.get_width() * page.get_height())))
        self._width, self._height = (math.ceil(each * scale) for each in page.get_size())
        self.whole = Box(0, 0, self._width, self._height)
        left, bottom, right, top = page.get_bbox()
        turned = pypdfium2.PdfMatrix().translate(-left, -bottom).rotate(page.get_rotation())
        left, _, _, top = turned.on_rect(left, bottom, right, top)
        self._matrix = turned.translate(-left, -top).scale(scale, -scale).get()
        _switch([each.raw for each in written], False)
        self._bare = self._draw([])
        self.ink = Ink(self._bare, self._width)
        texts = list(self._accounted(self._texts(letters.raw), groups))
        self._letters = [letter for text in texts for letter in text.letters]
        self.spelt = "".join([letter.text for letter in self._letters])
        """With the hidden letters, since a font at fault may also draw nothing."""
        self._look(texts)
        correct(self._letters)
        self.words = list(self._words(self._letters))
        for order, word in enumerate(self.words, 1):
            word.order = order
        for last, word in pairwise(self.words):
            if last.alone and word.alone and min(last.ink.shares(word.ink)) > -3 * word.size:
                word.base = last.base  # Turned lines stay together, in the order of their drawing.

    def text_in(self, box: Box) -> str:
        there = (each for each in self._letters if box.holds(each.ink))
        runs = groupby(there, attrgetter("hidden"))
        spelt = (
            HIDDEN if hidden else "".join(" " * bool(each.gap) + each.text for each in run)
            for hidden, run in runs
        )
        return " ".join("".join(spelt).split())

    def box(self, left: float, bottom: float, right: float, top: float) -> Box:
        """That of a place in the page's own measures."""
        a, b, c, d, e, f = self._matrix
        x0, x1 = a * left + c * top, a * right + c * bottom
        y0, y1 = b * left + d * top, b * right + d * bottom
        x0, x1 = (x0, x1) if x0 < x1 else (x1, x0)
        y0, y1 = (y0, y1) if y0 < y1 else (y1, y0)
        return Box(int(x0 + e), int(y0 + f), int(x1 + e) + 1, int(y1 + f) + 1)

    def bounds(self, part: pypdfium2.PdfObject) -> Box:
        place = part.get_bounds()
        while part := part.container:
            place = part.get_matrix().on_rect(*place)
        return self.box(*place)

    def _texts(self, page: object) -> dict[int, _Text]:
        """By their objects' addresses."""
        found: dict[int, _Text] = {}
        (a, b, c, d, e, f), gap, text = self._matrix, 0, None
        x, y, x0, x1, y0, y1 = (c_double() for _ in range(6))
        loose = raw.FS_RECTF()
        for at in range(raw.FPDFText_CountChars(page)):
            code, named = raw.FPDFText_GetUnicode(page, at), not raw.FPDFText_HasUnicodeMapError(page, at)
            if named and code in _BLANKS:
                # The line ends that PDFium finds may stand between any two letters.
                gap = max(gap, FOUND * (code == 32) if raw.FPDFText_IsGenerated(page, at) else TYPED)
            elif part := raw.FPDFText_GetTextObject(page, at):
                if not (text := found.get(key := addressof(part.contents))):
                    text = found[key] = self._text(page, at, part)
                raw.FPDFText_GetCharOrigin(page, at, x, y)
                raw.FPDFText_GetCharBox(page, at, x0, x1, y0, y1)
                across, down = a * x.value + c * y.value + e, b * x.value + d * y.value + f
                along, base = across * text.cos + down * text.sin, down * text.cos - across * text.sin
                hyphen = code == 2 and raw.FPDFText_IsHyphen(page, at)
                spelt = "-" if hyphen else text.spell(code) if named else UNKNOWN
                ink = self.box(x0.value, y0.value, x1.value, y1.value)
                if text.turn:  # Its ink is taken to be in the middle of its place.
                    width = (ink.left + ink.right) * text.cos + (ink.top + ink.bottom) * text.sin - 2 * along
                else:
                    raw.FPDFText_GetLooseCharBox(page, at, loose)
                    width = (
                        max(a * loose.left + c * loose.top, a * loose.right + c * loose.bottom) + e - along
                    )
                text.letters.append(
                    Letter(spelt, ink, along, along + width, base, text.size, text.turn, gap, text.look)
                )
                gap = 0
        return found

    def _text(self, page: object, at: int, part: object) -> _Text:
        raw.FPDFText_GetMatrix(page, at, turn := raw.FS_MATRIX())
        (a, b, c, d, _, _), size = self._matrix, raw.FPDFText_GetFontSize(page, at)
        x, y = size * (a * turn.a + c * turn.b), size * (b * turn.a + d * turn.b)
        cos, sin = (x / length, y / length) if (length := math.hypot(x, y)) else (1.0, 0.0)
        area = abs(turn.a * turn.d - turn.b * turn.c)  # A slant makes no letter larger.
        size = abs(size) * area / (math.hypot(turn.a, turn.b) or 1) * self._scale
        angle = round(math.degrees(math.atan2(sin, cos))) % 360
        raw.FPDFText_GetFillColor(page, at, *(colour := [c_uint() for _ in range(4)]))
        rgb = bytes(each.value for each in colour[:3])
        slanted = abs(turn.a * turn.c + turn.b * turn.d) > _SLANT * area
        shown = f"Colour #{rgb.hex()}" if max(rgb) > CONTRAST else BLACK
        look = frozenset([shown, *stresses(part), *[ITALIC] * slanted])
        return _Text([part], max(size, 1), cos, sin, angle, self._fonts.speller(part), look)

    def _accounted(self, found: dict[int, _Text], groups: _Groups) -> Iterator[_Text]:
        """A cluster becomes one letter. So does a text in which PDFium finds none, unless it is a copy."""
        places = (each.ink for text in found.values() for each in text.letters)
        inked, spaced = cache(lambda: {(each.left // 4, each.top // 4) for each in places}), False
        for said, parts in groups.values():
            known = [each for part in parts if (each := found.get(addressof(part.raw.contents)))]
            if known and spaced:  # PDFium drops a space that is drawn by itself.
                known[0].letters[0].gap = known[0].letters[0].gap or FOUND
            spaced = not known
            if known and not said:
                yield known[0]
            elif not (inks := [box for box in map(self.bounds, parts) if min(box.width, box.height) > 1]):
                continue
            elif known:
                text, ink = known[0], around(inks)
                first = text.letters[0]
                first.end = max(x * text.cos + y * text.sin for x in ink[::2] for y in ink[1::2])
                first.text, first.ink = "".join(map(text.spell, map(ord, said))), ink
                text.letters, text.parts = [first], [each.raw for each in parts]
                yield text
            elif inked().isdisjoint(_squares(inks[0])):
                ink = around(inks)
                letter = Letter(UNKNOWN, ink, ink.left, ink.right, ink.bottom, ink.height, 0, 0)
                yield _Text([each.raw for each in parts], ink.height, 1, 0, 0, chr, letters=[letter])

    def _look(self, texts: list[_Text]) -> None:
        # Texts that overlap are drawn apart, or a label on a box would vouch for what is under it.
        layers: list[tuple[bytearray, list[_Text]]] = []
        for text in texts:
            left, top, right, bottom = self._within(around([each.ink for each in text.letters]))
            middle, edge = (top + bottom) // 2 * self._width, min(2, (right - left) // 2)
            free = (each for each in layers if 1 not in each[0][middle + left + edge : middle + right - edge])
            if not (layer := next(free, None)):
                layers.append(layer := (bytearray(self._width * self._height), []))
            taken, ones = layer[0], b"\1" * (right - left)
            for row in range(top * self._width, bottom * self._width, self._width):
                taken[row + left : row + right] = ones
            layer[1].append(text)
        letters = [(each, id(text)) for text in texts for each in text.letters]
        for _, some in layers:
            drawn, own = self._draw([part for text in some for part in text.parts]), set(map(id, some))
            for text in some:
                for letter in text.letters:
                    letter.hidden = not self._shows(drawn, letter.ink)
            for at in [at + step for at, (each, _) in enumerate(letters) if each.hidden for step in (-1, 1)]:
                if 0 <= at < len(letters) and letters[at][1] in own and not (letter := letters[at][0]).hidden:
                    # At a box's end, a letter's side may stick out.
                    letter.hidden = not self._shows(drawn, letter.ink.grown(-(letter.ink.width // 4), 0))

    def _words(self, letters: list[Letter]) -> Iterator[Word]:
        """Runs of letters that are alike in line, size and mark."""
        runs: list[list[Letter]] = []
        for letter in letters:
            if runs and follows(runs[-1], letter):
                runs[-1].append(letter)
            else:
                runs.append([letter])
        self.turned = any(
            a[0].turn and a[0].turn == b[0].turn and abs(a[0].base - b[0].base) < 2 for a, b in pairwise(runs)
        )
        """Whether a turned line is in pieces, as in a table."""
        for number, run in enumerate(runs, 1):
            word = self._word(run, "")
            place = Box(
                int(word.left),
                int(word.base - 1.05 * word.size),
                int(word.right) + 3,
                int(word.base + _BAND[1] * word.size),
            )
            inked = not self.ink.blank and (word.alone or self.ink.is_near(place))
            if run[0].hidden or not (inked or any(each.look != word.look for each in run)):
                yield word
                continue
            top, bottom = int(word.base - 0.65 * word.size), int(word.base - _BAND[0] * word.size) + 2
            near = inked and (word.alone or self.ink.is_near(place._replace(top=top, bottom=bottom)))
            bars = (
                [bar for bar in self.ink.lines if place.top < bar.bottom and bar.top < place.bottom]
                if inked and not word.alone
                else []
            )
            roofs = [bar.grown(0, place.height) for bar in bars if bar.bottom <= word.ink.top + 1]
            lines = [bar.grown(0, place.height) for bar in bars if bar.top > word.base - 2]
            kinds = []
            # A word or a number is marked whole, and so is a turned line. A bar may be over only some of it.
            for part in (list(part) for _, part in groupby(run, lambda each: each.turn or kind(each.text))):
                hit = near and any(map(self._is_crossed, part))
                under = any(bar.holds(each.ink) for bar in lines for each in part)
                look = part[0].look.union([UNDERLINED] * under)
                for each in part:
                    each.look = look
                    kinds.append((hit, not hit and any(bar.holds(each.ink) for bar in roofs), look))
            for (hit, _, _), some in groupby(zip(kinds, run, strict=True), itemgetter(0)):
                yield replace(self._word([each for _, each in some], CROSSED * hit), run=number)

    def _is_crossed(self, letter: Letter) -> bool:
        cos, sin = math.cos(math.radians(letter.turn)), math.sin(math.radians(letter.turn))
        level, size = abs(cos) > abs(sin), letter.size
        tall = min(letter.ink.height if level else letter.ink.width, 0.7 * size)
        heights = letter.base - _BAND[0] * size, letter.base - max(_BAND[1] * size, tall - 0.1 * size)
        corners = list(product((letter.along + 1.5, max(letter.end - 1.5, letter.along + 1.5)), heights))
        xs, ys = (
            [round(x * cos - y * sin) for x, y in corners],
            [round(x * sin + y * cos) for x, y in corners],
        )
        return self.ink.crosses(Box(min(xs), min(ys), max(xs) + 1, max(ys) + 1), level)

    def _word(self, letters: list[Letter], mark: str) -> Word:
        first, ink = letters[0], self._within(around([each.ink for each in letters]))
        text = HIDDEN if first.hidden else "".join([each.text for each in letters]).strip()
        if first.turn or not ink.width * ink.height:
            base = (ink.top + ink.bottom) / 2 + first.size / 3
            return Word(text, ink, ink.left, ink.right, base, first.size, mark, alone=bool(first.turn))
        left, right = min([each.along for each in letters]), max([each.end for each in letters])
        left, right = max(left, 0), min(right, self._width)
        look = frozenset() if first.hidden else first.look
        tall = ink.height > 1.4 * first.size or ink.top + ink.bottom > 2 * first.base + first.size / 2
        if text in ("√", "∑", "∏", "∫") or (tall and len(text) < 3 and not text.isalnum()):
            # A formula's tall signs hang from their baselines.
            base = (ink.top + ink.bottom) / 2 + first.size / 4
            return Word(text, ink, left, right, base, first.size, mark, loose=True, look=look)
        spaced, parted = first.gap == TYPED, bool(first.gap)
        return Word(text, ink, left, right, first.base, first.size, mark, spaced, parted, look=look)

    def _within(self, box: Box) -> Box:
        left, top, right, bottom = box
        if left >= 0 and top >= 0 and right <= self._width and bottom <= self._height:
            return box
        return Box(*(min(max(each, 0), most) for each, most in zip(box, 2 * self.whole[2:], strict=True)))

    def _draw(self, texts: list[object]) -> bytearray:
        drawn = _room(4 * self._width * self._height, bool(texts))
        maker = partial(pypdfium2.PdfBitmap.new_native, buffer=(c_ubyte * len(drawn)).from_buffer(drawn))
        _switch(texts, True)
        self._page.render(self._scale, prefer_bgrx=True, bitmap_maker=maker)
        _switch(texts, False)
        return drawn

    def _shows(self, drawn: bytearray, box: Box) -> bool:
        """In both halves, since a tail may stick out of a box. A small letter is drawn paler than it is."""
        left, top, right, bottom = inside = self._within(box)
        if inside is not box and not self.whole.grown(-1, -1).holds(box):
            return False
        least, middle = min(CONTRAST, (right - left) * (bottom - top) // 3), (top + bottom - 1) // 2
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


@lru_cache(2)
def _room(size: int, with_text: bool) -> bytearray:
    """Each page draws into the last one's, since fresh memory costs more than the drawing."""
    return bytearray(size)


def _squares(box: Box) -> Iterator[tuple[int, int]]:
    """Of four pixels' width, those where the box's first letter has its top left corner."""
    return product(range(box.left // 4 - 1, box.left // 4 + 2), range(box.top // 4 - 1, box.bottom // 4 + 1))


def _upright(page: pypdfium2.PdfPage) -> pypdfium2.PdfTextPage:
    """Turns the page so that most of its letters are upright, and gives them."""
    letters, shown = page.get_textpage(), page.get_rotation()
    sample = range(0, letters.count_chars(), _TURN_STRIDE)
    written = (at for at in sample if not raw.FPDFText_IsGenerated(letters.raw, at))
    turns = Counter(_turn(letters.raw, at) for at in written)
    if (most := max(turns, key=turns.__getitem__, default=shown)) == shown:
        return letters
    page.set_rotation(most)
    return page.get_textpage()


def _turn(letters: object, at: int) -> int:
    """The page's rotation that brings a letter most nearly upright. A negative size turns it over."""
    quarters: int = round(raw.FPDFText_GetCharAngle(letters, at) * -2 / math.pi)
    return 90 * (quarters + (2 if raw.FPDFText_GetFontSize(letters, at) < 0 else 0)) % 360


def _switch(parts: list[object], on: bool) -> None:
    for each in parts:
        raw.FPDFPageObj_SetIsActive(each, on)

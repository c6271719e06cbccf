"""What a PDF's letters are. A file's own map often gives the key that was pressed, and not what is shown."""

import ctypes
import re
import sys
import unicodedata
from collections.abc import Callable
from functools import cache, partial

from pypdfium2 import raw

from hearthnet.gateway.api.pdf_lines import BOLD, ITALIC

UNKNOWN = "\ufffd"

# Fonts that have no Latin letters, whatever a file says. A subset's name begins with a tag.
_SYMBOL = re.compile(r"(\w{6}\+)?(standard ?sym|symbol(ps|mt|medium|neu)*($|[-, ]))", re.I)
_PICTURES = re.compile(r"(wing|web) ?dings|dingbats|d050000|marlett|mt.?extra|monotype.?sorts", re.I)
# As fonts are commonly named, and as TeX's are.
_STRESSED = {
    BOLD: re.compile(r"bold|black|heavy|demi|-medi(?!um)|\b(cm|sf|ec)(ss)?b[x\d]", re.I),
    ITALIC: re.compile(r"ital|obli|(-|bold)it$|\b(cm|sf|ec)(bx)?(ti|sl)\d", re.I),
}
_DESCRIBED = re.compile(rb"/Subtype ?/Type3\s[^<>]{0,999}?/FontDescriptor (\d{1,9}) 0 R")
_NAMED = re.compile(rb"\n(\d{1,9}) 0 obj\s*<</Type ?/FontDescriptor\s[^<>]{0,999}?/FontName ?/([^\s/>]+)")
# Symbol's fixed encoding, from the space on. Its pieces of brackets are left unknown.
_IN_SYMBOL = (
    " !∀#∃%&∋()∗+,−./0123456789:;<=>?≅ΑΒΧΔΕΦΓΗΙϑΚΛΜΝΟΠΘΡΣΤΥςΩΞΨΖ[∴]⊥_‾αβχδεφγηιϕκλμνοπθρστυϖωξψζ{|}∼"  # noqa: RUF001
    + UNKNOWN * 33
    + "€ϒ′≤⁄∞ƒ♣♦♥♠↔←↑→↓°±″≥×∝∂•÷≠≡≈…⏐⎯↵ℵℑℜ℘⊗⊕∅∩∪⊃⊇⊄⊂⊆∈∉∠∇®©™∏√⋅¬∧∨⇔⇐⇑⇒⇓◊⟨®©™∑"  # noqa: RUF001
).ljust(224, UNKNOWN)
# The most letters that are drawn as one, in a European script and in others.
_LIGATURE, _SYLLABLE = 3, 12
# Symbol has these of Latin-1 too. The first are nearly always meant, and the others are as often its arrows.
_MEANT, _DOUBTFUL = "µ×÷", "¬®©"  # noqa: RUF001


class Fonts:
    def __init__(self, data: bytes) -> None:
        """PDFium has no names for Type 3 fonts, as which Chromium saves many. So the file is asked."""
        described = {int(each) for each in _DESCRIBED.findall(data)}
        named = _NAMED.findall(data) if described else ()
        self._nameless = {name.decode("latin-1") for number, name in named if int(number) in described}

    def speller(self, text: object) -> Callable[[int], str]:
        """From a code to the letter that this text's font shows for it."""
        return _speller(*[name] if (name := _name(text)) else self._nameless)


def stresses(text: object) -> list[str]:
    """Those of its font. A program that lacks a bold font may draw the letters' outlines too."""
    outlined = raw.FPDFTextObj_GetTextRenderMode(text) == raw.FPDF_TEXTRENDERMODE_FILL_STROKE
    return _stresses(_name(text)) + [BOLD] * outlined


def _name(text: object) -> str:
    font, name = raw.FPDFTextObj_GetFont(text), ctypes.create_string_buffer(256)
    raw.FPDFFont_GetBaseFontName(font, name, len(name))
    return name.value.decode("latin-1")


@cache
def _stresses(name: str) -> list[str]:
    return [stress for stress, sign in _STRESSED.items() if sign.search(name.rpartition("+")[2])]


@cache
def _speller(*names: str) -> Callable[[int], str]:
    """The font has one of these names."""
    symbols = [bool(_SYMBOL.match(each)) for each in names]
    doubtful = any(map(_PICTURES.search, names)) or any(symbols) > all(symbols)
    return cache(partial(_spell, any(symbols), doubtful))


def _spell(symbol: bool, doubtful: bool, code: int) -> str:
    if not 32 <= code <= sys.maxunicode or (doubtful and code < 0x100):
        return UNKNOWN
    if symbol and (code < 0x100 or 0xF020 <= code < 0xF100) and chr(code) not in _MEANT:
        return UNKNOWN if chr(code) in _DOUBTFUL else _IN_SYMBOL[code % 0x100 - 32]
    return UNKNOWN if unicodedata.category(chr(code)) in ("Co", "Cc") else chr(code)


def cluster(text: object) -> tuple[int, str] | None:
    """The group of texts that this one belongs to and what they spell together, if the file says so.

    In Indic scripts and Thai, a syllable's shapes don't follow its letters one by one. A longer spelling is
    taken from the text, so that its shapes are read: it could say more than the page shows.
    """
    for at in range(raw.FPDFPageObj_CountMarks(text)):
        mark, size = raw.FPDFPageObj_GetMark(text, at), ctypes.c_ulong()
        if raw.FPDFPageObjMark_GetParamBlobValue(mark, b"ActualText", None, 0, size):
            spelt = (ctypes.c_ubyte * size.value)()
            raw.FPDFPageObjMark_GetParamBlobValue(mark, b"ActualText", spelt, size, size)
            coding = {b"\xfe\xff": "utf-16", b"\xff\xfe": "utf-16", b"\xef\xbb": "utf-8-sig"}
            said = bytes(spelt).decode(coding.get(bytes(spelt[:2]), "latin-1"), "replace")
            if said and len(said) <= (_LIGATURE if min(said) < "\u0300" else _SYLLABLE):
                return ctypes.addressof(mark.contents), said
            raw.FPDFPageObjMark_RemoveParam(text, mark, b"ActualText")
    return None

"""A program that turns the PDF on its input into JSON: its `text`, or the `fault` that prevents that.

PDFium is C++ that reads strangers' files, and one page can take it any time and memory. So it never runs
inside a gateway. What a reader would see and the text lacks is either marked in its place, or refused.
What a reader would not see is left out, and marked.
"""

import ctypes
import io
import json
import os
import sys
import unicodedata
import zlib
from base64 import a85decode
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import cache, partial

import pypdfium2
import regex
from pypdfium2 import raw

from hearthnet.gateway.api.pdf_lines import CROSSED, HIDDEN, UNKNOWN, page_text
from hearthnet.gateway.api.pdf_sight import Sight

MAX_PAGES = 500
MEMORY_BYTES = 1 << 30

# A page with fewer characters than this, and pictures of so many pixels, is a scan, perhaps stamped.
_FEW_CHARACTERS, _SCAN_PIXELS = 200, 500_000
# A page with no text and more shapes than this is not blank. Its letters may have been drawn as outlines.
_FEW_SHAPES = 8
# The share of a page's characters that may be unknown. Fonts often don't name bullets and signs.
_UNKNOWN_SHARE = 0.2
# A stream that is said to be compressed, perhaps under ASCII85 as ReportLab writes them.
_PACKED = regex.compile(
    rb"/Filter\s*\[?\s*(/ASCII85Decode\s*)?/FlateDecode(?:(?!endobj).)*?>>\s*stream\s+(.*?)endstream", regex.S
)
# All that a file is made of: brackets, streams, comments, strings, names and words.
_SYNTAX = regex.compile(
    rb"(?:[\0\s\[\]<>]+|stream\s.*?endstream|%[^\r\n]*|(\((?:[^()\\]++|\\.|(?1))*+\))"
    rb"|/[^\0- ()<>\[\]/%]*|[\w.+-]+)*+",
    regex.S,
)
_USE_OCR = (
    "Leave that page out, or have OCR save it as plain text, and send that. "
    "Text that OCR has laid invisibly on a page is not read, since it may say more than the page shows."
)
_FORM_SETTINGS = raw.FPDF_FORMFILLINFO(version=2)
# A tick may be any shape or none. So this letter is drawn in its place, and must be seen.
_TICK = "X"
_MARKINGS = {
    raw.FPDF_ANNOT_STRIKEOUT: "Struck out",
    raw.FPDF_ANNOT_HIGHLIGHT: "Highlighted",
    raw.FPDF_ANNOT_UNDERLINE: "Underlined",
    raw.FPDF_ANNOT_SQUIGGLY: "Underlined",
}


class _Refused(Exception):
    pass


def _pages(data: bytes) -> Iterator[str]:
    # PDFium would read what is left of it.
    if b"%%EOF" not in data[-1024:] or not _SYNTAX.fullmatch(data, endpos=data.rindex(b"%%EOF")):
        raise _Refused("it is cut off or damaged.")
    document = pypdfium2.PdfDocument(data)
    if encrypted := raw.FPDF_GetSecurityHandlerRevision(document) != -1:
        document.save(opened := io.BytesIO(), flags=raw.FPDF_REMOVE_SECURITY)
        data = opened.getvalue()
    _check_streams(data, encrypted)
    if document.get_formtype() == raw.FORMTYPE_XFA_FULL:
        raise _Refused("it is an XFA form. Print it to a new PDF first.")
    # Not `init_forms`, which skips a file whose list of fields was lost, as it often is in merging.
    form = raw.FPDFDOC_InitFormFillEnvironment(document, _FORM_SETTINGS)
    if len(document) > MAX_PAGES:
        raise _Refused(f"it has {len(document)} pages, and at most {MAX_PAGES} are read.")
    found = False
    for number, page in enumerate(document, 1):
        raw.FORM_OnAfterLoadPage(page, form)
        text = _text(page, number, form)
        found |= bool(text.replace(HIDDEN, "").strip())
        yield f"[Page {number}]\n{text}".strip()
        raw.FORM_OnBeforeClosePage(page, form)
        page.close()
    if not found:
        raise _Refused("it has no text that can be seen.")
    if document.count_attachments():
        yield "[Attached files are left out]"


def _check_streams(data: bytes, decrypted: bool) -> None:
    """PDFium ignores their checksums, and shows a damaged page as far as it can, or with other letters."""
    for found in _PACKED.finditer(data):
        if decrypted and b"/Type/XRef" in data[found.start() : found.start(2)]:
            continue  # The table of objects is never encrypted, so PDFium's copy of it is garbled.
        unpacker, rest = zlib.decompressobj(), found[2]
        with suppress(zlib.error, ValueError):
            rest = a85decode(rest.rstrip(), adobe=True) if found[1] else rest
            while unpacker.decompress(rest, 1 << 24) and not unpacker.eof:
                rest = unpacker.unconsumed_tail
        if found[2] and not unpacker.eof:
            raise _Refused("it is damaged.")


def _text(page: pypdfium2.PdfPage, number: int, form: object) -> str:
    sight = Sight(page)
    text = sight.text()
    # A font at fault may also draw nothing.
    whole = page_text(sight.letters.raw, sight.places) if sight.hidden else text
    length, seen = (len(" ".join(each.replace(HIDDEN, "").split())) for each in (whole, text))
    if whole.count(UNKNOWN) > _UNKNOWN_SHARE * length:
        raise _Refused(f"the fonts of page {number} don't say what their letters are. {_USE_OCR}")
    backwards = sum(unicodedata.bidirectional(each) in ("R", "AL") for each in whole)
    if backwards > _UNKNOWN_SHARE * length:  # PDFium reverses some such words, and the order of others.
        raise _Refused(f"page {number} is written from right to left, which is not read reliably.")
    drawn = [each for each in sight.parts if each.type in (raw.FPDF_PAGEOBJ_IMAGE, raw.FPDF_PAGEOBJ_PATH)]
    sizes = [each.get_px_size() for each in drawn if each.type == raw.FPDF_PAGEOBJ_IMAGE]
    scanned = seen < _FEW_CHARACTERS and sum(width * height for width, height in sizes) >= _SCAN_PIXELS
    if scanned or (not seen and (sizes or len(drawn) > _FEW_SHAPES)):
        raise _Refused(f"page {number} is a scan or a picture. {_USE_OCR}")
    marks = {
        "[Pictures are left out]": sizes,
        "[Right-to-left words may be out of order]": backwards,
        "[Turned words may be out of order]": sight.turned,
    }
    return "\n".join((text, *_notes(page, number, sight, form), *(mark for mark in marks if marks[mark])))


def _notes(page: pypdfium2.PdfPage, number: int, sight: Sight, form: object) -> Iterator[str]:
    """A form's entries and readers' comments, which are no part of a page's text."""
    filled = cache(partial(_filled, page, number, form))
    for note in _annotations(page):
        if (kind := raw.FPDFAnnot_GetSubtype(note)) == raw.FPDF_ANNOT_LINK:
            continue  # Its description is not shown, and is often its address.
        shown = not raw.FPDFAnnot_GetFlags(note) & (raw.FPDF_ANNOT_FLAG_HIDDEN | raw.FPDF_ANNOT_FLAG_NOVIEW)
        if shown and kind in _MARKINGS:
            yield f"[{_MARKINGS[kind]}: {' '.join(_marked(note, sight))}]"
        if kind == raw.FPDF_ANNOT_WIDGET:
            yield _entry(form, note, filled()) if shown else HIDDEN
        elif said := _string(partial(raw.FPDFAnnot_GetStringValue, note, b"Contents")):
            typed = kind == raw.FPDF_ANNOT_FREETEXT  # The others open in windows of their own.
            yield f"[Comment: {_as_seen([said], note, filled()) if typed else said}]" if shown else HIDDEN


def _annotations(page: pypdfium2.PdfPage) -> Iterator[object]:
    for at in range(raw.FPDFPage_GetAnnotCount(page)):
        yield (note := raw.FPDFPage_GetAnnot(page, at))
        raw.FPDFPage_CloseAnnot(note)


def _filled(page: pypdfium2.PdfPage, number: int, form: object) -> Sight:
    """The page with its entries and comments made part of it, so that they are judged as its letters are.

    That is done to a copy, since PDFium then loses the size and the fonts that a page inherits.
    """
    copy = pypdfium2.PdfDocument.new()
    copy.import_pages(page.pdf, [number - 1])
    for note, twin in zip(_annotations(page), _annotations(flattened := copy[0]), strict=False):
        if _is_tick_box(form, note):
            left, bottom, right, top = _place(note)
            tick = f"BT /Helv {min(right - left, top - bottom):f} Tf {left:f} {bottom:f} Td ({_TICK}) Tj ET\0"
            spelt = ctypes.cast(ctypes.c_char_p(tick.encode("utf-16-le")), raw.FPDF_WIDESTRING)
            raw.FPDFAnnot_SetAP(twin, raw.FPDF_ANNOT_APPEARANCEMODE_NORMAL, spelt)
    raw.FPDFPage_Flatten(flattened, raw.FLAT_NORMALDISPLAY)
    flattened.close()
    return Sight(copy[0])


def _marked(note: object, sight: Sight) -> Iterator[str]:
    for at in range(raw.FPDFAnnot_CountAttachmentPoints(note)):
        raw.FPDFAnnot_GetAttachmentPoints(note, at, box := raw.FS_QUADPOINTSF())
        xs, ys = (box.x1, box.x2, box.x3, box.x4), (box.y1, box.y2, box.y3, box.y4)
        yield sight.text_in(min(xs), min(ys), max(xs), max(ys), lines=False)


def _entry(form: object, note: object, filled: Sight) -> str:
    """In the words that a reader sees. A field's own name and value are often codes."""
    name, label, value = (
        _string(partial(getattr(raw, f"FPDFAnnot_GetFormField{part}"), form, note))
        for part in ("Name", "AlternateName", "Value")
    )
    chosen = [
        _string(partial(raw.FPDFAnnot_GetOptionLabel, form, note, at))
        for at in range(raw.FPDFAnnot_GetOptionCount(form, note))
        if raw.FPDFAnnot_IsOptionSelected(form, note, at)
    ]
    if not _is_tick_box(form, note):
        value = _as_seen(chosen or [value], note, filled)
    elif _TICK not in filled.text_in(*_place(note)):
        value = HIDDEN
    return f"[Field {label or name}: {value}]"


def _as_seen(values: list[str], note: object, filled: Sight) -> str:
    """The values if all their letters stand in their place, or else what does."""
    there = filled.text_in(*_place(note))
    letters = iter(there.replace(HIDDEN, "").replace(CROSSED, ""))
    if not all(each in letters for each in "".join("".join(values).split())):
        return there if HIDDEN in there else f"{there} {HIDDEN}".strip()
    return there if any(values) and CROSSED in there else ", ".join(values)


def _is_tick_box(form: object, note: object) -> bool:
    kinds = raw.FPDF_FORMFIELD_CHECKBOX, raw.FPDF_FORMFIELD_RADIOBUTTON
    return raw.FPDFAnnot_GetFormFieldType(form, note) in kinds


def _place(note: object) -> tuple[float, float, float, float]:
    raw.FPDFAnnot_GetRect(note, box := raw.FS_RECTF())
    (left, right), (bottom, top) = sorted((box.left, box.right)), sorted((box.bottom, box.top))
    return left, bottom, right, top


def _string(fill: Callable[[object, int], int]) -> str:
    buffer = ctypes.create_string_buffer(size := fill(None, 0))
    fill(ctypes.cast(buffer, ctypes.POINTER(raw.FPDF_WCHAR)), size)
    return buffer.raw[:-2].decode("utf-16-le", "replace")


def _main(seconds: int, most_bytes: int) -> dict[str, str]:
    if sys.platform != "win32":
        import resource

        os.nice(10)
        limits = {
            resource.RLIMIT_CORE: (0, 0),
            resource.RLIMIT_CPU: (
                seconds,
                seconds + 1,
            ),  # The first sends a signal that tells it from a kill.
            resource.RLIMIT_AS: (MEMORY_BYTES, MEMORY_BYTES),
        }
        for kind, limit in limits.items():
            with suppress(ValueError):  # It is lower already, or macOS sets none for memory.
                resource.setrlimit(kind, limit)
    pages = []
    try:
        for page in _pages(sys.stdin.buffer.read()):
            pages.append(page)
            if (most_bytes := most_bytes - len(page.encode())) < 0:
                raise _Refused(f"by page {len(pages)}, its text is longer than a prompt may be.")
    except _Refused as error:
        return {"fault": str(error)}
    except pypdfium2.PdfiumError as error:
        locked = error.err_code in (raw.FPDF_ERR_PASSWORD, raw.FPDF_ERR_SECURITY)
        return {"fault": "it is encrypted. Send a copy without a password." if locked else "it is damaged."}
    except Exception:  # Memory ran out, or a page has numbers that none should.
        os.abort()
    return {"text": "\n\n".join(pages)}


if __name__ == "__main__":
    print(json.dumps(_main(*map(int, sys.argv[1:]))))

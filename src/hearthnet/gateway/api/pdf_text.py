"""A program that turns the PDF on its input into JSON: its `text`, or the `fault` that prevents that.

PDFium is C++ that reads strangers' files, and one page can take it any time and memory. So it never runs
inside a gateway. What a reader would see and the text lacks is either marked in its place, or refused.
What a reader would not see is left out, and marked.
"""

import ctypes
import json
import os
import sys
import unicodedata
import zlib
from base64 import a85decode
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial

import pypdfium2
import regex
from pypdfium2 import raw

from hearthnet.gateway.api.pdf_lines import HIDDEN, UNKNOWN, page_text
from hearthnet.gateway.api.pdf_sight import Sight

MAX_PAGES = 500
MEMORY_BYTES = 1 << 30

# A page with fewer characters than this, and pictures of so many pixels, is a scan, perhaps stamped.
_FEW_CHARACTERS, _SCAN_PIXELS = 200, 500_000
# A page with no text and more shapes than this is not blank. Its letters may have been drawn as outlines.
_FEW_SHAPES = 8
# PDFium follows drawings within drawings less deep than this.
_DEEPEST = 100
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
_FORM_SETTINGS = raw.FPDF_FORMFILLINFO(version=2)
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
    if raw.FPDF_GetSecurityHandlerRevision(document) == -1:  # Or else its streams are encrypted.
        _check_streams(data)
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


def _check_streams(data: bytes) -> None:
    """PDFium ignores their checksums, and shows a damaged page as far as it can, or with other letters."""
    for found in _PACKED.finditer(data):
        unpacker, rest = zlib.decompressobj(), found[2]
        with suppress(zlib.error, ValueError):
            rest = a85decode(rest.rstrip(), adobe=True) if found[1] else rest
            while unpacker.decompress(rest, 1 << 24) and not unpacker.eof:
                rest = unpacker.unconsumed_tail
        if found[2] and not unpacker.eof:
            raise _Refused("it is damaged.")


def _text(page: pypdfium2.PdfPage, number: int, form: object) -> str:
    letters = page.get_textpage()
    parts = list(page.get_objects(max_depth=_DEEPEST))
    texts = [each.raw for each in parts if each.type == raw.FPDF_PAGEOBJ_TEXT]
    hidden = Sight(page, texts).unseen(letters.raw) if texts else set()
    text = page_text(letters.raw, hidden)
    whole = page_text(letters.raw, set()) if hidden else text  # A font at fault may also draw nothing.
    length, seen = (len(" ".join(each.replace(HIDDEN, "").split())) for each in (whole, text))
    if whole.count(UNKNOWN) > _UNKNOWN_SHARE * length:
        raise _Refused(f"the fonts of page {number} don't say what their letters are. Run OCR on it first.")
    backwards = sum(unicodedata.bidirectional(each) in ("R", "AL") for each in whole)
    if backwards > _UNKNOWN_SHARE * length:  # PDFium reverses some such words, and the order of others.
        raise _Refused(f"page {number} is written from right to left, which is not read reliably.")
    drawn = [each for each in parts if each.type in (raw.FPDF_PAGEOBJ_IMAGE, raw.FPDF_PAGEOBJ_PATH)]
    sizes = [each.get_px_size() for each in drawn if each.type == raw.FPDF_PAGEOBJ_IMAGE]
    scanned = seen < _FEW_CHARACTERS and sum(width * height for width, height in sizes) >= _SCAN_PIXELS
    if scanned or (not seen and (sizes or len(drawn) > _FEW_SHAPES)):
        raise _Refused(f"page {number} is a scan or a picture. Run OCR on it, or leave that page out.")
    marks = {"[Pictures are left out]": sizes, "[Right-to-left words may be out of order]": backwards}
    return "\n".join((text, *_notes(page, letters, hidden, form), *(mark for mark in marks if marks[mark])))


def _notes(
    page: pypdfium2.PdfPage, letters: pypdfium2.PdfTextPage, hidden: set[int], form: object
) -> Iterator[str]:
    """A form's entries and readers' comments, which are no part of a page's text."""
    for at in range(raw.FPDFPage_GetAnnotCount(page)):
        note = raw.FPDFPage_GetAnnot(page, at)
        kind = raw.FPDFAnnot_GetSubtype(note)
        shown = not raw.FPDFAnnot_GetFlags(note) & (raw.FPDF_ANNOT_FLAG_HIDDEN | raw.FPDF_ANNOT_FLAG_NOVIEW)
        if shown and kind in _MARKINGS:
            yield f"[{_MARKINGS[kind]}: {' '.join(_marked(note, letters, hidden))}]"
        if kind == raw.FPDF_ANNOT_WIDGET:
            yield _entry(form, note) if shown else HIDDEN
        elif said := _string(partial(raw.FPDFAnnot_GetStringValue, note, b"Contents")):
            yield f"[Comment: {said}]" if shown else HIDDEN
        raw.FPDFPage_CloseAnnot(note)


def _marked(note: object, letters: pypdfium2.PdfTextPage, hidden: set[int]) -> Iterator[str]:
    """By the middle of each marked line, since a whole one touches its neighbours."""
    for at in range(raw.FPDFAnnot_CountAttachmentPoints(note)):
        raw.FPDFAnnot_GetAttachmentPoints(note, at, box := raw.FS_QUADPOINTSF())
        xs, ys = (box.x1, box.x2, box.x3, box.x4), (box.y1, box.y2, box.y3, box.y4)
        edge = (max(ys) - min(ys)) / 5
        left, bottom, right, top = min(xs), min(ys) + edge, max(xs), max(ys) - edge
        boxes = map(letters.get_charbox, hidden)
        covered = any(x0 <= right and left <= x1 and y0 <= top and bottom <= y1 for x0, y0, x1, y1 in boxes)
        yield HIDDEN if covered else letters.get_text_bounded(left, bottom, right, top).strip()


def _entry(form: object, note: object) -> str:
    """In the words that a reader sees. A field's own name and value are often codes."""
    name, label, value = (
        _string(partial(getattr(raw, f"FPDFAnnot_GetFormField{part}"), form, note))
        for part in ("Name", "AlternateName", "Value")
    )
    chosen = ", ".join(
        _string(partial(raw.FPDFAnnot_GetOptionLabel, form, note, at))
        for at in range(raw.FPDFAnnot_GetOptionCount(form, note))
        if raw.FPDFAnnot_IsOptionSelected(form, note, at)
    )
    return f"[Field {label or name}: {chosen or value}]"


def _string(fill: Callable[[object, int], int]) -> str:
    buffer = ctypes.create_string_buffer(size := fill(None, 0))
    fill(ctypes.cast(buffer, ctypes.POINTER(raw.FPDF_WCHAR)), size)
    return buffer.raw[:-2].decode("utf-16-le", "replace")


def _main(seconds: int, most_bytes: int) -> dict[str, str]:
    if sys.platform != "win32":
        import resource

        os.nice(10)
        limits = {resource.RLIMIT_CORE: 0, resource.RLIMIT_CPU: seconds, resource.RLIMIT_AS: MEMORY_BYTES}
        for kind, limit in limits.items():
            with suppress(ValueError):  # It is lower already, or macOS sets none for memory.
                resource.setrlimit(kind, (limit, limit))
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
    return {"text": "\n\n".join(pages)}


if __name__ == "__main__":
    print(json.dumps(_main(*map(int, sys.argv[1:]))))

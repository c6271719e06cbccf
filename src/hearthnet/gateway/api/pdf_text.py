"""A program that turns the PDF on its input into JSON: its `text`, or the `fault` that prevents that.

PDFium is C++ that reads strangers' files, and one page can take it any time and memory. So it never runs
inside a gateway. What a reader would see and the text lacks is either marked in its place, or refused.
"""

import ctypes
import json
import os
import re
import sys
import unicodedata
import zlib
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial

import pypdfium2
from pypdfium2 import raw

MAX_PAGES = 500
MEMORY_BYTES = 1 << 30

# A page with fewer characters than this, and pictures of so many pixels, is a scan, perhaps stamped.
_FEW_CHARACTERS, _SCAN_PIXELS = 200, 500_000
# A page with no text and more shapes than this is not blank. Its letters may have been drawn as outlines.
_FEW_SHAPES = 8
# The share of a page's characters that may be unknown. Fonts often don't name bullets and signs.
_UNKNOWN_SHARE = 0.2
_UNKNOWN = "\ufffd"
# A stream that begins with zlib's header.
_PACKED = re.compile(rb">>\s*stream\r?\n(x[\x01\x5e\x9c\xda].*?)endstream", re.DOTALL)


class _Refused(Exception):
    pass


def _pages(data: bytes) -> Iterator[str]:
    if b"%%EOF" not in data[-1024:]:  # PDFium would read what is left of it.
        raise _Refused("it is cut off or damaged.")
    document = pypdfium2.PdfDocument(data)
    if raw.FPDF_GetSecurityHandlerRevision(document) == -1:  # Or else its streams are encrypted.
        _check_streams(data)
    if document.get_formtype() == raw.FORMTYPE_XFA_FULL:
        raise _Refused("it is an XFA form. Print it to a new PDF first.")
    document.init_forms()
    if len(document) > MAX_PAGES:
        raise _Refused(f"it has {len(document)} pages, and at most {MAX_PAGES} are read.")
    found = False
    for number, page in enumerate(document, 1):
        text = _text(page, number)
        found |= bool(text)
        yield f"[Page {number}]\n{text}".strip()
        page.close()
    if not found:
        raise _Refused("it has no text.")
    if document.count_attachments():
        yield "[Attached files are left out]"


def _check_streams(data: bytes) -> None:
    """PDFium ignores their checksums, and shows a damaged page as far as it can, or with other letters."""
    for found in _PACKED.finditer(data):
        unpacker, rest = zlib.decompressobj(), found[1]
        with suppress(zlib.error):
            while unpacker.decompress(rest, 1 << 24) and not unpacker.eof:
                rest = unpacker.unconsumed_tail
        if not unpacker.eof:
            raise _Refused("it is damaged.")


def _text(page: pypdfium2.PdfPage, number: int) -> str:
    letters = page.get_textpage()
    spelt = "".join(_character(letters.raw, at) for at in range(letters.count_chars()))
    text = spelt.encode("utf-16", "surrogatepass").decode("utf-16", "replace").replace("\r\n", "\n").strip()
    if text.count(_UNKNOWN) > _UNKNOWN_SHARE * len(text):
        raise _Refused(f"the fonts of page {number} don't say what their letters are. Run OCR on it first.")
    backwards = sum(unicodedata.bidirectional(each) in ("R", "AL") for each in text)
    if backwards > _UNKNOWN_SHARE * len(text):  # PDFium reverses some such words, and the order of others.
        raise _Refused(f"page {number} is written from right to left, which is not read reliably.")
    drawn = list(page.get_objects([raw.FPDF_PAGEOBJ_IMAGE, raw.FPDF_PAGEOBJ_PATH]))
    sizes = [each.get_px_size() for each in drawn if each.type == raw.FPDF_PAGEOBJ_IMAGE]
    scanned = len(text) < _FEW_CHARACTERS and sum(width * height for width, height in sizes) >= _SCAN_PIXELS
    if scanned or (not text and (sizes or len(drawn) > _FEW_SHAPES)):
        raise _Refused(f"page {number} is a scan or a picture. Run OCR on it, or leave that page out.")
    marks = {"[Pictures are left out]": sizes, "[Right-to-left words may be out of order]": backwards}
    return "\n".join((text, *_notes(page), *(mark for mark in marks if marks[mark])))


def _character(letters: object, at: int) -> str:
    if raw.FPDFText_HasUnicodeMapError(letters, at):
        return _UNKNOWN
    code = raw.FPDFText_GetUnicode(letters, at)
    if code == 2 and raw.FPDFText_IsHyphen(letters, at):  # It stands for the line's end too.
        return "-\n"
    return chr(code) if 32 <= code <= sys.maxunicode or code in (9, 10, 13) else _UNKNOWN


def _notes(page: pypdfium2.PdfPage) -> Iterator[str]:
    """A form's entries and readers' comments, which are no part of a page's text."""
    for at in range(raw.FPDFPage_GetAnnotCount(page)):
        note = raw.FPDFPage_GetAnnot(page, at)
        kind = raw.FPDFAnnot_GetSubtype(note)
        if kind == raw.FPDF_ANNOT_WIDGET and page.formenv:
            name = _string(partial(raw.FPDFAnnot_GetFormFieldName, page.formenv, note))
            yield f"[Field {name}: {_string(partial(raw.FPDFAnnot_GetFormFieldValue, page.formenv, note))}]"
        elif said := _string(partial(raw.FPDFAnnot_GetStringValue, note, b"Contents")):
            yield f"[Comment: {said}]"
        raw.FPDFPage_CloseAnnot(note)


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

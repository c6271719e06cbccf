"""A program that turns the PDF on its input into JSON: its `text`, or the `fault` that prevents that.

PDFium is C++ that reads strangers' files, and one page can take it any time and memory. So it never runs
inside a gateway. What a reader would see and the text lacks is either marked in its place, or refused.
What a reader would not see is left out, and marked.
"""

import io
import json
import os
import sys
import zlib
from base64 import a85decode
from collections.abc import Iterator
from contextlib import closing, suppress
from math import prod

import pypdfium2
import regex
from pypdfium2 import raw

from hearthnet.gateway.api.pdf_fonts import UNKNOWN, Fonts
from hearthnet.gateway.api.pdf_lines import DRAWING, HIDDEN, is_backwards, page_text
from hearthnet.gateway.api.pdf_looks import mark_looks
from hearthnet.gateway.api.pdf_marks import Marks
from hearthnet.gateway.api.pdf_notes import Notes
from hearthnet.gateway.api.pdf_sandbox import confine
from hearthnet.gateway.api.pdf_sight import Sight

MAX_PAGES = 500
MEMORY_BYTES = 1 << 30

# A scan has at least so many pixels. A stamp on it has no more characters, and keeps to this share of a side.
_SCAN_PIXELS, _FEW_CHARACTERS, _MARGIN = 500_000, 200, 0.15
# A page with no text and more shapes than this is not blank. Its letters may have been drawn as outlines.
_FEW_SHAPES = 8
# The share of a page's characters that may be unknown. Fonts often don't name bullets and signs.
_UNKNOWN_SHARE = 0.2
# A stream that is said to be compressed, perhaps under ASCII85 as ReportLab writes them.
_PACKED = regex.compile(
    rb"/Filter\s*\[?\s*(/ASCII85Decode\s*)?/FlateDecode(?:(?!endobj).)*?>>\s*stream\s+(.*?)endstream", regex.S
)
# All that a file is made of. Programs are lax about bytes over 127, but noise has more than a name does.
_UTF_8 = rb"(?:[\xc2-\xdf]|[\xe0-\xef][\x80-\xbf])[\x80-\xbf]"
_NAME = rb"(?:[^\0- ()<>\[\]/%#\x7f-\xff]++|#[0-9a-fA-F]{2}|" + _UTF_8 + b")*+"
_STRING = rb"\((?:[^()\\]++|\\.|(\((?:[^()\\]++|\\.|(?1))*+\)))*+\)"
_COMMENT = rb"%(?:[\0\t -~]|" + _UTF_8 + rb")*+(?:[\x80-\xff][\t -~]*+){0,3}(?![^\r\n])"
_PARTS = (
    rb"[\0\s\[\]<>]+|stream\s.*?endstream|[\w.+-]+",
    _STRING,
    rb"/(?:BaseFont|FontName|Name|Separation)\s*/[^\0- ()<>\[\]/%]*",
    rb"/" + _NAME + rb"(?:[\x80-\xff]" + _NAME + b"){0,3}",
    rb"%PDF-[^\r\n]*(?:\s+%[^\r\n]*)*|(?<=[\r\n])%[^\r\n]{0,8}(?=[\r\n])",
    _COMMENT,
)
_SYNTAX = regex.compile(b"(?:%s)*+" % b"|".join(_PARTS), regex.S)
# A page's or a form's stream that is not compressed, and so has no checksum.
_PLAIN = regex.compile(
    rb"obj\s*<<(?:\s*/Length[\d\sR]+|(?=[^>]{0,999}/Form\b)(?:(?!/Filter|endobj).){1,9999}?)>>"
    rb"\s*stream\s(.*?)endstream",
    regex.S,
)
# If it sets a font and holds no picture, it has only operators, and those are plain text around strings.
_SETS_FONT, _PICTURE = regex.compile(rb"[\d.]\s+Tf\s"), regex.compile(rb"\sID\s")
_OPERATORS = regex.compile(rb"(?:[\0\s!-$&'*-~]++|%s|%s|%s)*+" % (_STRING, _COMMENT, _UTF_8), regex.S)
_USE_OCR = (
    "Leave that page out, or have OCR save it as plain text, and send that. "
    "Text that OCR has laid invisibly on a page is not read, since it may say more than the page shows."
)
_PICTURES = "[Pictures are left out]"
_FORM_SETTINGS = raw.FPDF_FORMFILLINFO(version=2)


class _Refused(Exception):
    pass


def _pages(data: bytes) -> Iterator[str]:
    # PDFium would read what is left of it, which may be an earlier version.
    end = data.rfind(b"%%EOF", -1024)
    if end < 0 or regex.search(rb"\d obj|xref", data, pos=end) or not _SYNTAX.fullmatch(data, endpos=end):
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
    found, fonts = False, Fonts(data)
    for number, page in enumerate(document, 1):
        raw.FORM_OnAfterLoadPage(page, form)
        with closing(Notes(page, number, form)) as notes:
            text = _text(Sight(page, fonts), notes, number)
        found |= bool(text.replace(HIDDEN, "").replace(DRAWING, "").replace(_PICTURES, "").strip())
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
        # If its end was overwritten, it has swallowed the next object.
        if found[2] and (not unpacker.eof or regex.search(rb"stream|endobj", unpacker.unused_data)):
            raise _Refused("it is damaged.")
    for drawn in _PLAIN.findall(data):
        if _SETS_FONT.search(drawn) and not (_PICTURE.search(drawn) or _OPERATORS.fullmatch(drawn)):
            raise _Refused("it is damaged.")


def _text(sight: Sight, notes: Notes, number: int) -> str:
    if sight.spelt.count(UNKNOWN) > _UNKNOWN_SHARE * len(sight.spelt):
        raise _Refused(f"the fonts of page {number} don't say what their letters are. {_USE_OCR}")
    backwards = sum(map(is_backwards, sight.spelt))
    if backwards > _UNKNOWN_SHARE * len(
        sight.spelt
    ):  # PDFium reverses some such words, and the order of others.
        raise _Refused(f"page {number} is written from right to left, which is not read reliably.")
    pictures = [each for each in sight.parts if each.type == raw.FPDF_PAGEOBJ_IMAGE]
    if _is_scan(sight, pictures):
        raise _Refused(f"page {number} is a scan or a picture. {_USE_OCR}")
    marks = {
        _PICTURES: pictures,
        "[Right-to-left words may be out of order]": backwards,
        "[Turned words may be out of order]": sight.turned,
    }
    words = notes.entries(sight, Marks(sight.words, sight.ink, sight.whole).words())
    text = page_text(words, sight.ink.divides, lambda rows: mark_looks(rows, sight.ink))
    return "\n".join((text, *notes.comments(sight), *(mark for mark in marks if marks[mark])))


def _is_scan(sight: Sight, pictures: list[pypdfium2.PdfObject]) -> bool:
    """Whether it has only shapes, or pictures cover most of it and any words keep to its margin."""
    seen, page = [each for each in sight.words if each.text != HIDDEN], sight.whole
    if not seen and sum(each.type == raw.FPDF_PAGEOBJ_PATH for each in sight.parts) > _FEW_SHAPES:
        return True
    middle = page.grown(-int(_MARGIN * page.width), -int(_MARGIN * page.height))
    if any(middle.holds(each.ink) for each in seen) or sum(len(each.text) for each in seen) > _FEW_CHARACTERS:
        return False
    covered = sum(prod(max(side, 0) for side in page.shares(sight.bounds(each))) for each in pictures)
    sharp = sum(prod(each.get_px_size()) for each in pictures) >= _SCAN_PIXELS
    return 2 * covered > page.width * page.height and (sharp or not seen)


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
    confine()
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

"""A PDF page's annotations: a form's entries, stamps, and what readers have drawn or written on it.

What they show is made part of the page, and is then judged as all its letters and ink are.
"""

import ctypes
from collections.abc import Callable, Iterator
from functools import partial

import pypdfium2
from pypdfium2 import raw

from hearthnet.gateway.api.pdf_ink import Box
from hearthnet.gateway.api.pdf_lines import DRAWING, FRAMED, HIDDEN, Word, one_line
from hearthnet.gateway.api.pdf_marks import EMPTY
from hearthnet.gateway.api.pdf_sight import Sight

# A tick may be any shape or none. So this letter is drawn in its place, and must be seen.
_TICK = "X"
_UNSHOWN = raw.FPDF_ANNOT_FLAG_HIDDEN | raw.FPDF_ANNOT_FLAG_NOVIEW
_MARKINGS = {
    raw.FPDF_ANNOT_STRIKEOUT: "Struck out",
    raw.FPDF_ANNOT_HIGHLIGHT: "Highlighted",
    raw.FPDF_ANNOT_UNDERLINE: "Underlined",
    raw.FPDF_ANNOT_SQUIGGLY: "Underlined",
}


class Notes:
    def __init__(self, page: pypdfium2.PdfPage, number: int, form: object) -> None:
        """It changes the page."""
        self._form = form
        every = (raw.FPDFPage_GetAnnot(page, at) for at in range(raw.FPDFPage_GetAnnotCount(page)))
        self._notes = [(each, _is_shown(each)) for each in every]
        if any(shown for _, shown in self._notes):
            self._flatten(page, number)

    def _flatten(self, page: pypdfium2.PdfPage, number: int) -> None:
        """By way of a copy, since PDFium loses the size and the fonts that a flattened page inherits."""
        page.render(1 / max(page.get_size()))  # That gives a look to those that have none.
        copy = pypdfium2.PdfDocument.new()
        copy.import_pages(page.pdf, [number - 1])
        bare = copy[0]
        bare.set_rotation(0)
        for at, (note, shown) in enumerate(self._notes):
            twin = raw.FPDFPage_GetAnnot(bare, at)
            # A copy forgets which layers are off. So what is on a layer stays as it is, and counts as ink.
            if not shown or raw.FPDFAnnot_HasKey(note, b"OC"):
                raw.FPDFAnnot_SetFlags(twin, raw.FPDF_ANNOT_FLAG_HIDDEN)
                continue
            raw.FPDFAnnot_SetFlags(twin, raw.FPDF_ANNOT_FLAG_NONE)
            raw.FPDFAnnot_SetFlags(note, raw.FPDF_ANNOT_FLAG_HIDDEN)
            if self._is_tick_box(note):
                left, bottom, right, top = _place(note)
                size = min(right - left, top - bottom) / 2
                x, y = (left + right - 0.7 * size) / 2, (bottom + top - 0.7 * size) / 2
                tick = f"BT /Helv {size:f} Tf {x:f} {y:f} Td ({_TICK}) Tj ET\0"
                spelt = ctypes.cast(ctypes.c_char_p(tick.encode("utf-16-le")), raw.FPDF_WIDESTRING)
                raw.FPDFAnnot_SetAP(twin, raw.FPDF_ANNOT_APPEARANCEMODE_NORMAL, spelt)
        own = raw.FPDFPage_CountObjects(bare)
        raw.FPDFPage_Flatten(bare, raw.FLAT_NORMALDISPLAY)
        bare.close()
        layer = copy.page_as_xobject(0, page.pdf).as_pageobject()
        layer.set_matrix(pypdfium2.PdfMatrix().translate(*copy[0].get_bbox()[:2]))
        for _ in range(min(own, raw.FPDFFormObj_CountObjects(layer))):
            raw.FPDFFormObj_RemoveObject(layer, raw.FPDFFormObj_GetObject(layer, 0))
        page.insert_obj(layer)

    def close(self) -> None:
        """Another page may have the same annotations."""
        for note, shown in self._notes:
            if shown:
                raw.FPDFAnnot_SetFlags(note, raw.FPDF_ANNOT_FLAG_NONE)
            raw.FPDFPage_CloseAnnot(note)

    def entries(self, sight: Sight, words: list[Word]) -> list[Word]:
        """The words with each tick as a sign, and a mark where an entry holds more than it shows."""
        for note, shown in self._notes:
            kind, box = raw.FPDFAnnot_GetSubtype(note), sight.box(*_place(note))
            if kind not in (raw.FPDF_ANNOT_WIDGET, raw.FPDF_ANNOT_FREETEXT):
                continue
            there = [each for each in words if box.holds(each.ink)]
            if shown and self._is_tick_box(note):
                said = HIDDEN
                if seen := [each for each in there if each.text == _TICK]:
                    said = "[x]" if self._is_ticked(note) else "[ ]"
                gone = [*seen[-1:], *(each for each in there if each.text in (EMPTY, HIDDEN))]
                words = [each for each in words if each not in gone]
            else:
                # An entry's own frame or tint says nothing.
                for each in there:
                    each.mark = each.mark.replace(FRAMED, "")
                if [each.text for each in there] == [DRAWING] and sight.ink.is_plain(box.grown(-8, -8)):
                    words.remove(there.pop())
                chosen, value = self._entry(note, kind)
                letters = iter(one_line(there).replace(HIDDEN, "") * shown)
                if all(each in letters for each in "".join(value.split())):
                    said = f"[Chosen: {', '.join(chosen)}]" * (bool(chosen) and one_line(there) != value)
                else:
                    said = HIDDEN * all(each.text != HIDDEN for each in there)
                box = box._replace(left=max([box.left, *(each.ink.right for each in there)]))
            if said:
                size = min(box.height, 20)
                base = (box.top + box.bottom + 0.7 * size) / 2
                words.append(Word(said, box, box.left, box.right, base, size, loose=True))
        return words

    def _entry(self, note: object, kind: int) -> tuple[list[str], str]:
        """What is chosen in a list, and all that the entry holds."""
        if kind == raw.FPDF_ANNOT_FREETEXT:
            return [], _string(partial(raw.FPDFAnnot_GetStringValue, note, b"Contents"))
        chosen = [
            _string(partial(raw.FPDFAnnot_GetOptionLabel, self._form, note, at))
            for at in range(raw.FPDFAnnot_GetOptionCount(self._form, note))
            if raw.FPDFAnnot_IsOptionSelected(self._form, note, at)
        ]
        return chosen, " ".join(chosen) or _string(partial(raw.FPDFAnnot_GetFormFieldValue, self._form, note))

    def comments(self, sight: Sight) -> Iterator[str]:
        """What readers have marked, and what they say in windows of their own."""
        for note, shown in self._notes:
            kind = raw.FPDFAnnot_GetSubtype(note)
            if shown and kind in _MARKINGS:
                yield f"[{_MARKINGS[kind]}: {' '.join(sight.text_in(box) for box in _marked(note, sight))}]"
            said = _string(partial(raw.FPDFAnnot_GetStringValue, note, b"Contents"))
            if said and kind not in (raw.FPDF_ANNOT_LINK, raw.FPDF_ANNOT_WIDGET, raw.FPDF_ANNOT_FREETEXT):
                yield f"[Comment: {said}]" if shown else HIDDEN

    def _is_ticked(self, note: object) -> bool:
        """A button may have its group's value, and no look for it."""
        state = _string(partial(raw.FPDFAnnot_GetStringValue, note, b"AS"))
        state = state or _string(partial(raw.FPDFAnnot_GetFormFieldValue, self._form, note))
        look = _string(partial(raw.FPDFAnnot_GetAP, note, raw.FPDF_ANNOT_APPEARANCEMODE_NORMAL))
        return state not in ("", "Off") and bool(look or not raw.FPDFAnnot_HasKey(note, b"AP"))

    def _is_tick_box(self, note: object) -> bool:
        kinds = raw.FPDF_FORMFIELD_CHECKBOX, raw.FPDF_FORMFIELD_RADIOBUTTON
        return raw.FPDFAnnot_GetFormFieldType(self._form, note) in kinds


def _is_shown(note: object) -> bool:
    """A link's description is not, and is often its address."""
    return (
        raw.FPDFAnnot_GetSubtype(note) != raw.FPDF_ANNOT_LINK and not raw.FPDFAnnot_GetFlags(note) & _UNSHOWN
    )


def _marked(note: object, sight: Sight) -> Iterator[Box]:
    for at in range(raw.FPDFAnnot_CountAttachmentPoints(note)):
        raw.FPDFAnnot_GetAttachmentPoints(note, at, box := raw.FS_QUADPOINTSF())
        xs, ys = (box.x1, box.x2, box.x3, box.x4), (box.y1, box.y2, box.y3, box.y4)
        yield sight.box(min(xs), min(ys), max(xs), max(ys))


def _place(note: object) -> tuple[float, float, float, float]:
    raw.FPDFAnnot_GetRect(note, box := raw.FS_RECTF())
    (left, right), (bottom, top) = sorted((box.left, box.right)), sorted((box.bottom, box.top))
    return left, bottom, right, top


def _string(fill: Callable[[object, int], int]) -> str:
    buffer = ctypes.create_string_buffer(size := fill(None, 0))
    fill(ctypes.cast(buffer, ctypes.POINTER(raw.FPDF_WCHAR)), size)
    return buffer.raw[:-2].decode("utf-16-le", "replace")

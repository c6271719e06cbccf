"""A PDF reaches the model as its text, with what is left out marked, or is refused by name."""

import ctypes
import json
import re
import signal
import subprocess
import sys
import threading
import zlib
from base64 import a85encode, b64encode
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from hashlib import md5
from queue import Queue
from random import Random

import anthropic
import psutil
import pypdfium2
import pytest
from cryptography.hazmat.decrepit.ciphers.algorithms import ARC4
from cryptography.hazmat.primitives.ciphers import Cipher

from hearthnet.gateway.api import pdf_text, pdfs
from hearthnet.gateway.api.pdf_lines import CROSSED, DRAWING, FRAMED, HIDDEN
from hearthnet.gateway.api.pdf_text import MAX_PAGES
from tests.gateway.api.front import MODEL

pytestmark = pytest.mark.real

SCAN, LOGO = b"600 0 0 800 0 0 cm /Scan Do", b"/Logo Do"
FIELD = b"<</Subtype /Widget /FT /Tx /T (Town) /V (Oslo) /Rect [0 0 99 20]>>"


def says(text, font="Plain"):
    return f"BT /{font} 9 Tf 20 400 Td ({text}) Tj ET ".encode("cp1252")


def _stream(data, entries=b""):
    packed = zlib.compress(data)
    return b"<<%s /Filter /FlateDecode /Length %d>>\nstream\n%s\nendstream" % (entries, len(packed), packed)


def pdf(*pages, notes=b"", catalog=b"", trailer=b"", fourth=FIELD):
    """Each page is what it draws. Notes can name object 4."""
    grey = b"/Subtype /Image /ColorSpace /DeviceGray /BitsPerComponent 8 /Width %d /Height %d"
    kids = b" ".join(b"%d 0 R" % (8 + 2 * at) for at in range(len(pages)))
    objects = [
        b"<</Type /Catalog /Pages 2 0 R %s>>" % catalog,
        b"<</Type /Pages /Count %d /Kids [%s] /MediaBox [0 0 600 800]>>" % (len(pages), kids),
        b"<</Font <</Plain <</Subtype /Type1 /BaseFont /Helvetica /Encoding /WinAnsiEncoding>>"
        b" /Arabic <</Subtype /Type1 /BaseFont /Helvetica /Encoding <</Differences [97 /uni0627]>>>>"
        b" /Nameless 7 0 R>> /XObject <</Scan 5 0 R /Logo 6 0 R>>>>",
        fourth,
        _stream(bytes(1000 * 1000), grey % (1000, 1000)),
        _stream(bytes(100), grey % (10, 10)),
        b"<</Subtype /Type0 /Encoding /Identity-H /DescendantFonts [<</Subtype /CIDFontType2>>]>>",
    ]
    for drawn in pages:
        page = b"<</Type /Page /Parent 2 0 R /Resources 3 0 R /Contents %d 0 R /Annots [%s]>>"
        objects += page % (len(objects) + 2, notes), _stream(drawn)
    file, table = b"%PDF-1.7\n", b"xref\n0 %d\n0000000000 65535 f \n" % (len(objects) + 1)
    for number, each in enumerate(objects, 1):
        table += b"%010d 00000 n \n" % len(file)
        file += b"%d 0 obj\n%s\nendobj\n" % (number, each)
    end = b"trailer <</Size %d /Root 1 0 R %s>>\nstartxref\n%d\n%%%%EOF\n"
    return file + table + end % (len(objects) + 1, trailer, len(file))


def asked(*files):
    sources = (
        {"type": "base64", "media_type": "application/pdf", "data": b64encode(each).decode()}
        for each in files
    )
    content = [{"type": "document", "source": source} for source in sources]
    return {"model": MODEL, "max_tokens": 9, "messages": [{"role": "user", "content": content}]}


def read(front, *files):
    front.anthropic().messages.create(**asked(*files))
    return front.gateway.queries[-1].request.messages[0].content


@pytest.fixture
def children(monkeypatch):
    started, start = [], subprocess.Popen
    monkeypatch.setattr(
        subprocess, "Popen", lambda *args, **more: started.append(start(*args, **more)) or started[-1]
    )
    return started


def test_each_api_s_form_gives_the_same_text_from_one_reading(front, children):
    file, text = (
        pdf(says("Porten er grønn."), b"", says("Slutt")),
        "[Page 1]\nPorten er grønn.\n\n[Page 2]\n\n[Page 3]\nSlutt",
    )
    assert read(front, file) == text
    named = {"filename": "a.pdf", "file_data": f"data:application/pdf;base64,{b64encode(file).decode()}"}
    turn = {"role": "user", "content": [{"type": "file", "file": named}]}
    front.client().chat.completions.create(model=MODEL, messages=[turn])
    front.client().responses.create(model=MODEL, input=[turn | {"content": [{"type": "input_file"} | named]}])
    assert [each.request.messages[0].content for each in front.gateway.queries[1:]] == [f"a.pdf\n{text}"] * 2
    assert json.load(front.send("/hearthnet/text", file)) == {"text": text}
    assert len([each for each in children if "-Pm" in each.args]) == 1


def test_entries_and_comments_are_read_and_pictures_are_marked(front):
    notes = b"4 0 R <</Subtype /Text /Contents (Too dear) /Rect [200 0 209 9]>>"
    file = pdf(says("Town:") + LOGO, notes=notes, catalog=b"/AcroForm <</Fields [4 0 R]>>")
    said = f"[Page 1] Town: Oslo {DRAWING} [Comment: Too dear] [Pictures are left out]"
    assert read(front, file).split() == said.split()


def placed(*pieces):
    return b"".join(b"BT /Plain %d Tf %d %d Td (%s) Tj ET " % each for each in pieces)


@pytest.mark.parametrize("turn", [b"", b"0 1 -1 0 600 0 cm "])
def test_a_power_is_no_digit_and_an_empty_cell_keeps_its_place(front, turn):
    power = (10, 20, 500, b"10"), (7, 31, 504, b"6"), (10, 38, 500, b"of H"), (7, 57, 498, b"2")
    heads = (10, 20, 400, b"Item"), (10, 100, 400, b"Debit"), (10, 180, 400, b"Credit")
    rows = (10, 20, 380, b"Rent"), (10, 100, 380, b"900"), (10, 20, 360, b"Pay"), (10, 180, 360, b"70")
    file = pdf(turn + placed(*power, *heads, *rows)).replace(
        b"/Annots []", b"/Rotate 90" if turn else b"/Annots []"
    )
    _, first, head, rent, pay = read(front, file).splitlines()
    assert first.replace("} ", "}") == "10^{6}of H_{2}"
    assert (rent.index("900"), pay.index("70")) == (head.index("Debit"), head.index("Credit"))


STEPS = placed((9, 20, 400, b"Mix."), (9, 20, 388, b"Then"), (9, 44, 388, b"wait."), (9, 44, 376, b"Bake."))
TURNS = [b"", b"0 1 -1 0 600 0 cm ", b"-1 0 0 -1 600 800 cm ", b"0 -1 1 0 0 800 cm "]


@pytest.mark.parametrize("rotation", [0, 90, 180, 270])
@pytest.mark.parametrize("turn", TURNS)
def test_words_keep_their_order_however_a_page_is_turned(front, turn, rotation):
    file = pdf(turn + STEPS).replace(b"/Annots []", b"/Rotate %d" % rotation)
    assert " ".join(read(front, file).split()) == "[Page 1] Mix. Then wait. Bake."


@pytest.mark.parametrize("turn", TURNS)
def test_text_that_is_turned_against_the_rest_of_its_page_is_in_order_or_marked(front, turn):
    text = " ".join(read(front, pdf(placed((9, 300, 700, b"A longer heading " * 3)) + turn + STEPS)).split())
    assert ("Mix. Then wait. Bake." in text) != text.endswith("[Turned words may be out of order]")


def test_a_font_of_negative_size_that_is_turned_over_is_upright(front):
    words = (b"BT /Plain -9 Tf -1 0 0 -1 %d 400 Tm (%s) Tj ET " % each for each in [(20, b"A"), (40, b"B")])
    assert read(front, pdf(b"".join(words))).split()[2:] == ["A", "B"]


def test_a_link_s_description_is_no_comment(front):
    notes = b"<</Subtype /Link /Contents (https://example.org/?key=1) /Rect [20 398 50 409]>>"
    assert read(front, pdf(says("Here"), notes=notes)) == "[Page 1]\nHere"


def test_a_form_is_read_as_it_is_shown_though_merging_lost_its_list_of_fields(front):
    notes = b"""4 0 R <</Subtype /Widget /FT /Ch /Ff 2097152 /T (f1) /TU (Allergies) /Rect [0 50 99 110]
        /Opt [[(1) (Nuts)] [(2) (Eggs)] [(3) (Fish)]] /V [(1) (3)]>>"""
    text = read(front, pdf(says("Form"), notes=notes))
    lit = "[Colour #ffffff, Ground #003371:"
    assert " ".join(text.split()[2:]) == f"Form {lit} Nuts] Eggs [Chosen: Nuts, Fish] {lit} Fish] Oslo"


def test_words_that_a_reader_struck_out_are_named(front):
    notes = b"<</Subtype /StrikeOut /Rect [58 397 90 410] /QuadPoints [58 410 90 410 58 397 90 397]>>"
    lines = placed((10, 20, 411, b"The line above, whole"), (10, 20, 400, b"We will"), (10, 60, 400, b"not"))
    assert read(front, pdf(lines, notes=notes)).endswith("[Struck out: not]")


PRICES = placed((9, 20, 400, b"Now 9, was"), (9, 80, 400, b"1,200.50"), (9, 130, 400, b"gross"))
STRIKES = {
    "line": b"79 403 m 116 403 l S",
    "thin red box": b"1 0 0 rg 79 402.5 37 .4 re f",
    "slanted": b".5 w 79 402 m 116 404 l S",
    "double, and underlined": b"79 402 37 .4 re 79 403.4 37 .4 re 79 398.6 37 .4 re f",
    "picture": b"37 0 0 .6 79 402.5 cm " + LOGO,
    "dashed, and on a rule": b"0 399.8 600 .5 re f [2 2] 0 d 79 403 m 116 403 l S",
    "dots that are shapes": b"1 0 0 1 2.5 0 cm 77 402.5 .7 .7 re f " * 15,
}


@pytest.mark.parametrize("turn", [b"", b"0 1 -1 0 600 0 cm "])
@pytest.mark.parametrize("how", STRIKES)
def test_words_with_a_line_drawn_through_them_are_not_sent_as_if_they_stood(front, how, turn):
    text = " ".join(read(front, pdf(turn + PRICES + STRIKES[how])).split())
    assert f"Now 9, was {CROSSED}1,200.50] gross" in text


@pytest.mark.parametrize("phase", range(4))
@pytest.mark.parametrize("dashes", [b"[2 2]", b"[1 1]", b"[3 3]", b"[6 3]", b"[4 2 1 2]", b"1 J [0 2]"])
def test_words_with_a_dashed_line_through_them_are_not_sent_as_if_they_stood(front, dashes, phase):
    file = pdf(PRICES + b"%s %d d " % (dashes, phase) + STRIKES["line"])
    assert f"Now 9, was {CROSSED}1,200.50] gross" in " ".join(read(front, file).split())


def test_a_word_that_is_struck_out_with_slashes_is_not_sent_as_if_it_stood(front):
    text = read(front, pdf(says("eleven") + says("//////////")))
    assert text == f"[Page 1]\n{CROSSED}eleven //////////]"


def test_a_letter_that_stands_between_struck_words_is_no_gap_in_a_line(front):
    file = pdf(says("eleven8twelve") + b"20 402.5 26.5 .6 re 51.7 402.5 26 .6 re f")
    assert read(front, file).endswith(f"{CROSSED}eleven]8{CROSSED}twelve]")


@pytest.mark.parametrize(("letter", "crossed"), [("x", False), ("8", True)])
def test_a_bar_over_a_small_letter_is_no_line_through_it(front, letter, crossed):
    file = pdf(says(letter) + b"19 404.6 7 .4 re f").replace(b"Helvetica", b"Times    ")
    assert (CROSSED in read(front, file)) == crossed


SECRET, BOX = says("gypsy 47"), b"18 395 60 15 re f "
OVER = b"/Rect [18 395 78 410] /QuadPoints [18 410 78 410 18 395 78 395]"
HIDINGS = {
    "box": (SECRET + BOX, b""),
    "box that leaves the tails": (SECRET + b"18 399.5 60 15 re f", b""),
    "box with a label": (SECRET + BOX + b"1 g " + says("WITHHELD"), b""),
    "typed over": (SECRET + b"1 g " + BOX + b"0 g " + says("WITHHELD"), b""),
    "picture": (SECRET + b"60 0 0 15 18 395 cm " + LOGO, b""),
    "black on black": (BOX + b"0 0 0 1 k " + SECRET, b""),
    "white on white": (b"1 g " + SECRET, b""),
    "no ink": (b"3 Tr " + SECRET, b""),
    "no ink, in a box": (b"3 Tr " + SECRET + b"10 395 60 15 re f", b""),
    "off the page": (b"1 0 0 1 600 0 cm " + SECRET, b""),
    "clipped": (b"0 0 9 9 re W n " + SECRET, b""),
    "box that leaves the last letter's side": (says("gypsy") + b"18 398.6 24.5 15 re f", b""),
    "a hidden field": (b"", b"<</Subtype /Widget /FT /Tx /T (a) /V (gypsy) /F 2 %s>>" % OVER),
    "a hidden comment": (b"", b"<</Subtype /Text /Contents (gypsy) /F 32 %s>>" % OVER),
    "a reader's box": (SECRET, b"<</Subtype /Square /IC [0 0 0] %s>>" % OVER),
    "a reader's black highlight": (SECRET, b"<</Subtype /Highlight /C [0 0 0] %s>>" % OVER),
}


@pytest.mark.parametrize("how", HIDINGS)
def test_what_cannot_be_seen_is_not_sent_and_its_place_is_marked(front, how):
    drawn, notes = HIDINGS[how]
    text = read(front, pdf(placed((9, 20, 500, b"Name")) + drawn, notes=notes))
    assert text.startswith("[Page 1]\nName\n") and HIDDEN in text
    assert not set("gyp47") & set(text.removeprefix("[Page 1]").replace("Highlighted", ""))
    assert ("WITHHELD" in text) == (b"WITHHELD" in drawn)


@pytest.mark.parametrize("page", [b"/Rotate 90", b"/Rotate 180", b"/CropBox [9 99 300 700]"])
def test_a_box_takes_only_its_own_words_on_a_turned_or_cropped_page(front, page):
    file = pdf(says("Pay Smith today") + b"37 395 24.5 15 re f", notes=b"] %s /Spare [" % page)
    assert read(front, file).split() == f"[Page 1] Pay {HIDDEN} today".split()


WORDS = 'A "fine" line: x = 1.5, i_j - done.'
SHOWINGS = {
    "white on black": b"0 0 600 800 re f 1 g " + says(WORDS),
    "red on a green as bright": b"0 .5 0 rg 0 0 600 800 re f 1 0 0 rg " + says(WORDS),
    "pale": b".7 g " + says(WORDS),
    "tiny": b".3 0 0 .3 0 0 cm " + says(WORDS),
    "outlined": b".1 w 1 Tr " + says(WORDS),
    "drawn twice": says(WORDS) * 2,
    "underlined": says(WORDS) + b"20 398.7 150 .5 re f",
    "underlined with dashes": says(WORDS) + b"[2 2] 0 d .5 w 20 398.7 m 170 398.7 l S",
    "across dashed rules": says(WORDS) + b"[1 4] 0 d .5 w 62 0 m 62 800 l 92 0 m 92 800 l S",
    "on a rule": b"0 399.8 600 .5 re f " + says(WORDS),
    "in a tight cell": says(WORDS) + b".5 w 19 398 150 9.5 re S",
    "across a column's rule": b".5 w 62 0 m 62 800 l S " + says(WORDS),
}


@pytest.mark.parametrize("how", SHOWINGS)
def test_what_can_be_seen_is_sent(front, how):
    assert read(front, pdf(SHOWINGS[how])) == f"[Page 1]\n{WORDS}"


GROUNDS = {
    "a tint of dots": b"q .5 w [.5 1] 0 d " + b"1 0 0 1 0 1.5 cm 0 390 m 200 390 l S " * 20 + b"Q ",
    "half highlighted": b"1 1 0 rg 0 397 600 6 re f 0 g ",
}


@pytest.mark.parametrize("how", GROUNDS)
def test_words_on_uneven_ground_are_sent_with_a_mark(front, how):
    assert read(front, pdf(GROUNDS[how] + says(WORDS))) == f"[Page 1]\n{CROSSED}{WORDS}]"


QUESTION = placed((10, 20, 400, b"Allergic?"), (10, 116, 400, b"Married"), (10, 216, 400, b"Widowed"))
CELLS = b"90 394 100 18 re 190 394 100 18 re 10 394 80 18 re S "
# Each is drawn at the first option, and then at the second.
CHOICES = {
    "tick": b"102 403 m 105 400 l 110 408 l S",
    "faint tick": b".85 G 102 403 m 105 400 l 110 408 l S",
    "filled box": b"101 399 10 10 re f",
    "dot": b"1 J 4 w 106 404 m 106 404 l S",
    "dash": b"101 403 9 1 re f",
    "picture": b"10 0 0 10 101 399 cm " + LOGO,
    "shape of a clip": b"101 399 m 111 404 l 101 409 l W n 0 0 600 800 re f",
    "frame": b"113 397 50 12.5 re S",
    "tint": b"1 1 0 rg 113 397 50 12.5 re f",
    "ring": b"112 403 m 112 414 166 414 166 403 c 166 392 112 392 112 403 c S",
}


@pytest.mark.parametrize("ruled", [b"", CELLS], ids=["plain", "ruled"])
@pytest.mark.parametrize("how", CHOICES)
def test_whatever_is_drawn_at_one_of_two_options_is_marked_there(front, how, ruled):
    pages = (ruled + b"q 1 0 0 1 %d 0 cm %s Q " % (at, CHOICES[how]) + QUESTION for at in (0, 100))
    first, second = (" ".join(each.split()) for each in re.findall("Allergic.*", read(front, pdf(*pages))))
    mark = rf"({re.escape(DRAWING)} |• |{re.escape(FRAMED)})"
    assert re.fullmatch(rf"Allergic\? {mark}Married\]? {mark}?Widowed", first)
    assert re.fullmatch(rf"Allergic\? Married {mark}Widowed.*", second)


@pytest.mark.parametrize(
    "drawn", [b".93 g 190 394 100 18 re f", b"190 394 m 290 412 l 190 412 m 290 394 l S"]
)
def test_a_cell_that_is_only_shaded_or_crossed_is_marked_in_its_column(front, drawn):
    heads = placed((10, 120, 420, b"Mo"), (10, 195, 420, b"Tu"), (10, 20, 400, b"Anna"))
    _, head, row = read(front, pdf(b"q %s Q " % drawn + CELLS + heads)).splitlines()
    assert row.split() == ["Anna", DRAWING] and abs(row.index(DRAWING) - head.index("Tu")) < 3


@pytest.mark.parametrize(
    "tick", [b"20 375 m 29 384 l 20 384 m 29 375 l S", b"22 379 5 1 re f", b"20 375 9 9 re f"]
)
def test_boxes_in_a_close_list_are_not_taken_for_rules(front, tick):
    boxes = b"".join(b".5 w 20 %d 9 9 re S " % (399 - 12 * at) for at in range(5))
    lines = read(front, pdf(placed(*((9, 34, 400 - 12 * at, b"Option") for at in range(5))) + boxes + tick))
    assert [DRAWING in line for line in lines.splitlines()[1:]] == [False, False, True, False, False]


def test_a_tick_in_a_large_box_s_corner_is_marked(front):
    assert DRAWING in read(front, pdf(says("Agreed") + b"60 392 24 24 re S 63 412 m 64 410 l 66 413 l S"))


def test_words_stand_where_the_page_has_them_in_whatever_order_they_are_drawn(front):
    labels, values = (
        [(9, 20, 400, b"Income"), (9, 20, 380, b"Debts")],
        [(9, 99, 381, b"41"), (9, 99, 401, b"9")],
    )
    assert read(front, pdf(placed(*labels, *values))).split()[2:] == ["Income", "9", "Debts", "41"]


def test_long_answers_that_are_drawn_after_all_questions_stay_beside_them(front):
    rows = [
        (b"Where did you live in the year 200%d?" % n, b"At number %d of the long street" % n)
        for n in range(5)
    ]
    drawn = placed(
        *((9, 20 + 200 * side, 400 - 12 * n, row[side]) for side in (0, 1) for n, row in enumerate(rows))
    )
    assert read(front, pdf(drawn)).split()[2:] == b" ".join(map(b" ".join, rows)).decode().split()


def test_a_slanted_f_keeps_the_space_after_it(front):
    file = pdf(b"BT /Arabic 12 Tf 20 400 Td [(of) -230 (love)] TJ ET")
    old = b"Helvetica /Encoding <</Differences [97 /uni0627]>>"
    assert read(front, file.replace(old, b"Times-Italic".ljust(len(old)))).endswith("of love")


def test_a_power_of_a_power_is_no_digit_of_it(front):
    assert read(front, pdf(placed((10, 20, 400, b"2"), (7, 26, 404, b"3"), (5, 30, 407, b"2")))).endswith(
        "2^{3^{2}}"
    )


def test_a_bar_over_a_part_of_a_sum_says_which_part(front):
    assert read(front, pdf(says("2 + 7 - 1") + b"19.5 408 21 .4 re f")).endswith("[Bar over: 2 + 7] - 1")


@pytest.mark.parametrize(("font", "shown"), [(b"Symbol   ", "μ"), (b"Wingdings", "\ufffd")])
def test_a_letter_counts_only_as_its_font_shows_it(front, font, shown):
    table = _stream(b"1 beginbfchar <6D> <006D> endbfchar")
    file = pdf(says("Give 50 ") + b"BT /Arabic 9 Tf 55 400 Td (m) Tj ET", fourth=table)
    old = b"Helvetica /Encoding <</Differences [97 /uni0627]>>"
    text = read(front, file.replace(old, (font + b" /ToUnicode 4 0 R").ljust(len(old))))
    assert text.split()[-1] == shown


def test_a_file_s_own_spelling_of_a_shape_cannot_bring_a_hidden_sentence(front):
    spelt = b"/Span <</ActualText (%s)>> BDC %s EMC " % (b"Secret words. " * 9, placed((9, 90, 400, b"x")))
    assert read(front, pdf(says("A long heading") + spelt)).split()[-2:] == ["heading", "x"]


STRIPES = b"q 600 0 0 800 0 0 cm BI /W 400 /H 1 /BPC 1 /CS /G ID %s EI Q " % (b"\x55" * 50)
UNDER = b"3 Tr " + says("Oslo")
MASK = b"BI /W 400 /H 1 /IM true ID %s EI Q " % (b"\x55" * 50)
SCANS = {
    "over its text": UNDER + STRIPES,
    "on white paper": b"1 g 0 0 600 800 re f " + STRIPES + UNDER,
    "in strips": b"".join(STRIPES.replace(b"800 0 0", b"450 0 %d" % at) for at in (450, 0)) + UNDER,
    "in two layers": STRIPES.replace(b"\x55", b"\xff") + b"q 300 0 0 300 0 300 cm " + MASK + UNDER,
}


@pytest.mark.parametrize("how", SCANS)
def test_a_scan_s_invisible_text_is_not_sent(front, how):
    """Stripes are no letters, as a pattern that was painted into a scan is none."""
    with pytest.raises(anthropic.BadRequestError, match=r"page 1 is a scan.*save it as plain text"):
        read(front, pdf(SCANS[how]))
    assert not front.gateway.queries


def filled(*notes, drawn=b"", look=None):
    """A `look` is what object 4 draws."""
    fourth = _stream(look, b"/BBox [0 0 99 20]") if look else FIELD
    return pdf(says("Town:") + drawn, notes=b" ".join(notes), fourth=fourth)


def square(right=99):
    return b"<</Subtype /Square /IC [0 0 0] /Rect [0 0 %d 20]>>" % right


TICKED = (
    b"<</Subtype /Widget /FT /Btn /T (In) /V /Oslo /AS /Oslo /Rect [0 0 20 20] /AP <</N <</Oslo 4 0 R>>>>>>"
)
TYPED = b"<</Subtype /FreeText /Contents (Oslo) /Rect [0 0 99 20] /AP <</N 4 0 R>>>>"
OSLO = b"BT /Helv 9 Tf 2 5 Td (Oslo) Tj ET"
PATCH = STRIPES.replace(b"600 0 0 800 0 0", b"90 0 0 20 0 393").replace(b"\x55\x55", b"\x00\xff")
TOWN = b"1 g 0 490 200 30 re f 0 g 0 Tr " + placed((9, 60, 500, b"Town:"))
COVERED = {
    "entry": filled(b"4 0 R", square()),
    "half of an entry": filled(b"4 0 R", square(18)),
    "entry on a black box": filled(b"4 0 R", drawn=b"0 0 99 20 re f"),
    "password": filled(b"<</Subtype /Widget /FT /Tx /Ff 8192 /T (a) /V (Oslo) /Rect [0 0 99 20]>>"),
    "entry that is shown blank": filled(FIELD[:-2] + b"/AP <</N 4 0 R>>>>", look=b"q Q"),
    "tick": filled(TICKED, square(), look=b"5 5 9 9 re f"),
    "typed comment": filled(TYPED, square(), look=OSLO),
    "scan under a picture": pdf(STRIPES + TOWN + UNDER + PATCH),
    "scan under shapes": pdf(
        UNDER + STRIPES + BOX + b"1 g " + b"1 0 0 1 2 0 cm 18 395 1 15 re f " * 20 + TOWN
    ),
    "scan with a pattern painted into it": pdf(UNDER + STRIPES + TOWN),
}


@pytest.mark.parametrize("file", COVERED.values(), ids=COVERED)
def test_a_covered_entry_or_scan_is_not_sent(front, file):
    text = read(front, file)
    assert "Os" not in text and "Town:" in text and HIDDEN in text


LOOKS = b"/Rect [60 395 159 415] /AP <</N 4 0 R>>>>"
NOTES = {
    "tick": (TICKED.replace(b"0 0 20 20", b"60 395 76 411"), OSLO, "[x]"),
    "no tick": (TICKED.replace(b"0 0 20 20", b"60 395 76 411").replace(b"AS /Oslo", b"AS /Off"), OSLO, "[ ]"),
    "its group's value": (
        TICKED.replace(b"0 0 20 20", b"60 395 76 411").replace(b"<</Oslo", b"<</Rome"),
        OSLO,
        "[ ]",
    ),
    "typed": (b"<</Subtype /FreeText /Contents (Oslo) " + LOOKS, OSLO, "Oslo"),
    "stamp": (b"<</Subtype /Stamp " + LOOKS, OSLO, "Oslo"),
    "signed": (b"<</Subtype /Widget /FT /Sig /T (Buyer) " + LOOKS, OSLO, "Oslo"),
    "scrawl": (b"<</Subtype /Ink " + LOOKS, b"2 2 m 30 18 l 40 2 l S", DRAWING),
    "on a layer": (b"<</Subtype /Stamp /OC <</Type /OCG /Name (a)>> " + LOOKS, OSLO, DRAWING),
}


@pytest.mark.parametrize("page", [b"", b"/Rotate 90", b"/CropBox [9 99 300 700]"])
@pytest.mark.parametrize("kind", NOTES)
def test_what_an_annotation_shows_is_sent_in_its_place(front, kind, page):
    note, look, said = NOTES[kind]
    file = filled(note, b"] %s /Spare [" % page, drawn=placed((9, 20, 300, b"Date:")), look=look)
    assert " ".join(read(front, file).split()) == f"[Page 1] Town: {said} Date:"


@pytest.mark.parametrize("flags", [0, 1])
def test_a_stamp_that_pages_share_is_read_on_each(front, flags):
    stamp = b"/Subtype /Stamp /F %d /Rect [60 395 159 415] /AP <</N 5 0 R>>" % flags
    file = pdf(says("One"), says("Two"), notes=b"4 0 R", fourth=b"<<%s>>" % stamp)
    scan = re.search(rb"5 0 obj\n(.*?)\nendobj", file, re.S)[1]
    file = file.replace(scan, _stream(OSLO, b"/BBox [0 0 99 20]").ljust(len(scan)))
    assert " ".join(read(front, file).split()) == "[Page 1] One Oslo [Page 2] Two Oslo"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Only recognising the shapes could tell")
def test_a_font_that_misnames_its_letters_is_not_believed(front):
    file = pdf(says("Pay 100", "Arabic"), fourth=_stream(b"1 beginbfchar <31> <0039> endbfchar"))
    old = b"/Encoding <</Differences [97 /uni0627]>>"
    assert "900" not in read(front, file.replace(old, b"/ToUnicode 4 0 R".ljust(len(old))))


def test_a_choice_in_bold_type_is_marked(front):
    file = pdf(b"BT /Plain 9 Tf 20 400 Td (Smoker? Yes ) Tj /Arabic 9 Tf (No) Tj ET")
    old = b"Helvetica /Encoding <</Differences [97 /uni0627]>>"
    assert read(front, file.replace(old, b"Helvetica-Bold".ljust(len(old)))).endswith("Yes [Bold: No]")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Headings differ in size too")
def test_a_choice_in_larger_type_is_marked(front):
    assert "Yes No" not in read(
        front, pdf(b"BT /Plain 9 Tf 20 400 Td (Smoker? Yes ) Tj /Plain 12 Tf (No) Tj ET")
    )


def test_a_layer_that_is_off_stays_off_beside_an_annotation(front):
    layers = b"/OCProperties <</OCGs [4 0 R] /D <</OFF [4 0 R]>>>>"
    drawn, note = placed((9, 20, 500, b"Name")) + b"/OC /A BDC %s EMC" % SECRET, square()
    file = pdf(drawn, notes=note, catalog=layers, fourth=b"<</Type /OCG /Name (a)>>")
    old = b"/XObject <</Scan 5 0 R /Logo 6 0 R>>"
    text = read(front, file.replace(old, b"/Properties <</A 4 0 R>>".ljust(len(old))))
    assert HIDDEN in text and "gypsy" not in text


def test_a_slide_is_read_though_a_picture_fills_it(front):
    assert "Plans" in read(front, pdf(b"q %s Q 1 g " % SCAN + placed((30, 200, 400, b"Plans"))))


def in_ascii85(packed):
    """Its second page is an update, written as ReportLab writes streams."""
    file, spelt = pdf(says("One"), b""), a85encode(packed) + b"~>"
    stream = b"<</Filter [/ASCII85Decode /FlateDecode] /Length %d>>\nstream\n%sendstream" % (
        len(spelt),
        spelt,
    )
    update = b"11 0 obj\n%s\nendobj\n" % stream
    end = b"xref\n11 1\n%010d 00000 n \ntrailer <</Size 12 /Root 1 0 R /Prev %d>>\nstartxref\n%d\n%%%%EOF\n"
    return file + update + end % (len(file), file.index(b"xref"), len(file + update))


def test_a_stream_in_ascii85_is_read(front):
    assert read(front, in_ascii85(zlib.compress(says("Two")))).endswith("Two")


LOCK = b"/ID [(a) (a)] /Encrypt <</Filter /Standard /V 1 /R 2 /P -4 /O (%s) /U (%s)>>" % (
    b"o" * 32,
    b"u" * 32,
)
PADDING = bytes.fromhex("28bf4e5e4e758a4164004e56fffa01082e2e00b6d0683e802f0ca9fe6453697a")


def with_an_owner_s_password(drawn, damaged=False, **more):
    """RC4 with 40 bits, as in section 7.6.3 of ISO 32000-1. It opens without a password."""

    def rc4(key, data):
        return Cipher(ARC4(key), None).encryptor().update(data)

    key, packed = md5(PADDING + b"o" * 32 + b"\xfc\xff\xff\xffa").digest()[:5], zlib.compress(drawn)
    file = pdf(
        drawn, **more, trailer=LOCK.replace(b"(%s)" % (b"u" * 32), b"<%s>" % rc4(key, PADDING).hex().encode())
    )
    for number, plain in (5, zlib.compress(bytes(10**6))), (6, zlib.compress(bytes(100))), (9, packed):
        kept = plain[:-9] + bytes(9) if damaged and number == 9 else plain
        file = file.replace(plain, rc4(md5(key + bytes([number, 0, 0, 0, 0])).digest()[:10], kept))
    return file


def test_a_file_with_only_an_owner_s_password_is_read(front):
    table = _stream(b"never encrypted", b"/Type /XRef")
    file = with_an_owner_s_password(says("One"), fourth=table, catalog=b"/Spare 4 0 R")
    assert read(front, file) == "[Page 1]\nOne"


UNREADABLE = {
    "scanned": (pdf(says("Typed"), SCAN), "page 2 is a scan"),
    "stamped": (pdf(says("Scanned by a phone") + SCAN), "page 1 is a scan"),
    "outlined": (pdf(says("Typed"), b"0 0 9 9 re f " * 50), "page 2 is a scan"),
    "nameless": (pdf(says("abcdefgh", "Nameless")), "fonts of page 1"),
    "arabic": (pdf(says("aaaa", "Arabic")), "right to left"),
    "blank": (pdf(b""), "no text"),
    "all hidden": (pdf(SECRET + BOX), "no text that can be seen"),
    "encrypted": (pdf(says("Secret"), trailer=LOCK), "encrypted"),
    "cut": (pdf(says("One"), says("Two"))[:-200], "cut off"),
    "cut in an update": (in_ascii85(zlib.compress(says("Two")))[:-30], "cut off"),
    "garbled": (pdf(says("One"), says("Two")).replace(zlib.compress(says("Two"))[-9:], bytes(9)), "damaged"),
    "overwritten": (
        pdf(says("One"), says("Two")).replace(b"/Contents 11", b"\x9c\x01\xe7;ents 11"),
        "damaged",
    ),
    "headless": (pdf(says("One"), b"q").replace(zlib.compress(b"q"), b"?" * 9), "damaged"),
    "in ascii85": (in_ascii85(zlib.compress(says("Two"))[:-9] + bytes(9)), "damaged"),
    "encrypted and garbled": (with_an_owner_s_password(says("One") + says("Two"), damaged=True), "damaged"),
    "junk": (b"%PDF-1.7 junk %%EOF", "damaged"),
    "many": (pdf(*[says("a")] * (MAX_PAGES + 1)), f"at most {MAX_PAGES}"),
}


@pytest.mark.parametrize("kind", UNREADABLE)
def test_a_file_whose_text_cannot_be_had_is_refused_by_name(front, kind):
    file, why = UNREADABLE[kind]
    with pytest.raises(anthropic.BadRequestError, match=rf"Could not process PDF .*content\[1\].*{why}"):
        read(front, pdf(says("Fine")), file)
    assert not front.gateway.queries


def test_a_few_right_to_left_letters_are_marked(front):
    assert read(front, pdf(says("Their first letter, four times, is ") + says("aaaa", "Arabic"))).endswith(
        "may be out of order]"
    )


def test_a_page_that_damage_has_emptied_is_still_counted(front):
    file = pdf(says("One"), says("Two")).replace(b"/Contents 11", b"/Contants 11")
    assert read(front, file) == "[Page 1]\nOne\n\n[Page 2]"


def test_damage_to_a_file_s_structure_loses_no_text_unnoticed(front):
    file = pdf(says("One"), says("Two")).replace(b"/Contents 11", b"/Cont#nts 11")
    reply = front.send("/hearthnet/text", file)
    assert reply.status == 400 or "Two" in json.load(reply)["text"]


def uncompressed(drawn):
    stream = b"<</Length %d>>\nstream\n%s\nendstream" % (len(drawn), drawn)
    return pdf(b"", fourth=stream).replace(b"/Contents 9", b"/Contents 4")


@pytest.mark.parametrize(
    "drawn",
    [b"BT /Plain 9 Tf 9 TL 9 9 Td T* (\xe5) ' 0 0 () \" ET", b"BI /W 2 /H 1 /BPC 8 /CS /G ID \xff) EI "],
)
def test_what_a_page_may_draw_is_no_damage(front, drawn):
    assert "One" in read(front, uncompressed(says("One") + drawn))


def read_or_refused(data):
    with suppress(pdf_text._Refused, pypdfium2.PdfiumError):
        return list(pdf_text._pages(data))


def test_noise_among_operators_that_are_not_compressed_is_refused():
    """This noise has no brackets, with which it could be a string that the page draws."""
    file = uncompressed(drawn := placed(*((9, 20, 700 - 20 * at, b"Line %d" % at) for at in range(20))))
    random, start = Random(1), file.index(drawn)
    assert "Line 19" in read_or_refused(file)[0]
    for at in range(start, start + len(drawn) - 16):
        assert not read_or_refused(file[:at] + bytes(random.choices(range(42, 256), k=16)) + file[at + 16 :])


@pytest.mark.parametrize(
    "file", [in_ascii85(zlib.compress(says("Two"))), filled(TICKED, look=OSLO)], ids=["a85", "form"]
)
def test_a_file_with_16_bytes_of_noise_is_refused_or_read_as_it_was(file):
    random, whole = Random(1), read_or_refused(file)
    places = (random.randrange(len(file) - 16) for _ in range(2000))
    assert whole and not [
        at
        for at in places
        if read_or_refused(file[:at] + random.randbytes(16) + file[at + 16 :]) not in (None, whole)
    ]


@pytest.mark.parametrize(
    "name", [b"/BaseFont /\xcb\xce\xcc\xe5\xba\xda", "/A /Sí".encode("cp1252"), "/A /同意する".encode()]
)
def test_a_name_that_is_not_in_ascii_is_no_damage(front, name):
    assert read(front, pdf(says("One"), catalog=name)) == "[Page 1]\nOne"


def test_the_reader_can_reach_no_socket_and_none_of_the_user_s_files(tmp_path):
    if sys.platform != "linux" or ctypes.CDLL(None).syscall(444, 0, 0, 1) < 1:
        pytest.skip("this kernel has no Landlock")
    (own := tmp_path / "own").write_text("private")
    # These stand for what a file could make PDFium do.
    script = """if True:
        import os, socket, sys
        from hearthnet.gateway.api import pdf_text
        deeds = [(open, own := sys.argv[1]), (open, own + "2", "w"), (os.remove, own), (socket.socket,)]
        deeds += (socket.socket, socket.AF_INET, socket.SOCK_DGRAM), (socket.socket, socket.AF_UNIX)
        def pages(data):
            for deed, *arguments in deeds:
                try:
                    yield repr(deed(*arguments))
                except PermissionError:
                    yield "refused"
        pdf_text._pages = pages
        print(pdf_text._main(10, 9999)["text"])"""
    assert subprocess.check_output([sys.executable, "-c", script, own], input=b"").split() == [b"refused"] * 6


def test_text_is_bounded_in_one_file_and_over_all(front, monkeypatch):
    monkeypatch.setattr(pdfs, "MAX_REQUEST_BYTES", 100)
    page = says("word " * 12)
    with pytest.raises(anthropic.BadRequestError, match="by page 2, its text is longer"):
        read(front, pdf(page, page, page))
    with pytest.raises(anthropic.BadRequestError, match="with it, the files"):
        read(front, pdf(page), pdf(page))


def slow():
    """Its pages share one drawing, which takes long and leaves nothing."""
    file = pdf(says("a") + b"q Q " * 2_000_000, *[b""] * 400)
    for at in range(1, 401):
        file = file.replace(
            b"/Contents %d 0 R" % (9 + 2 * at), b"/Contents %0*d 0 R" % (len(str(9 + 2 * at)), 9)
        )
    return file


def test_a_file_that_takes_too_long_is_refused(front, monkeypatch):
    monkeypatch.setattr(pdfs, "MAX_SECONDS", 1)
    with pytest.raises(anthropic.BadRequestError, match="too much time"):
        read(front, slow())


def test_a_reading_holds_up_no_other_query(front, children):
    with ThreadPoolExecutor() as pool:
        reply = pool.submit(front.send, "/v1/messages", asked(slow()))
        while not children and not reply.done():
            threading.Event().wait(0.01)
        assert front.chat(messages=[{"role": "user", "content": "a"}] * 9000).status == 200
        assert children[0].poll() is None
        children[0].send_signal(signal.SIGXCPU)


@pytest.fixture
def paused(monkeypatch):
    """Each reader is paused as it starts, and put here."""
    started, start = Queue(), subprocess.Popen

    def pausing(*args, **more):
        (child := start(*args, **more)).send_signal(signal.SIGSTOP)
        started.put(child)
        return child

    monkeypatch.setattr(subprocess, "Popen", pausing)
    return partial(started.get, timeout=30)


@pytest.mark.parametrize(("headers", "status"), [({"Hearthnet_Deadline": "1"}, 504), ({}, 503)])
def test_a_reading_outlasts_its_request_and_serves_the_retry(front, paused, monkeypatch, headers, status):
    monkeypatch.setattr(pdfs, "PATIENCE_SECONDS", 1)
    assert front.send("/v1/messages", asked(file := pdf(says("One"))), **headers).status == status
    (child := paused()).send_signal(signal.SIGCONT)
    assert front.send("/v1/messages", asked(file), Hearthnet_Deadline="30").status == 200
    assert child.returncode == 0


def test_a_file_waits_for_its_turn_by_its_request_s_deadline(front, paused, monkeypatch):
    monkeypatch.setattr(pdfs, "PATIENCE_SECONDS", 0)
    with ThreadPoolExecutor() as pool:
        send = partial(pool.submit, front.send, "/v1/messages")
        first, child = send(asked(pdf(says("One"))), Hearthnet_Deadline="60"), paused()
        patient = send(asked(pdf(says("Two"))), Hearthnet_Deadline="60")
        assert send(asked(pdf(says("Three"))), Hearthnet_Deadline="2").result().status == 503
        child.send_signal(signal.SIGCONT)
        paused().send_signal(signal.SIGCONT)
        assert first.result().status == patient.result().status == 200


def test_a_reader_is_given_none_of_the_user_s_variables(front, paused, monkeypatch):
    monkeypatch.setenv("SOME_API_KEY", "secret")
    with ThreadPoolExecutor() as pool:
        reply, child = pool.submit(front.send, "/hearthnet/text", pdf(says("One"))), paused()
        given = psutil.Process(child.pid).environ()
        child.send_signal(signal.SIGCONT)
        assert reply.result().status == 200 and "SOME_API_KEY" not in given


def test_a_reader_that_stays_paused_gives_up_its_turn(front, paused, monkeypatch):
    monkeypatch.setattr(pdfs, "_LONGEST_SECONDS", 0.2)
    assert front.send("/hearthnet/text", pdf(says("One"))).status == 503
    assert paused().wait(30) == -signal.SIGKILL


@pytest.mark.parametrize("kill", [signal.SIGKILL, signal.SIGTERM])
def test_a_killed_reader_says_nothing_of_its_file(front, paused, kill):
    with ThreadPoolExecutor() as pool:
        for signals, status in ((kill, kill), 503), ((kill, signal.SIGCONT), 200):
            reply = pool.submit(front.send, "/hearthnet/text", pdf(says("One")))
            for each in signals:
                (child := paused()).send_signal(each)
                child.send_signal(signal.SIGCONT)
            assert reply.result().status == status

"""Pages that other programs make from known content are read rightly, or marked where they aren't.

Each kind of page draws its content from a seed. It yields the page's blocks, and a check of what was read.
"""

import os
import re
from random import Random

import pytest

from hearthnet.gateway.api import pdf_text
from hearthnet.gateway.api.pdf_fonts import UNKNOWN
from hearthnet.gateway.api.pdf_lines import CROSSED, DRAWING, FRAMED, HIDDEN
from hearthnet.gateway.api.pdf_marks import EMPTY
from tests.gateway.api.printers import Chromium, LibreOffice, Typst, furnish

pytestmark = pytest.mark.real

SEED = int(os.environ.get("SEED", 1))
WORDS = re.findall(
    r"\w+",
    """tenant pays rent before fifth day every month office finds quality goods jumping effort
little will minimum width shall notice given writing keys returned deposit repair""",
)
THAI = "ผู้เช่าต้องชำระค่าเช่าภายในวันที่ห้าของทุกเดือน"
SENTENCES = [
    "किराया तीन दिन में दिया जाएगा।",
    "स्थिति की पुष्टि प्रबंधक करेंगे।",
    "ভাড়া তিন দিনের মধ্যে দিতে হবে।",
    "வாடகை மூன்று நாட்களில் செலுத்தப்படும்",
    THAI,
    "Арендатор платит до пятого числа.",
    "Πληρώνεται εγκαίρως.",
    "租金应在每月五日之前支付。",
    "Người thuê phải trả tiền trước ngày mùng năm.",
]


def words(random, count):
    return " ".join(random.choices(WORDS, k=count))


def amount(random):
    return f"{random.randrange(1, 10 ** random.randint(3, 6)) / 100:,.2f}"


def reads(*parts):
    """A check that the page says just that, however it is spaced."""

    def check(text):
        assert " ".join(text.split()) == " ".join(parts)

    return check


def has_only(*parts):
    """A check that the page has just those words, in any order."""

    def check(text):
        assert sorted(text.split()) == sorted(" ".join(parts).split())

    return check


def prose(printer, random):
    parts = [words(random, count) for count in (3, 50, 2, 40)]
    title, first, stressed, rest = parts
    size = random.randint(8, 13)
    yield (
        [
            printer.line(*map(printer.bold, title.split()), size=20),
            printer.line(first, printer.underlined(stressed), rest, size=size),
        ],
        reads(*parts),
    )
    yield [printer.columns(flowing := words(random, 90))], reads(flowing)
    yield [printer.columns(flowing := words(random, 80).title())], reads(flowing)


def receipts_and_slides(printer, random):
    rows = [[words(random, 2), amount(random)] for _ in range(4)]
    table = printer.table(rows, [160, 70], random.randint(8, 12), False, "right")
    yield (
        [printer.line("Receipt"), printer.rule(), table, printer.rule()],
        reads("Receipt", *map(" ".join, rows)),
    )
    yield [printer.logo(), table], reads(DRAWING, *map(" ".join, rows), "[Pictures are left out]")
    items = [words(random, 3) for _ in range(3)]
    slide = [printer.line("Plans", size=32), printer.bullets(items, random.randint(14, 24))]
    yield slide, reads("Plans", *(f"• {each}" for each in items))


def under_headings(heads, rows):
    def check(text):
        assert "[" not in text
        top = next(line for line in text.splitlines() if heads[1] in line)
        spans = [found.span() for found in re.finditer(r"\S+", top)]
        for name, *values in rows:
            line = next(line for line in text.splitlines() if line.lstrip().startswith(name.split()[0]))
            read = [""] * len(heads)
            for found in re.finditer(r"\S+", line):
                at = min(range(len(heads)), key=lambda at: abs(sum(spans[at]) - sum(found.span())))
                if not found[0].isalpha() or found[0] == "x":
                    read[at] = found[0]
            assert read[1:] == values

    return check


def tables(printer, random):
    for ruled in True, False:
        heads, names = ["Details", "Debit", "Credit", "Balance"], ["Anna", "Boris", "Carla", "Dario", "Elena"]
        rows = [
            [
                f"{name} {'little will ' * random.randint(0, 3)}",
                *random.sample(["", amount(random)], 2),
                amount(random),
            ]
            for name in names
        ]
        align = random.choice(["left", "center", "right"])
        yield (
            [printer.table([heads, *rows], [210, 56, 56, 56], random.randint(7, 10), ruled, align)],
            under_headings(heads, rows),
        )
        heads = ["Name", "Mo", "Tu", "We", "Th", "Fr"]
        rows = [[name, *random.choices(["", "", "x", "8"], k=5)] for name in names]
        yield (
            [printer.table([heads, *rows], [50, *[random.randint(21, 26)] * 5], 9, ruled, "center")],
            under_headings(heads, rows),
        )


def forms(printer, random):
    for round in True, False:
        blocks, parts = [], []
        for _ in range(3):
            question, yes, size = words(random, 3), random.random() < 0.5, random.randint(9, 13)
            blocks.append(
                printer.line(
                    question, printer.box(yes, round), "Yes", printer.box(not yes, round), "No", size=size
                )
            )
            ticks = ["[ ]", "[x]"] if isinstance(printer, LibreOffice) else [EMPTY, DRAWING]
            parts += question, ticks[yes], "Yes", ticks[not yes], "No"
        yield blocks, reads(*parts)
    entries = [(name, amount(random)) for name in ("Income", "Debts")]

    def check(text):
        assert text.replace(FRAMED, "").replace("]", "").split() == [*entries[0], *entries[1]]

    yield [printer.line(name, printer.entry(value)) for name, value in entries], check
    options = random.sample(["No", "Yes", "Single", "Married"], 3)
    shown = [*options]
    shown[at], options[at] = printer.circled(options[at := random.randrange(3)]), f"{FRAMED}{options[at]}]"
    yield [printer.line("Circle one:", *shown)], reads("Circle one:", *options)


def choices(printer, random):
    looks = {"Underlined": printer.underlined, "Colour #cc0000": printer.red}
    for name, look in (looks | {"Bold": printer.bold, "Italic": printer.italic}).items():
        mark = f"[{name}: "
        blocks, parts = [], []
        for options, between in (["Yes", "No"], "/"), (["single", "gypsy", "not sure"], " "), ("12345", " "):
            question, chosen = words(random, 3).title() + random.choice("?:"), random.choice(options)
            shown = between.join(look(each) if each == chosen else each for each in options)
            blocks.append(printer.line(question, shown, size=random.randint(9, 13)))
            parts += question, between.join(f"{mark}{each}]" if each == chosen else each for each in options)
        yield blocks, reads(*parts)
        # A label gets no mark. What follows one may be an option, with the next on the line under it.
        name, value = words(random, 2), amount(random)
        labelled = [
            printer.line(look("Name:"), name),
            printer.line("Name:", look(name)),
            printer.line("Due", look(value)),
        ]
        yield labelled, reads("Name:", name, "Name:", f"{mark}{name}]", "Due", f"{mark}{value}]")
        options = random.sample(["Single", "Married", "I would rather not say"], 3)
        chosen = random.choice(options)
        listed = [look(each) if each == chosen else each for each in options]
        said = [f"{mark}{each}]" if each == chosen else each for each in options]
        yield [printer.line(each, size=12) for each in listed], reads(*said)
        yield [printer.bullets(listed, 12)], reads(*(f"• {each}" for each in said))
        # A table's head and its first column are no choices, though their cells have two lines.
        rows = [["Name", "Sum paid in all", "Day"], ["Anna", "12", "3"], ["Boris Carla Dario", "45", "6"]]
        shown = [
            [each if n and at else look(each) for at, each in enumerate(row)] for n, row in enumerate(rows)
        ]
        yield (
            [
                printer.line(first := words(random, 12), size=12),
                printer.table(shown, [70] * 3, 12, True, "left"),
            ],
            has_only(first, *map(" ".join, rows)),
        )
    rows = [["Item", *"ABCDE"], *([words(random, 1), *"12345"] for _ in range(4))]
    picked = [(n, random.randint(1, 5)) for n in range(1, 5)]
    heads, stripe = [(n, 0) for n in range(5)], [(2, at) for at in range(6)]
    for shaded, chosen in (picked, picked), (heads, []), (stripe, []):
        cells = ((each, (n, at) in chosen) for n, row in enumerate(rows) for at, each in enumerate(row))
        yield (
            [printer.table(rows, [90, *[40] * 5], random.randint(8, 12), True, "center", shaded)],
            reads(*(f"[Ground #dddddd: {each}]" if is_chosen else each for each, is_chosen in cells)),
        )


def strikes(printer, random):
    for how in printer.STRIKES:
        before, struck, after = (
            words(random, 2),
            random.choice([amount(random), words(random, 2)]),
            words(random, 2),
        )

        def check(text, before=before, struck=struck, after=after):
            assert HIDDEN not in text or re.search("[/X]", text)
            # Typed strikes may run on into the next word, or be cut off.
            text = " ".join(re.sub(f"[/X]|{re.escape(HIDDEN)}", "", text).split())
            assert text.startswith(f"{before} {CROSSED}") and text.count("]") == 1
            marked, rest = text.removeprefix(f"{before} {CROSSED}").split("]")
            assert struck in marked and (marked + rest).split() == f"{struck} {after}".split()
            assert after.split()[-1] in rest

        yield [printer.line(before, printer.struck(struck, how), after, size=random.randint(8, 16))], check


def stamps(printer, random):
    stamp, body = random.choice(["CANCELLED", "VOID", "PAID TWICE"]), words(random, 70)

    def check(text):
        assert stamp in text and (CROSSED in text or DRAWING in text)
        assert sorted(
            re.findall(r"\b[a-z]+\b", re.sub(r"\[(Overlapped.*?:|[A-Z][a-z -]+\])", "", text))
        ) == sorted(body.split())

    yield [printer.stamp(stamp), printer.line(body)], check


def numbers(printer, random):
    for large in True, False:
        whole, over, under = (str(random.randrange(1, 10 ** random.randint(1, 3))) for _ in range(3))
        line = printer.line("Add", whole, printer.fraction(over, under, large), "cups")
        yield [line], reads("Add", whole, f"[{over} over {under}]", "cups")
    power = str(random.randrange(2, 30))
    yield [printer.line("About", printer.power("10", power), "cells")], reads(f"About 10^{{{power}}} cells")
    key, letter = random.choice([("m", "μ"), ("W", "Ω"), ("D", "Δ")])
    yield [printer.line("Give 50", printer.symbol(key) + "g", "daily")], reads(f"Give 50 {letter}g daily")
    yield [printer.line(printer.large("$19"), "buys 12 500 ml")], reads("$19 buys 12 500 ml")
    rows = [[name, str(random.randrange(100, 999))] for name in ("Sales", "Costs", "Profit")]
    yield [printer.sum(rows)], reads(*map(" ".join, rows))


def formulas(printer, random):
    """Among lines of prose, which their raised parts come close to."""
    if isinstance(printer, Typst):
        a, b, c = random.sample("23456789", 3)
        for formula, said in (
            (f"sqrt({a}) + {b}", f"√ [Bar over: {a}] + {b}"),
            (f"sqrt({a} + {b})", f"√ [Bar over: {a} + {b}]"),
            (f"(sqrt({b}) {a})/{c}", f"[√ [Bar over: {b}] {a} over {c}]"),
            (f"({a}/{b})/{c}", f"[[{a} over {b}] over {c}]"),
            (f"{a}^({b}^{c})", f"{a}^{{{b}^{{{c}}}}}"),
            (f"{a}^({b}/{c})", f"{a}^{{[{b} over {c}]}}"),
            (f"0.{a}overline({b})", f"0.{a} [Bar over: {b}]"),
        ):
            before, after = words(random, 22), words(random, 22)
            yield [printer.line(before, f"${formula}$", after)], reads(before, said, after)
        yield [printer.line("It is", "$root(3, 64)$", "long.")], reads("It is √^{3} [Bar over: 64] long.")
    if isinstance(printer, Chromium):
        rows = "<tr><td>125<tr><td style='border-bottom: 1px solid'>250<tr><td>375"
        yield (
            [f"<table style='border-collapse: collapse; font: 10pt sans-serif'>{rows}</table>"],
            reads("125 250 375"),
        )


def scripts(printer, random):
    lines = random.sample(SENTENCES, len(SENTENCES))
    if isinstance(printer, Typst):  # Its own map has a Thai accent stand for the whole syllable.
        lines.remove(THAI)
        yield [printer.line(THAI)], lambda text: UNKNOWN in text or reads(THAI)(text)
    yield [printer.line(printer.text(each), size=random.randint(10, 16)) for each in lines], reads(*lines)


KINDS = prose, receipts_and_slides, tables, forms, strikes, stamps, numbers, formulas, scripts


@pytest.mark.parametrize("program", [LibreOffice, Chromium, Typst])
def test_printed_pages_are_read_as_they_were_written(request, tmp_path, monkeypatch, program):
    furnish(tmp_path, monkeypatch)
    printer = program(request.getfixturevalue("browser") if program is Chromium else tmp_path)
    random = Random(SEED)
    cases = [(kind.__name__, *case) for _ in range(3) for kind in KINDS for case in kind(printer, random)]
    cases += [("choices", *case) for _ in range(3) for case in choices(printer, random)]
    (tmp_path / "pages.pdf").write_bytes(file := printer.print([blocks for _, blocks, _ in cases]))
    # Not through a gateway, whose reader gives way to all other tests, and may then take too long.
    texts = [each.partition("\n")[2] for each in pdf_text._pages(file)]
    wrong = []
    for (kind, _, check), text in zip(cases, texts, strict=True):
        try:
            check(text)
        except (AssertionError, StopIteration) as error:
            wrong.append(f"{kind}, page {cases.index((kind, _, check)) + 1}: {error}\n{text}")
    assert not wrong, "\n".join(wrong)


def test_the_index_of_a_browsers_root_is_not_read_as_a_power(browser):
    root = "It is <math><mroot><mn>64</mn><mn>3</mn></mroot></math> long."
    # It depends on how the sign and the bar fall on the pixels.
    pages = [[f"<p style='font-size: {8 + n / 10}pt; padding: {n % 7}px'>{root}</p>"] for n in range(60)]
    assert not [text for text in pdf_text._pages(Chromium(browser).print(pages)) if "64^{3}" in text]


@pytest.mark.parametrize("program", [Chromium, Typst])
def test_a_root_in_a_power_stays_in_it(request, tmp_path, monkeypatch, program):
    furnish(tmp_path, monkeypatch)
    printer = program(request.getfixturevalue("browser") if program is Chromium else tmp_path)
    formulas = {
        Chromium: {
            "3<sup>√4</sup>": "3^{√ 4}",
            "2<sup>5√n</sup>": "2^{5 √ n}",
            "x<sub>√2</sub>": "x_{√ 2}",
            "3√4": "3 √ 4",
        },
        Typst: {
            "$3^sqrt(4)$": "3^{√ [Bar over: 4]}",
            "$3^(-sqrt(4))$": "3^{\N{MINUS SIGN} √ [Bar over: 4]}",
            "$3^overline(4)$": "3^{[Bar over: 4]}",
            "$3^sqrt(1/2)$": "3^{√ [Bar over: [1 over 2]]}",
            "$3 sqrt(4)$": "3 √ [Bar over: 4]",
            "$3 sqrt(1/2)$": "3 √ [Bar over: [1 over 2]]",
        },
    }[program]
    cases = [(formula, size) for formula in formulas for size in (10, 12, 15)]
    file = printer.print([[printer.line("It is", formula, "long.", size=size)] for formula, size in cases])
    read = [text.partition("\n")[2] for text in pdf_text._pages(file)]
    assert read == [f"It is {formulas[formula]} long." for formula, _ in cases]


def read_as_marked(printer, pages, look, name):
    """Each page is a paragraph, in which _this_ has that look. Words marked by that name come back so."""
    shown = (re.sub("_(.+?)_", rf"<span style='{look}'>\1</span>", printer.text(each)) for each in pages)
    blocks = [[printer.line(each.replace("\n", "<br>"))] for each in shown]
    texts = (" ".join(each.split()[2:]) for each in pdf_text._pages(printer.print(blocks)))
    return [re.sub(rf"\[{name}: (.+?)\]", r"_\1_", each) for each in texts]


@pytest.mark.parametrize(
    ("look", "name"),
    [
        *((f"text-decoration: underline {each}", "Underlined") for each in ("solid", "dotted", "dashed")),
        ("font-weight: bold", "Bold"),
        ("font-style: italic", "Italic"),
        ("color: blue", "Colour #0000ff"),
    ],
)
def test_the_choices_of_common_forms_are_marked(browser, look, name):
    gap = "\N{NO-BREAK SPACE}" * 5
    lines = [
        f"Smoker? _Yes_ / No {gap} Diabetic? Yes / _No_",
        f"smoker? _yes_ no {gap} diabetic? yes _no_",
        "Smoker? _Yes_ No Diabetic? Yes _No_",
        "Allergies? _Yes_ / No If yes, which:",
        "Sex: M / _F_ Age: 41",
        f"Sex: M / _F_ {gap} Age: 41\nHand: _left_ right {gap} Size: 9",
        "_Mr_ / Mrs / Other:",
        "Mr / Mrs / _Other:_",
        "Gift: £500 _£1,000_ £2,000",
        "Slot: 9:00 _10:30_ 12:00",
        "Age: _<18_ 18-65 >65",
        "Tested? Yes No _N/A_",
        "Rating: -2 _-1_ 0 1 2",
        "Children: _None_ / 1",
        "Children: _None_ 1 2 3",
        "Reply: _I will not be able to come_ / I will come",
        "Reply: _I will not be able to come_ I will come",
        "Smoker?\n_Yes_\nNo",
        "Smoker: _Yes_\nNo",
        "None _1_",
        "Smoker? Yes/_No_/Sometimes",
        "Smoker?\n_yes_\nno",
        "Rooms\n1\n_2_\n3",
        "Mr\nMrs\n_Other:_",
        # These have the shape of running prose.
        f"{words(Random(1), 30)}? _Yes_ No If so, say when.",
        f"{words(Random(1), 30)}? _yes_ no. If so, say when.",
        f"{words(Random(1), 30)} 1 2 _3_ 4",
        f"{words(Random(1), 30)}. _agree_ disagree",
        "by post to my home every single month\n_by email to the address given above_\nby telephone",
        "a) do you smoke at home? _yes_ no\nb) do you smoke at work? yes _no_",
        "Do you smoke? _Yes_ No If so, say what.\nDo you drink? Yes _No_ If so, say what.",
        f"{words(Random(1), 30)} and I _do_ / do not agree that the {words(Random(2), 30)}.",
        f"{words(Random(1), 8)} and I do /\n_do not_ agree that the {words(Random(2), 30)}.",
    ]
    assert read_as_marked(Chromium(browser), lines, look, name) == [" ".join(each.split()) for each in lines]


@pytest.mark.parametrize("rules", ["border: 1px solid", "border-block: 1px solid"])
def test_a_tables_own_style_gets_no_mark_and_a_choice_in_it_does(browser, rules):
    style = f"""<style>table {{border-collapse: collapse}} td, th {{{rules}; padding: 6px 20px}}
        tr:nth-child(odd) {{background: #eee}} tr:first-child {{background: navy; color: white}}</style>"""
    rows = "<tr><th>Food<td>{}<td>{}<tr><th>Room<td>{}<td>{}<tr><th>Staff<td>Good<td>Bad"
    picks = ["Good", "Bad"] * 2, ["<b>Good</b>", "Bad"] * 2, ["Good", "<b>Bad</b>"] * 2
    pages = [[f"{style}<table><tr><th>Item<th>A<th>B{rows.format(*each)}</table>"] for each in picks]
    marked = [re.findall(r"\[(.+?)\]", each)[1:] for each in pdf_text._pages(Chromium(browser).print(pages))]
    assert marked == [[], ["Bold: Good"] * 2, ["Bold: Bad"] * 2]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A table's head and stripes look the same")
def test_a_chosen_row_of_a_ruled_table_is_marked(browser):
    printer, rows = Chromium(browser), [["Plan", "Price"], ["Small", "10"], ["Large", "20"]]
    pages = [[printer.table(rows, [70] * 2, 10, True, "left", [(n, 0), (n, 1)])] for n in (1, 2)]
    first, second = (each.split()[2:] for each in pdf_text._pages(printer.print(pages)))
    assert first != second


LEASE = "The tenant shall pay the rent on the fifth day of each month and keep the rooms in good order. "


def read_from_typst(folder, *pages):
    file = Typst(folder).print([[f"#[{each}]"] for each in pages])
    return [" ".join(each.split()[2:]) for each in pdf_text._pages(file)]


def test_a_fraction_of_symbols_with_small_letters_keeps_its_bar(tmp_path):
    read = read_from_typst(tmp_path, '$ "Na"/"K" $', '$ (3 "Hb")/100 $', 'Let $overline("Re")$ be 3.')
    assert read == ["[Na over K]", "[3 Hb over 100]", "Let [Bar over: Re] be 3."]


def test_an_italic_letter_that_hangs_over_the_next_strikes_nothing_out(tmp_path):
    read = read_from_typst(tmp_path, "They agreed (see _Wolf_).", "Let _f_(_x_) be 3.")
    assert not [each for each in read if CROSSED in each]


def test_each_part_of_a_power_keeps_its_mark(tmp_path):
    [read] = read_from_typst(tmp_path, "About 10#super(typographic: false)[#strike[3] #underline[4]] cells.")
    assert read == f"About 10^{{{CROSSED}3] [Underlined: 4]}} cells."


@pytest.mark.parametrize(
    "form",
    [
        "Smoker #table(columns: 2, {}) Status #table(columns: 2, {})",
        "#rect[Smoker #table(columns: 2, {}) Status #table(columns: 2, {})]",
        "#table(columns: 2, table.cell(colspan: 2)[Smoker], {}, table.cell(colspan: 2)[Status], {})",
    ],
)
def test_the_left_options_of_separate_questions_are_no_column_of_headings(tmp_path, form):
    [read] = read_from_typst(tmp_path, form.format("underline[Yes], [No]", "underline[Married], [Alone]"))
    assert read == "Smoker [Underlined: Yes] No Status [Underlined: Married] Alone"


def test_ordinary_prose_and_ruled_tables_get_no_mark(tmp_path):
    level = "stroke: (_, y) => (bottom: .5pt)"
    read = read_from_typst(
        tmp_path,
        f"{LEASE * 2} See _Bleak House_ for *that*. Note: it is #underline[long]. Why? It is _old_. {LEASE}",
        f'{LEASE * 2} Ask at #text(blue, underline("https://example.org/rent")) today. {LEASE}',
        f"*1. Rent*\n\n{LEASE * 4}\n\n*2. Notice*\n\n{LEASE * 4}\n\nShe _never_ gave it.",
        f"{LEASE * 4}\n\n#emph[{LEASE * 4}]\n\n{LEASE * 4}",
        f'#set page(numbering: "1"); #text(rgb("#333333"))[{LEASE * 6}]',
        f"#set page(header: emph[The lease]); {LEASE * 6}",
        "#table(columns: 2, fill: (_, y) => if y == 1 { silver }, [A], [B], [Ann], [], [Bob], [x])",
        "#table(columns: 2, table.cell(colspan: 2)[*Sales*], [*2023*], [*2024*], [10], [12])",
        "#table(columns: 2, [*Food*], [1], [*Room*], [], [*Staff*], [3])",
        "#table(columns: 4, [*Name*], [Ann], [*Town*], [Leeds], [*Role*], [Clerk], [*Team*], [Sales])",
        f"{LEASE} #table(columns: 2, {level}, [*Item*], [*Sum*], [Tea], [3], [Cake], [4])",
        f"{LEASE} #table(columns: 2, inset: 3pt, {level}, [Item], [Sum], [Tea], [3], [Cake], [])",
    )
    assert not [each for each in read if "[" in each]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Stress looks the same")
def test_a_choice_within_a_sentence_of_prose_is_marked(tmp_path):
    [read] = read_from_typst(tmp_path, f"{LEASE} I #underline[accept] or decline the offer. {LEASE}")
    assert "[" in read


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A list of options looks the same")
def test_the_head_of_a_table_of_one_column_gets_no_mark(tmp_path):
    assert read_from_typst(tmp_path, "#table([*Name*], [Ann], [Bob])") == ["Name Ann Bob"]


def test_a_highlighted_power_stays_a_power(tmp_path):
    box, raised = "#box(fill: yellow, outset: 3pt)[{}]".format, "#super(typographic: false)[3]"
    read = read_from_typst(
        tmp_path, *(f"Take {box(each + raised)} cells daily." for each in ("10", "5 x 10"))
    )
    assert all("[Drawing around: " in each and "10^{3}]" in each for each in read), read


def test_a_listed_option_keeps_its_mark_in_a_question_that_wraps(tmp_path):
    lists = (
        "asthma, #underline[gout], mumps.",
        "#underline[Gout], Asthma.",
        "asthma, mumps, #underline[gout].",
    )
    read = read_from_typst(tmp_path, *(f"{LEASE * 3} Underline all that apply: {each}" for each in lists))
    assert all("[underlined: gout" in each.lower() for each in read), read


def test_a_small_framed_word_that_stands_a_little_high_is_no_power(tmp_path):
    badge = "#box(fill: yellow, inset: 2pt, move(dy: -2pt, text(8pt)[3]))"
    power = "#box(fill: yellow, outset: (y: 3pt))[#super(typographic: false)[3]]"
    read = read_from_typst(tmp_path, f"Take 10 {badge} times daily.", f"Take 10{power} cells daily.")
    assert read[0] == "Take 10 [Drawing around: 3] times daily." and "^{3}" in read[1], read

"""Nothing that could act by itself is shown before release, and nothing is changed or lost."""

import itertools

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from hearthnet.gateway.holdback import CallHoldback, Holdback
from hearthnet.gateway.outcome import AuditState, Options
from hearthnet.lab.network import Network
from hearthnet.ledger.records import Parameters
from hearthnet.models.request import Message, Request
from hearthnet.models.tool_calls import OPEN
from tests.gateway.rig import completed, tool_request, town

# Each is split at "|": what comes before may be shown, and what comes after must not be.
ACTIVE = [
    'Sure. |<tool_call>{"name":"run","arguments":{}}</tool_call>',
    "See |![a](http://x.example/a.png)",
    "|![a][b]\n\n[b]: //x.example",
    "[b]|: //x.example\n\n![b]",
    "See https|://x.example/a",
    "See WWW|.x.example",
    "Source|::: www.x.example",
    "Source |```www.x.example",
    "Source |~~~ www.x.example",
    "[a]|(x.example)",
    "[a][b]\n\n> - [b]|:\n> http:x.example",
    "[a\\]]|: //x.example",
    "[a\\[b]|: //x.example",
    "a[b]|://x.example",
    '"https|:\\/\\/x.example"',
    '"https|:/\\/x.example"',
    '"[a]\\n\\n[a]|: //x.example"',
    '"[a]\\n\\n\\u200b[a]|: //x.example"',
    '"[a]|\\u200b(x.example)"',
    "[a]|\u200b(x.example)",
    "[a]|<br>(x.example)",
    "https|:/\u200b/x.example",
    "https:/|<br>/x.example",
    "```\n|![a](//x.example)",
    "a |<IMG\nSRC=//x.example>",
    "|<img/src=//x.example>",
    "|<style>@import '//x.example'</style>",
    "|<script>fetch('//x.example')</script>",
    "|<svg><image href='//x.example'/></svg>",
    "|<link rel=dns-prefetch href=//x.example>",
    "|<meta http-equiv=refresh content='0;//x.example'>",
    "|<object data=//x.example>",
    "|<video poster=//x.example>",
    "|<table background=//x.example>",
    '|<p title=">"style="background:url(//x.example)">',
    "> |<p\n> style\n> ='background:url(//x.example)'>",
    "|<details open ontoggle=fetch('//x.example')>",
    "|<div title='\n\n' style\\=background:url(//x.example) *x*",
    "|``` mermaid\nflowchart\nA@{ img: '//x.example' }",
    "|```&#109;ermaid\n",
    "|~~~\u00a0mermaid\n",
    "|```{.mermaid}\n",
    "|:::mermaid\n",
    "|<pre class='mermaid'>",
    "*x*{style|=background:url(//x.example)}",
    "*x*{style/|=background:url(//x.example)}",
    "x\n{: .|mermaid }",
    "!|\x02[x](//x.example)",
    "!|\r[x](//x.example)",
    "|!\u200b[x](//x.example)",
    '"|\\u0021[x](//x.example)"',
    '"|!\\b[x](//x.example)"',
    '"|!\\u200b[x](//x.example)"',
    "!|<think></think>[x](//x.example)",
    "<think>!|</think>\n[x](//x.example)",
    "<think></think>|</think>",
    "!|<br>[x](//x.example)",
    "|<!-- <br> -->",
    "$$|\\style{background:url(//x.example)}{x}$$",
    "$$|\\bbox[background:url(//x.example)]{x}$$",
    "$$|\\fcolorbox{red;background:url(//x.example)}{red}{x}$$",
    "$$|\\unicode[a;background:url(//x.example)]{65}$$",
    "$$|\\def\\a{x}$$",
    "$$\\st|&#121;le{background:url(//x.example)}{x}$$",
    "$$|&bsol;style{background:url(//x.example)}{x}$$",
    "$$\\sty|<br>le{background:url(//x.example)}{x}$$",
    "$$|\\sty\u200ble{background:url(//x.example)}{x}$$",
]

HARMLESS = [
    "Hello! No link: [1] (see a/b), a:/b // www or so.",
    "def f(a: list[int]) -> dict[str, list[int]]:\n    if a[0][1]: return g()[2:]",
    "```c++\r\nfor (i = 0; i < n; i += 1) { cout << (a[i] != 0) <= 2 === b; }\r\n```\n",
    "\n<think>Is 1 < 2?\n</think>\n\n| a<br>b | `c` <",
    "style=plain; a mermaid ~~sang~~ in C:\\users \\u00e9.",
    "$$\\left(\\frac{a}{b} &\\color{red} \\displaystyle x\\right)$$ R&D &amp; C:\\Users\\Default\\Letters.",
]


def run(pieces: list[str], before: str = "") -> tuple[str, Holdback]:
    holdback = Holdback(before)
    return "".join(map(holdback.feed, pieces)), holdback


def every_cut(text: str) -> list[list[str]]:
    return [list(text), *([text[:n], text[n:]] for n in range(len(text)))]


@pytest.mark.parametrize("case", ACTIVE, ids=lambda case: ascii(case[:24]))
def test_active_text_is_held_wherever_it_is_cut_and_released_unchanged(case):
    text = case.replace("|", "") + " And more."
    for pieces in every_cut(text):
        shown, holdback = run(pieces)
        assert holdback.holding and case.partition("|")[0].startswith(shown)
        assert shown + holdback.release() == text


@pytest.mark.parametrize("text", HARMLESS)
def test_ordinary_text_and_code_flow(text):
    for pieces in every_cut(text):
        shown, holdback = run(pieces)
        assert not holdback.holding and len(shown) >= len(text) - 1
        assert shown + holdback.release() == text


WORDS = [
    "!",
    "[",
    "<",
    ">",
    "img",
    "tool_call",
    "p",
    " ",
    " " * 9,
    "\n",
    "style",
    "=",
    "on",
    "load",
    "`",
    "é",
    *("<think>", "</think>", "<br>", "```", "{", "mer", "maid", "\r", "\\", "u002", ":"),
    *("]", "(", "/", "ww", "w", ".", "\u200b"),
    "x" * 60,
]
PIECES = st.lists(st.lists(st.sampled_from(WORDS), max_size=5).map("".join), max_size=12)


@settings(derandomize=True, deadline=None, max_examples=500)
@given(PIECES)
def test_cutting_changes_nothing_and_what_was_shown_is_harmless_by_itself(pieces):
    shown, holdback = run(pieces)
    assert holdback.holding == run(["".join(pieces)])[1].holding
    assert not run([shown])[1].holding
    assert shown + holdback.release() == "".join(pieces)


@pytest.mark.parametrize("piece", ["<", "`", "!", " ", " m", "a", "<br>"])
def test_work_for_each_piece_does_not_grow_with_the_answer(piece):
    shown, holdback = run(["{ ", *[piece] * 5000])
    assert not holdback.holding and len(holdback._context) + len(holdback.release()) < 100
    assert len(shown) > 4990


@pytest.mark.parametrize("case", ACTIVE, ids=lambda case: ascii(case[:24]))
def test_active_text_is_held_wherever_the_answer_takes_over_from_the_request(case):
    text = case.replace("|", "") + " And more."
    for cut in range(len(text)):
        shown, holdback = run(list(text[cut:]), before=text[:cut])
        assert holdback.holding and case.partition("|")[0][cut:].startswith(shown)
        assert shown + holdback.release() == text[cut:]


def test_a_gateway_has_jurors_pass_an_answer_that_finishes_the_requests_markup():
    network = Network(1, parameters=Parameters(audit_rate=0.0)).start()
    states = []
    for before in ("Here it is", "Here it is <img src="):
        reading = network.ask(Request("standin", (Message("assistant", before),), seed=1, max_tokens=8))
        network.finish(reading)
        states.append(reading.endings[0].audit)
    assert states == [AuditState.NOT_DRAWN, AuditState.PASSED]


@settings(derandomize=True, deadline=None, max_examples=300)
@given(st.lists(st.sampled_from(["<", "<to", "tool", "ol_call>", "_call>", "![a](//x)", "x" * 60])))
def test_a_client_that_loads_nothing_is_shown_all_up_to_the_first_call(pieces):
    holdback, text = CallHoldback(), "".join(pieces) + "."
    shown = "".join(map(holdback.feed, [*pieces, "."]))
    assert (shown, holdback.holding) == (text.partition(OPEN)[0], OPEN in text)
    assert shown + holdback.release() == text


def test_jurors_pass_only_the_calls_of_a_client_that_loads_nothing():
    network, markup = town(), Request("standin", (Message("assistant", "<img src="),), seed=1, max_tokens=8)
    readings = [network.ask(each, Options(calls_only=True)) for each in (markup, tool_request())]
    assert [completed(network, each).audit for each in readings] == [AuditState.NOT_DRAWN, AuditState.PASSED]


ELEMENTS = """
a applet area audio base bgsound blockquote body button col colgroup del div embed feImage fencedframe
form frame html iframe image img input ins isindex link marquee meta my-element object p picture portal q
script source table tbody td tfoot th thead tr track use video
"""

ATTRIBUTES = [
    *(
        f"{name}=URL"
        for name in ("background", "cite", "data", "href", "imagesrcset", "lowsrc", "ping", "poster")
    ),
    *(f"{name}=URL" for name in ("src", "srcset", "xlink:href", "attributionsrc")),
    *(f"{name}='url(URL#a)'" for name in ("clip-path", "cursor", "fill", "filter", "mask")),
    "rel=stylesheet href=URL",
    "type=image src=URL",
    "style='background:url(URL)'",
]


def test_no_element_with_an_attribute_is_let_through():
    for element, attribute in itertools.product(ELEMENTS.split(), ATTRIBUTES):
        shown, holdback = run([f"<{element} {attribute}>x"])
        assert holdback.holding and not shown


@pytest.mark.parametrize("fence", ["::: ", "```", "~~~ "])
def test_a_link_that_ends_an_answer_as_a_fences_label_is_held(fence):
    holdback = Holdback()
    assert holdback.feed(f"Source {fence}www.x.example") == "Source " and holdback.holding

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from hearthnet.models.call_forms import renderer_for
from hearthnet.models.catalog import BUILT_IN
from hearthnet.models.ending import ending_is_valid
from hearthnet.models.engine import Answer, Finish, Token
from hearthnet.models.quotes import DOUBT, VEIL, WHOLE, unveiled
from hearthnet.models.request import ToolCall
from hearthnet.models.standin import STANDIN
from hearthnet.models.standin.tokenizer import END, tokenize
from hearthnet.models.text import Marks, Renderer, Thoughts
from hearthnet.models.tool_calls import ToolCallParser, format_call
from tests.models.support import ask


@settings(derandomize=True, max_examples=300)
@given(st.text("abé😀", max_size=30), st.text("abé😀", min_size=1, max_size=4), st.integers(1, 5))
def test_rendering_gives_whole_characters_up_to_the_stop_string(text, stop, size):
    renderer = Renderer(ask(stop=(stop,)))
    data = text.encode()
    shown = [renderer.feed([Token(0, data[i : i + size])]) for i in range(0, len(data), size)]
    assert "".join(shown) + renderer.flush() == text.split(stop)[0]


A, B, C = tokenize(b"aaaabbbbcccc")


@pytest.mark.parametrize(
    ("tokens", "finish", "stop", "valid"),
    [
        ((A, B, C), Finish.LENGTH, (), True),
        ((A, B), None, (), True),
        ((A, END), Finish.STOP, (), True),
        ((A, B), Finish.STOP, ("ab",), True),
        ((A, B, C), Finish.STOP, ("c",), True),
        ((A, B), Finish.LENGTH, (), False),
        ((A, B), Finish.STOP, (), False),
        ((), Finish.STOP, (), False),
        ((A, B, C), Finish.STOP, (), False),
        ((A, END, B), None, (), False),
        ((A, B, C), Finish.LENGTH, ("ab",), False),
        ((A, B, C, A), None, (), False),
    ],
)
def test_the_finish_reason_must_follow_from_the_tokens(tokens, finish, stop, valid):
    assert ending_is_valid(STANDIN, ask(max_tokens=3, stop=stop), Answer(tokens, 0, 9, finish)) == valid


@pytest.mark.parametrize("size", [1, 2, 7, 1000])
def test_tool_calls_are_found_however_the_text_is_cut(size):
    call = ToolCall("tide", r'{"town":"Tromsø \"</tool_call>\\","tag":"</tool_call>"}')
    text = f"a <b {format_call(call)}<tool_call>broken</tool_call> c <tool_call>{{</tool"
    parser = ToolCallParser()
    parts = [part for i in range(0, len(text), size) for part in parser.feed(text[i : i + size])]
    assert parts.count(call) == 1
    assert "".join(format_call(call) if part == call else part for part in parts) + parser.flush() == text


@pytest.mark.parametrize("rest", ["<tool_", '<tool_call>{"name":"ti'])
def test_half_a_call_is_left_out_of_an_answer_that_was_cut(rest):
    parser = ToolCallParser()
    assert [*parser.feed("Looking." + rest), parser.flush(cut=True)] == ["Looking.", ""]


@pytest.mark.parametrize(
    "number", ["1.234567890123456789", "0.99999999999999999", "2.5e400", "1e-400", "1.5"]
)
def test_a_call_keeps_the_digits_of_its_numbers(number):
    call = ToolCall("pay", f'{{"sum":[{number}]}}')
    assert ToolCallParser().feed(format_call(call)) == [call]


def rendered(model, text, size, **fields):
    renderer, data = renderer_for(BUILT_IN[model], ask(**fields)), text.encode()
    shown = [renderer.feed([Token(0, data[i : i + size])]) for i in range(0, len(data), size)]
    return "".join(shown) + renderer.flush()


@pytest.mark.parametrize("size", [1, 3, 200])
@pytest.mark.parametrize("thought", ["", "<think>Use <response></response></think>"])
@pytest.mark.parametrize(
    ("written", "shown"),
    [
        ("<response>Oslo</response>", "Oslo"),
        (" <response>Oslo</response>\n", "Oslo"),
        ("<response><response>1</response></response>", "<response>1</response>"),
        ("<response>End with </response> there.</resp", "End with </response> there."),
        ("<response>no</response>\n\nHere is why.", "no\n\nHere is why."),
        (
            "<response><response>\n1\n</response>\nis XML</response>\nSo.",
            "<response>\n1\n</response>\nis XML\nSo.",
        ),
        ("Use <response></response>", "Use <response></response>"),
        ("<result>", "<result>"),
        ("<", "<"),
    ],
)
def test_granites_answer_loses_the_tags_that_its_template_asks_for(thought, written, shown, size):
    assert rendered("granite-3.3-2b", thought + written, size, thinking=True) == thought + shown


def test_response_tags_are_text_unless_the_template_asked_for_them():
    text = "<think>So.</think><response>a<b</response>"
    assert rendered("granite-3.3-2b", text, 1) == rendered("smollm2-135m", text, 1, thinking=True) == text
    assert rendered("granite-3.3-2b", text, 1, thinking=True, stop=("<",)) == "<think>So.</think>a"


@pytest.mark.parametrize(
    ("written", "thought", "said"),
    [
        ("\n[THINK]Stop. 41?[/THINK]\n\n42. Stop. More", "Stop. 41?", "42. "),
        ("[THINK][/THINK]42", "", "42"),
        ("[THINK]</think>41 [THINK][/THINK]42", "</think>41 [THINK]", "42"),
        ("[THINK]Cut </thi", "Cut </thi", ""),
        ("[THIN] or [THINK]a[/THINK]", "", "[THIN] or [THINK]a[/THINK]"),
        ("[THI", "", "[THI"),
    ],
)
def test_a_thought_in_a_models_own_marks_comes_apart_however_its_tokens_are_grouped(written, thought, said):
    model = replace(STANDIN, features=(Marks("[THINK]", "[/THINK]").feature,))
    for pieces in list(written), *([written[:n], written[n:]] for n in range(len(written))):
        renderer, thoughts = Renderer(ask(stop=("Stop",)), model), Thoughts()
        text = "".join(renderer.feed([Token(0, piece.encode())]) for piece in pieces) + renderer.flush()
        parts = zip(thoughts.feed(text), thoughts.flush(), strict=True)
        assert tuple(unveiled("".join(each)) for each in parts) == (thought, said)


def test_a_host_cannot_write_the_signs_that_are_taken_out_of_an_answer():
    """Or one could part the characters of a link, which would be joined after the hold-back."""
    assert unveiled(rendered("standin", f"!{VEIL}[a]{DOUBT}({WHOLE}", 1)) == "!\ufffd[a]\ufffd(\ufffd"


@pytest.mark.parametrize("size", [1, 200])
@pytest.mark.parametrize("stop", ["</think>", "k> is", "tag"])
def test_a_stop_string_is_found_in_and_after_a_quoted_mark(stop, size):
    text = "The </think> is a tag."
    assert unveiled(rendered("smollm3-3b", text, size, stop=(stop,))) == text.partition(stop)[0]

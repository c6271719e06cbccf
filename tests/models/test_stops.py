"""A stop string ends prose, and never a thought, a tool call or required JSON."""

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from hearthnet.models.call_forms import Translator, renderer_for
from hearthnet.models.ending import Ending
from hearthnet.models.engine import Finish, Token
from hearthnet.models.quotes import unveiled
from hearthnet.models.request import Message
from hearthnet.models.standin import STANDIN, reference
from hearthnet.models.text import Thoughts
from tests.models.support import TIDE, ask, text_of
from tests.models.test_call_forms import OBJECTS, REQUEST, TAGGED, calls_in, model_with

CALL = '<tool_call>{"name":"tide","arguments":{"town":"</tool_call> STOP"}}</tool_call>'
OWN_CALLS = '<tool_call>note={"text":" STOP"}</tool_call><tool_call>note={"text":"STOP"}</tool_call>'


def tokens_of(pieces):
    return [Token(1, piece.encode()) for piece in pieces]


def ended(model, request, tokens, size):
    """What the user is shown of tokens that come `size` at a time, and how many the host sends."""
    ending, renderer, shown, count = Ending(model, request, 1), renderer_for(model, request), "", 0
    for start in range(0, len(tokens), size):
        batch = tokens[start : start + size]
        count += (taken := ending.admit(batch))
        shown += renderer.feed(batch[:taken])
    assert (ending.finish is Finish.STOP) == bool(renderer.stop)
    return shown + renderer.flush(), count


@pytest.mark.parametrize(
    ("form", "fields", "stop", "kept", "cut"),
    [
        (None, {}, "STOP", "<think>No STOP.</think>Yes. ", "STOP More."),
        (None, {}, "\n", "\n<think>\nSo.\n</think>\n\nYes.", "\nMore."),
        (None, {}, "think", "<think>So.</think>I ", "think so."),
        (None, {}, "\n", "", "\nNo thought."),
        (None, {"schema": "{}"}, "STOP", '{"STOP":1}', ""),
        (None, {"tools": (TIDE,), "must_call": True}, "STOP", CALL, ""),
        (None, {"tools": (TIDE,)}, "STOP", f"Wait. {CALL} Then ", f"STOP {CALL}"),
        (None, {"tools": (TIDE,)}, "tool", f"{CALL}{CALL} <", "tools>"),
        (None, {"tools": (TIDE,)}, "</tool_call>", CALL, ""),
        (None, {}, "STOP", CALL.partition("STOP")[0], "STOP"),
        (None, {"messages": (Message("assistant", "Raw"),)}, "STOP", "<think>", "STOP</think>"),
        (TAGGED, {"tools": REQUEST.tools}, "STOP", OWN_CALLS, ""),
        (TAGGED, {"tools": REQUEST.tools}, "STOP", f"{CALL} ", "STOP"),
        (OBJECTS, {"tools": REQUEST.tools}, "STOP", '[CALL]note[ARGS]{"text":"> STOP"}', ""),
    ],
)
@pytest.mark.parametrize("size", [1, 3, 1000])
def test_only_prose_is_searched(form, fields, stop, kept, cut, size):
    model, request = model_with(form) if form else STANDIN, replace(ask(stop=(stop,)), **fields)
    assert ended(model, request, tokens_of(kept + cut), size)[0] == kept


PIECES = ["<think>", "</think>", "<tool_call>", "</tool_call>", "[CALL]", *'<>{"\\\n ab', "<t", "["]


@settings(derandomize=True, max_examples=500, deadline=None)
@given(
    st.lists(st.sampled_from(PIECES), max_size=14),
    st.lists(st.text('<>t"\n ab', min_size=1, max_size=2), min_size=1, max_size=2),
    st.sampled_from([STANDIN, model_with(TAGGED), model_with(OBJECTS)]),
)
def test_hosts_jurors_and_gateways_agree_however_the_tokens_are_grouped(pieces, stops, model):
    request, tokens = replace(REQUEST, stop=tuple(stops)), tokens_of(pieces)
    shown, count = ended(model, request, tokens, 1)
    assert (shown, count) == ended(model, request, tokens, 3) == ended(model, request, tokens, 99)
    assert "".join(pieces).startswith(unveiled(shown))


@pytest.mark.parametrize("fields", [{"schema": TIDE.parameters}, {"tools": (TIDE,)}])
def test_no_stop_string_cuts_the_stand_in_s_json(fields):
    whole = text_of(reference(STANDIN, ask(**fields)).tokens)
    assert text_of(reference(STANDIN, ask(stop=("town",), **fields)).tokens) == whole


@pytest.mark.parametrize("gap", ["", "\n", " \r\n"])
def test_a_thought_may_follow_blanks(gap):
    thoughts = Thoughts()
    parts = [*map(thoughts.feed, f"{gap}<think>So.</think>Yes."), thoughts.flush()]
    assert list(map("".join, zip(*parts, strict=True))) == ["So.", "Yes."]


@pytest.mark.parametrize(
    ("form", "call"), [(TAGGED, "<tool_call>rm={}</tool_call>"), (OBJECTS, "[CALL]rm[ARGS]{}")]
)
def test_an_opening_in_a_thought_begins_no_call(form, call):
    thought, translator = f"<think>Not {form.opening} yet.</think>\n", Translator(form, REQUEST)
    text = "".join(map(translator.feed, thought + call)) + translator.flush()
    assert text.startswith(thought) and [each.name for each in calls_in(text[len(thought) :])] == ["rm"]


@pytest.mark.parametrize("gap", ["\r\n", " \n"])
def test_a_stop_string_in_the_blank_after_a_thought_does_not_empty_the_answer(gap):
    renderer = renderer_for(STANDIN, ask(stop=("\n",)))
    text = "".join(renderer.feed(tokens_of(each)) for each in f"<think>a</think>{gap}  Oslo\nBergen")
    assert Thoughts().feed(text) == ("a", "  Oslo")

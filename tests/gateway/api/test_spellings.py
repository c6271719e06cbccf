"""A request means the same in each API's spelling, and one that contradicts itself is refused."""

import json

import pytest

from tests.gateway.api.front import HELLO, MODEL
from tests.gateway.api.test_ollama import sent

pytestmark = pytest.mark.real


def test_a_chat_of_one_assistants_message_is_not_raw(front):
    body = {"model": MODEL, "messages": [{"role": "assistant", "content": "Hello"}], "max_tokens": 4}
    for path in ("/v1/chat/completions", "/v1/messages", "/api/chat"):
        assert front.send(path, body).status == 200 and not sent(front).raw


TOOLS = [{"type": "function", "function": {"name": name}} for name in "ab"]


@pytest.mark.parametrize(
    "twins",
    [
        {"repeat_penalty": 2, "repetition_penalty": 1},
        {"reasoning_effort": "high", "think": False},
        {"reasoning_effort": "none", "chat_template_kwargs": {"enable_thinking": True}},
        {"tool_choice": "required", "function_call": "none"},
    ],
)
def test_two_spellings_that_disagree_are_refused_by_their_names(front, twins):
    reply = front.chat(tools=TOOLS, **twins)
    assert reply.status == 400
    message = json.load(reply)["error"]["message"]
    assert all(name in message for name in twins)


def test_a_choice_of_tools_is_obeyed_in_any_spelling(front):
    assert front.chat(tools=TOOLS, function_call="none").status == 200 and not sent(front).tools
    tools = [{"name": name, "input_schema": {"type": "object"}} for name in "ab"]
    body = {"model": MODEL, "messages": HELLO, "max_tokens": 9, "tools": tools, "tool_choice": {"name": "a"}}
    front.send("/v1/messages", body)
    assert sent(front).must_call and [tool.name for tool in sent(front).tools] == ["a"]


def test_a_text_part_may_repeat_the_fields_of_its_message(front):
    call = {"id": "c", "type": "function", "function": {"name": "a", "arguments": "{}"}}
    part = {
        "type": "text",
        "text": "Hi",
        "role": "assistant",
        "reasoning_content": "So.",
        "tool_calls": [call],
    }
    assert front.chat(messages=[*HELLO, {"role": "assistant", "content": [part]}, *HELLO]).status == 200
    assert sent(front).messages[1].content == "Hi"


def test_only_ollamas_messages_may_leave_out_their_content(front):
    messages = [{"role": "system"}, *HELLO]
    assert front.send("/api/chat", {"model": MODEL, "messages": messages}).status == 200
    assert front.chat(messages=messages).status == 400


@pytest.mark.parametrize("name", ["max_tokens", "max_completion_tokens", "max_output_tokens", "num_predict"])
def test_ollamas_api_takes_every_name_of_the_limit(front, name):
    assert front.send("/api/chat", {"model": MODEL, "messages": HELLO, name: 20}).status == 200
    assert sent(front).max_tokens == 20

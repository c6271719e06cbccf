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

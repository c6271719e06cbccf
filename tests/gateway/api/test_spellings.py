"""A request means the same in each API's spelling, and one that contradicts itself is refused."""

import json

import pytest

from tests.gateway.api.front import HELLO, MODEL, complete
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
        {"reasoning": {"effort": "high"}, "thinking": {"type": "disabled"}},
        {"include_reasoning": True, "reasoning": {"exclude": True}},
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


BODIES = {
    "/v1/chat/completions": {"messages": HELLO},
    "/v1/responses": {"input": "Hello"},
    "/v1/messages": {"messages": HELLO},
    "/api/chat": {"messages": HELLO},
}


@pytest.mark.parametrize("path", BODIES)
def test_each_spelling_of_thinking_means_the_same_in_each_api(front, path):
    for fields, meant in [
        ({"reasoning": {"effort": "low"}}, (True, None)),
        ({"reasoning": {"enabled": False}}, (False, None)),
        ({"reasoning": {"max_tokens": 50}}, (True, 50)),
        ({"thinking": {"type": "disabled"}}, (False, None)),
        ({"thinking": {"type": "enabled", "budget_tokens": 50}}, (True, 50)),
        ({"enable_thinking": False}, (False, None)),
        ({"chat_template_kwargs": {"thinking": True}}, (True, None)),
        ({"usage": {"include": True}}, (None, None)),
    ]:
        assert front.send(path, {"model": MODEL} | BODIES[path] | fields).status == 200, fields
        assert (sent(front).thinking, sent(front).thinking_budget) == meant, fields
    assert front.send(path, {"model": MODEL, "reasoning": {"efort": "low"}} | BODIES[path]).status == 400


@pytest.mark.parametrize("path", BODIES)
@pytest.mark.parametrize("stream", [False, True])
def test_thoughts_that_are_excluded_are_not_sent(front, path, stream):
    front.play("<think>Hmm.</think>", "Yes.", complete())
    for exclude in False, True:
        body = {"model": MODEL, "stream": stream, "reasoning": {"exclude": exclude}} | BODIES[path]
        reply = front.send(path, body).read()
        assert b"Yes." in reply and (b"Hmm." in reply) != exclude


def test_a_stream_has_the_usage_that_openrouter_s_field_asks_for(front):
    asked = {"model": MODEL, "messages": HELLO, "stream": True, "extra_body": {"usage": {"include": True}}}
    assert list(front.client().chat.completions.create(**asked))[-1].usage.prompt_tokens == 100

"""Small things that clients send or expect."""

import json

import pytest

from hearthnet.gateway.api.chat_request import parse_chat
from hearthnet.gateway.api.messages_request import parse_messages
from hearthnet.models.standin import STANDIN
from tests.gateway.api.front import HELLO, MODEL, complete

pytestmark = pytest.mark.real

LONG = '{"a":[1.000000000000000001,1.5,"1.000000000000000001"],"b":12345678901234567.89}'


def chat_with(arguments):
    call = {"id": "c", "type": "function", "function": {"name": "pay", "arguments": arguments}}
    return parse_chat(json.dumps({"model": MODEL, "messages": [{"role": "assistant", "tool_calls": [call]}]}))


def messages_with(arguments):
    call = {"type": "tool_use", "id": "c", "name": "pay", "input": "HERE"}
    body = json.dumps({"model": MODEL, "messages": [{"role": "assistant", "content": [call]}], "top_p": 0.5})
    return parse_messages(body.replace('"HERE"', arguments).replace("0.5}", "0.50000000000000001}"))


@pytest.mark.parametrize("parse", [chat_with, messages_with])
def test_a_past_call_keeps_the_digits_of_its_numbers(parse):
    [call] = parse(LONG.replace("1.5,", "1.50, ")).request.messages[0].tool_calls
    assert call.arguments == LONG


def test_a_text_block_has_no_null_citations(front):
    """Vercel's AI SDK takes a list, or no such field."""
    front.play("Hello", complete())
    reply = json.load(front.send("/v1/messages", {"model": MODEL, "messages": HELLO, "max_tokens": 5}))
    assert reply["content"] == [{"type": "text", "text": "Hello"}]


def test_the_stand_in_counts_a_conversation_that_it_could_not_continue(front):
    front.gateway.ledger.roster.models[STANDIN.name] = STANDIN
    body = {"model": STANDIN.name, "messages": [*HELLO, {"role": "assistant", "content": "Hello"}]}
    assert front.send("/v1/messages/count_tokens", body).status == 200


def test_what_stands_between_required_calls_is_no_text(front):
    call = '<tool_call>{"name":"pay","arguments":{}}</tool_call>'
    front.play(f"{call}\n{call}\n\n<tool", complete())
    tools = [{"type": "function", "function": {"name": "pay"}}]
    message = json.load(front.chat(tools=tools, tool_choice="required"))["choices"][0]["message"]
    assert len(message["tool_calls"]) == 2 and not message["content"]

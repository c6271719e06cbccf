"""A model knows whose a tool's result is only by its place, so each is put in its call's, or refused."""

import json

import pytest

from hearthnet.gateway.api.chat_request import parse_chat
from hearthnet.gateway.api.messages_request import parse_messages
from hearthnet.models.request import RequestError
from tests.gateway.api.test_requests import USER, read_responses


def calls(**ids):
    return "calls", ids


def results(*pairs):
    return "results", pairs


LATER = "user", None


def in_chat(kind, items):
    if kind == "calls":
        made = [{"id": id, "function": {"name": name, "arguments": "{}"}} for name, id in items.items()]
        return [{"role": "assistant", "tool_calls": made}]
    return [{"role": "tool", "tool_call_id": id, "content": text} for id, text in items]


def in_responses(kind, items):
    if kind == "calls":
        made = [{"type": "function_call", "call_id": id, "name": name} for name, id in items.items()]
        return [{"role": "assistant", "content": ""}, *made]
    return [{"type": "function_call_output", "call_id": id, "output": text} for id, text in items]


def in_messages(kind, items):
    if kind == "calls":
        made = [{"type": "tool_use", "id": id, "name": name} for name, id in items.items()]
        return [{"role": "assistant", "content": made}]
    blocks = [{"type": "tool_result", "tool_use_id": id, "content": text} for id, text in items]
    return [{"role": "user", "content": blocks}]


APIS = [
    (parse_chat, "messages", in_chat),
    (read_responses, "input", in_responses),
    (parse_messages, "messages", in_messages),
]


@pytest.fixture(params=APIS, ids=["chat", "responses", "messages"])
def sent(request):
    parse, field, spell = request.param

    def sent(steps, model="m"):
        items = [item for step in steps for item in ([USER] if step is LATER else spell(*step))]
        messages = parse(json.dumps({"model": model, field: [USER, *items]})).request.messages
        return " ".join(f"{each.name}={each.content}" for each in messages if each.role == "tool")

    return sent


@pytest.mark.parametrize(
    ("steps", "expected"),
    [
        ([calls(a="1", b="2"), results(("2", "B"), ("1", "A"))], "a=A b=B"),
        ([calls(a="", b=""), results(("", "A"), ("", "B"))], "a=A b=B"),
        ([calls(a="0", b="1", c="0"), results(("0", "A"), ("1", "B"), ("0", "C"))], "a=A b=B c=C"),
        ([calls(a="0"), results(("0", "A")), calls(b="0"), results(("0", "B"))], "a=A b=B"),
        ([calls(a="0"), LATER, calls(b="0"), results(("0", "B"))], "b=B"),
        ([calls(a="1"), calls(b="2"), results(("2", "B"), ("1", "A"))], "a=A b=B"),
        ([calls(a="1", b="2"), results(("1", "A"))], "a=A"),
        ([calls(a="1", b="2"), results(("1", "A")), LATER, results(("2", "B"))], "a=A b=B"),
        ([calls(a="1"), results(("1", "Begun"), ("1", "Done"))], "a=Begun a=Done"),
    ],
)
def test_each_result_stands_in_the_place_of_its_call(sent, steps, expected):
    assert sent(steps) == expected


@pytest.mark.parametrize(
    "steps",
    [
        [calls(a="1", b="2"), results(("2", "B"))],
        [calls(a="1", b="2", c="3"), results(("1", "A"), ("3", "C"))],
        [calls(a="1", b="2"), results(("2", "B")), LATER, results(("1", "A"))],
        [calls(a="1", b="2"), results(("1", "A"), ("1", "A"), ("2", "B"))],
        [calls(a="1", b="2"), results(("1", "A")), LATER, results(("1", "A"))],
        [calls(a="1"), LATER, calls(b="2"), results(("1", "A"))],
        [calls(a="1", b="2"), results(("1", "A")), calls(c="3"), results(("2", "B"), ("3", "C"))],
        [calls(a="", b=""), results(("", "Whose?"))],
    ],
)
def test_a_result_that_would_be_read_as_another_calls_is_refused_by_name(sent, steps):
    with pytest.raises(RequestError) as refusal:
        sent(steps)
    assert refusal.value.param.endswith("_id")


def test_the_stand_in_takes_repeated_ids_in_order(sent):
    assert sent([calls(a="", b=""), results(("", "A"), ("", "B"))], "standin") == "a=A b=B"
    assert sent([calls(a=""), results(("", "A")), calls(b=""), results(("", "B"))], "standin") == "a=A b=B"

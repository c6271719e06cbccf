"""What apps send besides text: documents, pictures, and names of models that they can't change."""

import json
from base64 import b64encode
from contextlib import suppress
from dataclasses import replace
from functools import partial

import pytest

from hearthnet.gateway.api.messages_request import parse_messages
from hearthnet.gateway.api.ollama_request import parse_ollama, read_chat, read_prompt
from hearthnet.models.engine import Finish
from hearthnet.models.request import Request, RequestError
from hearthnet.net.wire import Codec
from hearthnet.node.config import GatewayConfig
from tests.gateway.api.front import HELLO, MODEL, complete

pytestmark = pytest.mark.real

TEXT = "Porten er grønn."
ENCODED, PDF = (b64encode(each).decode() for each in (TEXT.encode(), b"%PDF-1.4"))
FILE = {"filename": "Gate", "file_data": f"data:text/plain;base64,{ENCODED}"}
PICTURE = {"type": "image", "source": {"type": "base64", "media_type": "image/png", "data": "AA=="}}


def document(**source):
    return {"type": "document", "title": "Gate", "source": source}


def send(front, path, part):
    turns = [{"role": "user", "content": [part]}]
    return front.send(f"/v1/{path}", {"model": MODEL, "input" if path == "responses" else "messages": turns})


@pytest.mark.parametrize(
    ("path", "part"),
    [
        ("messages", document(type="text", media_type="text/plain", data=TEXT)),
        ("messages", document(type="base64", media_type="text/plain", data=ENCODED)),
        ("messages", document(type="base64", data=f"{ENCODED[:8]}\n{ENCODED[8:]}\n")),
        ("messages", document(type="content", content=[{"type": "text", "text": TEXT}])),
        ("chat/completions", {"type": "file", "file": FILE}),
        ("responses", {"type": "input_file"} | FILE),
    ],
)
def test_a_text_document_is_read(front, path, part):
    assert send(front, path, part).status == 200
    assert front.gateway.queries[-1].request.messages[0].content == f"Gate\n{TEXT}"


@pytest.mark.parametrize(
    ("path", "part", "words"),
    [
        ("messages", PICTURE, "Could not process image"),
        (
            "messages",
            {"type": "tool_result", "tool_use_id": "a", "content": [PICTURE]},
            "Could not process image",
        ),
        ("chat/completions", {"type": "image_url", "image_url": {"url": "a"}}, "Could not process image"),
        ("responses", {"type": "input_image", "image_url": "a"}, "Could not process image"),
        (
            "messages",
            document(type="base64", media_type="application/pdf", data=PDF),
            "Could not process PDF",
        ),
        ("messages", document(type="url", url="a"), "Could not process PDF"),
        ("responses", {"type": "input_file", "file_data": "/w=="}, "no text"),
        ("responses", {"type": "input_file", "file_data": "ø"}, "no text"),
        ("messages", document(type="content", content=[document(type="text", data="a")]), "supports only"),
        ("messages", document(type="text", data="a") | {"citations": {"enabled": True}}, "citations"),
    ],
)
def test_what_is_not_text_is_refused_in_words_that_agents_know(front, path, part, words):
    reply = send(front, path, part)
    assert reply.status == 400 and words in json.load(reply)["error"]["message"]


def test_an_alias_names_a_model_in_each_api_and_never_leaves_the_machine(open_front):
    front = open_front(aliases=(f"gpt-4o={MODEL}", f"claude-*={MODEL}", f"{MODEL}=other", "gone=other"))
    assert front.client().chat.completions.create(model="gpt-4o", messages=HELLO).model == "gpt-4o"
    front.anthropic().messages.create(model="claude-any", messages=HELLO, max_tokens=9)
    front.send("/api/chat", {"model": "gpt-4o:latest", "messages": HELLO}).read()
    front.chat().read()
    assert [each.request.model for each in front.gateway.queries] == [MODEL] * 4
    assert front.anthropic().messages.count_tokens(model="claude-any", messages=HELLO).input_tokens
    assert [each.id for each in front.client().models.list()] == [MODEL, "gpt-4o"]
    with pytest.raises(ValueError, match="NAME=MODEL"):
        GatewayConfig(aliases=("gpt-4o",))


@pytest.mark.parametrize(("name", "model"), [("opus[1m]", MODEL), ("opus1", "opus1"), ("listed", MODEL)])
def test_only_a_star_is_special_in_an_alias_and_its_model_may_have_ollama_s_tag(open_front, name, model):
    front = open_front(aliases=(f"opus[1m]={MODEL}", f"listed={MODEL}:latest"))
    front.chat(model=name).read()
    assert front.gateway.queries[-1].request.model == model


@pytest.mark.parametrize(
    ("prompt", "reason"), [(4088, "max_tokens"), (4089, "model_context_window_exceeded")]
)
def test_anthropic_s_client_is_told_of_a_full_context(front, prompt, reason):
    front.play("Hello", replace(complete(Finish.LENGTH), prompt_tokens=prompt))
    messages, asked = front.anthropic().messages, {"model": MODEL, "messages": HELLO, "max_tokens": 99}
    with messages.stream(**asked) as stream:
        assert stream.get_final_message().stop_reason == messages.create(**asked).stop_reason == reason


def test_a_limit_of_zero_sends_the_prompt_and_shows_no_answer(front):
    reply = front.anthropic().messages.create(model=MODEL, messages=HELLO, max_tokens=0)
    assert (reply.content, reply.stop_reason, reply.usage.output_tokens) == ([], "max_tokens", 0)
    assert front.gateway.queries[-1].request.max_tokens == 1


def spoiled(value):
    """The value, with each part in turn replaced by each kind of junk."""
    yield from (None, True, 0, 1.5, "", "\ud800", [], [1], {}, {"a": 1})
    if isinstance(value, dict):
        yield from (value | {key: junk} for key in value for junk in spoiled(value[key]))
    elif isinstance(value, list):
        for place, item in enumerate(value):
            yield from ([*value[:place], junk, *value[place + 1 :]] for junk in spoiled(item))


PARTS = [
    document(type="base64", data=ENCODED),
    document(type="content", content="a"),
    {"type": "file", "file": FILE},
]
TURN = [
    {"role": "assistant", "tool_calls": [{"id": "a", "function": {"name": "b", "arguments": {}}}]},
    {"role": "tool", "content": "c", "tool_call_id": "a", "tool_name": "b"},
]


@pytest.mark.parametrize(
    ("parse", "body"),
    [
        (parse_messages, {"messages": [{"role": "user", "content": PARTS}], "max_tokens": 0}),
        (partial(parse_ollama, read=read_chat), {"messages": TURN, "format": "json", "options": {"seed": 1}}),
        (
            partial(parse_ollama, read=read_prompt),
            {"prompt": "a", "system": "b", "raw": False, "think": True},
        ),
    ],
)
def test_a_spoiled_body_is_refused_or_gives_a_request_that_hosts_accept(parse, body):
    codec, body = Codec(Request), body | {"model": MODEL}
    assert parse(json.dumps(body)).queries
    for each in spoiled(body):
        with suppress(RequestError):
            assert all(
                codec.decode(codec.encode(query)) == query for query in parse(json.dumps(each)).queries
            )

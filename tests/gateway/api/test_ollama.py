"""Ollama's official client, against the real HTTP front."""

import json
import threading
from http.client import IncompleteRead

import ollama
import pytest
from msgspec.structs import replace

from hearthnet.gateway.api import exchange
from hearthnet.gateway.api.bodies import MAX_BODY_BYTES
from hearthnet.gateway.api.chat_request import parse_chat
from hearthnet.models.catalog import BUILT_IN
from hearthnet.models.engine import Finish
from hearthnet.models.request import Message, ToolCall
from hearthnet.models.text import COMMON_MARKS, WRAPS, Marks, thinks
from hearthnet.models.tool_calls import format_call
from tests.gateway.api.front import HELLO, LOST, MODEL, complete

pytestmark = pytest.mark.real

ASKED = {"chat": {"model": MODEL, "messages": HELLO}, "generate": {"model": MODEL, "prompt": "Hello"}}
both_paths = pytest.mark.parametrize("path", ASKED)
streamed_or_not = pytest.mark.parametrize("stream", [False, True])


def pieces(front, path, stream=False, **fields):
    reply = getattr(ollama.Client(front.url), path)(**ASKED[path] | fields, stream=stream)
    return list(reply) if stream else [reply]


def sent(front):
    return front.gateway.queries[-1].request


@both_paths
@streamed_or_not
@pytest.mark.parametrize("finish", [Finish.STOP, Finish.LENGTH])
def test_an_answer_has_its_thought_text_and_ending(front, path, stream, finish):
    front.play("<think>So.</think>", "Hel\u2028", "lo\n", complete(finish))
    got = pieces(front, path, stream)
    said = [each.get("message") or each for each in got]
    assert "".join(each.get("content") or each.get("response") or "" for each in said) == "Hel\u2028lo\n"
    assert "".join(each.thinking or "" for each in said) == "So."
    assert [each.done for each in got] == [False] * (len(got) - 1) + [True]
    assert (got[-1].done_reason, got[-1].prompt_eval_count, got[-1].eval_count) == (
        finish.name.lower(),
        100,
        7,
    )


@both_paths
@pytest.mark.parametrize(("form", "schema"), [("json", {"type": "object"}), ({"required": []},) * 2])
def test_it_asks_what_a_chat_completion_would(front, path, form, schema):
    front.play("{}", complete())
    options = {"seed": 3, "temperature": 0.5, "top_k": 9, "stop": ["x"], "repeat_penalty": 1.1}
    options |= {"repeat_last_n": 32, "num_ctx": 2048}
    pieces(
        front, path, model=f"{MODEL}:latest", options=options | {"num_predict": 8}, format=form, think=False
    )
    same = {"max_tokens": 8, "response_format": {"type": "json_object", "schema": schema}, "think": False}
    assert sent(front) == parse_chat(json.dumps(ASKED["chat"] | options | same)).request


def test_a_prompt_may_have_a_system_message_or_be_raw(front):
    pieces(front, "generate", system="Be brief.")
    assert sent(front).messages == (Message("system", "Be brief."), Message("user", "Hello"))
    pieces(front, "generate", raw=True)
    assert sent(front).raw


@streamed_or_not
def test_a_tool_is_called_and_its_result_goes_back(front, stream):
    def tide(town: str) -> str:
        """Gives the time of high water."""

    front.play(format_call(call := ToolCall("tide", '{"town":"Bergen"}')), complete())
    [turn] = [each.message for each in pieces(front, "chat", stream, tools=[tide]) if each.message.tool_calls]
    assert turn.tool_calls[0].function.arguments == {"town": "Bergen"}
    front.play("At 14:05.", complete())
    pieces(front, "chat", messages=[*HELLO, turn, {"role": "tool", "content": "14:05", "tool_name": "tide"}])
    assert sent(front).messages[1:] == (
        Message("assistant", "", (call,)),
        Message("tool", "14:05", name="tide"),
    )


@pytest.mark.parametrize(
    ("tie", "order"), [("tool_call_id", "ba"), ("tool_name", "ba"), ("name", "ba"), ("content", "ab")]
)
def test_results_find_their_calls_by_id_by_name_or_by_order(front, tie, order):
    calls = [{"id": name, "function": {"name": name, "arguments": {}}} for name in "ab"]
    results = [{"role": "tool", "content": name, tie: name} for name in order]
    turn = [{"role": "assistant", "tool_calls": calls}, *results]
    assert front.send("/api/chat", {"model": MODEL, "messages": HELLO + turn * 2}).status == 200
    assert [each.name + each.content for each in sent(front).messages if each.name] == ["aa", "bb"] * 2


@both_paths
@streamed_or_not
def test_a_broken_answer_raises(front, path, stream):
    front.play("Hel", LOST)
    with pytest.raises(ollama.ResponseError) as caught:
        pieces(front, path, stream)
    assert caught.value.error == LOST.message


def test_a_stream_is_the_default_has_only_json_and_is_never_done_if_it_breaks(front, monkeypatch):
    monkeypatch.setattr(exchange, "PING_SECONDS", 0.05)
    front.play(pinged := threading.Event(), "Hel", LOST)
    reply = front.send("/api/chat", ASKED["chat"])
    assert reply.headers["Content-Type"] == "application/x-ndjson"
    assert json.loads(reply.readline())["message"]["content"] == ""
    pinged.set()
    with pytest.raises(IncompleteRead) as broken:
        reply.read()
    *said, last = map(json.loads, broken.value.partial.splitlines())
    assert not any(each["done"] for each in said) and last == {"error": LOST.message, "code": LOST.code}


@both_paths
@streamed_or_not
def test_loading_a_model_asks_no_host(front, path, stream):
    empty = {"messages": []} if path == "chat" else {"prompt": ""}
    assert [each.done_reason for each in pieces(front, path, stream, **empty)] == ["load"]
    with pytest.raises(ollama.ResponseError, match="404"):
        pieces(front, path, stream, model="other", **empty)
    assert not front.gateway.queries


def test_models_are_listed_and_shown(front):
    client = ollama.Client(front.url)
    [listed], [running] = client.list().models, client.ps().models
    assert listed.model == running.model == f"{MODEL}:latest"
    shown = client.show(listed.model)
    assert (shown.capabilities, shown.modelinfo["scripted.context_length"]) == (["completion"], 4096)
    with pytest.raises(ollama.ResponseError, match="404"):
        client.show("other")
    assert json.load(front.send("/api/version"))["version"].count(".") == 2


@pytest.mark.parametrize("name", [MODEL, f"{MODEL}:latest", "all-minilm"])
def test_a_model_that_is_served_can_be_pulled_and_shown(front, name):
    client = ollama.Client(front.url)
    assert [each.status for each in (client.pull(name), *client.pull(name, stream=True))] == ["success"] * 2
    assert client.show(name).capabilities == ["embedding" if name == "all-minilm" else "completion"]
    with pytest.raises(ollama.ResponseError, match="founders choose"):
        client.pull("other")


@pytest.mark.parametrize("feature", [COMMON_MARKS.feature, Marks("[THINK]", "[/THINK]").feature, WRAPS])
def test_a_model_that_thinks_is_shown_to(front, feature):
    models = front.gateway.ledger.roster.models
    models[MODEL] = replace(models[MODEL], features=("tools", feature))
    assert ollama.Client(front.url).show(MODEL).capabilities == ["completion", "tools", "thinking"]


def test_the_built_in_models_that_think_are_known_to():
    assert {name for name, model in BUILT_IN.items() if thinks(model)} == {"granite-3.3-2b", "smollm3-3b"}


def test_roles_are_read_in_any_case(front):
    call = {"function": {"name": "a", "arguments": {}}}
    turns = [{"role": role, "content": "a"} for role in ("SYSTEM", "User", "Assistant", "Tool")]
    turns[2]["tool_calls"] = [call]
    pieces(front, "chat", messages=turns)
    assert [each.role for each in sent(front).messages] == ["system", "user", "assistant", "tool"]


@pytest.mark.parametrize("action", ["push", "create", "delete"])
def test_models_cannot_be_managed(front, action):
    with pytest.raises(ollama.ResponseError, match=r"^There is no .* founders choose"):
        getattr(ollama.Client(front.url), action)(MODEL)


@pytest.mark.parametrize(
    "fields",
    [
        {"suffix": "a"},
        {"template": "a"},
        {"context": [1]},
        {"images": [b"a"]},
        {"format": "json", "raw": True},
    ],
    ids=str,
)
def test_what_cannot_be_honoured_is_refused_by_name(front, fields):
    with pytest.raises(ollama.ResponseError, match=f"^'{next(iter(fields))}' is not supported"):
        pieces(front, "generate", **fields)


@pytest.mark.parametrize("path", ["chat", "generate", "show", "tags", "pull"])
def test_the_guards_of_v1_hold(open_front, path):
    front, locked, body = open_front(), open_front(api_key="k"), None if path == "tags" else {"model": MODEL}
    replies = {
        "forbidden_host": front.send(f"/api/{path}", body, Host="other.example"),
        "forbidden_origin": front.send(f"/api/{path}", body, Origin="https://other.example"),
        "invalid_api_key": locked.send(f"/api/{path}", body),
    }
    if path != "tags":
        length = str(MAX_BODY_BYTES + 1)
        replies["context_length_exceeded"] = front.send(f"/api/{path}", b"", Content_Length=length)
    for code, reply in replies.items():
        refusal = json.load(reply)
        assert refusal["code"] == code and isinstance(refusal["error"], str)


def test_the_headers_of_v1_hold(front):
    front.send("/api/chat", ASKED["chat"], Hearthnet_Audit="always", Hearthnet_Deadline="9").read()
    options = front.gateway.queries[-1].options
    assert (options.audit_always, options.deadline) == (True, 9)


CALLS = [{"id": name, "function": {"name": name, "arguments": {}}} for name in "ab"]


@pytest.mark.parametrize("ties", [("tool_call_id",) * 2, ("tool_name",) * 2, ("name", "tool_name")])
@pytest.mark.parametrize(
    "turns",
    [[{"tool_calls": CALLS}, {"content": "Let me look."}], [{"tool_calls": [each]} for each in CALLS]],
)
def test_results_find_their_calls_past_other_messages(front, ties, turns):
    results = [{"role": "tool", "content": name, tie: name} for name, tie in zip("ba", ties, strict=True)]
    messages = [*HELLO, *({"role": "assistant"} | each for each in turns), *results]
    assert front.send("/api/chat", {"model": MODEL, "messages": messages}).status == 200
    assert [each.name + each.content for each in sent(front).messages if each.name] == ["aa", "bb"]


@pytest.mark.parametrize("tie", ["tool_call_id", "tool_name"])
def test_a_result_that_contradicts_its_place_is_refused(front, tie):
    results = [{"role": "tool", "content": "b"}, {"role": "tool", "content": "a", tie: "a"}]
    messages = [*HELLO, {"role": "assistant", "tool_calls": CALLS}, *results]
    reply = front.send("/api/chat", {"model": MODEL, "messages": messages})
    assert reply.status == 400 and f"messages[3].{tie}" in json.load(reply)["error"]


@both_paths
def test_a_stream_ends_between_two_lines_only_when_it_is_whole(front, path):
    front.play("<think>So.</think>", "Hel", more := threading.Event(), "lo", complete())
    reply, got = front.send(f"/api/{path}", ASKED[path]), b""
    while b"Hel" not in got:
        got += (written := reply.read1())
        assert not got.endswith(b"\n")
        assert all(json.loads(line) for line in written.strip().splitlines())
    more.set()
    got += reply.read()
    assert got.endswith(b"\n") and [json.loads(line) for line in got.splitlines()][-1]["done"]


def test_a_stream_that_is_cut_before_its_first_line_has_no_status(front, monkeypatch):
    async def die(exchange):
        exchange._http.transport.close()

    monkeypatch.setattr("hearthnet.gateway.api.exchange.HttpExchange._stream", die)
    front.play("Hello", complete())
    with pytest.raises(ConnectionError):
        front.send("/api/chat", ASKED["chat"])

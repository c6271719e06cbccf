"""What clients get back: one complete answer or an explicit failure, in the OpenAI API's forms."""

import functools
import gzip
import http.client
import json
import socket
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from typing import get_args

import anthropic
import brotli
import openai
import pytest
from aiohttp.compression_utils import BrotliDecompressor

from hearthnet.gateway.api import exchange, responses_memory
from hearthnet.gateway.api.bodies import MAX_BODY_BYTES
from hearthnet.gateway.api.reading import Reader
from hearthnet.gateway.outcome import AuditState, Failure, Options, Part
from hearthnet.lab.devnet import wait_for
from hearthnet.models.engine import Finish
from hearthnet.models.sharing import Caching
from hearthnet.net import sockets
from tests.gateway.api.front import HELLO, HOST, LOST, MODEL, complete

if sys.version_info >= (3, 14):
    from compression import zstd
else:
    from backports import zstd

pytestmark = pytest.mark.real

TIDE = {"name": "tide", "parameters": {"type": "object"}}
TOOLS = [{"type": "function", "function": TIDE}]
FLAT_TOOLS = [{"type": "function", "strict": False} | TIDE]
CALL = '<tool_call>{"name": "tide", "arguments": {"town": "Bergen"}}</tool_call>'


def events(body: bytes) -> list:
    lines = [line[6:] for line in body.split(b"\n") if line.startswith(b"data: ")]
    return [line.decode() if line == b"[DONE]" else json.loads(line) for line in lines]


def test_models_are_listed(front):
    client = front.client()
    assert [model.id for model in client.models.list()] == [MODEL]
    assert client.models.retrieve(MODEL).id == MODEL
    assert [model.id for model in front.anthropic().models.list()] == [MODEL]
    with pytest.raises(openai.NotFoundError):
        client.models.retrieve("other/model")


def test_a_whole_reply_names_its_hosts_and_cache_hit(front):
    reply = front.client().chat.completions.create(model=MODEL, messages=HELLO)
    assert (reply.choices[0].message.content, reply.choices[0].finish_reason) == ("Hello, world.", "stop")
    assert (reply.usage.total_tokens, reply.usage.prompt_tokens_details.cached_tokens) == (107, 64)
    assert reply.hearthnet == {"hosts": [HOST.hex()], "audit": "not_drawn"}


def test_a_stream_has_a_role_first_and_one_finish_reason_then_done(front):
    front.play('"é\n', "\u2028😀", complete(Finish.LENGTH))
    received = front.chat(stream=True).read()
    assert "\u2028".encode() not in received
    *chunks, done = events(received)
    choices = [chunk["choices"][0] for chunk in chunks]
    assert choices[0]["delta"]["role"] == "assistant"
    assert "".join(choice["delta"].get("content", "") for choice in choices) == '"é\n\u2028😀'
    assert [choice["finish_reason"] for choice in choices] == [None] * (len(choices) - 1) + ["length"]
    assert (chunks[-1]["hearthnet"]["hosts"], done) == ([HOST.hex()], "[DONE]")


def test_usage_comes_last_in_a_chunk_without_choices(front):
    options = {"stream": True, "stream_options": {"include_usage": True}}
    *chunks, last = front.client().chat.completions.create(model=MODEL, messages=HELLO, **options)
    assert (last.choices, last.usage.completion_tokens) == ([], 7)
    assert all(chunk.choices and chunk.usage is None for chunk in chunks)


def test_text_reaches_the_client_while_the_answer_is_still_running(front):
    seen = threading.Event()
    front.play("one", "two", seen, complete())
    for chunk in front.client().chat.completions.create(model=MODEL, messages=HELLO, stream=True):
        if (chunk.choices[0].delta.content or "").endswith("two"):
            seen.set()
    assert seen.is_set()


@pytest.mark.parametrize("stream", [False, True])
@pytest.mark.parametrize("status", [400, 404, 503, 504])
def test_a_refusal_has_a_real_status_and_is_not_retried(front, status, stream):
    front.play(Failure(status, "why", "Because."))
    with pytest.raises(openai.APIStatusError) as caught:
        front.client().chat.completions.create(model=MODEL, messages=HELLO, stream=stream)
    assert (caught.value.status_code, caught.value.code, len(front.gateway.queries)) == (status, "why", 1)


def test_a_refusal_that_will_pass_says_when_and_is_retried(front):
    front.play(Failure(503, "overloaded", "Busy.", retry_after=0.2))
    with pytest.raises(openai.InternalServerError) as caught:
        front.client(max_retries=1).chat.completions.create(model=MODEL, messages=HELLO)
    assert (caught.value.response.headers["Retry-After"], len(front.gateway.queries)) == ("1", 2)
    refused = json.load(front.send("/hearthnet/queries"))[0]
    assert caught.value.request_id.endswith(refused["id"])
    assert refused["steps"] == [{"seconds": 0.25, "state": "asking", "cause": "busy", "host": HOST.hex()}]


@pytest.mark.parametrize("path", ["chat/completions", "responses", "messages"])
def test_a_failure_in_mid_stream_is_one_error_event_and_a_dropped_connection(front, path):
    front.play("half an ans", LOST)
    body = {"input": "Hello"} if path == "responses" else {"messages": HELLO}
    with pytest.raises(http.client.IncompleteRead) as caught:
        front.send(f"/v1/{path}", body | {"model": MODEL, "stream": True}).read()
    received = caught.value.partial
    assert received.endswith(b"}\n\n") and events(received)[-1]["error"]["code"] == LOST.code
    assert not any(
        mark in received for mark in (b"[DONE]", b'"finish_reason":"', b"response.completed", b"message_stop")
    )


def test_the_official_client_raises_on_a_failure_in_mid_stream(front):
    front.play("half an ans", LOST)
    with pytest.raises(openai.APIError, match=LOST.message):
        list(front.client().chat.completions.create(model=MODEL, messages=HELLO, stream=True))
    with pytest.raises(openai.APIError, match=LOST.message):
        list(front.client().responses.create(model=MODEL, input="Hello", stream=True))
    with pytest.raises(anthropic.APIError, match=LOST.message):
        list(front.anthropic().messages.create(model=MODEL, messages=HELLO, max_tokens=9, stream=True))


def test_a_long_wait_is_bridged_by_comment_pings(front, monkeypatch):
    monkeypatch.setattr(exchange, "PING_SECONDS", 0.01)
    pinged = threading.Event()
    front.play(pinged, "late", complete())
    reply = front.chat(stream=True)
    while reply.readline() != b": ping\n":
        pass
    pinged.set()
    assert events(reply.read())[0]["choices"][0]["delta"] == {"content": "late"}


@pytest.mark.parametrize("by_header", [False, True])
def test_whole_answers_send_nothing_of_an_answer_that_fails(open_front, monkeypatch, by_header):
    monkeypatch.setattr(exchange, "PING_SECONDS", 0)
    front = open_front(whole_answers=not by_header)
    headers = {"Hearthnet-Whole": "always"} if by_header else {}
    front.play("half an ans", LOST)
    reply = front.chat(headers, stream=True)
    assert reply.status == 503 and b"half" not in reply.read()
    front.play("all", complete())
    assert events(front.chat(headers, stream=True).read())[1]["choices"][0]["delta"] == {"content": "all"}


@pytest.mark.parametrize("stream", [False, True])
def test_a_client_that_leaves_cancels_its_query(front, stream):
    front.play("some", threading.Event())
    connection = http.client.HTTPConnection("127.0.0.1", front.port)
    body = json.dumps({"model": MODEL, "messages": HELLO, "stream": stream})
    connection.request("POST", "/v1/chat/completions", body)
    assert front.gateway.asked.wait(30)
    connection.close()
    assert front.gateway.queries[0].cancelled.wait(30)


def test_a_client_that_leaves_just_as_its_answer_ends_is_no_error(front, caplog):
    front.play("some")
    reply = front.chat(stream=True)
    (connection,) = front.runner.server.connections

    def end_both():
        front.gateway.queries[0].listener.on_complete(complete())
        connection.transport.close()

    front.soon(end_both)
    with pytest.raises(http.client.IncompleteRead):
        reply.read()
    assert front.send("/v1/models").status == 200 and not caplog.records


@pytest.mark.parametrize("size", [1000, 10_000_000])
def test_a_slow_reader_is_buffered_only_up_to_a_limit_and_loses_nothing(front, size):
    pieces = [f"{n} ".zfill(size) for n in range(10_000_000 // size)]
    front.play(*pieces)
    reply = front.chat(stream=True)
    query = front.gateway.queries[0]
    assert query.played.wait(60)
    (connection,) = front.runner.server.connections
    wait_for(connection.transport.get_write_buffer_size, 30, "the kernel's buffers to fill")
    assert connection.transport.get_write_buffer_size() < 128 << 10
    front.soon(lambda: query.listener.on_complete(complete()))
    *chunks, _ = events(reply.read())
    assert "".join(chunk["choices"][0]["delta"].get("content", "") for chunk in chunks) == "".join(pieces)


def test_an_http_1_0_client_gets_a_stream_without_chunk_marks(front):
    body = json.dumps({"model": MODEL, "messages": HELLO, "stream": True}).encode()
    with socket.create_connection(("127.0.0.1", front.port)) as link:
        link.sendall(
            b"POST /v1/chat/completions HTTP/1.0\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body)
        )
        received = link.makefile("rb").read().partition(b"\r\n\r\n")[2]
    assert b"\r" not in received and events(received)[-1] == "[DONE]"


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux says when a request arrived")
def test_time_spent_in_the_kernel_counts_against_the_deadline(front):
    front.soon(lambda: time.sleep(1.5))
    front.chat().read()
    assert front.gateway.queries[0].options.waited > 0


def test_promise_1_a_sleep_while_a_request_is_read_counts_against_its_deadline(front, monkeypatch):
    now, study = sockets._now, Reader.study

    def through_a_sleep(*arguments):
        monkeypatch.setattr(sockets, "_now", lambda: now() + 100)
        return study(*arguments)

    monkeypatch.setattr(Reader, "study", through_a_sleep)
    front.chat().read()
    assert front.gateway.queries[0].options.waited >= 100


@pytest.mark.parametrize(
    ("path", "field"),
    [("chat/completions", "messages"), ("messages", "messages"), ("responses", "input")],
)
def test_only_its_own_header_says_that_a_client_loads_nothing(front, path, field):
    for headers in ({"Hearthnet-Hold": "calls"}, {"User-Agent": "curl/8"}):
        front.send(f"/v1/{path}", {"model": MODEL, field: HELLO}, **headers).read()
    assert [query.options.calls_only for query in front.gateway.queries] == [True, False]


def test_headers_set_the_options(front):
    front.chat({"Hearthnet-Deadline": "2.5", "Hearthnet-Audit": "always"}, stream=True).read()
    front.chat().read()
    assert [query.options for query in front.gateway.queries] == [Options(2.5, True), Options(whole=True)]


@pytest.mark.parametrize(
    ("setting", "header", "option"),
    [
        ({"audit_always": True}, {"Hearthnet-Audit": "always"}, {"audit_always": True}),
        ({"private_cache": True}, {"Hearthnet-Cache": "private"}, {"cache": "private"}),
        *(({"cache": each}, {"Hearthnet-Cache": each}, {"cache": each}) for each in get_args(Caching)),
    ],
)
def test_a_setting_does_for_every_query_what_its_header_does_for_one(
    front, open_front, setting, header, option
):
    always = open_front(**setting)
    front.chat(header).read()
    always.send("/v1/messages", {"model": MODEL, "messages": HELLO}).read()
    expected = Options(whole=True, **option)
    assert front.gateway.queries[0].options == always.gateway.queries[0].options == expected


@pytest.mark.parametrize("setting", [{"private_cache": True}, {"cache": "private"}])
def test_no_header_shares_what_the_owner_keeps_private(open_front, setting):
    front = open_front(**setting)
    front.chat({"Hearthnet-Cache": "public"}).read()
    assert front.gateway.queries[0].options.cache == "private"


def test_the_members_only_setting_holds_for_every_query(open_front):
    front = open_front(members_only=True)
    front.chat().read()
    assert front.gateway.queries[0].options == Options(whole=True, members_only=True)


@pytest.mark.parametrize(
    ("name", "value"),
    [
        *(("Hearthnet-Deadline", value) for value in ("", "0", "-1", "nan", "inf", "soon")),
        ("Hearthnet-Audit", "yes"),
        ("Hearthnet-Cache", "secret"),
        ("Hearthnet-Hold", "nothing"),
    ],
)
def test_a_bad_header_is_refused_by_name(front, name, value):
    reply = front.chat({name: value})
    assert (reply.status, json.load(reply)["error"]["param"], front.gateway.queries) == (400, name, [])


def test_an_oversized_body_is_refused_however_it_is_sent(front):
    path = "/v1/chat/completions"
    assert front.send(path, b"", Content_Length=str(MAX_BODY_BYTES + 1)).status == 413
    for name, pack in {"gzip": gzip.compress, "zstd": zstd.compress, "br": brotli.compress}.items():
        body = pack(json.dumps({"model": MODEL, "messages": HELLO}).encode())
        assert front.send(path, body, Content_Encoding=name).status == 200
        assert front.send(path, pack(b" " * 8 * MAX_BODY_BYTES), Content_Encoding=name).status == 413
        broken = front.send(path, b"not packed", Content_Encoding=name)
        assert broken.status == 400 and json.load(broken)["error"]["message"]


@pytest.mark.parametrize(
    ("path", "status", "words"),
    [
        ("/v1/embeddings", 400, "The only embedding model is all-minilm"),
        ("/v1/moderations", 404, "/v1/chat/completions"),
        ("/chat/completions", 404, "Add /v1"),
        ("/v1/v1/chat/completions", 404, "/v1/v1/chat/completions. Remove /v1"),
        ("/v1/models", 405, "GET /v1/models"),
    ],
)
def test_other_endpoints_say_what_is_offered(front, path, status, words):
    reply = front.send(path, {"model": MODEL, "input": "river stones"})
    assert reply.status == status and words in json.load(reply)["error"]["message"]
    assert not front.gateway.queries


def test_a_base_url_may_end_in_a_slash(front):
    assert front.send("/v1//chat/completions", {"model": MODEL, "messages": HELLO}).status == 200


def test_tool_calls_stream_as_indexed_deltas(front):
    front.play("Looking. <tool_", CALL[6:], CALL, complete())
    with front.client().chat.completions.stream(
        model=MODEL, messages=HELLO, extra_body={"tools": TOOLS}
    ) as stream:
        choice = stream.get_final_completion().choices[0]
    assert (choice.message.content, choice.finish_reason) == ("Looking. ", "tool_calls")
    first, second = choice.message.tool_calls
    assert (first.function.name, first.function.arguments) == ("tide", '{"town":"Bergen"}')
    assert first.id != second.id


def test_only_one_call_is_given_when_parallel_calls_are_off(front):
    front.play(CALL, CALL, complete())
    message = json.load(front.chat(tools=TOOLS, parallel_tool_calls=False))["choices"][0]["message"]
    assert (message["content"], len(message["tool_calls"])) == (None, 1)


@pytest.mark.parametrize(
    ("rest", "parallel", "reason"),
    [
        (CALL[:20], False, "tool_calls"),
        (CALL, False, "tool_calls"),
        (CALL[:20], True, "length"),
        ("", False, "length"),  # What looks like a call's end may be inside its text.
    ],
)
def test_an_answer_is_whole_if_only_a_call_that_was_not_wanted_is_cut_off(front, rest, parallel, reason):
    front.play(CALL + rest, complete(Finish.LENGTH))
    choice = json.load(front.chat(tools=TOOLS, parallel_tool_calls=parallel))["choices"][0]
    assert (choice["finish_reason"], len(choice["message"]["tool_calls"])) == (reason, 1)


def test_a_call_of_another_tool_than_those_offered_is_no_answer(front):
    front.play(CALL, complete())
    reply = front.chat(tools=[{"name": "other"}])
    assert (reply.status, json.load(reply)["error"]["code"]) == (503, "invalid_answer")


@pytest.mark.parametrize("fields", [{}, {"tools": TOOLS, "tool_choice": "none"}])
def test_a_call_of_a_tool_that_was_not_offered_stays_text(front, fields):
    front.play(CALL, complete())
    choice = json.load(front.chat(**fields))["choices"][0]
    assert "Bergen" in choice["message"]["content"] and "tool_calls" not in choice["message"]
    assert choice["finish_reason"] == "stop"


@pytest.mark.parametrize(
    "fields", [{"tools": TOOLS, "tool_choice": "required"}, {"response_format": {"type": "json_object"}}]
)
def test_prose_is_never_a_success_where_a_call_or_json_was_demanded(front, fields):
    reply = front.chat(**fields)
    assert (reply.status, json.load(reply)["error"]["code"]) == (503, "invalid_answer")


@pytest.mark.parametrize(
    ("text", "fields"),
    [
        (CALL[:25], {"tools": TOOLS, "tool_choice": "required"}),
        ('{"town":', {"response_format": {"type": "json_object"}}),
        ("<think>So", {}),
    ],
)
@pytest.mark.parametrize("stop", ["", ","])
def test_an_answer_that_stops_before_it_is_whole_is_a_failure(front, text, fields, stop):
    front.play(text, replace(complete(), stop=stop))
    reply = front.chat(**fields)
    assert (reply.status, json.load(reply)["error"]["code"]) == (503, "invalid_answer")


def test_an_answer_that_its_token_limit_cut_is_no_failure_and_shows_no_half_call(front):
    front.play(CALL[:25], complete(Finish.LENGTH))
    assert (
        json.load(front.chat(tools=TOOLS, tool_choice="required"))["choices"][0]["message"]["content"] == ""
    )


def test_thoughts_are_kept_apart_in_every_api(front):
    front.play("<thi", "nk>Hm, ", CALL, "</th", "ink>\n", "\nYes.", CALL, complete())
    thought = f"Hm, {CALL}"
    with front.client().chat.completions.stream(
        model=MODEL, messages=HELLO, extra_body={"tools": TOOLS}
    ) as stream:
        message = stream.get_final_completion().choices[0].message
    assert (message.reasoning_content, message.content, len(message.tool_calls)) == (thought, "Yes.", 1)
    with front.client().responses.stream(model=MODEL, input="Hello", tools=FLAT_TOOLS) as stream:
        reasoning, said, called = stream.get_final_response().output
    assert (reasoning.content[0].text, said.content[0].text, called.name) == (thought, "Yes.", "tide")
    asked = {
        "model": MODEL,
        "messages": HELLO,
        "max_tokens": 9,
        "tools": [{"name": "tide", "input_schema": {}}],
    }
    with front.anthropic().messages.stream(**asked) as stream:
        streamed = stream.get_final_message()
    for reply in (streamed, front.anthropic().messages.create(**asked)):
        thinking, said, called = reply.content
        assert (thinking.thinking, said.text, called.input) == (thought, "Yes.", {"town": "Bergen"})
        assert (reply.stop_reason, reply.usage.input_tokens, reply.usage.cache_read_input_tokens) == (
            "tool_use",
            36,
            64,
        )


def test_anthropic_s_client_is_let_in_by_its_key_and_gets_its_own_endings_and_errors(open_front):
    front = open_front(api_key="secret")
    create = functools.partial(
        front.anthropic("secret").messages.create, model=MODEL, messages=HELLO, max_tokens=9
    )
    front.play("Hello", replace(complete(), stop=","))
    assert (create().stop_reason, create().stop_sequence) == ("stop_sequence", ",")
    front.play(Failure(404, "model_not_found", "No."))
    with pytest.raises(anthropic.NotFoundError, match="not_found_error") as caught:
        create()
    assert caught.value.request_id.startswith("msg_")
    with pytest.raises(anthropic.AuthenticationError):
        front.anthropic("wrong").models.list()


def test_a_response_echoes_its_request_and_puts_a_call_back_in_its_namespace(front):
    front.play(CALL.replace("tide", "sea.tide"), complete())
    tools = [
        {"type": "namespace", "name": "sea", "description": "", "tools": FLAT_TOOLS},
        {"type": "web_search"},
    ]
    choice = {"type": "function", "namespace": "sea", "name": "tide"}
    echoed = {"tools": tools, "instructions": "Be brief.", "metadata": {"a": "b"}, "tool_choice": choice}
    response = json.load(front.send("/v1/responses", {"model": MODEL, "input": "Hello"} | echoed))
    (call,) = response["output"]
    assert (call["namespace"], call["name"]) == ("sea", "tide") and response | echoed == response
    front.send("/v1/responses", {"model": MODEL, "previous_response_id": response["id"]}).read()
    assert front.gateway.queries[1].request.messages[-1].tool_calls[0].name == "sea.tide"


def test_a_response_echoes_the_format_that_was_asked_for(front):
    front.play("{}", complete())
    named = {"type": "json_schema", "name": "walk", "schema": {"type": "object"}, "strict": True}
    for form in ({"type": "text"}, {"type": "json_object"}, named):
        response = front.client().responses.create(model=MODEL, input="Hello", text={"format": form})
        assert response.text.format.to_dict(exclude_none=True) == form


def test_an_item_is_referred_to_by_its_id_alone(front):
    create = functools.partial(front.client().responses.create, model=MODEL)
    (item,) = create(input="Hello").output
    create(input=[{"id": item.id}, {"id": "own", "role": "user", "content": "Go on"}])
    assert [each.content for each in front.gateway.queries[1].request.messages] == ["Hello, world.", "Go on"]


def test_a_response_counts_its_thought_among_its_output(front):
    for thought, tokens in (("", 0), ("Let me think", 3), ("Hm. " * 99, 7)):
        front.play(f"<think>{thought}</think>Yes.", complete())
        usage = front.client().responses.create(model=MODEL, input="Hello").usage
        assert (usage.output_tokens_details.reasoning_tokens, usage.output_tokens) == (tokens, 7)


def test_a_response_is_complete_or_says_that_it_was_cut(front):
    response = front.client().responses.create(model=MODEL, input="Hello")
    assert (response.status, response.output_text) == ("completed", "Hello, world.")
    assert response.usage.input_tokens_details.cached_tokens == 64
    front.play("Hel", complete(Finish.LENGTH))
    *_, last = front.client().responses.create(model=MODEL, input="Hello", stream=True)
    assert (last.type, last.response.incomplete_details.reason) == (
        "response.incomplete",
        "max_output_tokens",
    )


@pytest.mark.parametrize("text", ["", "Looking. "])
def test_a_streamed_response_has_numbered_events_that_add_up(front, text):
    front.play(text, CALL, complete())
    with front.client().responses.stream(model=MODEL, input="Hello", tools=FLAT_TOOLS) as stream:
        seen = list(stream)
        response = stream.get_final_response()
    assert [event.sequence_number for event in seen] == list(range(len(seen)))
    assert "".join(event.delta for event in seen if event.type == "response.output_text.delta") == text
    assert (response.output_text, response.output[-1].arguments) == (text, '{"town":"Bergen"}')


def test_a_response_can_be_continued_by_its_id_or_by_its_items(front):
    create = functools.partial(front.client().responses.create, model=MODEL, tools=FLAT_TOOLS)
    front.play("Looking.", CALL, complete())
    first = create(input="Hello", instructions="Only for this turn.")
    result = {"type": "function_call_output", "call_id": first.output[1].call_id, "output": "14:05"}
    create(input=[*HELLO, *first.output, result])
    create(input=[*HELLO, *({"type": "item_reference", "id": item.id} for item in first.output), result])
    create(input=[result], previous_response_id=first.id)
    create(input=[result], previous_response_id=first.id)
    (messages,) = {query.request.messages for query in front.gateway.queries[1:]}
    assert [message.content for message in messages] == ["Hello", "Looking.", "14:05"]


def test_a_response_that_is_unstored_or_crowded_out_is_refused_by_name(open_front, monkeypatch):
    monkeypatch.setattr(responses_memory, "MAX_KEPT_BYTES", 50_000)
    front = open_front()
    create = functools.partial(front.client().responses.create, model=MODEL, input="x" * 20_000)
    ids = [*(create(input=letter * 20_000).id for letter in "abc"), create(store=False).id]
    create(previous_response_id=ids[1], store=False)
    for forgotten in (ids[0], ids[3]):
        with pytest.raises(openai.BadRequestError) as caught:
            create(previous_response_id=forgotten)
        assert (caught.value.param, caught.value.code) == (
            "previous_response_id",
            "previous_response_not_found",
        )


def test_a_refusal_names_the_field_as_the_responses_api_does(front):
    front.play(Failure(400, "context_length_exceeded", "Too long.", "messages"))
    with pytest.raises(openai.BadRequestError) as caught:
        front.client().responses.create(model=MODEL, input="Hello")
    assert (caught.value.param, caught.value.code) == ("input", "context_length_exceeded")


def test_a_query_that_failed_still_tells_its_audit(front):
    front.play("half an ans", LOST)
    path = f"/hearthnet/queries/{front.chat().headers['x-request-id']}"
    front.gateway.queries[0].trace.parts.append(Part(HOST, 3, AuditState.UNDECIDED))
    assert json.load(front.send(path)).items() >= {"state": "failed", "audit": "undecided"}.items()


def test_the_text_of_requests_is_kept_only_on_request(open_front):
    for keep in (False, True):
        front = open_front(show_requests=keep)
        answer_id = json.load(front.chat(user="alice"))["id"]
        listed = front.send("/hearthnet/queries").read()
        kept = front.send(f"/hearthnet/queries/{answer_id[-8:]}/request").read()
        assert json.loads(listed)[0]["hosts"] == [HOST.hex()] and b"Hello" not in listed
        assert answer_id.encode() not in listed
        assert (b"Hello" in kept) == keep and b"alice" not in kept


@pytest.mark.filterwarnings("ignore:deprecated")
def test_a_plain_completion_is_the_model_s_text_unchanged(front):
    front.play("<think>", " Nile.", complete(Finish.LENGTH))
    reply = front.client().completions.create(model=MODEL, prompt=["A river:"], echo=True)
    assert (reply.choices[0].text, reply.choices[0].finish_reason) == ("A river:<think> Nile.", "length")
    assert front.gateway.queries[0].request.raw and reply.usage.total_tokens == 107
    # The client's type demands a finish reason of every chunk, which OpenAI's own streams don't have.
    lenient = openai.OpenAI(base_url=f"{front.url}/v1", api_key="any")
    choices = [chunk.choices[0] for chunk in lenient.completions.create(model=MODEL, prompt="A", stream=True)]
    assert ("".join(choice.text for choice in choices), choices[-1].finish_reason) == (
        "<think> Nile.",
        "length",
    )


def test_tokens_are_counted_without_a_query(front):
    count = front.anthropic().messages.count_tokens
    long = [{"role": "user", "content": "word" * 10_000}]
    assert 10_029 <= count(model=MODEL, messages=long).input_tokens < 10_038 and not front.gateway.queries
    with pytest.raises(anthropic.NotFoundError):
        count(model="other", messages=HELLO)


def test_omitted_thoughts_are_not_sent(front):
    front.play("<think>Hm.</think>Yes.", complete())
    thinking = {"type": "adaptive", "display": "omitted"}
    reply = front.anthropic().messages.create(model=MODEL, messages=HELLO, max_tokens=9, thinking=thinking)
    assert [block.text for block in reply.content] == ["Yes."] and front.gateway.queries[0].request.thinking


def test_pings_go_on_while_thoughts_are_kept_back(front, monkeypatch):
    monkeypatch.setattr(exchange, "PING_SECONDS", 0.3)
    front.play("<think>", threading.Event())
    reply, pinged = (
        front.send("/v1/responses", {"model": MODEL, "input": "Hi", "stream": True}),
        threading.Event(),
    )

    def think():
        for _ in range(1000):
            front.soon(lambda: front.gateway.queries[0].listener.on_text("hm "))
            if pinged.wait(0.01):
                return True
        return False

    with ThreadPoolExecutor() as pool:
        interrupted = pool.submit(think)
        while reply.readline() != b": ping\n":
            pass
        pinged.set()
        assert interrupted.result()


@pytest.mark.parametrize(
    "fields", [{"reasoning_effort": "none"}, {"messages": [*HELLO, {"role": "assistant", "content": "The "}]}]
)
def test_a_thought_s_tag_is_text_where_the_model_was_not_to_think(front, fields):
    front.play("<think> is a tag.", complete())
    assert json.load(front.chat(**fields))["choices"][0]["message"]["content"] == "<think> is a tag."


@pytest.mark.parametrize(("path", "status"), [("/v1/chat/completions", 413), ("/v1/nothing", 404)])
def test_a_refused_body_is_unpacked_no_further_than_the_limit(front, monkeypatch, path, status):
    """The loop used to unpack all the rest, so that 3 KB of Brotli stopped every query for seconds."""
    sizes, unpack = [], BrotliDecompressor.decompress_sync

    def counted(*args, **named):
        sizes.append(len(part := unpack(*args, **named)))
        return part

    monkeypatch.setattr(BrotliDecompressor, "decompress_sync", counted)
    body = brotli.compress(b" " * 16 * MAX_BODY_BYTES, quality=3)
    assert front.send(path, body, Content_Encoding="br").status == status
    assert front.chat().status == 200
    assert sum(sizes) <= 3 * MAX_BODY_BYTES  # Brotli rounds its limit up.

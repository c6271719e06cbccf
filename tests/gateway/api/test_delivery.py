"""An answer reaches clients that pause, that count only events, or that have no chunks."""

import http.client
import json
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import openai
import pytest
from msgspec import structs

from hearthnet.gateway.api import chat_request, exchange
from hearthnet.gateway.api.reading import MANY_VALUES
from hearthnet.gateway.refusals import DEADLINE
from hearthnet.lab.devnet import wait_for
from hearthnet.routing.prompt import Prompt
from tests.gateway.api.front import HELLO, LOST, MODEL, complete
from tests.gateway.api.test_replies import events
from tests.gateway.rig import town

pytestmark = pytest.mark.real

# More than the kernel's buffers take.
LONG = "x" * 12_000_000


def state(front):
    return json.load(front.send("/hearthnet/queries"))[0]["state"]


def expire(front):
    front.soon(lambda: front.gateway.queries[0].listener.on_failure(DEADLINE))


def paused(front, monkeypatch, stream):
    """A reply that its client has left unread for longer than a write waits."""
    monkeypatch.setattr(exchange, "STALLED_SECONDS", 0.05)
    monkeypatch.setattr(exchange, "LOOK_SECONDS", 0.05, raising=False)
    front.play(LONG, complete())
    reply = front.chat(stream=stream)
    (connection,) = front.runner.server.connections
    wait_for(connection.transport.get_write_buffer_size, 30, "the kernel's buffers to fill")
    time.sleep(0.5)
    return reply


@pytest.mark.parametrize("stream", [False, True])
def test_a_reader_that_pauses_within_its_deadline_gets_the_whole_answer(front, monkeypatch, stream):
    assert paused(front, monkeypatch, stream).read().count(b"x") >= len(LONG)
    wait_for(lambda: state(front) == "complete", 30, "the query to be listed as complete")


def test_a_reader_that_pauses_past_its_deadline_finds_the_error_event(front, monkeypatch):
    reply = paused(front, monkeypatch, True)
    monkeypatch.setattr(exchange, "STALLED_SECONDS", 60)
    expire(front)
    wait_for(lambda: state(front) == "failed", 30, "the query to be listed as failed")
    with pytest.raises(http.client.IncompleteRead) as caught:
        reply.read()
    assert events(caught.value.partial)[-1]["error"]["code"] == "deadline_exceeded"


def test_a_whole_reply_that_is_never_read_is_given_up_and_listed_as_failed(front, monkeypatch):
    reply = paused(front, monkeypatch, False)
    expire(front)
    wait_for(lambda: state(front) == "failed", 30, "the query to be listed as failed")
    with pytest.raises((http.client.IncompleteRead, ConnectionError)):
        reply.read()


def test_an_answer_whose_reader_left_before_its_end_is_not_listed_as_complete(front):
    front.play(LONG, complete())
    reply = front.chat(stream=True)
    assert front.gateway.queries[0].played.wait(30)
    reply.close()
    wait_for(lambda: state(front) != "running", 30, "the query to end")
    assert state(front) == "cancelled"


def test_over_http_1_0_a_broken_stream_ends_in_its_error_event_and_a_reset(front):
    front.play("half an ans", LOST)
    body, received = json.dumps({"model": MODEL, "messages": HELLO, "stream": True}).encode(), b""
    with socket.create_connection(("127.0.0.1", front.port), timeout=30) as link:
        link.sendall(
            b"POST /v1/chat/completions HTTP/1.0\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body)
        )
        with pytest.raises(ConnectionResetError):
            while more := link.recv(1 << 16):
                received += more
    assert events(received)[-1]["error"]["code"] == LOST.code


def test_a_silent_response_gets_events_that_add_nothing(front, monkeypatch):
    monkeypatch.setattr(exchange, "PING_SECONDS", 0.01)
    thinking, held = threading.Event(), threading.Event()
    front.play("<think>Hm.", thinking, "</think>Yes", held, ".", complete())
    deadline = threading.Timer(10, lambda: (thinking.set(), held.set()))
    deadline.start()
    with front.client().responses.stream(model=MODEL, input="Hello") as stream:
        seen = []
        for event in stream:
            seen.append((event.type, getattr(event, "delta", None)))
            if seen.count(("response.in_progress", None)) > 1:
                thinking.set()
            if seen[-1] == ("response.output_text.delta", ""):
                held.set()
        assert stream.get_final_response().output_text == "Yes."
    deadline.cancel()
    assert seen.count(("response.in_progress", None)) > 1 and ("response.output_text.delta", "") in seen
    assert "".join(delta or "" for _, delta in seen) == "Yes."


def test_a_silent_message_gets_ping_events(front, monkeypatch):
    monkeypatch.setattr(exchange, "PING_SECONDS", 0.01)
    front.play(threading.Event())
    reply = front.send("/v1/messages", {"model": MODEL, "messages": HELLO, "stream": True})
    assert b"event: ping\n" in [reply.readline() for _ in range(12)]


def test_other_queries_end_while_a_request_of_many_messages_is_parsed(front, monkeypatch):
    parsing, others_done, read_request = threading.Event(), threading.Event(), chat_request.read_request

    def slow(body, messages, **more):
        if len(messages) > 1:
            parsing.set()
            assert others_done.wait(10)
        return read_request(body, messages, **more)

    monkeypatch.setattr(chat_request, "read_request", slow)
    many = HELLO * MANY_VALUES
    with ThreadPoolExecutor() as pool:
        large = pool.submit(front.chat, messages=many)
        assert parsing.wait(30)
        statuses = [front.chat().status, front.chat({"Hearthnet-Deadline": "2"}, messages=many).status]
        others_done.set()
        assert [*statuses, large.result().status, front.chat(messages=many).status] == [200, 503, 200, 200]


def test_a_deep_schema_with_few_commas_is_parsed_off_the_loop(front, monkeypatch):
    threads, read_request = [], chat_request.read_request

    def noting(*given, **more):
        threads.append(threading.current_thread())
        return read_request(*given, **more)

    monkeypatch.setattr(chat_request, "read_request", noting)
    deep = json.loads("[" * 50 + "]" * 50)
    for lists in (1, MANY_VALUES // 40):
        schema = {"type": "object", "examples": [deep] * lists}
        front.chat(tools=[{"type": "function", "function": {"name": "f", "parameters": schema}}]).read()
    on_the_loop, aside = threads
    assert aside is not on_the_loop


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the client's type demands a finish reason of every chunk"
)
@pytest.mark.filterwarnings("ignore:deprecated")
def test_a_streamed_plain_completion_passes_the_official_client_s_strict_validation(front):
    try:
        list(front.client().completions.create(model=MODEL, prompt="A", stream=True))
    except openai.APIResponseValidationError as error:
        if {each["loc"][-1] for each in error.__cause__.errors()} != {"finish_reason"}:
            raise
        raise AssertionError(error) from error


@pytest.mark.parametrize(
    "messages",
    [HELLO * 2000, [*HELLO, {"role": "assistant", "content": "<tool_call>{</tool_call>" * 4000}, *HELLO]],
    ids=["many messages", "many marks"],
)
def test_the_loop_does_not_hash_a_long_conversation(front, monkeypatch, messages):
    threads, of = [], Prompt.of
    monkeypatch.setattr(Prompt, "of", lambda *asked: threads.append(threading.current_thread()) or of(*asked))
    assert front.chat({"Hearthnet-Cache": "private"}, messages=messages).status == 200
    query = front.gateway.queries[0]
    network = town()
    network.ask(structs.replace(query.request, model="standin"), query.options)
    assert len(threads) == 1 and threads[0] not in (threading.current_thread(), front._thread)
    assert query.options.prompt == of(query.request, "private")


def test_over_http_1_0_a_whole_stream_is_closed_though_the_client_asks_to_keep_the_connection(front):
    front.play("An answer.", complete())
    body, received = json.dumps({"model": MODEL, "messages": HELLO, "stream": True}).encode(), b""
    with socket.create_connection(("127.0.0.1", front.port), timeout=20) as link:
        head = b"POST /v1/chat/completions HTTP/1.0\r\nConnection: keep-alive\r\nContent-Length: %d\r\n\r\n"
        link.sendall(head % len(body) + body)
        while more := link.recv(1 << 16):
            received += more
    assert received.endswith(b"[DONE]\n\n")

"""A query stays open until its client has the ending. The front is real, over a whole simulated network."""

import asyncio
import gc
import http.client
import json
import socket
import sys
import threading
import time
import weakref
from concurrent.futures import ThreadPoolExecutor

import pytest

from hearthnet.audit.escalation import Result
from hearthnet.gateway.api.chat_reply import ChatReply
from hearthnet.gateway.outcome import State
from hearthnet.lab.devnet import wait_for
from hearthnet.ledger.records import Standing
from hearthnet.models.fitting import Checker, Fit
from hearthnet.net import sockets
from tests.gateway.api.front import HELLO, MODEL
from tests.gateway.rig import TOOL, town
from tests.gateway.test_guards import sentence

pytestmark = pytest.mark.real

# A comment of an event stream, which is more than the kernel's buffers take.
PADDING = b":" + b" " * 12_000_000 + b"\n\n"


class Scene:
    """Virtual time moves only in `run`, and on the front's thread."""

    def __init__(self, front):
        self.front, self.network, self.queries = front, town(), []
        self.gateway = gateway = self.network.gateway
        ask = gateway.ask
        gateway.ask = lambda *asked: self.queries.append(ask(*asked)) or self.queries[-1]
        front.stop()
        front.gateway = gateway
        front.start()

    def do(self, action):
        async def act():
            return action()

        return asyncio.run_coroutine_threadsafe(act(), self.front._loop).result()

    def run(self, seconds):
        self.do(lambda: self.network.world.run(seconds))

    def send(self, path="chat/completions", count=1, deadline=300, **fields):
        self.link = http.client.HTTPConnection("127.0.0.1", self.front.port, timeout=30)
        body = {"model": "standin", "max_tokens": 20, "seed": 1} | fields
        headers = {"Hearthnet-Deadline": str(deadline)} if deadline else {}
        self.link.request("POST", f"/v1/{path}", json.dumps(body), headers)
        wait_for(lambda: len(self.queries) == count, 30, "the queries to begin")

    def until(self, state, query):
        assert self.do(lambda: self.network.world.run_until(lambda: query.state is state, 200))

    def fall_behind(self, monkeypatch, at="opening"):
        """Have an answer end while its client reads nothing, with the sockets full from this event on."""
        event = getattr(ChatReply, at)
        monkeypatch.setattr(ChatReply, at, lambda *given: PADDING + event(*given))
        self.send(messages=HELLO, stream=True)
        self.until(State.COMPLETED, self.queries[0])
        (connection,) = self.front.runner.server.connections
        wait_for(lambda: connection.transport.get_write_buffer_size() > 1 << 20, 30, "the buffers to fill")

    def read(self):
        """What the client got, and whether its body ended properly."""
        try:
            return self.link.getresponse().read()[-2000:].decode(), True
        except http.client.IncompleteRead as broken:
            return broken.partial[-2000:].decode(), False
        except ConnectionError:
            return "", False
        finally:
            self.link.close()

    def ban(self):
        host = self.network.hosts[self.queries[0].trace.parts[0].host]
        self.do(lambda: sentence(self.network, host, Standing.DROPPED, "Its answers are wrong."))
        self.run(0.1)

    def disprove(self):
        answer = self.queries[0]._answer
        self.do(lambda: answer._on_review(answer.parts[0], Result.FAILED))

    def halt(self, head_age):
        """The ledger stops, and relays give no verdicts."""
        ledger = self.gateway.ledger
        ledger._lease.age, ledger.verdicts = lambda: head_age, lambda after, done: done(None)


@pytest.fixture
def scene(front):
    return Scene(front)


@pytest.mark.parametrize("at", ["opening", "closing"])
@pytest.mark.parametrize("blow", [Scene.ban, Scene.disprove])
def test_a_slow_reader_is_not_shown_a_disproved_answer_as_complete(scene, monkeypatch, blow, at):
    scene.fall_behind(monkeypatch, at)
    blow(scene)
    text, ended = scene.read()
    assert not ended and '"finish_reason":"' not in text
    assert "answer_disproved" in text or at == "closing"


@pytest.mark.parametrize("stream", [False, True])
@pytest.mark.parametrize("path", ["chat/completions", "messages"])
def test_a_delivered_answer_and_its_prompt_are_freed_without_the_collector(scene, path, stream):
    gc.disable()
    try:
        scene.send(path, stream=stream, messages=HELLO)
        scene.until(State.COMPLETED, scene.queries[0])
        assert scene.read()[1]
        query = weakref.ref(scene.queries.pop())
        wait_for(lambda: scene.run(1) or query() is None, 10, "the query to be freed")
    finally:
        gc.enable()


def test_an_ending_that_is_half_sent_at_the_deadline_is_not_finished(scene, monkeypatch):
    scene.fall_behind(monkeypatch, "closing")
    scene.run(301)
    assert scene.queries[0].state is State.FAILED
    text, ended = scene.read()
    assert not ended and '"finish_reason":"' not in text


def test_a_stop_waits_for_a_slow_reader_whose_answer_outlasts_its_host(scene, monkeypatch):
    scene.fall_behind(monkeypatch)
    scene.gateway.ledger.roster.nodes.pop(scene.queries[0].trace.parts[0].host)
    assert scene.gateway.unfinished == 1
    text, ended = scene.read()
    assert ended and "[DONE]" in text
    wait_for(lambda: not scene.gateway.unfinished, 30, "the query to close")
    assert scene.gateway.counters()["completed_total"] == 1


@pytest.mark.parametrize("resumes", [False, True])
def test_a_slow_reader_is_shown_no_ending_under_an_old_head(scene, monkeypatch, resumes):
    scene.fall_behind(monkeypatch)
    scene.halt(head_age=27)
    waiting = threading.Event()
    scene.gateway.ledger.hurry = waiting.set
    with ThreadPoolExecutor() as pool:
        reading = pool.submit(scene.read)
        wait_for(lambda: waiting.is_set() or reading.done(), 30, "the client to catch up")
        if resumes:
            scene.halt(head_age=1)
        else:
            scene.run(12)
        text, ended = reading.result()
    assert ended == resumes and ("[DONE]" if resumes else "no_committee_majority") in text


@pytest.mark.parametrize("stream", [False, True])
@pytest.mark.parametrize("count", [1, 2])
@pytest.mark.parametrize("seconds", [299.9, 301], ids=["too late to reach its client", "past the deadline"])
def test_an_answer_that_is_overdue_when_it_is_written_is_not_shown_complete(scene, stream, count, seconds):
    asked = scene.gateway.runtime.now()
    scene.send(count=count, messages=HELLO, n=count, stream=stream)
    queries = scene.queries

    def end_and_stand_still():
        assert scene.network.world.run_until(
            lambda: all(each.state is State.COMPLETED for each in queries), 30
        )
        scene.gateway.runtime.clock._now = scene.gateway.runtime.now = lambda: asked + seconds
        for query in queries:
            query._runtime.now = scene.gateway.runtime.now

    scene.until(State.STREAMING, queries[0])
    scene.do(end_and_stand_still)
    text, _ = scene.read()
    assert "deadline_exceeded" in text and '"finish_reason":"' not in text


def early_and_late(scene, **fields):
    """The first prompt's answer is whole over a minute before the second's."""
    scene.send("completions", 2, prompt=["A", "word " * 70_000], **fields)
    late, admit = scene.queries[1], scene.queries[1].admit
    late.admit = lambda cause: scene.gateway.runtime.call_later(60, lambda: late.ended or admit(cause))
    scene.until(State.COMPLETED, scene.queries[0])


@pytest.mark.parametrize("stream", [False, True])
@pytest.mark.parametrize("blow", [Scene.ban, Scene.disprove])
def test_an_early_answer_that_is_discredited_meanwhile_is_not_completed(scene, blow, stream):
    early_and_late(scene, stream=stream)
    blow(scene)
    scene.run(120)
    text, _ = scene.read()
    assert "answer_disproved" in text and '"finish_reason":"' not in text


def test_an_early_answer_outlasts_its_own_default_deadline_and_a_ban_on_another_host(scene):
    early_and_late(scene, deadline=None)
    writer = scene.queries[0].trace.parts[0].host
    other = next(host for each, host in scene.network.hosts.items() if each != writer)
    scene.do(lambda: sentence(scene.network, other, Standing.DROPPED, "Its answers are wrong."))
    scene.until(State.COMPLETED, scene.queries[1])
    assert scene.read()[0].count('"finish_reason":"') == 2


@pytest.mark.parametrize("stream", [False, True])
def test_several_answers_complete_under_the_head_that_completes_one(scene, stream):
    scene.send(count=2, messages=HELLO, n=2, max_tokens=100, stream=stream)
    for query in scene.queries:
        scene.until(State.STREAMING, query)
    scene.halt(head_age=21)
    scene.run(5)
    text, ended = scene.read()
    assert ended and text.count('"finish_reason":"') == 2


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux says when a request arrived")
@pytest.mark.parametrize("kept", [False, True])
def test_a_request_too_large_for_the_kernels_buffer_counts_its_wait_there(front, kept):
    link = http.client.HTTPConnection("127.0.0.1", front.port)
    paused, sent = threading.Event(), threading.Event()
    if kept:
        link.request("GET", "/v1/models")
        link.getresponse().read()
    front.soon(lambda: (paused.set(), sent.wait(30), time.sleep(1.5)))
    assert paused.wait(30)
    body = json.dumps({"model": MODEL, "messages": HELLO}).encode() + b" " * 1_000_000
    link.putrequest("POST", "/v1/chat/completions")
    link.putheader("Content-Length", len(body))
    link.endheaders()
    link.sock.setblocking(False)
    taken = link.sock.send(body)
    sent.set()
    link.sock.settimeout(30)
    link.sock.sendall(body[taken:])
    link.getresponse().read()
    link.close()
    assert front.gateway.queries[0].options.waited > 1


def test_a_kept_connections_idle_time_is_no_part_of_its_next_request(front, monkeypatch):
    """The first request is refused before its body comes, and a blank line follows that."""
    link = http.client.HTTPConnection("127.0.0.1", front.port, timeout=30)
    link.request("POST", "/v1/nothing", headers={"Content-Length": "2"})
    link.getresponse().read()
    link.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    for late in (b"{}", b"\r\n"):
        link.sock.sendall(late)
        front.send("/v1/models").read()
    now = sockets._now
    monkeypatch.setattr(sockets, "_now", lambda: now() + 100)
    link.request("POST", "/v1/chat/completions", json.dumps({"model": MODEL, "messages": HELLO}))
    link.getresponse().read()
    link.close()
    assert front.gateway.queries[0].options.waited < 100


@pytest.mark.parametrize("findings", [[Fit.YES], [Fit.NO, Fit.YES], [Fit.NO, Fit.NO]])
def test_no_call_is_shown_that_breaks_a_loose_schema_and_one_more_is_asked_for(scene, monkeypatch, findings):
    """The stand-in follows a schema unasked, so the gateway's check is told what it finds."""
    found, fits = iter(findings), Fit.YES in findings
    monkeypatch.setattr(Checker, "check", lambda *_: next(found))
    tools = [{"type": "function", "function": {"name": "look", "parameters": json.loads(TOOL.parameters)}}]
    scene.send(messages=HELLO, tools=tools, tool_choice="required", max_tokens=1000, stream=True)
    scene.until(State.COMPLETED if fits else State.FAILED, scene.queries[0])
    text, _ = scene.read()
    assert (text.count('"name":"look"'), "invalid_answer" in text, list(found)) == (fits, not fits, [])

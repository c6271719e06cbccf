"""Many requests at once, at a gateway for which each takes long to accept."""

import asyncio
import json
import socket
import threading
import time
from http.client import HTTPResponse

import pytest

from hearthnet.gateway.api import intake
from hearthnet.lab.devnet import wait_for
from hearthnet.net import sockets
from tests.gateway.api.front import HELLO, MODEL

pytestmark = pytest.mark.real


def burst(front, count, seconds_each, last="", pause=0.0, **headers):
    """The replies, and the most queries that one turn of the loop made. `last` adds a header to the last."""
    body = json.dumps({"model": MODEL, "messages": HELLO, "max_tokens": 3})
    headers |= {"Host": "localhost", "Content-Length": len(body)}
    head = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
    ask, sent, turns = front.gateway.ask, threading.Event(), [0]

    def slowly(*asked):
        time.sleep(seconds_each)
        turns[-1] += 1
        if turns[-1] == 1:
            asyncio.get_running_loop().call_soon(turns.append, 0)
        return ask(*asked)

    def stand_still():
        sent.wait()
        if pause:
            time.sleep(pause)
            front.gateway.runtime.clock.woke = sockets._now()

    front.gateway.ask = slowly
    links = [socket.create_connection(("127.0.0.1", front.port), 60) for _ in range(count)]
    if last or pause:
        wait_for(lambda: len(front.runner.server.connections) == count, 30, "every connection")
    front.soon(stand_still)
    for link in links:
        if last and link is links[-1]:
            head, body = f"{head}{last}\r\n", body.replace('"max_tokens": 3', '"max_tokens": 8')
        link.sendall(f"POST /v1/chat/completions HTTP/1.1\r\n{head}\r\n{body}".encode())
    sent.set()
    replies = list(map(HTTPResponse, links))
    for link, reply in zip(links, replies, strict=True):
        with link, reply:
            reply.begin()
    return replies, max(turns)


def test_promise_1_a_burst_that_would_take_its_whole_deadline_to_accept_is_mostly_refused_unparsed(front):
    replies, _ = burst(front, 400, 0.01, **{"Hearthnet-Deadline": 2})
    refused = [each for each in replies if each.status == 503 and each.getheader("Retry-After")]
    assert len(refused) > 200 and 0 < len(front.gateway.queries) <= 400 - len(refused)


def test_promise_1_a_burst_that_has_the_time_is_accepted_whole_and_holds_up_no_deadline(front):
    replies, most = burst(front, 200, 0.005)
    assert {each.status for each in replies} == {200} and most <= 10


def test_a_pause_of_the_gateway_is_not_taken_for_overload(front, monkeypatch):
    monkeypatch.setattr(intake, "PATIENCE", 0.1)
    replies, _ = burst(front, 100, 0.002, pause=6, **{"Hearthnet-Deadline": 60})
    assert {each.status for each in replies} == {200}


@pytest.mark.parametrize("header", ["User-Agent: editor", "Hearthnet-Deadline: 60", "Accept: */*"])
def test_another_programs_question_is_let_in_before_the_rest_of_a_batch(front, header):
    burst(front, 300, 0.005, last=header)
    assert [each.request.max_tokens for each in front.gateway.queries].index(8) < 150


def test_a_list_of_prompts_has_by_default_the_time_to_be_answered_one_by_one(front):
    for prompt in ("a", ["a"] * 128):
        front.send("/v1/completions", {"model": MODEL, "prompt": prompt, "max_tokens": 80}).read()
    alone, *listed = (each.options for each in front.gateway.queries)
    assert (alone.deadline, len(listed)) == (None, 128)
    assert all(each.deadline > 128 * 40 for each in listed)
    (siblings,) = {each.siblings for each in listed}
    assert siblings.seconds_each < 128

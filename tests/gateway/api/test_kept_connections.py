"""Each request on a kept connection is dated from its own arrival."""

import json
import socket
import threading
import time

import pytest

from tests.gateway.api.front import HELLO, MODEL, complete

pytestmark = pytest.mark.real

BODY = json.dumps({"model": MODEL, "messages": HELLO})
HEAD = "POST /v1/chat/completions HTTP/1.1\r\nHost: localhost\r\n"
KEPT, LAST = (
    f"{HEAD}Connection: {each}\r\nContent-Length: {len(BODY)}\r\n\r\n{BODY}".encode()
    for each in ("keep-alive", "close")
)


def test_a_pipelined_request_has_waited_behind_the_one_before(front):
    front.play(go := threading.Event(), "Hi", complete())
    with socket.create_connection(("127.0.0.1", front.port), 30) as client:
        client.sendall(KEPT + LAST)
        assert front.gateway.asked.wait(30)
        time.sleep(1)
        go.set()
        client.makefile("rb").read()
    assert front.gateway.queries[1].options.waited >= 1


def test_a_request_is_not_dated_from_one_that_was_refused_for_its_expectation(front):
    with socket.create_connection(("127.0.0.1", front.port), 30) as client:
        client.sendall(f"{HEAD}Expect: x\r\nContent-Length: 0\r\n\r\n".encode())
        assert b" 417 " in client.recv(4096)
        time.sleep(1)
        began = time.monotonic()
        client.sendall(LAST)
        client.makefile("rb").read()
    assert front.gateway.queries[0].options.waited < time.monotonic() - began + 0.5

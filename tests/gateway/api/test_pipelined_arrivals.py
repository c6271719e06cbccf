"""A pipelined request is not dated from another that waits with it."""

import socket
import threading
import time

import pytest

from tests.gateway.api.front import complete
from tests.gateway.api.test_kept_connections import KEPT, LAST

pytestmark = pytest.mark.real


def test_a_third_request_has_not_waited_since_the_second_came(front):
    front.play(go := threading.Event(), "Hi", complete())
    with socket.create_connection(("127.0.0.1", front.port), 30) as client:
        client.sendall(KEPT)
        front.gateway.asked.wait(30)
        client.sendall(KEPT)
        time.sleep(2)
        began = time.monotonic()
        client.sendall(LAST)
        time.sleep(1)  # The gateway reads it while the first is still open.
        go.set()
        client.makefile("rb").read()
    assert front.gateway.queries[1].options.waited > 2.5
    assert front.gateway.queries[2].options.waited < time.monotonic() - began + 0.5


def test_a_later_request_does_not_renew_the_time_of_one_that_waits(front):
    front.play(go := threading.Event(), "Hi", complete())
    with socket.create_connection(("127.0.0.1", front.port), 30) as client:
        client.sendall(KEPT + KEPT)
        front.gateway.asked.wait(30)
        time.sleep(2)
        client.sendall(LAST)
        time.sleep(0.3)
        go.set()
        client.makefile("rb").read()
    assert front.gateway.queries[1].options.waited >= 2

"""The intake goes by the time that a request really has."""

import asyncio
import json
import socket
import time
from http.client import HTTPResponse
from math import inf

import pytest

from hearthnet.gateway.api import intake
from tests.gateway.api.front import MODEL

pytestmark = pytest.mark.real


@pytest.mark.parametrize(
    ("prompt", "tokens", "status"), [("a", 1, 503), ("a", 4000, 200), (["a"] * 50, 80, 200), (None, -5, 400)]
)
def test_promise_1_a_request_that_states_no_deadline_waits_by_its_default(
    front, monkeypatch, prompt, tokens, status
):
    """The line stands still for 2 s, which is over this patience for 31 s, and far under it for 2,000."""
    monkeypatch.setattr(intake, "PATIENCE", 0.02)
    turn = intake.Intake.turn

    async def held_up(self, *request):
        monkeypatch.setattr(intake.Intake, "turn", turn)
        self._stretch_end, self._next = -inf, asyncio.get_running_loop().call_later(2, self._end_stretch)
        await turn(self, *request)

    monkeypatch.setattr(intake.Intake, "turn", held_up)
    with front.send("/v1/completions", {"model": MODEL, "prompt": prompt, "max_tokens": tokens}) as reply:
        assert reply.status == status


def test_an_idle_gateway_serves_a_list_that_took_most_of_its_deadline_to_upload(front, monkeypatch):
    monkeypatch.setattr(intake, "PATIENCE", 0.05)
    body = json.dumps({"model": MODEL, "prompt": ["a"] * (intake.HEAD + 1), "max_tokens": 3})
    head = f"Host: localhost\r\nHearthnet-Deadline: 60\r\nContent-Length: {len(body)}"
    with socket.create_connection(("127.0.0.1", front.port), 60) as link, HTTPResponse(link) as reply:
        link.sendall(f"POST /v1/completions HTTP/1.1\r\n{head}\r\n\r\n".encode())
        time.sleep(3.5)
        link.sendall(body.encode())
        reply.begin()
        assert reply.status == 200

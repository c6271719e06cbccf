"""A gateway whose system lets it open fewer files than it has places for queries."""

import json
import sys
from contextlib import ExitStack, closing
from http.client import HTTPConnection

import pytest

from tests.devnet import Devnet

pytestmark = pytest.mark.real


def test_a_queue_leaves_the_gateway_sockets_for_others(tmp_path):
    (python := tmp_path / "python").write_text(f'#!/bin/sh\nulimit -n 256\nexec "{sys.executable}" "$@"\n')
    python.chmod(0o700)
    options = "--relays", 4, "--hosts", 5, "--profile", "mid"
    with Devnet(tmp_path / "net", *options, python=str(python)) as net, ExitStack() as stack:
        address = net.gateway.url.removeprefix("http://")
        *heavy, light = (
            stack.enter_context(closing(HTTPConnection(address, timeout=20))) for _ in range(330)
        )
        for number, connection in enumerate(heavy):
            messages = [{"role": "user", "content": f"Question {number}"}]
            body = json.dumps({"model": "standin", "max_tokens": 4000, "messages": messages})
            connection.request(
                "POST",
                "/v1/chat/completions",
                body,
                {"Content-Type": "application/json", "Connection": "close"},
            )
        light.request("GET", "/v1/models")
        assert light.getresponse().status == 200

"""Known issues: every query of a list of prompts is made, whatever has become of the request."""

import json
import time
from contextlib import closing
from http.client import HTTPConnection

import pytest

from hearthnet.gateway.refusals import NO_LEASE
from tests.gateway.api.front import MODEL

pytestmark = [
    pytest.mark.real,
    pytest.mark.xfail(strict=True, raises=AssertionError, reason="The loop heeds no deadline or failure"),
]
PROMPTS = 128


def queries_made(front, deadline):
    body = json.dumps({"model": MODEL, "prompt": ["Once"] * PROMPTS, "max_tokens": 3})
    headers = {"Content-Type": "application/json", "Hearthnet-Deadline": str(deadline)}
    with closing(HTTPConnection("127.0.0.1", front.port, timeout=60)) as link:
        link.request("POST", "/v1/completions", body, headers)
        link.getresponse().read()
    return len(front.gateway.queries)


def test_a_list_makes_no_more_queries_after_its_deadline(front):
    ask = front.gateway.ask
    front.gateway.ask = lambda *asked: time.sleep(0.04) or ask(*asked)
    assert queries_made(front, deadline=3) < PROMPTS


def test_a_list_that_is_refused_takes_no_more_places(front):
    front.gateway.script = [NO_LEASE]
    assert queries_made(front, deadline=60) < PROMPTS

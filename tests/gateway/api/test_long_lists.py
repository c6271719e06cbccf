"""A list of prompts makes no more queries once it has failed, and lists are taken one after another."""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPConnection
from itertools import groupby

import pytest

from hearthnet.gateway.refusals import NO_LEASE
from tests.gateway.api.front import MODEL

pytestmark = pytest.mark.real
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


def test_the_queries_of_one_list_are_all_made_before_those_of_the_next(front):
    ask = front.gateway.ask
    front.gateway.ask = lambda *asked: time.sleep(0.002) or ask(*asked)
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda _: queries_made(front, deadline=600), range(4)))
    runs = groupby(front.gateway.queries, lambda each: id(each.options.siblings))
    assert [len(list(run)) for _, run in runs] == [PROMPTS] * 4

"""No input within the limits has a node do much in one turn of its loop. The work is counted, and not timed.

The front is real, over a simulated network, in which each event is a turn of its node.
"""

import json
import random
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor, wait
from http.client import IncompleteRead

import pytest

from hearthnet.gateway import holdback
from hearthnet.gateway.outcome import State
from hearthnet.lab.bench.workload import prose
from hearthnet.models.request import MAX_MESSAGES, MAX_TOOLS
from tests.gateway.api import test_endings
from tests.gateway.rig import town

pytestmark = pytest.mark.real

# Calls of any function, Python's or C's. So many take about 50 ms.
MOST_CALLS = 250_000
CHAT, COMPLETION = "/v1/chat/completions", "/v1/completions"


def said(*texts):
    return [{"role": ("user", "assistant")[n % 2], "content": text} for n, text in enumerate(texts)]


def nested(depth):
    return [nested(depth - 1)] if depth else []


def tool(name, **schema):
    return {"type": "function", "function": {"name": name, "parameters": {"type": "object"} | schema}}


def table(draw, size):
    return "".join(f"| a<br>b<br>c | {draw.randrange(99)} |\n" for _ in range(size // 21))


ODDS = {"logprobs": True, "top_logprobs": 20, "max_tokens": 1200}
LARGEST = {
    "a document": lambda draw: (CHAT, {"messages": said(prose(str(draw.random()), 120_000)), "n": 2}),
    "messages": lambda draw: (CHAT, {"messages": said(*draw.choices(["ok", "no"], k=MAX_MESSAGES - 1))}),
    "a continued table": lambda draw: (COMPLETION, {"prompt": table(draw, 500_000), "n": 2, "echo": True}),
    "a list of prompts": lambda draw: (COMPLETION, {"prompt": [table(draw, 2000) for _ in range(128)]}),
    "tools": lambda draw: (
        CHAT,
        {"messages": said("Hi"), "tools": [tool(f"t{n}") for n in range(MAX_TOOLS)]},
    ),
    "a deep schema": lambda draw: (
        CHAT,
        {"messages": said("Hi"), "tools": [tool("a", x=[nested(57)] * 4000)]},
    ),
    "logprobs of a chat": lambda draw: (CHAT, {"messages": said("Hi"), "n": 8} | ODDS),
    "logprobs at the end of a stream": lambda draw: (
        "/v1/responses",
        {"input": "Hi", "include": ["message.output_text.logprobs"], "top_logprobs": 20, "stream": True}
        | {"max_tokens": None, "max_output_tokens": 8000},
    ),
    "tokens to count": lambda draw: ("/v1/messages/count_tokens", {"messages": said(*["ok"] * 32_767)}),
}


class Meter:
    """The most calls in one turn of the front's loop, and in one event of each kind of node."""

    def __init__(self, loop, network):
        self.most, self._calls, self._marking = Counter(), 0, False
        self._loop, self._network = loop, network

    def start(self):
        sys.setprofile(self._on_call)

    def step(self, seconds):
        def note():
            self._note(type(self._node()).__name__ if self._calls > 1000 else "")

        self._note("front")
        self._network.world.run_until(note, seconds)

    def _node(self):
        network = self._network
        nodes = {**network.gateways, **network.hosts, **network.relays}
        return next(
            (each for id, each in nodes.items() if network.machines[id] is network.world.current), None
        )

    def _on_call(self, frame, event, argument):
        if event in ("call", "c_call"):
            self._calls += 1
            if not self._marking and self._calls > 100:
                self._marking = True
                self._loop.call_soon(self._end_turn)

    def _end_turn(self):
        self._note("front")
        self._marking = False

    def _note(self, kind):
        self.most[kind], self._calls = max(self.most[kind], self._calls), 0


@pytest.mark.parametrize("kind", LARGEST)
def test_the_largest_input_of_each_kind_is_served_in_short_turns(front, monkeypatch, kind):
    monkeypatch.setattr(test_endings, "town", lambda: town(hosts=6, relays=6, profile="fast"))
    scene, (path, fields) = test_endings.Scene(front), LARGEST[kind](random.Random(kind))
    body = json.dumps({"model": "standin", "max_tokens": 2, "seed": 1} | fields, separators=(",", ":"))
    meter = Meter(front._loop, scene.network)

    def ask():
        with front.send(path, body) as reply:
            return reply.status, reply.read()[-300:]

    scene.do(meter.start)
    with ThreadPoolExecutor() as pool:
        asking = pool.submit(ask)
        while not asking.done():
            if any(not each.ended and each.state is not State.COMPLETED for each in scene.queries):
                scene.do(lambda: meter.step(0.25))
            else:
                wait([asking], 0.01)
    scene.do(lambda: sys.setprofile(None))
    assert asking.result()[0] == 200, asking.result()
    assert 0 < max(meter.most.values()) < MOST_CALLS, meter.most


def test_no_search_of_a_continued_text_keeps_the_interpreter_from_the_loop(monkeypatch):
    """A regular expression is one call, however long its text."""
    windows, search = [], holdback.Holdback._plain_until
    monkeypatch.setattr(
        holdback.Holdback, "_plain_until", lambda own, text, at: windows.append(text) or search(own, text, at)
    )
    assert not holdback.Holdback(table(random.Random(1), 100_000)).holding
    assert max(map(len, windows)) < 5000


@pytest.mark.parametrize("banned", [False, True])
def test_a_reply_that_is_sent_in_pieces_is_whole_or_else_broken_off(front, banned):
    scene = test_endings.Scene(front)
    scene.send(count=8, messages=said("Hi"), n=8, **ODDS | {"max_tokens": 800})
    for query in scene.queries:
        scene.until(State.COMPLETED, query)
    reply = scene.link.getresponse()
    assert reply.chunked
    if banned:  # The sockets hold less than the reply, so it is still being sent.
        scene.ban()
        with pytest.raises((ConnectionError, IncompleteRead)):
            reply.read()
    else:
        for choice in json.load(reply)["choices"]:
            tokens = choice["logprobs"]["content"]
            assert b"".join(bytes(each["bytes"]) for each in tokens).decode() == choice["message"]["content"]
            assert len(tokens) == 800
    scene.link.close()

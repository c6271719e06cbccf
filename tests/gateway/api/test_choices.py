"""`n` and lists of prompts become separate queries, which end together."""

import json
import threading
from http.client import IncompleteRead

import pytest

from hearthnet.gateway.api.completions import parse_completion
from hearthnet.gateway.api.parameters import MAX_N, MAX_QUERIES
from hearthnet.gateway.outcome import AuditState
from hearthnet.models.engine import Finish
from hearthnet.models.request import RequestError
from tests.gateway.api.front import HELLO, LOST, MODEL, complete

pytestmark = pytest.mark.real


def play_in_turn(front, *scripts):
    ask, left = front.gateway.ask, iter(scripts)

    def next_script(*asked):
        front.gateway.script = next(left)
        return ask(*asked)

    front.gateway.ask = next_script


def queries(**fields):
    return parse_completion(json.dumps({"model": MODEL, "prompt": ["a", "b"]} | fields))[0].queries


def test_each_choice_has_its_own_text_and_ending(front):
    play_in_turn(front, ["A", "a", complete()], ["B", complete(Finish.LENGTH, AuditState.PENDING)])
    reply = front.client().chat.completions.create(model=MODEL, messages=HELLO, n=2)
    said = [(each.index, each.message.content, each.finish_reason) for each in reply.choices]
    assert said == [(0, "Aa", "stop"), (1, "B", "length")]
    assert (reply.usage.prompt_tokens, reply.usage.completion_tokens) == (100, 14)
    audits = [json.load(front.send(f"/hearthnet/queries/{reply.id}{end}"))["audit"] for end in ("", "-1")]
    assert (audits, reply.hearthnet["audit"]) == (["not_drawn", "pending"], "pending")


@pytest.mark.parametrize("stream", [False, True])
def test_choices_are_in_the_order_of_their_prompts(front, stream):
    play_in_turn(front, *([*str(number) * (4 - number), complete()] for number in range(4)))
    body = {"model": MODEL, "prompt": ["a", "b"], "n": 2, "echo": True, "stream": stream}
    events = front.send("/v1/completions", body).read().decode().replace("data: ", "").split("\n\n")
    texts = [""] * 4
    for choice in (
        each for event in events if event.startswith("{") for each in json.loads(event)["choices"]
    ):
        texts[choice["index"]] += choice["text"] + (choice["finish_reason"] or "")
    assert texts == ["a0000stop", "a111stop", "b22stop", "b3stop"]


@pytest.mark.parametrize("stream", [False, True])
def test_one_failure_ends_them_all_and_none_is_shown_complete(front, stream):
    play_in_turn(front, ["A", complete()], [*"Bbbb", LOST], ["C", threading.Event()])
    try:
        reply = front.chat(n=3, stream=stream).read().decode()
        assert not stream
    except IncompleteRead as broken:
        reply = broken.partial.decode()
    assert LOST.code in reply and '"stop"' not in reply and "[DONE]" not in reply
    assert front.gateway.queries[2].cancelled.wait(10)


def test_a_client_that_leaves_cancels_them_all(front):
    front.play("A", threading.Event())
    front.chat(n=3, stream=True).close()
    assert [each.cancelled.wait(10) for each in front.gateway.queries] == [True] * 3


def test_a_given_seed_counts_up_and_random_ones_do_not_link_the_queries():
    assert [each.seed for each in queries(n=2, seed=2**63 - 1)] == [2**63 - 1, -(2**63)] * 2
    assert len({each.seed >> 16 for each in queries(n=4)}) == 8


@pytest.mark.parametrize(
    "fields",
    [{"n": 0}, {"n": MAX_N + 1}, *({"prompt": each, "n": 2} for each in ([], ["a", ""], [1], ["a"] * 65))],
)
def test_the_limits_are_kept(fields):
    assert len(queries(prompt=["a"] * 64, n=2)) == MAX_QUERIES
    with pytest.raises(RequestError) as refusal:
        queries(**fields)
    assert refusal.value.param == next(iter(fields))


def test_a_choice_that_hits_on_its_siblings_prompt_counts_as_no_hit(front):
    follower, leader = complete(), complete()
    follower.cached_tokens, leader.cached_tokens = 64, 0
    play_in_turn(front, ["A", follower], ["B", leader])
    reply = front.client().chat.completions.create(model=MODEL, messages=HELLO, n=2)
    assert reply.usage.prompt_tokens_details.cached_tokens == 0

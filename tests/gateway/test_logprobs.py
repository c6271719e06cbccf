"""Logprobs are those of the text, leave no sooner than it does, and are checked like it."""

import json
from itertools import pairwise
from math import exp
from random import Random
from sys import getsizeof

import pytest
from msgspec.structs import replace

from hearthnet.audit.scoring import bytes_to_keep
from hearthnet.gateway.api.chat_request import parse_chat
from hearthnet.gateway.api.collector import Collector
from hearthnet.gateway.display import Display
from hearthnet.gateway.logprobs import Logprobs
from hearthnet.gateway.outcome import AuditState, Completion, Options
from hearthnet.ledger.records import Standing
from hearthnet.models.ending import MAX_LOGPROBS_BYTES, Ending
from hearthnet.models.engine import Answer, Finish, Token
from hearthnet.models.odds import MAX_TOP, Candidate, Odds, to_logprob
from hearthnet.models.request import MAX_ANSWER_TOKENS, MAX_REQUEST_BYTES, RequestError
from hearthnet.models.standin import STANDIN, reference
from hearthnet.models.text import WRAPS, Marks
from hearthnet.net.runtime import PeerError
from hearthnet.net.wire import encode
from hearthnet.overlay.client.attempt import FRAME_ROOM_BYTES, MAX_TRANSCRIPT_BYTES
from hearthnet.overlay.wire.packing import Packing
from hearthnet.overlay.wire.transcript import Terms, Transcript
from tests.gateway.rig import TOOL, cheat, completed, request, route_to, tool_request, town, under_way

CALL = '<tool_call>{"name":"look","arguments":{"at":"The end"}}</tool_call>'
WRAPPING = replace(STANDIN, features=(WRAPS,))
OWN_MARKS = replace(STANDIN, features=(Marks("[THINK]", "[/THINK]").feature,))
# What the model writes before the text, the text that has logprobs, and what it writes after that.
ANSWERS = {
    "prose": (STANDIN, {}, "", " Grüße, 世界. Grüße.\n", ""),
    "a thought": (STANDIN, {}, "\n<think>The end. The end</think>\n \n", "  The end. The", ""),
    "own marks": (OWN_MARKS, {}, "[THINK]THINK so[/THINK]\n", "THINK so", ""),
    "no thinking": (STANDIN, {"thinking": False}, "", "<think>So.</think> So.", ""),
    "wrapped": (WRAPPING, {"thinking": True}, "<think>re</think><response>\n", "response so", "</response>"),
    "a stop": (STANDIN, {"stop": ("END",)}, "", "EN, EN, ", "END"),
    "a link": (STANDIN, {}, "", "See ![it](http://example.org) now.", ""),
    "a call": (STANDIN, {"tools": (TOOL,)}, "", "The end", CALL + "The end"),
    "only a call": (STANDIN, {"tools": (TOOL,)}, "", "", CALL + "\nThe end"),
}


def scored(text, *others):
    return Token(0, text, odds=Odds(0, tuple(Candidate(1, each, 0) for each in others)))


def cut(data, random):
    places = sorted({0, len(data), *(random.randrange(len(data) + 1) for _ in range(len(data) // 3))})
    return list(pairwise(places))


def parsed(**fields):
    return parse_chat(json.dumps({"model": "m", "messages": [{"role": "user", "content": "Hi"}]} | fields))


@pytest.mark.parametrize("name", ANSWERS)
def test_the_tokens_are_those_of_the_text_and_none_leaves_before_all_of_its_own(name):
    model, fields, before, text, after = ANSWERS[name]
    written, start = (before + text + after).encode(), len(before.encode())
    end = start + len(text.encode())
    for seed in range(200):
        random, asked = Random(seed), request(logprobs=0, **fields)
        spans = cut(written, random)
        # A token that runs on into a call belongs to that.
        last = (lambda a, b: b <= end) if CALL in after else (lambda a, b: a < end)
        right = [written[a:b] for a, b in spans if b > start and last(a, b)]
        reply, got, sent = Collector(parsed(), asked, lambda: None, lambda: None), [], ""
        display = Display(model, asked, None, reply.on_text, Options(logprobs=reply.logprobs))
        for token in *(scored(written[a:b]) for a, b in spans), scored(b""):
            display.add([token], 1, spelt_by_host=False)
            piece, tokens = reply.take(random.randrange(9))
            sent, got = sent + piece, got + tokens
            assert b"".join(each.token.text for each in got[1:]) in sent.encode()
        display.finish()
        reply.on_text(display.rest())
        reply.on_complete(Completion(Finish.STOP, (), 1, 0, 1, AuditState.PASSED))
        assert [each.token.text for each in got + reply.last_tokens()] == right, seed
        assert got or display.holdback.holding or len(right) < 8, "they are streamed"


@pytest.mark.parametrize("token", [scored(b"Hi", b"![](//a.example)"), scored(b"Hi\n![](//a.example)")])
def test_a_link_that_a_host_spells_in_logprobs_alone_holds_the_answer(token):
    asked, shown = request(logprobs=1, stop=("\n",)), []
    display = Display(STANDIN, asked, None, shown.append, Options(logprobs=Logprobs(asked)))
    display.add([token], 1)
    assert display.holdback.holding and not shown


def test_a_count_needs_its_switch():
    assert [parsed(logprobs=True, top_logprobs=n).request.logprobs for n in (None, 0, 20)] == [0, 0, 20]
    assert parsed(logprobs=False, top_logprobs=0).request.logprobs is None
    for fields in {"top_logprobs": 1}, {"logprobs": True, "top_logprobs": 21}:
        with pytest.raises(RequestError, match="top_logprobs"):
            parsed(**fields)


@pytest.mark.parametrize("asked", [request(), request(frequency_penalty=1.0, top_k=2), tool_request()])
def test_the_stand_in_says_the_same_with_them_and_its_chances_add_up(asked):
    tokens = reference(STANDIN, replace(asked, logprobs=MAX_TOP)).tokens
    assert tuple(replace(each, odds=None) for each in tokens) == reference(STANDIN, asked).tokens
    for token in tokens:
        assert sum(exp(to_logprob(each.surprise)) for each in token.odds.top) == pytest.approx(1, abs=0.002)
        assert Candidate(token.id, token.text, token.odds.surprise) in token.odds.top


@pytest.mark.parametrize("pieces", [(), (b"", b"a", b"long")])
def test_a_frame_shows_only_their_count_and_carries_none_that_a_juror_could_not_read(pieces):
    packing = Packing(replace(STANDIN, fingerprint_bytes=2), pieces, 2)
    top = Candidate(2, b"long", 5), Candidate(0, b"", 0x7BFF)
    tokens = [Token(1, b"a", b"fp", Odds(9, top[:count])) for count in range(3)]
    assert {len(packing.pack([each])) for each in tokens} == {packing.width}
    assert packing.unpack(packing.pack(tokens)) == tokens
    for odds in Odds(0x7C00, ()), Odds(0, (Candidate(1, b"a", 0x8001),)):
        with pytest.raises(PeerError):
            packing.unpack(packing.pack([replace(tokens[0], odds=odds)]))


def with_logprobs(**fields):
    asked = request(logprobs=3, **fields)
    return asked, Options(logprobs=Logprobs(asked))


def assert_right(reading, options):
    got = options.logprobs.take(reading.text, last=True)
    assert tuple(each.token for each in got) == reference(STANDIN, reading.request).tokens


def test_they_are_right_across_a_change_of_host():
    network, (asked, options) = town(), with_logprobs()
    reading, first = under_way(network, asked, options)
    network.machines[first.key.id].crash()
    assert len(completed(network, reading).hosts) == 2
    assert_right(reading, options)


def test_a_host_that_invents_them_is_dropped_and_a_checked_answer_has_none_of_its():
    network, (asked, options) = town(builds=[cheat("invent")]), with_logprobs(max_tokens=20)
    liar = next(iter(network.hosts))
    route_to(network, liar)
    reading = network.ask(asked, Options(audit_always=True, whole=True, logprobs=options.logprobs))
    assert liar not in completed(network, reading).hosts
    assert_right(reading, options)
    ledger = network.gateway.ledger
    assert network.world.run_until(lambda: ledger.roster.nodes[liar].standing is Standing.DROPPED, 30)


@pytest.mark.parametrize("count", [0, 1, MAX_TOP])
@pytest.mark.parametrize("length", [1, 81])
def test_no_prompt_makes_an_honest_answer_overrun_its_transcript(count, length):
    """After deep indents, a real model's candidates are runs of spaces. A gateway blames an overrun."""
    tokens = [scored(b" " * length, *[b" " * length] * count)] * MAX_ANSWER_TOKENS
    asked, random = request(logprobs=count, max_tokens=MAX_ANSWER_TOKENS), Random(count)
    model, kept = replace(STANDIN, end_tokens=(1,)), 0
    ending = Ending(model, asked, 1)
    while not ending.finish:
        kept += ending.admit(tokens[: random.randrange(200)])
    assert (ending.finish, Ending(model, asked, 1).admit(tokens)) == (Finish.LENGTH, kept)
    assert MAX_REQUEST_BYTES + len(encode(tokens[:kept])) + FRAME_ROOM_BYTES < MAX_TRANSCRIPT_BYTES


def test_candidates_count_toward_the_memory_for_cases():
    answer = Answer((scored(b"", *[b""] * MAX_TOP),) * 100, 0, 1, None)
    transcript = Transcript(Terms(bytes(32), bytes(32), request(), ""), answer, bytes(64))
    assert bytes_to_keep(transcript) > 100 * MAX_TOP * getsizeof(answer.tokens[0].odds.top[0])


def test_the_longest_answer_with_them_reaches_jurors_beside_a_long_prompt():
    network, asked = town(profile="instant"), request("word " * 90_000, logprobs=6, max_tokens=15_000)
    ending = completed(network, network.ask(asked, Options(audit_always=True)))
    sizes = [len(encode(token)) for token in reference(STANDIN, asked).tokens]
    assert sum(sizes[:-1]) < MAX_LOGPROBS_BYTES <= sum(sizes)
    assert (ending.completion_tokens, ending.finish) == (len(sizes), Finish.LENGTH)
    assert ending.audit is AuditState.PASSED

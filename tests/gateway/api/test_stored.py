"""What `store` has confirmed is there for its time, as it was held, unless a limit is really passed."""

import functools
import json
import threading
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from random import Random

import openai
import pytest

from hearthnet.gateway.api import responses_memory
from hearthnet.gateway.api.conversation import Said
from hearthnet.gateway.api.responses_memory import KEEP_HOURS, ResponseCache
from hearthnet.gateway.outcome import AuditState
from hearthnet.gateway.refusals import NO_LEASE
from hearthnet.lab.world import World
from hearthnet.ledger.records import UNANSWERED_PROBES, Standing, Verdict
from hearthnet.models.engine import Finish
from hearthnet.models.request import Message
from tests.gateway.api.front import HELLO, HOST, MODEL, complete

pytestmark = pytest.mark.real

LIMIT = 100_000


@pytest.fixture
def front(open_front, monkeypatch):
    monkeypatch.setattr(responses_memory, "MAX_KEPT_BYTES", LIMIT)
    return open_front()


@pytest.fixture
def create(front):
    return functools.partial(front.client().responses.create, model=MODEL)


def last_prompt(front):
    return [message.content for message in front.gateway.queries[-1].request.messages]


@pytest.mark.parametrize("way", ["by id", "sent again", "by item"])
def test_a_long_conversation_is_counted_once_however_it_goes_on(front, create, way):
    other = create(input="My number is 7.")
    history = [{"role": "user", "content": "d" * (LIMIT // 2)}]
    responses = [create(input=history)]
    for turn in range(30):
        last, more = responses[-1], {"role": "user", "content": f"Turn {turn}"}
        history += [{"id": last.output[0].id} if way == "by item" else last.output[0], more]
        responses.append(
            create(previous_response_id=last.id, input=[more]) if way == "by id" else create(input=history)
        )
    create(previous_response_id=other.id, input="Which?")
    assert last_prompt(front) == ["My number is 7.", "Hello, world.", "Which?"]
    for turn, response in enumerate(responses):
        create(previous_response_id=response.id, input="And?")
        assert len(last_prompt(front)) == 2 * turn + 3


def test_many_small_responses_are_kept_while_their_text_fits(create):
    first, *_ = [create(input=f"Question {number}") for number in range(120)]
    create(previous_response_id=first.id, input=[{"id": first.output[0].id}])


@pytest.mark.parametrize("shots", [1, 200])
def test_messages_that_conversations_begin_with_are_counted_once(create, shots):
    shared = [{"role": "user", "content": "d" * (LIMIT // 5 // shots)}] * shots
    first, *_ = [create(input=[*shared, {"role": "user", "content": f"Why {n}?"}]) for n in range(30)]
    create(previous_response_id=first.id, input="And?")


def test_a_response_that_could_never_fit_says_so_and_evicts_nothing(create):
    small, huge = create(input="Hello"), create(input="x" * LIMIT)
    assert (small.store, huge.store) == (True, False)
    create(previous_response_id=small.id, input="Again")


def test_branches_keep_their_own_text_within_both_limits_and_all_of_it_leaves_on_time(monkeypatch):
    monkeypatch.setattr(responses_memory, "MAX_KEPT_BYTES", 6000)
    monkeypatch.setattr(responses_memory, "MAX_KEPT_PIECES", 60)
    world, lot = World(1), Random(1)
    cache, held = ResponseCache(world.machine("10.0.0.1")), {"": []}
    for name in map(str, range(500)):
        question, answer = (Said(Message("user", lot.choice("ab") * lot.choice([1, 400]))) for _ in "qa")
        before = [*held[lot.choice(list(held))][: lot.randrange(12)], question]
        assert cache.keep(name, before, {f"item {name}": answer}, ())
        held[name] = [*before, answer]
        held = {each: steps for each, steps in held.items() if not each or cache.response(each)}
        assert all(list(cache.response(each).steps()) == held[each] for each in held if each)
        assert cache.bytes <= 6000 and cache.pieces <= 60
    world.run(KEEP_HOURS * 3600 - 1)
    cache.prolong([cache.item("item 499")])
    world.run(2)
    assert [each for each in held if cache.response(each)] == ["499"]
    assert list(cache.response("499").steps()) == held["499"]
    world.run(KEEP_HOURS * 3600)
    assert (cache.bytes, cache.pieces, cache.item("item 499")) == (0, 0, None)


def test_an_answer_that_was_continued_is_stored_as_one_turn(front, create):
    front.play(" 4", complete(Finish.LENGTH))
    begun = [*HELLO, {"role": "assistant", "content": "It is"}]
    first = create(input=begun)
    second = create(previous_response_id=first.id)
    create(previous_response_id=second.id, input="Why?")
    assert last_prompt(front) == ["Hello", "It is 4 4", "Why?"]
    create(input=[*begun, {"id": first.output[0].id}, *HELLO])
    assert last_prompt(front) == ["Hello", "It is 4", "Hello"]


def test_no_conversation_goes_on_from_an_answer_that_was_disproved_later(front, create):
    sound = create(input="Hello")
    front.play("Junk", audited := complete(audit=AuditState.PENDING))
    junk = create(previous_response_id=sound.id, input="And?")
    front.play("Fine", complete())
    later = create(previous_response_id=create(previous_response_id=junk.id, input="So?").id, input="So?")
    audited.audit = AuditState.FAILED
    for fields, param in (
        ({"previous_response_id": junk.id}, "previous_response_id"),
        ({"previous_response_id": later.id}, "previous_response_id"),
        ({"input": [*HELLO, {"id": junk.output[0].id}]}, "input[1].id"),
    ):
        with pytest.raises(openai.BadRequestError) as caught:
            create(**fields)
        assert (caught.value.param, caught.value.code) == (param, "answer_disproved")
    reply = front.send("/v1/responses", {"model": MODEL, "previous_response_id": sound.id, "input": "And?"})
    assert json.load(reply)["status"] == "completed"


def judge(front, standing, reason="Wrong.", host=HOST):
    ledger = front.gateway.ledger
    ledger.judge(Verdict(len(ledger.saved) + 1, host, standing, 0, 1, reason))


def going_on(front, response):
    """The status and the error's code."""
    reply = front.send("/v1/responses", {"model": MODEL, "previous_response_id": response.id, "input": "So?"})
    return reply.status, (json.load(reply)["error"] or {}).get("code")


def test_no_conversation_goes_on_from_an_unchecked_answer_whose_host_was_banned_later(front, create):
    front.play("Sound", complete(audit=AuditState.PASSED))
    sound = create(input="Hello")
    front.play("Junk", complete())
    junk = later = create(previous_response_id=sound.id, input="And?")
    for _ in range(2):
        front.play("Fine", replace(complete(), hosts=(b"another",)))
        later = create(previous_response_id=later.id, input="So?")
    for _ in range(3):
        judge(front, Standing.DROPPED, host=b"a stranger")
    judge(front, Standing.SUSPENDED)
    judge(front, Standing.VERIFIED)
    for response in (junk, later, junk):
        assert going_on(front, response) == (400, "answer_disproved")
    with pytest.raises(openai.BadRequestError, match="banned"):
        create(input=[*HELLO, {"id": junk.output[0].id}])
    assert going_on(front, sound) == (200, None)


@pytest.mark.parametrize("asks_for_bans", [False, True])
def test_a_request_that_awaits_the_bans_is_told_that_the_gateway_stops(front, create, asks_for_bans):
    response, waiting = create(input="Hello"), threading.Event()
    judge(front, Standing.DROPPED, host=b"a stranger")
    front.gateway.ledger.verdicts = lambda *_: waiting.set()

    def bans():
        reply = front.send("/hearthnet/bans?after=0", method="GET")
        return reply.status, json.load(reply)["error"]["code"]

    with ThreadPoolExecutor(1) as pool:
        reply = pool.submit(bans if asks_for_bans else lambda: going_on(front, response))
        assert waiting.wait(5)
        front.stop()
        front.start()
        assert reply.result(5) == (503, "gateway_stopping")


def test_an_earlier_ban_and_a_suspension_for_silence_end_no_conversation(front, create):
    judge(front, Standing.SUSPENDED)
    judge(front, Standing.VERIFIED)
    response = create(input="Hello")
    judge(front, Standing.SUSPENDED, UNANSWERED_PROBES)
    assert going_on(front, response) == (200, None)


def test_no_conversation_goes_on_while_the_verdicts_since_cannot_be_had(front, create):
    response, ledger = create(input="Hello"), front.gateway.ledger
    ledger.leased, ledger.reachable, front.gateway.cause = lambda: False, False, NO_LEASE
    assert going_on(front, response) == (503, NO_LEASE.code)
    ledger.reachable, front.gateway.cause = True, None
    ledger.saved.append(Verdict(1, HOST, Standing.DROPPED, 0, 1, "Wrong."))
    assert going_on(front, response) == (400, "answer_disproved")


@pytest.mark.parametrize("banned", [False, True])
def test_a_conversation_outlasts_an_outage_that_a_query_would(front, create, banned):
    response, gateway = create(input="Hello"), front.gateway
    gateway.ledger.leased, gateway.ledger.reachable, gateway.cause = lambda: False, False, NO_LEASE

    def pauses(seconds):
        yield 0.01
        if banned:
            judge(front, Standing.DROPPED)
        gateway.ledger.leased, gateway.ledger.reachable, gateway.cause = lambda: True, True, None

    gateway.pauses_while_cut_off = pauses
    assert going_on(front, response) == ((400, "answer_disproved") if banned else (200, None))


def test_a_conversation_waits_for_no_verdicts_once_a_query_would_be_refused(front, create):
    response, ledger, asked = create(input="Hello"), front.gateway.ledger, []
    ledger.leased, front.gateway.cause = lambda: False, NO_LEASE
    ledger.verdicts = lambda seq, reply: (asked.append(seq), reply(None))
    assert going_on(front, response) == (503, NO_LEASE.code)
    assert asked == []


@pytest.mark.parametrize("others", [0, 3, 40])
def test_a_ban_counts_though_a_recovery_has_freed_its_number(front, create, others):
    for _ in range(3):
        judge(front, Standing.DROPPED, host=b"a stranger")
    response = create(input="Hello")
    judge(front, Standing.DROPPED, host=b"a stranger")
    assert going_on(front, response) == (200, None)
    front.gateway.ledger.forfeit()
    judge(front, Standing.SUSPENDED)
    for _ in range(others):
        judge(front, Standing.DROPPED, host=b"another stranger")
    assert going_on(front, response) == (400, "answer_disproved")

"""The scheduler and its cache, over the stand-in, in virtual time."""

import gc
import random
import weakref

import pytest
from msgspec.structs import replace

from hearthnet.lab.bench.workload import prose
from hearthnet.lab.world import World
from hearthnet.models.engine import LONGEST_QUEUE_SECONDS, Busy, Grade, latest
from hearthnet.models.placement import Placement
from hearthnet.models.profiles import MID, SLOW, Profile
from hearthnet.models.request import Message, Request
from hearthnet.models.standin import STANDIN, StandinEngine, reference
from tests.models.support import TIDE, Puller, text_of

SYSTEM = Message("system", prose("rules", 500))


class Host:
    def __init__(self, profile=MID):
        self.world = World(1)
        self.engine = StandinEngine(self.world.machine("10.0.0.1"), STANDIN, profile)

    def start(self, request, salt, patience=1e6, **placement):
        return Puller(self.engine, request, (), patience, Placement(salt=salt.encode(), **placement))

    def answer(self, request, salt, **placement):
        puller = self.start(request, salt, **placement)
        assert self.world.run_until(lambda: puller.ended, 1e5)
        assert puller.answer() == reference(STANDIN, request)
        return puller

    def cached(self, request, salt, **placement):
        return self.answer(request, salt, **placement).generation.cached_tokens

    def pin(self, name, request, rank=1, head=b""):
        """Gives the placement that names it."""
        self.engine.pin(name, request, rank, head)
        assert self.world.run_until(lambda: not self.engine._queue, 1e3)
        return {"texts": (head, name)}


def chat(*texts, system=(), **fields):
    turns = (Message(("user", "assistant")[index % 2], text) for index, text in enumerate(texts))
    return Request("standin", (*system, *turns), 1, **{"max_tokens": 8} | fields)


def form(fields, spacing):
    return "".join(
        f"field {name}: {value:03}. {prose(f'b{name}', spacing)}" for name, value in enumerate(fields)
    )


FORMS = {
    "short": lambda fields: chat(form(fields, 130), system=[SYSTEM]),
    "long": lambda fields: chat(form(fields, 1200), system=[SYSTEM]),
    "end of a long one": lambda fields: chat(prose("letter", 3000) + form(fields, 70), system=[SYSTEM]),
    "later turn": lambda fields: chat("Hello", "Hello.", form(fields, 1200), system=[SYSTEM]),
    "system message": lambda fields: chat("Hello", system=[Message("system", form(fields, 400))]),
}


def seen_by_a_stranger(victim, guess):
    """All that a stranger can learn: the waits in a refusal, and the hit."""
    host = Host()
    host.answer(victim, "victim")
    with pytest.raises(Busy) as busy:
        host.start(guess, "stranger", patience=0)
    generation = host.answer(guess, "stranger").generation
    return vars(busy.value), generation.cached_tokens, generation.wait


@pytest.mark.parametrize("kind", FORMS)
@pytest.mark.parametrize("known", [0, 1])
def test_a_right_and_a_wrong_guess_at_a_field_look_the_same(kind, known):
    secret = [417, 88, 903]
    right, wrong = ([*secret[:known], value, 0, 0][:3] for value in (secret[known], 555))
    make = FORMS[kind]
    assert seen_by_a_stranger(make(secret), make(right)) == seen_by_a_stranger(make(secret), make(wrong))


@pytest.mark.parametrize("kind", ["short", "end of a long one", "later turn"])
def test_a_users_own_words_cannot_even_be_confirmed_whole(kind):
    victim = FORMS[kind]([417, 88, 903])
    assert seen_by_a_stranger(victim, victim) == seen_by_a_stranger(victim, FORMS[kind]([1, 2, 3]))


def test_pinned_tools_system_prompts_and_documents_are_shared_with_the_prompts_that_name_them():
    host, document = Host(), prose("document", 4000)
    head = {"system": [SYSTEM], "tools": (replace(TIDE, description=prose("tide", 300)),)}
    host.pin(b"head", chat("", **head))
    named = host.pin(b"body", chat(document, **head), head=b"head")
    assert host.engine.counters["model_prefill_seconds"] < 2.05 and len(host.engine.cache) * 64 < 4900
    assert 768 <= host.cached(chat("Hello", **head), "system", **named) < 900
    other = chat(document + prose("question", 150), **head)
    assert host.cached(other, "document", **named) > 4750
    assert len(host.engine.cache) * 64 < 5100
    assert host.cached(other, "private") == 0


def test_a_private_conversation_hits_its_own_cache_and_leaves_nothing_for_others():
    host, first = Host(), chat(prose("diary", 2000), system=[SYSTEM])
    reply = text_of(host.answer(first, "mine").tokens)
    second = chat(first.messages[-1].content, reply, "And?", system=[SYSTEM])
    assert host.cached(second, "mine") > 2400
    assert host.cached(second, "theirs") == 0


def test_without_a_salt_nothing_is_kept():
    host, request = Host(), chat(prose("probe", 2000), system=[SYSTEM])
    host.answer(request, "")
    host.engine.score(request, reference(STANDIN, request), lambda grade: None)
    host.world.run(5)
    assert len(host.engine.cache) == 0


@pytest.mark.parametrize("saved", [0, 6000])
@pytest.mark.parametrize("seed", range(4))
def test_any_mix_of_turns_edits_and_cancels_gives_right_answers_from_a_bounded_cache(seed, saved):
    lots = random.Random(seed)
    host = Host(Profile("small", 2500, cache_tokens=12_000, saved_tokens=saved))
    talks, running, hits, named = {}, [], 0, host.pin(b"rules", chat("", system=[SYSTEM]))
    for number in range(250):
        salt = f"c{lots.randrange(12)}"
        texts = talks.get(salt, ())[: 2 * lots.randrange(6)]
        document = "" if texts else prose(f"d{lots.randrange(4)}", lots.choice([0, 900, 2500]))
        texts += (document + prose(f"q{number}", lots.randrange(400)),)
        request = chat(*texts, system=[SYSTEM] * lots.randrange(2), max_tokens=lots.randrange(1, 99))
        talks[salt] = (*texts, text_of(reference(STANDIN, request).tokens))
        running.append((request, host.start(request, salt, **named if lots.random() < 0.9 else {})))
        if lots.random() < 0.2:
            running.pop(lots.randrange(-min(3, len(running)), 0))[1].generation.cancel()
        host.world.run(lots.expovariate(1))
        assert len(host.engine.cache) <= 12_000 // 64
    host.world.run(100)
    for request, puller in running:
        assert puller.answer() == reference(STANDIN, request)
        hits += puller.generation.cached_tokens > 0
    assert hits > 50


def test_a_short_prompt_goes_ahead_of_a_long_one_which_still_keeps_its_word():
    host = Host(SLOW)
    long = host.start(chat(prose("long", 5000)), "long")
    short = host.start(chat(prose("short", 100)), "short")
    host.world.run(0.2)
    assert short.tokens
    for number in range(14):
        host.start(chat(prose(f"more{number}", 450)), f"more{number}")
        host.world.run(0.4)
    assert not long.tokens
    assert host.world.run_until(lambda: long.tokens, 30)
    assert host.world.time <= latest(long.generation.wait)


def test_a_spare_stream_takes_only_a_free_place_and_gives_it_up_to_a_lighter_user():
    host = Host()
    heavy = [host.start(chat(f"h{n}", max_tokens=20_000), f"h{n}", tier=4) for n in range(16)]
    host.world.run(5)
    with pytest.raises(Busy):
        host.start(chat("more"), "more", patience=1, tier=3)
    light = host.start(chat("light"), "light", patience=0.1, tier=2)
    host.world.run(0.1)
    assert light.tokens
    (yielded,) = [puller for puller in heavy if puller.generation.broken]
    assert yielded.tokens == list(reference(STANDIN, chat("h15", max_tokens=len(yielded.tokens))).tokens)


@pytest.mark.parametrize("tier", [0, 2])
def test_a_short_prompt_is_taken_however_many_held_audits_wait(tier):
    host, request = Host(SLOW), chat(prose("long", 6000))
    for _ in range(5):
        host.engine.score(request, reference(STANDIN, request), lambda grade: None, held=True)
    for number in range(60):
        host.start(chat(prose(f"short{number}", 100), max_tokens=1), f"s{number}", patience=2, tier=tier)
        host.world.run(0.4)


def test_a_held_audit_queues_like_a_prompt_and_a_cancelled_one_costs_nothing():
    host, request, grades = Host(SLOW), chat(prose("step", 1000)), []
    answer = reference(STANDIN, request)
    host.start(chat(prose("long", 20_000)), "long")
    host.engine.score(request, answer, grades.append, held=True)()
    host.engine.score(request, answer, grades.append, Placement(salt=b"kept"), held=True)
    host.world.run(1.1)
    assert grades == [Grade.PASS]
    host.engine.score(request, answer, grades.append, Placement(salt=b"kept"), held=True)
    host.world.run(0.1)
    assert grades == [Grade.PASS] * 2


def test_a_declined_prompt_is_read_after_all_others_and_is_then_held_for_its_conversation():
    host, system = Host(), [Message("system", prose("popular", 2500))]
    with pytest.raises(Busy):
        host.start(chat("Hello", system=system), "first", patience=0.3)
    normal = host.start(chat(prose("normal", 5000)), "normal")
    assert host.world.run_until(lambda: normal.tokens, 2.1)
    host.world.run(2)
    assert host.cached(chat("And you?", system=system), "first") >= 2496


def test_conversations_that_have_ended_are_evicted_before_those_that_go_on():
    host, texts = Host(Profile("small", 2500, cache_tokens=10_000)), (prose("live", 3000),)
    for number in range(12):
        puller = host.answer(chat(*texts), "live")
        assert number < 2 or puller.generation.cached_tokens > 2000
        texts += (text_of(puller.tokens), "And?")
        host.answer(chat(prose(f"once{number}", 3000)), f"once{number}")
        host.world.run(5)


def long_among_short():
    host, long = Host(Profile("small", 2500, cache_tokens=20_000)), chat(prose("long", 12_000), max_tokens=1)
    for number in range(7):
        host.answer(long if number == 4 else chat(prose(f"short{number}", 3000), max_tokens=1), f"{number}")
    return host, long


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A full cache trims every conversation")
def test_a_long_conversation_loses_under_1000_tokens_to_short_ones():
    host, long = long_among_short()
    assert host.start(long, "4").generation.cached_tokens > 11_000


def test_a_long_conversation_outlasts_short_ones_that_have_been_idle_longer():
    host, long = long_among_short()
    oldest = host.start(chat(prose("short0", 3000), max_tokens=1), "0").generation.cached_tokens
    assert 12_000 - host.start(long, "4").generation.cached_tokens < min(1100, 3000 - oldest)


def test_a_full_cache_takes_half_a_second_from_each_conversation_before_it_takes_any_whole():
    host = Host(Profile("small", 2500, cache_tokens=14_000))
    chats = {f"{number}": chat(prose(f"chat{number}", 3000), max_tokens=1) for number in range(8)}
    for salt, request in chats.items():
        host.answer(request, salt)
    kept = [host.start(request, salt).generation.cached_tokens for salt, request in chats.items()]
    assert min(kept) > 1200


def test_a_query_that_returns_is_credited_with_what_was_read_meanwhile_and_is_counted_once():
    host, asked = Host(), chat(prose("long", 5000))
    with pytest.raises(Busy) as busy:
        host.start(asked, "mine", patience=0.3)
    host.world.run(1.5)
    generation = host.answer(asked, "mine", patience=busy.value.wait - 1.5 + 0.15).generation
    host.world.run(5)
    assert host.engine.counters["model_prompt_tokens"] == generation.prompt_tokens


def test_a_declined_prompt_takes_no_ones_stream_and_is_not_kept_for_long():
    host = Host(Profile("one stream", 2500, stream_speed=1, streams=1))
    lent = host.start(chat("Go on and on.", max_tokens=2000), "lent", tier=2)
    host.world.run(1)
    with pytest.raises(Busy):
        host.start(chat(prose("long", 5000)), "gone elsewhere", patience=0.3)
    host.world.run(LONGEST_QUEUE_SECONDS + 5)
    assert not lent.ended
    lent.generation.cancel()
    before = host.engine.counters["model_prefill_seconds"]
    host.world.run(10)
    assert host.engine.counters["model_prefill_seconds"] == before


def talk_beside_a_long_reading():
    """A host that has begun six seconds of reading, and the next turn of a conversation that it holds."""
    host, first = Host(), prose("diary", 10_000)
    reply = text_of(host.answer(chat(first), "talk").tokens)
    long = host.start(chat(prose("long", 15_000)), "long", patience=6.25)
    host.world.run(0.1)
    return host, long, chat(first, reply, prose("step", 3000))


def test_a_cached_turn_goes_ahead_of_a_long_reading_which_still_keeps_its_word():
    host, long, turn = talk_beside_a_long_reading()
    began = host.world.time - 0.1
    assert host.start(turn, "talk", patience=1.45).generation.wait < 1.25
    assert host.world.run_until(lambda: long.tokens, 30)
    assert host.world.time - began <= latest(long.generation.wait, 6.25)


def test_a_prompt_that_any_host_reads_as_soon_is_sent_away_rather_than_delay_a_long_reading():
    host, _, _ = talk_beside_a_long_reading()
    with pytest.raises(Busy) as busy:
        host.start(new := chat(prose("new", 1250)), "new", patience=0.75)
    # It has found no other host, or it would not come back.
    assert host.start(new, "new", patience=busy.value.wait).generation.wait < 0.6


def test_a_few_words_go_ahead_of_a_reading_that_others_have_already_delayed():
    host, _, turn = talk_beside_a_long_reading()
    host.start(turn, "talk", patience=1.45)
    assert host.start(chat("Hello"), "hello", patience=0.25).generation.wait < 0.05


def test_a_declined_prompt_that_does_not_return_evicts_no_conversation():
    host, talk = Host(Profile("small", 2500, cache_tokens=12_000)), chat(prose("talk", 4000), max_tokens=1)
    host.answer(talk, "talk")
    with pytest.raises(Busy):
        host.start(chat(prose("long", 25_000)), "gone elsewhere", patience=0.3)
    host.world.run(20)
    host.answer(chat(prose("new", 6000), max_tokens=1), "new")
    assert host.start(talk, "talk").generation.cached_tokens > 3900


def test_a_branch_that_waits_for_its_trunk_keeps_no_cached_turn_behind_that():
    host, _, turn = talk_beside_a_long_reading()
    host.start(chat(prose("long", 15_000) + " And?"), "long")
    assert host.start(turn, "talk", patience=1.45).generation.wait < 1.25


def test_prompts_that_feign_patience_leave_a_long_reading_the_time_that_audits_take():
    host, judged = Host(), chat(prose("judged", 5000))
    long = host.start(chat(prose("long", 25_000)), "long", patience=10.25)
    for number in range(12):
        host.start(chat(prose(f"junk {number}", 1200)), f"junk {number}")
    host.engine.score(judged, reference(STANDIN, judged), (grades := []).append)
    assert host.world.run_until(lambda: long.tokens, 30) and grades == [Grade.PASS]
    assert host.world.time <= latest(long.generation.wait, 10.25)


def test_a_declined_prompt_is_freed_without_the_collector():
    class Text(str):
        """Unlike a plain one, it can be watched."""

    host, text = Host(), Text(prose("long", 5000))
    kept = weakref.ref(text)
    gc.disable()
    try:
        try:
            host.engine.generate(chat(text), (), 0.001, lambda: None)
        except Busy:
            del text
        assert kept() is None
    finally:
        gc.enable()

"""What a host's cache gives a prompt's owner, and what it tells a stranger."""

from contextlib import suppress
from functools import partial
from random import Random

import pytest
from msgspec.structs import replace

from hearthnet.lab.bench.workload import prose
from hearthnet.lab.peak import host_profile
from hearthnet.models.cache import MAX_BRANCHES
from hearthnet.models.engine import KEEP_SECONDS, Busy, Grade
from hearthnet.models.placement import Placement
from hearthnet.models.profiles import Profile
from hearthnet.models.request import Message
from hearthnet.models.standin import STANDIN, reference
from tests.models.support import text_of
from tests.models.test_scheduler import Host, chat

LONG = prose("long", 4000)
EXAMPLES = [prose(f"example{n}", 200) for n in range(20)]
BRANCHES = {
    "few-shot turns": lambda n: chat(*EXAMPLES, prose(f"q{n}", 20 + 40 * n)),
    "an edited question": lambda n: chat("Hi", "Hello.", f"{LONG} Question {n}?"),
    "questions on a document": lambda n: chat(LONG + prose(f"q{n}", 100)),
    "a raw text": lambda n: chat(system=[Message("assistant", LONG + prose(f"q{n}", 100))]),
    "the time": lambda n: chat("Hi", system=[Message("system", f"{LONG} It is 10:0{n}.")]),
}


@pytest.mark.parametrize("shape", BRANCHES)
def test_a_users_own_repeated_prefix_is_cached_wherever_it_ends(shape):
    host, make = Host(), BRANCHES[shape]
    cached = [host.cached(make(n), "mine") for n in range(6)]
    assert min(cached[1:]) >= 3900


@pytest.mark.parametrize("shape", BRANCHES)
def test_a_batch_that_is_sent_at_once_reads_its_prefix_once_and_holds_it_once(shape):
    host, requests = Host(), [BRANCHES[shape](n) for n in range(8)]
    pullers = [host.start(request, "batch", patience=2.5) for request in requests]
    host.world.run(10)
    assert [puller.answer() for puller in pullers] == [reference(STANDIN, request) for request in requests]
    assert sum(puller.generation.cached_tokens < 3900 for puller in pullers) == 1
    assert len(host.engine.cache) * 64 < 6000


def test_branches_of_one_conversation_each_keep_their_own_end():
    host, talks = Host(), [[*EXAMPLES, prose(f"task{n}", 1000)] for n in range(4)]
    for turn in range(3):
        for texts in talks:
            puller = host.answer(chat(*texts), "agent")
            assert not turn or puller.generation.prompt_tokens - puller.generation.cached_tokens < 300
            texts += [text_of(puller.tokens), prose(f"result{turn}", 200)]


@pytest.mark.parametrize("places", [range(1, 100), range(99, 0, -1)])
def test_edits_at_every_place_leave_few_branches(places):
    host = Host(Profile("large", 100_000, cache_tokens=100_000))
    for blocks in places:
        host.answer(chat("Hi", "Hello.", "word" * 64 * blocks + prose("end", 200), max_tokens=1), "mine")
    assert len(host.engine.cache._idle) == MAX_BRANCHES


def test_a_prompt_that_lost_a_race_is_evicted_first_but_kept_while_there_is_room():
    def cached_after(further_tokens):
        host = Host(Profile("small", 2500, cache_tokens=8000))
        talks = {name: chat("Hi", "Hello.", prose(name, 3000), max_tokens=1) for name in ("old", "lost")}
        host.answer(talks["old"], "old")
        host.world.run(10)
        loser = host.start(talks["lost"], "lost")
        host.world.run(1.15)
        loser.generation.cancel()
        host.answer(chat("Hi", "Hello.", prose("new", further_tokens), max_tokens=1), "new")
        host.world.run(1)
        return [host.start(request, name).generation.cached_tokens for name, request in talks.items()]

    assert min(cached_after(100)) > 2500
    old, lost = cached_after(4000)
    assert old > 2500 > 2 * lost


def test_prompts_that_are_cancelled_unread_leave_nothing_and_evict_nothing():
    host, make = Host(), BRANCHES["few-shot turns"]
    host.answer(make(0), "mine")
    for number in range(768):
        request = chat("Hi", system=[Message("system", prose(f"junk{number}", 200))])
        host.start(request, f"junk{number}").generation.cancel()
    assert len(host.engine.cache._entries()) == len(host.engine.backend._sequences) == 1
    assert host.cached(make(1), "mine") >= 3900


def with_code(code):
    return chat("Hi", system=[Message("system", f"{prose('form', 1000)} The code is {code}.")])


def test_a_text_that_is_not_pinned_serves_only_its_own_conversation():
    host, named = Host(), {"texts": (b"form",)}
    host.answer(with_code(1), "user", **named)
    assert host.cached(with_code(1), "stranger", **named) == 0
    assert host.cached(with_code(1), "user") > 900


def test_a_pin_serves_everyone_whatever_else_is_sent_and_however_long_it_is_idle():
    host = Host(Profile("small", 2500, cache_tokens=10_000))
    named = host.pin(b"long", chat(LONG))
    for number in range(8):
        host.answer(chat(LONG + prose(f"paste{number}", 1000 * number)), f"paste{number}", **named)
        host.answer(chat(LONG[:2000] + prose(f"other{number}", 9000)), f"other{number}", **named)
        host.world.run(KEEP_SECONDS * (number % 2))
        assert host.cached(chat(LONG + "How?"), f"reader{number}", **named) > 3930


def test_a_hit_is_quoted_and_saves_its_time_even_while_the_pin_is_being_read():
    host, request = Host(), chat(LONG + "How?")
    host.engine.pin(b"long", chat(LONG), 1)
    users = [host.start(request, f"user{number}", patience=2, texts=(b"long",)) for number in range(8)]
    assert host.world.run_until(lambda: all(user.tokens for user in users), 2)
    assert host.world.time == pytest.approx(users[-1].generation.wait, abs=0.01)


def test_a_juror_hits_a_pin_too():
    host, request, grades = Host(), chat(LONG + "How?"), []
    named = host.pin(b"long", chat(LONG))
    host.engine.score(request, reference(STANDIN, request), grades.append, Placement(**named))
    host.world.run(0.05)
    assert grades == [Grade.PASS]


def test_pins_take_their_share_of_each_memory_by_rank_and_a_conversation_outlasts_its_pin():
    host = Host(Profile("small", 2500, cache_tokens=4200, saved_tokens=2500))
    texts = {b"%d" % number: prose(f"text{number}", 1000) for number in range(6)}

    def waits():
        asked = [(chat(text + "Why?"), (name,)) for name, text in texts.items()]
        return [round(host.answer(each, "", texts=names).generation.wait, 2) for each, names in asked]

    host.answer(
        first := chat(texts[b"0"] + prose("question", 200)), "early", **host.pin(b"0", chat(texts[b"0"]))
    )
    for (name, text), rank in zip(texts.items(), [1, 5, 2, 3, 2, 0], strict=True):
        host.pin(name, chat(text), rank)
    assert waits() == [0.4, 0.02, 0.04, 0.02, 0.4, 0.4]
    assert [name for name in texts if host.engine.pinned(name)] == [b"1", b"2", b"3"]
    assert host.cached(first, "early") > 1100
    host.engine.unpin(b"1")
    host.pin(b"2", chat(texts[b"2"]), 2)
    assert waits() == [0.4, 0.4, 0.02, 0.02, 0.4, 0.4]


@pytest.mark.parametrize("rank", [0, -1])
def test_pins_of_slots_and_borrowed_ones_alike_leave_conversations_half_of_main_memory(rank):
    host = Host(Profile("small", 2500, cache_tokens=4200, saved_tokens=9000))
    for number in range(8):
        host.pin(b"%d" % number, chat(prose(f"text{number}", 1000)), rank)
    assert len(host.engine.cache.pins) == 6


def test_a_pin_in_main_memory_takes_its_room_once_however_many_conversations_restore_it():
    host, text = Host(Profile("small", 2500, cache_tokens=7000, saved_tokens=8200)), prose("text", 4000)
    named = host.pin(b"text", chat(text))
    others = [chat(prose(f"other{number}", 1000)) for number in range(9)]
    for number, other in enumerate(others):
        host.answer(other, f"other{number}")
    host.answer(chat(text + prose("question", 200)), "asker", **named)
    assert all(host.cached(other, f"other{number}") > 900 for number, other in enumerate(others))


def test_a_text_that_gives_way_before_it_is_read_costs_no_reading():
    host = Host(Profile("small", 2500, cache_tokens=10_000))
    for rank in range(20):
        host.engine.pin(b"%d" % rank, chat(prose(f"text{rank}", 4000)), rank)
    host.world.run(60)
    assert 1.5 < host.engine.counters["model_prefill_seconds"] < 1.7


@pytest.mark.parametrize(("profile", "fewest", "most"), [("peak", 0, 4), ("peak-ram", 14, 14)])
def test_main_memory_holds_100_000_more_tokens_and_restores_40_000_a_second(profile, fewest, most):
    host, quotes = Host(host_profile(profile, 0)), []
    talks = {f"user{number}": chat(prose(f"talk{number}", 10_000)) for number in range(14)}
    for salt, request in talks.items():
        host.answer(request, salt)
    for salt, request in talks.items():
        began, user = host.world.time, host.start(request, salt)
        assert host.world.run_until(partial(getattr, user, "tokens"), 10)
        assert host.world.time - began == pytest.approx(user.generation.wait, abs=0.01)
        quotes += [user.generation.wait] * (user.generation.cached_tokens > 9900)
        host.world.run(1)
    assert fewest <= len(quotes) <= most
    assert profile == "peak" or 0.25 < max(quotes[1:]) < 0.28


def test_conversations_that_take_turns_on_the_device_are_not_saved_again_for_the_sake_of_finished_ones():
    host = Host(Profile("small", 2500, cache_tokens=5000, saved_tokens=16_000))
    for number in range(5):
        host.answer(chat(prose(f"finished{number}", 4000)), f"finished{number}")
    host.world.run(300)
    for _ in range(4):
        before = host.engine.counters["model_copy_seconds"]
        assert len({host.cached(chat(prose(salt, 4000)), salt) for salt in "abc"}) == 1
    restoring = host.engine.profile.copy_seconds(3 * 4000)
    assert host.engine.counters["model_copy_seconds"] - before < 1.1 * restoring


def test_where_pauses_are_long_main_memory_keeps_conversations_before_copies_of_what_the_device_has():
    host = Host(Profile("small", 2500, cache_tokens=5000, saved_tokens=13_000))
    host.answer(chat(prose("a", 4000)), "a")
    host.world.run(400)
    for salt in "abcd":
        host.answer(chat(prose(salt, 4000)), salt)
    host.world.run(300)
    assert all(host.cached(chat(prose(salt, 4000)), salt) > 3900 for salt in "cbda")


@pytest.mark.parametrize("streams", [1, 16])
@pytest.mark.parametrize("seed", range(6))
def test_a_queue_is_the_same_whether_a_stranger_has_planted_the_right_guess_or_not(seed, streams):
    """They ask for waits, and have prompts of any length read, before and behind the user's and its audit."""

    def seen(planted):
        lot, host, waits = Random(seed), Host(Profile("host", 2500, streams=streams)), []
        host.answer(with_code(planted), "planted", **host.pin(b"guess", with_code(planted)))
        host.start(chat(prose("ahead", lot.choice([10, 600]))), "ahead")
        request = replace(with_code(1), max_tokens=lot.choice([1, 300]))
        with suppress(Busy):
            host.start(request, "user", patience=(0.3, 60, 60)[seed % 3])
        host.engine.score(request, reference(STANDIN, request), lambda grade: waits.append(host.world.time))
        for number in range(30):
            asked = chat(prose(f"probe{number}", lot.choice([10, 100, 2000])), max_tokens=1)
            try:
                waits.append(host.start(asked, "", patience=lot.choice([0, 0.1, 0.5])).generation.wait)
            except Busy as busy:
                waits.append(-busy.wait)
            host.world.run(0.037)
        host.answer(chat("Hello"), "stranger")
        host.world.run(20)
        return [*waits, host.world.time]

    assert seen(1) == seen(2)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a hit saves its host time")
def test_a_host_does_not_show_whether_a_prompt_hit_a_listed_text():
    def seconds(listed):
        host = Host()
        named, began = host.pin(b"guess", with_code(listed)), host.world.time
        host.start(with_code(1), "user", **named if listed == 1 else {})
        host.answer(chat(prose("probe", 2000)), "stranger")
        return host.world.time - began

    assert seconds(1) == pytest.approx(seconds(2), abs=0.01)

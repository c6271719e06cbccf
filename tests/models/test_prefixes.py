"""What a host's cache gives a prompt's owner, and what it tells a stranger."""

from contextlib import suppress
from random import Random

import pytest
from msgspec.structs import replace

from hearthnet.lab.bench.workload import prose
from hearthnet.lab.privacy import guessing
from hearthnet.models.engine import KEEP_SECONDS, Busy
from hearthnet.models.outline import Outline
from hearthnet.models.prefixes import MAX_ENDS
from hearthnet.models.profiles import Profile
from hearthnet.models.request import Message
from hearthnet.models.standin import STANDIN, reference
from tests.models.support import SALTED, text_of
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
@pytest.mark.parametrize("drawn", [False, True])
def test_a_users_own_repeated_prefix_is_cached_wherever_it_ends(shape, drawn):
    host, make = Host(), BRANCHES[shape]
    cached = [host.cached(make(n), "mine", drawn=drawn) for n in range(6)]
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
def test_edits_at_every_place_leave_the_tree_shallow(places):
    host = Host(Profile("large", 100_000, cache_tokens=100_000))
    for blocks in places:
        host.answer(chat("Hi", "Hello.", "word" * 64 * blocks + prose("end", 200), max_tokens=1), "mine")
    (leaves,) = host.engine.cache._leaves.values()
    assert len(leaves) == 16 and host.engine.cache._root.height() < 40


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


def test_prompts_that_are_cancelled_unread_leave_few_nodes_and_evict_nothing():
    host, make = Host(), BRANCHES["few-shot turns"]
    host.answer(make(0), "mine")
    for number in range(3 * MAX_ENDS):
        request = chat("Hi", system=[Message("system", prose(f"junk{number}", 200))])
        host.start(request, f"junk{number}").generation.cancel()
    assert len(host.engine.cache._root.children) < 1.1 * MAX_ENDS
    assert host.cached(make(1), "mine") >= 3900


@pytest.mark.parametrize("attack", guessing.ATTACKS)
def test_a_stranger_finds_only_the_field_of_a_user_who_drew_the_lot(attack):
    lot = Random(1)
    trials = (guessing.Trial(lot) for _ in range(40))
    assert not any(guessing.finds(guessing.ATTACKS[attack], trial) for trial in trials if not trial.drawn)


def test_the_guesser_does_find_a_field_that_is_shared():
    trial = guessing.Trial(Random(1))
    trial.drawn = True
    assert guessing.finds(guessing.ATTACKS["reads cached_tokens"], trial)


def with_code(code):
    return chat("Hi", system=[Message("system", f"{prose('form', 1000)} The code is {code}.")])


def test_guesses_that_wait_in_the_cache_do_not_show_which_one_a_user_has_sent():
    def held(host, code):
        prompt = host.engine.backend.tokenize(request := with_code(code))
        return len(host.engine.cache.lent(host.engine.cache.visit(Outline.of(request), prompt, SALTED)))

    def survivors(secret):
        host = Host(Profile("small", 2500, cache_tokens=12_000))
        for code in range(6):
            host.answer(with_code(code), f"guess{code}", drawn=True)
        host.world.run(400)
        host.start(with_code(secret), "user")
        host.world.run(5)
        for number in range(12):
            host.answer(chat("Hi", "Hello.", prose(f"junk{number}", 1000)), f"junk{number}")
            yield [held(host, code) for code in range(6)]

    seen = list(survivors(1))
    assert seen == list(survivors(3)) and seen[0] != seen[-1]


def test_a_drawn_prompt_keeps_no_guess_at_its_last_kilobyte_cached():
    def held(host, guess):
        visit = host.engine.cache.visit(Outline.of(guess), host.engine.backend.tokenize(guess), SALTED)
        return len(host.engine.cache.lent(visit))

    def left(secret):
        host, guess = Host(), chat(f"{form} The code is 1. {prose('rest', 150)}{prose('padding', 256)}")
        host.answer(guess, "stranger", drawn=True)
        host.world.run(KEEP_SECONDS - 60)
        host.answer(chat(f"{form} The code is {secret}. {prose('rest', 150)}"), "user", drawn=True)
        host.world.run(120)
        return held(host, guess)

    form = prose("form", 1024)
    assert left(1) == left(2)


def test_an_undrawn_part_serves_only_its_own_conversation():
    host = Host()
    host.answer(with_code(1), "user")
    assert host.cached(with_code(1), "stranger") == host.cached(with_code(1), "drew", drawn=True) == 0
    assert host.cached(with_code(1), "user") > 900


def test_a_drawn_part_serves_everyone_whatever_else_is_sent():
    host = Host()
    host.answer(with_code(2), "vandal", drawn=True)
    host.answer(with_code(1), "drew", drawn=True)
    for number in range(3):
        host.answer(with_code(3 + number), "vandal", drawn=bool(number))
        assert host.cached(with_code(1), f"reader{number}") > 900


def test_a_document_stays_shared_beside_long_pastes_and_other_documents():
    host = Host()
    host.answer(chat(LONG + "Why?"), "first", drawn=True)
    for number in range(8):
        host.answer(chat(LONG + prose(f"paste{number}", 100 * number)), f"paste{number}")
        host.answer(chat(LONG[:2000] + prose(f"other{number}", 3500)), f"other{number}")
        assert host.cached(chat(LONG + "How?"), f"reader{number}") > 3600


@pytest.mark.parametrize("lengths", [[100] * 8, [150, 150], [255]])
@pytest.mark.parametrize("rules", ["", prose("rules", 500)])
def test_short_system_messages_are_not_shared_however_many_there_are(lengths, rules):
    host, first = Host(), [Message("system", rules)] * bool(rules)
    notes = [Message("system", prose(f"note{place}", 100)[:size]) for place, size in enumerate(lengths)]
    host.answer(chat("Hi", system=first + notes), "user", drawn=True)
    without = host.cached(chat("Hi", system=first), "one stranger")
    assert host.cached(chat("Hi", system=first + notes), "another") == without >= len(rules) // 4 - 64


def test_an_audit_without_a_salt_takes_as_long_whatever_the_cache_holds():
    def seconds(planted):
        host, request, grades = Host(), with_code(1), []
        host.answer(with_code(planted), "stranger", drawn=True)
        began = host.world.time
        host.engine.score(request, reference(STANDIN, request), grades.append)
        assert host.world.run_until(lambda: grades, 10)
        return host.world.time - began

    assert seconds(1) == pytest.approx(seconds(2))


@pytest.mark.parametrize("seed", range(6))
def test_a_queue_is_the_same_whether_an_undrawn_prompt_hit_a_part_or_not(seed):
    """A stranger asks for waits, and has prompts of any length read, before and behind the user's."""

    def seen(planted):
        lot, host, waits, pullers = Random(seed), Host(), [], []
        host.answer(with_code(planted), "planted", drawn=True)
        host.world.run(5)
        host.start(chat(prose("ahead", lot.choice([10, 600]))), "ahead")
        request = replace(with_code(1), max_tokens=lot.choice([1, 300]))
        with suppress(Busy):
            user = host.start(request, "user", patience=(0.3, 60, 60)[seed % 3])
            pullers.append(user)
        for number in range(30):
            asked = chat(prose(f"probe{number}", lot.choice([10, 100, 2000])), max_tokens=1)
            try:
                waits.append(host.start(asked, "", patience=lot.choice([0, 0.1, 0.5])).generation.wait)
            except Busy as busy:
                waits.append(-busy.wait)
            host.world.run(0.037)
        host.world.run(20)
        assert all(user.answer() == reference(STANDIN, request) for user in pullers)
        assert all(bool(user.generation.cached_tokens) == (planted == 1) for user in pullers)
        return waits

    assert seen(1) == pytest.approx(seen(2), abs=0.002)


def test_a_hit_brings_an_undrawn_prompts_own_answer_sooner():
    host = Host()
    host.answer(with_code(1), "drew", drawn=True)
    began, user = host.world.time, host.start(with_code(1), "user")
    assert host.world.run_until(lambda: user.tokens, 1)
    assert host.world.time - began < 0.05 < 0.4 < user.generation.wait
    host.engine.close()
    assert not host.engine._queue


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an answer that begins sooner ends sooner")
def test_a_host_with_no_free_stream_does_not_show_whether_an_undrawn_prompt_hit():
    def first_token(planted):
        host = Host(Profile("one stream", 2500, streams=1))
        host.answer(with_code(planted), "planted", drawn=True)
        began = host.world.time
        host.start(replace(with_code(1), max_tokens=80), "user")
        host.world.run(1)
        stranger = host.start(chat("Hello"), "stranger")
        host.world.run_until(lambda: stranger.tokens, 10)
        return host.world.time - began

    assert first_token(1) == pytest.approx(first_token(2), abs=0.01)

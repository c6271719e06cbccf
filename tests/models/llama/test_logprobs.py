"""Honest logprobs pass whatever was asked, and wrong ones count as a wrong fingerprint does."""

from contextlib import closing
from math import exp, log

import numpy as np
import pytest
from msgspec.structs import replace

from hearthnet.lab.cheats.llama import TRICKS
from hearthnet.models.engine import Grade, Token
from hearthnet.models.llama import odds
from hearthnet.models.odds import MAX_TOP, Odds, to_logprob, to_surprise
from hearthnet.models.request import Message
from tests.models.llama.test_crafted_requests import CRAFTED, HARMLESS, STORY, hear
from tests.models.support import Puller

ASKED = replace(STORY, logprobs=5)
TOLERANCES = {"margin": 0.8, "spread": 0.76}


@pytest.fixture(scope="module")
def story(driver, llama):
    return driver.answer(llama, [ASKED])[0]


def grade(driver, llama, request, answer):
    return hear(driver, llama, request, answer).grade(llama.model.tolerances)


def with_last(answer, odds):
    return replace(answer, tokens=(*answer.tokens[:-1], replace(answer.tokens[-1], odds=odds)))


def far_off(token, nats=10):
    """In order, and so many nats too low."""
    top = tuple(replace(each, surprise=lowered(each.surprise, nats)) for each in token.odds.top)
    return replace(token, odds=Odds(lowered(token.odds.surprise, nats), top))


def lowered(surprise, nats=10):
    return to_surprise(to_logprob(surprise) - nats)


def test_they_are_the_logarithms_of_the_softmax_to_three_digits():
    pieces = [b"%d" % id for id in range(999)]
    for seed in range(50):
        random = np.random.default_rng(seed)
        logits = random.normal(size=999, scale=random.choice([0.1, 3, 30])).round(1).astype(np.float32)
        true, id, count = logits - np.logaddexp.reduce(logits.astype(float)), seed, seed % (MAX_TOP + 1)
        found = odds.odds_of(logits, id, count, pieces)
        told = [to_logprob(each.surprise) for each in (found, *found.top)]
        assert told == pytest.approx([true[id], *sorted(true, reverse=True)[:count]], rel=1e-3, abs=1e-6)
        token = Token(id, pieces[id], odds=found)
        assert odds.are_possible(token, replace(ASKED, logprobs=count), pieces)
        assert odds.error(logits, id, found, TOLERANCES) == 0


def test_they_are_the_models_own_whatever_shapes_the_draw(driver, llama, story):
    shaped = replace(ASKED, max_tokens=1, temperature=2, top_k=1, repetition_penalty=2, presence_penalty=2)
    [own], [first] = story.tokens[:1], driver.answer(llama, [shaped])[0].tokens
    assert exp(to_logprob(first.odds.top[0].surprise)) == pytest.approx(
        exp(to_logprob(own.odds.top[0].surprise)), abs=0.1
    )


@pytest.mark.parametrize("craft", [*CRAFTED, None])
def test_honest_ones_are_harmless_and_wrong_ones_have_a_fingerprints_excuses(driver, llama, craft):
    request = replace(CRAFTED.get(craft, STORY), logprobs=MAX_TOP)
    [answer] = driver.answer(llama, [request])
    assert grade(driver, llama, request, answer) in (HARMLESS if craft else [Grade.PASS])
    wrong = replace(answer, tokens=tuple(map(far_off, answer.tokens)))
    assert grade(driver, llama, request, wrong) is (Grade.SLIP if craft else Grade.FAIL)


LIES = {
    "none": lambda odds: None,
    "too few": lambda odds: replace(odds, top=odds.top[:-1]),
    "one twice": lambda odds: replace(odds, top=(odds.top[0], *odds.top[:-1])),
    "out of order": lambda odds: replace(odds, top=odds.top[::-1]),
    "a false text": lambda odds: replace(odds, top=(*odds.top[:-1], replace(odds.top[-1], text=b"![]"))),
    "no token": lambda odds: replace(odds, top=(*odds.top[:-1], replace(odds.top[-1], id=1 << 30))),
    "likelier than listed": lambda odds: replace(odds, surprise=odds.top[0].surprise - 1),
}


@pytest.mark.parametrize("lie", LIES)
def test_odds_that_no_logits_give_fail(driver, llama, story, lie):
    assert grade(driver, llama, ASKED, with_last(story, LIES[lie](story.tokens[-1].odds))) is Grade.FAIL


def test_a_host_that_invents_them_for_true_tokens_is_suspended_or_dropped(driver, llama):
    with closing(TRICKS["invent"](llama)) as cheat:
        lie, plain = driver.answer(cheat, [ASKED, STORY])
    assert grade(driver, llama, ASKED, lie) in (Grade.DRIFT, Grade.FAIL)
    assert grade(driver, llama, STORY, plain) is Grade.PASS


def shifted(driver, llama, nats):
    """The grade of a lone token whose logprobs are all so much too low."""
    [answer] = driver.answer(llama, [request := replace(ASKED, max_tokens=1)])
    return grade(driver, llama, request, replace(answer, tokens=(far_off(answer.tokens[0], nats),)))


def test_a_lone_token_whose_logprobs_are_half_a_nat_off_does_not_pass(driver, llama):
    assert shifted(driver, llama, 0.5) is not Grade.PASS


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It stays within honest machines' noise")
def test_a_lone_token_whose_logprobs_are_a_tenth_of_a_nat_off_does_not_pass(driver, llama):
    assert shifted(driver, llama, 0.1) is not Grade.PASS


@pytest.mark.parametrize(("chance", "passes"), [(0.9, True), (0.75, False), (0.55, False)])
def test_a_classifiers_chance_passes_only_as_far_off_as_in_a_near_tie(driver, llama, chance, passes):
    asked = Message("user", "Name a country."), Message("assistant", "The United States of")
    request = replace(ASKED, messages=asked, max_tokens=1, temperature=0, logprobs=0)
    [answer] = driver.answer(llama, [request])
    assert exp(to_logprob(answer.tokens[0].odds.surprise)) > 0.96
    told = with_last(answer, Odds(to_surprise(log(chance)), ()))
    assert grade(driver, llama, request, told) is (Grade.PASS if passes else Grade.DOUBT)


def test_odds_that_were_not_asked_for_fail(driver, llama, story):
    assert grade(driver, llama, STORY, story) is Grade.FAIL


def test_leaving_out_the_favourite_is_an_error_though_all_that_is_listed_is_true():
    logits, pieces = np.array([9, 1, 0.5, 0], np.float32), [b""] * 4
    true = odds.odds_of(logits, 1, 3, pieces)
    assert odds.error(logits, 1, replace(true, top=true.top[1:]), TOLERANCES) > 2


def test_a_second_reading_clears_no_wrong_logprob(driver, engine, llama, story):
    last, grades = story.tokens[-1].odds, []
    nats = 1.3 * llama.model.tolerances["spread"] / odds.SPREAD_PER_NAT
    top = (*last.top[:-1], replace(last.top[-1], surprise=lowered(last.top[-1].surprise, nats)))
    own = next(
        (each.surprise for each in top if each.id == story.tokens[-1].id),
        max(last.surprise, top[-1].surprise),
    )
    engine.score(ASKED, with_last(story, Odds(own, top)), grades.append)
    driver.run_until(lambda: grades)
    assert grades == [Grade.DOUBT]


def test_a_host_continues_after_true_ones_and_never_after_false(driver, engine, llama, story):
    true = Puller(engine, ASKED, story.tokens[:40])
    false = Puller(engine, ASKED, [far_off(each) for each in story.tokens[:40]])
    driver.run_until(lambda: true.ended and false.ended)
    assert false.generation.rejected and not false.generation.unproved
    assert grade(driver, llama, ASKED, replace(true.answer(), start=0)) is Grade.PASS

from collections import Counter
from random import Random

import numpy as np
import pytest

from hearthnet.models.llama import sampler
from hearthnet.models.llama.sampler import margin, penalise, sample
from hearthnet.models.penalties import Said
from tests.models.support import ask

ODDS = np.array([0.5, 0.25, 0.15, 0.1])


@pytest.mark.parametrize(
    ("settings", "expected"),
    [
        ({}, ODDS),
        ({"temperature": 0.5}, ODDS**2),
        ({"temperature": 0}, [1, 0, 0, 0]),
        ({"top_p": 0.7}, [2, 1, 0, 0]),
        ({"top_p": 0}, [1, 0, 0, 0]),
        ({"top_k": 3}, [10, 5, 3, 0]),
        ({"min_p": 0.4}, [2, 1, 0, 0]),
        ({"top_k": 2, "top_p": 0.6}, [1, 0, 0, 0]),
    ],
)
def test_sampling_follows_the_softmax_of_what_is_kept(settings, expected):
    logits, request = np.log(ODDS).astype(np.float32), ask(**settings)
    counts = np.bincount([sample(logits, request, position) for position in range(5000)], minlength=4)
    assert counts / 5000 == pytest.approx(np.array(expected) / sum(expected), abs=0.02)


def test_penalties_apply_to_the_tokens_said_so_far():
    request = ask(repetition_penalty=2, presence_penalty=0.5, frequency_penalty=0.25)
    logits = np.array([4, -4, 4], np.float32)
    assert list(penalise(logits, request, {0: 1, 1: 2})) == [1.25, -9, 4]
    assert list(penalise(logits, request, {})) == [4, -4, 4]


@pytest.mark.parametrize("temperature", [0, 0.01, 0.7, 2])
@pytest.mark.parametrize("top_p", [1, 0.999999, 0.9, 0.5, 1e-9])
@pytest.mark.parametrize(
    "more", [{}, {"top_k": 3}, {"min_p": 0.3}, {"top_k": 5, "min_p": 0.1, "repetition_penalty": 0.5}]
)
def test_a_small_error_gives_a_small_margin_even_at_the_edge_of_a_cut_off(temperature, top_p, more):
    random, request = np.random.default_rng(1), ask(temperature=temperature, top_p=top_p, **more)
    said = dict.fromkeys(range(25), 1)
    for position in range(300):
        logits = random.normal(0, random.choice([0.3, 3]), 50).astype(np.float32)
        noisy = logits + random.choice([-0.1, 0.1], 50).astype(np.float32)
        claimed = sample(penalise(noisy, request, said), request, position)
        assert margin(penalise(logits, request, said), request, position, claimed) <= 0.2001


@pytest.mark.parametrize("cut", [{"top_k": 2}, {"min_p": 0.1}, {"top_p": 0.9}])
def test_ignoring_a_cut_off_or_the_noise_gives_a_large_margin(cut):
    logits, request = np.array([0, -0.1, -4, -5], np.float32), ask(**cut)
    assert min(margin(logits, request, position, 2) for position in range(50)) > 1.5
    assert max(margin(logits, request, position, 0) for position in range(50)) > 0.09
    assert max(margin(logits, request, position, 1) for position in range(50)) > 1.5


def test_a_token_from_outside_the_nucleus_or_the_grammar_has_a_large_margin():
    logits = np.array([0, -0.1, -9, -np.inf], np.float32)
    for position in range(50):
        assert margin(logits, ask(top_p=0.9), position, 2) > 5
        assert margin(logits, ask(top_p=0.9), position, 3) == np.inf


@pytest.mark.parametrize(
    "cut", [{}, {"top_p": 0.9}, {"top_p": 0.5, "top_k": 40}, {"top_p": 0.95, "min_p": 0.01}]
)
def test_the_short_cut_draws_what_a_plain_sort_does(cut):
    random, request = np.random.default_rng(1), ask(**cut)
    for position in range(500):
        logits = random.normal(0, random.choice([1, 4]), 2000).astype(np.float32)
        order = np.argsort(-logits)[: request.top_k or None]
        odds = np.exp(logits[order].astype(float) - logits.max())
        odds = odds[odds >= max(request.min_p, 1e-7)]
        kept = order[: len(odds)][odds.cumsum() - odds < request.top_p * odds.sum()]
        noise = sampler.gumbel(2000)[0][sampler.window(request, position) :]
        assert sample(logits, request, position) == kept[(logits[kept] + noise[kept]).argmax()]


@pytest.mark.parametrize("window", [None, 0, 1, 7, 30, 1000])
def test_penalties_count_the_last_tokens_of_the_context(window):
    random = Random(window or 0)
    context = [random.randrange(12) for _ in range(20)]
    said = Said(ask(penalty_window=window), context[:])
    for _ in range(60):
        first = max(0, len(context) - (64 if window is None else window))
        assert dict(said) == dict(Counter(context[first:]))
        context.append(random.randrange(12))
        said.add(context[-1])


@pytest.mark.parametrize("cut", [{"top_p": 0.9}, {"top_p": 0.9, "top_k": 40}])
def test_a_cut_off_does_not_shrink_the_margin_of_a_token_far_below_the_best(cut):
    logits = np.array([0, -2, -3, *[-8] * 50, -15], np.float32)
    request = ask(temperature=0.8, **cut)
    assert np.median([margin(logits, request, position, 53) for position in range(50)]) > 14

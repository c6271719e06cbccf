"""The draw in C against the plain one, which defines it."""

from concurrent.futures import ThreadPoolExecutor
from hashlib import sha256
from random import Random

import numpy as np
import pytest

from hearthnet.models.llama import drawing, sampler
from hearthnet.models.llama.drawing import Draw, Row
from hearthnet.models.llama.evidence import fingerprint
from hearthnet.models.llama.sampler import sample
from tests.models.support import ask


@pytest.fixture(params=["cc", "no-such-compiler", "false"])
def compiler(request, monkeypatch):
    monkeypatch.setattr(drawing, "_COMPILE", (request.param, *drawing._COMPILE[1:]))
    library = drawing.library.__wrapped__()
    assert bool(library) == (request.param == "cc")
    monkeypatch.setattr(drawing, "library", lambda: library)


def cases(seed, count):
    """Flat and peaked logits, some with ties, and some with tokens that a grammar forbids."""
    random, values = Random(seed), np.random.RandomState(seed)
    for _ in range(count):
        size = random.choice((1, 2, 63, 64, 65, 1000, 32_768, 49_155))
        logits = values.normal(random.choice((-40, 0, 20)), random.choice((0.3, 2, 6)), size).astype("f4")
        if random.random() < 0.3:
            logits = logits.round(random.choice((0, 1)))
        logits[1:][values.rand(size - 1) < random.choice((0, 0, 0.5, 0.999))] = -np.inf
        request = ask(
            seed=random.getrandbits(63),
            temperature=random.choice((0, 1e-4, 0.3, 0.7, 1, 2)),
            top_p=random.choice((1, 1, 0.999999, 0.9, 0.9, 0.5, 1e-9)),
            top_k=random.choice((0, 0, 0, 1, 40, 2**40)),
            min_p=random.choice((0, 0, 0, 0.05, 1)),
        )
        yield logits, request, random.randrange(10_000)


def test_the_draw_is_the_plain_one_with_a_compiler_or_without(compiler):
    for logits, request, position in cases(1, 3000):
        row = Row(logits)
        assert (row.best, row.finite) == (logits.argmax(), np.isfinite(logits).all())
        assert Draw(request, len(logits)).at(position).winner(row) == sample(logits, request, position)


def test_a_mask_draws_as_if_its_forbidden_tokens_had_no_chance(compiler):
    values = np.random.default_rng(5)
    for logits, request, position in cases(5, 2000):
        # As llguidance's, it has bits past the last token.
        bits = values.random(len(logits) + 32) < values.choice([0, 0.001, 0.5, 0.99])
        mask, allowed = np.packbits(bits, bitorder="little").tobytes(), np.where(bits[:-32], logits, -np.inf)
        id = Draw(request, len(logits)).at(position).winner(Row(logits), mask)
        assert id == sample(allowed, request, position)
        assert sampler.is_allowed(logits, mask, id) == (allowed[id] > -np.inf)


@pytest.mark.parametrize("parallel", [None, drawing._PARALLEL], ids=["alone", "on threads"])
def test_a_whole_step_draws_as_each_of_its_rows_does(compiler, monkeypatch, parallel):
    monkeypatch.setattr(drawing, "_PARALLEL", parallel)
    rows, requests, positions = zip(*(each for each in cases(6, 1000) if len(each[0]) == 1000), strict=True)
    draws = [Draw(request, 1000).at(position) for request, position in zip(requests, positions, strict=True)]
    with ThreadPoolExecutor(1) as once:  # OpenMP's workers end with it.
        scanned = once.submit(drawing.scan, np.array(rows), draws, 3).result()
    assert [row.finite for row in scanned] == list(np.isfinite(rows).all(1))
    assert list(map(Draw.winner, draws, scanned)) == list(map(sample, rows, requests, positions))
    for draw, row, request, position in zip(draws, scanned, requests, positions, strict=True):
        assert not row.finite or draw.fingerprint(row) == fingerprint(row.logits, request, position)


def test_the_draw_is_the_plain_one_at_the_very_edge_of_top_p():
    values = np.random.default_rng(2)
    for position in range(2000):
        logits = values.normal(0, 1, 6).astype("f4")
        mass = np.exp(np.sort(logits)[::-1] - logits.max()).cumsum(dtype=float)
        request = ask(top_p=float(mass[position % 3] / mass[-1]))
        assert Draw(request, 6).at(position).winner(Row(logits)) == sample(logits, request, position)


@pytest.mark.parametrize("top_k", [0, 40])
def test_usual_draws_are_not_left_to_numpy(monkeypatch, top_k):
    monkeypatch.setattr(sampler, "sample", lambda *given: None)
    values, request = np.random.default_rng(3), ask(temperature=0.7, top_p=0.9, top_k=top_k)
    rows = [Row(values.normal(0, 4, 5000).astype("f4")) for _ in range(500)]
    assert None not in [Draw(request, 5000).at(position).winner(row) for position, row in enumerate(rows)]


@pytest.mark.parametrize("fault", [np.nan, -np.nan, np.inf, -np.inf])
def test_one_logit_that_is_not_finite_is_found_anywhere(compiler, fault):
    for place in range(200):
        logits = np.ones(200, "f4")
        logits[place] = fault
        assert not Row(logits).finite


def test_a_row_in_which_nothing_is_allowed_draws_a_forbidden_token():
    assert Draw(ask(), 100).at(0).winner(Row(np.full(100, -np.inf, "f4"))) == 0


def test_tokens_and_fingerprints_are_those_of_release_0_4():
    seen = sha256()
    for logits, request, position in cases(4, 500):
        seen.update(b"%d" % sample(logits, request, position))
        seen.update(fingerprint(logits.clip(-99), request, position))
    assert seen.hexdigest()[:16] == "e479d34ba3e9e82c"

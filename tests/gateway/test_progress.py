"""What a user sees while waiting: the claim of a host that reads, and then text at an even pace."""

from itertools import pairwise

import pytest
from msgspec.structs import replace

from hearthnet.overlay.client.attempt import Attempt
from tests.gateway.rig import completed, request, town

LONG = request("word " * 16_000)


def claim_of(network, reading):
    assert network.world.run_until(lambda: reading.query.claim(), 10)
    return reading.query.claim()


def test_an_honest_host_s_claim_is_near_the_truth_and_ends_with_the_first_text():
    network = town()
    reading = network.ask(LONG)
    assert reading.query.claim() is None
    claim = claim_of(network, reading)
    assert network.world.run_until(lambda: reading.pieces, 60) and reading.query.claim() is None
    assert claim.seconds == pytest.approx(reading.pieces[0][0] - reading.asked, rel=0.2)
    assert claim.tokens == completed(network, reading).prompt_tokens


def test_a_claim_is_never_longer_than_the_host_would_be_waited_for(monkeypatch):
    network, accept = town(), Attempt._accept
    monkeypatch.setattr(Attempt, "_accept", lambda self, facts: accept(self, replace(facts, wait=1e6)))
    reading = network.ask(LONG)
    assert claim_of(network, reading).seconds < 120


def test_text_comes_at_an_even_pace_whatever_the_phase_of_its_frames():
    network = town()
    for seed in range(10):
        reading = network.ask(request(seed=seed))
        completed(network, reading)
        gaps = sorted(b - a for (a, _), (b, _) in pairwise(reading.pieces[3:-3]))
        assert gaps[len(gaps) // 4] > 0.13 and gaps[-len(gaps) // 4] < 0.27, gaps

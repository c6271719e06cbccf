"""What a stranger who knows a template can learn of one user's field."""

from random import Random

import pytest

from hearthnet.lab.bench.workload import prose
from hearthnet.lab.privacy import guessing
from hearthnet.models import sharing
from hearthnet.models.request import Message, Request

PRIMES = guessing.TRACES["primes the counting host, and reads the bulletin"]


@pytest.mark.parametrize("attack", guessing.TRACES)
def test_a_prompt_that_did_not_draw_the_lot_leaves_no_trace(attack):
    lot = Random(1)
    trials = (guessing.Trial(lot, number) for number in range(40))
    assert not any(guessing.finds(guessing.TRACES[attack], trial) for trial in trials if not trial.drawn)


def test_the_guesser_does_find_some_fields_of_users_who_drew_the_lot(monkeypatch):
    monkeypatch.setattr(sharing, "LOT_ODDS", 1)
    assert 0.1 < guessing.found(PRIMES, 40, 1) < 0.35


def test_a_drawn_prompts_sighting_tests_only_one_later_guess_for_each_tag(monkeypatch):
    monkeypatch.setattr(sharing, "LOT_ODDS", 1)
    assert 0 < guessing.found(guessing.TRACES["follows the user to the counting host"], 60, 1) < 0.12


@pytest.mark.parametrize(("attack", "most"), list(zip(guessing.HITS, (0.12, 0.12, 0.3, 0.12), strict=True)))
def test_a_stranger_who_sees_hits_tests_one_guess_for_each_tag_and_hour(attack, most):
    """Halving the guesses would find nearly every field in five conversations."""
    assert 0 < guessing.found(guessing.HITS[attack], 31, 1) < most


def test_a_drawn_prompt_lists_no_guess_at_its_last_kilobyte():
    def listed(guess):
        trial, form = guessing.Trial(Random(1)), prose("form", 1000)
        for gateway, (code, padding) in enumerate([(guess, 2000), (guess, 2000), (1, 900)]):
            message = Message("user", f"{form} The code is {code}." + " " * padding)
            trial.ask(Request("standin", (message,), 1, max_tokens=1), guessing.claim(gateway))
        return [entry.text for entry in trial.ledger.roster.bulletin.values()]

    assert listed(1) == listed(2) != []

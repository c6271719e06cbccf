"""The referee of weeks counts members who have no seat yet, and notices a rule that doesn't."""

from random import Random

import pytest

from hearthnet.lab.ledgersim.life import HOUR, Life
from hearthnet.ledger import refusals

SCHEDULES = [(1, 14), (2, 20), (3, 27)]


def rush(seed, hosts):
    life = Life(Random(seed), hosts, guests=2 * hosts, epoch_seconds=4 * HOUR)
    return life.referee([life.rush, life.mend])


@pytest.mark.parametrize(("seed", "hosts"), SCHEDULES)
def test_those_who_are_left_after_a_rush_of_newcomers_do_not_serve_alone(seed, hosts):
    assert rush(seed, hosts) is None


@pytest.mark.parametrize(("seed", "hosts"), SCHEDULES)
def test_a_rule_that_counts_only_seated_jurors_is_noticed(monkeypatch, seed, hosts):
    monkeypatch.setattr(refusals, "is_thin", lambda *_: False)
    assert "members have been" in rush(seed, hosts)

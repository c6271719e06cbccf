"""The referee of weeks counts members who have no seat yet, and notices a rule that doesn't."""

from random import Random

import pytest

from hearthnet.lab.ledgersim.life import HOUR, Life
from hearthnet.lab.ledgersim.referee import Violation
from hearthnet.ledger import refusals

SIZES = [14, 20, 27]
SEEDS = range(1, 13)


def flood_and_ebb(life):
    """Guests triple the members, and go before they have seats. So do all the founders it can spare."""
    guests = life._arrivals(2 * len(life.honest))
    life._invite(life.lot.choice(life.honest), guests)
    life.live(0)
    staying = max(0, life.roster.needed - len(life.colluders)) + life.lot.randint(0, 2)
    life.stop(guests + life.honest[staying:], life.lot.choice((0, 1)))
    life.live(1)
    life.start(life.honest)


def rush(seed, hosts):
    life = Life(Random(seed), hosts, guests=2 * hosts, epoch_seconds=4 * HOUR)
    try:
        life.play([lambda: flood_and_ebb(life), life.mend])
    except Violation as violation:
        return str(violation)
    return None


@pytest.mark.parametrize("hosts", SIZES)
def test_those_who_are_left_after_a_rush_of_newcomers_do_not_serve_alone(hosts):
    assert not any(rush(seed, hosts) for seed in SEEDS)


@pytest.mark.parametrize("hosts", SIZES)
def test_a_rule_that_counts_only_seated_jurors_is_noticed(monkeypatch, hosts):
    """In the other schedules so many newcomers have seats that their leaving closes the network anyway."""
    monkeypatch.setattr(refusals, "is_thin", lambda *_: False)
    assert 2 * sum("members have been" in (rush(seed, hosts) or "") for seed in SEEDS) > len(SEEDS)

"""Seeded outages of hosts on the state machine, and ordinary life."""

import pytest

from hearthnet.lab.absence import live
from hearthnet.lab.ledgersim import campaign
from hearthnet.lab.ledgersim.life import play_hours
from hearthnet.lab.ledgersim.mutants import IN_OUTAGES


def test_no_outage_gets_an_honest_host_dropped_or_leaves_the_network_to_the_few():
    outcomes = [play_hours(seed) for seed in range(20)]
    assert [violation for violation, _ in outcomes] == [None] * 20
    assert all(
        sum(counts[event] for _, counts in outcomes)
        for event in ("moments closed", "juries held by colluders")
    )


@pytest.mark.parametrize("mutant", IN_OUTAGES)
def test_the_schedules_notice_each_rule_that_is_taken_out(mutant):
    assert campaign.first_violation(range(300), 1, mutant)


@pytest.mark.parametrize(("swing", "orderly", "shift"), [(3, 0, 0), (3, 1, 0), (1, 0, 0.5)])
def test_churn_nights_and_hours_do_not_close_a_network(swing, orderly, shift):
    figures = live(seed=1, size=60, swing=swing, orderly=orderly, days=1, shift=shift)
    assert figures["hours a day refused with five or more hosts up"] == 0
    assert figures["colluders' largest share while open"] > 0.28


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Colluders would be a majority in those hours.")
def test_nights_and_hours_together_do_not_close_a_network():
    figures = live(seed=1, size=30, swing=3, orderly=1, days=1, shift=0.5)
    assert figures["hours a day refused with five or more hosts up"] == 0

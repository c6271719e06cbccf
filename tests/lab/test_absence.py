"""Seeded outages of hosts on the state machine, and ordinary life."""

import pytest

from hearthnet.lab.ledgersim.town import ordinary_days
from tests.lab.test_ledgersim import events_of


def test_no_outage_gets_an_honest_host_dropped_or_leaves_the_network_to_the_few():
    events = events_of("hosts", range(20))
    assert events["moments closed"] and events["juries held by colluders"]


@pytest.mark.parametrize(
    ("swing", "orderly", "hours"), [(3, False, False), (3, True, False), (1, False, True)]
)
def test_churn_nights_and_hours_do_not_close_a_network(swing, orderly, hours):
    figures = ordinary_days(seed=1, hosts=60, swing=swing, orderly=orderly, days=1, hours=hours)[0].figures
    assert figures["hours a day refused with five or more hosts up"] == 0
    assert figures["colluders' largest share while open"] > 0.28


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Colluders would be a majority in those hours.")
def test_nights_and_hours_together_do_not_close_a_network():
    figures = ordinary_days(seed=1, hosts=30, swing=3, orderly=True, days=1, hours=True)[0].figures
    assert figures["hours a day refused with five or more hosts up"] == 0


def test_they_do_not_if_the_hosts_with_hours_go_on_judging():
    days = ordinary_days(seed=1, hosts=30, swing=3, orderly=True, days=1, hours=True, judging=100)
    assert days[0].figures["hours a day refused with five or more hosts up"] == 0

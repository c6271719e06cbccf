"""What a small network carries when jurors must pass its plain answers. 0.4.0 only sampled them."""

from collections import Counter
from functools import cache
from random import Random

import pytest

from hearthnet.gateway.outcome import Completion, Options
from hearthnet.host.core import Host
from hearthnet.lab.network import Network
from hearthnet.ledger.state.ageing import PEAK_ANSWERS_A_MINUTE
from hearthnet.models.standin.engine import _Writing
from tests.gateway.rig import request


def club(seed=5):
    """Six people, four of whom run a relay too."""
    return Network(seed, 4, 6, 4, shared_operators=True, profile="peak").start()


def endings(network, load, seconds):
    """Of queries with 1,000 tokens of prompt and 300 of answer, at this share of the peak's rate."""
    lot, readings, end = Random(5), [], network.world.time + seconds
    while network.world.time < end:
        network.world.run(lot.expovariate(load * len(network.hosts) * PEAK_ANSWERS_A_MINUTE / 60))
        asked = request(lot.randbytes(2000).hex(), len(readings), max_tokens=300)
        readings.append(network.ask(asked, Options(), lot.choice(list(network.gateways.values()))))
    network.finish(*readings)
    ends = (reading.endings[0] for reading in readings)
    return Counter("complete" if isinstance(each, Completion) else each.code for each in ends)


def failures(ended, *codes):
    """How many ended with these codes. No mark excuses any other."""
    if ended.keys() - {"complete", *codes}:
        pytest.fail(f"Queries failed in another way: {ended}")
    return ended.total() - ended["complete"]


def test_an_answer_that_was_shown_waits_for_jurors_who_are_full(monkeypatch):
    monkeypatch.setattr(_Writing, "marked", True)
    network = club()
    ended = endings(network, 0.8, 90)
    assert sum(host.juror.counters["audit_declined"] for host in network.hosts.values())
    assert ended["complete"] > ended.total() / 3 and ended.keys() <= {"complete", "overloaded"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Each is read three times, by slow hosts too")
def test_a_club_serves_marked_answers_at_four_fifths_of_the_peak(monkeypatch):
    monkeypatch.setattr(_Writing, "marked", True)
    assert not failures(endings(club(), 0.8, 180), "overloaded")


@cache
def lost_among_new_keys(seed):
    """The share of queries that fail at three fifths of the peak. Chance decides which seeds lose none."""
    network = club(seed)
    for _ in range(14):
        network.join(Host)
    network.world.run(60)
    ended = endings(network, 0.6, 90)
    return failures(ended, "overloaded", "answer_unchecked", "deadline_exceeded") / ended.total()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Members read all that new keys write")
def test_a_club_with_many_new_keys_serves_three_fifths_of_the_peak():
    assert not any(map(lost_among_new_keys, [3, 5, 1, 2, 4, 6, 7, 8]))


@pytest.mark.parametrize("seed", [3, 5])
def test_a_club_with_many_new_keys_loses_at_most_one_query_in_18(seed):
    assert lost_among_new_keys(seed) <= 1 / 18

"""A burst that reaches the queue over many seconds, since the gateway is slow to let it in."""

import pytest

from tests.gateway.test_batches import refused
from tests.gateway.test_queue import Hosts, Job


def burst_and_questions():
    hosts, burst = Hosts(), []
    for place in range(1000):
        burst.append(job := Job(hosts, seconds=600))
        job.intake_seconds = place / 100
        hosts.world.run(1 / 100)
    questions = hosts.load(1, 20, seconds=600)
    hosts.world.run(300)
    return burst, questions


def test_questions_after_such_a_burst_make_none_of_it_stale():
    burst, _ = burst_and_questions()
    assert not refused(burst) and all(job.waited for job in burst)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The first count as growth of a slow queue")
def test_no_question_just_after_such_a_burst_is_refused():
    _, questions = burst_and_questions()
    assert not refused(questions)


def test_a_burst_that_is_let_in_by_fits_and_starts_makes_none_of_itself_stale():
    """Its queue shrinks while the gateway gets less CPU, and its last queries still arrive."""
    hosts, burst = Hosts(lengths=lambda: 0.3), []
    for rate, seconds in (300, 7), (5, 4), (300, 1):
        for _ in range(rate * seconds):
            burst.append(job := Job(hosts, seconds=600))
            job.intake_seconds = hosts.world.time
            hosts.world.run(1 / rate)
    hosts.world.run(60)
    assert not refused(burst) and all(job.waited for job in burst)

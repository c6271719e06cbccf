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

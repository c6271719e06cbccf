"""A batch job whose workers put a refused job back on their list, and take the next."""

import random
from collections import deque

import pytest

from hearthnet.gateway.queue import OVERLOAD_QUERIES
from tests.gateway import test_queue
from tests.gateway.test_queue import Hosts, Job

MISCOUNTED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="each counts as a sleeping worker")


@pytest.mark.parametrize("requeued", [False, pytest.param(True, marks=MISCOUNTED)])
def test_a_batch_that_requeues_refused_jobs_recovers_from_a_bump(monkeypatch, requeued):
    hosts, jobs, lengths = Hosts(), [], random.Random(0)
    hosts.free, todo = 24, deque(object() for _ in range(200))

    class Varied(Job):
        def _on_reply(self):
            monkeypatch.setattr(test_queue, "ANSWER_SECONDS", lengths.uniform(3, 6))
            super()._on_reply()

    def more():
        def ended():
            todo.append(job.mark if job.failure and requeued else object())
            hosts.runtime.call_later(0.01, more)

        jobs.append(job := Varied(hosts, ended=ended, mark=todo.popleft()))

    for _ in range(150):
        more()
    hosts.world.run(15)
    for _ in range(OVERLOAD_QUERIES + 1):
        Varied(hosts)
    hosts.world.run(60)
    if not any(job.failure for job in jobs):
        pytest.fail("the bump was not noticed")
    jobs.clear()
    hosts.world.run(60)
    assert len(jobs) > 200 and sum(bool(job.failure) for job in jobs) == 0

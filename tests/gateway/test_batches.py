"""Pools of workers, which a few extra queries make look like an overload."""

from collections import deque
from dataclasses import dataclass
from math import ceil
from random import Random

import pytest

from hearthnet.gateway.shedding import OVERLOAD_QUERIES, OVERLOAD_WAIT_SECONDS, Phase, Shedding
from tests.gateway.test_queue import Hosts, Job

# What follows an ending takes a moment to arrive.
LAG_SECONDS = 0.01


@dataclass
class Batch:
    hosts: Hosts
    retries: int = 0
    """Each comes after the wait that the gateway names, as with the official clients."""
    requeues: bool = False
    """Whether a refused job goes to the end of the list."""
    naps: bool = False
    """Whether a worker sleeps after a refusal, and then takes another job."""
    pause: float = LAG_SECONDS
    """How long it otherwise spends between jobs."""

    def __post_init__(self):
        self.jobs = []
        self.todo = deque(object() for _ in range(200))

    def start(self, workers, ramp=0):
        for _ in range(workers):
            self.work()
            self.hosts.world.run(ramp / workers)
        return self

    def work(self):
        def done(job):
            self.todo.append(job.mark if job.failure and self.requeues else object())
            nap = job.failure.retry_after if job.failure and self.naps else self.pause
            self.hosts.runtime.call_later(nap, self.work)

        self.call(self.todo.popleft() if self.todo else object(), self.retries, done)

    def call(self, mark, retries, done):
        def ended():
            if job.failure and retries:
                sleep = ceil(job.failure.retry_after)
                self.hosts.runtime.call_later(sleep, lambda: self.call(mark, retries - 1, done))
            else:
                done(job)

        self.jobs.append(job := Job(self.hosts, ended=ended, mark=mark))

    def bump(self, grace, seconds):
        """The queries of the `seconds` that begin `grace` seconds after a bump."""
        self.hosts.world.run(15)
        for _ in range(OVERLOAD_QUERIES + 1):
            self.call(object(), self.retries, lambda job: None)
        self.hosts.world.run(grace)
        if not refused(self.jobs):
            pytest.fail("the bump was not noticed")
        self.jobs.clear()
        self.hosts.world.run(seconds)
        return self.jobs


def refused(jobs):
    return sum(bool(job.failure) for job in jobs)


def varied(streams):
    lengths = Random(0)
    return Hosts(streams, lambda: lengths.uniform(3, 6))


def test_a_batch_job_is_refused_only_briefly_after_a_bump():
    jobs = Batch(Hosts()).start(120).bump(20, 60)
    assert len(jobs) > 500 and not refused(jobs)


@pytest.mark.parametrize("retries", [0, 2])
@pytest.mark.parametrize("ramp", [0, 30])
def test_a_large_batch_job_recovers_whether_or_not_its_workers_sleep(retries, ramp):
    jobs = Batch(Hosts(), retries).start(300, ramp).bump(60, 90)
    assert len(jobs) > 800 and not refused(jobs)


@pytest.mark.parametrize("retries", [0, 2])
@pytest.mark.parametrize("requeues", [False, True])
def test_a_batch_that_requeues_refused_jobs_recovers_from_a_bump(requeues, retries):
    jobs = Batch(varied(24), retries, requeues).start(150).bump(60, 60)
    assert len(jobs) > 200 and not refused(jobs)


def test_a_trial_overlooks_answers_that_end_many_at_a_time():
    """They do, since hosts send their frames on one tick."""
    now = 0.0
    shedding = Shedding(lambda: now)
    while shedding.phase is not Phase.TRIAL:
        now += 0.1
        shedding.note_arrival(object(), 1000, longest_wait=6)
        shedding.note_refusal(object())
        shedding.sheds(1000)
    for _ in range(20):
        now += 0.4
        for open_queries in range(961, 1001):
            shedding.note_arrival(object(), open_queries, longest_wait=6)
    assert not shedding.sheds(1000)


UNCOUNTED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="They were never all open at once")


@pytest.mark.parametrize("ramp", [0, pytest.param(30, marks=UNCOUNTED)])
def test_a_batch_whose_workers_sleep_and_then_take_another_job_recovers(ramp):
    assert not refused(Batch(varied(24), naps=True).start(150, ramp).bump(60, 60))


FORGOTTEN = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="Only the first trial has room for all"
)


@pytest.mark.parametrize("kind", [{}, {"retries": 2}, pytest.param({"naps": True}, marks=FORGOTTEN)], ids=str)
def test_a_batch_recovers_from_an_overload_that_outlasts_a_trial(kind):
    batch = Batch(varied(12), **kind).start(80)
    batch.hosts.world.run(6)
    if not refused(batch.hosts.load(10, 30)):
        pytest.fail("the overload was not noticed")
    batch.hosts.world.run(75)
    batch.jobs.clear()
    batch.hosts.world.run(60)
    assert len(batch.jobs) > 100 and not refused(batch.jobs)


BETWEEN_JOBS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="Those between jobs look like growth"
)


@pytest.mark.parametrize("pause", [LAG_SECONDS, pytest.param(6, marks=BETWEEN_JOBS)])
def test_a_batch_that_pauses_between_jobs_recovers_from_a_slow_start(pause):
    batch = Batch(varied(12), retries=2, pause=pause).start(200, ramp=20)
    batch.hosts.world.run(75)
    batch.jobs.clear()
    batch.hosts.world.run(60)
    assert len(batch.jobs) > 100 and not refused(batch.jobs)


@pytest.mark.parametrize("kind", [{"naps": True}, {"retries": 2, "pause": 6}], ids=str)
def test_a_batch_that_is_refused_for_good_is_served_once_it_is_begun_again_at_once(kind):
    stuck = Batch(hosts := varied(12), **kind).start(200, ramp=20)
    hosts.world.run(100)
    assert refused(stuck.jobs[-200:])
    stuck.call = lambda *_: None
    hosts.world.run(6)
    batch = Batch(hosts, **kind).start(200)
    hosts.world.run(120)
    assert len(batch.jobs) > 400 and not refused(batch.jobs)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The first trial has room for the burst's size")
def test_an_overload_that_began_with_a_burst_leaves_nothing_behind():
    hosts = varied(4)
    hosts.load(1000, 0.06)
    hosts.world.run(6)
    hosts.load(2, 50)
    hosts.load(0.4, 15)
    calm = hosts.load(0.4, 15)
    hosts.world.run(100)
    assert max(job.waited for job in calm) < OVERLOAD_WAIT_SECONDS


@pytest.mark.parametrize("workers", [1, 4])
def test_a_few_workers_that_follow_an_overload_get_to_wait_their_turn(workers):
    hosts = Hosts(streams=0)
    assert refused(hosts.load(2, 15))
    batch = Batch(hosts).start(workers)
    hosts.world.run(300)
    batch.jobs.clear()
    hosts.world.run(60)
    assert len(batch.jobs) <= workers
    hosts.world.run(120)
    assert len(batch.jobs) == 2 * workers, "each waits for half of its 180 s"


def test_a_slow_batch_of_workers_is_served_in_order():
    batch = Batch(varied(2)).start(36)
    batch.hosts.world.run(200)
    waits = [job.waited for job in batch.jobs[36:] if job.waited]
    assert len(waits) > 40 and min(waits) > 50


def test_a_worker_that_joins_a_slow_batch_late_goes_first_only_once():
    batch = Batch(varied(2)).start(36)
    batch.hosts.world.run(2)
    batch.start(1).hosts.world.run(200)
    assert batch.jobs[36].waited < 10
    assert min(job.waited for job in batch.jobs[37:] if job.waited) > 50

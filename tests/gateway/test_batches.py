"""Pools of workers, which a few extra queries make look like an overload."""

from dataclasses import dataclass
from math import ceil
from random import Random

import pytest

from tests.gateway.test_queue import Hosts, Job

# What follows an ending takes a moment to arrive.
LAG_SECONDS = 0.01


@dataclass
class Batch:
    hosts: Hosts
    retries: int = 0
    """Each comes after the wait that the gateway names, as with the official clients."""
    naps: bool = False
    """Whether a worker sleeps after a refusal, and then takes another job."""
    pause: float = LAG_SECONDS
    """How long it otherwise spends between jobs."""

    def __post_init__(self):
        self.jobs = []

    def start(self, workers, ramp=0):
        for _ in range(workers):
            self.work()
            self.hosts.world.run(ramp / workers)
        return self

    def work(self):
        def done(job):
            nap = job.failure.retry_after if job.failure and self.naps else self.pause
            self.hosts.runtime.call_later(nap, self.work)

        self.call(self.retries, done)

    def call(self, retries, done):
        def ended():
            if job.failure and retries:
                sleep = ceil(job.failure.retry_after)
                self.hosts.runtime.call_later(sleep, lambda: self.call(retries - 1, done))
            else:
                done(job)

        self.jobs.append(job := Job(self.hosts, ended=ended))


def refused(jobs):
    return sum(bool(job.failure) for job in jobs)


def varied(streams):
    lengths = Random(0)
    return Hosts(streams, lambda: lengths.uniform(3, 6))


KINDS = pytest.mark.parametrize(
    "kind", [{}, {"retries": 2}, {"naps": True}, {"retries": 2, "pause": 6}], ids=str
)


@KINDS
@pytest.mark.parametrize("ramp", [0, 20, 30])
@pytest.mark.parametrize(("streams", "workers"), [(40, 120), (40, 300), (24, 150), (12, 200)])
def test_a_batch_loses_nothing_to_a_slow_start_or_a_few_extra_queries(streams, workers, ramp, kind):
    hosts = Hosts() if streams == 40 else varied(streams)
    batch = Batch(hosts, **kind).start(workers, ramp)
    hosts.world.run(15)
    extra = [Job(hosts) for _ in range(9)]
    hosts.world.run(150)
    assert not refused(batch.jobs + extra)
    assert sum(bool(job.waited) for job in batch.jobs) > 0.9 * 165 * streams / 4.6


def thinkers_jobs(streams, workers, seed):
    hosts, jobs, lot = varied(streams), [], Random(seed)

    def work():
        jobs.append(Job(hosts, ended=lambda: hosts.runtime.call_later(lot.expovariate(1 / 6), work)))

    for _ in range(workers):
        hosts.runtime.call_later(lot.uniform(0, 30), work)
    hosts.world.run(400)
    return jobs


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize(("streams", "workers"), [(4, 40), (12, 120), (40, 400)])
def test_workers_that_think_for_random_times_lose_nothing_once_all_have_had_a_turn(streams, workers, seed):
    """Before that, their arrival and a chance dip can be just what an overload and its end would send."""
    jobs = thinkers_jobs(streams, workers, seed)
    assert len(jobs) > 80 * streams and not refused(job for job in jobs if job.waiting_since > 120)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A chance dip looks like an overload's end")
def test_workers_that_think_for_random_times_lose_nothing_as_they_start():
    assert not any(refused(thinkers_jobs(12, 120, seed)) for seed in range(12))


LIKE_LIGHT_USERS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="They return when no one told them to"
)


@pytest.mark.parametrize(
    "kind",
    [{}, {"retries": 2}, {"naps": True}, pytest.param({"retries": 2, "pause": 6}, marks=LIKE_LIGHT_USERS)],
    ids=str,
)
def test_a_batch_that_gets_few_streams_recovers_from_a_slow_start(kind):
    for streams in (1, 2, 3):
        batch = Batch(varied(streams), **kind).start(12 * streams + 4, ramp=30)
        batch.hosts.world.run(200)
        batch.jobs.clear()
        batch.hosts.world.run(200)
        if len(batch.jobs) <= 35 * streams:
            pytest.fail("the batch has stalled")
        assert not refused(batch.jobs)


@pytest.mark.parametrize("kind", [{}, {"retries": 2}, {"naps": True}], ids=str)
@pytest.mark.parametrize("ramp", [3, 30])
def test_a_batch_of_tool_calls_that_gets_few_streams_recovers_too(ramp, kind, monkeypatch):
    monkeypatch.setattr(Job, "begins_checks", True)
    for streams in (1, 2, 3):
        batch = Batch(varied(streams), **kind).start(12 * streams + 4, ramp)
        batch.hosts.world.run(200)
        batch.jobs.clear()
        batch.hosts.world.run(200)
        assert len(batch.jobs) > 35 * streams and not refused(batch.jobs)


@KINDS
def test_a_batch_recovers_from_an_overload(kind):
    batch = Batch(varied(12), **kind).start(80)
    batch.hosts.world.run(6)
    overload = batch.hosts.load(10, 30)
    batch.hosts.world.run(75)
    assert refused(overload)
    batch.jobs.clear()
    batch.hosts.world.run(60)
    assert len(batch.jobs) > 100 and not refused(batch.jobs)


def test_a_batch_loses_nothing_when_half_of_its_workers_stop():
    hosts = varied(24)
    stays, stops = Batch(hosts).start(75, 15), Batch(hosts).start(75, 15)
    hosts.world.run(40)
    stops.call = lambda *_: None
    hosts.world.run(150)
    assert len(stays.jobs) > 700 and not refused(stays.jobs + stops.jobs)


@pytest.mark.parametrize("seed", range(3))
def test_a_batch_that_began_at_once_loses_nothing_as_its_workers_run_out_of_jobs(seed):
    hosts, jobs, lot = varied(40), [], Random(seed)

    def work():
        if hosts.world.time < 9 or lot.random() < 0.5:
            jobs.append(Job(hosts, ended=lambda: hosts.runtime.call_later(LAG_SECONDS, work)))

    for _ in range(200):
        work()
    hosts.world.run(150)
    assert len(jobs) > 400 and not refused(jobs)


def test_an_overload_that_began_with_a_burst_leaves_nothing_behind():
    hosts = varied(4)
    hosts.load(1000, 0.06)
    hosts.world.run(6)
    hosts.load(2, 50)
    hosts.load(0.4, 15)
    calm = hosts.load(0.4, 15)
    hosts.world.run(100)
    assert max(job.waited for job in calm) < 5


@pytest.mark.parametrize("workers", [1, 4])
def test_a_few_workers_that_follow_an_overload_get_to_wait_their_turn(workers):
    hosts = Hosts(streams=0)
    assert refused(hosts.load(2, 15, seconds=10))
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


def test_a_worker_that_joins_a_slow_batch_late_takes_its_turn():
    batch = Batch(varied(2)).start(36)
    batch.hosts.world.run(2)
    batch.start(1).hosts.world.run(200)
    assert batch.jobs[36].waited and min(job.waited for job in batch.jobs[37:] if job.waited) > 50


def test_a_worker_that_joins_a_slow_batch_late_goes_first_only_once():
    batch = Batch(varied(2)).start(36)
    batch.hosts.world.run(2)
    batch.start(1).hosts.world.run(200)
    assert batch.jobs[36].waited < 10
    assert min(job.waited for job in batch.jobs[37:] if job.waited) > 50


@pytest.mark.parametrize(("streams", "workers"), [(3, 40), (12, 150)])
def test_one_question_after_another_passes_a_running_batch_and_costs_it_no_query(streams, workers):
    batch = Batch(hosts := varied(streams)).start(workers)
    hosts.world.run(100)
    questions = hosts.load(1 / 20, 200)
    assert all(job.waited and job.waited < 10 for job in questions) and not refused(batch.jobs)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It is taken for a worker that has thought")
def test_questions_pass_a_batch_whose_workers_think_between_jobs():
    Batch(hosts := varied(12), pause=6).start(150)
    hosts.world.run(100)
    if refused(questions := hosts.load(1 / 20, 200)):
        pytest.fail("a question was refused, and the mark excuses only a wait")
    assert all(job.waited and job.waited < 10 for job in questions)

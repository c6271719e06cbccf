"""The gateway's queue, in front of hosts that are only a count of free streams."""

from functools import partial
from random import Random

import pytest
from msgspec.structs import replace

from hearthnet.gateway import refusals
from hearthnet.gateway.core import MAX_OPEN_QUERIES
from hearthnet.gateway.queue import FIRST_WINDOW, Queue
from hearthnet.lab.network import Network
from hearthnet.lab.world import World
from hearthnet.models.standin import STANDIN, STANDIN_SMALL
from tests.gateway.rig import request

ROUND_TRIP = 0.1
STREAMS = 40
ANSWER_SECONDS = 4.0
CAPACITY = STREAMS / (ANSWER_SECONDS + ROUND_TRIP)


class Hosts:
    def __init__(self, streams=STREAMS, lengths=lambda: ANSWER_SECONDS):
        self.lengths = lengths
        self.world = World(1)
        self.runtime = self.world.machine("10.0.0.1")
        self.queue = Queue(self.runtime, self.runtime.now, MAX_OPEN_QUERIES)
        self.free = streams
        self.searches = 0

    def load(self, rate, seconds, /, **shape):
        jobs = []
        for _ in range(round(rate * seconds)):
            jobs.append(Job(self, **shape))
            self.world.run(1 / rate)
        return jobs


class Job:
    under_way = short = begins_checks = follows = has_begun_sibling = False
    blocked = None
    intake_seconds = 0.0

    def __init__(self, hosts, flow="", seconds=180.0, ended=lambda: None):
        self.hosts, self.flow, self.ended = hosts, flow, ended
        self.waiting_since = hosts.runtime.now()
        self.deadline = self.waiting_since + seconds
        self.waited = self.failure = None
        hosts.queue.add(self)

    def obstacle(self):
        return self.blocked

    def admit(self, waited_for):
        self.hosts.searches += 1
        self.hosts.runtime.call_later(ROUND_TRIP, self._on_reply)

    def fail(self, failure):
        self.failure = failure
        self._end(waiting=True)

    def _on_reply(self):
        hosts = self.hosts
        if hosts.free:
            hosts.free -= 1
            self.waited = hosts.runtime.now() - self.waiting_since
            hosts.queue.accepted(self)
            hosts.runtime.call_later(hosts.lengths(), self._finish)
        else:
            hosts.queue.no_room(self, refusals.HOSTS_FULL, 1.0)

    def _finish(self):
        self.hosts.free += 1
        self._end(waiting=False)

    def _end(self, waiting):
        self.hosts.queue.remove(self, waiting)
        self.ended()


def test_a_burst_is_sent_a_window_at_a_time():
    hosts = Hosts()
    hosts.free = 1000
    jobs = [Job(hosts) for _ in range(1000)]
    hosts.world.run(ROUND_TRIP / 2)
    assert hosts.searches == FIRST_WINDOW
    hosts.world.run(10 * ROUND_TRIP)
    assert all(job.waited for job in jobs)


def test_a_question_is_not_refused_for_a_window_that_another_flow_has_filled():
    hosts = Hosts()
    for _ in range(100):
        slow = Job(hosts, "batch")
        slow.admit = lambda _, slow=slow: hosts.runtime.call_later(3, slow._on_reply)
    hosts.world.run(0.1)
    question = Job(hosts, "editor", seconds=4)
    hosts.world.run(4)
    assert not question.failure


def test_a_batch_job_waits_its_turn_and_loses_nothing():
    hosts, jobs = Hosts(), []

    def more():
        if len(jobs) < 2000:
            jobs.append(Job(hosts, ended=more))

    for _ in range(200):
        more()
    hosts.world.run(2000 / CAPACITY / 0.9)
    assert len(jobs) == 2000 and all(job.waited for job in jobs)
    assert max(job.waited for job in jobs) > 10
    assert hosts.searches < 2 * len(jobs)


@pytest.mark.parametrize("after", [0, 3])
def test_a_batch_that_follows_an_overload_loses_nothing(after):
    hosts = Hosts()
    hosts.free = 0
    assert any(job.failure for job in hosts.load(10, 9))
    assert hosts.world.run_until(lambda: not len(hosts.queue), 10)
    hosts.free = STREAMS
    hosts.world.run(after)
    batch = [Job(hosts) for _ in range(200)]
    hosts.world.run(30)
    assert all(job.waited for job in batch)


@pytest.mark.parametrize("times", [1.2, 2, 5])
def test_an_overload_is_shed_and_leaves_nothing_behind(times):
    hosts = Hosts()
    over = hosts.load(times * CAPACITY, 120)
    assert sum(bool(job.waited) for job in over) > 0.9 * CAPACITY * 120
    hosts.load(CAPACITY / 2, 15)
    calm = hosts.load(CAPACITY / 2, 20)
    hosts.world.run(1)
    assert max(job.waited for job in calm) < 1.1 * ROUND_TRIP
    refused = [job.failure for job in over if not job.waited]
    assert {(each.code, 0 < each.retry_after <= 60) for each in refused} == {("overloaded", True)}


def test_a_light_user_loses_nothing_to_a_passing_hold_up():
    hosts = Hosts()
    hosts.free = 0
    jobs = hosts.load(1, 12)
    hosts.free = STREAMS
    hosts.world.run(3)
    assert all(job.waited for job in jobs)


def test_a_light_users_queue_stays_short_for_as_long_as_an_overload_lasts():
    hosts = Hosts()
    hosts.free = 0
    hosts.load(0.4, 40)
    for _ in range(20):
        hosts.load(0.4, 5)
        assert len(hosts.queue) <= 3
    hosts.free = STREAMS
    hosts.load(0.4, 15)
    hosts.free = 0
    jobs = hosts.load(0.4, 12)
    assert not any(job.failure for job in jobs)


def test_a_light_user_who_asks_at_random_is_shed_without_a_break():
    """An overload may end in any break, and many such users' queues add up."""
    hosts, lot = Hosts(streams=0), Random(1)
    hosts.load(0.5, 30)
    jobs = []
    for _ in range(150):
        jobs.append(Job(hosts))
        hosts.world.run(lot.uniform(0.5, 4))
        waits = [hosts.runtime.now() - job.waiting_since for job in jobs if not job.failure]
        assert max(waits) < 6


def test_a_light_user_who_asks_nothing_for_a_while_is_still_shed():
    hosts = Hosts(streams=0)
    hosts.load(0.4, 40)
    hosts.world.run(15)
    hosts.load(0.4, 15)
    assert len(hosts.queue) <= 3


def test_a_lone_question_does_not_wait_behind_a_burst_of_its_own_flow():
    hosts = Hosts()
    for _ in range(900):
        Job(hosts)
    for _ in range(3):
        hosts.world.run(3)
        question = Job(hosts, seconds=40)
        hosts.world.run(2 * ANSWER_SECONDS + 1)
        assert question.waited and question.waited < ANSWER_SECONDS + 1


@pytest.mark.parametrize("streams", [4, 12])
def test_follow_up_questions_do_not_wait_behind_a_burst_of_their_own_flow(streams):
    class Question(Job):
        def _on_reply(self):
            self.hosts.lengths = lambda: 0.3
            super()._on_reply()
            self.hosts.lengths = lengths

    lengths = partial(Random(0).uniform, 3, 7)
    hosts = Hosts(streams, lengths)
    for _ in range(300):
        Job(hosts, seconds=600)
    hosts.world.run(8)
    for _ in range(20):
        ended = []
        question = Question(hosts, seconds=40, ended=partial(ended.append, True))
        assert hosts.world.run_until(partial(len, ended), 10) and question.waited
        hosts.world.run(max(0.3, question.waiting_since + 1.2 - hosts.runtime.now()))


def test_a_slow_batch_has_only_one_query_at_a_time_go_out_of_order():
    hosts = Hosts()
    hosts.free = 0
    for _ in range(100):
        Job(hosts)
    hosts.world.run(2)
    _, *later = hosts.load(0.5, 8)
    hosts.free = STREAMS
    hosts.world.run(ANSWER_SECONDS)
    assert not any(job.waited for job in later)


def test_short_prompts_go_on_while_hosts_have_no_room_for_long_ones():
    class Long(Job):
        def _on_reply(self):
            self.hosts.queue.no_room(self, refusals.HOSTS_FULL, 1.0)

    class Short(Job):
        short = True

    hosts = Hosts()
    Long(hosts, "long")
    hosts.world.run(2 * ROUND_TRIP)
    chat = Short(hosts, "short")
    hosts.world.run(2 * ROUND_TRIP)
    assert chat.waited < 1.1 * ROUND_TRIP


def test_a_light_client_does_not_wait_behind_a_heavy_one():
    hosts = Hosts()
    heavy = [Job(hosts, "heavy", seconds=1000) for _ in range(1000)]
    light = hosts.load(1, 40, flow="light")
    hosts.world.run(ANSWER_SECONDS)
    assert max(job.waited for job in light) < ANSWER_SECONDS + 3 * ROUND_TRIP
    assert not heavy[-1].waited


def test_a_query_is_refused_at_half_time_with_its_cause_unless_it_is_under_way():
    hosts = Hosts()
    fresh, begun, other = Job(hosts, seconds=20), Job(hosts, seconds=20), Job(hosts, "other")
    fresh.blocked = begun.blocked = refusals.JURORS_FULL
    begun.under_way = True
    hosts.world.run(9.9)
    assert other.waited and not fresh.failure
    hosts.world.run(5)
    assert fresh.failure.cause == "jurors_full" and not begun.failure
    begun.blocked = None
    hosts.world.run(1)
    assert begun.waited


def after_an_overload(streams, deadline, times, seed):
    """The queries that come at half load, from 15 s after it."""
    lot, capacity = Random(seed), CAPACITY * streams / STREAMS
    hosts = Hosts(streams, partial(lot.uniform, 3, 5))

    def offer(rate, seconds):
        jobs, until = [], hosts.runtime.now() + seconds
        while hosts.runtime.now() < until:
            jobs.append(Job(hosts, seconds=deadline))
            jobs[-1].queued = len(hosts.queue)
            hosts.world.run(lot.expovariate(rate))
        return jobs

    offer(times * capacity, lot.uniform(30, 100))
    offer(capacity / 2, 15)
    calm = offer(capacity / 2, 20)
    hosts.world.run(100)
    return calm


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("times", [1.5, 5])
@pytest.mark.parametrize("deadline", [60, 3600])
def test_service_returns_within_15_s_whenever_a_random_overload_ends(deadline, times, seed):
    assert max(job.waited for job in after_an_overload(STREAMS, deadline, times, seed)) < 1.1 * ROUND_TRIP


def test_service_returns_within_15_s_on_a_network_that_serves_one_query_a_second():
    left = {seed: after_an_overload(4, 180, 1.5, seed)[0].queued for seed in range(12)}
    assert max(left.values()) < 8


UNSEEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="A few arrivals can hide its end")


@pytest.mark.parametrize("late", [15, pytest.param(0, marks=UNSEEN)])
def test_such_a_network_drops_a_steep_overloads_backlog_within_15_s(late):
    assert sum(after_an_overload(4, 180, 5, seed)[0].queued >= 8 for seed in range(60)) <= late


@pytest.mark.parametrize("seed", range(12))
def test_such_a_network_refuses_no_new_query_15_s_after_an_overload(seed):
    assert all(job.waited and not job.failure for job in after_an_overload(4, 180, 1.5, seed))


@pytest.mark.parametrize("seed", [0, 2])
@pytest.mark.parametrize("lengths", [(6, 9), (7.4, 7.6)])
def test_new_queries_keep_passing_what_a_steep_overload_began_with(lengths, seed):
    """Its first 5 s are kept as a burst, and are over a minute's work."""
    lot = Random(seed)
    hosts, calm = Hosts(96, partial(lot.uniform, *lengths)), []
    hosts.load(190, 20)
    for _ in range(220):
        calm.append(Job(hosts))
        hosts.world.run(lot.expovariate(6.3))
    hosts.world.run(8)
    assert all(job.waited and job.waited < 8 for job in calm[95:])


@pytest.mark.parametrize("silence", [0, 15])
@pytest.mark.parametrize("seconds", [40, 140])
def test_a_light_user_is_served_within_15_s_of_a_long_overloads_end(seconds, silence):
    hosts = Hosts(streams=0)
    hosts.load(0.4, seconds)
    hosts.world.run(silence)
    hosts.load(0.4, 15)
    hosts.free = 4
    hosts.load(0.4, 15)
    calm = hosts.load(0.4, 15)
    assert max(job.waited for job in calm) < ANSWER_SECONDS and not len(hosts.queue)


def test_one_flow_leaves_others_some_of_the_gateways_places():
    hosts = Hosts(streams=0)
    jobs = [Job(hosts) for _ in range(MAX_OPEN_QUERIES)]
    hosts.world.run(0.5)
    assert all(job.failure for job in jobs[-500:]) and not any(job.failure for job in jobs[:7000])


@pytest.mark.parametrize("flows", [2, 8])
def test_several_flows_together_leave_a_light_user_a_place(flows):
    """One program's short and long prompts are two flows, and so are two sets of settings."""
    hosts = Hosts(streams=0)
    for number in range(MAX_OPEN_QUERIES - 1):
        Job(hosts, number % flows)
    light = Job(hosts, "light")
    hosts.world.run(0.5)
    assert 7000 < len(hosts.queue) < MAX_OPEN_QUERIES - 500 and not light.failure


@pytest.mark.parametrize("shares", [(1, 1), (15, 1)], ids=["two batches", "a batch and a light user"])
def test_the_queues_of_two_models_together_leave_places_free(shares):
    network = Network(1, models=(models := (STANDIN, STANDIN_SMALL)), profile="mid").start()
    network.gateway.places = 320
    readings = [
        network.ask(replace(request(f"Question {number}", number, max_tokens=4000), model=model.name))
        for model, share in zip(models, shares, strict=True)
        for number in range(320 * share // sum(shares))
    ]
    network.world.run(1)
    assert sum(not each.endings for each in readings) == 300
    assert shares == (1, 1) or not any(each.endings for each in readings[300:])


class Opening(Job):
    begins_checks, blocked = True, refusals.JURORS_FULL


def test_new_conversations_are_refused_within_5_s_while_jurors_are_busy_with_others():
    hosts = Hosts()
    new, later = Opening(hosts, "new"), Job(hosts, "later")
    later.blocked = refusals.JURORS_FULL
    hosts.world.run(5)
    assert new.failure.cause == "jurors_full"
    hosts.world.run(60)
    assert not later.failure


def test_new_conversations_wait_behind_their_own_batch_and_behind_later_turns():
    hosts = Hosts(streams=4, lengths=lambda: 100)
    Opening(hosts, "new").blocked = None
    hosts.load(2, 1, flow="later")
    new, later = Opening(hosts, "new"), Job(hosts, "later")
    later.blocked = refusals.JURORS_FULL
    hosts.world.run(30)
    new.blocked = later.blocked = None
    hosts.world.run(1)
    assert later.waited and not new.waited and not new.failure


@pytest.mark.parametrize(("own", "refused"), [(3, True), (4, False)])
def test_a_growing_flow_waits_long_for_jurors_only_if_it_may_have_filled_them(own, refused):
    hosts = Hosts(lengths=lambda: 100)
    for _ in range(own):
        Opening(hosts).blocked = None
    hosts.world.run(2)
    new = Opening(hosts)
    hosts.world.run(5 if refused else 30)
    assert bool(new.failure) == refused


def test_a_conversation_s_later_steps_are_no_growth_and_outwait_a_slow_answer():
    """Their first steps were served in another flow."""

    class Step(Job):
        follows = True

    hosts = Hosts(streams=1, lengths=lambda: 31)
    Step(hosts, seconds=60)
    hosts.world.run(20)
    hosts.lengths = lambda: 2
    steps = []
    for _ in range(6):
        hosts.world.run(1.5)
        steps.append(Step(hosts, seconds=60))
    hosts.world.run(30)
    assert all(step.waited for step in steps)

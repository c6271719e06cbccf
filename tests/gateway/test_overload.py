"""Whole nodes in the simulated world, offered more than they can carry."""

from itertools import count, islice
from random import Random
from statistics import median

import pytest

from hearthnet.gateway.outcome import Completion, Options, State
from hearthnet.lab.network import Reading
from tests.gateway.rig import request, tool_request, town


def documents(size, tokens, make=request):
    """Requests that share no prefix."""
    return (make(f"{size + number:08} " * (size // 9), number, max_tokens=tokens) for number in count())


def load(network, rate, seconds, requests, gateways=None):
    readings, gateways = [], gateways or list(network.gateways.values())
    for turn in range(round(rate * seconds)):
        readings.append(network.ask(next(requests), Options(deadline=60), gateways[turn % len(gateways)]))
        network.world.run(1 / rate)
    return readings


def done(reading):
    return isinstance(reading.endings[0], Completion)


def took(readings):
    return sorted(reading.ended - reading.asked for reading in readings)


def share_served(reading, start, end):
    """How much of the time from its last attempt to its ending lies between these two."""
    steps = reading.query.trace.steps
    began = reading.asked + max(step.seconds for step in steps if step.state is State.ASKING)
    return max(0, min(reading.ended, end) - max(began, start)) / (reading.ended - began)


# What is scarce: the queries a second that six hosts can carry, and the shape of a query.
SCARCE = {
    "prefill": (6 * 2500 / 4010, (16_000, 10)),
    "streams": (6 * 16 / 15.2, (60, 600)),
    "jurors": (6 * 2500 / 2050 / 4, (8000, 100, tool_request)),
}


def overload(scarce, times, seed=1):
    """Check an overload and its end. Gives the queries completed in 45 s of it."""
    capacity, shape = SCARCE[scarce]
    requests, network = documents(*shape), town(seed, hosts=6, relays=7, gateways=2, entry_rate=200.0)
    calm = load(network, capacity / 2, 15, requests)
    start = network.world.time + 15
    over = load(network, capacity * times, 60, requests)
    healing = load(network, capacity / 2, 15, requests)
    after = load(network, capacity / 2, 15, requests)
    network.finish(*calm, *over, *healing, *after)
    delivered = sum(done(each) and start < each.ended <= start + 45 for each in calm + over)
    if scarce == "jurors":
        served = sum(share_served(each, start, start + 45) for each in calm + over if done(each))
        assert served >= 0.9 * capacity * 45
    assert {each.endings[0].code for each in over if not done(each)} == {"overloaded"}
    assert all(map(done, after))
    assert median(took(after)) < median(took(calm)) + 0.5
    return delivered


@pytest.mark.parametrize("times", [2, 5])
@pytest.mark.parametrize("scarce", SCARCE)
def test_an_overload_delivers_what_it_can_refuses_the_rest_and_then_is_over(scarce, times):
    assert overload(scarce, times) >= 0.9 * SCARCE[scarce][0] * 45


@pytest.mark.parametrize("seed", [1, 2, 3, 4, 5])
def test_an_overload_of_tool_calls_does_so_by_their_shares_of_service(seed):
    """Calls that are being checked at the window's edges sway a count."""
    overload("jurors", 5, seed)


def recovers(seed):
    """Whether all is well 15 s after a minute's overload by many light users."""
    network, lot = town(seed, hosts=6, relays=7, gateways=20, entry_rate=10_000.0), Random(1)
    requests, users = documents(16_000, 10), list(network.gateways.values())
    load(network, 12, 60, requests, lot.choices(users, k=720))
    load(network, 1.8, 15, requests)
    network.finish(*(after := load(network, 1.8, 15, requests)))
    return all(map(done, after)) and median(took(after)) < 5


def test_service_returns_within_15_s_of_a_minutes_overload_by_many_light_users():
    assert recovers(1)


@pytest.mark.parametrize("seed", range(2, 17))
def test_it_returns_so_on_every_network(seed):
    assert recovers(seed)


def test_a_batch_job_completes_and_uploads_each_document_about_once():
    network, requests, readings = town(profile="peak"), documents(8000, 100), []

    class Worker(Reading):
        def _end(self, ending):
            super()._end(ending)
            ask()

    def ask():
        if len(readings) < 400:
            readings.append(Worker(network.world, next(requests), network.world.time))
            network.gateway.ask(readings[-1].request, Options(whole=True), readings[-1])

    for _ in range(200):
        ask()
    assert network.world.run_until(lambda: len(readings) == 400 and not network.gateway.unfinished, 300)
    assert all(map(done, readings))
    assert network.gateway.counters()["attempts_total"] < 1.2 * len(readings)


@pytest.mark.parametrize(("size", "tokens", "rate"), [(60, 20_000, 3), (16_000, 10, 10)])
def test_light_users_are_served_as_usual_beside_one_who_would_fill_the_network(size, tokens, rate):
    network = town(hosts=6, relays=7, gateways=3)
    heavy, *light = network.gateways.values()
    questions, floods = documents(2000, 20), documents(size, tokens)

    def waits():
        readings = load(network, 2, 25, questions, light)
        network.finish(*readings)
        assert all(map(done, readings))
        return max(reading.pieces[0][0] - reading.asked for reading in readings)

    def flood():
        network.ask(next(floods), gateway=heavy)
        heavy.runtime.call_later(1 / rate, flood)

    calm = waits()
    flood()
    network.world.run(35)
    beside = waits()
    assert beside < 2 * calm


@pytest.mark.parametrize("gap", [0, 0.5])
def test_a_batch_keeps_its_share_beside_other_users_workers(gap):
    network, requests = town(hosts=5, relays=6, gateways=6), documents(16_000, 10)
    batcher, *others = network.gateways.values()

    def work(gateway):
        class Worker(Reading):
            def _end(self, ending):
                super()._end(ending)
                work(gateway)

        worker = Worker(network.world, next(requests), network.world.time)
        gateway.ask(worker.request, Options(deadline=60), worker)

    for gateway in others * 3:
        work(gateway)
    network.world.run(15)
    batch = []
    for job in islice(documents(8000, 100), 36):
        batch.append(network.ask(job, Options(deadline=120), batcher))
        network.world.run(gap)
    network.finish(*batch)
    assert all(map(done, batch))

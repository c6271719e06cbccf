"""A host whose engine prepares a request off its loop starts the answer only afterwards."""

import pytest

from hearthnet.models.scheduler import Scheduler
from hearthnet.overlay.client import attempt
from tests.gateway.rig import completed, request, town


@pytest.fixture
def preparing(monkeypatch):
    """A network, a query that a host has begun to prepare, what ends that work, and its cancellations."""
    network, waiting, cancelled = town(), [], []

    def prepare(engine, asked, ready):
        if waiting or asked.messages != request().messages:
            return None
        waiting.append(ready)
        return lambda: cancelled.append(ready)

    monkeypatch.setattr(Scheduler, "prepare", prepare)
    monkeypatch.setattr(attempt, "needs_preparing", lambda model, asked: True)
    reading = network.ask(request())
    assert network.world.run_until(lambda: waiting, 10)
    assert not any(host.streams for host in network.hosts.values())
    return network, reading, waiting[0], cancelled


def test_an_answer_starts_once_its_request_is_prepared(preparing):
    network, reading, ready, _ = preparing
    ready()
    assert sum(host.streams for host in network.hosts.values()) == 1
    completed(network, reading)


def test_a_cancel_reaches_a_request_that_is_being_prepared(preparing):
    network, reading, _, cancelled = preparing
    reading.query.cancel()
    assert network.world.run_until(lambda: cancelled, 10)
    assert not any(host.streams for host in network.hosts.values())


def causes(reading):
    return {step.cause for step in reading.query.trace.steps}


def test_a_host_that_takes_seconds_to_prepare_is_waited_for(preparing):
    network, reading, ready, _ = preparing
    network.world.run(3)
    assert not reading.text
    ready()
    completed(network, reading)
    assert not causes(reading) & {"stalled", "late"}


def test_a_host_that_prepares_for_ever_is_left(preparing):
    network, reading, _, _ = preparing
    assert network.world.run_until(lambda: reading.text, attempt.PREPARING_SECONDS + 2)
    completed(network, reading)
    assert "late" in causes(reading)


def test_no_host_buys_time_by_preparing_what_needs_no_preparing(preparing, monkeypatch):
    network, reading, _, _ = preparing
    monkeypatch.setattr(attempt, "needs_preparing", lambda model, asked: False)
    assert network.world.run_until(lambda: reading.text, 2)
    assert "invalid" in causes(reading)

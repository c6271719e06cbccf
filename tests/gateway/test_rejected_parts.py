"""What follows when hosts won't continue the tokens that they are given."""

from functools import partial

import pytest

from hearthnet.gateway.outcome import AuditState, Options
from hearthnet.models.standin.engine import _Writing
from hearthnet.overlay.wire.messages import Declined, Reason
from tests.gateway.rig import completed, failed, request, right_answer, town


def withdrawn_and_refused(network, options, monkeypatch):
    """The first host withdraws for want of room, and no other engine will build on its tokens."""
    asked = []

    def generate(host, honest, call, order):
        if not asked:
            asked.append(host)
            network.world.at(network.world.time + 1.5, partial(withdraw, host))
        return honest(call, order)

    def withdraw(host):
        [stream] = host._streams.running
        stream.decline(Declined(Reason.BUSY))

    for host in network.hosts.values():
        host.generate = partial(generate, host, host.generate)
    monkeypatch.setattr(_Writing, "unproved", True)
    monkeypatch.setattr(_Writing, "rejected", property(lambda task: task._start > 0, lambda *_: None), False)
    return network.ask(request(max_tokens=200), options)


@pytest.fixture
def network():
    return town(hosts=8)


def test_shown_text_that_hosts_doubt_is_neither_completed_nor_called_wrong(network, monkeypatch):
    reading = withdrawn_and_refused(network, Options(), monkeypatch)
    assert failed(network, reading).code == "answer_unchecked"


def test_unshown_text_that_hosts_doubt_is_written_anew(network, monkeypatch):
    reading = withdrawn_and_refused(network, Options(whole=True), monkeypatch)
    assert len(completed(network, reading).hosts) == 1 and reading.text == right_answer(reading.request)
    assert "answer_unchecked" in [step.cause for step in reading.query.trace.steps]


def test_a_withdrawn_part_that_a_host_rejects_is_audited(network, monkeypatch):
    reading = withdrawn_and_refused(network, Options(), monkeypatch)
    network.finish(reading)
    assert reading.query.trace.parts[0].audit is not AuditState.NOT_DRAWN

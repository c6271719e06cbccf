"""A schema that hosts can't follow to the end is named as the cause, but never on one host's word."""

import pytest

from hearthnet.gateway.outcome import AuditState
from hearthnet.models.standin.engine import _Writing
from hearthnet.overlay.client.health import Outcome
from hearthnet.overlay.wire.messages import Declined, Reason
from tests.gateway.rig import completed, failed, request, town, under_way

LONG = request(schema='{"type":"string","minLength":1500}', max_tokens=1000)


def blamed_in(network, monkeypatch):
    """The hosts that the gateway holds something against, from now on."""
    health, blamed = network.gateway.client.health, set()

    def report(peer, outcome, weight=1.0, real=health.report):
        if outcome is not Outcome.SUCCESS and peer in network.hosts:
            blamed.add(peer)
        real(peer, outcome, weight)

    monkeypatch.setattr(health, "report", report)
    return blamed


def test_a_schema_that_breaks_on_every_host_is_named_after_three_and_blames_none(monkeypatch):
    network = town()
    reading, _ = under_way(network, LONG)
    blamed = blamed_in(network, monkeypatch)
    monkeypatch.setattr(_Writing, "broken", True)
    monkeypatch.setattr(_Writing, "unenforceable", "response_format", raising=False)
    monkeypatch.setattr(_Writing, "take", lambda task: [])
    failure, counters = failed(network, reading), network.gateway.counters()
    assert (failure.status, failure.param, failure.retry_after) == (400, "response_format", None)
    assert (counters["attempts_total"], counters["audit_complaints"], blamed) == (3, 0, set())


@pytest.mark.parametrize("asked", [LONG, request()], ids=["a schema", "none"])
def test_a_host_that_alone_blames_the_schema_is_continued_blamed_and_audited(asked, monkeypatch):
    network = town(audit_rate=1.0)
    reading, host = under_way(network, asked)
    blamed = blamed_in(network, monkeypatch)
    [stream] = host._streams.running
    stream.decline(Declined(Reason.REFUSED, param="response_format"))
    assert len(completed(network, reading).hosts) == 2 and blamed == {host.key.id}
    assert reading.query.trace.parts[0].audit is not AuditState.NOT_DRAWN

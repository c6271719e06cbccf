"""A schema that hosts can't follow to the end is named as the cause, but never on one host's word."""

import pytest
from msgspec.structs import replace

from hearthnet.gateway.outcome import AuditState
from hearthnet.models.request import Message, Tool, ToolCall
from hearthnet.models.standin.engine import _Writing
from hearthnet.overlay.client.health import Outcome
from hearthnet.overlay.wire.messages import Declined, Reason
from tests.gateway.rig import completed, failed, lost_to, request, town, under_way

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


def break_unless_waived(monkeypatch):
    def broken(task):
        return not task._request.any_arguments

    def take(task, real=_Writing.take):
        return [] if broken(task) else real(task)

    monkeypatch.setattr(_Writing, "broken", property(broken))
    monkeypatch.setattr(_Writing, "unenforceable", "tools", raising=False)
    monkeypatch.setattr(_Writing, "take", take)


NOTE = '{"type":"object","properties":{"text":{"type":"string","minLength":1500}},"required":["text"]}'


@pytest.mark.parametrize("strict", [False, True])
def test_a_loose_tool_is_called_though_its_schema_breaks(monkeypatch, strict):
    network = town()
    reading = network.ask(request(tools=(Tool("note", "", NOTE, strict),), must_call=True, max_tokens=1000))
    assert network.world.run_until(lambda: reading.query.under_way, 30)
    break_unless_waived(monkeypatch)
    if strict:
        assert failed(network, reading).param == "tools"
    else:
        assert completed(network, reading).audit is AuditState.PASSED
    assert network.gateway.counters()["attempts_refused_total"] == 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="text that was shown can't be taken back")
def test_an_answer_that_has_shown_text_outlives_a_loose_tools_schema(monkeypatch):
    network = town()
    said = (
        Message("user", "Note it."),
        Message("assistant", "", (ToolCall("note", "{}"),)),
        Message("tool", "Done."),
    )
    reading, _ = under_way(network, replace(request(tools=(Tool("note", "", NOTE),)), messages=said))
    break_unless_waived(monkeypatch)
    assert not lost_to("invalid_value", network, reading)
    completed(network, reading)

"""What jurors who are behind with their reading still cost users."""

from itertools import islice

import pytest

from hearthnet.gateway.outcome import Options
from tests.gateway.rig import tool_request, town
from tests.gateway.test_overload import documents, done

OVERDUE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="One of two slow jurors is not spared")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Admission doesn't foresee the jurors' time")
def test_a_tool_call_that_cannot_be_checked_in_time_is_refused_and_not_begun():
    network, calls, readings = town(relays=7, profile="peak"), documents(12_000, 20, tool_request), []
    for _ in range(30):
        readings.append(network.ask(next(calls), Options(deadline=15)))
        network.world.run(0.5)
    network.finish(*readings)
    assert "deadline_exceeded" not in {each.endings[0].code for each in readings if not done(each)}


@pytest.mark.parametrize("seed", [1, 2, pytest.param(3, marks=OVERDUE)])
def test_slow_jurors_do_not_keep_a_batch_from_fast_hosts(seed):
    network = town(seed, hosts=5, relays=6, profile="peak", audit_rate=1.0, entry_rate=2000.0)
    gateway = network.gateway
    for document in islice(documents(8000, 100), 144):
        network.ask(document, Options(deadline=600))
    for _ in range(90):
        network.world.run(1)
        hosts = list(gateway.ledger.roster.hosts())
        in_use = {host.speed for host in hosts if gateway.auditor.usable(host)}
        assert not gateway.counters()["queued_queries"] or in_use != {min(host.speed for host in hosts)}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Late hearings bring further ones")
def test_a_batch_whose_answers_are_all_audited_needs_about_one_hearing_for_each():
    network = town(hosts=5, relays=6, profile="peak", audit_rate=1.0, entry_rate=2000.0)
    batch = [network.ask(each, Options(deadline=600)) for each in islice(documents(8000, 100), 100)]
    auditor = network.gateway.auditor
    assert network.world.run_until(
        lambda: all(each.endings for each in batch) and not auditor.open_cases, 120
    )
    assert all(map(done, batch)) and auditor.counters["audit_passed"] == len(batch)
    assert auditor.counters["audit_hearings"] < 2 * len(batch)

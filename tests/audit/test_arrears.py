"""A heavy flow waits at its gateway while its own hearings wait at most jurors, and nothing else does."""

from itertools import islice

import pytest

from hearthnet.audit.arrears import MOST_READINGS
from hearthnet.gateway.outcome import Options
from hearthnet.models.standin import STANDIN
from tests.audit.support import Town, question
from tests.gateway.rig import request, tool_request, town
from tests.gateway.test_overload import documents, done, load, took


def test_a_batch_whose_answers_are_all_audited_needs_about_one_hearing_for_each():
    network = town(hosts=5, relays=6, profile="peak", audit_rate=1.0, entry_rate=2000.0)
    batch = [network.ask(each, Options(deadline=600)) for each in islice(documents(8000, 100), 100)]
    auditor = network.gateway.auditor
    assert network.world.run_until(
        lambda: all(each.endings for each in batch) and not auditor.open_cases, 120
    )
    assert all(map(done, batch)) and auditor.counters["audit_passed"] == len(batch)
    assert auditor.counters["audit_hearings"] < 2 * len(batch)


@pytest.mark.parametrize(("stuck", "allowed"), [(3, True), (5, False)])
def test_it_takes_half_of_the_jurors_to_hold_a_flow_back_and_only_one_of_that_kind(stuck, allowed):
    network = Town(hosts=8, audit_rate=0.0)
    answers = [network.signed_answer(network.honest[-1], question(n, max_tokens=2000)) for n in range(9)]
    for host in network.honest[:stuck]:
        network.hosts[host].engine.score = lambda *_: lambda: None
    for answer in answers:
        network.confirm(answer)
    network.world.run(6 * MOST_READINGS)
    arrears = network.gateway.auditor.arrears(STANDIN.name)
    assert arrears.allows(0.1, foreseen=False) == allowed
    assert arrears.allows(0.1, foreseen=True)


def test_a_batch_of_calls_that_is_held_back_keeps_none_of_its_users_other_queries_waiting():
    network, calls = town(entry_rate=2000.0), documents(1600, 20, tool_request)
    for call in islice(calls, 300):
        network.ask(call, Options(deadline=120, client="batch"))
    network.world.run(15)
    others = [network.ask(request(seed=n, max_tokens=5)) for n in range(6)]
    others += [network.ask(call) for call in islice(calls, 3)]
    network.world.run(0.1)
    assert network.gateway.counters()["queued_queries"] > 100
    assert all(any(step.host for step in each.query.trace.steps) for each in others)
    network.finish(*others)
    assert all(map(done, others)) and took(others)[-1] < 5


@pytest.mark.parametrize("seed", range(1, 5))
def test_a_light_users_tool_calls_are_served_beside_one_users_overload(seed):
    network = town(seed, hosts=8, relays=7, gateways=2, profile="peak", entry_rate=2000.0)
    heavy, light = network.gateways.values()
    calls = load(network, 16, 40, documents(1600, 20, tool_request), [light] + [heavy] * 15)[::16]
    network.finish(*calls)
    assert all(map(done, calls))

"""Past the jurors' capacity, new conversations are refused quickly, and those under way go on."""

from random import Random
from statistics import median

import pytest

from hearthnet.gateway.outcome import Options
from tests.audit.test_borrowed import next_step
from tests.gateway.rig import tool_request, town
from tests.gateway.test_overload import documents, done, load, took


def test_an_overload_by_light_users_costs_only_new_conversations_and_is_over_in_15_s():
    network, lot = town(hosts=6, relays=7, gateways=20, entry_rate=10_000.0), Random(1)
    calls, gateways = documents(12_000, 20, tool_request), list(network.gateways.values())
    network.finish(*(steps := [network.ask(tool_request("My task. " * 300))]))

    def offer(rate, seconds):
        readings = []
        for _ in range(round(rate * seconds)):
            readings.append(network.ask(next(calls), Options(deadline=120), lot.choice(gateways)))
            network.world.run(1 / rate)
            if steps[-1].endings:
                steps.append(network.ask(next_step(steps[-1], "Its result. " * 20)))
        return readings

    during, _, after = offer(5, 25), offer(0.5, 15), offer(0.5, 15)
    network.finish(*during, *after, *steps)
    refused = [each.ended - each.asked for each in during if not done(each)]
    assert len(refused) < len(during) - 25 and median(refused) < 5
    assert all(map(done, steps)) and took(steps)[-1] < 4
    assert median(each.ended - each.asked if done(each) else 120 for each in after) < 8


@pytest.mark.parametrize(("liars", "served"), [(2, True), (12, False)])
def test_it_takes_most_jurors_word_to_shut_new_conversations_out(liars, served):
    network = town(hosts=12)
    for host in list(network.hosts.values())[:liars]:
        host.engine.is_behind = lambda tokens: True
    network.finish(*(calls := load(network, 0.5, 20, documents(4000, 20, tool_request))))
    assert {done(each) for each in calls} == {served}
    assert served or not any(host.engine.counters["model_audits"] for host in network.hosts.values())

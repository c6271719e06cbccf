"""Other queries on a home link, beside answers of thousands of tokens."""

from hearthnet.audit.escalation import Result
from hearthnet.gateway.outcome import Options
from hearthnet.ledger.refusals import closure
from hearthnet.models.placement import Placement
from tests.audit.support import Town, question
from tests.audit.test_agents import slow_down
from tests.gateway.rig import tool_request
from tests.gateway.test_overload import documents, done, load


def all_complete(town, requests, rate, seconds):
    readings = []
    for _ in range(rate * seconds):
        readings.append(town.ask(next(requests), Options(deadline=30)))
        town.world.run(1 / rate)
    town.finish(*readings)
    return all(map(done, readings))


def test_queries_get_their_half_of_the_link_beside_hearings_that_each_take_a_second():
    town = Town(hosts=20, audit_rate=0.0)
    town.gateway.runtime.uplink.rate = 125_000
    answers = [town.signed_answer(town.honest[n], question(n, max_tokens=7600)) for n in range(8)]
    results = [town.confirm(answer) for answer in answers]
    assert all_complete(town, documents(10_000, 20), 4, 30)
    assert town.world.run_until(lambda: results == [[Result.PASSED]] * len(answers), 60)


def test_chats_are_served_while_long_answers_move_to_other_hosts():
    town = Town(hosts=12, audit_rate=0.0)
    town.gateway.runtime.uplink.rate = 25_000
    for number in range(40):
        town.ask(question(number, max_tokens=3000), Options(deadline=600))
    town.world.run(60)
    for host in town.honest[:5]:
        town.machines[host].crash()
    assert all_complete(town, documents(60, 20), 1, 20)


def test_a_short_held_answer_does_not_wait_for_all_of_the_long_ones_hearings():
    town = Town(hosts=12, audit_rate=0.0)
    town.gateway.runtime.uplink.rate = 125_000
    for number in range(8):
        town.confirm(town.signed_answer(town.honest[number], question(number, max_tokens=7600)))
    town.world.run(1)
    town.finish(reading := town.query(Options(deadline=20, audit_always=True)))
    assert done(reading)


def test_cases_that_a_closure_held_up_keep_their_hosts_out_of_use_only_if_they_are_late_again():
    town = Town(hosts=8, audit_rate=1.0)
    hosts, auditor = [town.node(each) for each in town.honest], town.gateway.auditor
    town.world.isolate([town.machines[each] for each in town.honest[1:]])
    slow_down(town, 25)
    for host in hosts:
        answer = town.signed_answer(host.id, question(1))
        assert auditor.review(answer, town.gateway.client.exposure(), lambda result: None)
    town.world.run(30)
    town.world.heal()
    assert town.world.run_until(lambda: not closure(next(iter(town.relays.values())).ledger.roster), 15)
    assert town.world.run_until(lambda: all(map(auditor.usable, hosts)), 8)
    town.world.run(10)
    assert not any(map(auditor.usable, hosts))


def test_a_light_users_tool_calls_are_served_while_jurors_read_a_heavy_users_long_answers():
    town = Town(hosts=6, gateways=2, profile="mid", audit_rate=0.0)
    light = list(town.gateways.values())[1]
    answers = [town.signed_answer(town.honest[n % 6], question(n, max_tokens=7600)) for n in range(40)]
    results = [town.confirm(answer, Placement(tier=2)) for answer in answers]
    town.finish(*(calls := load(town, 1.5, 60, documents(5300, 20, tool_request), [light])))
    assert sum(map(done, calls)) >= 0.9 * len(calls)
    assert town.world.run_until(lambda: results == [[Result.PASSED]] * len(answers), 120)

"""Other queries on a home link, beside answers of thousands of tokens."""

import pytest

from hearthnet.audit.escalation import Result
from hearthnet.gateway.outcome import Options
from tests.audit.support import Town, question
from tests.gateway.test_overload import documents, done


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Answers under way go before new queries")
def test_chats_are_served_while_long_answers_move_to_other_hosts():
    town = Town(hosts=12, audit_rate=0.0)
    town.gateway.runtime.uplink.rate = 25_000
    for number in range(40):
        town.ask(question(number, max_tokens=3000), Options(deadline=600))
    town.world.run(60)
    for host in town.honest[:5]:
        town.machines[host].crash()
    assert all_complete(town, documents(60, 20), 1, 20)

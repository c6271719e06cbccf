"""Hearings and a user's other queries on one slow uplink."""

from hearthnet.audit.escalation import Result
from tests.audit.support import Town, question


def test_long_held_answers_that_end_together_leave_a_home_link_to_new_queries():
    town = Town(hosts=20, audit_rate=0.0)
    town.gateway.runtime.uplink.rate = 125_000
    answers = [town.signed_answer(town.honest[n], question(n, max_tokens=3000)) for n in range(16)]
    results = [town.confirm(answer) for answer in answers]
    town.load(15, rate=1)
    town.finish(*town.readings)
    assert all(reading.pieces and reading.pieces[0][0] < reading.asked + 5 for reading in town.readings)
    assert town.world.run_until(lambda: results == [[Result.PASSED]] * len(answers), 40)


def test_a_held_answer_waits_for_its_jury_in_an_outage_that_the_ledger_has_yet_to_see():
    town = Town(hosts=31, audit_rate=0.0)
    town.gateway.runtime.uplink.rate = 125_000
    answer = town.signed_answer(town.honest[0], question(0, max_tokens=8000))
    town.world.isolate([town.machines[each] for each in town.honest[1:]])
    results = town.confirm(answer)
    town.world.run(30)
    town.world.heal()
    assert town.world.run_until(lambda: results, 60) and results == [Result.PASSED]

"""A batch waits at its gateway while its own hearings wait at most jurors, and nothing else does."""

from itertools import islice

import pytest

from hearthnet.audit.arrears import MOST_READINGS
from hearthnet.gateway.outcome import Options
from hearthnet.models.standin import STANDIN
from tests.audit.support import Town, question
from tests.gateway.rig import request, town
from tests.gateway.test_overload import documents, done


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
def test_it_takes_half_of_the_jurors_to_hold_a_batch_back(stuck, allowed):
    network = Town(hosts=8, audit_rate=0.0)
    answers = [network.signed_answer(network.honest[-1], question(n, max_tokens=2000)) for n in range(9)]
    for host in network.honest[:stuck]:
        network.hosts[host].engine.score = lambda *_: lambda: None
    for answer in answers:
        network.confirm(answer)
    network.world.run(6 * MOST_READINGS)
    assert network.gateway.auditor.arrears.allow(STANDIN.name, 0.1) == allowed


def test_a_batch_that_is_held_back_keeps_none_of_its_users_other_queries_waiting():
    network = town(hosts=5, relays=6, profile="peak", audit_rate=1.0, entry_rate=2000.0)
    for document in islice(documents(8000, 100), 100):
        network.ask(document, Options(deadline=600))
    arrears = network.gateway.auditor.arrears
    assert network.world.run_until(lambda: not arrears.allow(STANDIN.name, 1), 30)
    network.finish(*(questions := [network.ask(request(seed=n, max_tokens=5)) for n in range(3)]))
    assert all(map(done, questions))
    assert "jurors_full" not in {step.cause for each in questions for step in each.query.trace.steps}

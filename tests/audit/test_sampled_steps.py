"""A juror from outside a conversation's circle reads some of its steps, and can stop their release."""

import pytest

from hearthnet.audit.escalation import Result
from hearthnet.audit.scoring import nothing
from hearthnet.models.engine import Grade
from hearthnet.models.standin import STANDIN, STANDIN_SMALL
from tests.audit.support import Town
from tests.audit.test_agents import CONVERSATION, overhear, step
from tests.audit.test_readers import rule, settle


def with_a_colluding_circle(**size):
    """Returns the town, the writer, the other hosts and the hearings. The next step is sampled."""
    town = Town(**{"hosts": 16, "audit_rate": 0.0} | size)
    host, heard = town.honest[0], overhear(town)
    settle(town, town.signed_answer(host, step(0)), placement=CONVERSATION)
    rule(town, dict(heard), Grade.PASS)
    assert check(town, host, 1, STANDIN_SMALL)[0] is Result.PASSED
    others, draws = [each for each in town.honest[1:] if each not in dict(heard)], iter([True])
    town.gateway.auditor.lottery.draws = lambda *_: next(draws, False)
    return town, host, others, heard


def check(town, host, number, model=STANDIN):
    began = town.world.time
    result = settle(town, town.signed_answer(host, step(number), model), placement=CONVERSATION)
    return result, town.world.time - began


def delay(town, jurors, seconds):
    for host in map(town.hosts.get, jurors):
        later, real = host.runtime.call_later, host.engine.score
        host.engine.score = lambda *job, later=later, real=real: later(seconds, lambda: real(*job)).cancel


@pytest.mark.parametrize("size", [{"seed": 1}, {"seed": 2}, {"seed": 3}, {"hosts": 48}])
def test_a_fresh_juror_catches_a_host_whose_kept_jurors_all_collude(size):
    town, host, *_ = with_a_colluding_circle(**size)
    seen = town.confirm(town.signed_answer(host, step(2), STANDIN_SMALL), CONVERSATION)
    town.world.run(15)
    assert seen == [Result.FAILED] and town.is_out(host)


def test_a_forgery_that_outside_jurors_can_only_doubt_is_not_released():
    town, host, others, _ = with_a_colluding_circle()
    rule(town, others, Grade.DOUBT)
    assert check(town, host, 2, STANDIN_SMALL)[0] is Result.UNDECIDED


def test_a_late_fail_holds_the_next_step_until_the_jury_has_spoken():
    town, host, others, heard = with_a_colluding_circle(hosts=24)
    delay(town, others, 3)
    result, seconds = check(town, host, 2, STANDIN_SMALL)
    assert result is Result.PASSED and 2 < seconds < 2.7
    town.world.run(1.5)
    # Another of the circle writes it, whom no verdict on the first would stop.
    accomplice = heard[0][0]
    assert check(town, accomplice, 3, STANDIN)[0] is Result.UNDECIDED
    heard.clear()
    assert check(town, others[0], 3)[0] is Result.PASSED
    assert sum(juror in others for juror, hearing in heard if hearing.held) > 1


@pytest.mark.parametrize("hosts", [5, 16])
@pytest.mark.parametrize("lie", [Grade.FAIL, Grade.DOUBT])
def test_a_sampled_juror_that_lies_withholds_nothing(lie, hosts):
    town, liars = Town(hosts=hosts, audit_rate=1.0), []
    for host_id, host in town.hosts.items():

        def hear(hearing, reply, real=host.juror._hear, juror=host_id):
            if not hearing.held and not liars:
                liars.append(juror)
                rule(town, liars, lie)
            return real(hearing, reply)

        host.juror._hear = hear
    for number in range(3):
        result, seconds = check(town, town.honest[0], number)
        assert liars and result is Result.PASSED and seconds < 2


def test_a_user_who_leaves_while_a_sample_is_awaited_hears_no_more():
    town, host, others, _ = with_a_colluding_circle()
    for each in others:
        town.hosts[each].juror._grade = lambda *_: nothing
    results, gateway = [], town.gateway
    answer = town.signed_answer(host, step(2))
    cancel = gateway.auditor.confirm(answer, gateway.client.exposure(), results.append, CONVERSATION)
    town.world.run(1.5)
    cancel()
    town.world.run(5)
    assert not results

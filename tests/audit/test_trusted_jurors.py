"""One juror whom the user trusts checks alone."""

import pytest
from msgspec.structs import replace

from hearthnet.audit.escalation import Result
from hearthnet.audit.scoring import nothing
from hearthnet.gateway.outcome import AuditState, Options
from hearthnet.ledger.records import Standing
from hearthnet.ledger.refusals import closure
from hearthnet.ledger.thresholds import HELD_LEAD
from hearthnet.models.engine import Grade
from hearthnet.models.standin import STANDIN, STANDIN_SMALL
from hearthnet.node.config import GatewayConfig
from tests.audit.support import Town, question
from tests.audit.test_agents import overhear, slow_down
from tests.audit.test_readers import rule, settle
from tests.gateway.rig import completed, failed, tool_request


def with_a_friend(**size):
    town = Town(**{"hosts": 14, "audit_rate": 0.0} | size)
    town.gateway.auditor.trusted = frozenset(town.honest[:1])
    return town, *town.honest[:2]


def test_a_trusted_juror_alone_reads_each_call_and_writes_none():
    town, friend, _ = with_a_friend(hosts=6)
    heard = overhear(town)
    for seed in range(30):
        ending = completed(town, town.ask(tool_request(seed=seed)))
        assert ending.audit is AuditState.PASSED and friend not in ending.hosts
    assert [juror for juror, _ in heard] == [friend] * 30


def test_no_lead_of_others_outweighs_its_fail():
    town, _, cheat = with_a_friend()
    rule(town, town.honest[1:], Grade.PASS)
    assert settle(town, town.signed_answer(cheat, question(1), STANDIN_SMALL)) is Result.FAILED


def test_its_fail_goes_to_the_writers_jury():
    town, _, cheat = with_a_friend()
    assert settle(town, town.signed_answer(cheat, question(1), STANDIN_SMALL)) is Result.FAILED
    assert town.world.run_until(lambda: town.is_out(cheat), 10)


@pytest.mark.parametrize(("model", "result"), [(STANDIN, Result.PASSED), (STANDIN_SMALL, Result.FAILED)])
@pytest.mark.parametrize("why", ["silent", "writer", "entry"])
def test_without_it_the_usual_lead_applies(why, model, result):
    town, friend, host = with_a_friend()
    heard, exposure = overhear(town), town.gateway.client.exposure()
    rule(town, [friend], Grade.PASS)
    if why == "silent":
        town.hosts[friend].juror.on_message = lambda *_: nothing
    elif why == "entry":
        exposure._conversations[0].add(carriers={town.node(friend).operator})
    answer = town.signed_answer(friend if why == "writer" else host, question(1), model)
    assert settle(town, answer, exposure=exposure) is result
    assert len(heard) >= HELD_LEAD and friend not in dict(heard)


def test_a_second_trusted_juror_is_asked_only_if_the_first_is_silent():
    town, _, host = with_a_friend()
    town.gateway.auditor.trusted = frozenset(friends := town.honest[2:4])
    town.hosts[friends[0]].juror.on_message = lambda *_: nothing
    heard = overhear(town)
    for number in range(6):
        assert settle(town, town.signed_answer(host, question(number))) is Result.PASSED
    assert [juror for juror, _ in heard] == [friends[1]] * 6


def test_a_trusted_juror_that_is_banned_releases_nothing():
    town, friend, cheat = with_a_friend()
    rule(town, [friend], Grade.PASS)
    results, roster = (
        town.confirm(town.signed_answer(cheat, question(1), STANDIN_SMALL)),
        town.gateway.ledger.roster,
    )
    town.world.run(0.001)
    banned = replace(roster.nodes[friend], standing=Standing.SUSPENDED)
    roster.nodes[friend] = roster.numbered[banned.number] = banned
    assert town.world.run_until(lambda: results, 30) and results == [Result.FAILED]


def test_a_trusted_juror_overrides_no_closure():
    town, _, host = with_a_friend()
    for other in town.honest[3:]:
        town.machines[other].crash()
    assert town.load(60, lambda: closure(town.gateway.ledger.roster), rate=1)
    results = town.confirm(town.signed_answer(host, question(1)))
    assert failed(town, town.ask(tool_request())).code == "no_jury"
    assert not town.world.run_until(lambda: results, 10)


@pytest.mark.parametrize("name", ["", "ab" * 4, "AB" * 32, "alice"])
def test_only_a_whole_id_names_one(name):
    with pytest.raises(ValueError, match="trusted_jurors"):
        GatewayConfig(trusted_jurors=(name,))


@pytest.mark.parametrize("present", [True, False])
def test_only_one_that_can_read_lets_a_conversation_begin_while_other_jurors_are_full(present):
    town, *_ = with_a_friend()
    town.gateway.auditor.polls.has_room = lambda *_: False
    if present:
        completed(town, town.ask(tool_request()))
    else:
        town.gateway.auditor.trusted = frozenset([bytes(32)])
        assert failed(town, town.ask(tool_request())).code == "overloaded"


def test_it_alone_reads_the_prompt_while_the_call_is_written():
    town, friend, _ = with_a_friend(profile="mid")
    heard, early = overhear(town), []
    for host_id, host in town.hosts.items():
        engine = host.juror._engine(STANDIN.name)
        engine.read_ahead = lambda *_, juror=host_id: early.append((juror, len(heard)))
    completed(town, town.ask(replace(tool_request(), must_call=True)))
    assert early == [(friend, 0)]


@pytest.mark.parametrize(("model", "result"), [(STANDIN, Result.PASSED), (STANDIN_SMALL, Result.FAILED)])
def test_a_slow_trusted_juror_is_waited_for_while_it_is_at_work(model, result):
    town, friend, host = with_a_friend()
    rule(town, town.honest[1:], Grade.PASS)
    slow_down(town, 40, hosts=1)
    heard, results = overhear(town), town.confirm(town.signed_answer(host, question(1), model))
    town.world.run(39)
    assert [juror for juror, _ in heard] == [friend] and town.gateway.auditor.usable(town.node(host))
    assert town.world.run_until(lambda: results, 5) and results == [result]


def test_a_busy_trusted_juror_makes_no_call_miss_its_deadline():
    town, friend, _ = with_a_friend()
    slow_down(town, 100, hosts=1)
    heard, call = overhear(town), town.ask(tool_request(), Options(deadline=60))
    town.world.run(40)
    assert [juror for juror, _ in heard] == [friend]
    assert completed(town, call).audit is AuditState.PASSED


def test_a_trusted_juror_that_hangs_at_its_work_is_passed_over():
    town, friend, host = with_a_friend()
    slow_down(town, 100, hosts=1)
    results = town.confirm(town.signed_answer(host, question(1)))
    town.world.run(2)
    town.hosts[friend].juror.on_message = lambda *_: nothing
    assert town.world.run_until(lambda: results, 8) and results == [Result.PASSED]


def test_conversations_that_need_no_poll_leave_no_marks_behind():
    town, _, _ = with_a_friend(hosts=6)
    for seed in range(5):
        completed(town, town.ask(tool_request(f"Look at {seed}.", seed)))
    assert not any(room.taken for room in town.gateway.auditor.polls._rooms.values())

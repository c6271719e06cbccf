"""One juror whom the user trusts checks each held answer alone, or the answer fails."""

import pytest
from msgspec.structs import replace

from hearthnet.audit.escalation import Result
from hearthnet.audit.messages import FULL, NO_FINDING
from hearthnet.audit.probation import Probation
from hearthnet.audit.scoring import nothing
from hearthnet.gateway.holdback import Holdback
from hearthnet.gateway.outcome import AuditState, Options
from hearthnet.ledger.records import Standing
from hearthnet.ledger.refusals import closure
from hearthnet.ledger.roster import serving
from hearthnet.models.engine import Grade
from hearthnet.models.standin import STANDIN, STANDIN_SMALL
from hearthnet.node.config import GatewayConfig
from tests.audit.support import Town, question
from tests.audit.test_agents import overhear, slow_down
from tests.audit.test_readers import rule, settle
from tests.gateway.rig import completed, failed, request, tool_request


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


def relisted(**changes):
    def relist(town, friend):
        roster = town.gateway.ledger.roster
        roster.nodes[friend] = roster.numbered[town.node(friend).number] = replace(
            town.node(friend), **changes
        )

    return relist


def crash(town, friend):
    town.machines[friend].crash()


def switch_off(town, friend):
    crash(town, friend)
    assert town.load(60, lambda: not serving(town.gateway.ledger.roster.nodes[friend]), rate=1)
    town.finish(*town.readings)


def misspell(town, friend):
    town.gateway.auditor.trusted = frozenset([bytes(32)])


def show_the_address(town, friend):
    sides, carrier = town.gateway.sides, town.node(friend).operator
    sides.may_read = lambda operator, real=sides.may_read: operator != carrier and real(operator)


def ignore(town, friend):
    town.hosts[friend].juror.on_message = lambda *_: nothing


def replying(reply):
    return lambda town, friend: setattr(
        town.hosts[friend].juror, "on_message", lambda _, send: send(reply) or nothing
    )


# What the roster shows, with the words that name it.
KNOWN = {
    "is off": switch_off,
    "no listed host": misspell,
    "banned": relisted(standing=Standing.SUSPENDED),
    "uninvited": relisted(member=False),
    "can't judge standin": relisted(abstains=(STANDIN.name,)),
    "address": show_the_address,
}
# What only asking it shows.
UNKNOWN = {
    "crashed": crash,
    "silent": ignore,
    "declining": replying(NO_FINDING),
    "full": replying(FULL),
    "slow": lambda town, friend: slow_down(town, 1000, hosts=1),
}


@pytest.mark.parametrize("how", [*KNOWN, *UNKNOWN])
def test_no_usual_juror_stands_in_for_a_trusted_one(how):
    town, friend, _ = with_a_friend()
    (KNOWN | UNKNOWN)[how](town, friend)
    heard, call = overhear(town), town.ask(tool_request(), Options(deadline=200))
    failure = failed(town, call)
    town.world.run(700)
    assert failure.code == "answer_unchecked" and "trusted_jurors" in failure.message and not call.text
    assert {juror for juror, _ in heard} <= {friend}


@pytest.mark.parametrize("cause", KNOWN)
def test_a_call_that_cannot_be_checked_fails_at_once_with_its_cause_and_has_no_reader(cause):
    town, friend, _ = with_a_friend()
    KNOWN[cause](town, friend)
    assert cause in failed(town, call := town.ask(tool_request())).message
    assert call.ended - call.asked < 0.1 and not call.query._search.exposure.readers


@pytest.mark.parametrize("how", UNKNOWN)
def test_its_silence_brings_no_second_writer_and_is_nothing_against_the_first(how):
    town, friend, _ = with_a_friend()
    UNKNOWN[how](town, friend)
    failed(town, town.ask(tool_request(), Options(deadline=60)))
    auditor, (writer,) = town.gateway.auditor, (id for id, host in town.hosts.items() if host.queries)
    assert auditor.usable(town.node(writer)) and not auditor.probations.of(writer)


def test_an_answer_that_comes_to_be_held_fails_with_the_cause(monkeypatch):
    town, friend, _ = with_a_friend()
    switch_off(town, friend)
    monkeypatch.setattr(Holdback, "_plain_until", lambda it, _, start: setattr(it, "holding", True) or start)
    failure = failed(town, reading := town.ask(request()))
    assert failure.code == "answer_unchecked" and "is off" in failure.message and not reading.text


def test_plain_answers_go_on_without_it_though_their_hosts_must_pass_jurors():
    town, friend, _ = with_a_friend()
    switch_off(town, friend)
    for host in town.honest:
        town.gateway.auditor.probations.impose(host, Probation.UNCHECKED)
    assert completed(town, town.ask(request())).audit is AuditState.PASSED


def test_calls_are_checked_again_once_it_is_back():
    town, friend, _ = with_a_friend()
    switch_off(town, friend)
    town.restart(friend)
    assert town.load(60, lambda: serving(town.gateway.ledger.roster.nodes[friend]), rate=1)
    completed(town, town.ask(tool_request()))


def test_no_host_of_its_operator_writes_a_plain_answer_even_if_no_other_can():
    town, friend, sibling = with_a_friend(hosts=6)
    relisted(operator=town.node(friend).operator)(town, sibling)
    town.gateway.auditor.usable = lambda host: host.id in (friend, sibling)
    failed(town, town.ask(request()))
    assert not town.hosts[friend].queries and not town.hosts[sibling].queries


def test_a_refusal_says_that_the_only_host_left_is_trusted():
    town, _, _ = with_a_friend(hosts=6)
    town.gateway.auditor.trusted = frozenset(town.hosts)
    failure = failed(town, town.ask(request()))
    assert failure.code == "no_verified_host" and "trusted_jurors" in failure.message


def test_after_its_doubt_another_host_writes_the_call():
    town, friend, _ = with_a_friend()
    grades = iter([Grade.DOUBT, Grade.PASS])
    town.hosts[friend].juror._grade = lambda job, done: done(next(grades) if job.held else None) or nothing
    completed(town, town.ask(tool_request()))
    assert town.gateway.counters()["attempts_total"] == 2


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
    assert town.world.run_until(lambda: results, 30) and results == [Result.UNHEARD]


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


def test_a_conversation_begins_though_other_jurors_are_full():
    town, *_ = with_a_friend()
    town.gateway.auditor.polls.has_room = lambda *_: False
    completed(town, town.ask(tool_request()))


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


def test_it_has_until_the_deadline():
    town, _, _ = with_a_friend()
    slow_down(town, 250, hosts=1)
    call = town.ask(tool_request(), Options(deadline=300))
    town.world.run(250)
    assert completed(town, call).audit is AuditState.PASSED


def test_a_second_trusted_juror_is_asked_beside_a_slow_one():
    town, *friends = with_a_friend()
    town.gateway.auditor.trusted = frozenset(friends)
    slow_down(town, 1000, hosts=1)
    for seed in range(6):
        completed(town, town.ask(tool_request(seed=seed), Options(deadline=20)))


def read_in_turn(host, seconds):
    real, free_at = host.engine.score, 0.0

    def score(*job):
        nonlocal free_at
        now = host.runtime.now()
        free_at = max(free_at, now) + seconds
        return host.runtime.call_later(free_at - now, lambda: real(*job)).cancel

    host.engine.score = score


def test_it_alone_reads_bursts_that_it_has_the_time_for():
    town, friend, _ = with_a_friend()
    read_in_turn(town.hosts[friend], 3.0)
    heard = overhear(town)
    for burst in range(5):
        for call in [town.ask(tool_request(f"See {burst}, {n}."), Options(deadline=60)) for n in range(12)]:
            completed(town, call)
    assert {juror for juror, _ in heard} == {friend}


def test_conversations_that_need_no_poll_leave_no_marks_behind():
    town, _, _ = with_a_friend(hosts=6)
    for seed in range(5):
        completed(town, town.ask(tool_request(f"Look at {seed}.", seed)))
    assert not any(room.taken for room in town.gateway.auditor.polls._rooms.values())

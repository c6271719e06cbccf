"""Whole nodes: a conversation keeps its jurors, and checks don't multiply when jurors are slow."""

from unittest.mock import Mock

from msgspec.structs import replace

from hearthnet.audit.escalation import Result
from hearthnet.audit.scoring import nothing
from hearthnet.gateway.outcome import AuditState, Completion, Options
from hearthnet.ledger.thresholds import HELD_LEAD
from hearthnet.models.engine import Grade
from hearthnet.models.placement import Placement
from hearthnet.models.profiles import MID
from hearthnet.models.request import Message, Request, Tool
from hearthnet.models.standin import STANDIN, STANDIN_SMALL
from tests.audit.support import Town, question

TOOLS = (Tool("look", "Looks.", '{"type":"object","properties":{}}'),)
CONVERSATION = Placement(salt=b"one conversation")


def step(number, context=60, new=40):
    turns = (Message("assistant", "I'll look."), Message("tool", "seen" * new)) * number
    return Request(STANDIN.name, (Message("user", "rule" * context), *turns), number, 8, tools=TOOLS)


def overhear(town):
    """Every hearing, with the juror that it reached."""
    heard = []
    for host_id, host in town.hosts.items():

        def hear(hearing, reply, real=host.juror._hear, juror=host_id):
            heard.append((juror, hearing))
            return real(hearing, reply)

        host.juror._hear = hear
    return heard


def test_a_later_step_of_an_agent_costs_about_what_is_new_in_it():
    town = Town(hosts=16, profile="mid", audit_rate=0.0)
    text = lambda tokens: town.world.random.randbytes(2 * tokens).hex()  # noqa: E731
    talk, added = [Message("system", text(6000)), Message("user", "Go.")], []
    for number in range(12):
        town.finish(
            reading := town.ask(Request(STANDIN.name, tuple(talk), number, 40, tools=TOOLS, must_call=True))
        )
        assert reading.endings[0].audit is AuditState.PASSED
        direct = 400 / MID.speed + (reading.endings[0].completion_tokens - 1) / MID.stream_speed
        added.append(reading.ended - reading.asked - direct)
        talk += [Message("assistant", reading.text), Message("tool", text(400))]
    assert max(added[1:]) <= 0.7
    # A hearing reads the last token of its preview again.
    again = town.total("model_audits") / MID.speed
    assert town.total("model_audit_seconds") - again <= 6.1 * town.total("model_prefill_seconds")


def test_kept_jurors_each_get_a_salt_of_their_own_and_a_samples_juror_gets_none():
    town = Town(hosts=16, audit_rate=1.0)
    heard = overhear(town)
    for number in range(9):
        town.confirm(town.signed_answer(town.honest[0], step(number)), CONVERSATION)
        town.world.run(2)
    kept = {(juror, hearing.placement.salt) for juror, hearing in heard if hearing.placement.salt}
    fresh = [juror for juror, hearing in heard if not hearing.placement.salt]
    assert kept == {(juror, CONVERSATION.at(juror).salt) for juror, _ in heard[:HELD_LEAD]}
    assert len(fresh) == 9 and len(set(fresh)) > 3


def test_a_sample_convicts_a_host_whose_whole_circle_colludes():
    town = Town(hosts=24, audit_rate=0.0)
    host, heard = town.honest[0], overhear(town)
    town.confirm(town.signed_answer(host, step(0)), CONVERSATION)
    town.world.run(2)
    for juror, _ in heard:
        town.hosts[juror].juror._grade = lambda job, done: done(Grade.PASS) or nothing
    unseen = town.confirm(town.signed_answer(host, step(1), STANDIN_SMALL), CONVERSATION)
    town.world.run(15)
    assert unseen == [Result.PASSED] and not town.is_out(host)
    town.gateway.auditor.lottery.draws = lambda *_: True
    for number in 2, 3, 4:
        town.confirm(town.signed_answer(host, step(number), STANDIN_SMALL), CONVERSATION)
    assert town.world.run_until(lambda: town.is_out(host), 15)


def test_kept_jurors_are_sent_only_what_is_new_unless_they_have_forgotten_the_rest():
    town = Town(hosts=16, audit_rate=0.0)
    heard, client, sent = overhear(town), town.gateway.client, []
    client.ask = Mock(wraps=client.ask)
    for number in range(3):
        if number == 2:
            town.hosts[heard[0][0]].juror.histories._held.clear()
        client.ask.reset_mock()
        asked = step(number, context=10_000)
        results = town.confirm(town.signed_answer(town.honest[0], asked), CONVERSATION)
        assert town.world.run_until(results.__len__, 30) and results == [Result.PASSED]
        assert [hearing.transcript.terms.request for _, hearing in heard[-HELD_LEAD:]] == [asked] * HELD_LEAD
        sent.append(round(sum(len(call.args[1]) for call in client.ask.call_args_list) / 40_000))
    assert sent == [HELD_LEAD, 0, 1]


def test_a_silent_kept_juror_is_waited_for_once():
    town = Town(hosts=16)
    host, heard = town.honest[0], overhear(town)
    town.confirm(town.signed_answer(host, step(0)), CONVERSATION)
    town.world.run(2)
    town.hosts[heard[0][0]].juror._hear = lambda hearing, reply: nothing
    took = []
    for number in (1, 2, 3):
        began, results = town.world.time, town.confirm(town.signed_answer(host, step(number)), CONVERSATION)
        town.world.run_until(results.__len__, 30)
        assert results == [Result.PASSED]
        took.append(town.world.time - began)
    assert 1 < took[0] < 2.5 and max(took[1:]) < 1


def slow_down(town, seconds, hosts=None):
    for host in list(town.hosts.values())[:hosts]:
        later, real = host.runtime.call_later, host.engine.score
        host.engine.score = lambda *job, later=later, real=real: later(seconds, lambda: real(*job)).cancel


def test_slow_jurors_are_each_asked_once_and_few_more_are_asked():
    town = Town(hosts=20)
    slow_down(town, 14)
    heard = overhear(town)
    results = town.confirm(town.signed_answer(town.honest[0], question(1)))
    town.world.run(40)
    assert results == [Result.PASSED]
    assert len({juror for juror, _ in heard}) == len(heard) <= HELD_LEAD + 8
    assert town.total("audit_scorings") == HELD_LEAD


def test_no_more_jurors_are_asked_while_all_are_about_equally_slow():
    town = Town(hosts=20)
    slow_down(town, 9)
    heard = overhear(town)
    results = town.confirm(town.signed_answer(town.honest[0], question(1)))
    town.world.run(15)
    assert results == [Result.PASSED] and len(heard) == HELD_LEAD


def test_a_juror_that_is_far_slower_than_other_slow_ones_is_not_waited_for():
    town = Town(hosts=20, audit_rate=0.0)
    host, heard = town.honest[0], overhear(town)
    town.confirm(town.signed_answer(host, step(0)), CONVERSATION)
    town.world.run(2)
    slow_down(town, 2)
    town.hosts[heard[0][0]].engine.score = lambda *job: nothing
    results = town.confirm(town.signed_answer(host, step(0, context=61)), CONVERSATION)
    town.world.run(14)
    assert results == [Result.PASSED] and len(heard) == 2 * HELD_LEAD + 2


def test_a_long_tool_call_does_not_wait_out_its_deadline_for_two_jurors_while_others_are_idle():
    town = Town(hosts=20, profile="mid", audit_rate=0.0)
    backlogs = iter((0, 0, 15, 15, 100, 100))
    for host in town.hosts.values():
        later, real = host.runtime.call_later, host.engine.score
        host.engine.score = lambda *job, later=later, real=real: (
            later(next(backlogs, 0), lambda: real(*job)).cancel
        )
    request = replace(step(0, context=int(4 * MID.speed)), max_tokens=40, must_call=True)
    town.finish(reading := town.ask(request, Options(deadline=60)))
    assert isinstance(reading.endings[0], Completion), reading.endings


def test_a_conversation_that_moves_to_another_host_keeps_the_jurors_that_both_have():
    town = Town(hosts=20, audit_rate=0.0)
    heard = overhear(town)
    for number, host in enumerate(town.honest[:4]):
        town.confirm(town.signed_answer(host, step(number)), CONVERSATION)
        town.world.run(2)
    # A host is not its own juror, so the seventh may be needed.
    assert len(heard) == 4 * HELD_LEAD and len({juror for juror, _ in heard}) <= HELD_LEAD + 1


def test_a_host_whose_jurors_are_behind_is_skipped_but_worth_waiting_for():
    town = Town(hosts=5)
    host, auditor = town.node(town.honest[0]), town.gateway.auditor
    slow_down(town, 20)
    town.confirm(town.signed_answer(host.id, question(1)))
    town.world.run(10)
    assert auditor.being_audited(host) and not auditor.usable(host)
    for juror in town.honest[1:]:
        town.machines[juror].crash()
    town.world.run(8)
    assert not auditor.being_audited(host)


def test_a_hearing_that_its_juror_has_lost_is_sent_again():
    town = Town(hosts=5)
    for host in town.hosts.values():
        host.juror._hear = lambda hearing, reply: nothing
    results = town.confirm(town.signed_answer(town.honest[0], question(1)))
    town.world.run(2)
    for host in town.hosts.values():
        del host.juror._hear
    town.world.run(4)
    assert results == [Result.PASSED]

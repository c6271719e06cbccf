"""A conversation with tools keeps one circle, of whom one writes and the others check."""

from collections import Counter
from itertools import count, pairwise

from msgspec.structs import replace

from hearthnet.audit.escalation import Result
from hearthnet.gateway.outcome import Completion, Options
from hearthnet.ledger.jury import may_spare
from hearthnet.ledger.odds import Draw
from hearthnet.ledger.thresholds import HELD_LEAD, colluders_among
from hearthnet.models.profiles import SLOW
from hearthnet.models.request import Message, Request
from hearthnet.models.standin import STANDIN, STANDIN_SMALL
from tests.audit.support import Town, question
from tests.audit.test_agents import CONVERSATION, TOOLS, overhear, step
from tests.audit.test_readers import settle
from tests.gateway.rig import completed, right_answer, tool_request


def agent(town, tokens):
    """Yields each step's seconds and ending. Each adds so many `tokens`."""
    talk = [Message("user", town.world.random.randbytes(2 * tokens).hex())]
    for number in count():
        request = Request(STANDIN.name, tuple(talk), number, 40, tools=TOOLS, must_call=True)
        ending = completed(town, reading := town.ask(request, Options(deadline=300)))
        yield reading.ended - reading.asked, ending
        result = town.world.random.randbytes(2 * tokens).hex()
        talk += [Message("assistant", reading.text), Message("tool", result)]


def circle(gateway, salt):
    return [each.id for each in gateway.auditor.circle(STANDIN.name, salt, gateway.client.exposure())]


def sample_wait(heard, number):
    """How much longer an agent's step may take because it was sampled."""
    return 2 * any(each.transcript.terms.request.seed == number and not each.held for _, each in heard)


def test_an_agent_of_fifty_steps_outlives_an_epoch_and_its_host():
    town = Town(hosts=20, jury_size=7, profile="mid-ram", epoch_seconds=30, audit_rate=0.025)
    steps, heard, epoch = agent(town, 1200), overhear(town), town.gateway.ledger.roster.epoch.number
    seconds, endings = zip(*(next(steps) for _ in range(50)), strict=True)
    assert endings[-1].prompt_tokens > 60_000 and town.gateway.ledger.roster.epoch.number > epoch + 1
    # Past 48,000 tokens, each step restores a little more from main memory.
    usual = [took for number, took in enumerate(seconds) if not sample_wait(heard, number)]
    assert len(usual) > 44 and all(later < 1.1 * earlier for earlier, later in pairwise(usual))
    assert all(took < 2 + sample_wait(heard, number) for number, took in enumerate(seconds))
    members = {juror for juror, hearing in heard if hearing.held}
    assert len(members) == HELD_LEAD
    town.machines[endings[-1].hosts[0]].crash()
    _, moved = next(steps)
    assert moved.hosts[0] in members and moved.cached_tokens > 60_000
    assert all(next(steps)[0] < 1.5 * usual[-1] + sample_wait(heard, number) for number in range(51, 59))


def test_a_host_that_leaves_from_outside_a_circle_changes_none_of_its_members():
    town, salts = Town(hosts=19, jury_size=7, audit_rate=0.0), [b"%d" % salt for salt in range(50)]
    gone = max(town.honest, key=lambda host: town.node(host).speed)
    circles = {salt: members for salt in salts if gone not in (members := circle(town.gateway, salt))}
    town.hosts[gone].presence.leave()
    town.load(15, rate=1)
    assert may_spare(town.gateway.ledger.roster, STANDIN.name) == 1
    assert circles and all(circle(town.gateway, salt) == members for salt, members in circles.items())


def test_colluders_are_in_at_most_81_percent_of_running_circles_as_members_leave():
    town, salts = Town(hosts=20, jury_size=7, audit_rate=0.0), [b"%d" % salt for salt in range(50)]
    for gone in sorted(town.honest, key=lambda host: town.node(host).speed)[-2:]:
        (size,) = {len(circle(town.gateway, salt)) for salt in salts}
        town.hosts[gone].presence.leave()
        town.load(15, rate=1)
        spared = max(
            town.gateway.auditor._plan(STANDIN.name, salt, town.gateway.client.exposure()).spared
            for salt in salts
        )
        first = town.gateway.ledger.roster.present - spared
        assert Draw(first, colluders_among(20), size).at_least(1) <= 0.81
    assert town.gateway.ledger.roster.present == 18


def test_a_held_answer_waits_for_only_a_part_of_a_sample_that_came_first():
    town = Town(hosts=8, profile="mid", audit_rate=0.0)
    sampled, held = (town.signed_answer(town.honest[0], step(n, context=25_000)) for n in range(2))
    for host in town.hosts.values():
        host.engine.score(sampled.terms.request, sampled.answer, lambda grade: None, lane=b"a sample's")
    began = town.world.time
    assert settle(town, held, placement=CONVERSATION) is Result.PASSED
    assert town.world.time - began < 16.5


def test_a_conversation_with_tools_has_seven_readers_whoever_of_them_writes():
    town = Town(hosts=30, jury_size=7, profile="mid", audit_rate=0.0)
    steps, heard, writers = agent(town, 1000), overhear(town), set()
    town.gateway.auditor.usable = lambda host: host.id not in writers
    for number in range(HELD_LEAD + 1):
        seconds, ending = next(steps)
        writers.update(ending.hosts)
        assert ending.cached_tokens >= 1000 * number and seconds < 2.5
    assert len(writers) == HELD_LEAD + 1 and writers == set(dict(heard))


def test_the_circle_checks_both_parts_of_a_call_whose_writer_dies_in_the_middle():
    town = Town(hosts=40, jury_size=7, profile="mid", audit_rate=0.0)
    heard, first = overhear(town), tool_request(town.world.random.randbytes(20_000).hex())
    (writer,) = completed(town, reading := town.ask(first)).hosts
    members, read = set(dict(heard)), town.total("model_audit_seconds")
    talk = (*first.messages, Message("assistant", reading.text), Message("tool", "Done."))
    reading = town.ask(replace(first, messages=talk))
    assert town.world.run_until(lambda: reading.query.under_way, 10)
    town.machines[writer].crash()
    dead, heir = completed(town, reading).hosts
    assert dead == writer and heir in members
    # One takes the writer's place, and two more outweigh its silence until the ledger withdraws it.
    assert len(set(dict(heard)) - members) <= 3
    assert town.total("model_audit_seconds") < 1.6 * read


def test_a_juror_that_learns_of_an_epoch_after_the_gateway_is_sent_nothing_again():
    town = Town(hosts=14, epoch_seconds=30, audit_rate=0.0)
    ledger, epoch = town.gateway.ledger, town.gateway.ledger.roster.epoch.number
    while ledger.roster.epoch.number == epoch:
        ledger.use()
        ledger.hurry()
        town.world.run(0.05)
    assert sum(host.ledger.roster.epoch.number == epoch for host in town.hosts.values()) > 8
    assert settle(town, town.signed_answer(town.honest[0], step(0))) is Result.PASSED
    assert town.gateway.auditor.counters["audit_hearings"] == HELD_LEAD


def test_a_mute_member_is_replaced_while_the_others_still_read():
    town = Town(hosts=20, profile="mid", audit_rate=0.0)
    writer, mute, *_ = circle(town.gateway, CONVERSATION.salt)
    town.hosts[mute].juror.on_message = lambda *_: lambda: None
    answer, began = town.signed_answer(writer, step(0, context=25_000)), town.world.time
    assert settle(town, answer, placement=CONVERSATION) is Result.PASSED
    assert 10 < town.world.time - began < 13


def test_a_circle_follows_from_the_gateways_secret_and_the_conversation():
    town = Town(hosts=20, gateways=2, profile="mid")
    one, other = town.gateways.values()
    assert circle(one, b"a") == circle(one, b"a") not in (circle(one, b"b"), circle(other, b"a"))
    seats = Counter(member for salt in range(2000) for member in circle(one, salt.to_bytes(2)))
    assert seats.keys() == town.hosts.keys() and 620 < min(seats.values()) < max(seats.values()) < 780


def test_by_day_some_of_a_pool_are_spared_for_being_slow_and_no_host_gains_more_than_their_places():
    town = Town(hosts=30, jury_size=7)
    assert may_spare(town.gateway.ledger.roster, STANDIN.name) == 4
    seats = Counter(member for salt in range(2000) for member in circle(town.gateway, salt.to_bytes(2)))
    for host, times in seats.items():
        share = 5 / 9 if town.node(host).speed == SLOW.speed else 1
        assert 0.8 < times / (2000 * share * 7 / 26) < 1.2


def test_a_banned_member_is_replaced_at_once():
    town = Town(hosts=20, jury_size=7, audit_rate=0.0)
    steps, heard = agent(town, 50), overhear(town)
    next(steps)
    first, banned = set(dict(heard)), heard[0][0]
    settle(town, town.signed_answer(banned, question(1), STANDIN_SMALL))
    town.load(25, rate=1)
    heard.clear()
    assert town.is_out(banned) and next(steps)[0] < 1.5
    assert len(heard) == HELD_LEAD and first - set(dict(heard)) == {banned}


def test_a_member_that_is_never_quite_late_holds_up_only_a_few_steps():
    town = Town(hosts=20, profile="mid", audit_rate=0.0)
    heard, took = overhear(town), []
    for number in range(12):
        began = town.world.time
        answer = town.signed_answer(town.honest[0], step(number, context=5000))
        assert settle(town, answer, placement=CONVERSATION) is Result.PASSED
        took.append(town.world.time - began)
        if not number:
            host = town.hosts[heard[0][0]]
            later, real = host.runtime.call_later, host.engine.score
            host.engine.score = lambda *job, later=later, real=real: later(4, lambda: real(*job)).cancel
    assert took[1] > 4 and max(took[5:]) < 1


def test_colluders_who_forge_boast_and_vouch_pass_no_call_of_any_conversation():
    town = Town(*["boast+vouch"] * 4, hosts=27, jury_size=11, gateways=4, audit_rate=0.0)
    calls = []
    for number in range(80):
        request = tool_request(f"Task {number}", number)
        calls.append(town.ask(request, gateway=list(town.gateways.values())[number % 4]))
        town.world.run(0.1)
    town.finish(*calls)
    assert all(isinstance(each.endings[0], Completion) for each in calls)
    assert all(each.text == right_answer(each.request) for each in calls)
    town.world.run(5)
    assert any(map(town.is_out, town.cheats)) and town.honest_unharmed()

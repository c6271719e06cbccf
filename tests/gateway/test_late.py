"""A host that is late stays in the race with the next ones, and only the winner's tokens count."""

from dataclasses import replace
from itertools import takewhile
from unittest.mock import patch

import pytest
from msgspec import structs

from hearthnet.gateway.outcome import State
from hearthnet.gateway.query import LINGER_SECONDS
from hearthnet.gateway.search import Search
from hearthnet.ledger.roster import serving
from hearthnet.models.profiles import MID
from hearthnet.models.request import Message
from hearthnet.models.standin import STANDIN, StandinEngine
from hearthnet.overlay.client.timing import LONGEST_PAUSE_SECONDS
from hearthnet.routing.core import RUNNERS
from tests.gateway.rig import cheat, completed, request, route_to, tool_request, town, under_way
from tests.gateway.test_short_of_cpu import hold_up

DOCUMENT = "word " * 4000
READING_SECONDS = 2.0


def hold_back(host, seconds):
    backend, later = host.engine.backend, host.runtime.call_later
    until = host.runtime.now() + seconds

    def delayed(order):
        return lambda *arguments: later(max(0, until - host.runtime.now()), lambda: order(*arguments))

    backend.read, backend.cut = delayed(backend.read), delayed(backend.cut)


def race(lateness, hosts=8):
    """A query whose first host accepts it, and begins to read only so many seconds later."""
    network = town(hosts=hosts)
    slow = next(host for host in network.hosts.values() if may_read(network, host))
    hold_back(slow, lateness)
    route_to(network, slow.key.id)
    reading = network.ask(request(DOCUMENT))
    assert network.world.run_until(lambda: "late" in {step.cause for step in reading.query.trace.steps}, 5)
    return network, slow, reading


def streams(network, reading):
    """Jurors' probes of the late host are not counted."""
    running = (stream for host in network.hosts.values() for stream in host._streams.running)
    return sum(
        structs.replace(stream._order.terms.request, day=None) == reading.request for stream in running
    )


def may_read(network, host):
    node = network.gateway.ledger.roster.nodes[host.key.id]
    return serving(node) and network.gateway.client.exposure().may_read(node)


@pytest.mark.parametrize(("lateness", "wins"), [(1.5, True), (4.0, False), (60.0, False)])
def test_the_first_token_decides_and_the_loser_is_told_to_stop(lateness, wins):
    network, slow, reading = race(lateness)
    assert network.world.run_until(lambda: reading.pieces, LINGER_SECONDS)
    network.world.run(0.3)
    assert streams(network, reading) == 1
    assert (completed(network, reading).hosts == (slow.key.id,)) == wins
    assert reading.pieces[0][0] - reading.asked < (lateness + READING_SECONDS + 0.3 if wins else 5.5)


def test_a_late_host_wins_back_a_query_that_is_waiting_for_another():
    network, slow, reading = race(1.5)
    network.world.run(0.01)
    network.gateway.auditor.usable = lambda host: False
    for attempt in list(reading.query._race.awaited):
        reading.query._stop(attempt)
    reading.query._requeue("test")
    assert completed(network, reading).hosts == (slow.key.id,)
    states = [step.state for step in reading.query.trace.steps]
    assert states[states.index(State.STREAMING) - 1] is State.QUEUED


def test_a_late_host_that_is_dropped_meanwhile_does_not_win_the_query_back():
    network, slow, reading = race(1.5)
    reading.query.distrust({slow.key.id})
    assert slow.key.id not in completed(network, reading).hosts
    assert slow.key.id not in {
        step.host for step in reading.query.trace.steps if step.state is State.STREAMING
    }


def test_while_every_host_is_late_a_querys_retries_back_off():
    network = town(hosts=20)
    for host in network.hosts.values():
        hold_back(host, 12)
    completed(network, reading := network.ask(request(max_tokens=5)))
    assert reading.query.trace.steps[-1].seconds < 12.5
    assert sum(host.queries for host in network.hosts.values()) < len(network.hosts)


def test_a_cancel_stops_the_late_host_too():
    network, _, reading = race(60.0)
    network.world.run(0.3)
    assert streams(network, reading) == 1 + RUNNERS
    reading.query.cancel()
    network.world.run(0.3)
    assert not streams(network, reading) and not reading.pieces


def among_stallers():
    """A query whose first three hosts accept it and give nothing."""
    network = town(hosts=13, relays=30, builds=[cheat("picky")] * 6)
    stallers = [host.key.id for host in list(network.hosts.values())[:6] if may_read(network, host)]
    honest = next(host.key.id for host in list(network.hosts.values())[6:] if may_read(network, host))
    route_to(network, *stallers[:3], honest)
    return network, network.ask(request(DOCUMENT))


def test_two_further_stallers_cost_a_query_no_time():
    network, reading = among_stallers()
    assert network.world.run_until(lambda: reading.pieces, 2 * READING_SECONDS + 1.5)
    network.world.run(0.3)
    assert streams(network, reading) == 1
    assert len(completed(network, reading).hosts) == 1


def test_rivals_are_paid_for_like_any_other_upload():
    network, reading = among_stallers()
    assert network.world.run_until(lambda: reading.query.state is State.ASKING, 1)
    allowance = iter([True])
    network.gateway.client.budget.spend = lambda: next(allowance, False)
    assert network.world.run_until(lambda: "late" in {step.cause for step in reading.query.trace.steps}, 5)
    network.world.run(1)
    assert network.gateway.counters()["attempts_total"] == 2


def test_a_host_that_is_late_because_paths_are_slow_gets_no_rivals():
    network, reading = among_stallers()
    for _ in range(10):
        network.gateway.client.timing.note_reply(2.0)
    assert network.world.run_until(lambda: "late" in {step.cause for step in reading.query.trace.steps}, 9)
    network.world.run(1)
    assert network.gateway.counters()["attempts_total"] == 2


def test_a_host_that_declines_and_then_stalls_gets_the_query_back_only_once():
    network = town(hosts=13, relays=30, builds=[cheat("brag+loud+picky+haggle")] * 6)
    haggler = next(host.key.id for host in list(network.hosts.values())[:6] if may_read(network, host))
    route_to(network, haggler, haggler)
    reading = network.ask(request(DOCUMENT))
    assert haggler not in completed(network, reading).hosts
    steps = reading.query.trace.steps
    # Its return may have a rival, and the query then isn't queued when the haggler is late.
    endings = [step.cause for step in steps if step.cause in ("busy", "late")]
    assert endings[:2] == ["busy", "late"]
    assert sum(step.host == haggler and step.cause != "late" for step in steps) == 2


def hedged_after(reading):
    return next((step.seconds for step in reading.query.trace.steps if step.cause == "rival"), None)


@pytest.mark.parametrize("kind", ["picky", "picky+haggle", "picky+feign"])
def test_a_staller_gains_no_time_by_naming_a_reading(kind):
    network = town(hosts=13, relays=30, builds=[cheat(f"brag+{kind}")] * 2)
    staller = next(host.key.id for host in list(network.hosts.values())[:2] if may_read(network, host))
    route_to(network, staller, *[staller] * ("+" in kind))
    reading = network.ask(request())
    assert staller not in completed(network, reading).hosts
    assert hedged_after(reading) < 0.7


@pytest.mark.parametrize("turn", [0.45, 0.9])
def test_a_gateways_own_lag_brings_no_rivals(turn):
    """What it has written leaves only when its loop next turns."""
    network = town(hosts=13, relays=30)
    world, gateway = network.world, network.gateway.runtime
    world.run(5)
    usual = world.delay
    world.delay = lambda sender, receiver: usual(sender, receiver) + turn * (sender is gateway)
    reading = network.ask(request(max_tokens=4))
    assert world.run_until(lambda: reading.query.state is State.ASKING, 1)
    world.delay = usual
    hold_up(network, turn)
    completed(network, reading)
    assert network.gateway.counters()["attempts_total"] == 1


def test_a_host_gets_the_time_to_read_the_long_answer_that_it_continues():
    network = town()
    reading, first = under_way(network, request(max_tokens=1300))
    network.world.run(29)
    for name, host in network.hosts.items():
        if host is not first:  # It needs a minute for the text so far.
            host.engine = StandinEngine(network.machines[name], STANDIN, replace(MID, speed=22))
    network.machines[first.key.id].crash()
    assert len(completed(network, reading).hosts) == 2
    assert network.gateway.counters()["attempts_late_total"] == 0


@pytest.mark.parametrize("forgets", [False, True])
def test_a_host_that_is_only_overtaken_is_not_blamed_and_is_sent_nothing_more(forgets):
    network = town(hosts=13, relays=30)
    first = network.ask(request("word " * 200, max_tokens=4))
    (home,) = (network.hosts[host] for host in completed(network, first).hosts)
    histories, whole = home._streams.histories, []
    restore = histories.restore

    def forget(terms, salt, omitted, copy):
        whole.append(not omitted)
        return None if omitted and forgets else restore(terms, salt, omitted, copy)

    histories.restore = forget
    messages = (*first.request.messages, Message("assistant", first.text), Message("user", "So?"))
    reading = network.ask(structs.replace(first.request, messages=messages))
    assert network.world.run_until(lambda: reading.query.state is State.ASKING, 1)
    (attempt,), replies = reading.query._race, []
    attempt.on_reply = replies.append
    assert network.world.run_until(lambda: reading.endings, 2) and attempt.open
    del attempt.on_reply
    for reply in takewhile(lambda _: attempt.open, replies):
        attempt.on_reply(reply)
    assert home.key.id not in completed(network, reading).hosts
    assert whole == [False] and not attempt.open
    assert network.gateway.client.health.available(home.key.id)
    assert not network.gateway.counters()["audit_complaints"]


def test_no_rival_is_asked_once_the_roster_cannot_be_relied_on():
    network, reading = among_stallers()
    assert network.world.run_until(lambda: reading.query.state is State.ASKING, 1)
    network.gateway.ledger.leased = lambda: False
    network.finish(reading)
    assert network.gateway.counters()["attempts_total"] == 1


def test_a_host_that_drips_one_token_is_left_and_its_answer_continued():
    network = town(hosts=13, relays=30, builds=[cheat("brag+picky+drip")] * 2)
    staller = next(host.key.id for host in list(network.hosts.values())[:2] if may_read(network, host))
    honest = next(host.key.id for host in list(network.hosts.values())[2:] if may_read(network, host))
    route_to(network, staller, honest)
    reading = network.ask(request(max_tokens=20))
    hosts = completed(network, reading).hosts
    assert hosts[0] == staller != hosts[-1]
    assert reading.pieces[1][0] - reading.pieces[0][0] < LONGEST_PAUSE_SECONDS + 1
    assert not network.gateway.client.health.available(staller)


@pytest.mark.parametrize("kind", ["picky", "picky+haggle", "picky+feign"])
def test_a_tool_call_gets_past_a_staller(kind):
    network = town(hosts=13, relays=30, builds=[cheat(f"brag+{kind}")] * 6)
    readings = [network.ask(tool_request(f"Look {seed}.", seed)) for seed in range(6)]
    assert network.world.run_until(lambda: all(each.endings for each in readings), 3)
    assert any(step.cause == "late" for each in readings for step in each.query.trace.steps)
    for each in readings:
        completed(network, each)


@pytest.mark.parametrize("dies", [False, True])
def test_backing_off_adds_nothing_to_a_pause_within_the_answer(dies):
    def pause(timeouts):
        network = town(hosts=13, relays=30, builds=[cheat("brag+picky+drip")] * 2)
        hosts = [host.key.id for host in network.hosts.values() if may_read(network, host)]
        route_to(network, hosts[0], hosts[-1])
        with patch.object(Search, "timeouts", timeouts):
            reading = network.ask(request(max_tokens=20))
            assert network.world.run_until(lambda: reading.pieces, 2)
        if dies:
            network.machines[hosts[0]].pause()
        assert completed(network, reading).hosts == (hosts[0], hosts[-1])
        return reading.pieces[1][0] - reading.pieces[0][0]

    assert pause(3) < pause(0) + 0.5

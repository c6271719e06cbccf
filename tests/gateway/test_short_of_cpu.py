"""A gateway whose process is held up keeps its deadlines, and blames neither its link nor its peers."""

from collections import Counter
from itertools import pairwise

import pytest

from hearthnet.gateway.outcome import Completion, Options
from hearthnet.gateway.pacer import STRETCH_SECONDS, Pacer
from hearthnet.gateway.query import Query
from hearthnet.lab.world import Machine, World
from hearthnet.overlay.client import attempt
from hearthnet.overlay.client.exchange import Exchange
from hearthnet.overlay.wire.history import SentHistories
from hearthnet.relay.crowding import Crowds
from hearthnet.routing.conversations import Conversations
from tests.gateway.rig import completed, failed, request, tool_request, town, under_way

REPAIR_SECONDS = 0.005


@pytest.fixture
def spent(monkeypatch):
    """For each machine, the seconds that its work has taken. They are added to its clock."""
    seconds, now = Counter(), Machine.now
    monkeypatch.setattr(Machine, "now", lambda machine: now(machine) + seconds[machine])
    return seconds


def streams(network, number):
    readings = [network.ask(request(seed=seed, max_tokens=400)) for seed in range(number)]
    assert network.world.run_until(lambda: all(reading.pieces for reading in readings), 5)
    return readings


def hold_up(network, *turns, between=None):
    """The gateway stands still for each of these seconds, and runs for `between` after each."""
    for seconds in turns:
        network.gateway.runtime.pause()
        network.world.run(seconds)
        network.gateway.runtime.resume()
        if between:
            network.world.run(between)


def test_promise_1_a_lost_link_under_many_streams_is_repaired_a_stretch_at_a_time(spent, monkeypatch):
    network = town()
    readings, machine, path_failed = streams(network, 60), network.gateway.runtime, Exchange.path_failed

    def costly(*arguments):
        spent[machine] += REPAIR_SECONDS
        path_failed(*arguments)

    monkeypatch.setattr(Exchange, "path_failed", costly)
    for _, link in network.gateway.client.entries.usable():
        link.close()
    after_each_event = []
    network.world.run_until(lambda: after_each_event.append(spent[machine]), 1)
    assert spent[machine] > 10 * STRETCH_SECONDS
    assert max(b - a for a, b in pairwise(after_each_event)) < STRETCH_SECONDS + 2 * REPAIR_SECONDS
    network.finish(*readings)
    assert all(isinstance(reading.endings[0], Completion) for reading in readings)


def test_promise_1_answers_that_pass_together_are_checked_against_their_schemas_a_turn_apart(spent):
    network = town()
    machine, seconds = network.gateway.runtime, 0.1

    def slow_pattern(text, finish):
        spent[machine] += seconds

    readings = [network.ask(tool_request(seed=seed), Options(misfit=slow_pattern)) for seed in range(12)]
    assert network.world.run_until(lambda: spent[machine], 10)
    after_each_turn = [spent[machine]]
    hold_up(network, 0.5)
    network.world.run_until(lambda: after_each_turn.append(spent[machine]), 20)
    assert max(b - a for a, b in pairwise(after_each_turn)) < 1.5 * seconds
    assert all(isinstance(reading.endings[0], Completion) for reading in readings)


def test_promise_1_a_deadline_goes_before_the_work_that_has_piled_up(spent):
    network = town()
    machine, ran = network.gateway.runtime, []
    reading, _ = under_way(network, options=Options(deadline=4))

    def work():
        spent[machine] += REPAIR_SECONDS
        ran.append(bool(reading.endings))

    for _ in range(100):
        network.gateway.client.runtime.call_later(1, work)
    hold_up(network, 3)
    assert failed(network, reading).status == 504
    assert ran == [True] * 100


def test_promise_1_an_answer_whose_last_check_outlasts_its_deadline_is_not_completed(spent):
    network = town()
    ledger, heard_within = network.gateway.ledger, network.gateway.ledger.heard_within

    def catching_up(seconds):
        spent[network.gateway.runtime] += 5
        return heard_within(seconds)

    ledger.heard_within = catching_up
    assert failed(network, network.ask(request(max_tokens=5), Options(deadline=5))).status == 504


def test_promise_1_a_starved_gateway_ends_its_queries_early_enough_for_its_clients():
    """Each turn of its loop takes 0.7 s, and an ending needs three more to reach its client."""
    network, turn = town(), 0.7
    readings = [
        network.ask(request(seed=n, max_tokens=4000), Options(deadline=15 + n / 4)) for n in range(20)
    ]
    network.world.run(2)
    hold_up(network, *[turn] * 40)
    for n, reading in enumerate(readings):
        assert reading.endings[0].status == 504
        assert 15 + n / 4 - 8 * turn < reading.ended - reading.asked <= 15 + n / 4 - 3 * turn


def test_promise_1_the_nearest_deadline_shares_its_turn_with_few_other_endings():
    network, turn = town(), 1.0
    readings = [
        network.ask(request(seed=n, max_tokens=4000), Options(deadline=8 + n / 10)) for n in range(60)
    ]
    network.world.run(3)
    hold_up(network, *[turn] * 10, between=0.001)
    assert 0 < sum(each.ended == readings[0].ended for each in readings) <= 16
    assert all(each.ended - each.asked <= 8 + n / 10 - 2.5 * turn for n, each in enumerate(readings))


def test_a_starved_gateway_with_uneven_turns_goes_by_the_long_ones():
    network = town()
    reading, _ = under_way(network, request(max_tokens=4000), Options(deadline=15))
    hold_up(network, *[0.9, 0.2] * 15)
    assert reading.endings[0].status == 504 and reading.ended - reading.asked <= 15 - 3 * 0.9


def test_promise_1_one_slow_turn_is_enough_to_end_a_query_early(spent, monkeypatch):
    """Its frames take 1.2 s. A second such turn, and two for the ending, would pass the deadline."""
    network = town()
    streams(network, 39)
    machine, on_tokens = network.gateway.runtime, Query.on_tokens
    reading, _ = under_way(network, request(max_tokens=4000), Options(deadline=6))

    def costly(*arguments):
        spent[machine] += 0.03
        on_tokens(*arguments)

    machine.pause()
    network.world.run(0.4)
    monkeypatch.setattr(Query, "on_tokens", costly)
    machine.resume()
    assert network.world.run_until(lambda: spent[machine] > 1.1, 0.01)
    monkeypatch.setattr(Query, "on_tokens", on_tokens)
    network.world.run(0.15)
    assert [ending.status for ending in reading.endings] == [504]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Its last frame goes through all of it again")
def test_promise_1_ending_a_very_long_answer_holds_up_no_deadline(spent, monkeypatch):
    """Each of these takes about a microsecond for each token, on a sixth of a core."""
    network = town(profile="instant")

    def charge(owner, name, count):
        plain = getattr(owner, name)

        def costly(*arguments):
            spent[network.gateway.runtime] += count(*arguments) / 1e6
            return plain(*arguments)

        monkeypatch.setattr(owner, name, costly)

    charge(attempt, "ending_is_valid", lambda model, asked, answer: len(answer.tokens))
    charge(SentHistories, "note", lambda histories, terms, salt, tokens: len(tokens))
    charge(Conversations, "remember", lambda conversations, prompt, text, *_: len(text.split()))
    reading, after_each_event = network.ask(request(max_tokens=130_000), Options(deadline=600)), []
    network.world.run_until(lambda: after_each_event.append(spent.total()) or reading.endings, 600)
    completed(network, reading)
    assert max(b - a for a, b in pairwise(after_each_event)) <= 0.25


def test_one_pause_ends_no_query_early():
    network = town()
    reading, _ = under_way(network, request(max_tokens=360), Options(deadline=11))
    hold_up(network, 5)
    completed(network, reading)


@pytest.mark.parametrize("pauses", [2, 3])
def test_pauses_with_quick_turns_between_them_end_no_query_early(pauses):
    network = town()
    reading, _ = under_way(network, request(max_tokens=300), Options(deadline=11))
    hold_up(network, *[1.5] * pauses, between=0.3)
    completed(network, reading)


def test_frames_that_came_during_a_pause_are_not_asked_for_again(monkeypatch):
    network = town()
    readings, machine, rounds = streams(network, 10), network.gateway.runtime, []
    monkeypatch.setattr(Exchange, "_next_round", lambda exchange: rounds.append(exchange))
    network.world.run(1)
    machine.pause()
    network.world.run(2)
    # A real loop may fire all of its timers before it reads.
    machine.held.sort(key=lambda event: "Timer" not in repr(event.callback))
    assert "Timer" in repr(machine.held[0].callback) and "Timer" not in repr(machine.held[-1].callback)
    machine.resume()
    network.finish(*readings)
    assert not rounds


def test_a_heavy_user_is_not_refused_because_turns_of_the_loop_are_long():
    network = town(profile="instant")
    readings = []
    for turn in range(40):
        hold_up(network, 0.4)
        for seed in range(8 * turn, 8 * turn + 8):
            readings.append(network.ask(request(f"{seed:08} " * 1200, seed, max_tokens=1)))
    network.finish(*readings)
    assert all(isinstance(reading.endings[0], Completion) for reading in readings)
    assert max(reading.ended - reading.asked for reading in readings[-40:]) < 3


def slow_admissions(network, spent):
    """A `Query.admit` that holds the gateway up for a tenth of a second."""
    machine, admit = network.gateway.runtime, Query.admit

    def costly(*arguments):
        admit(*arguments)
        machine.pause()
        network.world.at(network.world.time + 0.1, machine.resume)
        spent[machine] += 1.1 * STRETCH_SECONDS

    return costly


def ended_early(network, readings, deadline):
    """How many were given up in time, for want of it. Any other failure fails even an expected failure."""
    network.finish(*readings)
    lost = [each for each in readings if not isinstance(each.endings[0], Completion)]
    for each in lost:
        if (
            each.endings[0].code not in ("overloaded", "deadline_exceeded")
            or each.ended - each.asked > deadline
        ):
            pytest.fail(f"{each.endings[0]} after {each.ended - each.asked} s")
    return len(lost)


@pytest.mark.parametrize("doors_refuse", [False, True])
def test_a_burst_that_waits_only_for_its_gateway_is_served_past_half_time(spent, monkeypatch, doors_refuse):
    if not doors_refuse:
        monkeypatch.setattr(Crowds, "admit", lambda *_: None)
    network = town(profile="instant")
    monkeypatch.setattr(Query, "admit", slow_admissions(network, spent))
    readings = [network.ask(request(seed=seed, max_tokens=1), Options(deadline=16)) for seed in range(110)]
    assert not ended_early(network, readings, 16)
    assert max(each.ended - each.asked for each in readings) > 10


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The last quarter is kept for the endings")
def test_a_burst_that_needs_3_3_s_of_its_4_is_served_whole(spent, monkeypatch):
    network = town(profile="instant")
    monkeypatch.setattr(Query, "admit", slow_admissions(network, spent))
    readings = [network.ask(request(seed=seed, max_tokens=1), Options(deadline=4)) for seed in range(32)]
    assert not ended_early(network, readings, 4)


def test_a_gateway_whose_processor_is_full_refuses_at_half_time_and_says_why(spent, monkeypatch):
    network, readings = town(profile="instant"), []
    monkeypatch.setattr(Query, "admit", slow_admissions(network, spent))
    for seed in range(400):
        readings.append(network.ask(request(seed=seed, max_tokens=1), Options(deadline=16)))
        network.world.run(0.05)
    network.finish(*readings)
    refused = [each.endings[0] for each in readings if not isinstance(each.endings[0], Completion)]
    assert {each.cause for each in refused} == {"processor_full"} and len(readings) - len(refused) > 190
    assert max(each.ended - each.asked for each in readings) < 10


def test_a_callback_that_raises_or_is_cancelled_holds_up_no_other():
    world, ran = World(1), []
    pacer = Pacer(world.machine("10.0.0.1"))
    pacer.call_later(0, lambda: 1 / 0)
    pacer.call_later(0, lambda: ran.append("cancelled")).cancel()
    pacer.call_later(0, lambda: ran.append("next"))
    with pytest.raises(ZeroDivisionError):
        world.run(1)
    world.run(1)
    assert ran == ["next"]


def test_a_gateway_whose_processor_is_full_refuses_nothing_that_it_has_time_for(spent, monkeypatch):
    network, readings = town(profile="instant"), []
    monkeypatch.setattr(Query, "admit", slow_admissions(network, spent))
    for seed in range(400):
        readings.append(network.ask(request(seed=seed, max_tokens=1), Options(deadline=60)))
        network.world.run(0.05)
    network.finish(*readings)
    assert all(isinstance(reading.endings[0], Completion) for reading in readings)
    assert max(each.ended - each.asked for each in readings) < 30

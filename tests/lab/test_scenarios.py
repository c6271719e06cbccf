"""The promises in the simulated world, through the faults that the run on processes leaves out."""

import math

import pytest
from msgspec.structs import replace

from hearthnet.gateway.query import Query
from hearthnet.lab import search
from hearthnet.lab.backends.simulated import simulate
from hearthnet.lab.checks import judge
from hearthnet.lab.faults import BUSIEST_HOST, Fault
from hearthnet.lab.history import History
from hearthnet.lab.report import report_on
from hearthnet.lab.scenario import Load, Scenario
from hearthnet.lab.scenes import Script, audits, quick, with_scenes
from hearthnet.ledger.follow.follower import Follower
from hearthnet.ledger.follow.lease import Lease
from hearthnet.overlay.client.attempt import Attempt, End

SCENES = ("all_crash_losing_disks", "all_full_disk", "hosts_pause", "jury_kill", "wake_with_wrong_clock")


def scenario(scenes, rate):
    (chat,) = (network := quick(seed=1)).loads
    return with_scenes(replace(network, loads=(replace(chat, rate=rate / network.gateways),)), scenes)


def test_every_promise_is_tried_and_kept():
    results = judge(History([simulate(scenario(SCENES, rate=4))]))
    assert {name: result.examples for name, result in results.items() if result.violations} == {}
    assert [name for name, result in results.items() if not result.cases] == [
        "private_views",
        "retirements_hold",
    ]


def test_thirteen_relays_of_which_two_are_dead_serve_within_15_s_of_each_outage():
    relays = [f"relay-{index}" for index in range(13)]
    outages = (
        Fault("cut", tuple(relays[:11:2]), 10, 35, "no_majority"),
        Fault("kill", (*relays[:11], "gateway-0"), 55, 80),
        Fault("kill", ("gateway-0",), 100, 125),
    )
    faults, loads = (
        (Fault("kill", tuple(relays[11:]), 5, 145, "minor"), *outages),
        (Load(name="chat", rate=1),),
    )
    network = Scenario(seed=0, relays=13, hosts=8, gateways=1, seconds=145, loads=loads, faults=faults)
    results = judge(history := History([simulate(network)]))
    assert {name: result.examples for name, result in results.items() if result.violations} == {}
    assert results["service_returns"].cases == len(outages)
    for outage in history.faults[1:]:
        assert sum(history.next_status(relay, outage.end + 14.5).ready for relay in relays[:11]) >= 10


def test_a_seed_replays_exactly():
    assert simulate(scenario(["tenth_old_disk"], rate=2)) == simulate(scenario(["tenth_old_disk"], rate=2))


def test_tool_calls_and_a_batch_job_complete_through_a_home_link_and_a_new_key():
    loads = (
        Load(name="agent", rate=0.5, tools=True, turns=3, pause=1),
        Load(name="batch", rate=20, end=1, lanes=4, prompt_tokens=1000, deadline=60),
    )
    faults = (
        Fault("home_link", ("gateway-0",), 0, 20, "minor", rate=250_000),
        Fault("new_key", ("host-0",), 2, 4, "minor"),
    )
    network = Scenario(seed=1, relays=7, hosts=10, gateways=1, seconds=20, loads=loads, faults=faults)
    figures = report_on(history := History([simulate(network)]))
    assert len({query.record.seed for query in history.queries}) == figures["queries"]
    assert figures["completed"] == figures["queries"] > figures["by_group"]["batch"]["queries"] > 10
    assert figures["promises"]["held_answers"]["cases"] == figures["by_group"]["agent"]["queries"] > 3
    assert figures["readers"]["hosts"] >= 1
    assert figures["readers_per_query"]["hosts"] > 0 < figures["model_seconds_per_query"]["audit"]


def _never_expires(patch: pytest.MonkeyPatch) -> None:
    age = Lease.age
    patch.setattr(Lease, "age", lambda lease: 0 if age(lease) < math.inf else math.inf)


def _only_doors_check(patch: pytest.MonkeyPatch) -> None:
    patch.setattr(Follower, "leased", lambda follower: follower._lease.age() < math.inf)


def _forgets_what_it_showed(patch: pytest.MonkeyPatch) -> None:
    """A gateway that starts again on the next host, instead of continuing."""
    ended = Query.on_end

    def on_end(query: Query, attempt: Attempt, end: End) -> None:
        if end is not End.COMPLETE:
            query._answer.tokens = []
        ended(query, attempt, end)

    patch.setattr(Query, "on_end", on_end)


@pytest.mark.parametrize(
    ("sabotage", "scene", "rate", "check"),
    [
        (_never_expires, "all_full_disk", 10, "fresh_rosters"),
        (_only_doors_check, "majority_pause", 10, "silent_when_stale"),
        # Busy enough that the killed host is sure to be in the middle of an answer.
        (_forgets_what_it_showed, "tenth_kill", 40, "right_answers"),
    ],
)
def test_the_run_notices_a_broken_system(monkeypatch, sabotage, scene, rate, check):
    sabotage(monkeypatch)
    assert judge(History([simulate(scenario([scene], rate))]))[check].violations


def test_the_run_notices_an_answer_that_begins_again_on_the_next_host(monkeypatch):
    _forgets_what_it_showed(monkeypatch)
    # Two, since even the busiest host may be in the middle of no user's answer.
    kills = tuple(Fault("kill", (BUSIEST_HOST,), start, 18, "minor") for start in (6, 9))
    killed = replace(scenario(["tenth_kill"], 10), faults=kills)
    assert judge(History([simulate(killed)]))["right_answers"].violations


@pytest.mark.parametrize("seed", range(3))
def test_a_scenario_that_no_one_wrote_keeps_every_promise(seed):
    results = judge(History([simulate(search.draw(seed))]))
    assert {name: result.examples for name, result in results.items() if result.violations} == {}


def test_a_gateway_that_naps_under_long_answers_and_tools_completes_them_all():
    script = Script(network := Scenario(seed=5, relays=6, hosts=6, gateways=1))
    script.seconds = -search.NAP_QUIET_SECONDS
    loads = tuple(search.naps(script))
    history = History(
        [simulate(replace(network, loads=loads, faults=tuple(script.faults), seconds=script.seconds))]
    )
    results = judge(history)
    assert {name: result.examples for name, result in results.items() if result.violations} == {}
    assert len(script.faults) > 1 and results["completions"].figures["pause"]["queries"] > 20


def test_promise_1_deadlines_that_pass_while_a_gateway_sleeps_end_as_it_wakes():
    load = Load(name="chat", rate=2, end=9.9, max_tokens=300, deadline=20)
    sleep = Fault("sleep", ("gateway-0",), 10.03, 50.07)
    scenario = Scenario(seed=5, relays=6, hosts=6, gateways=1, loads=(load,), faults=(sleep,), seconds=70)
    history = History([simulate(scenario)])
    assert sum(query.record.outcome == "deadline_exceeded" for query in history.queries) > 5
    assert not judge(history)["within_deadline"].violations


def test_moles_and_bad_jurors_harm_no_honest_host_and_cheats_under_new_keys_are_caught():
    """`audits`, in a third of its time and with short prompts."""
    whole = audits(seed=1)
    faults = tuple(replace(each, start=each.start / 3, end=each.end / 3) for each in whole.faults)
    short = replace(
        whole,
        parameters=replace(whole.parameters, epoch_seconds=whole.parameters.epoch_seconds / 3),
        seconds=whole.seconds / 3,
        faults=faults,
        traffic="",
        loads=(Load(name="chat", rate=2, max_tokens=40),),
    )
    results = judge(History([simulate(short)]))
    assert {name: result.examples for name, result in results.items() if result.violations} == {}
    assert results["cheats_are_caught"].figures["mole"]["caught"] >= 3

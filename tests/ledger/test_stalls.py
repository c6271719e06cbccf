"""An outage of hosts while the ledger is slow or halted: the rules, and then whole nodes."""

import random
from pathlib import Path

import pytest

from hearthnet.lab.backends.simulated import simulate
from hearthnet.lab.checks import judge
from hearthnet.lab.faults import Fault
from hearthnet.lab.history import History
from hearthnet.lab.network import Network
from hearthnet.lab.scenario import Load, Scenario
from hearthnet.ledger.refusals import refusal
from hearthnet.ledger.roster import Awaited
from hearthnet.ledger.state.stalls import SAMPLE
from hearthnet.node.files import read_json
from tests.ledger.book_rig import MODEL, OTHER_MODEL, Rig, key, names
from tests.ledger.test_outages import ending

SAVED = sorted(Path(__file__).with_name("scenarios").glob("*.json"))


def halt(rig):
    """Return the hosts that the first block after it calls."""
    rig.time += 40_000
    rig.apply(rig.book.plan((), rig.time, key("r0").id, b"reveal", halted=True))
    return [rig.name_of[host.id] for host in rig.roster.hosts() if host.called]


def refused(rig, model=MODEL):
    return refusal(rig.follower, model.name) is not None


def test_after_a_halt_a_model_is_refused_until_over_two_fifths_have_answered():
    rig = Rig(hosts=20)
    called = halt(rig)
    rig.block(*map(rig.answer, called[:8]))
    assert refused(rig) and rig.roster.present == 20
    rig.block(rig.answer(called[8]))
    assert not refused(rig)


def test_a_renewal_that_waited_through_a_halt_shows_no_one_to_be_there():
    rig = Rig(hosts=20)
    stale = [rig.renewal(host) for host in names("h", 20)]
    halt(rig)
    assert rig.block(*stale).used and refused(rig)


@pytest.mark.parametrize(("live", "serves"), [(60, False), (255, True)])
def test_a_sample_stands_for_a_large_network(live, serves):
    rig = Rig(hosts=300)
    called = halt(rig)
    rig.block(*(rig.answer(host) for host in called if host in names("h", live)))
    assert len(called) == SAMPLE and refused(rig) != serves


@pytest.mark.parametrize("both_models", [False, True])
def test_a_lucky_sample_does_not_hide_that_a_pool_is_one_juror_short(both_models):
    """Of 700, 280 live. Over one sample in twenty finds so many of them."""
    rig = Rig(hosts=700, both_models=both_models)
    rig.next_epoch()
    called = halt(rig)
    lucky = 2 * len(called) // 5 + 8
    rig.block(*map(rig.answer, called[:lucky]))
    assert rig.roster.needed == 281 and refused(rig)
    rig.block(*map(rig.answer, called[lucky : 3 * len(called) // 5]))
    assert not refused(rig)


def test_after_a_halt_each_model_waits_for_those_who_hold_it():
    rig = Rig(hosts=120, both_models=True)
    rig.lack(names("h", 60), OTHER_MODEL.name)
    rig.block(*(rig.answer(host) for host in halt(rig) if host in names("h", 100)))
    assert not refused(rig) and refused(rig, OTHER_MODEL)


def test_calls_that_waited_for_a_late_block_count_at_once_and_until_they_are_answered():
    rig = Rig(relays=20, hosts=20)
    rig.block(*rig.calls(*names("h", 12)), seconds=8)
    assert refused(rig) and not rig.roster.closed
    rig.block(rig.answer("h0"))
    assert not refused(rig)


def test_calls_refuse_nothing_while_blocks_are_on_time():
    rig = Rig(relays=20, hosts=20)
    rig.block(*rig.calls(*names("h", 20)))
    rig.block()
    rig.block()
    assert not refused(rig)


def test_a_call_by_one_door_of_many_refuses_queries_once_it_has_been_open_for_five_blocks():
    """Their other doors may be down. No one is withdrawn for that yet."""
    rig = Rig(relays=20, hosts=5)
    rig.block(
        *(rig.calling(host, rig.name_of[rig.roster.doors(rig.node(host))[0].id]) for host in ("h0", "h1"))
    )
    states = []
    for _ in range(6):
        rig.block()
        states.append(refused(rig))
    assert states == [False] * 3 + [True] * 3 and rig.roster.present == 5
    rig.block(rig.answer("h0"))
    assert not refused(rig)


def test_colluders_who_hold_up_a_block_and_call_everyone_get_no_model_refused():
    rig = Rig(relays=20, hosts=100)
    false_calls = (rig.calling(host, door) for host in names("h", 100) for door in names("r", 3))
    rig.block(*rig.calls(*names("h", 15)), *false_calls, seconds=19)
    assert sum(host.called for host in rig.roster.hosts()) > 60 and not rig.follower.awaited.models


def test_a_halt_while_open_calls_would_close_the_network_is_refused_before_the_lease_ends():
    network = Network(1, relays=7, hosts=20).start()
    world, gateway = network.world, network.gateway.ledger
    world.run(20)
    for host in list(network.hosts)[6:]:
        network.machines[host].crash()
    door = list(network.relays.values())[-1].ledger
    assert world.run_until(lambda: door.roster.awaited.models, 10)
    gateway.hurry()
    for relay in list(network.relays)[:3]:
        network.machines[relay].pause()
    world.run(14)
    assert gateway.leased() and not refusal(gateway.roster, "standin")
    assert "The ledger has been held up" in ending(network).message


def broken(scenario):
    results = judge(History([simulate(scenario)]))
    assert results["outages_refuse"].cases and results["service_returns"].cases
    return {name: result.examples for name, result in results.items() if result.violations}


@pytest.mark.parametrize(
    ("kind", "relays", "spans"),
    [("pause", 3, [(5, 62)]), ("kill", 7, [(25, 60)]), ("pause", 3, [(28, 44), (47, 63)])],
    ids=["halted", "every door down", "limping"],
)
def test_an_outage_is_refused_within_30_s_whatever_the_ledger_does_meanwhile(kind, relays, spans):
    halts = (Fault(kind, tuple(names("relay-", relays)), start, end) for start, end in spans)
    faults = (*halts, Fault("pause", tuple(names("host-", 20)[6:]), 30, 85, "no_jury"))
    loads = (Load(name="chat", rate=3, max_tokens=4),)
    assert not broken(
        Scenario(seed=0, relays=7, hosts=20, gateways=1, seconds=105, loads=loads, faults=faults)
    )


@pytest.mark.parametrize("path", SAVED, ids=lambda path: path.stem)
def test_a_drawn_scenario_that_once_broke_a_promise_keeps_them_all(path):
    assert not broken(read_json(path, Scenario, "a scenario"))


def refuses_every_outage(survivors, outages):
    rig, lot = Rig(hosts=300), random.Random(1)
    answers = {host: rig.answer(host) for host in halt(rig)}
    for _ in range(outages):
        live = lot.sample(names("h", 300), survivors)
        plan = rig.book.plan([answers[host] for host in live if host in answers], rig.time + 1, b"", b"")
        last = [rig.roster.awaited, *(each for each in plan.changes if isinstance(each, Awaited))][-1]
        assert MODEL.name in last.refused


def test_a_sample_that_flatters_a_large_network_gets_nothing_served():
    refuses_every_outage(105, 30)


def test_no_sample_gets_a_network_served_that_is_one_juror_short():
    refuses_every_outage(120, 300)


def test_after_a_halt_a_pool_is_refused_if_the_jurors_that_it_lacks_are_outside_the_sample():
    rig = Rig(hosts=700)
    rig.leave(*names("h", 700)[281:])
    # The other 25 of those listed have died.
    rig.block(*map(rig.answer, halt(rig)[:SAMPLE]))
    assert refused(rig)


def rounds_until_served(rig, live):
    """Only the `live` answer their calls, each in the next block. None if the model stays refused."""
    halt(rig)
    for rounds in range(1, 10):
        called = [rig.name_of[host.id] for host in rig.roster.hosts() if host.called]
        assert len(called) <= SAMPLE
        rig.block(*(rig.answer(host) for host in called if host in live), seconds=0.5)
        if not refused(rig):
            return rounds
    return None


@pytest.mark.parametrize(
    ("listed", "live", "rounds"),
    [(700, 700, 1), (700, 350, 6), (281, 281, 2), (290, 281, 2), (290, 280, None)],
)
def test_a_count_goes_on_only_while_it_is_in_doubt(listed, live, rounds):
    rig = Rig(hosts=700)
    rig.leave(*names("h", 700)[listed:])
    assert rounds_until_served(rig, set(names("h", live))) == rounds

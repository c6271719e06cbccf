"""Whole nodes in a simulated world: a gateway serves exactly the hosts that could be convicted."""

import pytest

from hearthnet.gateway.outcome import Completion, Options, State
from hearthnet.lab.network import Network
from hearthnet.ledger.refusals import refusal
from tests.audit.support import question


class Fleet(Network):
    """One person runs the first four hosts."""

    def _add_host(self, index, build, operator):
        first = next(iter(self._operators.values()), None)
        return super()._add_host(index, build, first if index < 4 else operator)


def endings(network, count, options=None):
    readings = [network.ask(question(number), options) for number in range(count)]
    network.finish(*readings)
    return [reading.endings[0] for reading in readings]


def test_a_gateway_sends_nothing_to_hosts_that_have_no_jury():
    network = Fleet(1, relays=6, hosts=9).start()
    hosts = list(network.hosts.values())
    for host in hosts[6:]:
        host.leave()
    network.world.run(25)
    assert all(isinstance(ending, Completion) for ending in endings(network, 12))
    assert not any(host.queries for host in hosts[:4])
    for host in hosts[4:6]:
        host.leave()
    network.world.run(25)
    assert {ending.code for ending in endings(network, 4)} == {"no_jury"}


def test_no_answer_is_completed_once_its_model_has_too_few_jurors():
    network = Network(1, relays=6, hosts=6).start()
    reading = network.ask(question(1, max_tokens=1600))
    assert network.world.run_until(lambda: reading.pieces, 10)
    for host in [host for host in network.hosts.values() if not host.streams][:3]:
        host.leave()
    network.finish(reading)
    assert not network.gateway.ledger.roster.closed and not isinstance(reading.endings[0], Completion)
    assert "Fewer than 4 member hosts" in reading.endings[0].message


def test_no_answer_is_completed_once_its_own_host_has_no_jury():
    network = Fleet(1, relays=6, hosts=9).start()
    readings = [network.ask(question(number, max_tokens=1600)) for number in range(8)]
    assert network.world.run_until(lambda: all(reading.pieces for reading in readings), 10)
    for host in list(network.hosts.values())[6:]:
        host.leave()
    network.finish(*readings)
    assert refusal(network.gateway.ledger.roster, "standin") is None
    outcomes = [reading.endings[0] for reading in readings]
    completed = {host for each in outcomes if isinstance(each, Completion) for host in each.hosts}
    assert completed and completed.isdisjoint(list(network.hosts)[:4])
    assert {each.code for each in outcomes if not isinstance(each, Completion)} == {"no_jury"}


@pytest.mark.parametrize("role", ["relays", "hosts"])
@pytest.mark.parametrize("index", [0, 3, 5])
def test_the_founder_guides_twelve_serve_held_answers_with_any_one_node_lost(role, index):
    network = Network(index, relays=6, hosts=6).start()
    network.machines[list(getattr(network, role))[index]].crash()
    network.world.run(30)
    assert all(isinstance(each, Completion) for each in endings(network, 6, Options(audit_always=True)))


def test_an_answer_that_ends_in_a_short_outage_of_jurors_waits_for_them():
    network = Network(1, relays=6, hosts=6).start()
    reading = network.ask(question(1, max_tokens=400))
    assert network.world.run_until(lambda: reading.pieces, 10)
    leavers = [host for host in network.hosts.values() if not host.streams][:3]
    for host in leavers:
        host.leave()
    assert network.world.run_until(lambda: not any(host.streams for host in network.hosts.values()), 30)
    network.world.run(2)
    assert refusal(network.gateway.ledger.roster, "standin")
    for host in leavers:
        host.presence.stay()
    network.finish(reading)
    assert isinstance(reading.endings[0], Completion)


def test_among_six_people_a_hosts_death_fails_no_held_answer_that_was_shown():
    network = Network(1, 6, 6, profile="mid", shared_operators=True).start()
    held = Options(deadline=120, audit_always=True)
    readings = [network.ask(question(number, max_tokens=130), held) for number in range(8)]
    assert network.world.run_until(lambda: all(reading.text for reading in readings), 10)
    network.machines[readings[0].query.trace.parts[0].host].crash()
    network.finish(*readings)
    assert [each.endings[0] for each in readings if not isinstance(each.endings[0], Completion)] == []


def test_a_whole_answer_waits_for_its_jurors_though_its_model_has_no_host_left():
    network = Network(1, relays=6, hosts=8).start()
    reading = network.ask(question(1), Options(deadline=120, audit_always=True))
    assert network.world.run_until(lambda: reading.query.state is State.CHECKING, 10)
    network.gateway.router.hosts.pool = lambda model: ()
    for host in network.hosts.values():
        grade, host.juror._scoring.holds = host.juror._grade, lambda statement: True
        host.juror._grade = lambda *job, grade=grade, runtime=host.juror._runtime: (
            runtime.call_later(15, lambda: grade(*job)).cancel
        )
    network.finish(reading)
    assert isinstance(reading.endings[0], Completion)

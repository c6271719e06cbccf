"""In a small network each entry that a prompt takes costs it a juror, even after the fault is over."""

import pytest

from hearthnet.gateway.outcome import Options
from hearthnet.lab.network import Network
from tests.gateway.rig import lost_to, request, tool_request

SPENT = pytest.mark.xfail(strict=True, raises=AssertionError, reason="A new entry's operator may not judge.")
with_and_without_the_fault = pytest.mark.parametrize("fault", [False, pytest.param(True, marks=SPENT)])


def audited_answers_under_way(people):
    """Each person runs a relay and a host. The answers have about 5 s to go."""
    network = Network(1, people, people, profile="mid", shared_operators=True).start()
    asked = [request(f"Name {seed} rivers.", seed, max_tokens=300) for seed in range(6)]
    readings = [network.ask(each, Options(audit_always=True)) for each in asked]
    network.world.run(3)
    return network, readings


@with_and_without_the_fault
def test_held_answers_outlast_one_relays_restart_among_six_people(fault):
    network, readings = audited_answers_under_way(6)
    if fault:
        relay = next(iter(network.relays))
        network.machines[relay].crash()
        network.world.run(5)
        network.restart(relay)
    assert not lost_to("answer_unchecked", network, *readings)


@with_and_without_the_fault
def test_held_answers_outlast_a_short_drop_of_the_users_connection_among_seven_people(fault):
    network, readings = audited_answers_under_way(7)
    if fault:
        network.world.isolate([network.gateway.runtime])
    for seed in range(4):
        readings.append(network.ask(tool_request(seed=seed)))
        network.world.run(1)
    network.world.run(3)
    network.world.heal()
    assert not lost_to("no_jury", network, *readings)

"""Six people lose no query to a fault that is over before its wait is."""

import pytest

from hearthnet.gateway.outcome import Options
from hearthnet.lab.network import Network
from tests.gateway.rig import request, tool_request
from tests.gateway.test_overload import done


def six_people():
    network = Network(1, relays=4, hosts=6, profile="mid", shared_operators=True).start()
    network.world.run(20)
    return network


def calls_and_chats(network, seconds):
    readings = []
    for _ in range(seconds):
        text = f"It is {network.world.time}."
        for asked in tool_request(text), request(text, max_tokens=400):
            readings.append(network.ask(asked, Options(deadline=90)))
            network.world.run(0.5)
    return readings


@pytest.mark.parametrize("person", range(6))
def test_one_machines_death_costs_six_people_no_query(person):
    network = six_people()
    readings = calls_and_chats(network, 3)
    for node in list(network.hosts)[person], *list(network.relays)[person : person + 1]:
        network.machines[node].crash()
    readings += calls_and_chats(network, 18)
    network.finish(*readings)
    assert all(map(done, readings))


def test_answers_under_way_outlast_5_s_without_any_relay():
    network = six_people()
    readings = calls_and_chats(network, 5)
    for relay in network.relays:
        network.machines[relay].crash()
    network.world.run(5)
    for relay in list(network.relays):
        network.restart(relay)
    network.finish(*readings)
    assert all(map(done, readings))

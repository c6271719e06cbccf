"""Slots on whole nodes: hosts ask for them, the ledger certifies them, and gateways use them."""

from collections import Counter

import pytest

from hearthnet.gateway.outcome import Options
from hearthnet.host.demand import Demand
from hearthnet.lab.bench.workload import prose
from hearthnet.lab.world import World
from hearthnet.models import sharing
from hearthnet.models.engine import KEEP_SECONDS
from hearthnet.models.placement import Placement
from hearthnet.models.request import Message, Request
from tests.gateway.rig import right_answer, town


def play(network, seconds, rate, prompt, options=None):
    """Returns how many answers each host gave."""
    gateways, readings = list(network.gateways.values()), []
    for number in range(seconds * rate):
        asked = Request("standin", prompt(number), number, max_tokens=4)
        readings.append(network.ask(asked, options, gateways[number % len(gateways)]))
        network.world.run(1 / rate)
    network.finish(*readings)
    assert all(reading.text == right_answer(reading.request) for reading in readings)
    return Counter(reading.endings[0].hosts for reading in readings)


def application(number):
    return Message("system", prose("application", 600)), Message("user", f"Question {number}?")


@pytest.fixture
def all_drawn(monkeypatch):
    monkeypatch.setattr(sharing, "LOT_ODDS", 1)


def test_a_popular_part_gains_slots_that_every_node_knows_of(all_drawn):
    network = town(hosts=16, gateways=20)
    play(network, 40, 1, application)
    network.world.run(10)
    nodes = [*network.hosts.values(), *network.relays.values()]
    (entry,) = network.gateway.ledger.roster.bulletin.values()
    assert all(node.ledger.roster.bulletin.keys() == {entry.tag} for node in nodes)
    width = entry.width_at(network.gateway.ledger.time)
    assert 3 <= width <= 10 and len(play(network, 20, 1, application)) >= 3


def batch(number):
    return (Message("user", prose("my own examples", 1500) + f" Case {number}."),)


@pytest.mark.parametrize(("prompt", "options"), [(batch, None), (application, Options(cache="private"))])
def test_the_bulletin_names_neither_one_users_batch_nor_a_private_prompt(all_drawn, prompt, options):
    network = town(hosts=16, gateways=8 if options else 1)
    play(network, 40, 1, prompt, options)
    network.world.run(10)
    assert not any(relay.ledger.roster.bulletin for relay in network.relays.values())


def test_the_bulletin_names_no_part_that_one_user_sends_even_with_the_lot(all_drawn):
    network = town(hosts=8)
    play(network, 4 * round(sharing.CLAIM_SECONDS), 1, application)
    assert not any(relay.ledger.roster.bulletin for relay in network.relays.values())


def test_the_bulletin_names_no_part_that_only_undrawn_users_send(monkeypatch):
    monkeypatch.setattr(sharing, "LOT_ODDS", 2**64)
    network = town(hosts=8, gateways=8)
    play(network, 20, 1, application)
    assert not any(relay.ledger.roster.bulletin for relay in network.relays.values())


def test_an_idle_host_forgets_which_parts_and_conversations_it_has_counted():
    world = World(1)
    demand = Demand(world.machine("10.0.0.1"), lambda key: None)
    demand.count(Request("standin", application(1), 1), Placement(b"salt", drawn=True))
    held = [cache._items for cache in (demand._allowances, demand._salts)]
    assert all(held)
    world.run(KEEP_SECONDS + 1)
    assert not any(held)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a hit would link a user's conversations")
def test_a_users_own_system_prompt_hits_in_a_new_conversation(monkeypatch):
    monkeypatch.setattr(sharing, "LOT_ODDS", 2**64)
    network, readings = town(hosts=8), []
    for number in range(2):
        readings.append(network.ask(Request("standin", application(number), number, max_tokens=4)))
        network.finish(*readings)
    assert readings[1].endings[0].cached_tokens > 512

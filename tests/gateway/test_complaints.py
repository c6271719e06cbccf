"""What one gateway learns of a staller keeps other gateways' first turns from it, by way of its doors."""

import pytest
from msgspec.structs import replace

from hearthnet.lab.network import Network
from hearthnet.models.request import Message
from hearthnet.overlay.client.complaint import complain
from hearthnet.relay.core import HOUSEKEEPING_SECONDS
from tests.gateway.rig import cheat, completed, request, route_to, town
from tests.gateway.test_late import may_read


def among(kind: str) -> tuple[Network, bytes]:
    network = town(hosts=24, relays=12, builds=[cheat(kind)] * 2)
    return network, next(each.key.id for each in list(network.hosts.values())[:2] if may_read(network, each))


def ask_afresh(network, host, asked):
    """As a gateway would that knows nothing of the host, and has drawn it."""
    network.gateway.client.health._peers.clear()
    usable = network.gateway.auditor.usable
    route_to(network, host)
    reading = network.ask(asked)
    completed(network, reading)
    network.gateway.auditor.usable = usable
    return reading


def frame(network, host):
    for _ in range(6):
        client = network.gateway.client
        complain(client, client.exposure(), network.gateway.ledger.roster.nodes[host])
        network.world.run(HOUSEKEEPING_SECONDS)


def next_turn(reading):
    more = Message("assistant", reading.text), Message("user", "So?")
    return replace(reading.request, messages=(*reading.request.messages, *more))


def turned_away(reading):
    return any(step.cause == "host_busy" for step in reading.query.trace.steps)


def complaints(network):
    return sum(len(relay._crowds.complaints) for relay in network.relays.values())


@pytest.mark.parametrize("kind", ["picky", "picky+haggle", "picky+feign", "picky+ambush", "picky+drip"])
def test_a_staller_soon_reads_no_more_first_turns(kind):
    network, staller = among(f"brag+{kind}")
    early = [ask_afresh(network, staller, request(seed=seed, max_tokens=9)) for seed in range(6)]
    network.world.run(30)  # For its jurors' probes.
    read = network.hosts[staller].queries
    later = [ask_afresh(network, staller, request(seed=seed, max_tokens=9)) for seed in range(6, 9)]
    assert not turned_away(early[0]) and all(map(turned_away, later))
    assert network.hosts[staller].queries == read


def test_a_late_host_cannot_escape_by_keeping_only_one_doors_link():
    network, staller = among("brag+picky")
    frame(network, staller)
    for door in network.gateway.ledger.roster.doors(network.gateway.ledger.roster.nodes[staller])[1:]:
        del network.relays[door.id]._identified[staller]
    network.world.run(HOUSEKEEPING_SECONDS)
    assert turned_away(ask_afresh(network, staller, request(max_tokens=9)))


def test_a_framed_host_keeps_its_conversations_and_its_standing():
    network, host = among("honest")
    first = ask_afresh(network, host, request("word " * 200, max_tokens=9))
    frame(network, host)
    assert turned_away(ask_afresh(network, host, request(max_tokens=9)))
    assert completed(network, network.ask(next_turn(first))).hosts == (host,)


def test_hosts_that_answer_in_time_get_no_complaint():
    network, host = among("honest")
    for seed in range(5):
        ask_afresh(network, host, request("word " * 500, seed, max_tokens=9))
    assert not complaints(network)


def test_no_complaint_is_sent_while_relays_are_behind():
    network, staller = among("brag+picky")
    for _ in range(20):
        network.gateway.client.timing.note_reply(2.0)
    ask_afresh(network, staller, request(max_tokens=9))
    assert not complaints(network)

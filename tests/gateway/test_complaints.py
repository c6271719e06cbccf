"""What one gateway learns of a staller keeps other gateways' first turns from it, by way of its doors."""

from itertools import product

import pytest
from msgspec.structs import replace

from hearthnet.lab.network import Network
from hearthnet.models.request import Message
from hearthnet.overlay.client.complaint import _Deaf
from hearthnet.overlay.client.path import Path
from hearthnet.relay.core import HOUSEKEEPING_SECONDS
from tests.audit.test_only_judging import only_judge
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
        for door in network.gateway.ledger.roster.doors(node := network.gateway.ledger.roster.nodes[host]):
            network.relays[door.id]._crowds.complain(node)
        network.world.run(HOUSEKEEPING_SECONDS)


def next_turn(reading):
    more = Message("assistant", reading.text), Message("user", "So?")
    return replace(reading.request, messages=(*reading.request.messages, *more))


def turned_away(reading):
    return any(step.cause == "host_busy" for step in reading.query.trace.steps)


def complaints(network):
    return sum(len(relay._crowds.complaints) for relay in network.relays.values())


@pytest.mark.parametrize("kind", ["picky", "picky+haggle", "picky+feign", "picky+ambush", "picky+drip"])
def test_a_staller_soon_reads_no_more_first_turns(kind, monkeypatch):
    for name in "BUSY_OPENINGS", "SWAMPED_OPENINGS":  # Or these queries alone would crowd it.
        monkeypatch.setattr(f"hearthnet.relay.crowding.{name}", 1000)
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


def watch_onions(network, host):
    """The routes of the shares for `host` from now on, and those of the complaints."""
    shares, complaints, opening = [], [], Path.open

    def watched(path, to, content, *rest):
        if to.id == host and path._board is network.gateway.client:
            kind = complaints if isinstance(path._listener, _Deaf) else shares
            kind.append(tuple(relay.id for relay in path.route))
        return opening(path, to, content, *rest)

    return watched, shares, complaints


@pytest.mark.parametrize("words", [3, 2000])
def test_a_complaint_meets_only_the_relays_that_carried_its_request(monkeypatch, words):
    network, staller = among("brag+picky")
    watched, shares, sent = watch_onions(network, staller)
    monkeypatch.setattr(Path, "open", watched)
    route_to(network, staller)
    network.ask(request("word " * words, max_tokens=9))
    assert network.world.run_until(lambda: sent, 10)
    network.world.run(0.5)
    assert sorted(sent) == sorted(shares)


@pytest.mark.parametrize("seed", range(1, 5))
@pytest.mark.parametrize("relays", [8, 12])
def test_an_entry_that_hangs_up_is_not_told_the_host_as_a_complaints_door(seed, relays):
    network = town(seed, hosts=12, relays=relays, builds=[cheat("brag+picky")] * 12)
    client = network.gateway.client
    staller = next(each.key.id for each in network.hosts.values() if may_read(network, each))
    doors = client.ledger.roster.doors(client.ledger.roster.nodes[staller])
    route_to(network, staller)
    reading = network.ask(request(max_tokens=9))
    assert network.world.run_until(lambda: any(each.accepted for each in reading.query._race), 5)
    spies = [(entry, link) for entry, link in client.entries.usable() if entry in doors][:1]
    for spy, link in spies:
        network.world.partition([network.machines[spy.id]], [network.gateway.runtime])
        link.close()
    network.world.run(3)
    assert complaints(network)
    assert not any(staller in network.relays[spy.id]._crowds.complaints for spy, _ in spies)


def test_hosts_that_only_judge_give_false_complaints_no_more_writers_to_mark():
    network = town(hosts=20, relays=6)
    hosts = list(network.hosts)
    only_judge(network, hosts[5:])
    marked = set()
    for _ in range(6):
        for relay, host in product(network.relays.values(), hosts[:4]):
            relay._crowds.complain(relay.ledger.roster.nodes[host])
        network.world.run(HOUSEKEEPING_SECONDS)
        marked |= {len(relay._crowds._late) for relay in network.relays.values()}
    assert max(marked) == 1


@pytest.mark.parametrize("after", [0.1, 0.4, 2.5])
@pytest.mark.parametrize(("trouble", "seconds"), [("link", 2), ("link", 6), ("pause", 6)])
def test_a_gateways_own_trouble_is_no_complaint(trouble, seconds, after):
    network, host = among("honest")
    route_to(network, host)
    reading, machine = network.ask(request("word " * 2000, max_tokens=300)), network.gateway.runtime
    network.world.run(after)
    machine.pause() if trouble == "pause" else network.world.isolate([machine])
    network.world.run(seconds)
    machine.resume() if trouble == "pause" else network.world.heal()
    completed(network, reading)
    assert not complaints(network)

"""Promise 5 on whole nodes: refusals begin within 30 s of losing the jurors, however relays restart."""

import random
from functools import partial

import pytest

from hearthnet.lab.network import Network
from hearthnet.ledger.refusals import refusal
from hearthnet.ledger.state.transactions import Application

PROMISED_SECONDS = 30


def serves(gateway):
    """A query would hurry the gateway, and an idle one is the last to hear."""
    ledger = gateway.ledger
    return ledger.leased() and not refusal(ledger.roster, "standin", ledger.heard_within)


def last_served(network, lost, fault, cuts):
    """Seconds from the loss of these hosts. Each cut is a relay, and when it stops and starts again."""
    world, start, last = network.world, network.world.time, 0.0
    assert all(map(serves, network.gateways.values()))
    for host in lost:
        getattr(network.machines[host], fault)()
    for relay, down, up in cuts:
        world.at(start + down, network.machines[relay].crash)
        world.at(start + up, partial(network.restart, relay))
    while world.time < start + 45:
        world.run(0.25)
        last = world.time - start if any(map(serves, network.gateways.values())) else last
    return last


def club(seed, relays, hosts):
    """Each relay's owner has a host, and clocks are as wrong as they may be."""
    network, lot = Network(seed, relays, hosts, gateways=2, shared_operators=True), random.Random(seed)
    for node, machine in network.machines.items():
        machine.skew = lot.choice((-2, 0, 2))
        network.restart(node)  # `start` would wait for hosts with one door, which only judge.
    network.world.run(lot.uniform(25, 35))
    return network, lot


def drawn(seed):
    relays = (2, 3, 4, 7)[seed % 4]
    network, lot = club(seed, relays, max(5, relays + 2))
    hosts, cuts = list(network.hosts), []
    cut = lot.sample(list(network.relays), lot.choice((0, 1, lot.randint(1, relays), relays, relays)))
    moment, stagger = lot.uniform(0, 13), lot.choice((0, 0, 3))
    for _ in range(lot.choice((1, 1, 2, 4))):
        off = lot.choice((lot.uniform(1, 13), lot.uniform(1, 4), 100))
        cuts += [(relay, moment + stagger * n, moment + stagger * n + off) for n, relay in enumerate(cut)]
        moment += off + lot.uniform(5, 12)
    return network, lot.sample(hosts, len(hosts) - 3), lot.choice(("crash", "pause")), cuts


@pytest.mark.parametrize("seed", range(16))
def test_lost_jurors_are_refused_within_30_s_whatever_their_doors_and_however_relays_restart(seed):
    assert last_served(*drawn(seed)) <= PROMISED_SECONDS


@pytest.mark.parametrize("fault", ["crash", "pause"])
@pytest.mark.parametrize("with_hosts", [False, True])
def test_jurors_whose_only_door_is_down_are_lost_too_until_it_is_back(fault, with_hosts):
    """One person runs three of four relays and two of five hosts, whose door is the fourth."""
    network = Network(1, relays=4, hosts=5)
    relays, hosts, keys = list(network.applications)[:4], list(network.applications)[4:], network.keys
    for relay in relays:
        owner, address = keys[relays[3 * (relay == relays[3])]], network.applications[relay].address
        network.applications[relay] = Application.for_relay(keys[relay], owner, address)
    for host in hosts[:2]:
        stated = network.applications[host]
        network.applications[host] = Application.for_host(
            keys[host], keys[relays[0]], stated.model, stated.speed
        )
    network.leave_out(())
    for node in network.machines:
        network.restart(node)
    network.world.run(30)
    roster = network.gateway.ledger.roster
    assert all([door.id for door in roster.doors(roster.nodes[host])] == relays[3:] for host in hosts[:2])
    lost = [relays[3], *hosts[: 2 * with_hosts]]
    assert last_served(network, lost, fault, ()) <= PROMISED_SECONDS and network.gateway.ledger.leased()
    for node in lost:
        network.restart(node)
    assert network.world.run_until(lambda: serves(network.gateway), 20)


@pytest.mark.parametrize("fault", ["crash", "pause"])
def test_a_juror_whose_five_doors_are_all_down_is_lost_too(fault):
    """Of five jurors, one has left."""
    network = Network(1, relays=16, hosts=5).start()
    first, second = list(network.hosts)[:2]
    network.hosts[first].leave()
    network.world.run(20)
    roster = network.gateway.ledger.roster
    doors = [door.id for door in roster.doors(roster.nodes[second])]
    assert last_served(network, doors, fault, ()) <= PROMISED_SECONDS


def last_served_with_one_door(seed, halt_from, halt_until):
    """A juror freezes with four of its doors, and a further relay's restart then halts the ledger."""
    network = Network(seed, relays=13, hosts=5, gateways=2).start()
    first, second = list(network.hosts)[:2]
    network.hosts[first].leave()
    network.world.run(20)
    roster = network.gateway.ledger.roster
    doors = [door.id for door in roster.doors(roster.nodes[second])]
    further = next(relay for relay in network.relays if relay not in doors)
    return last_served(network, [*doors[:4], second], "pause", [(further, halt_from, halt_until)])


def test_a_short_halt_hides_no_juror_whose_last_door_has_called_it():
    assert last_served_with_one_door(0, 16, 28) <= PROMISED_SECONDS


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="sentinels second a call only in a later block")
def test_nor_does_one_that_comes_just_as_that_door_calls():
    assert all(last_served_with_one_door(seed, 8, 20) <= PROMISED_SECONDS for seed in range(8))

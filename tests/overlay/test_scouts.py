"""A follower finds the ledger without its usual relays, and doesn't swamp those that are slow to answer."""

from functools import partial

import pytest

from hearthnet.lab.network import Network
from hearthnet.ledger.follow.messages import MESSAGES, Submit
from hearthnet.ledger.records import Parameters
from hearthnet.ledger.roster import offering
from hearthnet.models.request import Message, Request
from hearthnet.net.link import SecureLink
from hearthnet.net.wire import LEDGER
from hearthnet.overlay.client.choice import rank
from hearthnet.overlay.client.entries import KEPT, STANDBYS
from hearthnet.overlay.scouts import UNLINKED_SCOUTS
from tests.gateway.rig import lost_to


@pytest.fixture
def network():
    return Network(1, relays=32, hosts=5, parameters=Parameters(committee_seats=4))


def test_a_gateway_cut_off_from_all_its_entries_follows_the_ledger_through_other_relays(network):
    gateway = network.start().gateway
    entries = [network.machines[relay] for relay in gateway.client.entries.candidates]
    assert len(entries) == KEPT + STANDBYS
    network.world.partition([gateway.runtime], entries)
    network.world.run(60)
    assert network.world.run_until(gateway.ledger.following, 40)
    assert not gateway.client.connected


def test_dials_thin_out_while_no_relay_answers(network):
    machine, dials = network.start().gateway.runtime, []
    for relay in network.relays:
        network.machines[relay].pause()
    network.world.run(90)
    dial = machine.dial
    machine.dial = lambda *arguments: dials.append(arguments) or dial(*arguments)
    network.world.run(64)
    assert 24 < len(dials) < 2 * 64


@pytest.mark.parametrize("after", [0, 7, 14, 21])
def test_a_host_whose_doors_have_all_moved_finds_them_before_it_is_withdrawn(after):
    network = Network(1, relays=16, hosts=6).start()
    network.world.run(after)
    host = next(iter(network.hosts.values()))
    roster, withdrawn = network.gateway.ledger.roster, []
    doors = [door.id for door in roster.doors(roster.nodes[host.key.id])]
    witness = next(relay.ledger for key, relay in network.relays.items() if key not in doors)
    witness.watch(lambda _: withdrawn.append(not offering(witness.roster.nodes[host.key.id])))
    for door in doors:
        network.machines[door].crash()
        network.move(door)
        network.restart(door)
    network.world.run(15)
    assert host.doors.linked == len(doors)
    network.world.run(15)
    assert withdrawn and not any(withdrawn)


def test_a_host_without_doors_follows_each_block_through_its_scouts():
    network = Network(1, relays=16, hosts=6).start()
    host, roster = next(iter(network.hosts.values())), network.gateway.ledger.roster
    doors = [door.id for door in roster.doors(roster.nodes[host.key.id])]
    network.world.partition([network.machines[host.key.id]], [network.machines[door] for door in doors])
    assert network.world.run_until(lambda: not host.doors.linked, 60)
    network.world.run(8)
    for _ in range(12):
        network.world.run(1)
        assert not host.doors.linked and network.relays[doors[0]].ledger.height - host.ledger.height <= 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It waits for its lease to run out")
def test_a_gateway_whose_entries_have_all_moved_finds_them_within_15_s():
    network = Network(1, relays=13, hosts=6).start()
    entries = list(network.gateway.client.entries.candidates)
    if len(entries) != len(network.relays) - 1:
        pytest.fail("just one relay must stay where it is")
    for relay in entries:
        network.machines[relay].crash()
        network.move(relay)
        network.restart(relay)
    for _ in range(15):
        reading = network.ask(Request("standin", (Message("user", "Hello"),), 1, 5))
        network.world.run(1)
    assert not lost_to("no_relays", network, reading)


def test_a_short_drop_of_a_busy_gateways_connection_shows_it_to_no_new_relay(network):
    gateway, dialled = network.start().gateway, set()
    entries, dial = set(gateway.client.entries.candidates), gateway.runtime.dial
    gateway.runtime.dial = lambda address, relay, *rest: dialled.add(relay) or dial(address, relay, *rest)
    for relay in entries:
        network.machines[relay].crash()  # The gateway can't tell this from a drop.
    for _ in range(12):
        network.ask(Request("standin", (Message("user", "Hello"),), 1, 5))
        network.world.run(1)
    assert dialled and dialled <= entries


@pytest.mark.parametrize("fault", ["crash", "pause"])
@pytest.mark.parametrize("stall", [0, 5])
def test_a_gateway_that_starts_without_its_entry_dials_no_further_than_a_working_standby(fault, stall):
    network, dialled = Network(1, relays=5, hosts=5, shared_operators=True).start(), set()
    machine, (entry, standby) = network.gateway.runtime, network.gateway.client.entries.candidates
    getattr(network.machines[entry], fault)()
    network.machines[standby].pause()
    dial = machine.dial
    machine.dial = lambda address, relay, *rest: dialled.add(relay) or dial(address, relay, *rest)
    network.restart(*network.gateways)
    network.world.run(stall)
    network.machines[standby].resume()
    assert network.world.run_until(lambda: network.gateway.ready, 30)
    network.world.run(60)
    assert dialled == {entry, standby}


@pytest.mark.parametrize("fault", ["crash", "pause"])
def test_a_gateway_that_starts_without_entries_or_standbys_soon_finds_the_ledger(network, fault):
    candidates = network.start().gateway.client.entries.candidates
    machine, nowhere = network.gateway.runtime, network.machines[candidates[0]]
    dial, dead = machine.dial, network.gateway.ledger.addresses()[candidates[0]]
    getattr(nowhere, fault)()
    machine.dial = lambda address, relay, *rest: dial(dead if relay in candidates else address, relay, *rest)
    network.restart(*network.gateways)
    assert network.world.run_until(network.gateway.ledger.leased, 12 if fault == "crash" else 25)


def test_repeated_cut_offs_show_a_gateway_to_the_same_relays():
    network = Network(1, relays=48, hosts=5, parameters=Parameters(committee_seats=4)).start()
    gateway, dialled = network.gateway, set()
    dial = gateway.runtime.dial
    gateway.runtime.dial = lambda address, relay, *rest: dialled.add(relay) or dial(address, relay, *rest)
    for seconds in 70, 100, 130:
        network.world.isolate([gateway.runtime])
        network.world.run(seconds)
        network.world.heal()
        assert network.world.run_until(lambda: gateway.ready, 60)
    assert set(gateway.client.entries.candidates) < dialled and len(dialled) == UNLINKED_SCOUTS


def test_a_gateway_looks_past_its_first_relays_once_its_roster_is_old(monkeypatch):
    monkeypatch.setattr("hearthnet.overlay.scouts.BATCH_SECONDS", 60)
    network = Network(1, relays=30, hosts=5, parameters=Parameters(committee_seats=4)).start()
    gateway = network.gateway
    first = sorted(network.relays, key=partial(rank, gateway.client.entries._secret))[:UNLINKED_SCOUTS]
    network.world.partition([gateway.runtime], [network.machines[relay] for relay in first])
    network.world.run(55)
    assert not gateway.ledger.linked
    assert network.world.run_until(gateway.ledger.following, 100)


def told_by(host, monkeypatch):
    """The relays that get its transactions from now on."""
    told, send = set(), SecureLink.send

    def overheard(link, message):
        ours = message and message[0] == LEDGER and link in host.ledger._courier.links
        if ours and isinstance(MESSAGES.decode(message), Submit):
            told.add(link.peer)
        send(link, message)

    monkeypatch.setattr(SecureLink, "send", overheard)
    return told


@pytest.mark.parametrize("seconds", [3, 5, 9, 14, 30])
def test_a_short_drop_of_a_hosts_connection_names_it_only_to_its_doors(monkeypatch, seconds):
    network = Network(seconds, relays=16, hosts=6, parameters=Parameters(committee_seats=4)).start()
    name, host = next(iter(network.hosts.items()))
    machine, roster, told = network.machines[name], host.ledger.roster, told_by(host, monkeypatch)
    for link in list(host.doors.relay_links.open.values()):
        link.close()
    network.world.run(0.1)
    network.world.isolate([machine])
    network.world.run(seconds)
    network.world.heal()
    network.world.run(20)
    assert offering(roster.nodes[name])
    assert told and told <= {door.id for door in roster.doors(roster.nodes[name])}


def test_a_host_that_is_cut_off_from_its_doors_names_itself_to_no_other_relay(monkeypatch):
    network = Network(1, relays=16, hosts=6, parameters=Parameters(committee_seats=4)).start()
    name, host = next(iter(network.hosts.items()))
    roster, told = host.ledger.roster, told_by(host, monkeypatch)
    doors = {door.id for door in roster.doors(roster.nodes[name])}
    network.world.partition([network.machines[name]], [network.machines[door] for door in doors])
    network.ask(Request("standin", (Message("user", "Hello"),), 1, 5))
    network.world.run(120)
    assert host.ledger.leased() and not told and not offering(roster.nodes[name])
    network.world.heal()
    assert network.world.run_until(lambda: offering(roster.nodes[name]), 60) and told <= doors


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Relays that have moved would wait for it")
def test_a_host_without_doors_names_itself_to_no_other_relay_in_a_halt():
    network = Network(1, relays=16, hosts=6, parameters=Parameters(committee_seats=4)).start()
    name, host = next(iter(network.hosts.items()))
    roster = host.ledger.roster
    for relay in {each.id for each in (*roster.doors(roster.nodes[name]), *roster.epoch.committee)}:
        network.machines[relay].crash()
    assert not network.world.run_until(lambda: host.ledger.witness._named, 90)

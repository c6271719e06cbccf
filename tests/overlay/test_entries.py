"""Which relays see a user's address, and who is kept from the prompt for it."""

from random import Random

import pytest
from msgspec.structs import replace

from hearthnet.crypto.signing import SigningKey
from hearthnet.gateway.core import Gateway
from hearthnet.lab.network import Network
from hearthnet.lab.privacy.traffic import network_with_shared_operators
from hearthnet.lab.world import World
from hearthnet.ledger.follow import checkpoints
from hearthnet.ledger.records import Parameters
from hearthnet.net.store import MemoryStore
from hearthnet.net.wire import PATHS
from hearthnet.overlay.client.attempt import End
from hearthnet.overlay.client.checkup import TESTED_HOSTS
from hearthnet.overlay.client.health import LONGEST_REST_SECONDS, Health, Outcome
from hearthnet.overlay.client.named import NamedEntries
from hearthnet.overlay.wire import cells
from hearthnet.overlay.wire.cells import Fault
from tests.overlay.rig import Trial, entries, host_of, request, town, watch_shares


def linked(network):
    return set(network.gateway.client.entries.relay_links.open)


def test_a_rest_grows_with_each_failure_but_not_with_one_crash_or_a_long_absence():
    world = World(1)
    health, rests = Health(world.machine("a")), []
    for _ in range(7):
        for _ in range(16):
            health.report(b"staller", Outcome.FAILURE)
        health.report(b"away", Outcome.AWAY)
        health.report(b"fine", Outcome.SUCCESS)
        assert not health.available(b"staller") and health.available(b"fine")
        assert 0 < health.retry_at(b"away") - world.time <= 10
        rests.append(health.retry_at(b"staller") - world.time)
        world.run(6)
    assert rests == sorted(rests) and rests[0] == 5 and rests[-1] == pytest.approx(LONGEST_REST_SECONDS)
    health.report(b"staller", Outcome.SUCCESS)
    assert health.available(b"staller") and health.score(b"staller") > 1
    world.run(7200)
    assert health.score(b"staller") < 0.01


def test_a_host_whose_doors_fail_whatever_it_likes_brings_in_no_new_entry():
    network, lot = town(), Random(1)
    before = linked(network)
    for relay in network.relays.values():
        deliver = relay._deliver
        victim = entries(network)[0].key.id
        relay._deliver = lambda link, *cell, d=deliver, v=victim: (
            lot.choice([None, Fault.NO_HOST, Fault.LIMITED]) if link.peer == v else d(link, *cell)
        )
    for _ in range(40):
        Trial(network).completes()
        network.world.run(6)
    assert linked(network) == before


def test_an_outage_of_every_host_brings_in_no_new_entry():
    network = town(hosts=24)
    before = linked(network)
    for host in network.hosts:
        network.machines[host].crash()
    for number in range(48):
        Trial(network, host=host_of(network, number % 24)).finish()
        network.world.run(6)
    assert linked(network) == before


def test_one_silent_host_long_after_an_outage_brings_in_no_new_entry():
    network = town(hosts=12)
    before, (silent, *others) = linked(network), network.gateway.ledger.roster.hosts()
    network.world.isolate(network.machines[host] for host in network.hosts)
    assert End.COMPLETE not in [trial.finish() for trial in [Trial(network, host=host) for host in others]]
    network.world.heal()
    network.world.run(90)
    network.hosts[silent.id].doors._inbox.on_cell = lambda link, cell: None
    assert Trial(network, host=silent).finish() is End.STALLED
    network.world.run(5)
    assert linked(network) == before


def test_a_slow_entry_is_passed_over():
    network = town()
    slow = entries(network)[0].key.id
    network.world.delay = lambda sender, receiver: 0.525 if sender is network.machines[slow] else 0.025
    network.restart(next(iter(network.gateways)))
    network.world.run(10)
    used = [entry.key.id for entry in entries(network)]
    assert len(used) == 3 and slow not in used


@pytest.mark.parametrize("dead", [1, 2])
def test_entries_that_die_silently_are_replaced_within_a_second_of_the_first_trouble(dead):
    network = town()
    gone = {entry.key.id for entry in entries(network)[:dead]}
    network.world.isolate(network.machines[each] for each in (*gone, host_of(network).id))
    Trial(network)
    network.world.run(1.5)
    assert len(linked(network)) == 3 and not gone & linked(network)


@pytest.mark.parametrize("trouble", ["stall", "slow uplink", "one packet"])
def test_trouble_on_our_own_link_costs_no_entry(trouble):
    network = town()
    world, gateway, links = network.world, network.gateway, network.gateway.client.entries.relay_links.open
    before = dict(links)
    if trouble == "slow uplink":
        gateway.runtime.uplink.rate = 20_000
        Trial(network, request("word " * 8000))
    elif trouble == "stall":
        world.isolate([gateway.runtime])
        world.at(world.time + 3, world.heal)
    else:
        world.partition([gateway.runtime], [network.machines[next(iter(links))]])
        world.at(world.time + 0.1, world.heal)
    gateway.client.check_entries(b"")
    world.run(10)
    assert links == before


def test_a_dead_entry_is_left_as_soon_behind_a_large_upload():
    network = town()
    trial = Trial(network, request("word " * 8000))
    dead = trial.attempt._exchange._paths.live[0].entry.id
    network.machines[dead].pause()
    network.world.run(0.1)
    network.gateway.client.check_entries(b"")
    network.world.run(0.9)
    assert dead not in linked(network)


def test_an_entry_whose_echo_waits_behind_a_hosts_huge_frame_is_kept():
    network = town()
    entry, links = entries(network)[0], network.gateway.client.entries.relay_links.open
    before, far_end = dict(links), links[entry.key.id]._stream.other.link
    network.machines[entry.key.id].uplink.rate = 300_000
    far_end.send(cells.FRAME + bytes(cells.MAX_FRAME_BYTES))
    network.gateway.client.check_entries(b"")
    network.world.run(5)
    assert links == before


def test_a_host_cannot_make_a_juror_call_on_its_own_relay():
    """A gateway sends it nothing at all."""
    network = town(relays=6, hosts=6, shared_operators=True)
    juror, seen = next(iter(network.hosts.values())).client, []
    own, _ = juror.entries.usable()[0]
    (host,) = (each for each in juror.ledger.roster.hosts() if each.operator == own.operator)

    def tap(machine, link, message):
        if machine is network.machines[own.id] and not link.peer and message[0] == PATHS:
            seen.append(message)

    network.world.tap = tap
    trial = Trial(network, request(max_tokens=300), host=host, client=juror)
    network.world.run(1.5)
    assert trial.times and not trial.end
    network.machines[host.id].pause()
    network.world.run(1.2)
    network.machines[host.id].resume()
    assert trial.finish() is End.COMPLETE and not seen


def test_a_busy_user_soon_leaves_an_entry_that_meddles_in_fits():
    network = town(hosts=16, profile="instant")
    liar = entries(network)[0]
    enter, world = liar._enter, network.world
    liar._enter = lambda *cell: Fault.STALE_KEY if world.time % 4 < 2 else enter(*cell)
    for number in range(100):
        Trial(network, host=host_of(network, number % 16))
        world.run(0.05)
    assert liar not in entries(network)


def test_three_entries_that_all_turn_us_away_are_replaced_in_time():
    network = town()
    for liar in entries(network):
        liar._enter = lambda *cell: Fault.LIMITED
    for _ in range(6):
        if Trial(network).finish() is End.COMPLETE:
            return
        network.world.run(6)
    pytest.fail("no other entry was tried")


@pytest.mark.parametrize("fault", [None, Fault.LIMITED, Fault.NO_HOST])
def test_three_entries_that_all_fail_us_are_replaced_in_time(fault):
    network = town(hosts=24)
    for liar in entries(network):
        liar._enter = lambda *cell: fault
    for number in range(60):
        if Trial(network, host=host_of(network, number % 24)).finish() is End.COMPLETE:
            return
        network.world.run(5)
    pytest.fail("no other entry was tried")


def test_a_few_hosts_that_keep_silent_on_purpose_bring_in_no_new_entry():
    network = town()
    before = linked(network)
    for number in range(TESTED_HOSTS - 1):
        network.hosts[host_of(network, number).id].doors._inbox.on_cell = lambda link, cell: None
    for number in range(15):
        assert Trial(network, host=host_of(network, number % (TESTED_HOSTS - 1))).finish() is End.STALLED
        network.world.run(5)
    assert linked(network) == before


@pytest.mark.parametrize("relays", [5, 32])
def test_no_operator_is_both_an_entry_and_a_reader(relays):
    network = network_with_shared_operators(1, relays, relays, 1).start()
    roster, exposure = network.gateway.ledger.roster, network.gateway.client.exposure()
    operators = {network.machines[relay.id].ip: relay.operator for relay in roster.relays()}
    shares, readers = watch_shares(network), set()
    for host in roster.hosts():
        if exposure.may_read(host) and Trial(network, host=host, exposure=exposure).finish() is End.COMPLETE:
            readers.add(host.operator)
    assert len(readers) >= 3 and readers.isdisjoint(operators[entry] for entry, _, _ in shares)
    sides = network.gateway.client.entries.sides
    assert not any(sides.may_carry(relay.id) for relay in roster.relays() if relay.operator in readers)


def test_nothing_is_sent_to_a_host_that_may_not_read_it():
    network = network_with_shared_operators(1, 6, 6, 1).start()
    exposure = network.gateway.client.exposure()
    reader = next(filter(exposure.may_read, network.gateway.ledger.roster.hosts()))
    Trial(network, host=reader, exposure=exposure).completes()
    barred = next(host for host in network.gateway.ledger.roster.hosts() if not exposure.may_read(host))
    assert Trial(network, host=barred, exposure=exposure).finish() is End.NO_PATH
    assert network.hosts[barred.id].queries == 0


def test_a_gateway_with_named_entries_contacts_no_other_relay():
    network, dialled = town(), set()
    (name,), machine = network.gateways, network.gateway.runtime
    one, two = network.gateway.ledger.roster.relays()[:2]
    machine.crash()
    dial, key = machine.dial, SigningKey(bytes(32))
    machine.dial = lambda address, *rest: (dialled.add(address), dial(address, *rest))[1]
    named = [one.id.hex(), two.address]
    gateway = network.gateways[name] = Gateway(machine, network.genesis, machine.store, key, entries=named)
    network.world.run(10)
    Trial(network).completes()
    for relay in (one, two):
        network.machines[relay.id].crash()
    network.world.run(60)
    assert Trial(network).finish() is End.NO_PATH
    assert dialled == {one.address, two.address} and "`entries`" in gateway.client.entries.trouble


@pytest.mark.parametrize("restart", [False, True])
def test_named_entries_that_expired_are_used_again_once_they_are_back(restart):
    network = Network(1, parameters=Parameters(epoch_seconds=10, audit_rate=0.0)).start()
    (name,), machine, ledger = network.gateways, network.gateway.runtime, network.gateway.ledger
    mine, dial, dialled = ledger.roster.relays()[:2], machine.dial, set()
    addresses = {relay.address for relay in mine}

    def start():
        machine.crash()
        network.gateways[name] = Gateway(
            machine, network.genesis, machine.store, SigningKey(bytes(32)), addresses
        )

    machine.dial = lambda address, *rest: (dialled.add(address), dial(address, *rest))[1]
    start()
    for relay in mine:
        network.machines[relay.id].crash()
    other = next(iter(network.hosts.values())).ledger
    assert network.world.run_until(lambda: not any(relay.id in other.roster.nodes for relay in mine), 300)
    if restart:
        checkpoints.save(machine.store, other.head, other.roster)
        network.world.run(1)
        start()
    for relay in mine:
        network.restart(relay.id)
    assert network.world.run_until(lambda: network.gateway.ready, 15)
    network.world.run(5)
    Trial(network).completes()
    assert dialled == addresses


def test_a_named_entry_whose_operator_it_cannot_know_is_not_dialled():
    """That operator's host might go on to read."""
    network = Network(1, parameters=Parameters(epoch_seconds=10, audit_rate=0.0)).start()
    gone, ledger = next(iter(network.relays)), next(iter(network.hosts.values())).ledger
    network.machines[gone].crash()
    assert network.world.run_until(lambda: gone not in ledger.roster.nodes, 300)
    machine = network.world.machine("10.9.9.9")
    checkpoints.save(machine.store, ledger.head, ledger.roster)
    network.world.run(1)
    dial, dialled = machine.dial, []
    machine.dial = lambda address, *rest: (dialled.append(address), dial(address, *rest))[1]
    gateway = Gateway(machine, network.genesis, machine.store, SigningKey(bytes(32)), [gone.hex()])
    network.world.run(30)
    assert not dialled and "--join with a fresh join file" in gateway.trouble


def test_where_a_named_entry_that_is_no_founder_was_last_listed_outlasts_a_restart():
    network = Network(1).start()
    genesis, store = replace(network.genesis, founders=()), MemoryStore(network.gateway.runtime)
    one, two, *_ = relays = network.gateway.ledger.roster.relays()
    assert NamedEntries([one.id.hex(), two.address], genesis, store).among(relays) == [one, two]
    assert NamedEntries([one.id.hex()], genesis, store).addresses == {one.id: one.address}

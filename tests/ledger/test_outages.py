"""Whole nodes in a simulated world: a network closes in an outage, and only then."""

from itertools import count

import pytest

from hearthnet.gateway.outcome import Completion
from hearthnet.lab.network import Network
from hearthnet.ledger.records import Parameters, Standing
from hearthnet.ledger.refusals import closure, missing
from hearthnet.ledger.roster import Called, Rekeyed, serving
from hearthnet.ledger.state.transactions import Call, Decree, Finding, Opinion, Shrink, encode_transaction
from hearthnet.models.request import Message, Request
from hearthnet.relay.reporter import Reporter

NUMBERS = count()


def ending(network):
    number = next(NUMBERS)
    reading = network.ask(Request("standin", (Message("user", f"{number} why"),), number, 8))
    network.finish(reading)
    return reading.endings[0]


def closures(network):
    """A list that gains the cause at each block in which the network is closed."""
    causes, ledger = [], list(network.relays.values())[-1].ledger
    ledger.watch(lambda _: causes.extend(filter(None, [closure(ledger.roster)])))
    return causes


@pytest.mark.parametrize("fault", ["crash", "pause", "cut off"])
def test_an_outage_is_refused_with_its_cause_within_30_s_and_served_within_15_s_of_its_end(fault):
    network = Network(1, hosts=20, parameters=Parameters(epoch_seconds=30)).start()
    world, absent = network.world, list(network.hosts)[3:]
    machines = [network.machines[host] for host in absent]
    world.run(20)
    for machine in machines:
        {"crash": machine.crash, "pause": machine.pause, "cut off": lambda: world.isolate(machines)}[fault]()
    world.run(27)
    assert "The network is closed: only" in ending(network).message
    world.run(150)
    assert "of the usual 20 member hosts" in ending(network).message
    world.heal()
    for host in absent:
        network.restart(host) if fault == "crash" else network.machines[host].resume()
    world.run(13)
    assert isinstance(ending(network), Completion)


def test_the_count_is_exact_when_some_doors_are_dead_and_others_hide_the_dead(monkeypatch):
    network = Network(1, relays=12, hosts=20).start()
    network.world.run(20)
    roster = network.gateway.ledger.roster
    dead = list(network.hosts)[7:]
    doors = [door.id for door in roster.doors(roster.nodes[dead[0]])]
    call = Reporter._call
    monkeypatch.setattr(Reporter, "_call", lambda own, hosts: own._key.id in doors or call(own, hosts))
    for node in (*dead, *doors[:3]):
        network.machines[node].crash()
    network.world.run(27)
    assert "The network is closed" in ending(network).message
    network.world.run(20)
    assert {host.id for host in missing(network.relays[doors[3]].ledger.roster)} == set(dead)


def test_an_idle_host_answers_two_doors_that_call_it_whenever_they_may():
    network = Network(1, hosts=12, parameters=Parameters(epoch_seconds=30)).start()
    *_, witness = relays = list(network.relays.values())
    ledger, changes = witness.ledger, []
    ledger.watch(changes.extend)
    hosts = tuple(host.number for host in ledger.roster.hosts())
    for _ in range(40):
        for liar in relays[:2]:
            ledger.submit(encode_transaction(ledger.roster.network, liar.key, Call(ledger.time, hosts)))
        network.world.run(3)
    assert sum(isinstance(each, Called) and each.called for each in changes) > 24
    assert all(each.sealing_key for each in changes if isinstance(each, Rekeyed))


@pytest.mark.parametrize("restarted", [0, 3])
def test_findings_that_a_closed_network_refused_count_when_it_reopens(restarted):
    network = Network(1, hosts=20).start()
    accused, *others = network.hosts
    jurors, away = others[:7], others[7:]
    for host in away:
        network.machines[host].crash()
    network.world.run(30)
    ledger = next(iter(network.relays.values())).ledger
    for juror in jurors:
        network.hosts[juror].juror._clerk.file(Finding(0, accused, bytes(32), Opinion.FAIL))
    network.world.run(150)
    for juror in jurors[:restarted]:
        network.restart(juror)
    network.world.run(10)
    assert closure(ledger.roster) and not ledger.roster.verdict_count
    network.restart(away[0])
    assert network.world.run_until(lambda: ledger.roster.nodes[accused].standing is Standing.SUSPENDED, 25)


@pytest.mark.parametrize("seed", range(3))
def test_relays_that_leave_do_not_reopen_a_closed_network(seed):
    network = Network(seed, relays=15, hosts=20).start()
    network.world.run(20)
    for host in list(network.hosts)[8:]:
        network.machines[host].crash()
    network.world.run(20)
    *relays, witness = network.relays.values()
    assert closure(witness.ledger.roster)
    for leavers in (relays[:3], relays[3:5]):
        for relay in leavers:
            relay.leave()
        assert not network.world.run_until(lambda: not closure(witness.ledger.roster), 25)
    assert len(witness.ledger.roster.relay_numbers) == 10


def test_doors_deliver_nothing_once_the_network_is_closed():
    network = Network(1, hosts=20).start()
    network.world.run(20)
    for host in list(network.hosts)[3:]:
        network.machines[host].crash()
    rosters = [relay.ledger.roster for relay in network.relays.values()]
    hear, later = network.gateway.ledger.on_message, network.gateway.runtime.call_later
    network.gateway.ledger.on_message = lambda *news: later(3, lambda: hear(*news))
    assert network.world.run_until(lambda: all(map(closure, rosters)), 10)
    assert network.gateway.ledger.leased() and not closure(network.gateway.ledger.roster)
    for seed in range(30):  # Most hosts are dead, so one query would seldom try a live one.
        network.ask(Request("standin", (Message("user", f"{seed} how"),), seed, 8))
    assert "The network is closed" in ending(network).message
    assert not any(host.queries for host in network.hosts.values())


def test_after_a_decree_of_the_smaller_size_the_rest_serve_and_judge_at_once():
    network = Network(1, relays=7, hosts=18).start()
    for host in list(network.hosts)[7:]:
        network.machines[host].crash()
    network.world.run(30)
    assert "The network is closed" in ending(network).message
    ledger = next(iter(network.relays.values())).ledger
    for founder in (*network.relays.values(), *network.hosts.values()):
        decree = Decree(ledger.time, Shrink(hosts=7))
        ledger.submit(encode_transaction(ledger.roster.network, founder.key, decree))
    network.world.run(20)
    assert isinstance(ending(network), Completion)
    newcomer = network.join()
    assert network.world.run_until(lambda: network.hosts[newcomer].ready, 30)


def test_a_rolling_restart_of_every_node_never_closes_a_network():
    network = Network(1, relays=7, hosts=8, parameters=Parameters(epoch_seconds=30)).start()
    causes = closures(network)
    for node in [*network.hosts, *list(network.relays)[:-1]]:
        network.machines[node].crash()
        network.world.run(4)
        network.restart(node)
        network.world.run(2)
    network.world.run(20)
    assert not causes and isinstance(ending(network), Completion)


@pytest.mark.parametrize("role", ["hosts", "relays"])
def test_the_smallest_network_stays_open_when_it_loses_a_node_for_good(role):
    network = Network(1, relays=4, hosts=5, parameters=Parameters(epoch_seconds=30)).start()
    causes, lost = closures(network), next(iter(getattr(network, role)))
    network.machines[lost].crash()
    network.world.run(150)
    assert not causes
    if role == "hosts":
        assert isinstance(ending(network), Completion)
        assert not serving(network.gateway.ledger.roster.nodes[lost])


def test_uninvited_hosts_serve_but_neither_judge_nor_are_missed():
    network = Network(1, relays=7, hosts=8).start()
    causes, guests = closures(network), [network.join() for _ in range(8)]
    assert network.world.run_until(lambda: all(network.hosts[guest].ready for guest in guests), 30)
    network.world.run(10)
    assert any(set(ending(network).hosts) & set(guests) for _ in range(100))
    for guest in guests:
        network.machines[guest].crash()
    network.world.run(30)
    assert not causes and isinstance(ending(network), Completion)

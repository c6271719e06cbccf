"""A paused host follows the ledger as a serving one does, and takes up no duty."""

from hearthnet.ledger.roster import serving
from tests.gateway.rig import cheat, convict, town
from tests.gateway.test_rest import move


def pause(network, hosts) -> None:
    for host in hosts:
        host.leave()
    network.world.run(10)
    for host in hosts:
        host.rest(True)
    network.world.run(10)


def resume(network, hosts) -> bool:
    for host in hosts:
        host.rest(False)
        host.presence.stay()
        host.drain(False)
    return network.world.run_until(lambda: all(host.ready for host in hosts), 15)


def move_all(network) -> None:
    for relay in list(network.relays):
        move(network, relay)


def test_a_paused_host_follows_the_relays_moves_and_serves_again():
    network = town(hosts=6, relays=4)
    pause(network, [host := next(iter(network.hosts.values()))])
    move_all(network)
    assert host.ledger.addresses() == {each: network.applications[each].address for each in network.relays}
    assert not serving(host.ledger.roster.nodes[host.key.id])
    assert resume(network, [host])


def test_hosts_that_are_paused_again_after_the_relays_have_moved_bear_witness():
    network = town(hosts=6, relays=4)
    pause(network, hosts := list(network.hosts.values())[:4])
    assert resume(network, hosts)
    move_all(network)
    pause(network, hosts)
    for relay in list(network.relays):
        network.restart(relay)
    assert network.world.run_until(lambda: all(each.ledger.leased() for each in network.relays.values()), 15)


def test_a_paused_host_learns_of_a_ban_and_has_no_part_in_it():
    network = town(hosts=9, builds=[cheat("swap")])
    dropped, paused, *_ = network.hosts.values()
    pause(network, [paused])
    before = dict(paused.juror.counters)
    convict(network, dropped.key.id)
    network.world.run(30)
    assert paused.ledger.roster.verdict_chain == network.gateway.ledger.roster.verdict_chain
    assert paused.juror.counters == before and not paused.client.connected

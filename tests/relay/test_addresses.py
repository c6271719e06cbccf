"""Relays find each other when the roster's addresses are wrong, and one that no one can dial knows it."""

import pytest
from msgspec.structs import replace

from hearthnet.lab.network import RELAY_PORT, Network
from hearthnet.ledger.follow import checkpoints
from hearthnet.ledger.records import Parameters
from hearthnet.models.request import Message, Request
from hearthnet.relay import reach
from hearthnet.relay.addresses import MESSAGES, There
from hearthnet.relay.core import Relay


def start_at(network: Network, relay: bytes, ip: str, listen_port: int = RELAY_PORT) -> Relay:
    """On the machine at `ip`, with whatever its disk holds."""
    machine, old = network.world.machine(ip), network.relays[relay]
    application = replace(network.applications[relay], address=f"{ip}:{RELAY_PORT}")
    return Relay(machine, network.genesis, machine.store, old.key, application, f"{ip}:{listen_port}")


def copy_to(network: Network, relay: bytes, ip: str) -> Relay:
    network.world.machine(ip).store.replace(network.machines[relay].store.synced)
    return start_at(network, relay, ip)


def move(network: Network, relay: bytes, ip: str) -> None:
    network.machines[relay].crash()
    network.relays[relay], network.machines[relay] = copy_to(network, relay, ip), network.world.machine(ip)


def listed_truly(network: Network) -> bool:
    """Whether every relay is ready, and shows each at the machine that it runs on."""
    true = {relay: f"{network.machines[relay].ip}:{RELAY_PORT}" for relay in network.relays}
    return all(
        each.ready and {node.id: node.address for node in each.ledger.roster.relays()} == true
        for each in network.relays.values()
    )


def settles(network: Network, seconds: int) -> bool:
    return any(network.world.run(1) or listed_truly(network) for _ in range(seconds))


@pytest.mark.parametrize(("relays", "movers"), [(6, 3), (6, 5), (13, 9)])
def test_relays_that_move_together_resume_the_ledger(relays, movers):
    network = Network(1, relays=relays, hosts=6).start()
    for index, relay in enumerate(list(network.relays)[:movers]):
        move(network, relay, f"10.8.0.{index + 1}")
    assert settles(network, 60)
    network.world.run(20)
    network.finish(reading := network.ask(Request("standin", (Message("user", "Hello"),), 1, 5)))
    assert reading.endings[0].completion_tokens == 5


def test_a_host_and_a_gateway_that_are_killed_after_every_relay_has_moved_come_back():
    network = Network(1, relays=5, hosts=6).start()
    for index, relay in enumerate(list(network.relays)):
        move(network, relay, f"10.8.0.{index + 1}")
        assert settles(network, 60)
        network.world.run(20)
    host = next(iter(network.hosts))
    for node in host, *network.gateways:
        network.restart(node)
    assert network.world.run_until(lambda: network.hosts[host].ready and network.gateway.ready, 90)


def test_a_host_among_many_relays_saves_its_roster_only_once_an_eighth_have_moved():
    network = Network(1, relays=24, hosts=6, gateways=0).start()
    store, heights = network.machines[next(iter(network.hosts))].store, []
    for index, relay in enumerate(list(network.relays)[:4]):
        move(network, relay, f"10.8.0.{index + 1}")
        network.world.run(25)
        heights.append(checkpoints.load(network.genesis, store)[0].height)
    assert heights[0] == heights[1] < heights[2] == heights[3]


def test_a_peer_that_gives_false_addresses_does_not_keep_movers_apart():
    network = Network(1, relays=6, hosts=6).start()
    *movers, liar, _, _ = network.relays
    lying = network.relays[liar]._addresses
    lying.review = lambda: lying._stated.update(dict.fromkeys(movers, "10.9.9.9:1"))
    for index, relay in enumerate(movers):
        move(network, relay, f"10.8.0.{index + 1}")
    assert settles(network, 60)


def test_a_true_guess_is_kept_beside_a_later_false_one():
    network = Network(1, relays=6, hosts=0, gateways=0).start()
    seeker, sought, honest, liar, *_ = network.relays
    network.machines[sought].crash()
    network.world.run(10)
    addresses, mesh = network.relays[seeker]._addresses, network.relays[seeker].mesh
    for peer, address in (honest, "10.8.0.1:1"), (liar, "10.9.9.9:1"), (liar, "10.9.9.9:2"):
        addresses._asked = mesh.link(peer)
        addresses.on_message(mesh.link(peer), MESSAGES.encode(There({sought: address})))
    assert addresses.candidates(sought)[1:] == ["10.8.0.1:1", "10.9.9.9:2"]


@pytest.mark.parametrize(("relays", "away", "dead"), [(6, 1, 1), (13, 2, 4)])
def test_seats_that_were_unlisted_end_a_halt_when_they_return(relays, away, dead):
    network = Network(1, relays=relays, hosts=6, parameters=Parameters(epoch_seconds=120)).start()
    ids = list(network.relays)
    witness = network.relays[ids[-1]].ledger
    for relay in ids[:away]:
        network.machines[relay].crash()
    assert network.world.run_until(lambda: witness.roster.nodes.keys().isdisjoint(ids[:away]), 400)
    for relay in ids[away : away + dead]:
        network.machines[relay].crash()
    network.world.run(25)
    halted_at = witness.height
    assert not witness.leased() and len(witness.roster.epoch.committee) == relays
    for index, relay in enumerate(ids[:away]):
        move(network, relay, f"10.8.0.{index + 1}")
    assert network.world.run_until(lambda: witness.height > halted_at + 1 and witness.leased(), 15)


def test_a_relay_with_only_a_checkpoint_finds_founders_that_have_all_moved():
    network = Network(1, relays=4, hosts=6).start()
    for index, relay in enumerate(list(network.relays)):
        move(network, relay, f"10.8.0.{index + 1}")
        assert settles(network, 60)
    network.machines[relay].crash()
    ledger, store = network.relays[relay].ledger, network.world.machine("10.8.1.1").store
    checkpoints.trust(network.genesis, store, checkpoints.pack(ledger.head, ledger.roster))
    returned = start_at(network, relay, "10.8.1.1")
    network.world.run(30)
    assert returned.ready


def test_a_relay_takes_its_address_back_from_a_copy_that_has_stopped():
    network = Network(1, relays=6, hosts=6).start()
    relay, witness = next(iter(network.relays)), list(network.relays.values())[-1]
    copy_to(network, relay, "10.8.0.1")
    assert network.world.run_until(lambda: "10.8.0.1" in witness.ledger.roster.nodes[relay].address, 30)
    network.world.run(5)
    network.world.machine("10.8.0.1").crash()
    assert settles(network, 170)


@pytest.mark.parametrize("forwarded", [True, False])
def test_a_relay_knows_whether_its_listed_address_leads_to_it(forwarded):
    network = Network(1, relays=6, hosts=0, gateways=0).start()
    relay = min(network.relays)  # It dials all the others, so none has cause to dial it.
    (machine := network.machines[relay]).crash()
    back = start_at(network, relay, machine.ip, RELAY_PORT if forwarded else 1)
    assert network.world.run_until(lambda: back.reachability.unreachable, 60) != forwarded
    assert back.ready
    machine.listen(f"{machine.ip}:{RELAY_PORT}", back.key, back)
    network.world.run(5)
    assert not back.reachability.unreachable


def test_a_relay_learns_that_its_port_has_closed_since_it_started(monkeypatch):
    monkeypatch.setattr(reach, "UNDIALLED_SECONDS", 30)
    network = Network(1, relays=4, hosts=0, gateways=0).start()
    first, *others = network.relays.values()
    network.machines[first.key.id]._listeners.clear()
    assert network.world.run_until(lambda: first.reachability.unreachable, 60)
    network.world.run(60)
    assert not any(each.reachability.unreachable for each in others)

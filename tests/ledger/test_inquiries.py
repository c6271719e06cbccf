"""What it costs hosts while seats wait for more witnesses."""

from hearthnet.lab.network import Network
from hearthnet.ledger.follow.witness import Witness


def test_a_host_that_has_answered_is_not_asked_again(monkeypatch):
    asked, answer = [], Witness.on_inquiry
    monkeypatch.setattr(Witness, "on_inquiry", lambda *inquiry: asked.append(answer(*inquiry)))
    network = Network(1, relays=6, hosts=12, gateways=0).start()
    for host in list(network.hosts)[3:]:
        network.machines[host].pause()
    asked.clear()
    for relay in list(network.relays):
        network.machines[relay].crash()
        network.restart(relay)
    network.world.run(60)
    assert not any(relay.ledger.leased() for relay in network.relays.values())
    assert 0 < len(asked) <= 6 * 3 * 5  # For each seat, host and door.

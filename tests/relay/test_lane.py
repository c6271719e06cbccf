"""The ledger goes on whatever happens to forwarders' links, and strangers get little of its time."""

from hearthnet.crypto.signing import SigningKey
from hearthnet.lab.network import Network
from hearthnet.ledger.follow.messages import MESSAGES, WantMembership
from hearthnet.net.runtime import LANE
from hearthnet.relay.lane import STRANGERS_BURST
from tests.net.test_link import Recorder


def test_blocks_keep_their_pace_while_no_forwarder_reads_a_message():
    network = Network(1, relays=6, hosts=0, gateways=0).start()
    relays = network.relays.values()
    for relay in relays:
        relay.on_message = lambda link, message: None
    height = max(relay.ledger.height for relay in relays)
    network.world.run(60)
    assert all(relay.ledger.leased() and relay.ledger.height >= height + 29 for relay in relays)


def test_a_strangers_many_links_share_one_allowance():
    network, caller = Network(1, relays=4, hosts=0, gateways=0).start(), Recorder()
    relay, machine = next(iter(network.relays.values())), network.world.machine("10.9.0.1")
    for number in range(20):
        key = SigningKey(bytes([number]) * 32)
        link = machine.dial(relay.address + LANE, relay.key.id, key, caller)
        for _ in range(100):
            link.send(MESSAGES.encode(WantMembership(key.id, key.id)))
    network.world.run(1)
    assert len(caller.messages) == STRANGERS_BURST

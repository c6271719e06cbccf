"""Byzantine relays do tell each of their lies, so a run that survives them has shown something."""

from collections import defaultdict

from hearthnet.lab.byzantine import ByzantineRelay
from hearthnet.lab.network import Network
from hearthnet.lab.world import Machine
from hearthnet.ledger.follow.blocks import Kind
from hearthnet.ledger.follow.messages import MESSAGES, Heads, Proposal, Vote
from hearthnet.ledger.records import Parameters
from hearthnet.models.request import Message, Request
from hearthnet.models.standin import STANDIN, reference
from hearthnet.net.runtime import Link
from hearthnet.net.wire import LEDGER
from hearthnet.relay.core import Relay


def test_a_byzantine_relay_lies_and_no_one_is_misled() -> None:
    network = Network(
        1,
        relays=5,
        hosts=20,
        gateways=100,  # Each soon learns to avoid the liar.
        parameters=Parameters(block_seconds=0.5),
        build_relay=lambda index: Relay if index else ByzantineRelay,
    ).start()
    liar = next(iter(network.relays))
    blocks, votes, heads = defaultdict(set), defaultdict(set), defaultdict(set)

    def note(machine: Machine, link: Link, message: bytes) -> None:
        match MESSAGES.decode(message) if message[0] == LEDGER else None:
            case Proposal(height, view, _, parcel) if link.peer == liar:
                blocks[height, view].add(parcel and parcel.head.digest())
            case Vote(height, view, kind) if link.peer == liar:
                votes[height, view].add(kind)
            case Heads(steps):
                heads[steps[0].head.height].add(steps[0].head.digest())

    network.world.tap = note
    readings = []
    for seed in range(300):
        request = Request(STANDIN.name, (Message("user", "Hello"),), seed, 100)
        readings.append(network.ask(request, gateway=list(network.gateways.values())[seed % 100]))
        network.world.run(0.5)
    network.finish(*readings)

    assert any(len(proposed) > 1 for proposed in blocks.values())
    assert any({Kind.NULLIFY, Kind.FINALIZE} <= kinds for kinds in votes.values())
    assert any(len(shown) > 1 for shown in heads.values())
    assert network.relays[liar].counters()["tricks_total"] > 100
    for reading in readings:
        right = b"".join(token.text for token in reference(STANDIN, reading.request).tokens)
        assert reading.text == right.decode()

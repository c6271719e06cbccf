"""A relay learns from another whether it can be dialled, and can't aim that dial anywhere else."""

import pytest

from hearthnet.crypto.signing import SigningKey
from hearthnet.lab.world import World
from hearthnet.net.sockets import split_address
from hearthnet.net.wire import REACH, encode
from hearthnet.relay.core import MAX_LINKS_PER_NODE
from hearthnet.relay.reach import DIAL_BURST, Dialled, DialListed, DialMe, Inquiry, Responder, WantReport
from tests.net.test_link import Recorder
from tests.overlay.rig import town

ASKED, ASKER, OTHER = (SigningKey(bytes([number]) * 32) for number in range(3))


class Listener(Responder):
    opened = 0

    def __init__(self, runtime):
        super().__init__(runtime, None, lambda: None, lambda relay: None)

    def on_open(self, link):
        self.opened += 1

    def on_close(self, link):
        pass


def inquire(listening_as, times=1):
    world = World(seed=1)
    asked, asker = world.machine("10.0.0.1"), world.machine("10.0.0.2")
    asked.listen("10.0.0.1:7700", ASKED, Listener(asked))
    doorbell, replies = Listener(asker), []
    if listening_as:
        asker.listen("10.0.0.2:7701", listening_as, doorbell)
    for _ in range(times):
        Inquiry(asker, "10.0.0.1:7700", ASKED.id, DialMe(ASKER.id, 7701), replies.append)
    world.run(20)
    return replies, doorbell.opened


@pytest.mark.parametrize(("listening_as", "reached"), [(ASKER, True), (None, False), (OTHER, False)])
def test_only_the_asker_itself_at_that_port_counts_as_reached(listening_as, reached):
    assert inquire(listening_as)[0] == [Dialled("10.0.0.2", reached)]


def test_a_dial_that_connects_late_and_meets_silence_is_reported():
    world, replies = World(seed=1), []
    asked, asker, silent = (world.machine(f"10.0.0.{number}") for number in (1, 2, 3))
    world.delay = lambda *ends: 2.2 if silent in ends else 0.01
    asked.listen("10.0.0.1:7700", ASKED, Listener(asked))
    silent.listen("10.0.0.3:7701", ASKER, Listener(silent))
    silent.pause()
    dial = asked.dial
    asked.dial = lambda _, *rest: dial("10.0.0.3:7701", *rest)
    Inquiry(asker, "10.0.0.1:7700", ASKED.id, DialMe(ASKER.id, 7701), replies.append)
    world.run(20)
    assert replies == [Dialled("10.0.0.2", False)]


def test_a_dial_goes_only_to_the_machine_that_asked_whichever_node_it_names():
    world, replies = World(seed=1), []
    asked, named, stranger = (world.machine(f"10.0.0.{number}") for number in (1, 2, 3))
    asked.listen("10.0.0.1:7700", ASKED, responder := Listener(asked))
    responder._listed_address = {ASKER.id: "10.0.0.2:7701"}.get
    named.listen("10.0.0.2:7701", ASKER, doorbell := Listener(named))
    Inquiry(stranger, "10.0.0.1:7700", ASKED.id, DialMe(ASKER.id, 7701), replies.append)
    world.run(20)
    assert (replies, doorbell.opened) == ([Dialled("10.0.0.3", False)], 0)


def test_checks_from_beside_a_running_relay_leave_its_links_alone():
    network = town(relays=6)
    node, *others = network.gateway.ledger.roster.relays()
    running, port = network.relays[node.id], split_address(node.address)[1]
    links = running.mesh.open_links()
    for _ in range(MAX_LINKS_PER_NODE + 1):
        replies = []
        for other in others:
            Inquiry(running.runtime, other.address, other.id, DialMe(node.id, port), replies.append)
        network.world.run(10)
        assert [reply.reached for reply in replies] == [True] * len(others)
        assert running.mesh.open_links() == links


def test_a_flood_of_requests_makes_few_dials():
    replies, _ = inquire(ASKER, times=100)
    assert len(replies) == 100
    assert sum(bool(reply) for reply in replies) == DIAL_BURST


def test_a_flood_of_strangers_requests_does_not_stop_a_listed_relay_being_dialled():
    world = World(seed=1)
    asked, asker = world.machine("10.0.0.1"), world.machine("10.0.0.2")
    asked.listen("10.0.0.1:7700", ASKED, responder := Listener(asked))
    responder._listed_address = {ASKER.id: "10.0.0.2:7701"}.get
    asker.listen("10.0.0.2:7701", ASKER, doorbell := Listener(asker))
    for key, request in [(OTHER, DialMe(OTHER.id, 1))] * 100 + [(ASKER, DialListed())] * 100:
        asker.dial("10.0.0.1:7700", ASKED.id, key, Recorder()).send(bytes([REACH]) + encode(request))
        world.run(0.002)
    world.run(20)
    assert doorbell.opened == 1


@pytest.mark.parametrize("forked_at", [None, 22])
def test_a_relay_that_has_stopped_at_a_fork_reports_that_it_cannot_vote(forked_at):
    network, replies = town(), []
    relay = next(iter(network.relays.values()))
    relay.ledger.forked_at = lambda: forked_at
    address = relay.ledger.roster.nodes[relay.key.id].address
    Inquiry(network.world.machine("10.9.9.9"), address, relay.key.id, WantReport(), replies.append)
    network.world.run(5)
    assert ("two branches" in replies[0].obstacle) == bool(forked_at)

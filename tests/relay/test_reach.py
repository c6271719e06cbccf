"""A relay learns from another whether it can be dialled, and can't aim that dial anywhere else."""

import pytest

from hearthnet.crypto.signing import SigningKey
from hearthnet.lab.world import World
from hearthnet.relay.reach import DIAL_BURST, Dialled, DialListed, DialMe, Inquiry, Responder

ASKED, ASKER, OTHER = (SigningKey(bytes([number]) * 32) for number in range(3))


class Listener(Responder):
    opened = 0

    def __init__(self, runtime):
        super().__init__(runtime, None, lambda: None, lambda relay: None)

    def on_open(self, link):
        self.opened += 1

    def on_close(self, link):
        pass


def inquire(listening_as, asking_as=ASKER, times=1):
    world = World(seed=1)
    asked, asker = world.machine("10.0.0.1"), world.machine("10.0.0.2")
    asked.listen("10.0.0.1:7700", ASKED, Listener(asked))
    doorbell, replies = Listener(asker), []
    if listening_as:
        asker.listen("10.0.0.2:7701", listening_as, doorbell)
    for _ in range(times):
        Inquiry(asker, "10.0.0.1:7700", ASKED.id, asking_as, DialMe(7701), replies.append)
    world.run(20)
    return replies, doorbell.opened


@pytest.mark.parametrize(("listening_as", "reached"), [(ASKER, True), (None, False), (OTHER, False)])
def test_only_the_asker_itself_at_that_port_counts_as_reached(listening_as, reached):
    assert inquire(listening_as)[0] == [Dialled("10.0.0.2", reached)]


def test_an_anonymous_link_is_not_dialled_back():
    assert inquire(ASKER, asking_as=None) == ([""], 0)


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
    for key, request in [(OTHER, DialMe(1))] * 100 + [(ASKER, DialListed())] * 100:
        Inquiry(asker, "10.0.0.1:7700", ASKED.id, key, request, lambda reply: None)
        world.run(0.002)
    world.run(20)
    assert doorbell.opened == 1

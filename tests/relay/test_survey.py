"""What an entry tells gateways of 3,000 relays, and what they make of it."""

from random import Random
from types import SimpleNamespace

import pytest

from hearthnet.net.runtime import PeerError
from hearthnet.overlay.wire import cells
from hearthnet.relay.survey import Survey


class Peer:
    def __init__(self, peer=None):
        self.peer, self.sent = peer, []

    def send(self, cell):
        self.sent.append(cells.split(cell))

    def expect(self):
        pass


class Entry:
    def __init__(self, dead, slow=()):
        relays = [SimpleNamespace(id=number.to_bytes(32), number=number) for number in range(3000)]
        roster = SimpleNamespace(relays=lambda: relays, relay_numbers=range(3000))
        self.time, self.gateway, self.named = 0, Peer(), []
        self.survey = Survey(SimpleNamespace(now=lambda: self.time, random=Random(1).randbytes), roster, b"")
        self.links = {relay.number: Peer(relay.id) for relay in relays if relay.number not in dead}
        for number, link in self.links.items():
            self.survey.on_relay_link(link)
            self.time += number in slow
            self.survey.on_echoed(link, link.sent[0][1])
        self.survey.review()

    def tell(self):
        """Return the bytes that it took."""
        self.survey.review()
        self.survey.tell(self.gateway)
        bodies, self.gateway.sent = [body for _, _, body in self.gateway.sent], []
        for body in bodies:
            cells.read_avoid(body, self.named)
        return sum(map(len, bodies))


def test_an_entry_names_a_third_of_the_relays_and_the_dead_before_the_slow():
    entry = Entry(dead=range(2010, 3000), slow=range(150))
    entry.tell()
    assert len(entry.named) == 1000 and set(entry.named).issuperset(range(2010, 3000))


def test_a_gateway_is_sent_only_what_has_changed():
    entry = Entry(dead=range(900))
    assert (entry.tell(), entry.tell()) == (3600, 0)
    entry.survey.on_link_lost(entry.links[2000])
    entry.survey.on_relay_link(Peer((5).to_bytes(32)))
    assert entry.tell() == 8 and entry.named == sorted({*range(900), 2000} - {5})


@pytest.mark.parametrize("body", [bytes(5), cells.split(cells.avoid([cells.MAX_AVOIDED]))[2]])
def test_no_entry_can_fill_a_gateways_memory_with_names(body):
    with pytest.raises(PeerError):
        cells.read_avoid(body, list(range(cells.MAX_AVOIDED)))

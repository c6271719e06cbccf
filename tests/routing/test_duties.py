"""A host finds the listed texts that it should hold, with work that doesn't grow with the network's churn."""

from random import Random

import pytest
from msgspec.structs import replace

from hearthnet.host.texts import GRACE_SECONDS, REVIEW_SECONDS, Texts
from hearthnet.lab.scripted import ScriptedLedger, host_record
from hearthnet.lab.world import World
from hearthnet.ledger import ring
from hearthnet.ledger.bulletin import GRAINS, LEAST_WIDTH, Listing, Widened
from hearthnet.ledger.records import Epoch
from hearthnet.ledger.ring import COUNTERS
from hearthnet.ledger.roster import Departed, EpochSet, Listed
from hearthnet.models.outline import Outline
from hearthnet.models.profiles import MID
from hearthnet.models.standin import STANDIN, StandinEngine
from hearthnet.routing.hosts import Hosts
from hearthnet.routing.slots import Slots, counters
from tests.routing.test_slots import RULES


class Watched:
    """Host 0 of a scripted network. No one answers it, so `sought` has every text that was ever its duty."""

    def __init__(self, hosts, widths, uninvited=()):
        records = [host_record(n, STANDIN.name, 2500, n not in uninvited) for n in range(hosts)]
        self.world, self.ledger, self.host = World(1), ScriptedLedger(STANDIN, records), records[0]
        self.sought, self.bulletin, table = set(), self.ledger.roster.bulletin, Hosts(self.ledger)
        self.pool, machine = table.pool(STANDIN.name), self.world.machine("host")
        engine = StandinEngine(machine, STANDIN, MID)
        self.texts = Texts(
            machine,
            self.ledger,
            table,
            self.host.id,
            lambda: engine,
            None,
            lambda _, tag, __: self.sought.add(tag),
        )
        self.advance(
            Listing(n.to_bytes(4), b"text", STANDIN.name, b"", 0, ends=1, grains=width * GRAINS, public=True)
            for n, width in enumerate(widths)
        )

    def advance(self, changes):
        self.ledger.advance(list(changes))
        self.world.run(3)

    def widen(self, tag):
        self.advance([Widened(tag, self.bulletin[tag].grains + GRAINS, 0)])

    def farthest(self):
        opposite = (self.host.position + 2**63) % 2**64
        return min(self.ledger.roster.hosts(), key=lambda host: abs(host.position - opposite))

    def duties(self):
        def holders(entry):
            slots = Slots(self.pool, entry, self.ledger.roster, self.ledger.time)
            return *map(slots.slot, range(slots.width)), *counters(self.pool, entry.tag)

        return {tag for tag, entry in self.bulletin.items() if self.host in holders(entry)}


@pytest.mark.parametrize("uninvited", [(), range(1, 400, 2), range(0, 400, 2)], ids=["none", "others", "it"])
def test_a_host_finds_each_duty_that_churn_and_widening_bring(uninvited):
    random, network = Random(1), Watched(300, [40] * 20 + [0] * 280, uninvited)
    assert network.sought == (first := network.duties())
    for step, number in enumerate(random.sample(range(1, 300), 150)):
        network.advance([Departed(number)])
        if step % 3 == 0:
            new = 300 + step // 3
            network.advance([Listed(host_record(new, STANDIN.name, 2500, new not in uninvited))])
        for tag in random.sample(list(network.bulletin), 20):
            network.widen(tag)
        if step % 15 == 0:
            assert network.sought >= network.duties()
    assert not network.sought if 0 in uninvited else len(first) < len(network.sought) < 60


def test_a_host_looks_at_no_slot_when_a_far_host_leaves_and_at_one_when_a_text_gains_one(monkeypatch):
    network, looks = Watched(1000, [100] * 10), []
    has_slot = ring.has_slot
    monkeypatch.setattr(ring, "has_slot", lambda *given: looks.append(given[2]) or has_slot(*given))
    network.advance([Departed(network.farthest().number)])
    assert not looks
    network.widen(min(network.bulletin.keys() - network.sought))
    assert len([number for number in looks if number >= COUNTERS]) == 1 and len(looks) <= 1 + COUNTERS


def test_a_host_looks_at_no_slot_of_a_text_that_it_neither_holds_nor_could_fetch(monkeypatch):
    network, looks = Watched(200, [40] * 20), []
    network.advance(replace(entry, public=False, lapses=1) for entry in network.bulletin.values())
    assert {tag for tag in network.bulletin if network.texts.lacks(tag)} == network.duties() != set()
    has_slot = ring.has_slot
    monkeypatch.setattr(ring, "has_slot", lambda *given: looks.append(given) or has_slot(*given))
    network.advance([EpochSet(Epoch(1, network.ledger.time, bytes(32), (), {}), 0)])
    network.widen(min(network.bulletin))
    assert len(network.ledger.roster.bulletin) == 20 and not looks


def test_a_host_stays_a_slot_while_a_width_wavers_below_half_of_the_hosts():
    network, (family,) = Watched(200, [99 - LEAST_WIDTH] * 10), Outline.of(RULES).families
    entry = network.bulletin[min(network.bulletin.keys() - network.sought)]
    network.advance([replace(entry, text=family.ends[0].name)])
    network.texts.keep(entry.tag, RULES, family.ends[0])
    for width, stays in (100, True), (85, True), (70, False):
        network.advance([Widened(entry.tag, (width - LEAST_WIDTH) * GRAINS, 0)])
        network.world.run(GRACE_SECONDS + REVIEW_SECONDS)
        assert network.texts.is_slot(entry.tag) == stays


def test_a_host_finds_a_text_that_a_far_hosts_leaving_has_made_every_hosts_duty():
    network = Watched(201, [100 - LEAST_WIDTH] * 10)
    assert network.sought < network.bulletin.keys()
    network.advance([Departed(network.farthest().number)])
    assert all(
        Slots(network.pool, entry, network.ledger.roster, 0).everywhere for entry in network.bulletin.values()
    )
    assert network.sought == network.bulletin.keys()

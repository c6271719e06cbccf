"""A store is read on the event loop, so a read that waits for a stalled disk makes every query late."""

import random

import pytest

from hearthnet.lab.network import Network
from hearthnet.ledger.records import Parameters
from hearthnet.models.request import Message, Request
from hearthnet.net.store import MemoryStore, Resident


def reads_of_its_store(network, monkeypatch, node=None):
    store, reads = (node or network.gateway).runtime.store, []

    def noting(read):
        return lambda *words: reads.append(words) or read(*words)

    for name in ("get", "scan"):
        monkeypatch.setattr(store, name, noting(getattr(store, name)))
    return reads


def restart_all_relays(network):
    for relay in network.relays:
        network.machines[relay].crash()
    network.world.run(30)
    for relay in network.relays:
        network.restart(relay)
    network.world.run(30)


def test_a_gateway_follows_the_ledger_and_answers_without_reading_its_disk(monkeypatch):
    network = Network(seed=1, relays=10, hosts=8).start()
    reads, epoch = reads_of_its_store(network, monkeypatch), network.gateway.ledger.roster.epoch.number
    while network.gateway.ledger.roster.epoch.number == epoch:
        reading = network.ask(Request("standin", (Message("user", "Name a river."),), seed=7))
        network.finish(reading)
        assert reading.text
        network.world.run(30)
    assert reads == []


def test_nor_does_it_read_it_when_its_relays_have_restarted(monkeypatch):
    network = Network(seed=1, relays=10, hosts=8).start()
    reads = reads_of_its_store(network, monkeypatch)
    a_hosts = reads_of_its_store(network, monkeypatch, next(iter(network.hosts.values())))
    restart_all_relays(network)
    assert reads == a_hosts == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Memory holds only the newest heads")
def test_nor_when_it_has_followed_the_ledger_for_months(monkeypatch):
    monkeypatch.setattr("hearthnet.net.store.MAX_RESIDENT_ROWS", 2)
    network = Network(
        seed=1, relays=7, hosts=6, parameters=Parameters(epoch_seconds=12, committee_seats=4)
    ).start()
    network.world.run(90)
    network.restart(host := next(iter(network.hosts)))
    network.world.run(10)
    reads = reads_of_its_store(network, monkeypatch, network.hosts[host])
    restart_all_relays(network)
    assert reads == []


@pytest.mark.parametrize("rows", [1, 3, 100])
@pytest.mark.parametrize("seed", range(5))
def test_its_copy_in_memory_reads_as_the_store_does(monkeypatch, seed, rows):
    monkeypatch.setattr("hearthnet.net.store.MAX_RESIDENT_ROWS", rows)
    draw, store = random.Random(seed), MemoryStore(None)
    keys = [b"a", b"z", *(b"ledger/%c%d" % (table, row) for table in b"RT" for row in range(6))]
    store.write(dict.fromkeys(keys[::2], b"from before"))
    copy = Resident(store)
    for _ in range(200):
        copy.write({key: draw.choice([None, b"", draw.randbytes(2)]) for key in draw.sample(keys, 2)})
        span = draw.choice(keys), draw.choice(keys), draw.randrange(1, 9)
        assert copy.scan(*span) == store.scan(*span) and copy.get(span[0]) == store.get(span[0])

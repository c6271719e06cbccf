"""A store is read on the event loop, so a read that waits for a stalled disk makes every query late."""

import random

import pytest

from hearthnet.lab.network import Network
from hearthnet.models.request import Message, Request
from hearthnet.net.store import MemoryStore, Resident


def reads_of_its_store(network, monkeypatch, node=None):
    store, reads = (node or network.gateway).runtime.store, []

    def noting(read):
        return lambda *words: reads.append(words) or read(*words)

    for name in ("get", "scan"):
        monkeypatch.setattr(store, name, noting(getattr(store, name)))
    return reads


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
    for relay in network.relays:
        network.machines[relay].crash()
    network.world.run(30)
    for relay in network.relays:
        network.restart(relay)
    network.world.run(30)
    assert reads == a_hosts == []


@pytest.mark.parametrize("seed", range(5))
def test_its_copy_in_memory_reads_as_the_store_does(seed):
    draw, store = random.Random(seed), MemoryStore(None)
    store.write({b"c": b"from before"})
    copy, keys = Resident(store), [bytes([letter]) for letter in b"abcdefgh"]
    for _ in range(200):
        copy.write({key: draw.choice([None, b"", draw.randbytes(2)]) for key in draw.sample(keys, 2)})
        span = draw.choice(keys), draw.choice(keys), draw.randrange(1, 9)
        assert copy.scan(*span) == store.scan(*span) and copy.get(span[0]) == store.get(span[0])

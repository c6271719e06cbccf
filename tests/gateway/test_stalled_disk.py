"""A store is read on the event loop, so a read that waits for a stalled disk makes every query late."""

import pytest

from hearthnet.lab.network import Network
from hearthnet.models.request import Message, Request


def reads_of_its_store(network, monkeypatch):
    store, reads = network.gateway.runtime.store, []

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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It reads the heads that it can show to relays")
def test_nor_does_it_read_it_when_its_relays_have_restarted(monkeypatch):
    network = Network(seed=1, relays=10, hosts=8).start()
    reads = reads_of_its_store(network, monkeypatch)
    for relay in network.relays:
        network.machines[relay].crash()
    network.world.run(30)
    for relay in network.relays:
        network.restart(relay)
    network.world.run(30)
    assert reads == []

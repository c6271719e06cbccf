"""Slow disks should cost only time."""

import pytest

from hearthnet.lab.ledgersim.cluster import Cluster
from hearthnet.lab.network import Network
from hearthnet.ledger.follow.alarm import Alarm
from hearthnet.ledger.follow.blocks import Kind
from hearthnet.ledger.records import Parameters
from hearthnet.net.sqlite_store import SHARING_SECONDS, SLOW_SECONDS
from hearthnet.net.store import apply_batch

LAPSES = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="A lease must outlast four syncs, and sometimes five"
)


def slow_down(machine, sync_seconds):
    """As on a real disk, commits take turns. Each takes one sync, as `test_marks.py` shows.

    One for which no one waits is held back, as `test_sqlite_store.py` shows.
    """
    queued, busy = [], []

    def write(batch, durable=None):
        apply_batch(machine.store.items, batch)
        queued.append((batch, durable))
        plan()

    def plan():
        awaited = any(durable for _, durable in queued) or sync_seconds <= SLOW_SECONDS
        if queued and not busy and (awaited or not start.is_set):
            start.set(0 if awaited else SHARING_SECONDS)

    def commit():
        busy[:], queued[:] = queued, []
        machine.call_later(any(batch for batch, _ in busy) * sync_seconds, confirm)

    def confirm():
        for durable in filter(None, (durable for _, durable in busy)):
            machine.call_later(0, durable)
        busy.clear()
        plan()

    start = Alarm(machine, commit)
    machine.store.write = write


@pytest.mark.parametrize(
    ("seeds", "sync_seconds"),
    [((1, 2, 3), 1.5), ((1,), 2.0), ((1, 2, 3), 3.0), pytest.param(range(1, 9), 4.0, marks=LAPSES)],
)
def test_no_lease_lapses_while_every_relays_syncs_are_slow(seeds, sync_seconds):
    assert not any(lapses(seed, sync_seconds) for seed in seeds)


def lapses(seed, sync_seconds):
    network = Network(seed, relays=6, hosts=0, gateways=0).start()
    network.world.run(10)
    for relay in network.relays:
        slow_down(network.machines[relay], sync_seconds)
    ledgers = [relay.ledger for relay in network.relays.values()]
    return network.world.run_until(lambda: not all(ledger.leased() for ledger in ledgers), 200)


def test_disks_that_are_unequally_slow_fail_no_view():
    network = Network(1, relays=6, hosts=0, gateways=0).start()
    for place, relay in enumerate(network.relays):
        slow_down(network.machines[relay], 1 + place / 8)
    network.world.run(30)
    ledgers = [relay.ledger for relay in network.relays.values()]
    before = ledgers[0].height
    assert not network.world.run_until(
        lambda: any(
            ledger.member.core.has_voted(view, Kind.NULLIFY) for ledger in ledgers for view in (0, 1)
        ),
        100,
    )
    assert ledgers[0].height >= before + 10


def test_dead_leaders_cost_no_more_beside_slow_disks():
    network = Network(1, relays=7, hosts=0, gateways=0).start()
    for relay in network.relays:
        slow_down(network.machines[relay], 0.15)
    network.world.run(20)
    watched, *dead = list(network.relays)[:3]
    for relay in dead:
        network.machines[relay].crash()
    before = (ledger := network.relays[watched].ledger).height
    network.world.run(60)
    assert ledger.height >= before + 27


def slowed(seed, *sync_seconds):
    """The world and the ledgers, a minute after the disks have become slow."""
    network = Network(seed, relays=len(sync_seconds), hosts=0, gateways=0).start()
    network.world.run(10)
    for relay, seconds in zip(network.relays, sync_seconds, strict=True):
        slow_down(network.machines[relay], seconds)
    network.world.run(60)
    return network.world, [relay.ledger for relay in network.relays.values()]


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_fast_seats_wait_for_slow_ones_that_a_quorum_needs(seed):
    world, (ledger, *_) = slowed(seed, 0.01, 0.01, 0.01, 2, 2, 2)
    before = ledger.height
    world.run(100)
    assert ledger.height >= before + 12


def test_a_block_takes_two_syncs():
    world, (ledger, *_) = slowed(1, *[3] * 6)
    before = ledger.height
    world.run(120)
    assert ledger.height >= before + 18


def test_a_seat_that_no_quorum_needs_lengthens_no_view():
    _, (ledger, *_) = slowed(1, 0.01, 0.01, 0.01, 2)
    assert ledger.voter.slowness() == 0


UNSEEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the disk is tested once a heartbeat")


@pytest.mark.parametrize("seconds", [pytest.param(1, marks=UNSEEN), 8])
def test_a_relay_whose_disk_has_hung_tells_expel_that_it_cannot_vote(seconds):
    cluster = Cluster(1, 4, 0, Parameters()).start()
    cluster.world.run(16)
    slow_down((relay := cluster.relays[0]).machine, 3600)
    cluster.world.run(seconds)
    assert "A write has not finished" in (relay.ledger.obstacle() or "")

"""A replica in its own process: the forwarder's lease ends with it, and another takes its place."""

import asyncio
import os
import shutil
import signal
import subprocess
import sys
import time

import psutil
import pytest

from hearthnet.ledger.follow import checkpoints, marks
from hearthnet.ledger.follow.messages import MESSAGES, Follow, Heads, WantMembership
from hearthnet.node.service import wait_until
from hearthnet.relay import ledger_process
from tests.relay import rig
from tests.relay.rig import LEASE_SECONDS

pytestmark = pytest.mark.real

FORWARDER = """
import asyncio, pathlib, sys
from tests.relay import rig

async def run():
    with rig.ledger_process(rig.Folder(pathlib.Path(sys.argv[1]))):
        await asyncio.sleep(300)

asyncio.run(run())
"""


class Caller:
    """An anonymous link."""

    peer, address, backlog, closed = None, "192.0.2.1", 0, False

    def __init__(self):
        self.replies = []
        self.send = self.replies.append

    def close(self):
        self.closed = True


@pytest.fixture
def folder(tmp_path):
    return rig.found(tmp_path)


@pytest.fixture
def with_ledger(folder):
    """Runs a scene beside the only relay of a network, once that holds a lease."""

    async def run(scene, *parts):
        with rig.ledger_process(folder, *parts) as ledger:
            assert await wait_until(ledger.leased, 60)
            await scene(ledger, lambda: checkpoints.read(folder.genesis, folder.checkpoint))
        with pytest.raises(ProcessLookupError):
            os.kill(ledger.pid, 0)

    return lambda *arguments: asyncio.run(run(*arguments))


def floor_of(folder):
    block = marks.read(folder.mark).block
    return block.head.height if block else 0


def soon(condition):
    """No loop turns meanwhile."""
    return any(condition() or time.sleep(0.05) for _ in range(1200))


def test_it_feeds_links_and_closes_one_that_breaks_the_protocol(with_ledger):
    async def scene(ledger, saved):
        caller, pages = Caller(), []
        ledger.on_message(caller, MESSAGES.encode(Follow(0, whole=False)))
        ledger.on_message(caller, b"\x02nonsense")
        ledger.verdicts(0, pages.append)
        assert await wait_until(lambda: caller.closed and pages, 60)
        assert isinstance(MESSAGES.decode(caller.replies[0]), Heads) and pages == [[]]
        assert await wait_until(
            lambda: saved()[1].epoch.number > 1 and saved()[1].epoch == ledger.roster.epoch, 60
        )

    with_ledger(scene)


@pytest.mark.parametrize("address", ["192.0.2.1", "192.0.2.2"])
def test_one_addresss_flood_holds_up_no_other_link(with_ledger, address):
    """The flood is ten seconds of work, and the quiet link's request comes behind all of it."""

    async def scene(ledger, saved):
        flood, quiet = [Caller() for _ in range(50)], Caller()
        quiet.address, request, ahead = address, MESSAGES.encode(WantMembership(bytes(32))), []
        quiet.send = lambda _: ahead.append(sum(len(link.replies) for link in flood))
        for link in (*flood * 64, quiet):
            ledger.on_message(link, request)
        assert await wait_until(lambda: ahead, 60) and ahead[0] < 50 * 16

    with_ledger(scene, rig.SlowToCheck)


def test_it_says_who_is_a_member_and_one_that_dies_says_neither(with_ledger, folder):
    async def scene(ledger, saved):
        found = []
        for node in folder.key.id, bytes(32):
            ledger.find_member(node, found.append)
        assert await wait_until(lambda: len(found) == 2, 60)
        os.kill(ledger.pid, signal.SIGKILL)
        ledger.find_member(folder.key.id, found.append)
        assert await wait_until(lambda: len(found) == 3, 60) and found == [True, False, None]

    with_ledger(scene)


def test_a_page_is_repeated_once_to_each_link_without_the_replica_and_only_until_the_next_block(with_ledger):
    async def scene(ledger, saved):
        first, second, request = Caller(), Caller(), MESSAGES.encode(Follow(0, whole=False))

        def ask_again(page):
            first.replies.append(page)
            ledger.on_message(second, request)
            ledger.on_message(second, request)
            first.replies.extend(second.replies)

        first.send = ask_again
        ledger.on_message(first, request)
        assert await wait_until(lambda: first.replies, 60)
        assert first.replies == [first.replies[0]] * 2
        height, late = ledger.height, Caller()
        assert await wait_until(lambda: len(second.replies) == 2 and ledger.height > height + 2, 60)
        ledger.on_message(late, request)
        assert not late.replies
        assert await wait_until(lambda: late.replies, 60)

    with_ledger(scene)


def test_blocks_are_made_and_stored_while_the_forwarders_loop_stands_still(with_ledger, folder):
    async def scene(ledger, saved):
        assert soon(lambda: floor_of(folder) > ledger.height + 10)
        assert psutil.Process(ledger.pid).nice() == psutil.Process().nice()

    with_ledger(scene)


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux tells")
def test_the_ledger_stops_for_a_forwarder_that_hangs_but_not_for_a_busy_one(with_ledger, folder):
    async def scene(ledger, saved):
        give_up, target = time.monotonic() + 30, floor_of(folder) + 30
        while floor_of(folder) < target:
            assert time.monotonic() < give_up
        time.sleep(1.5)
        assert floor_of(folder) <= target + 3

    with_ledger(scene, rig.Replica, rig.impatient)


def test_the_ledger_is_paused_and_killed_with_its_forwarder_and_holds_the_lock_as_long(folder):
    with subprocess.Popen([sys.executable, "-c", FORWARDER, folder.path]) as forwarder:
        try:
            assert soon(lambda: floor_of(folder) > 15)
            (ledger,) = psutil.Process(forwarder.pid).children()
            assert str(folder.path / "lock") in [file.path for file in ledger.open_files()]
            forwarder.send_signal(signal.SIGSTOP)
            paused_at = floor_of(folder)
            time.sleep(1.5)
            assert floor_of(folder) <= paused_at + 3  # Of fifteen that were due.
            forwarder.send_signal(signal.SIGCONT)
            assert soon(lambda: floor_of(folder) > paused_at + 5)
            ledger.suspend()  # So it can't notice anything by itself.
        finally:
            forwarder.kill()
    assert soon(lambda: folder.lock.holder() is None)


def test_the_replicas_process_frees_past_heights_by_the_clock(with_ledger):
    async def scene(ledger, saved):
        assert await wait_until(lambda: ledger.height > 30, 60)
        assert int(ledger._status.obstacle) < 15

    with_ledger(scene, rig.CountingMembers, rig.collecting_only_by_the_clock)


def test_a_replica_is_not_killed_for_a_long_step(with_ledger, monkeypatch):
    monkeypatch.setattr(ledger_process, "PING_SECONDS", 1 / ledger_process.HUNG_PINGS)

    async def scene(ledger, saved):
        labourer, height = ledger.pid, ledger.height
        ledger.submit(b"")
        assert await wait_until(lambda: ledger.height > height + 10, 60)
        assert ledger.pid == labourer

    with_ledger(scene, rig.Labouring)


def test_a_replica_that_hangs_extends_no_lease_and_is_replaced(with_ledger, monkeypatch):
    monkeypatch.setattr(ledger_process, "HUNG_PINGS", 2 * LEASE_SECONDS + 2)

    async def scene(ledger, saved):
        os.kill(hung := ledger.pid, signal.SIGSTOP)
        await asyncio.sleep(LEASE_SECONDS + 0.1)
        height = ledger.height
        assert not ledger.leased()
        for _ in range(1000):
            ledger.on_message(Caller(), bytes(10_000))
        assert ledger._pipe.unsent < 10_000
        assert await wait_until(ledger.leased, 60)
        assert ledger.pid != hung and ledger.height > height and not ledger.obstacle()

    with_ledger(scene)


@pytest.mark.parametrize("fault", ["killed", "store lost"])
def test_a_replica_that_ends_is_replaced_and_keeps_its_floor(with_ledger, folder, fault):
    async def scene(ledger, saved):
        assert await wait_until(lambda: saved()[0].height > 5, 60)
        former, floor, height = ledger.pid, saved()[0].height, ledger.height
        if fault == "killed":
            os.kill(former, signal.SIGKILL)
            assert await wait_until(lambda: ledger.pid != former and ledger.height > height + 3, 60)
        else:
            os.kill(former, signal.SIGKILL)
            shutil.rmtree(folder.store_path.parent)
            assert await wait_until(ledger.contacts, 60) and not ledger.leased()
        assert saved()[0].height >= floor

    with_ledger(scene)


def test_a_store_that_cannot_be_reopened_is_named_and_tried_again_without_haste(with_ledger, folder):
    async def scene(ledger, saved):
        state, away, height = folder.store_path.parent, folder.path / "away", ledger.height
        os.kill(ledger.pid, signal.SIGKILL)
        state.rename(away)
        state.touch()
        assert await wait_until(lambda: f"can't make {state}" in (ledger.obstacle() or ""), 15)
        failed = ledger.pid
        await asyncio.sleep(1.5)
        assert ledger.pid == failed
        state.unlink()
        away.rename(state)
        assert await wait_until(lambda: ledger.height > height + 3 and not ledger.obstacle(), 60)

    with_ledger(scene)


def test_a_dead_replica_is_replaced_under_a_launcher_that_ignores_children(with_ledger):
    async def scene(ledger, saved):
        former, height = ledger.pid, ledger.height
        os.kill(former, signal.SIGKILL)
        assert await wait_until(lambda: ledger.pid != former and ledger.height > height + 3, 60)

    before = signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    try:
        with_ledger(scene)
    finally:
        signal.signal(signal.SIGCHLD, before)

"""On real processes: no recovery or waiver resumes without a witness, and a club can always find one."""

import shutil
import subprocess
import sys
import time
from pathlib import Path

import pytest

from hearthnet.lab.devnet import wait_for
from hearthnet.node.client import read_verdicts
from tests.cli.person import Person
from tests.cli.test_recover import each
from tests.devnet import Devnet

pytestmark = pytest.mark.real

# Longer than any wait of a roll call, after which a relay that needed no witness would have resumed.
WATCH_SECONDS = 20
WITHOUT_THE_FOUR_WEEKS = (
    "import runpy; from hearthnet.ledger.consensus import recovery; recovery.AWAY_SECONDS = 0; "
    "runpy.run_module('hearthnet', run_name='__main__')"
)


class Club:
    """Four relays and five hosts, all of them founders. Three hosts are the usual number of witnesses."""

    def __init__(self, net: Devnet, home: Path) -> None:
        self.net, self.home, self.person = net, home, Person(home, net)
        self.relays, self.hosts = net.relays, net.hosts
        net.kill(net.gateway)  # It would show relays the later blocks, which no one else is to do here.

    def stop(self, *nodes) -> None:
        each(self.net.kill, nodes)

    def start(self, *nodes) -> None:
        for node in nodes:
            self.net.restart(node)
        for node in nodes:
            wait_for(node.status, 90, "a node to start")

    def cut_power(self, returning=()) -> None:
        self.stop(*self.relays, *self.hosts)
        self.start(*self.relays, *returning)

    def recover(self, node, *words, status=0) -> str:
        return self.person.run("recover", *words, "--dir", node.dir, status=status)

    def apply_recovery(self, *options) -> None:
        """At the first relay, which is left stopped."""
        first, draft = self.relays[0], self.home / "recovery.bin"
        self.recover(first, "draft", draft, *options)
        each(lambda node: self.recover(node, "sign", draft, *options), [first, *self.hosts[:4]])
        self.stop(first)
        self.recover(first, "apply", draft)

    def waive(self, *options) -> None:
        """At every relay. They are left stopped."""
        self.stop(*self.relays)
        command = [sys.executable, "-c", WITHOUT_THE_FOUR_WEEKS, "recover", "waive", *options, "--dir"]
        each(lambda node: subprocess.run([*command, node.dir], check=True), self.relays)

    def take_snapshots(self) -> None:
        for node in self.relays:
            shutil.copytree(node.dir, f"{node.dir}.snapshot")

    def restore_snapshots(self) -> None:
        for node in self.relays:
            shutil.rmtree(node.dir)
            shutil.move(f"{node.dir}.snapshot", node.dir)

    def ban_a_host(self) -> None:
        banned, *others = self.hosts
        before = len(read_verdicts(others[0].url, 15))
        voters = [*self.relays, others[0]]
        each(
            lambda node: self.person.run("network", "expel", banned.id, "--force", "--dir", node.dir), voters
        )
        wait_for(lambda: all(read_verdicts(node.url, 15)[before:] for node in others), 60, "the ban")

    def await_blocks(self, *nodes) -> None:
        """At these nodes, or else at every relay."""
        nodes, height = nodes or self.relays, max(node.status()["height"] for node in nodes or self.relays)

        def goes_on(node) -> bool:
            return (status := node.status())["leased"] and status["height"] > height + 2

        wait_for(lambda: all(map(goes_on, nodes)), 90, "the ledger to resume")

    def advice_while_it_waits(self) -> str:
        """What `hearthnet status` says at the first relay, whose ledger must not move."""
        first = self.relays[0]
        time.sleep(WATCH_SECONDS)
        assert not first.status()["leased"], "it resumed"
        wait_for(lambda: "member hosts" in str(first.status()["problems"]), 60, "the relay's advice")
        return self.person.run("status", "--dir", first.dir, status=1)


@pytest.fixture
def club(tmp_path):
    with Devnet(tmp_path / "net", "--relays", 4, "--hosts", 5, "--set", "block_seconds=0.5") as net:
        yield Club(net, tmp_path)


def test_a_caretaker_that_starts_at_once_and_out_of_reach_waits(club):
    caretaker, *others = club.relays
    club.stop(*others)
    club.apply_recovery()
    club.start(*others)
    club.await_blocks(*others, *club.hosts)
    club.stop(*others, *club.hosts)
    club.start(caretaker)
    assert "0 have, and 3 more must" in club.advice_while_it_waits()
    club.start(*others, *club.hosts)
    club.await_blocks()
    assert len(caretaker.status()["committee"]) == 4


def test_snapshots_that_return_within_a_minute_of_their_recovery_wait(club):
    club.cut_power()
    club.apply_recovery()
    club.stop(*club.relays)
    club.take_snapshots()
    club.start(*club.relays, *club.hosts)
    club.await_blocks()
    club.ban_a_host()
    club.stop(*club.relays, *club.hosts)
    club.restore_snapshots()
    club.start(*club.relays)
    assert "hearthnet recover draft FILE --witnesses 1" in club.advice_while_it_waits()


def test_snapshots_that_return_within_a_week_of_their_waiver_wait(club):
    club.stop(*club.relays, *club.hosts)
    assert "28 more days" in club.recover(club.relays[0], "waive", status=1)
    club.waive()
    club.take_snapshots()
    club.start(*club.relays, club.hosts[0])
    club.await_blocks()
    club.start(*club.hosts[1:])
    club.ban_a_host()
    club.stop(*club.relays, *club.hosts)
    club.restore_snapshots()
    club.start(*club.relays)
    assert "0 have, and 1 more must" in club.advice_while_it_waits()


def test_founders_recover_a_club_with_one_host_left(club):
    club.cut_power(returning=club.hosts[:1])
    assert "hearthnet recover draft FILE --witnesses 1" in club.advice_while_it_waits()
    club.apply_recovery("--witnesses", 1)
    assert "add --witnesses 1" in club.recover(club.hosts[4], "sign", club.home / "recovery.bin", status=1)
    club.start(club.relays[0])
    club.await_blocks()


def test_founders_recover_a_club_whose_hosts_have_all_lost_their_stores(club):
    club.cut_power()
    for host in club.hosts:
        shutil.rmtree(Path(host.dir, "state"))
    club.start(*club.hosts)
    assert "5 don't count" in (advice := club.advice_while_it_waits()) and "--empty-hosts" in advice
    assert f"--empty-hosts {club.hosts[0].id}" in str(club.hosts[0].status()["problems"])
    club.apply_recovery("--empty-hosts", *(host.id for host in club.hosts[:3]))
    club.start(club.relays[0])
    wait_for(lambda: all(host.status()["ready"] for host in club.hosts), 120, "the hosts to serve")


@pytest.mark.parametrize("short", [False, True])
def test_operators_restart_a_club_on_the_word_of_a_host_that_is_new(club, short):
    club.cut_power()
    share = "network", "share", "--dir", club.relays[0].dir
    if short:
        link = club.person.short_link(club.relays[0].dir)
    else:
        club.person.run(*share, "--out", link := club.home / "link.json")
    joining = "host", "--join", link, "--http", club.person.http
    with club.person.start(*joining, log=subprocess.DEVNULL) as newcomer:
        try:
            wait_for(club.person.status, 90, "the new host")
            club.waive("--empty-hosts", club.person.status()["id"])
            club.start(*club.relays)
            club.await_blocks()
        finally:
            newcomer.kill()

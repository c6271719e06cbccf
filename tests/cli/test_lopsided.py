"""A real network in which one founder of four has invited every other relay."""

import re

import pytest

from hearthnet.lab.devnet import wait_for
from hearthnet.lab.launch.churn import Inviters
from tests.cli.person import Person
from tests.devnet import Devnet

pytestmark = pytest.mark.real


@pytest.fixture(autouse=True)
def one_inviter(monkeypatch):
    invite = Inviters.invite
    monkeypatch.setattr(
        Inviters,
        "invite",
        lambda self, guest, members: invite(
            self, guest, [each for each in members if each.name == "relay-0"]
        ),
    )


def await_guests(net: Devnet, guests: list) -> None:
    """Until they have been listed for three epochs."""
    wait_for(lambda: all(guest.status()["ready"] for guest in guests), 120, "the guests")
    height = net.relays[0].status()["height"]
    wait_for(lambda: net.relays[0].status()["height"] > height + 48, 120, "three epochs")


def test_commands_count_seats_and_a_recovery_ends_a_halt(tmp_path):
    settings = ("--set", "block_seconds=0.5", "--set", "epoch_seconds=8", "--set", "founder_quota=64")
    with Devnet(tmp_path / "net", "--relays", 4, "--hosts", 7, *settings) as net:
        person, (first, second, other, last) = Person(tmp_path, net), net.relays
        guests = [net.add("relay") for _ in range(3)]

        def run(node, *words, status=0):
            return person.run(*words, "--dir", node.dir, status=status)

        await_guests(net, guests)
        assert set(first.status()["committee"]) == {node.id for node in (first, second, other, last)}
        shown = run(first, "status", "--network")
        assert "4 of 4 seats can vote, and a block takes 3" in shown and "Only 4 of 7 relays" in shown

        net.kill(second)
        wait_for(lambda: first.status()["spare_seats"] == other.status()["spare_seats"] == 0, 60, "the loss")
        shown = run(first, "status", status=1)
        assert "one loss from halting" in shown and "It can lose none." in shown
        # Two checks refuse this. Which comes first depends on whether the relays that it asks have noticed.
        assert re.search("the ledger [wc]ould halt", run(other, "leave", status=1))
        height = first.status()["height"]
        net.kill(guests[0])
        wait_for(lambda: first.status()["height"] > height + 4, 60, "blocks from a bare quorum")

        net.kill(other)
        wait_for(lambda: not first.status()["leased"], 60, "the halt")
        run(last, "recover", "draft", file := tmp_path / "recovery")
        for node in (first, last, *net.hosts[:4]):
            run(node, "recover", "sign", file)
        net.kill(last)
        run(last, "recover", "apply", file)
        last = net.restart(last)
        wait_for(lambda: last.status()["leased"] and first.status()["leased"], 60, "the recovery")


def test_leave_and_expel_count_only_relays_that_answer(tmp_path):
    with Devnet(tmp_path / "net", "--relays", 4, "--hosts", 5, "--set", "block_seconds=0.5") as net:
        person, (first, second, third, last) = Person(tmp_path, net), net.relays
        guest = net.add("relay")
        wait_for(lambda: guest.status()["ready"], 120, "the guest")
        net.kill(guest)
        assert "a relay to spare" in person.run("leave", "--dir", second.dir, status=1)

        def expel(node, *words, status=0):
            return person.run("network", "expel", node.id, *words, "--dir", first.dir, status=status)

        assert "is counted" in expel(second)
        net.kill(last)
        assert "the ledger could halt" in expel(third, status=1)
        assert "is counted" in expel(last)
        assert "is counted" in expel(third, "--force")
        assert "withdrawn" in person.run("network", "withdraw-votes", "--dir", first.dir)
        assert "No vote is open" in person.run("network", "votes", "--dir", first.dir)

"""A real network in which one founder of four has invited every other relay, so that seats repeat."""

import pytest

from hearthnet.lab.devnet import Devnet, wait_for
from hearthnet.lab.launch.churn import Inviters
from tests.cli.person import Person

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


def test_commands_count_votes_and_a_recovery_keeps_repeated_seats(tmp_path):
    settings = ("--set", "block_seconds=0.5", "--set", "epoch_seconds=8", "--set", "founder_quota=64")
    with Devnet(tmp_path / "net", "--relays", 4, "--hosts", 7, *settings) as net:
        person, (first, heavy, other, last) = Person(tmp_path, net), net.relays
        guests = [net.add("relay") for _ in range(3)]

        def run(node, *words, status=0):
            return person.run(*words, "--dir", node.dir, status=status)

        wait_for(lambda: len(first.status()["committee"]) == 7, 120, "seats for the guests")
        wait_for(lambda: first.status()["spare_seats"] == other.status()["spare_seats"] == 4, 60, "a count")
        assert first.status()["repeated_seats"] == {node.id: 3 for node in (heavy, other, last)}
        assert "13 seats, of which this relay has 3" in run(heavy, "status")
        assert "13 of 13 seats can vote, and a block takes 9" in run(first, "status", "--network")

        net.kill(heavy)
        wait_for(lambda: first.status()["spare_seats"] == other.status()["spare_seats"] == 1, 60, "the loss")
        shown = run(first, "status", status=1)
        assert "one loss from halting" in shown and "It can lose 1 more seat." in shown
        assert "the ledger would halt" in run(other, "leave", status=1)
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


def test_leave_keeps_a_relay_whose_seats_would_pass_to_one_that_is_down(tmp_path):
    settings = ("--set", "block_seconds=0.5", "--set", "epoch_seconds=8", "--set", "founder_quota=64")
    with Devnet(tmp_path / "net", "--relays", 4, "--hosts", 7, *settings) as net:
        person, founders = Person(tmp_path, net), net.relays[:]
        guests = [net.add("relay") for _ in range(5)]
        wait_for(lambda: all(each.status()["spare_seats"] == 5 for each in founders), 120, "16 seats")
        status = founders[0].status()
        leaver = next(each for each in founders if status["repeated_seats"].get(each.id) == 3)
        unseated, *seated = sorted(guests, key=lambda guest: guest.id in status["committee"])
        for guest in (unseated, *seated[:2]):
            net.kill(guest)
        assert "would pass to relays that are down" in person.run("leave", "--dir", leaver.dir, status=1)

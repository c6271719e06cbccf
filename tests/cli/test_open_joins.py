"""A newcomer's first commands, and a restored host's."""

import shutil
from pathlib import Path

import pytest

from hearthnet.lab.devnet import wait_for
from tests.cli.person import Person
from tests.devnet import Devnet
from tests.ledger.test_witness_limits import given

pytestmark = pytest.mark.real

CLUB = "--relays", 4, "--hosts", 6, "--set", "block_seconds=0.5"


def output_of(person: Person, *words) -> str:
    with person.start(*words) as process:
        try:
            return process.communicate(timeout=90)[0]
        finally:
            process.kill()


def test_a_card_for_a_relay_that_cannot_be_reached_leaves_the_link_for_a_host(tmp_path):
    with Devnet(tmp_path / "net", *CLUB) as net:
        friend, file = Person(tmp_path / "friend", net), tmp_path / "link"
        given("Wrote" in output_of(friend, "network", "invite", "--out", file, "--dir", net.hosts[0].dir))
        closed = "--address", friend.address, "--listen", friend.unused
        output_of(friend, "card", "relay", "--join", file, *closed)
        given("run a host" in output_of(friend, "relay", *closed, "--http", friend.http))
        assert "has been used" not in output_of(friend, "card", "host", "--join", file)


def test_a_restored_host_says_why_a_halted_ledger_does_not_count_it(tmp_path):
    with Devnet(tmp_path / "net", *CLUB) as net:
        person, lost, relays = Person(tmp_path, net), net.hosts[:4], net.relays
        for node in *lost, *relays:
            net.kill(node)
        (folder := person.home / "host").mkdir()
        for key in Path(lost[0].dir).glob("*.key"):
            shutil.copy(key, folder)
        for relay in relays:
            net.restart(relay)
        with person.start("host", *person.join, "--model", "standin") as host:
            try:
                wait_for(lambda: "halted" in str(person.status()["problems"]), 90, "the halt")
                problems = person.status()["problems"]
            finally:
                host.kill()
        assert any("restored" in each["text"] + each["remedy"] for each in problems)

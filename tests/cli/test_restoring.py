"""A relay whose folder holds only its two keys again."""

import shutil
from pathlib import Path

import pytest

from hearthnet.lab.devnet import wait_for
from hearthnet.node.folder import Folder
from tests.cli.person import Person
from tests.devnet import Devnet

pytestmark = pytest.mark.real


def test_an_unlisted_relay_comes_back_from_its_keys_and_a_fresh_file_without_an_invitation(tmp_path):
    with Devnet(tmp_path / "net", "--relays", 7, "--hosts", 6, "--set", "block_seconds=0.5") as net:
        person, (lost, other, *_) = Person(tmp_path, net), net.relays
        net.leave(lost)
        person.run("network", "share", "--out", tmp_path / "fresh.json", "--dir", other.dir)
        (tmp_path / "relay").mkdir()
        for key in ("node.key", "operator.key"):
            shutil.copy(Path(lost.dir) / key, tmp_path / "relay")
        words = (
            "relay",
            "--join",
            tmp_path / "fresh.json",
            "--http",
            person.http,
            "--address",
            person.address,
        )
        with person.running(*words):
            wait_for(lambda: Folder(tmp_path / "relay").mark, 10, "the relay's mark")


def test_the_only_founding_relay_starts_no_ledger_when_it_is_restored_from_its_keys(tmp_path):
    person, relay = Person(tmp_path, Devnet(tmp_path)), tmp_path / "relay"
    (tmp_path / "card").write_text(person.run("card", "relay", "--address", person.address))
    person.run(
        "network",
        "create",
        "--name",
        "n",
        "--model",
        "standin",
        "--out",
        tmp_path / "n.json",
        tmp_path / "card",
    )
    words = ("relay", "--join", tmp_path / "n.json", "--http", person.http, "--address", person.address)
    for restored in (False, True):
        with person.start(*words) as process:
            try:
                wait_for(
                    lambda: person.status()["height"] or "lost their" in person.status()["progress"],
                    90,
                    "news",
                )
                assert bool(person.status()["height"]) != restored
            finally:
                process.kill()
        shutil.rmtree(relay / "state")
        for path in relay.iterdir():
            if path.suffix != ".key":
                path.unlink()


@pytest.mark.parametrize("card_first", [True, False])
def test_old_keys_found_a_network_only_if_their_card_is_older_than_it(tmp_path, card_first):
    person, relay, network = Person(tmp_path, Devnet(tmp_path)), tmp_path / "relay", tmp_path / "n.json"
    card = ("card", "relay", "--address", person.address)
    (tmp_path / "card").write_text(person.run(*card))
    for name in ("config.toml", "floor"):
        (relay / name).unlink()
    create = ("network", "create", "--name", "n", "--model", "standin", "--out", network, tmp_path / "card")
    for words in (card, create) if card_first else (create, card):
        person.run(*words)
    with person.start("relay", "--join", network, "--http", person.http) as process:
        try:
            wait_for(
                lambda: person.status()["height"] or "lost their" in person.status()["progress"], 90, "news"
            )
            assert bool(person.status()["height"]) == card_first
        finally:
            process.kill()

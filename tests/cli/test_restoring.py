"""A relay whose folder holds only its two keys again."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

from hearthnet.lab.devnet import Devnet, wait_for
from hearthnet.node.folder import Folder
from tests.cli.person import Person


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


def test_a_card_from_old_keys_says_how_to_found_and_that_way_works(tmp_path):
    person, old, new = Person(tmp_path, Devnet(tmp_path)), tmp_path / "relay", tmp_path / "new"
    card = ("card", "relay", "--address", person.address)
    person.run(*card)
    (old / "config.toml").unlink()
    said = subprocess.run(
        [sys.executable, "-m", "hearthnet", *card, "--dir", old],
        env=os.environ | {"HEARTHNET_HOME": str(tmp_path)},
        capture_output=True,
        text=True,
        check=True,
    )
    assert "empty --dir" in said.stderr
    (tmp_path / "card").write_text(person.run(*card, "--dir", new, "--operator", old / "operator.key"))
    network = tmp_path / "n.json"
    person.run("network", "create", "--name", "n", "--model", "standin", "--out", network, tmp_path / "card")
    shutil.rmtree(old)
    new.rename(old)
    with person.start("relay", "--join", network, "--http", person.http) as process:
        try:
            wait_for(lambda: person.status()["height"], 60, "the first block")
        finally:
            process.kill()

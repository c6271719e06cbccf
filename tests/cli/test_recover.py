"""`hearthnet recover`, on a real network that loses every relay but one, which has missed a verdict."""

import asyncio
import shutil
import sqlite3
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from hearthnet.cli import recover as command
from hearthnet.lab.devnet import wait_for
from hearthnet.ledger.consensus.recovery import decode
from hearthnet.net.wire import encode
from hearthnet.node.client import read_verdicts
from hearthnet.node.visit import RELAYS_ASKED
from tests.cli.person import Person
from tests.devnet import Devnet

pytestmark = pytest.mark.real


def each(action, nodes):
    with ThreadPoolExecutor(len(nodes)) as pool:
        return list(pool.map(action, nodes))


def test_a_recovery_refuses_to_lose_a_verdict_that_the_signers_node_has_seen(tmp_path):
    options = ("--relays", 6, "--hosts", 7, "--set", "block_seconds=0.5")
    with Devnet(tmp_path / "net", *options) as net:
        person, (last, *gone), (banned, stopped, *hosts) = Person(tmp_path, net), net.relays, net.hosts

        def recover(node, *words, status=0):
            return person.run("recover", *words, "--dir", node.dir, status=status)

        def copy_for(node):
            return shutil.copy(tmp_path / "forfeit", tmp_path / Path(node.dir).name)

        net.kill(last)
        before = len(read_verdicts(stopped.url, 15))
        each(lambda node: person.run("network", "expel", banned.id, "--dir", node.dir), [*gone, *hosts[:2]])
        wait_for(lambda: all(read_verdicts(node.url, 15)[before:] for node in (stopped, *hosts)), 60, "a ban")
        each(net.kill, [stopped, *gone])
        last = net.restart(last)
        wait_for(last.status, 60, "the last relay")

        recover(last, "draft", tmp_path / "forfeit", "--forfeit", 1)
        # The hosts show the relay their ban, so it would itself refuse to draft this one.
        plain = replace(decode((tmp_path / "forfeit").read_bytes()), forfeits=0)
        (tmp_path / "plain").write_bytes(encode(plain))
        tries = [(stopped, "plain"), (hosts[0], "plain"), (last, "forfeit")]
        *losses, unasked = each(lambda pair: recover(pair[0], "sign", tmp_path / pair[1], status=1), tries)
        assert all(f"{banned.id} is dropped" in said and "--forfeit 1" in said for said in losses)
        assert "to agree to that, add --forfeit 1" in unasked

        signers = [last, stopped, *hosts]
        each(lambda node: recover(node, "sign", copy_for(node), "--forfeit", 1), signers)
        net.kill(last)
        copies = [tmp_path / Path(node.dir).name for node in signers]
        with closing(sqlite3.connect(Path(last.dir, "state", "ledger.sqlite"))) as writer:
            writer.execute("BEGIN IMMEDIATE")  # The store takes no write, as on a full disk.
            assert "apply it again" in recover(last, "apply", *copies, status=1)
        recover(last, "apply", *copies)
        last = net.restart(last)
        wait_for(lambda: last.status()["leased"], 60, "the recovery")


def test_a_recovery_finds_the_few_survivors_of_many_relays(monkeypatch):
    addresses = {bytes([number]) * 32: f"relay{number}" for number in range(200)}
    drawn = dict(list(addresses.items())[:RELAYS_ASKED])

    async def answers(runtime, address, relay):
        return address == "relay199"

    monkeypatch.setattr(command, "answers", answers)
    ledger = SimpleNamespace(addresses=lambda: addresses)
    visitor = SimpleNamespace(some_relays=lambda: drawn, permitted=dict, ledger=ledger, runtime=None)
    assert list(asyncio.run(command._some_survivors(visitor)).values()) == ["relay199"]

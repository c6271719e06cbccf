"""Newcomers join a network that has outlived its founding relays and changed its model."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from hearthnet.lab.devnet import wait_for
from tests.cli.person import Person
from tests.devnet import Devnet

pytestmark = pytest.mark.real


@pytest.mark.parametrize("short", [False, True])
def test_a_checkpoint_brings_every_role_in_after_the_founders_addresses_are_gone(tmp_path, short):
    fast = ("--set", "block_seconds=0.5", "--set", "epoch_seconds=5")
    with Devnet(tmp_path / "net", "--relays", 4, "--hosts", 6, *fast) as net:
        founding, heirs = net.relays, [net.add("relay") for _ in range(6)]
        heir = heirs[0]
        wait_for(lambda: len(heir.status()["committee"]) == 10, 90, "the newcomers' seats")
        for relay in founding:
            net.leave(relay)

        user, volunteer, keeper = (Person(tmp_path / name, net) for name in ("user", "volunteer", "keeper"))
        printed = user.run("network", "share", "--dir", heir.dir).strip()
        link = user.short_link(heir.dir) if short else printed
        with ThreadPoolExecutor(6) as founders:
            vote = ("network", "add-model", "standin-small", "--dir")
            said = "".join(founders.map(lambda host: user.run(*vote, host.dir), net.hosts))
            assert "carried" in said and "It is refused whenever fewer than 4 who are present hold it" in said

        with user.running("gateway", "--join", link, "--http", user.http):
            assert "audit passed" in user.run("chat", "--model", "standin", "--audit", "Hello")
            with volunteer.running(
                "host", "--join", link, "--http", volunteer.http, "--model", "standin-small"
            ):
                wait_for(lambda: "1 of standin-small" in user.run("status"), 60, "the gateway to see it")
                assert "audit passed" in user.run("chat", "--model", "standin-small", "--audit", "Hello")

        (tmp_path / "card").write_text(keeper.run("card", "relay", "--address", keeper.address))
        keeper.run(
            "network", "invite", tmp_path / "card", "--dir", heir.dir, "--out", tmp_path / "invitation"
        )
        with keeper.running("relay", "--join", tmp_path / "invitation", "--http", keeper.http):
            assert "Listed, and relaying" in keeper.run("status")

"""A command reports only what it has seen take effect."""

import signal
from concurrent.futures import ThreadPoolExecutor
from itertools import compress
from pathlib import Path

import pytest

from hearthnet.lab.devnet import wait_for
from hearthnet.node.folder import Folder
from tests.cli.person import Person
from tests.devnet import Devnet

pytestmark = pytest.mark.real


@pytest.fixture(scope="module")
def net(tmp_path_factory):
    """It can spare one host, and not two."""
    folder = tmp_path_factory.mktemp("net") / "net"
    with Devnet(folder, "--relays", 4, "--hosts", 5, "--set", "block_seconds=0.5") as net:
        yield net


@pytest.fixture
def person(tmp_path, net):
    return Person(tmp_path, net)


def test_a_second_invitation_hands_nothing_on_and_says_so(person, net):
    again = ("network", "invite", net.hosts[1].id, "--dir", net.hosts[0].dir)
    assert "grant-quota" in person.run(*again, "--quota", 2, status=1)
    assert "member already" in person.run(*again)


def test_out_replaces_only_a_join_file_and_says_if_that_was_another_networks(person, net):
    card, out = person.home / "relay.card", person.home / "network.json"
    card.write_text(text := person.run("card", "relay", "--address", person.address))
    share = ("network", "share", "--dir", net.gateway.dir, "--out")
    assert "is no join file" in person.run(*share, card, status=1) and card.read_text() == text
    genesis = Folder(Path(net.gateway.dir)).genesis_path
    text = genesis.read_text()
    assert "a node's own" in person.run(*share, genesis, status=1) and genesis.read_text() == text
    person.run(*share, out)
    assert "in place of" not in person.run(*share, out)
    create = ("network", "create", "--name", "new", "--model", "standin", "--out", out, card)
    assert "in place of the file of the network 'test network'" in person.run(*create)


def test_a_node_that_is_still_starting_leaves(person):
    folder = Folder(person.home / "host")
    with person.start("host", *person.join) as host:
        try:
            while not (folder.config_path.exists() or host.poll()):
                pass
            host.send_signal(signal.SIGSTOP)
            with ThreadPoolExecutor(1) as beside:
                leaving = beside.submit(person.run, "leave", "--force")
                wait_for(folder.leave_path.exists, 60, "the request")
                host.send_signal(signal.SIGCONT)
                assert "has left" in leaving.result()
        finally:
            host.kill()


def test_an_invitation_may_be_repeated_until_its_node_is_expelled(person, net):
    card = person.home / "host.card"
    card.write_text(person.run("card", "host"))
    invite = ("network", "invite", card, "--dir", net.relays[0].dir)
    with person.running("host", *person.join):
        assert "a member now" in person.run(*invite, "--quota", 1)
        assert "already, with 1 invitations" in person.run(*invite, "--quota", 1)
        assert "grant-quota" in person.run(*invite, "--quota", 2, status=1)
        for founder in (*net.relays, net.hosts[0]):
            said = person.run("network", "expel", card, "--dir", founder.dir)
    assert "That carried" in said
    assert "no invitation brings it back" in person.run(*invite, status=1)
    assert "dropped for good" in person.run("network", "invite", "ab" * 32, status=1)
    assert "dropped for good" in person.run("network", "grant-quota", card, 1, *invite[-2:], status=1)
    assert "expelled" in person.run("network", "add-founder", card, *invite[-2:], status=1)


def test_two_who_leave_at_once_do_not_stop_the_network(person, net):
    def stays(host):
        with person.start("leave", "--dir", host.dir) as leave:
            told = leave.communicate(timeout=90)[0]
        assert ("--force" in told) == bool(leave.returncode) == bool(Folder(Path(host.dir)).lock.holder())
        return bool(leave.returncode)

    with ThreadPoolExecutor(2) as pool:
        stayed = list(compress(net.hosts[3:], list(pool.map(stays, net.hosts[3:]))))
    if len(stayed) == 2:  # Each is told to try again.
        wait_for(lambda: all(host.status()["ready"] for host in stayed), 60, "their return")
        stayed = list(filter(stays, stayed))
    assert len(stayed) == 1
    wait_for(lambda: not net.gateway.status()["problems"], 60, "the network to serve")

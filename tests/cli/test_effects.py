"""A command reports only what it has seen take effect."""

import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from hearthnet.lab.devnet import Devnet, wait_for
from hearthnet.node.folder import Folder
from tests.cli.person import Person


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


def test_two_who_leave_at_once_do_not_stop_the_network(person, net):
    def stays(host):
        with person.start("leave", "--dir", host.dir) as leave:
            told = leave.communicate(timeout=90)[0]
        assert ("--force" in told) == bool(leave.returncode) == bool(Folder(Path(host.dir)).lock.holder())
        return bool(leave.returncode)

    with ThreadPoolExecutor(2) as pool:
        assert any(list(pool.map(stays, net.hosts[3:])))
    wait_for(lambda: not net.gateway.status()["problems"], 60, "the network to serve")

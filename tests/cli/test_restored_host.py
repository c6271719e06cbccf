"""A host that is restored from its keys has forgotten what it saw, so relays must not resume on its word."""

import shutil
import time
from pathlib import Path

import pytest

from hearthnet.lab.devnet import wait_for
from hearthnet.node.folder import Folder
from tests.cli.person import Person
from tests.devnet import Devnet

pytestmark = pytest.mark.real


def test_a_restored_host_is_a_witness_only_once_it_has_caught_up(tmp_path):
    def restart_relays():
        for relay in (relays := net.relays):
            net.kill(relay)
        for relay in relays:
            net.restart(relay)

    def runs():
        return net.relays[0].status()["leased"]

    with Devnet(tmp_path / "net", "--relays", 4, "--hosts", 6, "--set", "block_seconds=0.5") as net:
        person, (lost, spare, *others) = Person(tmp_path, net), net.hosts[:4]
        for host in lost, spare, *others:
            net.kill(host)
        (folder := Folder(person.home / "host")).path.mkdir(parents=True)
        for key in Path(lost.dir).glob("*.key"):
            shutil.copy(key, folder.path)
        restart_relays()
        with person.start("host", *person.join) as restored:
            try:
                wait_for(person.status, 90, "the restored host")
                time.sleep(12)
                assert not runs()
                spare = net.restart(spare)
                wait_for(lambda: person.status()["ready"], 90, "it to catch up")
                net.kill(spare)
                restart_relays()
                wait_for(runs, 90, "the ledger to resume on its word")
            finally:
                restored.kill()

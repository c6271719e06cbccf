"""Relays' folders go back to before a verdict, and nothing in them shows it."""

import shutil
import sys
import time
from pathlib import Path

import pytest
from msgspec.structs import replace

from hearthnet.lab.devnet import wait_for
from hearthnet.lab.listing import ListedNode
from tests.devnet import Devnet

pytestmark = pytest.mark.real


def says(nodes: list[ListedNode], words: str) -> bool:
    return all(words in str(node.status()) for node in nodes)


def test_folders_that_are_moved_back_wait_for_the_relay_that_has_the_verdict(tmp_path):
    with Devnet(tmp_path, "--relays", 4, "--hosts", 5, "--profile", "instant") as net:
        relays, hosts = net.relays, net.hosts
        for node in (*relays, net.gateway):
            net.kill(node)
        for relay in relays:
            shutil.copytree(Path(relay.dir).rename(f"{relay.dir}.aside"), relay.dir)
            net.restart(relay)
        newcomer = net.add("host")
        wait_for(lambda: all(host.status()["verdicts"] for host in hosts), 90, "a verdict")
        time.sleep(1)  # Hosts' stores are written in the background.
        for node in (*relays, *hosts, newcomer):
            net.kill(node)
        for relay in relays[1:]:
            shutil.rmtree(relay.dir)
            Path(f"{relay.dir}.aside").rename(relay.dir)
            net.restart(relay)
        wait_for(lambda: says(relays[1:], "0 have, and 3 more must"), 60, "the wait for hosts")
        net.restart(net.gateway)
        wait_for(lambda: says([net.gateway], "wait for more member hosts"), 60, "the gateway's advice")
        for host in hosts:
            net.restart(host)
        wait_for(lambda: says(relays[1:], "their disks are old"), 60, "the hosts' proof")
        net.restart(relays[0])
        wait_for(lambda: all(node.status()["ready"] for node in (*relays, net.gateway)), 60, "service")
        assert all(node.status()["verdicts"] for node in relays)


def test_the_ledger_resumes_after_a_power_cut_while_every_host_rests(tmp_path):
    with Devnet(tmp_path, "--relays", 4, "--hosts", 5, "--profile", "instant") as net:
        hour = time.localtime().tm_hour
        hours = f"{(hour + 2) % 24:02}:00-{(hour + 3) % 24:02}:00"
        for node in (*net.relays, *net.hosts):
            net.kill(node)
        for host in net.hosts:
            words = (sys.executable, "-m", "hearthnet", "host", "--dir", host.dir, "--hours", hours)
            net.restart(replace(host, command=words))
        wait_for(lambda: says(net.hosts, "Resting"), 60, "the hosts to rest")
        for relay in net.relays:
            net.restart(relay)
        wait_for(lambda: all(relay.status()["ready"] for relay in net.relays), 60, "the relays' leases")

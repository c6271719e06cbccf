"""`hearthnet devnet` keeps its interface: restarts, joins, second starts, clear errors and no orphans."""

import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

import pytest

from hearthnet.gateway.core import Gateway
from hearthnet.lab import events, sharing
from hearthnet.lab.devnet import wait_for
from hearthnet.lab.launch import staging
from hearthnet.lab.launch.plan import Plan
from hearthnet.lab.launch.ports import Reservation, reserve_anywhere
from hearthnet.lab.listing import read_listing
from hearthnet.lab.network import Network
from hearthnet.lab.sharing import share_records
from hearthnet.lab.witness import WitnessedHost
from hearthnet.models.request import Message, Request
from hearthnet.node.errors import SetupError
from hearthnet.node.folder import read_genesis
from hearthnet.node.lock import Lock
from tests.devnet import Devnet
from tests.ports import out_of_the_way

pytestmark = pytest.mark.real

SMALL = ("--relays", 6, "--hosts", 6, "--profile", "instant", "--set", "block_seconds=0.5")


def exists(pid):
    return Path(f"/proc/{pid}").exists()


@pytest.fixture(scope="module")
def net(tmp_path_factory):
    with Devnet(tmp_path_factory.mktemp("a folder with spaces"), *SMALL) as net:
        yield net


def test_every_node_is_its_own_process_and_answers_on_its_address(net):
    nodes = json.loads((net.folder / "devnet.json").read_text())["nodes"]
    assert [node["role"] for node in nodes] == ["relay"] * 6 + ["host"] * 6 + ["gateway"]
    assert len({node["pid"] for node in nodes}) == len({node["dir"] for node in nodes}) == 13
    for node in net.listing.nodes:
        status = node.status()
        assert (status["id"], status["role"], status["ready"]) == (node.id, node.role, True)
        assert set(status["committee"]) == {relay.id for relay in net.relays}
        assert ("queries" in status) == (node.role == "host")
        assert node.metrics()["process_resident_memory_bytes"] > 0
        assert node.verdicts() == []
        assert (Path(node.dir) / "state").is_dir()


@pytest.mark.parametrize("role", ["relay", "host", "gateway"])
def test_a_killed_node_is_reaped_and_comes_back_as_itself_without_its_state(net, role):
    node = net.listing.with_role(role)[0]
    net.kill(node)
    wait_for(lambda: not exists(node.pid), 30, "the supervisor to reap it")
    shutil.rmtree(Path(node.dir) / "state")
    wait_for(net.restart(node).ready, 90, "its return")
    assert node.status()["id"] == node.id


def test_a_folder_does_not_run_twice(net):
    second = subprocess.run(net.hosts[1].command, capture_output=True, text=True, timeout=60)
    assert second.returncode == 1
    assert f"in use by process {net.hosts[1].pid}" in second.stderr
    with pytest.raises(SetupError, match="in use by process"), Devnet(net.folder, *SMALL):
        pass
    assert (net.folder / "devnet.json").exists()


def test_new_nodes_join_through_the_ledger_and_leave_again(net):
    before = net.relays[1].metrics()["hearthnet_roster_nodes"]
    host, relay = net.add("host"), net.add("relay")
    wait_for(lambda: host.ready() and relay.ready(), 90, "the newcomers")
    assert host.status()["standing"] == "verified"
    net.leave(relay)
    wait_for(lambda: net.relays[1].metrics()["hearthnet_roster_nodes"] == before + 1, 30, "its departure")


def test_a_second_start_resumes_and_no_way_of_stopping_leaves_an_orphan(tmp_path):
    watch, began = tmp_path / "watch", time.time()
    with Devnet(tmp_path, *SMALL, *out_of_the_way(), "--watch", watch) as first:
        assert began - 1 <= read_genesis(tmp_path / "genesis.json").time / 1000 <= time.time()
        wait_for(lambda: len(list(events.read(watch))) > 1, 30, "a sweep")
        height = first.gateway.status()["height"]
        os.kill(first.hosts[0].pid, signal.SIGSTOP)
    assert first.supervisor.returncode == 0
    assert not any(exists(node.pid) for node in first.listing.nodes)

    with pytest.raises(SetupError, match="differs in sizes"), Devnet(tmp_path, *SMALL, "--hosts", 7):
        pass
    recorded = list(events.read(watch))
    with Devnet(tmp_path, *SMALL, "--watch", watch) as second:
        assert list(events.read(watch))[: len(recorded)] == recorded
        assert [(n.id, n.url) for n in second.listing.nodes] == [(n.id, n.url) for n in first.listing.nodes]
        assert second.gateway.status()["height"] > height
        second.supervisor.kill()
        locks = [Lock(Path(node.dir)) for node in second.listing.nodes]
        wait_for(lambda: not any(lock.holder() for lock in locks), 30, "the nodes to die with their parent")


def test_churn_replaces_nodes_by_real_joins_while_gateways_share_a_process(tmp_path):
    options = ("--gateways", 3, "--per-process", "gateway=3", "--churn", 20, "--set", "block_seconds=0.5")
    with Devnet(tmp_path, *options) as net:
        gateways = net.listing.with_role("gateway")
        assert len({each.pid for each in gateways}) == 1
        assert len({each.status()["id"] for each in gateways}) == 3

        def newcomers():
            return [node for node in read_listing(tmp_path).nodes if node not in net.listing.nodes]

        wait_for(lambda: any(node.ready() for node in newcomers()), 120, "a successor to join")
        assert len(read_listing(tmp_path).nodes) == len(net.listing.nodes)


@pytest.mark.parametrize(
    ("words", "named"),
    [
        ("--relays 3", "--relays 4"),
        ("--hosts 4", "--hosts 5"),
        ("--cheat swap=5 --cheat junk=4", "9 cheats"),
        ("--cheat nonsense=1", "swap"),
        ("--cheat swap=-1", "whole number"),
        ("--byzantine 4", "--relays 13"),
        ("--set epoch=5", "epoch_seconds"),
        ("--set audit_rate=2", "audit_rate"),
        ("--set epoch_seconds=soon", "epoch_seconds"),
        ("--hosts 40000", "fewer nodes"),
        ("--config host.streams=2", "max_streams"),
        ("--machines a,b --machine 2", "counted from 0"),
    ],
)
def test_an_impossible_network_is_refused_with_the_remedy(tmp_path, words, named):
    command = [sys.executable, "-m", "hearthnet", "devnet", "--dir", tmp_path, *words.split()]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert result.returncode == 1
    assert named in result.stderr
    assert "Traceback" not in result.stderr
    assert {path.name for path in tmp_path.iterdir()} <= {"lock"}


def test_a_reserved_port_is_open_to_its_node_and_closed_to_other_networks():
    held = reserve_anywhere(2)
    with pytest.raises(OSError, match="in use"):
        Reservation(held.first + 1, 1)
    socket.create_server(("127.0.0.1", held.first)).close()
    held.release()


def test_every_machine_computes_the_same_plan_and_each_node_has_one_place():
    def plan():
        sizes = {"relay": 7, "host": 30, "gateway": 5}
        return Plan(seed="s", sizes=sizes, cheats={"swap": 4}, machines=("a", "b", "c"), first_port=2000)

    assert plan().genesis().network() == plan().genesis().network()
    places = [place for machine in range(3) for group in plan().processes(machine) for place in group]
    assert len({place.key.id for place in places}) == len({(p.machine, p.port) for p in places}) == 42
    assert sum(place.cheat == "swap" for place in places) == 4
    assert plan().address(places[0]) == "a:2001"


def test_nodes_of_one_process_share_equal_records_and_still_hold_the_relays_roster():
    def build(*arguments):
        gateway = Gateway(*arguments)
        share_records(gateway.ledger, least=0)
        return gateway

    network = Network(1, gateways=2, build_gateway=lambda index: build).start()
    first, second = (gateway.ledger.roster.nodes for gateway in network.gateways.values())
    assert first == second == dict(next(iter(network.relays.values())).ledger.roster.nodes)
    assert all(first[node] is second[node] for node in first)


def test_a_large_network_starts_its_relays_first_and_spreads_the_rest():
    plan = Plan(seed="1", sizes={"relay": 100, "host": 1000, "gateway": 0})
    relay, first, *_, last = (staging.delay(plan, place) for place in plan.places()[99:])
    assert (relay, first, round(last)) == (0, 0, staging.SPREAD_SECONDS)


def test_a_staged_start_does_not_keep_back_the_hosts_for_whom_the_first_block_waits(tmp_path, monkeypatch):
    staged = "from hearthnet.lab.launch import staging; staging.STAGED_NODES = staging.SPREAD_SECONDS = 1"
    (tmp_path / "sitecustomize.py").write_text(staged)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    with Devnet(tmp_path / "net", *SMALL, patience=60) as net:
        assert net.gateway.ready()


def test_the_hosts_of_a_large_network_share_a_follower_and_each_still_answers(monkeypatch):
    def build(runtime, genesis, store, *rest):
        return WitnessedHost(runtime, genesis, sharing.LightStore(runtime), *rest)

    monkeypatch.setattr(sharing, "LARGE_ROSTER", 0)
    monkeypatch.setattr(sharing, "_followers", {})
    network = Network(1, build_host=lambda index: build).start()
    assert len({id(host.ledger) for host in network.hosts.values()}) == 1
    assert all(host.ready for host in network.hosts.values())
    reading = network.ask(Request("standin", (Message("user", "Name a river."),), seed=7))
    network.finish(reading)
    assert reading.text

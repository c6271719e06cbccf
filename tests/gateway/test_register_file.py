"""When a prompt leaves, its reader is on the gateway's disk, or that disk says that it lacks records."""

import asyncio
import shutil
import time

import pytest

from hearthnet.cli import setup
from hearthnet.cli.main import main
from hearthnet.crypto.signing import SigningKey
from hearthnet.gateway import refusals
from hearthnet.gateway.register_file import open_register
from hearthnet.net.sockets import SocketRuntime
from hearthnet.net.sqlite_store import SqliteStore
from hearthnet.node.folder import Folder
from hearthnet.overlay.client.outbox import Outbox
from tests.gateway.rig import completed, failed, request, town
from tests.overlay.test_register import readers, send, trail


def with_outbox(mark):
    network = town()
    client, machine = network.gateway.client, network.gateway.runtime
    client.outbox = Outbox(machine, machine.store, mark)
    client.register.on_write = client.outbox.written
    return network, machine


def test_no_share_leaves_before_the_disk_has_its_reader():
    network, machine = with_outbox(lambda whole: whole or pytest.fail("The disk was in time."))
    machine.store.sync_seconds, before = 0.1, machine.bytes_sent
    reading = network.ask(request("Name a river. " * 500))
    while machine.bytes_sent < before + 3000:
        assert not reading.endings
        network.world.run(0.001)
    saved = b"".join(row for key, row in machine.store.synced.items() if key.startswith(b"register/"))
    [host] = completed(network, reading).hosts
    assert network.applications[host].operator in saved


def test_a_full_disk_is_marked_before_a_prompt_leaves_and_stops_no_query():
    marks = []
    network, machine = with_outbox(lambda whole: marks.append((whole, machine.bytes_sent)) or True)
    machine.store.full, before = True, machine.bytes_sent
    for seed in range(3):
        completed(network, network.ask(request("Name a river. " * 500, seed)))
    [(whole, sent)] = marks
    assert not whole and sent < before + 3000 and network.gateway.counters()["attempts_total"] == 3
    machine.store.full = False
    network.world.run(1)
    assert marks[-1][0]


def test_a_disk_that_takes_neither_record_nor_mark_lets_no_prompt_leave():
    network, machine = with_outbox(lambda whole: False)
    machine.store.full = True
    assert failed(network, network.ask(request())) == refusals.NO_REGISTER
    assert not any(host.queries for host in network.hosts.values()) and not network.gateway.ready
    machine.store.full = False
    completed(network, network.ask(request()))


def run_gateway(path, act, used_before=True):
    """Opens the register, acts on it, and stops once a share could have left."""
    (folder := Folder(path)).key = SigningKey(bytes(32))

    async def run():
        runtime, left = SocketRuntime(asyncio.get_running_loop()), asyncio.Event()
        with open_register(folder, runtime, used_before) as (register, outbox):
            result = act(register)
            outbox.send(left.set)
            await left.wait()
        return result

    return asyncio.run(run())


@pytest.fixture
def folder(tmp_path, monkeypatch):
    """With one conversation. The disk may take as long as it needs."""
    monkeypatch.setattr("hearthnet.overlay.client.outbox.PATIENCE_SECONDS", 120)
    run_gateway(tmp_path, lambda register: send(register, "u1", b"reader", "a1"), used_before=False)
    return tmp_path


def doubts_unknown_turns(register):
    return register.may_have_lost(trail("u7 a7 u8"))


@pytest.mark.real
def test_a_restart_finds_the_register_whole(folder):
    assert run_gateway(folder, lambda register: readers(register, "u1 a1 u2")) == {b"reader"}
    assert not run_gateway(folder, doubts_unknown_turns)


@pytest.mark.real
def test_a_copy_of_the_register_may_be_an_old_one(folder, monkeypatch):
    monkeypatch.setattr("hearthnet.gateway.register_file.WRITING_SECONDS", 1.0, raising=False)
    time.sleep(1.1)
    shutil.copytree(folder / "conversations", folder / "restored" / "conversations")
    assert run_gateway(folder / "restored", doubts_unknown_turns)


@pytest.mark.real
def test_a_register_whose_format_is_damaged_is_known_to_be_lost(folder):
    data = bytearray((path := folder / "conversations" / "register.sqlite").read_bytes())
    data[62] ^= 16
    path.write_bytes(data)
    assert run_gateway(folder, doubts_unknown_turns)


@pytest.mark.real
def test_a_damaged_register_is_known_to_be_lost_and_is_not_kept(folder):
    (folder / "conversations" / "register.sqlite").write_bytes(b"junk" * 2000)
    assert run_gateway(folder, doubts_unknown_turns) and run_gateway(folder, doubts_unknown_turns)
    assert not list(folder.rglob("*damaged*"))


@pytest.mark.real
def test_a_gateway_that_stopped_on_a_full_disk_knows_that_it_has_lost_turns(folder, monkeypatch):
    def refuse(store, batch):
        raise OSError("No space left on device")

    with monkeypatch.context() as full:
        full.setattr(SqliteStore, "_commit", refuse)
        full.setattr("hearthnet.overlay.client.outbox.PATIENCE_SECONDS", 0.01)
        run_gateway(folder, lambda register: send(register, "u1 a1 u2", b"another"))
    assert run_gateway(folder, doubts_unknown_turns)
    assert run_gateway(folder, lambda register: register.continued(trail("u1 a1 u3"))[0].incomplete)


@pytest.mark.real
@pytest.mark.parametrize("flipped", [0, 1])
def test_a_killed_gateway_doubts_its_register_only_if_the_log_is_damaged(folder, monkeypatch, flipped):
    killed, close = folder / "killed", SqliteStore.close

    def copy_and_close(store):
        shutil.copytree(folder / "conversations", killed / "conversations")
        close(store)

    with monkeypatch.context() as patch:
        patch.setattr(SqliteStore, "close", copy_and_close)
        run_gateway(folder, lambda register: send(register, "u2", b"another"))
    data = bytearray((log := killed / "conversations" / "register.sqlite-wal").read_bytes())
    data[100] ^= flipped
    log.write_bytes(data)
    assert run_gateway(killed, doubts_unknown_turns) == bool(flipped)


@pytest.mark.real
def test_a_key_counts_as_used_only_after_a_start_that_succeeded(tmp_path, monkeypatch):
    monkeypatch.setattr("hearthnet.node.lock.Lock.take", lambda lock: None)  # Only an exit would free it.
    start = ["gateway", "--dir", str(path := tmp_path / "gateway")]
    assert main([*start, "--join", str(tmp_path / "typo.json"), "--entries", "127.0.0.1:1", "127.0.0.1:2"])
    assert Folder(path).key_path.exists()
    Folder(path).genesis_path.touch()
    old = []
    monkeypatch.setattr(setup, "serve", lambda folder, build: old.append(build.keywords["old_key"]) or 0)
    main(start)
    run_gateway(path, doubts_unknown_turns, used_before=False)
    main(start)
    shutil.rmtree(path / "conversations")
    main(start)
    assert old == [False, True, True]

"""How a node's process starts and ends in unusual places: a container, a full disk, a read-only folder."""

import asyncio
import errno
import logging
import signal
import subprocess
import sys
from unittest.mock import AsyncMock, MagicMock, Mock

import pytest

from hearthnet.cli import host
from hearthnet.models.standin import STANDIN
from hearthnet.net.sockets import SocketRuntime
from hearthnet.node import folder as folders
from hearthnet.node import process
from hearthnet.node.config import make_config
from hearthnet.node.errors import SetupError
from hearthnet.node.listed import ListedService
from hearthnet.node.service import Service

pytestmark = pytest.mark.real

# As the kernel treats process 1, since not every machine may make a namespace: see pid_namespaces(7).
FIRST_PROCESS = """
import os, signal, sys
from unittest.mock import MagicMock
from hearthnet.cli import host, main
from hearthnet.node.process import run_nodes

def get_signal(*_):
    if signal.getsignal(number := int(sys.argv[1])) != signal.SIG_DFL:
        signal.raise_signal(number)
    sys.exit("the signal was lost")

signal.signal(signal.SIGINT, signal.default_int_handler)  # A shell has its background jobs ignore it.
os.getpid = lambda: 1
folder = MagicMock()
folder.config.log_level = "info"
host.run = get_signal
sys.exit(main.main(["host"]) if sys.argv[2] == "joining" else run_nodes([folder], get_signal))
"""


@pytest.mark.parametrize("stage", ["joining", "opening"])
@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM])
def test_a_starting_node_that_is_process_1_ends_at_a_signal(number, stage):
    done = subprocess.run([sys.executable, "-c", FIRST_PROCESS, str(int(number)), stage])
    assert done.returncode == 128 + number


@pytest.mark.parametrize("role", ["gateway", "relay", "host"])
def test_only_a_gateways_links_share_their_stretches(role, monkeypatch):
    folder, service, shared = Mock(), Mock(), []
    folder.config.role = role

    def open_service(folder, closing):
        service.sockets = SocketRuntime(asyncio.get_running_loop())
        return service

    async def serve_http(config, route, closing):
        shared.append(service.sockets.stretches_for(small=True) is service.sockets.small_reads)
        raise SetupError("that is far enough")

    monkeypatch.setattr(process, "_serve_http", serve_http)
    monkeypatch.setattr(process, "collect_regularly", Mock())
    with pytest.raises(SetupError):
        asyncio.run(process._run([folder], open_service))
    assert shared == [role == "gateway"]


@pytest.mark.parametrize(
    ("number", "during", "stops"),
    [
        (None, "", [False]),
        (signal.SIGTERM, "draining", [False]),
        (process.LEAVE_SIGNAL, "draining", [True]),
        (signal.SIGTERM, "closing", [False]),
        ("the file `leave`", "closing", [False]),
    ],
)
def test_a_node_that_is_starting_again_obeys_its_owner(tmp_path, monkeypatch, number, during, stops):
    """`stops` are those that ran to their end, each with whether it left the roster."""
    folder, ended, due = Mock(leave_path=tmp_path / "leave"), [], [during]
    service = MagicMock(ListedService, sockets=None, program=Mock(), folder=folder)

    def reach(stage):
        if stage in due:
            folder.leave_path.touch() if isinstance(number, str) else signal.raise_signal(number)
            due.clear()

    async def stop(leave):
        reach("draining")
        await asyncio.sleep(0.05)
        ended.append(leave)

    service.stop, service.close = stop, lambda: reach("closing")
    monkeypatch.setattr(process, "_serve_http", AsyncMock())
    monkeypatch.setattr(process, "collect_regularly", Mock())
    monkeypatch.setattr(process, "Upgrading", lambda *_: Mock(switched=asyncio.Future(), attend=AsyncMock()))
    watched = (*process.STOP_SIGNALS, process.HANGUP_SIGNAL, process.LEAVE_SIGNAL)
    handlers = {each: signal.getsignal(each) for each in watched}
    try:
        again = asyncio.run(process._run([folder], lambda *_: service))
    finally:
        for each, handler in handlers.items():
            signal.signal(each, handler)
    assert (bool(again), ended) == (not number, stops)


def test_a_node_that_could_not_print_its_greeting_logs_its_condition(monkeypatch, caplog):
    caplog.set_level(logging.INFO, "hearthnet")
    monkeypatch.setattr("builtins.print", Mock(side_effect=OSError(errno.ENOSPC, "full")))
    service = MagicMock(_logged=None)
    service.report.side_effect = asyncio.CancelledError
    with pytest.raises(asyncio.CancelledError):
        asyncio.run(Service.report_progress(service))
    assert service._logged == set()


@pytest.mark.parametrize("writable", [True, False])
def test_a_host_that_was_given_no_model_saves_the_only_one_if_it_can(tmp_path, monkeypatch, writable):
    folder = folders.Folder(tmp_path)
    folder.write_config(make_config({"role": "host"}, "options"))
    if not writable:
        monkeypatch.setattr(folders, "write_file", Mock(side_effect=SetupError("can't write")))
    monkeypatch.setattr(host.setup, "prepare", lambda *_: (folder, folder.config))
    monkeypatch.setattr(host, "visit", lambda *_: STANDIN)
    monkeypatch.setattr(host.setup, "serve", lambda *_: folder.save_changes())
    host.run(None)
    assert folder.config.model == STANDIN.name
    assert folders.Folder(tmp_path).config.model == STANDIN.name * writable

"""After a switch, the `hearthnet` that people type is still the old release's."""

import os
import shutil
import subprocess
import sys

import pytest

from hearthnet import RELEASE
from hearthnet.cli import setup
from hearthnet.cli.main import parser_for
from hearthnet.node import programs
from hearthnet.node.config import GatewayConfig, make_config
from hearthnet.node.folder import Folder
from hearthnet.node.joining import JoinFile
from tests.ledger.book_rig import Rig
from tests.ledger.test_switch import LATER

pytestmark = pytest.mark.real

COMMANDS = ["doctor", "leave", "network share", "recover draft file", "start-afresh", "card host"]


@pytest.fixture
def home(tmp_path):
    assert not typed(tmp_path, "card host").returncode
    for role in ("gateway", "host"):
        (tmp_path / role).mkdir(exist_ok=True)
        Folder(tmp_path / role).write_config(make_config({"role": role}, "a test"))
        programs.note_switch(Folder(tmp_path / role), LATER)
    return tmp_path


def typed(home, line):
    words, environment = [sys.executable, "-m", "hearthnet", *line.split()], {"HEARTHNET_HOME": str(home)}
    return subprocess.run(words, env=os.environ | environment, capture_output=True, text=True, timeout=60)


def install(folder, script):
    (program := folder / "program").write_text(f"#!/bin/sh\n{script}")
    program.chmod(0o755)
    programs.name(Folder(folder), LATER, str(program))


@pytest.mark.parametrize("line", COMMANDS)
def test_the_new_program_runs_them(home, line):
    for role in ("gateway", "host"):
        install(home / role, 'echo "new: $*"')
    assert typed(home, line).stdout == f"new: {line}\n"


@pytest.mark.parametrize("line", COMMANDS)
def test_without_it_they_say_what_to_install(home, line):
    done = typed(home, line)
    assert (done.returncode, done.stdout) == (1, "")
    assert f"Install release {LATER}" in done.stderr and "hearthnet upgrade PROGRAM" in done.stderr


def test_one_folder_with_the_program_is_enough(home):
    install(home / "host", 'echo "new: $*"')
    assert typed(home, "doctor").stdout == "new: doctor\n"


def test_a_program_that_was_overwritten_by_the_old_one_is_started_once(home):
    for role in ("gateway", "host"):
        install(home / role, f'exec {sys.executable} -m hearthnet "$@"')
    assert f"Install release {LATER}" in typed(home, "doctor").stderr


def test_the_commands_that_mend_a_broken_program_do_not_need_it(home):
    install(home / "host", "exit 9")
    assert "Not running" in typed(home, f"status --dir {home / 'host'}").stdout
    install(home / "gateway", f"echo {LATER}")
    assert "has started on a copy" in typed(home, f"upgrade {home / 'gateway/program'}").stdout


@pytest.mark.parametrize("switched", [True, False])
def test_the_release_that_the_network_runs_can_name_itself(home, switched):
    for role in ("gateway", "host"):
        (home / role / "release").unlink()
    programs.note_switch(Folder(home / "host"), RELEASE if switched else "")
    install(home / "gateway", f"echo {RELEASE}")
    typed(home, f"upgrade {home / 'gateway/program'}")
    assert (RELEASE in programs.named(Folder(home / "gateway"))) == switched


def test_a_new_node_beside_one_that_has_switched_runs_its_release(home):
    shutil.rmtree(home / "gateway")
    install(home / "host", 'echo "new: $*"')
    line = f"gateway --join {home / 'mine.json'}"
    assert typed(home, line).stdout == f"new: {line}\n"


@pytest.mark.parametrize("same", [True, False], ids=["its network", "another"])
def test_a_new_node_follows_only_a_node_of_its_own_network(home, monkeypatch, same):
    link, host = JoinFile.of(genesis := Rig().genesis).link(), Folder(home / "host")
    host.network_path.write_text(genesis.network().hex() if same else "00" * 32)
    shutil.rmtree(home / "gateway")
    install(host.path, 'echo "new"')
    monkeypatch.setenv("HEARTHNET_HOME", str(home))
    handed_over = []
    monkeypatch.setattr(programs, "hand_over", lambda folder, _: handed_over.append(folder.path))
    monkeypatch.setattr(programs, "RELEASE", LATER)  # As in the program that it is handed to.
    words = ["gateway", "--join", link]
    folder, _ = setup.prepare(parser_for(words).parse_args(words), GatewayConfig)
    assert handed_over == [host.path] * same
    inherited = (LATER, programs.named(host)) if same else ("", {})
    assert (programs.switched_to(folder), programs.named(folder)) == inherited

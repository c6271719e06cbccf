"""After a switch, the `hearthnet` that people type is still the old release's."""

import os
import shutil
import subprocess
import sys

import pytest

from hearthnet import RELEASE
from hearthnet.cli import links, setup
from hearthnet.cli.main import parser_for
from hearthnet.node import programs
from hearthnet.node.config import GatewayConfig, make_config
from hearthnet.node.errors import SetupError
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
    (home / "mine.json").write_text('{"format": "of the later release"}')
    line = f"gateway --join {home / 'mine.json'}"
    assert typed(home, line).stdout == f"new: {line}\n"


def test_a_new_node_starts_an_overwritten_program_once_however_many_nodes_name_it(home):
    (home / "gateway").rename(home / "relay")
    (home / "mine.json").write_text("{}")
    script = (
        f'echo >> {home}/starts; [ $(wc -l < {home}/starts) = 3 ] || exec {sys.executable} -m hearthnet "$@"'
    )
    for role in ("relay", "host"):
        install(home / role, script)
    assert "is not a join file" in typed(home, f"gateway --join {home / 'mine.json'}").stderr
    assert (home / "starts").read_text() == "\n"


@pytest.fixture
def handed_over(home, monkeypatch):
    """The folders whose program a new gateway gives way to. The host's is in the rig's network."""
    Folder(home / "host").network_path.write_text(Rig().genesis.network().hex())
    shutil.rmtree(home / "gateway")
    install(home / "host", 'echo "new"')
    monkeypatch.setenv("HEARTHNET_HOME", str(home))
    folders = []
    monkeypatch.setattr(programs, "hand_over", lambda folder, _: folders.append(folder.path))
    return folders


def join(source):
    words = ["gateway", "--join", source]
    return setup.prepare(parser_for(words).parse_args(words), GatewayConfig)[0]


@pytest.mark.parametrize("same", [True, False], ids=["its network", "another"])
def test_a_new_node_that_joins_by_a_pipe_takes_only_its_own_networks_programs(home, handed_over, same):
    if not same:
        Folder(home / "host").network_path.write_text("00" * 32)
    reading, writing = os.pipe()
    with open(reading):
        with open(writing, "w") as pipe:
            pipe.write(JoinFile.of(Rig().genesis).link())
        folder = join(f"/dev/fd/{reading}")
    assert (handed_over, LATER in programs.named(folder)) == ([], same)


def test_a_source_that_cannot_be_read_leads_to_no_other_release(home, handed_over):
    with pytest.raises(SetupError):
        join(str(home / "missing.json"))
    assert not handed_over


@pytest.mark.parametrize("joined", [False, True])
def test_a_failed_join_leaves_a_networks_release_only_in_a_folder_of_it(
    home, handed_over, monkeypatch, joined
):
    def fail(offer, folder):
        if joined:
            links.take_offer(offer, folder)
        raise SetupError("it failed")

    monkeypatch.setattr(setup, "take_offer", fail)
    monkeypatch.setattr(programs, "RELEASE", LATER)
    with pytest.raises(SetupError, match="it failed"):
        join(JoinFile.of(Rig().genesis).link())
    folder = Folder(home / "gateway")
    assert (programs.switched_to(folder) == LATER, LATER in programs.named(folder)) == (joined, joined)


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

"""A change to a node's folder that a command has confirmed outlasts a power cut."""

import os
import re
from pathlib import Path

import pytest

import hearthnet
from hearthnet.node import files, programs
from hearthnet.node.folder import Folder

CHANGES = re.compile(r"\.(unlink|touch|write_text|write_bytes|rename|mkdir)\(|shutil\.(move|rmtree|copy)")
# `process.py` only answers a `leave` that is waiting, and a start deletes what that leaves behind.
# `programs.py` only makes and deletes the copy for a rehearsal.
MAY_CHANGE_FILES = {"node/files.py", "node/process.py", "node/programs.py"}


@pytest.mark.parametrize("paused", [True, False])
def test_a_pause_or_a_resume_is_on_the_disk_when_it_returns(tmp_path, monkeypatch, paused):
    folder, on_disk = Folder(tmp_path), []
    folder.set_paused(not paused)
    monkeypatch.setattr(files, "sync_folder", lambda path: on_disk.append(os.listdir(path)))
    folder.set_paused(paused)
    assert on_disk[-1:] == [["paused"] if paused else []]


def test_a_named_program_and_a_switch_are_on_the_disk_when_they_return(tmp_path, monkeypatch):
    folder, on_disk = Folder(tmp_path), []
    monkeypatch.setattr(files, "sync_folder", lambda path: on_disk.append(set(os.listdir(path))))
    programs.name(folder, "99.0.0", "program")
    assert "programs" in on_disk[-1]
    programs.note_switch(folder, "99.0.0")
    assert "release" in on_disk[-1]


def test_nodes_and_commands_change_files_only_through_the_module_that_syncs_them():
    root = Path(hearthnet.__file__).parent
    packages = "node", "cli", "gateway", "host", "relay"
    sources = [path for package in packages for path in (root / package).rglob("*.py")]
    changers = {path.relative_to(root).as_posix() for path in sources if CHANGES.search(path.read_text())}
    assert changers == MAY_CHANGE_FILES

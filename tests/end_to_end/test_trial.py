"""A new release's trial finds what would stop a real start, or make it do without a file."""

import asyncio
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from experiments.upgrade import EDITS, LATER, later_build
from hearthnet import RELEASE
from hearthnet.node import programs
from hearthnet.node.errors import SetupError
from hearthnet.node.folder import Folder
from tests.devnet import Devnet
from tests.end_to_end.test_main_job import client_of, request

pytestmark = pytest.mark.real

# The lab's own, and those whose contents no start reads.
UNREAD = ("log", "testbed.json", "lock", "stopped", "used", "*.lock", ".*", "*.sqlite-*")


@pytest.fixture(scope="module")
def net(tmp_path_factory):
    options = "--relays 4 --hosts 5 --profile instant"
    with Devnet(tmp_path_factory.mktemp("net"), *options.split()) as net:
        client_of(net).chat.completions.create(**request(net, "Name a river.", max_tokens=4))
        for node in net.relays[0], net.hosts[0], net.gateway:
            net.leave(node)
            programs.name(folder := Folder(Path(node.dir)), LATER, "program")
            programs.note_switch(folder, RELEASE)
        yield net


def trouble(folder: Path, program: Path) -> str:
    try:
        assert asyncio.run(programs.rehearse(Folder(folder), str(program))) == LATER
    except SetupError as error:
        return str(error)
    return ""


def test_a_build_that_cannot_read_a_relays_floor_fails(net, tmp_path):
    edit = {"ledger/follow/marks.py": (r'checksum == digest\(b"mark"', 'checksum == digest(b"floor"')}
    assert "floor can't be read" in trouble(Path(net.relays[0].dir), later_build(tmp_path, EDITS | edit))


@pytest.mark.parametrize(("role", "lost"), [("relay", "state/ledger.sqlite"), ("host", "state/totals.json")])
def test_after_the_switch_a_trial_passes_what_a_start_would_mend(net, tmp_path, role, lost):
    """The old program no longer runs, so nothing else would."""
    source = net.relays[0] if role == "relay" else net.hosts[0]
    folder, program = shutil.copytree(source.dir, tmp_path / role), later_build(tmp_path / "later")
    (folder / lost).write_bytes(b"")
    assert trouble(folder, program)
    programs.note_switch(Folder(folder), LATER)
    assert not trouble(folder, program)


@pytest.mark.parametrize("name", ["secrets", "invitation"])
def test_a_build_that_cannot_read_a_secret_fails_without_seeing_it(net, tmp_path, name):
    folder = shutil.copytree(net.hosts[0].dir, tmp_path / "host")
    (folder / name).write_text(secret := "ab" * 16)
    fault = f'if (path := self.{name}_path).exists(): raise SetupError(f"odd: {{path.read_bytes()}}")'
    edit = {"node/folder.py": (r"self.lock = Lock\(path\)", f"\\g<0>\n        {fault}")}
    said = trouble(folder, later_build(tmp_path, EDITS | edit))
    assert "odd: " in said and secret not in said


@pytest.mark.parametrize(
    ("role", "some"), [("relay", "floor"), ("host", "state/totals.json"), ("gateway", "sides/record")]
)
def test_no_file_of_a_folder_can_be_unreadable_unnoticed(net, tmp_path, role, some):
    """Only the keys are left out, since the trial gets others."""
    source = Path(next(node for node in (net.relays[0], net.hosts[0], net.gateway) if node.role == role).dir)
    program = later_build(tmp_path / "later")
    files = [each for each in source.rglob("*") if each.is_file()]
    names = [str(each.relative_to(source)) for each in files if not any(map(each.match, (*UNREAD, "*.key")))]
    assert some in names and not trouble(source, program)

    def passes(name: str) -> bool:
        folder = shutil.copytree(source, tmp_path / name.replace("/", "-"))
        (folder / name).write_bytes(b"\xff" * 200)
        return not trouble(folder, program)

    with ThreadPoolExecutor(4) as pool:
        assert [name for name, passed in zip(names, pool.map(passes, names), strict=True) if passed] == []

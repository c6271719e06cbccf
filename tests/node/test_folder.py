"""Keys stay their owner's, a folder runs once, and a log quotes nothing."""

import logging
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from filelock import lock_descriptor

from hearthnet.node import metrics
from hearthnet.node.config import GatewayConfig
from hearthnet.node.errors import SetupError
from hearthnet.node.files import ensure_key, read_key
from hearthnet.node.folder import Folder
from hearthnet.node.lock import Lock
from hearthnet.node.logs import DiscreetFormatter


def test_a_key_is_made_once_and_only_its_owner_can_read_it(tmp_path):
    path = tmp_path / "new" / "node.key"
    before = os.umask(0)
    try:
        key = ensure_key(path)
    finally:
        os.umask(before)
    assert ensure_key(path).id == key.id
    assert (path.stat().st_mode & 0o777, path.parent.stat().st_mode & 0o777) == (0o600, 0o700)
    path.chmod(0o640)
    with pytest.raises(SetupError, match="chmod 600"):
        read_key(path)


def test_a_damaged_key_is_reported_and_never_replaced(tmp_path):
    path = tmp_path / "node.key"
    ensure_key(path)
    path.write_text(damaged := path.read_text()[:-9])
    with pytest.raises(SetupError, match="backup"):
        ensure_key(path)
    assert path.read_text() == damaged


def test_a_saved_option_goes_into_the_file_that_the_settings_link_to(tmp_path):
    folder, kept = Folder(tmp_path), tmp_path / "kept.toml"
    kept.write_text('role = "gateway"\n')
    folder.config_path.symlink_to(kept.name)
    folder.change_config(drain_seconds=5)
    folder.save_changes()
    kept.write_text(f"{kept.read_text()}private_cache = true\n")
    assert Folder(tmp_path).config == GatewayConfig(drain_seconds=5, private_cache=True)


def test_nothing_takes_the_place_of_a_link_whose_file_is_missing(tmp_path):
    folder = Folder(tmp_path)
    for link in (folder.key_path, folder.config_path):
        link.symlink_to("unmounted")
    for act in (lambda: ensure_key(folder.key_path), lambda: folder.write_config(GatewayConfig())):
        with pytest.raises(SetupError, match="links to unmounted, which is missing"):
            act()
    assert all(path.is_symlink() for path in tmp_path.iterdir())


@pytest.mark.real
def test_a_folder_is_locked_until_its_holder_dies(tmp_path):
    script = (
        "import pathlib, sys; from hearthnet.node.lock import Lock;"
        "Lock(pathlib.Path(sys.argv[1])).take(); print(flush=True); input()"
    )
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", script, tmp_path], **pipes) as holder:
        holder.stdout.readline()
        assert Lock(tmp_path).holder() == holder.pid
        with pytest.raises(SetupError, match=f"process {holder.pid}"):
            Lock(tmp_path).take()
        holder.kill()
    assert Lock(tmp_path).holder() is None


def test_the_log_quotes_neither_an_exception_nor_a_library():
    prompt, address = "my " + "diagnosis", "203.0.113.9"
    try:
        raise ValueError(prompt)
    except ValueError:
        failure = sys.exc_info()
    for name, message in (
        ("aiohttp.server", f"Error handling request from {address}"),
        ("hearthnet.x", "hm"),
    ):
        line = DiscreetFormatter().format(logging.LogRecord(name, logging.ERROR, "", 0, message, (), failure))
        assert "ValueError" in line
        assert __file__ in line
        assert prompt not in line
        assert address not in line


def test_metrics_are_typed_and_read_back():
    text = metrics.render({"a_total": 3.0, "level": 0.5}, "1.2").decode()
    assert "# TYPE hearthnet_a_total counter" in text and 'release="1.2"' in text
    assert metrics.parse(text).items() >= {"hearthnet_a_total": 3.0, "hearthnet_level": 0.5}.items()


def test_a_short_id_in_entries_is_saved_whole_so_that_no_lookalike_can_take_its_place(tmp_path):
    real, lookalike, folder = b"\1" * 32, b"\1" * 4 + bytes(28), Folder(tmp_path)
    folder.write_config(GatewayConfig(entries=("01010101", "a:1")))
    for relays in ([], [real, lookalike]):
        with pytest.raises(SetupError, match=f"{len(relays)} listed relays"):
            folder.spell_out_entries(relays)
    assert folder.permitted({real: "b:1", bytes(32): "c:1"}) == {real: "b:1"}
    assert folder.spell_out_entries([real, bytes(32)]) == (real.hex(), "a:1")
    folder.save_changes()
    assert Folder(tmp_path).spell_out_entries([lookalike]) == (real.hex(), "a:1")


@pytest.mark.real
def test_commands_that_ask_at_once_do_not_take_each_other_for_the_node(tmp_path, monkeypatch):
    def slowly(*arguments, **named):
        locked = lock_descriptor(*arguments, **named)
        time.sleep(0.02)
        return locked

    monkeypatch.setattr("hearthnet.node.lock.lock_descriptor", slowly)
    (tmp_path / "lock").write_bytes(b"%10d\n" % 12345)
    with ThreadPoolExecutor(4) as pool:
        assert set(pool.map(Lock.holder, [Lock(tmp_path)] * 8)) == {None}

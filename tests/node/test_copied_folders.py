"""Which folders a relay takes for copies, and what it still knows when some of their files are lost."""

import shutil
import time
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from hearthnet.ledger.follow import checkpoints, disk, marks
from hearthnet.ledger.follow.messages import Loss
from hearthnet.node import copies, joining, seen, state
from hearthnet.node.config import GatewayConfig
from hearthnet.node.files import ensure_key
from hearthnet.node.folder import Folder
from tests.ledger.cluster_rig import Rig, restart
from tests.node.test_checkpoint import GENESIS, checkpoint, joined, relay_with_blocks, start
from tests.node.test_marks import MARK, mark_at_start, marked

pytestmark = pytest.mark.real

MOMENT = 0.5


@pytest.fixture
def in_haste(monkeypatch):
    """Seconds count as minutes."""
    monkeypatch.setattr(copies, "WRITING_SECONDS", MOMENT)


def wait() -> None:
    time.sleep(1.5 * MOMENT)


@pytest.mark.parametrize("copy", [shutil.copy, shutil.copy2])
@pytest.mark.parametrize("over_it", [True, False])
def test_an_old_floor_is_a_copy_however_it_comes_back(tmp_path, in_haste, copy, over_it):
    folder = marked(tmp_path / "relay")
    backup = copy(folder.mark_path, tmp_path / "backup")
    wait()
    mark_at_start(folder) if over_it else folder.mark_path.unlink()
    copy(backup, folder.mark_path)
    assert mark_at_start(folder).loss is Loss.VOTES


@pytest.mark.parametrize("copy", [shutil.copy, shutil.copy2])
def test_a_backup_whose_files_are_moved_into_the_folder_vouches_for_no_votes(tmp_path, in_haste, copy):
    folder = marked(tmp_path / "relay")
    backup = shutil.copytree(folder.path, tmp_path / "backup", copy_function=copy)
    wait()
    shutil.rmtree(folder.store_path.parent)
    for path in list(backup.iterdir()):
        path.replace(folder.path / path.name)
    assert mark_at_start(folder).loss is Loss.VOTES


def test_a_folder_that_is_given_its_key_at_each_start_has_lost_nothing(tmp_path):
    ensure_key(key := Folder(tmp_path / "relay").key_path)
    folder = marked(tmp_path / "relay")
    wait()
    shutil.move(shutil.copy(key, tmp_path / "secret"), key)
    assert mark_at_start(folder) == replace(MARK, node=folder.key.id)


def test_a_folder_on_a_volume_whose_clock_is_ahead_has_lost_nothing(tmp_path, monkeypatch):
    for module in (state, copies):
        monkeypatch.setattr(module, "time", SimpleNamespace(time=lambda: time.time() - 60))
    assert mark_at_start(marked(tmp_path)) == MARK


def test_a_relay_that_has_lost_its_checkpoint_knows_how_many_verdicts_it_had_until_it_rejoins():
    rig = Rig(4, followers=0, epoch_seconds=4).start().run(20)
    relay, rig.on_start = rig.relays[0], lambda *_: None
    backup = dict(relay.machine.store.synced)
    rig.convict()
    had = rig.run(10).relays[0].ledger.roster.verdict_count
    rig.world.isolate([relay.machine])
    restart(relay, backup | {disk.MARK: relay.machine.store.get(disk.MARK)})
    for _ in range(2):
        restart(rig.run(5).relays[0])
        mark = marks.read(relay.machine.store.get(disk.MARK))
        assert mark.block.verdicts < mark.most_verdicts == had
    rig.world.heal()
    assert not marks.read(rig.run(30).relays[0].machine.store.get(disk.MARK)).missed


@pytest.mark.parametrize("lapsed", [{"block": replace(MARK.block, verdicts=3)}, {"missed": 3}])
def test_recover_counts_the_verdicts_of_a_mark_that_has_lapsed(tmp_path, monkeypatch, lapsed):
    def stopped(*_):
        raise OSError

    monkeypatch.setattr("hearthnet.node.folder.fetch", stopped)
    (folder := joined(tmp_path)).write_config(GatewayConfig())
    folder.mark_path.write_bytes(marks.pack(replace(MARK, checkpoint=bytes(32), **lapsed)))
    assert seen.seen_by(folder, 0).verdict_count == 3


def test_a_link_that_was_not_needed_does_not_count_once_the_store_is_lost(tmp_path, monkeypatch):
    """Meanwhile a recovery has taken the relay below the link's block."""
    monkeypatch.setattr(joining, "FRESH_SECONDS", float("inf"))
    folder, _, kept = relay_with_blocks(tmp_path)
    joined(tmp_path, kept, "relay")
    folder.checkpoint_path.write_bytes(checkpoint(2))
    folder.mark_path.unlink()
    shutil.rmtree(tmp_path / "state")
    assert checkpoints.read(GENESIS, kept)[0].height > 2 == start(joined(tmp_path, kept, "relay"))[0]

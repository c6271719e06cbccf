"""Whether a relay's folder is a copy, which may be old. No program that copies files can set all their times.

A copy is no error. Its relay only vouches for no votes until it has caught up.
"""

import os
import tempfile
import time
from contextlib import suppress
from pathlib import Path

from hearthnet.ledger.follow import disk
from hearthnet.ledger.follow.archive import STEP
from hearthnet.ledger.follow.blocks import CLOCK_TOLERANCE_MS
from hearthnet.ledger.follow.marks import Mark
from hearthnet.net.runtime import PeerError
from hearthnet.net.sqlite_file import StoreError, read_values
from hearthnet.node import system
from hearthnet.node.folder import Folder

# A file is in place this soon after its date. One that came later was put there by someone else.
WRITING_SECONDS = 5.0
# A copy of a running relay's folder may take its key this long before its mark.
COPYING_SECONDS = 600.0


def place(folder: Folder) -> int:
    return folder.path.stat().st_ino % 2**53


def is_copy(folder: Folder, mark: Mark) -> bool:
    """A copy that was made at once, and later moved into place, shows only in its folder's inode and its key.

    The inode is not enough, since some file systems number their files anew at each mount.
    """
    written = mark.written / 1000 + _clock_lead(folder)
    moved = mark.place != place(folder) and _key_changed(folder) > written - COPYING_SECONDS
    return moved or _placed(folder.mark_path) > written + WRITING_SECONDS


def is_unmarked_copy(folder: Folder) -> bool:
    """Releases up to 0.3.0 wrote no mark. But a relay that last ran here got its key before its newest block.

    A program that copies only what differs leaves the key, but dates the store from before its arrival.
    Another program's read may date it anew, and then only the birth of its file, after its blocks, shows it.
    SQLite's log may be all that differs. Any reader may change its status, so its birth counts instead.
    """
    store, log = folder.store_path, Path(f"{folder.store_path}-wal")
    with suppress(OSError, StoreError, PeerError):
        predated = _placed(store) > store.stat().st_mtime + WRITING_SECONDS
        predated |= log.exists() and system.born(log) > log.stat().st_mtime + WRITING_SECONDS
        if read_values(store, disk.MARK, disk.MARK + b"\0"):
            return False
        for step in read_values(store, disk.STEPS.key(0), disk.STEPS.key(2**63))[-1:]:
            ran = STEP.decode(step)[0].head.date / 1000 + _clock_lead(folder)
            remade = system.born(store) > ran + WRITING_SECONDS
            return predated or remade or _placed(folder.key_path) > ran - CLOCK_TOLERANCE_MS / 1000
    return False


def _placed(path: Path) -> float:
    """When the file was written or moved here. A new owner or mode can't be told from a move."""
    return path.stat().st_ctime


def _key_changed(folder: Folder) -> float:
    return _placed(folder.key_path if folder.key_path.exists() else folder.path)


def _clock_lead(folder: Folder) -> float:
    """How far the volume's clock, which dates its files, is ahead of this machine's."""
    with suppress(OSError), tempfile.TemporaryFile(dir=folder.path) as file:
        return os.fstat(file.fileno()).st_ctime - time.time()
    return 0.0

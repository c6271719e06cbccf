"""Whether a relay's folder is a copy, which may be old. No program that copies files can set all their times.

A copy is no error. Its relay only vouches for no votes until it has caught up.
"""

import os
import tempfile
import time
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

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
# A new mount may round a file's times down by this much.
ROUNDING_MS = 2000


def place(folder: Folder) -> int:
    return folder.path.stat().st_ino % 2**53


def bound_to(folder: Folder, mark: Mark) -> Mark:
    """The mark, with what tells this folder from its copies. A key that is a link counts as the link."""
    keyed = folder.key_path.lstat().st_ctime if folder.key_path.exists() else 0
    born_ms, keyed_ms = (max(0, int(1000 * each)) for each in (system.born(folder.path), keyed))
    return replace(mark, place=place(folder), born=born_ms, keyed=keyed_ms)


def is_copy(folder: Folder, mark: Mark) -> bool:
    """A copy whose mark was copied at once, and that was moved into place, shows in its folder and its key.

    It takes both, since some file systems number their files anew at each mount, and some containers are
    given their key at each start. A folder on a fresh volume may have the same inode, but has another birth.
    """
    here = bound_to(folder, mark)
    reborn = bool(mark.born and here.born) and not _same_time(mark.born, here.born)
    moved = (mark.place != here.place or reborn) and not _same_time(mark.keyed, here.keyed)
    written = mark.written / 1000 + _clock_lead(folder)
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


def _same_time(noted: int, found: int) -> bool:
    return noted > 0 and 0 <= noted - found <= ROUNDING_MS


def _clock_lead(folder: Folder) -> float:
    """How far the volume's clock, which dates its files, is ahead of this machine's."""
    with suppress(OSError), tempfile.TemporaryFile(dir=folder.path) as file:
        return os.fstat(file.fileno()).st_ctime - time.time()
    return 0.0

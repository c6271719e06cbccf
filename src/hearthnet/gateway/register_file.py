"""A gateway's `Register` on disk. No peer could give it back, so it lies beside the keys, not in `state`."""

import logging
import os
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from functools import partial
from pathlib import Path

from hearthnet.net.runtime import Runtime
from hearthnet.net.sqlite_file import StoreError
from hearthnet.net.sqlite_store import SqliteStore
from hearthnet.net.store import Batch
from hearthnet.node.copies import WRITING_SECONDS
from hearthnet.node.errors import SetupError
from hearthnet.node.files import exists, make_folder, read_bytes, write_file, writing
from hearthnet.node.folder import Folder
from hearthnet.overlay.client.outbox import SYNCS, Outbox
from hearthnet.overlay.client.register import Register

log = logging.getLogger(__name__)

# An empty file that is there while the store has every record. Even a full disk lets it be deleted.
_WHOLE = "whole"
_NO_SYNCS = bytes(8)


def note_unused(folder: Folder) -> None:
    """The gateway's key is new, so it has no records to lose until a start has succeeded."""
    make_folder(_syncs_path(folder).parent)
    write_file(_syncs_path(folder), _NO_SYNCS, secret=True)


def is_unused(folder: Folder) -> bool:
    return _syncs(folder) == _NO_SYNCS


@contextmanager
def open_register(folder: Folder, runtime: Runtime, used_before: bool) -> Iterator[tuple[Register, Outbox]]:
    with writing(path := _syncs_path(folder).with_name("register.sqlite")):
        lacks_records = exists(path) and (not exists(path.with_name(_WHOLE)) or _is_copy(folder))
        syncs = int.from_bytes(_syncs(folder))
        try:
            store = SqliteStore(runtime, path, partial(_copy_syncs, _syncs_path(folder)))
        except StoreError as error:
            raise SetupError(str(error)) from error
        # No sweep would ever reach the hashes in a file that was set aside.
        if damaged := list(path.parent.glob(f"{path.name}.damaged*")):
            log.warning("No peer has a copy of %s, so for a week standbys carry no older conversation.", path)
        for file in damaged:
            file.unlink()
    with closing(store):
        register = Register(runtime, store, folder.key, used_before)
        outbox = Outbox(runtime, store, partial(_mark, path.with_name(_WHOLE)))
        # Guard: test_a_gateway_that_stopped_on_a_full_disk_knows_that_it_has_lost_turns
        if lacks_records or outbox.syncs < syncs:
            log.warning("%s may lack records. It is a copy, or its disk was full, slow or faulty.", path)
            register.distrust()
        register.on_write = outbox.written
        outbox.written()
        yield register, outbox


def _syncs_path(folder: Folder) -> Path:
    """A copy of the store's count. SQLite drops its log from a damaged page on, and reports nothing."""
    return folder.path / "conversations" / "syncs"


def _syncs(folder: Folder) -> bytes:
    return read_bytes(path)[: len(_NO_SYNCS)] if exists(path := _syncs_path(folder)) else b""


def _is_copy(folder: Folder) -> bool:
    """Whether the file of syncs came here after the date in it. Nothing tells an old copy from the latest."""
    written = read_bytes(path)[len(_NO_SYNCS) :] if exists(path := _syncs_path(folder)) else b""
    return bool(written) and path.stat().st_ctime > int.from_bytes(written) + WRITING_SECONDS


def _copy_syncs(path: Path, batch: Batch, commit: Callable[[], object]) -> None:
    """After the commit and in place, so that no crash leaves the copy ahead of the store, or empty."""
    commit()
    if syncs := batch.get(SYNCS):
        with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
            file.write(syncs)
            file.flush()
            # By the volume's clock, which need not be this machine's.
            file.write(int(os.fstat(file.fileno()).st_mtime).to_bytes(8))


def _mark(path: Path, whole: bool) -> bool:
    try:
        if whole:
            path.touch()
        else:
            path.unlink(missing_ok=True)
    except OSError:
        return False
    return True

"""Opening a node's `state` folder, with errors that name the remedy."""

import asyncio
import logging
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial

from msgspec.structs import replace

from hearthnet.ledger.follow import checkpoints, disk, marks
from hearthnet.ledger.follow.marks import Mark, Reached
from hearthnet.ledger.follow.messages import BRANCH, Loss
from hearthnet.ledger.records import Genesis
from hearthnet.net.runtime import PeerError, Runtime
from hearthnet.net.sockets import SocketRuntime
from hearthnet.net.sqlite_file import StoreError, damage
from hearthnet.net.sqlite_store import SqliteStore
from hearthnet.net.store import Batch, MemoryStore, Store
from hearthnet.node import copies, system
from hearthnet.node.errors import SetupError, reporting
from hearthnet.node.files import draft_of, exists, read_bytes, write_after, write_file
from hearthnet.node.folder import Folder

log = logging.getLogger(__name__)


@contextmanager
def open_state(folder: Folder, runtime: Runtime) -> Iterator[Store]:
    """The store, brought into line with the folder's checkpoint, which from then on follows the store's."""
    try:
        store = SqliteStore(runtime, folder.store_path, partial(_commit_with_copies, folder))
    except StoreError as error:
        raise SetupError(str(error)) from error
    except OSError as error:
        raise SetupError(f"can't make {folder.store_path.parent}: {error.strerror}") from error
    try:
        _keep_drafted_vote(folder, store)
        trust_checkpoint(folder, store)
        if folder.mark or store.get(disk.MARK):
            store.write({disk.MARK: marks.pack(_trusted_mark(folder, store))})
        yield store
    except disk.ForeignStateError as error:
        raise SetupError(f"{folder.path}: {error}") from error
    finally:
        store.close()


def has_bypassed(folder: Folder, checkpoint: bytes) -> bool:
    """Whether a stopped relay's store is of another chain than `checkpoint`."""

    async def look() -> bool:
        with open_state(folder, SocketRuntime(asyncio.get_running_loop())) as store:
            return checkpoints.bypasses(folder.genesis, store, checkpoint)

    return exists(folder.store_path) and system.run(look())


def check_state(folder: Folder) -> str:
    """Raises SetupError if the store is damaged. It is only read, and its node may be running."""
    with reporting(StoreError):
        fault = damage(folder.store_path)
    if fault:
        raise SetupError(f"{folder.store_path} is damaged ({fault}); restart the node, which repairs it")
    return "its store is whole"


def check_checkpoint(folder: Folder) -> None:
    """Raises SetupError if a start would. Nothing is written."""

    async def look() -> None:
        store = MemoryStore(SocketRuntime(asyncio.get_running_loop()))
        with suppress(StoreError):
            store.write({disk.CHECKPOINT: folder.stored(disk.CHECKPOINT)})
        trust_checkpoint(folder, store)

    system.run(look())


def trust_checkpoint(folder: Folder, store: Store) -> None:
    """A damaged checkpoint is written again from the store's copy, if there is one."""
    try:
        if checkpoint := folder.checkpoint:
            checkpoints.trust(folder.genesis, store, checkpoint)
    except PeerError as error:
        with suppress(PeerError):
            if copy := store.get(disk.CHECKPOINT):
                checkpoints.read(folder.genesis, copy)
                log.warning("%s can't be read, so the store's copy is used.", folder.checkpoint_path)
                store.write({disk.CHECKPOINT: copy})
                return
        raise SetupError(f"{folder.checkpoint_path} is damaged; --join again with a new link") from error


def newest_block(folder: Folder, genesis: Genesis) -> Reached:
    """By the files beside the keys. Raises PeerError if the checkpoint is damaged."""
    return marks.read(folder.mark).newest(genesis, *checkpoints.read(genesis, folder.checkpoint))


def recovered_at(folder: Folder) -> int:
    """The date of the newest recovery that the node has seen carried out, or 0."""
    with suppress(StoreError, PeerError):
        if row := folder.stored(disk.RECOVERED):
            return BRANCH.decode(row).head.date
    return 0


def note_keys(folder: Folder, new: bool, before_joining: bool) -> None:
    """See that a relay's folder has a mark, which says whether its key may have voted elsewhere."""
    mark = marks.read(folder.mark)
    whole = folder.mark or (exists(folder.config_path) and exists(folder.store_path))
    if new:
        _write_mark(folder, Mark())
    elif not whole or mark.node not in (b"", folder.key.id):
        _write_mark(folder, Mark(Loss.BLOCKS), dated=before_joining)


def note_founding(folder: Folder, genesis: Genesis) -> None:
    """Restored keys whose card is older than the network have lost nothing of it."""
    mark = marks.read(folder.mark)
    restored = mark.loss is Loss.BLOCKS and not mark.block and not exists(folder.store_path)
    if restored and 0 < mark.written < genesis.time and not copies.is_copy(folder, mark):
        _write_mark(folder, Mark())


def _write_mark(folder: Folder, mark: Mark, dated: bool = True) -> None:
    write_file(folder.mark_path, _as_file(folder, mark, dated))


def _as_file(folder: Folder, mark: Mark, dated: bool = True) -> bytes:
    node = folder.key.id if exists(folder.key_path) else b""
    return marks.pack(replace(mark, written=int(1000 * time.time()) if dated else 0, node=node))


def _keep_drafted_vote(folder: Folder, store: Store) -> None:
    """A power cut may have left a vote to finalize in the mark's draft, which the next write overwrites."""
    path = draft_of(folder.mark_path)
    if exists(path) and (draft := marks.unpack(read_bytes(path))) and draft.finalizing:
        mark = _trusted_mark(folder, store)
        # Guard: test_a_vote_to_finalize_outlasts_a_power_cut_that_takes_the_store_and_the_last_rename
        if _only_votes(mark, draft):
            _write_mark(folder, replace(mark, finalizing=draft.finalizing))


def _only_votes(before: Mark, after: Mark) -> bool:
    return (before.checkpoint, before.block) == (after.checkpoint, after.block)


def _draft_suffices(before: Mark, after: Mark) -> bool:
    """Whether a vote is all that is new, or a committed block, which its voters' marks hold anyway."""
    if not (before.block and after.block) or (before.loss, before.missed) != (after.loss, after.missed):
        return False
    if after.finalizing:
        return _only_votes(before, after)
    return after.block.head.parent == before.block.head.digest()


def _trusted_mark(folder: Folder, store: Store) -> Mark:
    """The file's, or else the store's. That or a copy may be old, and so vouches for no votes."""
    mark = marks.unpack(folder.mark)
    if not mark:
        if folder.mark:
            log.warning("%s can't be read, so this relay can't vouch for its last votes.", folder.mark_path)
        mark = marks.read(store.get(disk.MARK) or folder.mark)
    elif not copies.is_copy(folder, mark):
        return mark
    return replace(mark, loss=max(mark.loss, Loss.VOTES))


def _commit_with_copies(folder: Folder, batch: Batch, commit: Callable[[], object]) -> None:
    """No file beside the keys is ever ahead of the store, which would then seem to have lost votes."""
    files, drafts_suffice = {}, False
    try:
        if checkpoint := batch.get(disk.CHECKPOINT):
            files[folder.checkpoint_path] = checkpoint
        if packed := batch.get(disk.MARK):
            files[folder.mark_path] = _as_file(folder, mark := marks.read(packed))
            drafts_suffice = _draft_suffices(marks.read(folder.mark), mark)
        if files:
            write_after(commit, files, drafts_suffice)
        else:
            commit()
    except SetupError as error:
        raise OSError(str(error)) from error

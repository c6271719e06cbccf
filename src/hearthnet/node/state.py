"""Opening a node's `state` folder, with errors that name the remedy."""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import partial

from hearthnet.ledger.follow import checkpoints, disk
from hearthnet.net.runtime import PeerError, Runtime
from hearthnet.net.sockets import SocketRuntime
from hearthnet.net.sqlite_file import StoreError, damage
from hearthnet.net.sqlite_store import SqliteStore
from hearthnet.net.store import Batch, Store
from hearthnet.node import system
from hearthnet.node.errors import SetupError
from hearthnet.node.files import write_file
from hearthnet.node.folder import Folder


@contextmanager
def open_state(folder: Folder, runtime: Runtime) -> Iterator[Store]:
    """The store, brought into line with the folder's checkpoint, which from then on follows the store's."""
    try:
        store = SqliteStore(runtime, folder.store_path, partial(_copy_beside_keys, folder))
    except StoreError as error:
        raise SetupError(str(error)) from error
    except OSError as error:
        raise SetupError(f"can't make {folder.store_path.parent}: {error.strerror}") from error
    try:
        trust_checkpoint(folder, store)
        if mark := folder.mark:
            store.write({disk.MARK: mark})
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

    return folder.store_path.exists() and system.run(look())


def check_state(folder: Folder) -> str:
    """Raises SetupError if the store is damaged. It is only read, and its node may be running."""
    try:
        fault = damage(folder.store_path)
    except StoreError as error:
        raise SetupError(str(error)) from error
    if fault:
        raise SetupError(f"{folder.store_path} is damaged ({fault}); restart the node, which repairs it")
    return "its store is whole"


def trust_checkpoint(folder: Folder, store: Store) -> None:
    """A damaged checkpoint is written again from the store's copy, if there is one."""
    try:
        if checkpoint := folder.checkpoint:
            checkpoints.trust(folder.genesis, store, checkpoint)
    except PeerError as error:
        with suppress(PeerError):
            if copy := store.get(disk.CHECKPOINT):
                checkpoints.read(folder.genesis, copy)
                store.write({disk.CHECKPOINT: copy})
                return
        raise SetupError(f"{folder.checkpoint_path} is damaged; --join again with a new link") from error


def _copy_beside_keys(folder: Folder, batch: Batch) -> None:
    for key, path in ((disk.CHECKPOINT, folder.checkpoint_path), (disk.MARK, folder.mark_path)):
        if data := batch.get(key):
            try:
                write_file(path, data)
            except SetupError as error:
                raise OSError(str(error)) from error

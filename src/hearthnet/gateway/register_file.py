"""A gateway's `Register` on disk. No peer could give it back, so it lies beside the keys, not in `state`."""

import logging
from collections.abc import Iterator
from contextlib import closing, contextmanager
from functools import partial
from pathlib import Path

from hearthnet.net.runtime import Runtime
from hearthnet.net.sqlite_file import StoreError
from hearthnet.net.sqlite_store import SqliteStore
from hearthnet.node.errors import SetupError
from hearthnet.node.files import exists, writing
from hearthnet.node.folder import Folder
from hearthnet.overlay.client.outbox import Outbox
from hearthnet.overlay.client.register import Register

log = logging.getLogger(__name__)

# An empty file that is there while the store has every record. Even a full disk lets it be deleted.
_WHOLE = "whole"


@contextmanager
def open_register(folder: Folder, runtime: Runtime, used_before: bool) -> Iterator[tuple[Register, Outbox]]:
    with writing(path := folder.path / "conversations" / "register.sqlite"):
        lacks_records = exists(path) and not exists(path.with_name(_WHOLE))
        try:
            store = SqliteStore(runtime, path)
        except StoreError as error:
            raise SetupError(str(error)) from error
        # No sweep would ever reach the hashes in a file that was set aside.
        if damaged := list(path.parent.glob(f"{path.name}.damaged*")):
            log.warning("No peer has a copy of %s, so for a week standbys carry no older conversation.", path)
        for file in damaged:
            file.unlink()
    with closing(store):
        register = Register(runtime, store, folder.key, used_before)
        # Guard: test_a_gateway_that_stopped_on_a_full_disk_knows_that_it_has_lost_turns
        if lacks_records:
            log.warning("%s lacks the last run's latest records. Its disk was full or slow.", path)
            register.distrust()
        outbox = Outbox(runtime, store, partial(_mark, path.with_name(_WHOLE)))
        register.on_write = outbox.written
        outbox.written()
        yield register, outbox


def _mark(path: Path, whole: bool) -> bool:
    try:
        if whole:
            path.touch()
        else:
            path.unlink(missing_ok=True)
    except OSError:
        return False
    return True

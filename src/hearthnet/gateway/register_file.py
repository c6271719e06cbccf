"""A gateway's `Register` on disk. No peer could give it back, so it lies beside the keys, not in `state`."""

import logging
from collections.abc import Iterator
from contextlib import closing, contextmanager

from hearthnet.net.runtime import Runtime
from hearthnet.net.sqlite_file import StoreError
from hearthnet.net.sqlite_store import SqliteStore
from hearthnet.node.errors import SetupError
from hearthnet.node.files import writing
from hearthnet.node.folder import Folder
from hearthnet.overlay.client.register import Register

log = logging.getLogger(__name__)


@contextmanager
def open_register(folder: Folder, runtime: Runtime, used_before: bool) -> Iterator[Register]:
    with writing(path := folder.path / "conversations" / "register.sqlite"):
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
        yield Register(runtime, store, folder.key, used_before)

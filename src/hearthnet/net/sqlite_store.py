"""A `Store` in one SQLite file. A thread does the writing, so that an fsync never stalls a stream.

Batches wait in `_unwritten`, which reads consult first, until the thread has committed them. Whatever has
queued up meanwhile goes into the next transaction together, as do a turn's writes for which no one waits.

Each value ends in a checksum, and the whole file is checked when it is opened. A file that is found damaged,
then or later, is set aside, and the store goes on empty: peers can give a node all that it kept here.

A read that fails for another cause, such as a lock, finds nothing and leaves the file alone. Later writes may
rest on that wrong reading, so they are lost as in a crash, until the store's users have started over from it.
"""

import logging
import sqlite3
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from itertools import count
from pathlib import Path

from hearthnet.net.paths import mode_of
from hearthnet.net.runtime import Runtime
from hearthnet.net.sqlite_file import StoreError, checked, damage, is_damage, open_for_writing, with_checksum
from hearthnet.net.store import AFTER_ALL_KEYS, Batch, apply_batch

log = logging.getLogger(__name__)

RETRY_SECONDS = 0.5
# SQLite empties its log at this many pages, which takes three syncs. After a slow commit they could cost a
# relay its lease, so the log may grow to 128 MB while the disk stays slow.
LOG_PAGES, SLOW_LOG_PAGES = 1000, 32_000
SLOW_SECONDS = 1.0
# On a slow disk, a write for which no one waits is held this long, to share the next vote's sync.
SHARING_SECONDS = 0.5


class SqliteStore:
    def __init__(
        self,
        runtime: Runtime,
        path: Path,
        around: Callable[[Batch, Callable[[], object]], object] = lambda batch, commit: commit(),
    ) -> None:
        """`around` has each batch committed, on the writing thread, and may copy it. OSError retries it."""
        self._runtime = runtime
        self._path = path
        self._around = around
        self._watchers: list[Callable[[], object]] = []
        self._changed = threading.Condition()
        self._misread = self._was_set_aside = self._wakes = False
        if fault := damage(path):
            self._give_up_file(fault)
        self._open()

    @property
    def misread(self) -> bool:
        return self._misread or self._damaged

    def get(self, key: bytes) -> bytes | None:
        with self._changed:
            if key in self._unwritten:
                return self._unwritten[key]
        return self._select("key = ?", key).get(key)

    def scan(self, start: bytes, stop: bytes, limit: int) -> list[tuple[bytes, bytes]]:
        with self._changed:
            newer = {key: value for key, value in self._unwritten.items() if start <= key < stop}
        most = min(limit + len(newer), 2**62)
        rows = self._select("key >= ? AND key < ? ORDER BY key LIMIT ?", start, stop, most) | newer
        return sorted((key, value) for key, value in rows.items() if value is not None)[:limit]

    def write(self, batch: Batch, durable: Callable[[], object] | None = None) -> None:
        if self._misread:
            return
        with self._changed:
            self._unwritten.update(batch)
            if self._failing:
                # Deletions of what never reached the disk would pile up for as long as it is full.
                for key in [key for key, value in batch.items() if value is None]:
                    if key not in self._writing and not self._select("key = ?", key) and not self._misread:
                        del self._unwritten[key]
            if durable:
                self._waiting.append(durable)
                self._changed.notify()
            elif not self._wakes:
                self._wakes = True
                self._runtime.call_from_thread(self._wake)

    def _wake(self) -> None:
        self._wakes = False
        with self._changed:
            self._changed.notify()

    def set_aside(self, batch: Batch) -> None:
        """Only the first call leaves a file, since what a later one deletes came from peers in this run."""
        rows = dict(self.scan(b"", AFTER_ALL_KEYS, 2**62))
        if self._was_set_aside or self._misread or self._damaged:
            self.write(batch)
            return
        apply_batch(rows, batch)
        self._was_set_aside = True
        self._let_go()
        name = self._move_file("aside")
        log.warning("The ledger that this node held is set aside as %s.", name)
        waiting = self._waiting
        self._open()
        self.write(rows)
        for durable in waiting:
            self.write({}, durable)

    def watch_loss(self, watcher: Callable[[], object]) -> None:
        self._watchers.append(watcher)

    def close(self) -> None:
        """Write what is left, unless the disk refuses it. Reads still work, for links yet to close.

        SQLite's log is emptied into the file, but stays with its index, since a full disk would have no room
        to make them again. The last connection would delete them, so that is the reader, which may not.
        """
        self._stop_writing()
        with suppress(sqlite3.Error):
            self._reader.execute("PRAGMA user_version").fetchall()  # Until it has read, it doesn't count.
            self._writer.execute("PRAGMA busy_timeout = 0")
            self._writer.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        self._writer.close()

    def _let_go(self) -> None:
        """Of a file that is about to be moved. The writer closes last, so that it takes the log away."""
        self._stop_writing()
        self._reader.close()
        self._writer.close()

    def _stop_writing(self) -> None:
        with self._changed:
            self._closing = True
            self._changed.notify()
        self._thread.join()

    def _open(self) -> None:
        self._unwritten: dict[bytes, bytes | None] = {}
        self._writing: Batch = {}
        """What the thread is committing now."""
        self._waiting: list[Callable[[], object]] = []
        self._closing = self._failing = self._damaged = self._slow = False
        try:
            self._writer = open_for_writing(self._path)
            self._reader = sqlite3.connect(
                f"{self._path.absolute().as_uri()}?mode=ro", uri=True, isolation_level=None
            )
        except sqlite3.Error as error:
            raise StoreError(f"can't open {self._path}: {error}; check that its disk has room") from error
        self._thread = threading.Thread(target=self._write_forever, name="store", daemon=True)
        self._thread.start()

    def _select(self, condition: str, *values: object) -> dict[bytes, bytes]:
        if self._damaged:
            return {}
        try:
            rows = self._reader.execute(f"SELECT key, value FROM items WHERE {condition}", values)
            return {key: checked(key, value) for key, value in rows}
        except sqlite3.Error as error:
            if is_damage(error):
                self._on_damage(error)
            elif not self._misread:
                log.warning("can't read %s: %s. Loading it again.", self._path, error)
                self._misread = True
                self._runtime.call_later(RETRY_SECONDS, self._tell_watchers)
            return {}

    def _on_damage(self, error: sqlite3.Error) -> None:
        if not self._damaged:
            self._damaged = True
            self._runtime.call_from_thread(lambda: self._start_over(str(error)))

    def _start_over(self, fault: str) -> None:
        if self._closing:
            return
        self._let_go()
        self._give_up_file(fault)
        self._open()
        self._tell_watchers()

    def _tell_watchers(self) -> None:
        self._misread = False
        for watcher in () if self._closing else self._watchers:
            watcher()

    def _move_file(self, label: str) -> str:
        """To a name that no earlier file has, since that one may be the last copy of something."""
        names = (f"{self._path}.{label}{f'-{number}' if number > 1 else ''}" for number in count(1))
        name = next(name for name in names if not mode_of(Path(name)))
        for suffix in ("-wal", "-shm", ""):
            if mode_of(file := Path(f"{self._path}{suffix}")):
                file.replace(name + suffix)
        return name

    def _give_up_file(self, fault: str) -> None:
        self._move_file("damaged")
        log.warning("%s is damaged (%s). Fetching its contents from the network again.", self._path, fault)

    def _write_forever(self) -> None:
        while True:
            with self._changed:
                self._changed.wait_for(lambda: self._unwritten or self._waiting or self._closing)
                if self._slow:
                    self._changed.wait_for(lambda: self._waiting or self._closing, SHARING_SECONDS)
                self._writing, waiting, last = dict(self._unwritten), self._waiting[:], self._closing
            try:
                self._around(self._writing, partial(self._commit, self._writing))
            except (sqlite3.Error, OSError) as error:
                self._on_failure(error)
            else:
                self._acknowledge(waiting)
            if last:
                return

    def _commit(self, batch: Batch) -> None:
        began = time.monotonic()
        with self._writer:
            self._writer.executemany(
                "REPLACE INTO items VALUES (?, ?)",
                [(key, with_checksum(key, value)) for key, value in batch.items() if value is not None],
            )
            self._writer.executemany(
                "DELETE FROM items WHERE key = ?", [(key,) for key, value in batch.items() if value is None]
            )
        if batch:
            self._slow = time.monotonic() - began > SLOW_SECONDS
            pages = SLOW_LOG_PAGES if self._slow else LOG_PAGES
            self._writer.execute(f"PRAGMA wal_autocheckpoint = {pages}").fetchall()

    def _on_failure(self, error: Exception) -> None:
        if isinstance(error, sqlite3.Error) and is_damage(error):
            self._on_damage(error)
        elif not self._failing:
            log.error("can't write %s: %s. Free some disk space; writing will resume.", self._path, error)
        with self._changed:
            self._failing, self._writing = True, {}
            self._changed.wait_for(lambda: self._closing, RETRY_SECONDS)

    def _acknowledge(self, waiting: list[Callable[[], object]]) -> None:
        with self._changed:
            for key, value in self._writing.items():
                if self._unwritten[key] is value:
                    del self._unwritten[key]
            del self._waiting[: len(waiting)]
            self._failing, self._writing = False, {}
        for durable in waiting:
            self._runtime.call_from_thread(durable)

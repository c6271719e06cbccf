"""A gateway's record of its two sides, on disk. No peer could give it back, so it lies beside the key.

    sides/record    replaced whole, and checked by its digest
    sides/stopped   vouches that this very file names every reader, from a clean stop to the next start
    used            says that there has been a record, so that its loss is noticed

Whoever holds the folder's lock is the only writer. So a command beside a running gateway dials no relay that
the gateway doesn't. A damaged or lost record stops all dialling, until the user starts afresh.
"""

import logging
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

from hearthnet.crypto.hashing import digest
from hearthnet.ledger.follow.follower import Follower
from hearthnet.net.runtime import PeerError, Runtime
from hearthnet.net.wire import encode
from hearthnet.node import old_register
from hearthnet.node.condition import command
from hearthnet.node.errors import SetupError
from hearthnet.node.files import exists, make_folder, read_bytes, reading, remove_file, write_file
from hearthnet.node.folder import Folder
from hearthnet.node.lock import editing
from hearthnet.node.system import is_anothers
from hearthnet.overlay.client.dates import Dates
from hearthnet.overlay.client.sides import RECORD, Record, Sides

log = logging.getLogger(__name__)

RETRY_SECONDS = 0.5
_DIGEST_BYTES = 32
# Even a slow disk has put a record in its place this soon after it was written.
_WRITING_SECONDS = 60.0


class _LostRecordError(SetupError):
    pass


class _Files:
    """A `Storage` that writes at once."""

    def __init__(self, folder: Folder) -> None:
        self._folder = folder
        self._record = folder.sides_path / "record"
        self._stopped = folder.sides_path / "stopped"

    def load(self) -> Record:
        if self._is_new():
            return Record()
        if not exists(self._record):
            raise self._lost("missing")
        data = read_bytes(self._record)
        with suppress(PeerError):
            if data == _with_digest(data[_DIGEST_BYTES:]):
                record = RECORD.decode(data[_DIGEST_BYTES:])
                # Guard: test_after_a_crash_all_who_were_cleared_count_as_readers
                if not self._stopped_cleanly():
                    record.presume_all_read()
                    if self._is_copy():
                        record.presume_outdated()
                return record
        raise self._lost("damaged")

    def save(self, record: bytes, durable: Callable[[], object]) -> None:
        """No one reads meanwhile, so the record names every reader."""
        self._write(record)
        with suppress(SetupError):
            write_file(self._stopped, self._stamp(), secret=True)
        durable()

    @contextmanager
    def opening(self) -> Iterator[None]:
        """Keeps others out."""
        if self._may_write():
            make_folder(self._folder.sides_path)
        with editing(self._record):
            yield

    def _convert(self) -> None:
        """Add what an earlier release noted, and erase that. It may have run since the record was made."""
        if self._awaits_conversion():
            record, old = _Files.load(self), old_register.read(self._folder)
            if old is None:
                write_file(self._record, b"", secret=True)  # It is as damaged as the register was.
            else:
                record.merge(old)
                self._write(encode(record))
        old_register.erase(self._folder)

    def _awaits_conversion(self) -> bool:
        return old_register.is_there(self._folder) or (
            self._is_new() and old_register.read(self._folder) != Record()
        )

    def _may_write(self) -> bool:
        return True

    def _stopped_cleanly(self) -> bool:
        return exists(self._stopped) and read_bytes(self._stopped) == self._stamp()

    def _is_copy(self) -> bool:
        """Without a clean stop: it has another file's mark of one, or came here long after it was written."""
        with reading(self._record):
            about = self._record.stat()
        return exists(self._stopped) or about.st_ctime > about.st_mtime + _WRITING_SECONDS

    def _is_new(self) -> bool:
        return not (exists(self._record) or exists(self._folder.used_path))

    def _stamp(self) -> bytes:
        """No program that copies a file can set this date."""
        with reading(self._record):
            return b"%d" % self._record.stat().st_ctime_ns

    def _lost(self, how: str) -> SetupError:
        return _LostRecordError(
            f"{self._record} is {how}, so it is not known who may see your address. To go on without it, "
            f"run this, and go back to no earlier conversation: {command(self._folder, 'start-afresh')}"
        )

    def _write(self, record: bytes) -> None:
        write_file(self._record, _with_digest(record), secret=True)
        if exists(self._stopped):
            remove_file(self._stopped)
        note_used(self._folder)


class SidesFile(_Files):
    """The running gateway's. A thread writes, and keeps trying while the disk is full."""

    def __init__(self, folder: Folder, runtime: Runtime) -> None:
        super().__init__(folder)
        self._runtime = runtime
        self._writer = ThreadPoolExecutor(1, "sides")
        self._closing = threading.Event()

    def load(self) -> Record:
        with self.opening():
            self._convert()
            record = super().load()
            # That takes no room, so a gateway can start on a full disk. A copy's mark stays until a write.
            if exists(self._record) and self._stopped_cleanly():
                remove_file(self._stopped)
        return record

    def save(self, record: bytes, durable: Callable[[], object]) -> None:
        def write() -> None:
            warned = False
            while not self._closing.is_set():
                try:
                    self._write(record)
                except SetupError as error:
                    if not warned:
                        log.error("%s. Until it can, no new host reads, and no new relay is dialled.", error)
                    warned = not self._closing.wait(RETRY_SECONDS)
                else:
                    self._runtime.call_from_thread(lambda: self._closing.is_set() or durable())
                    return

        self._writer.submit(write)

    def close(self, record: bytes) -> None:
        """If the last record can't be written, the next start takes this for a crash."""
        self._closing.set()
        self._writer.shutdown()
        with suppress(SetupError):
            super().save(record, lambda: None)


class _Borrowed(_Files):
    """A command's."""

    def __init__(self, folder: Folder, must_save: bool) -> None:
        super().__init__(folder)
        self._must_save = must_save

    def load(self) -> Record:
        """Only a gateway's own start converts its folder, since the earlier release may yet run again."""
        if self._folder.as_node and self._may_write():
            self._convert()
        elif self._awaits_conversion():
            raise SetupError(
                f"an earlier release last ran {self._folder.path}, so this one can't tell who may see your "
                f"address. Start that gateway with this release first: {command(self._folder, 'gateway')}"
            )
        return super().load()

    def save(self, record: bytes, durable: Callable[[], object]) -> None:
        """What can't be saved is never allowed."""
        try:
            if not self._may_write():
                raise SetupError(f"{self._folder.path} is in use, or is another user's")
            super().save(record, durable)
        except SetupError:
            if self._must_save:
                raise

    def _may_write(self) -> bool:
        """Nor may it leave a file that the gateway's user couldn't read, as under sudo."""
        folder = self._folder
        if folder.lock.descriptor is None and folder.lock.holder():
            return False
        return folder.as_node or not is_anothers(folder.key_path)


@contextmanager
def borrow_sides(
    folder: Folder, runtime: Runtime, ledger: Follower | None, must_save: bool = False
) -> Iterator[Sides]:
    """For one look by a command. A gateway that is only joining has no `ledger`.

    If the record can't be written, the sides stay as they are. With `must_save`, that is an error.
    """
    files, nodes = _Borrowed(folder, must_save), ledger.roster.nodes if ledger else {}
    dates = Dates(runtime, lambda: ledger.head.date / 1000 if ledger else 0)
    with files.opening():
        sides = Sides(nodes.get, dates, files, folder.trusted_jurors)
        sides.review(in_use=set(), leased=False)
        yield sides


def note_used(folder: Folder) -> None:
    if not exists(folder.used_path):
        write_file(folder.used_path, b"", secret=True)


def forget_lost_sides(folder: Folder) -> bool:
    """Whether the record was damaged or missing. The secret will draw nearly the same sides again."""
    with (files := _Files(folder)).opening():
        try:
            files.load()
        except _LostRecordError:
            files.save(encode(Record()), lambda: None)
            return True
    return False


def _with_digest(record: bytes) -> bytes:
    return digest(b"sides", record) + record

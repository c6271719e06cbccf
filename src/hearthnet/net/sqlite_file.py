"""The format of a store's SQLite file: one table, a checksum on each value, and how damage is recognised."""

import os
import sqlite3
import zlib
from contextlib import closing
from pathlib import Path

from hearthnet.net.paths import mode_of

# Format 1 had no checksums. Formats from 4 on have records that the release before would erase or overlook.
# There is no format 3, 5 or 9, which one flipped bit would turn into 1.
FORMAT_VERSION = 12
_FIRST_CHECKSUMMED_FORMAT = 2
_CHECKSUM_BYTES = 4


class StoreError(Exception):
    """The file can't be used. The message names the remedy."""


def damage(path: Path) -> str | None:
    """What is wrong with a store's file, if anything. It is only read, and its node may be running."""
    if not _is_there(path):
        return None
    try:
        with closing(_open_for_reading(path)) as database:
            (version,) = database.execute("PRAGMA user_version").fetchone()
            (copy,) = database.execute("PRAGMA application_id").fetchone()
            if version > FORMAT_VERSION and copy == FORMAT_VERSION:
                return "it names two formats"
            if version > FORMAT_VERSION:
                raise StoreError(
                    f"{path} has format {version}, which a newer release wrote. Upgrade Hearthnet, "
                    f"or delete {path.parent} and the node will catch up from the network."
                )
            if database.execute("PRAGMA integrity_check(1)").fetchone() != ("ok",):
                return "its pages don't fit together"
            if version < 1 and database.execute("SELECT * FROM sqlite_master").fetchone():
                return "it names no format"
            if version >= _FIRST_CHECKSUMMED_FORMAT:
                for key, value in database.execute("SELECT key, value FROM items"):
                    checked(key, value)
    except UnicodeDecodeError:
        return "its schema is unreadable"
    except sqlite3.Error as error:
        if not is_damage(error):
            raise StoreError(f"can't read {path}: {error}; check that its disk has room") from error
        return str(error)
    return None


def read_values(path: Path, start: bytes, stop: bytes) -> list[bytes]:
    """Those with start <= key < stop, in key order. The file is only read, and its node may be running."""
    if not _is_there(path):
        return []
    try:
        with closing(_open_for_reading(path)) as database:
            (version,) = database.execute("PRAGMA user_version").fetchone()
            query = "SELECT key, value FROM items WHERE key >= ? AND key < ? ORDER BY key"
            rows = database.execute(query, (start, stop))
            return [
                checked(key, value) if version >= _FIRST_CHECKSUMMED_FORMAT else value for key, value in rows
            ]
    except sqlite3.Error as error:
        raise StoreError(f"can't read {path}: {error}; restart the node, which repairs it") from error


def copy_store(path: Path, copy: Path) -> None:
    """As it stands at one moment. The file is only read, and its node may be running."""
    if not _is_there(path):
        return
    try:
        with closing(_open_for_reading(path)) as database, closing(sqlite3.connect(copy)) as target:
            database.backup(target)
    except sqlite3.Error as error:
        raise StoreError(f"can't copy {path}: {error}") from error


def _is_there(path: Path) -> bool:
    try:
        return bool(mode_of(path))
    except OSError as error:
        raise StoreError(f"can't read {path}: {error.strerror}") from error


def _open_for_reading(path: Path) -> sqlite3.Connection:
    """On closing, a writer moves SQLite's log into the file, whose old date may be the only sign of a copy.

    Where there is no log, a read-only connection would leave one behind.
    """
    mode = "ro" if _is_there(Path(f"{path}-wal")) else "rw"
    return sqlite3.connect(f"{path.absolute().as_uri()}?mode={mode}", uri=True)


def is_damage(error: sqlite3.Error) -> bool:
    """Not a full disk, a lock or a missing permission. A spoilt schema gives SQLite's generic error."""
    code = getattr(error, "sqlite_errorcode", sqlite3.SQLITE_CORRUPT) & 0xFF
    return code in (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB, sqlite3.SQLITE_ERROR)


def with_checksum(key: bytes, value: bytes) -> bytes:
    return value + zlib.crc32(value, zlib.crc32(key)).to_bytes(_CHECKSUM_BYTES, "big")


def checked(key: object, stored: object) -> bytes:
    # Guard: test_a_flipped_bit_is_never_read_and_the_store_starts_over
    if not (
        isinstance(key, bytes)
        and isinstance(stored, bytes)
        and with_checksum(key, stored[:-_CHECKSUM_BYTES]) == stored
    ):
        raise sqlite3.DatabaseError("a value fails its checksum")
    return stored[:-_CHECKSUM_BYTES]


def open_for_writing(path: Path) -> sqlite3.Connection:
    path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    database = sqlite3.connect(path, check_same_thread=False)
    (version,) = database.execute("PRAGMA user_version").fetchone()
    database.execute("PRAGMA journal_mode = WAL")
    # In WAL mode only FULL syncs at each commit, and macOS reaches the platter only with fullfsync.
    database.execute("PRAGMA synchronous = FULL")
    database.execute("PRAGMA fullfsync = ON")
    # Only some builds overwrite what is deleted, and a gateway's hashes must not outlast their week.
    database.execute("PRAGMA secure_delete = ON")
    database.execute("PRAGMA journal_size_limit = 8388608")
    if version < _FIRST_CHECKSUMMED_FORMAT:
        database.create_function("with_checksum", 2, with_checksum)
        database.executescript(
            f"""BEGIN;
            CREATE TABLE IF NOT EXISTS items (key BLOB PRIMARY KEY, value BLOB NOT NULL);
            UPDATE items SET value = with_checksum(CAST(key AS BLOB), CAST(value AS BLOB));
            PRAGMA user_version = {FORMAT_VERSION};
            COMMIT;"""
        )
    elif version < FORMAT_VERSION:
        database.execute(f"PRAGMA user_version = {FORMAT_VERSION}")
    # A second copy of the format tells a damaged number from a newer release's.
    if database.execute("PRAGMA application_id").fetchone() != (FORMAT_VERSION,):
        database.execute(f"PRAGMA application_id = {FORMAT_VERSION}")
    if version == 0 and os.name == "posix":
        # SQLite syncs the folder that holds the file, but that folder may be new too.
        folder = os.open(path.parent.parent, os.O_RDONLY)
        try:
            os.fsync(folder)
        finally:
            os.close(folder)
    return database

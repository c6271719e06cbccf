"""What earlier releases noted of a gateway's readers and carriers. 0.6.0 kept hashes of texts with that."""

import os
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from msgspec import Struct

from hearthnet.ledger.follow import checkpoints
from hearthnet.net.runtime import PeerError
from hearthnet.net.sqlite_file import StoreError, damage, read_values
from hearthnet.net.wire import Codec, Id
from hearthnet.node.copies import WRITING_SECONDS
from hearthnet.node.errors import SetupError
from hearthnet.node.files import exists, read_bytes, reading, remove_file, write_file, writing
from hearthnet.node.folder import Folder
from hearthnet.node.system import sync_file
from hearthnet.overlay.client.sides import ANYONE, UNDATED, Record

# How long a row outlasted its last use: that of a conversation or text, and that of one operator.
_ROW_SECONDS, _BAR_SECONDS = 7 * 86_400, 3600
_FOLDER = "conversations"
# Says that the record has all that the other files had, so that half-erased ones aren't taken for damaged.
_TAKEN = "register.taken"
_NAMES = "register.sqlite*", "syncs", "whole", f"*{_TAKEN}*"
_CHUNK_BYTES = 1 << 20


class _Row(Struct):
    readers: tuple[bytes, ...] = ()
    carriers: tuple[bytes, ...] = ()


_ROWS: Codec[tuple[int, _Row]] = Codec(tuple[int, _Row])
_BARS: Codec[tuple[tuple[Id, int], ...]] = Codec(tuple[tuple[Id, int], ...])


def read(folder: Folder) -> Record | None:
    """None if the register is damaged. An operator that has both read and carried becomes a carrier."""
    record, path = Record(), folder.path / _FOLDER / "register.sqlite"
    try:
        if damage(path):
            return None
        rows = [*map(_ROWS.decode, read_values(path, b"register/sides/", b"register/sides0"))]
        uses = [(until - _ROW_SECONDS, row) for until, row in rows] + [*_recent(folder)]
        uses += _unrecorded(folder, path)
        copied = _is_copy(path)
    except PeerError:
        return None
    except StoreError as error:
        raise SetupError(str(error)) from error
    for date, row in sorted(uses, key=lambda use: use[0]):
        record.readers |= dict.fromkeys(row.readers, date)
        record.carriers |= dict.fromkeys(row.carriers, date)
    for operator, date in record.carriers.items():
        record.carriers[operator] = max(date, record.readers.pop(operator, 0))
    if copied:
        record.readers[ANYONE] = UNDATED
    return record


def is_there(folder: Folder) -> bool:
    """Whether it has a register that `erase` has not begun on."""
    if not exists(register := folder.path / _FOLDER):
        return False
    with reading(register):
        return bool(_files(register)) and not exists(register / _TAKEN)


def _files(register: Path) -> list[Path]:
    """The folder may be one of the owner's, which has that name by chance."""
    return [path for name in _NAMES for path in sorted(register.glob(name)) if os.path.isfile(path)]


def erase(folder: Folder) -> None:
    """SQLite's log and free pages hold hashes too, so each file is overwritten whole, and then deleted."""
    if not exists(register := folder.path / _FOLDER):
        return
    if is_there(folder):
        write_file(register / _TAKEN, b"")
    with writing(register):
        for path in _files(register):
            # A backup made of hard links shares the file. And some disks need room even to overwrite.
            with suppress(OSError), path.open("r+b", buffering=0) as file:
                about = os.fstat(file.fileno())
                for start in range(0, about.st_size if about.st_nlink == 1 else 0, _CHUNK_BYTES):
                    file.write(bytes(min(_CHUNK_BYTES, about.st_size - start)))
                sync_file(file.fileno())
            remove_file(path)
    with suppress(OSError):
        register.rmdir()


def _unrecorded(folder: Folder, register: Path) -> list[tuple[int, _Row]]:
    """If the register says that it may lack rows, as after a full disk, any host may have read."""
    gap = int.from_bytes(b"".join(read_values(register, b"register/gap", b"register/gap\0")))
    whole = exists(register.with_name("whole")) or not exists(register)
    if whole and not gap:
        return []
    hosts = checkpoints.read(folder.genesis, folder.checkpoint)[1].hosts()
    return [(gap - _ROW_SECONDS if whole else UNDATED, _Row(tuple(host.operator for host in hosts)))]


def _is_copy(register: Path) -> bool:
    """A file beside it has its count of syncs, and a date. A copy of that came later, or counts more."""
    if not (exists(register) and exists(path := register.with_name("syncs"))):
        return False
    noted, stored = read_bytes(path), b"".join(read_values(register, b"register/syncs", b"register/syncs\0"))
    with reading(path):
        moved = bool(noted[8:]) and path.stat().st_ctime > int.from_bytes(noted[8:]) + WRITING_SECONDS
    return moved or int.from_bytes(noted[:8]) > int.from_bytes(stored)


def _recent(folder: Folder) -> Iterator[tuple[int, _Row]]:
    """The last hour's, which is all that 0.5.0 kept. They are in `state`, which may be damaged."""
    with suppress(StoreError, PeerError):
        for side in "readers", "carriers":
            for operator, until in _BARS.decode(folder.stored(f"gateway/{side}".encode()) or b"\x90"):
                yield until - _BAR_SECONDS, _Row(**{side: (operator,)})

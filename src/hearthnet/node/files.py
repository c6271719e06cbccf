"""Small files that people handle: read with errors that name the remedy, and written whole or not at all."""

import io
import os
import shlex
import stat
import tempfile
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager
from functools import cache
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from hearthnet.crypto.signing import SigningKey
from hearthnet.net.paths import mode_of
from hearthnet.node.errors import SetupError, reporting
from hearthnet.node.system import others_can_read, sync_file, sync_folder

T = TypeVar("T")

# The most to read of a file. The largest is a network's genesis or checkpoint, at about 300 bytes a node.
MAX_FILE_BYTES = 64 << 20
_KEY_LABEL = "hearthnet-secret-key-1:"


@contextmanager
def reading(path: Path) -> Iterator[None]:
    """Explains a failure to read `path`."""
    try:
        yield
    except OSError as error:
        raise SetupError(f"can't read {path}: {error.strerror}") from error
    except UnicodeDecodeError as error:
        raise SetupError(f"{path} is not UTF-8 text; save it again with the encoding UTF-8") from error


@contextmanager
def writing(path: Path) -> Iterator[None]:
    """Explains a failure to write `path`."""
    try:
        yield
    except OSError as error:
        raise SetupError(f"can't write {path}: {error.strerror}") from error


def exists(path: Path) -> bool:
    """A link that leads nowhere is an error, since a new file in its place would hide the owner's."""
    with reading(path):
        if not (mode := mode_of(path)) and _is_link(path):
            raise SetupError(
                f"{path} links to {path.readlink()}, which is missing; restore that, or delete the link"
            )
        return bool(mode)


def read_bytes(path: Path) -> bytes:
    with reading(path), path.open("rb") as file:
        data = file.read(MAX_FILE_BYTES + 1)
    if len(data) > MAX_FILE_BYTES:
        raise SetupError(f"{path} is over {MAX_FILE_BYTES >> 20} MB, so it is not the file that is wanted")
    return data


def read_text(path: Path) -> str:
    with reading(path):
        return io.TextIOWrapper(io.BytesIO(read_bytes(path)), encoding="utf-8-sig").read()


def read_json(path: Path, kind: type[T], what: str) -> T:
    if not (text := read_text(path).strip()):
        raise SetupError(f"{path} is empty, and not {what}; the command that wrote it may have failed")
    with reporting(msgspec.DecodeError, RecursionError, about=f"{path} is not {what}"):
        return msgspec.json.decode(text, type=kind)


def write_json(path: Path, value: Any, durable: bool = True, secret: bool = False) -> None:
    write_file(path, msgspec.json.format(msgspec.json.encode(value)) + b"\n", secret=secret, durable=durable)


def write_file(
    path: Path, data: bytes, *, secret: bool = False, durable: bool = True, replace: bool = True
) -> None:
    """Replace `path`, or what it links to, atomically. Others can't read a secret, even for a moment.

    Without `replace`, a file that is there stays, also one that another process has just made.
    """
    path = _target(path)
    with writing(path):
        descriptor, draft = tempfile.mkstemp(dir=path.parent, prefix=f".{path.name}.")
        try:
            with open(descriptor, "wb") as file:
                os.chmod(draft, 0o600 if secret else 0o644)
                file.write(data)
                file.flush()
                if durable:
                    sync_file(descriptor)
            (os.replace if replace else _place_first)(draft, path)
        except Exception:
            os.unlink(draft)
            raise
        if durable:
            sync_folder(path.parent)


def empty_file(path: Path) -> None:
    """In place, which takes no room on the disk."""
    with writing(path), path.open("wb") as file:
        os.fsync(file.fileno())
        sync_folder(path.parent)


def remove_file(path: Path) -> None:
    """Delete `path` if it is there, so that no power cut brings it back."""
    with writing(path):
        path.unlink(missing_ok=True)
        sync_folder(path.parent)


def write_after(first: Callable[[], object], files: Mapping[Path, bytes], drafts_suffice: bool) -> None:
    """Replace these files once `first` is done. Their drafts are synced meanwhile, so all wait for one sync.

    If `drafts_suffice`, a power cut may leave a file's new content at `draft_of` it. That saves a sync.
    Only the holder of the folder's lock may call this, since the drafts' names are fixed.
    """
    targets = {_target(path): data for path, data in files.items()}
    folders = {path.parent for path in targets}
    with writing(next(iter(targets))):
        try:
            for path, data in targets.items():
                draft_of(path).write_bytes(data)
                draft_of(path).chmod(0o644)
            pool = _threads(os.getpid())
            syncs = [pool.submit(_sync_draft, path) for path in targets]
            syncs += [pool.submit(sync_folder, folder) for folder in folders]
            try:
                first()
            finally:
                wait(syncs)
            for sync in syncs:
                sync.result()
            for path in targets:
                draft_of(path).replace(path)
        except Exception:
            for path in targets:
                draft_of(path).unlink(missing_ok=True)
            raise
        for folder in () if drafts_suffice else folders:
            sync_folder(folder)


def draft_of(path: Path) -> Path:
    target = _followed(path)
    return target.with_name(f".{target.name}.draft")


def _sync_draft(path: Path) -> None:
    with draft_of(path).open("r+b", buffering=0) as draft:
        sync_file(draft.fileno())


@cache
def _threads(pid: int) -> ThreadPoolExecutor:
    """One pool for each process, since threads don't survive a fork."""
    return ThreadPoolExecutor(thread_name_prefix="sync")


def _target(path: Path) -> Path:
    if exists(path) and not path.is_file():
        raise SetupError(f"can't write {path}: it is not a plain file")
    return _followed(path)


def _followed(path: Path) -> Path:
    with reading(path):
        return path.resolve() if _is_link(path) else path


def _is_link(path: Path) -> bool:
    return stat.S_ISLNK(mode_of(path, follow_symlinks=False))


def _place_first(draft: str, path: Path) -> None:
    try:
        os.link(draft, path)
    except OSError:
        if not mode_of(path):  # Some file systems have no hard links.
            os.replace(draft, path)
            return
    os.unlink(draft)


def make_folder(path: Path) -> None:
    """A new folder's name is synced too, or a power cut could take it and the keys in it."""
    try:
        missing = [folder for folder in (path, *path.parents) if not mode_of(folder)]
        path.mkdir(mode=0o700, parents=True, exist_ok=True)
        for folder in missing:
            sync_folder(folder.parent)
    except OSError as error:
        raise SetupError(f"can't make the folder {path}: {error.strerror}; choose another") from error


def write_key(path: Path, key: SigningKey, durable: bool = True, replace: bool = True) -> None:
    write_file(
        path, f"{_KEY_LABEL}{key.seed.hex()}\n".encode(), secret=True, durable=durable, replace=replace
    )


def read_key(path: Path) -> SigningKey:
    text = read_text(path).strip()
    with reading(path):
        exposed = others_can_read(path)
    if exposed:
        raise SetupError(
            f"other users can read the secret key {path}; run: chmod 600 {shlex.quote(str(path))}"
        )
    try:
        seed = bytes.fromhex(text.removeprefix(_KEY_LABEL))
    except ValueError:
        seed = b""
    if not text.startswith(_KEY_LABEL) or len(seed) != 32:
        raise SetupError(f"{path} is not a Hearthnet secret key; restore it from a backup")
    return SigningKey(seed)


def planned_operator(node: SigningKey) -> SigningKey:
    """The operator of a test network's node. Anyone can work both keys out from that network's seed."""
    return SigningKey(node.derive(b"planned operator"))


def ensure_key(path: Path, offer: SigningKey | None = None) -> SigningKey:
    """The key in `path`. If there is none, the first process to come puts its `offer` there, or a new key."""
    if not exists(path):
        make_folder(path.parent)
        write_key(path, offer or SigningKey(os.urandom(32)), replace=False)
    return read_key(path)

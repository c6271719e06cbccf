"""Brings one file into the hub client's cache, by a download that can be stopped and resumed.

The client itself begins each download anew under a random name, which stays if the process is ended. So the
bytes are put among its blobs here, and it only links to them.
"""

import hashlib
import io
import os
import re
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

import huggingface_hub as hub
from filelock import FileLock
from huggingface_hub.file_download import http_get, repo_folder_name
from huggingface_hub.utils._headers import build_hf_headers

from hearthnet.models.downloads import PART
from hearthnet.models.interruption import locked, stop_if_unwanted
from hearthnet.models.llama.hub_access import Token, anonymously_first, is_busy

Made = Callable[[Path], object]
"""Is told of each file that is new on this machine."""

# The client waits for a busy hub when it asks about a file, but not for a 5xx when it asks for the bytes.
_BUSY_WAITS = 1, 2, 4, 8, 8
# A download can be stopped after each chunk. The client's own 10 MB take a slow link minutes.
hub.constants.DOWNLOAD_CHUNK_SIZE = 1 << 18


class Remote(NamedTuple):
    """A file as the hub describes it."""

    url: str
    size: int
    blob: Path
    token: Token

    @property
    def part(self) -> Path:
        return self.blob.with_name(self.blob.name + PART)

    @property
    def missing(self) -> int:
        """The bytes that are yet to be fetched."""
        with suppress(FileNotFoundError):
            return max(0, self.size - self.part.stat().st_size)
        return self.size


class _StoppableWriter(io.BufferedWriter):
    def write(self, chunk: Any) -> int:
        stop_if_unwanted()
        return super().write(chunk)


def kept_file(repository: str, name: str, revision: str | None) -> Path | None:
    kept = hub.try_to_load_from_cache(repository, name, revision=revision)
    return Path(kept) if isinstance(kept, str) else None


def describe(repository: str, name: str, revision: str | None) -> Remote:
    def ask(token: Token) -> Remote:
        url = hub.hf_hub_url(repository, name, revision=revision)
        about = hub.get_hf_file_metadata(url, token=token, retry_on_errors=True)
        if about.size is None or not about.etag or not re.fullmatch(r"[\w-]+", about.etag):
            raise hub.errors.FileMetadataError(name)
        url = hub.hf_hub_url(repository, name, revision=about.commit_hash or revision)
        return Remote(url, about.size, _blobs(repository) / about.etag, token)

    stop_if_unwanted()
    return anonymously_first(ask)


def fetch_file(repository: str, name: str, revision: str | None, made: Made, mend: bool) -> Path:
    """Once it is here the hub is not asked again, unless it is damaged and `mend` is set."""
    _delete_abandoned(repository)
    kept = kept_file(repository, name, revision)
    # Where the client has made a copy and no link, damage can't be told.
    if kept and not (mend and kept.is_symlink() and not _matches(kept, kept.readlink().name)):
        return kept
    remote = describe(repository, name, revision)
    # The hub gives larger files only to the client's native transport.
    if plain := remote.size <= hub.constants.MAX_HTTP_DOWNLOAD_SIZE:
        remote.blob.parent.mkdir(parents=True, exist_ok=True)
        with locked(_lock_of(remote.blob)):
            if kept or not (remote.blob.exists() or kept_file(repository, name, revision)):
                if not remote.part.exists():
                    made(remote.part)
                _download(remote)
    path = Path(
        hub.hf_hub_download(
            repository, name, revision=revision, token=remote.token, force_download=bool(kept and not plain)
        )
    )
    if not kept:
        made(path)
    return path


def _download(remote: Remote) -> None:
    resumed = remote.part.exists()
    _complete(remote)
    if resumed and not _matches(remote.part, remote.blob.name):  # A power cut may have spoilt its beginning.
        remote.part.unlink()
        _complete(remote)
    remote.part.replace(remote.blob)


def _complete(remote: Remote) -> None:
    headers = build_hf_headers(token=remote.token) | {"Accept-Encoding": "identity"}
    waits = list(_BUSY_WAITS)
    with _StoppableWriter(io.FileIO(remote.part, "a")) as file:
        while (written := file.tell()) < remote.size:
            stop_if_unwanted()
            try:
                http_get(remote.url, file, resume_size=written, headers=headers, expected_size=remote.size)
            except hub.errors.HfHubHTTPError as error:
                if not (is_busy(error) and waits):
                    raise
                time.sleep(waits.pop(0))
        file.flush()
        os.fsync(file.fileno())


def _matches(path: Path, blob_name: str) -> bool:
    """A blob is named by its SHA-256, or by its id in git."""
    header = b"blob %d\0" % path.stat().st_size
    states = hashlib.sha256(), hashlib.sha1(header), hashlib.sha256(header)
    with path.open("rb") as file:
        while chunk := file.read(1 << 20):
            stop_if_unwanted()
            for state in states:
                state.update(chunk)
    return blob_name in [state.hexdigest() for state in states]


def _delete_abandoned(repository: str) -> None:
    """The client's own parts, such as earlier releases left. It holds a blob's lock while it writes one."""
    for part in _blobs(repository).glob(f"*.{'[0-9a-f]' * 8}.incomplete"):
        with suppress(OSError), FileLock(_lock_of(part), timeout=0):
            part.unlink()


def _blobs(repository: str) -> Path:
    return Path(hub.constants.HF_HUB_CACHE, repo_folder_name(repo_id=repository, repo_type="model"), "blobs")


def _lock_of(blob: Path) -> Path:
    """The client's lock for a blob, or for the blob of a part."""
    return blob.parents[2] / ".locks" / blob.parents[1].name / f"{blob.name.partition('.')[0]}.lock"

"""The files that Hearthnet fetched or made for each model, so that they can go when no network wants it.

Files that were on the machine before, such as another program's in the hub client's cache, are never listed.
That client deletes its own, since it knows which of them other revisions and repositories share.
"""

import logging
import os
import shutil
from collections.abc import Collection
from contextlib import suppress
from hashlib import sha256
from pathlib import Path

log = logging.getLogger(__name__)

_FILES = "files"
PART = ".hearthnet.incomplete"
"""Ends the name of a download that is not yet whole."""


def cache_folder() -> Path:
    return Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "hearthnet"


def note(digest: str, path: Path) -> None:
    """`path` is new, in `cache_folder` or the hub client's cache, and is for the model with this digest."""
    folder = _record(digest)
    folder.mkdir(parents=True, exist_ok=True)
    with (folder / _FILES).open("ab") as listing:
        listing.write(bytes(path.parent.resolve() / path.name) + b"\0")


def bytes_kept(but: str) -> int:
    """What the files take, other than those for the model with this digest."""
    listings = (each for each in cache_folder().glob(f"models/*/{_FILES}") if each.parent != _record(but))
    paths = {path.resolve() for listing in listings for path in _listed(listing)}
    return sum(path.stat().st_size for path in paths if path.exists())


def keep_only(network: bytes, digests: Collection[str]) -> None:
    """These are the network's models now. Delete the files of those that it had, unless another has them."""
    wanted, mark = set(map(_record, digests)), f"network-{network.hex()}"
    try:
        for folder in (cache_folder() / "models").glob("*"):
            if folder in wanted:
                (folder / mark).touch()
            elif (folder / mark).exists():
                (folder / mark).unlink()
                if not any(folder.glob("network-*")):
                    _delete(_listed(folder / _FILES))
                    shutil.rmtree(folder)
    except (OSError, ImportError) as error:
        log.warning("The files of a retired model could not be deleted: %s", error)


def _listed(listing: Path) -> set[Path]:
    return {Path(os.fsdecode(name)) for name in listing.read_bytes().split(b"\0")[:-1]}


def _delete(paths: set[Path]) -> None:
    made = {path for path in paths if path.parent == cache_folder().resolve() or path.name.endswith(PART)}
    for path in made:
        path.unlink(missing_ok=True)
    if fetched := paths - made:
        import huggingface_hub as hub

        with suppress(hub.CacheNotFound):
            cache = hub.scan_cache_dir()
            files = (file for repo in cache.repos for revision in repo.revisions for file in revision.files)
            cache.delete_files(*(file for file in files if file.file_path in fetched)).execute()


def _record(digest: str) -> Path:
    """The ledger's text is hashed, so that it names no path."""
    return cache_folder() / "models" / sha256(digest.encode()).hexdigest()[:32]

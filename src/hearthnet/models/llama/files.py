"""Finds a model's weights on this machine or on the hub, and checks them against the ledger's digest."""

import hashlib
import os
import re
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import cast

import huggingface_hub as hub
from filelock import FileLock
from tqdm import tqdm

from hearthnet.ledger.records import Model
from hearthnet.models import downloads
from hearthnet.models.engine import EngineError
from hearthnet.models.llama import convert

Made = Callable[[Path], object]
"""Is told of each file that is new on this machine."""

_HUB = "hf:"
# Networks name the built-in models' sources without a revision. Their digests are of these.
_REVISIONS = {
    "HuggingFaceTB/SmolLM2-135M-Instruct": "12fd25f77366fa6b3b4b768ec3050bf629380bac",
    "HuggingFaceTB/SmolLM2-360M-Instruct": "a10cc1512eabd3dde888204e902eca88bddb4951",
}
_SOURCE = re.compile(r"hf:([^/]+/[^/@]+)(?:@([^/]+))?(?:/(.+))?")
_SHARD = re.compile(r"(.*)-(\d{5})-of-(\d{5})\.gguf")


def _unheeded(path: Path) -> None:
    pass


@contextmanager
def checked_weights(model: Model, weights: str) -> Iterator[Path]:
    """The file that `model` names, to be loaded within the block.

    `weights` is a file or folder to look in, or empty for the hub.
    """
    for path in _candidates(model, weights):
        before = _stamps(path)
        if file_digest(path) == model.digest:
            yield path
            # Guard: test_weights_that_change_between_check_and_load_are_refused
            if _stamps(path) != before:
                raise EngineError(f"{path} changed while it was being loaded. Start again.")
            return
    raise EngineError(
        f"{weights or path} does not hold the weights of {model.name}, whose SHA-256 is "
        f"{model.digest}. It is another model or quantization, or damaged. Set 'weights' to a true copy."
    )


def _candidates(model: Model, weights: str) -> Iterator[Path]:
    """The last is asked for only if the others prove wrong. What was fetched or made is mended for it."""
    source, made = model.source, cast(Made, partial(downloads.note, model.digest))
    if weights:
        place = Path(weights).expanduser()
        if files := [file for file in sorted(place.glob("*.gguf")) if shards(file.name)[0] == file.name]:
            yield from [file for file in files if _is_whole(file)] or files
            return
        source, made = str(place), _unheeded
    elif not source.startswith(_HUB):
        raise EngineError(
            f"{model.name} has no source on the hub. Get its GGUF file, and set 'weights' to its folder."
        )
    with suppress(convert.Damaged):
        yield resolve(source, made)
    yield resolve(source, made, model.digest)


def find_weights(model: Model, weights: str = "") -> Path:
    with checked_weights(model, weights) as path:
        return path


def bytes_to_fetch(model: Model, weights: str) -> int:
    """About the size in memory of the weights that `checked_weights` would download, if any."""
    if weights or not model.source.startswith(_HUB):
        return 0
    repository, revision, names = _parse(model.source)
    with _asking_the_hub(model.source):
        size = sum(
            hub.get_hf_file_metadata(hub.hf_hub_url(repository, name, revision=revision)).size or 0
            for name in names
            if not _kept(repository, name, revision)
        )
    return size if names != convert.FILES else round(size * convert.SHRINKAGE)


def resolve(source: str, made: Made = _unheeded, digest: str = "") -> Path:
    """`source` is a GGUF file or a checkpoint: a path, or "hf:OWNER/REPO[@REVISION][/FILE.gguf]".

    Given the `digest` that it should have, it fetches damaged files again, and converts them anew.
    """
    try:
        path = _download(source, made, bool(digest)) if source.startswith(_HUB) else Path(source).expanduser()
        if not path.is_dir():
            return path.with_name(shards(path.name)[0])
        return derived_file(
            [path / name for name in convert.FILES], "q8_0", partial(convert.convert, path), made, digest
        )
    except OSError as error:
        raise EngineError(f"No weights can be read from {source}: {error}") from error


def hub_source(source: str) -> str:
    """What other hosts can use of `source`: a place on the hub, at the revision that this machine has."""
    if not (match := _SOURCE.fullmatch(source)):
        return ""
    parts = _download(source).parts
    revision = parts[len(parts) - (match[3].count("/") + 2 if match[3] else 1)]
    return f"{_HUB}{match[1]}@{revision}/{match[3] or ''}".rstrip("/")


def shards(name: str) -> list[str]:
    """The names of all the parts of a GGUF file, which is split if llama.cpp's naming says so."""
    if not (match := _SHARD.fullmatch(name)) or not int(match[3]):
        return [name]
    return [f"{match[1]}-{number:05}-of-{match[3]}.gguf" for number in range(1, int(match[3]) + 1)]


def file_digest(path: Path) -> str:
    """The SHA-256 of all its parts, end to end."""
    state, size = hashlib.sha256(), sum(size for size, _, _ in _stamps(path))
    with tqdm(desc="Checking weights", total=size, unit="B", unit_scale=True, delay=1) as progress:
        for name in shards(path.name):
            with _reading(path.with_name(name)), path.with_name(name).open("rb") as file:
                while chunk := file.read(1 << 20):
                    state.update(chunk)
                    progress.update(len(chunk))
    return state.hexdigest()


def _is_whole(path: Path) -> bool:
    return all(path.with_name(name).exists() for name in shards(path.name))


def _stamps(path: Path) -> list[tuple[int, int, int]]:
    """What any write to one of its parts changes."""
    stamps = []
    for name in shards(path.name):
        with _reading(path.with_name(name)):
            status = path.with_name(name).stat()
        stamps.append((status.st_size, status.st_ino, status.st_ctime_ns))
    return stamps


@contextmanager
def _reading(path: Path) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise EngineError(f"Can't read {path}: {error.strerror}. Check the 'weights' setting.") from error


def _parse(source: str) -> tuple[str, str | None, tuple[str, ...]]:
    """A source's repository, revision and files."""
    if not (match := _SOURCE.fullmatch(source)):
        raise EngineError(f"{source} must look like hf:OWNER/REPO/FILE.gguf.")
    repository, revision, file = match.groups()
    return repository, revision or _REVISIONS.get(repository), tuple(shards(file)) if file else convert.FILES


def _download(source: str, made: Made = _unheeded, mend: bool = False) -> Path:
    """The hub's client shows progress and keeps each file. Once it is here, the hub is not asked again."""
    repository, revision, names = _parse(source)
    paths = []
    for name in names:
        with _asking_the_hub(source):
            kept = _kept(repository, name, revision)
            if kept and mend and not _is_intact(kept):
                hub.hf_hub_download(repository, name, revision=revision, force_download=True)
            paths.append(kept or Path(hub.hf_hub_download(repository, name, revision=revision)))
        if not kept:
            made(paths[-1])
    return paths[0].parent if names == convert.FILES else paths[0]


def _is_intact(kept: Path) -> bool:
    """The client links to a file that is named by its SHA-256, or by its id in git. A copy can't be told."""
    if not kept.is_symlink():
        return True
    header = b"blob %d\0" % kept.stat().st_size
    states = hashlib.sha256(), hashlib.sha1(header), hashlib.sha256(header)
    with kept.open("rb") as file:
        while chunk := file.read(1 << 20):
            for state in states:
                state.update(chunk)
    return kept.readlink().name in [state.hexdigest() for state in states]


def _kept(repository: str, name: str, revision: str | None) -> Path | None:
    kept = hub.try_to_load_from_cache(repository, name, revision=revision)
    return Path(kept) if isinstance(kept, str) else None


@contextmanager
def _asking_the_hub(source: str) -> Iterator[None]:
    try:
        yield
    except Exception as error:  # The client raises its own errors and those of two transports.
        raise EngineError(
            f"Can't download {source} from the model hub ({type(error).__name__}). Check the name and the "
            "connection, or set 'weights' to a copy on this machine."
        ) from error


def cache_folder() -> Path:
    folder = downloads.cache_folder()
    folder.mkdir(parents=True, exist_ok=True)
    return folder


def derived_file(
    sources: Sequence[Path],
    label: str,
    make: Callable[[Path], object],
    made: Made = _unheeded,
    digest: str = "",
) -> Path:
    """A file made from `sources` once, even by hosts that start together, or again if it lacks `digest`."""
    stamps = [(str(source.resolve()), source.stat().st_mtime_ns) for source in sources]
    target = cache_folder() / f"{hashlib.sha256(repr(stamps).encode()).hexdigest()[:16]}-{label}.gguf"
    with FileLock(target.with_suffix(".lock")):
        if not target.exists() or (digest and file_digest(target) != digest):
            make(draft := target.with_suffix(".part"))
            with draft.open("rb") as file:
                os.fsync(file.fileno())
            draft.replace(target)
            made(target)
    return target

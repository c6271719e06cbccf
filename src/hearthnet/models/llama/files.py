"""Finds a model's weights on this machine or on the hub, and checks them against the ledger's digest."""

import hashlib
import os
import re
import shutil
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from math import ceil
from os.path import expanduser
from pathlib import Path
from typing import NamedTuple, cast

import huggingface_hub as hub

from hearthnet.ledger.records import Model
from hearthnet.models import downloads
from hearthnet.models.engine import EngineError
from hearthnet.models.interruption import locked
from hearthnet.models.llama import convert
from hearthnet.models.llama.copies import file_digest, find_copy, shards, stamps, usual_folders
from hearthnet.models.llama.hub_access import asking_the_hub, disk_fault
from hearthnet.models.llama.hub_cache import Made, describe, fetch_file, kept_file

_HUB = "hf:"
# The built-in models' revisions, which networks may leave unnamed, numbers of tensor files, and families.
_CHECKPOINTS = {
    "HuggingFaceTB/SmolLM2-135M-Instruct": ("12fd25f77366fa6b3b4b768ec3050bf629380bac", 1, convert.SMOLLM),
    "HuggingFaceTB/SmolLM2-360M-Instruct": ("a10cc1512eabd3dde888204e902eca88bddb4951", 1, convert.SMOLLM),
    "HuggingFaceTB/SmolLM3-3B": ("fcdab600285a1a9288ed2b08a38e2499bb9cca79", 2, convert.SMOLLM3),
    "ibm-granite/granite-3.3-2b-instruct": ("707f574c62054322f6b5b04b6d075f0a8f05e0f0", 2, convert.GRANITE),
}
_OTHER_CHECKPOINT = None, 1, convert.SMOLLM
_SOURCE = re.compile(r"hf:([^/]+/[^/@]+)(?:@([^/]+))?(?:/(.+))?")
# Ends the name of a converted checkpoint, whatever its bits, since earlier releases left such files.
_CONVERTED = "q8_0"
# A download leaves this much of its disk free, since the node's own store may be on it.
SPARE_DISK_BYTES = 10**9


class Sizes(NamedTuple):
    """In bytes."""

    weights: int
    to_fetch: int
    to_convert: int


def _unheeded(path: Path) -> None:
    pass


@contextmanager
def checked_weights(model: Model, weights: str) -> Iterator[Path]:
    """The file that `model` names, to be loaded within the block.

    `weights` is a file or folder to look in, or empty for the hub.
    """
    for path in _candidates(model, weights):
        before = stamps(path)
        if file_digest(path) == model.digest:
            yield path
            # Guard: test_weights_that_change_between_check_and_load_are_refused
            if stamps(path) != before:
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
        source, made = str(place := Path(expanduser(weights))), _unheeded
        if copy := find_copy(model.digest, [place]):
            yield copy
        if place.is_dir() and not convert.files(place)[0].exists():
            for file in place.glob("*.gguf"):
                stamps(file)  # This names a part that is missing.
            return
    elif copy := _copy_at_hand(model):
        yield copy
        return
    elif not source.startswith(_HUB):
        raise EngineError(
            f"{model.name} has no source on the hub. Get its GGUF file, and set 'weights' to its folder."
        )
    with suppress(convert.Damaged):
        yield resolve(source, made)
    yield resolve(source, made, model.digest)


def _copy_at_hand(model: Model) -> Path | None:
    """A converted file whose sources are gone, or another program's. None if the source gives it at once."""

    def size() -> int:
        with suppress(EngineError):
            return _sizes(model.source).weights
        return 0

    fetched = False
    with suppress(EngineError), asking_the_hub(model.source):
        repository, revision, names = _parse(model.source)
        fetched = all(kept_file(repository, name, revision) for name in names)
        if fetched and not _sizes(model.source).to_convert:
            return None
    converted = find_copy(model.digest, [downloads.cache_folder()])
    return converted if converted or fetched else find_copy(model.digest, usual_folders(), size)


def find_weights(model: Model, weights: str = "") -> Path:
    with checked_weights(model, weights) as path:
        return path


def bytes_to_fetch(model: Model, weights: str) -> int:
    """About the size in memory of the weights that `checked_weights` would download, if any."""
    sizes = _lacking(model, weights)
    return sizes.weights if sizes.to_fetch else 0


def fetch_within(model: Model, limit: float, own: Model) -> None:
    """Get the weights, unless the files of all models but `own` would then take over `limit` bytes."""
    if not any(_lacking(model)[1:]):
        return
    # One at a time, or each of two downloads could fit where both don't.
    with locked(cache_folder() / "fetching.lock"):
        more = sum(_lacking(model)[1:])
        if more and (total := more + downloads.bytes_kept(but=own.digest)) > limit:
            raise EngineError(
                f"{model.name} takes {more / 1e9:.2f} GB of disk, which disk_gb doesn't allow. Raise it to "
                f"{ceil(total / 1e8) / 10} at least, or set 'weights' to a folder with a copy."
            )
        find_weights(model)


def _lacking(model: Model, weights: str = "") -> Sizes:
    if weights or not model.source.startswith(_HUB) or _copy_at_hand(model):
        return Sizes(0, 0, 0)
    return _sizes(model.source)


def _sizes(source: str) -> Sizes:
    """The hub is asked only about files that aren't here."""
    repository, revision, names = _parse(source)
    with asking_the_hub(source):
        kept = {name: path for name in names if (path := kept_file(repository, name, revision))}
        absent = [describe(repository, name, revision) for name in names if name not in kept]
        missing = sum(each.missing for each in absent)
    size = sum(each.size for each in absent) + sum(path.stat().st_size for path in kept.values())
    if not _is_checkpoint(names):
        return Sizes(size, missing, 0)
    size = round(size * _CHECKPOINTS.get(repository, _OTHER_CHECKPOINT)[2].shrinkage)
    converted = not absent and _derived(list(kept.values()), _CONVERTED).exists()
    return Sizes(size, missing, 0 if converted else size)


def _check_space(source: str) -> None:
    folders, taken = (Path(hub.constants.HF_HUB_CACHE), downloads.cache_folder()), Counter[int]()
    for folder, more in zip(folders, _sizes(source)[1:], strict=True):
        place = next(filter(Path.exists, (folder, *folder.parents)))
        taken[disk := place.stat().st_dev] += more
        if more and (short := taken[disk] + SPARE_DISK_BYTES - shutil.disk_usage(place).free) > 0:
            raise EngineError(
                f"The disk of {folder} is too full for {source}. Free {ceil(short / 1e8) / 10} GB, or set "
                "XDG_CACHE_HOME to a folder on another."
            )


def resolve(source: str, made: Made = _unheeded, digest: str = "") -> Path:
    """`source` is a GGUF file or a checkpoint: a path, or "hf:OWNER/REPO[@REVISION][/FILE.gguf]".

    Given the `digest` that it should have, it fetches damaged files again, and converts them anew.
    """
    try:
        path = _download(source, made, bool(digest)) if source.startswith(_HUB) else Path(expanduser(source))
        if not path.is_dir():
            return path.with_name(shards(path.name)[0])
        return derived_file(convert.files(path), _CONVERTED, partial(convert.convert, path), made, digest)
    except OSError as error:
        raise EngineError(disk_fault(error) or f"No weights can be read from {source}: {error}") from error


def hub_source(source: str) -> str:
    """What other hosts can use of `source`: a place on the hub, at the revision that this machine has."""
    if not (match := _SOURCE.fullmatch(source)):
        return ""
    parts = _download(source).parts
    revision = parts[len(parts) - (match[3].count("/") + 2 if match[3] else 1)]
    return f"{_HUB}{match[1]}@{revision}/{match[3] or ''}".rstrip("/")


def _parse(source: str) -> tuple[str, str | None, tuple[str, ...]]:
    """A source's repository, revision and files."""
    if not (match := _SOURCE.fullmatch(source)):
        raise EngineError(f"{source} must look like hf:OWNER/REPO/FILE.gguf.")
    repository, revision, file = match.groups()
    pinned, parts, family = _CHECKPOINTS.get(repository, _OTHER_CHECKPOINT)
    names = tuple(shards(file)) if file else convert.file_names(parts, family.extras)
    return repository, revision or pinned, names


def _is_checkpoint(names: Sequence[str]) -> bool:
    return len(names) > 1 and names[-1].endswith(".safetensors")


def _download(source: str, made: Made = _unheeded, mend: bool = False) -> Path:
    _check_space(source)
    first = fetch(source, names := _parse(source)[2], made, mend)[0]
    return first.parent if _is_checkpoint(names) else first


def fetch(source: str, names: Sequence[str], made: Made = _unheeded, mend: bool = False) -> list[Path]:
    """These files of the source's repository, in the hub client's cache."""
    repository, revision, _ = _parse(source)
    with asking_the_hub(source):
        return [fetch_file(repository, name, revision, made, mend) for name in names]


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
    target = _derived(sources, label)
    with locked(target.with_suffix(".lock")):
        if not target.exists() or (digest and file_digest(target) != digest):
            draft = target.with_suffix(".part")
            try:
                make(draft)
                with draft.open("rb") as file:
                    os.fsync(file.fileno())
                draft.replace(target)
            finally:
                draft.unlink(missing_ok=True)
            made(target)
    return target


def _derived(sources: Sequence[Path], label: str) -> Path:
    versions = [(str(source.resolve()), source.stat().st_mtime_ns) for source in sources]
    return cache_folder() / f"{hashlib.sha256(repr(versions).encode()).hexdigest()[:16]}-{label}.gguf"

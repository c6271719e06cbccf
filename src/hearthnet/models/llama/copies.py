"""Finds weights among the files that are on this machine already, such as Ollama's and LM Studio's.

Those folders are only read, and can hold hundreds of gigabytes. So only a file of about the right size is
hashed, and only once. That picks a file, and no more: it is hashed anew whenever it is loaded.
"""

import hashlib
import json
import os
import re
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from functools import cache
from glob import glob
from pathlib import Path

from tqdm import tqdm

from hearthnet.models.downloads import cache_folder
from hearthnet.models.engine import EngineError
from hearthnet.models.interruption import stop_if_unwanted

_SHARD = re.compile(r"(.*)-(\d{5})-of-(\d{5})\.gguf")
# LM Studio's files are at models/PUBLISHER/MODEL/, and a split one may be a folder further down.
_DEEPEST = 4
# A converted checkpoint's size is known only this well beforehand.
_SIZE_SLACK = 0.03


def ollama_folders() -> Iterator[Path]:
    if moved := os.environ.get("OLLAMA_MODELS"):
        yield Path(moved)
    yield from (Path.home() / ".ollama/models", Path("/usr/share/ollama/.ollama/models"))


def usual_folders() -> Iterator[Path]:
    """Where Ollama and LM Studio keep models. The latter has no variable for that, only settings."""
    home = Path.home()
    yield from ollama_folders()
    studios = [home / ".lmstudio", home / ".cache/lm-studio"]
    with suppress(OSError, ValueError):
        studios.append(home / (home / ".lmstudio-home-pointer").read_text().strip())
    for studio in dict.fromkeys(studios):
        yield studio / "models"
        with suppress(OSError, ValueError, LookupError, TypeError):
            yield studio / json.loads((studio / "settings.json").read_bytes())["downloadsFolder"]


def find_copy(digest: str, folders: Iterable[Path], size: Callable[[], int] = lambda: 0) -> Path | None:
    """`size` gives the weights' bytes, or 0 if they are unknown. It is called only if that can save work."""
    size = cache(size)
    files = [file for folder in folders for file in _files_in(folder, digest)]
    for file in sorted(files, key=lambda file: _claimed(file) != digest):
        with suppress(EngineError):  # It lacks a part, or is not ours to read.
            if claimed := _claimed(file):
                likely = claimed == digest
            else:
                likely = not size() or abs(_size(file) / size() - 1) < _SIZE_SLACK
            if likely and _digest_once(file) == digest:
                return file
    return None


def _files_in(folder: Path, digest: str) -> list[Path]:
    names = [f"{inside}sha256-{digest}" for inside in ("", "blobs/", "models/blobs/")]
    for depth in range(_DEEPEST + 1):
        names += sorted(glob("*/" * depth + "*.gguf", root_dir=folder))
    return [folder / name for name in names if shards(name)[0] == name and os.path.isfile(folder / name)]


def _claimed(file: Path) -> str:
    """Its digest when it was last hashed, or else the one that Ollama named it by, or nothing."""
    return _recalled(file) or (file.name.removeprefix("sha256-") if file.suffix != ".gguf" else "")


def _recalled(file: Path) -> str:
    with suppress(OSError, ValueError, EngineError):
        if re.fullmatch("[0-9a-f]{64}", digest := _memo(file).read_text()):
            return digest
    return ""


def _digest_once(file: Path) -> str:
    if not (digest := _recalled(file)):
        memo, digest = _memo(file), file_digest(file)
        with suppress(OSError):
            memo.parent.mkdir(parents=True, exist_ok=True)
            memo.write_text(digest)
    return digest


def _memo(file: Path) -> Path:
    return cache_folder() / "digests" / hashlib.sha256(ascii((file, stamps(file))).encode()).hexdigest()[:32]


def _size(path: Path) -> int:
    return sum(size for size, _, _ in stamps(path))


def shards(name: str) -> list[str]:
    """The names of all the parts of a GGUF file, which is split if llama.cpp's naming says so."""
    if not (match := _SHARD.fullmatch(name)) or not int(match[3]):
        return [name]
    return [f"{match[1]}-{number:05}-of-{match[3]}.gguf" for number in range(1, int(match[3]) + 1)]


def file_digest(path: Path) -> str:
    """The SHA-256 of all its parts, end to end."""
    state, size = hashlib.sha256(), _size(path)
    with tqdm(
        desc="Checking weights", total=size, unit="B", unit_scale=True, delay=1, disable=None
    ) as progress:
        for name in shards(path.name):
            with _reading(path.with_name(name)), path.with_name(name).open("rb") as file:
                while chunk := file.read(1 << 20):
                    stop_if_unwanted()
                    state.update(chunk)
                    progress.update(len(chunk))
    return state.hexdigest()


def stamps(path: Path) -> list[tuple[int, int, int]]:
    """What any write to one of its parts changes."""
    found = []
    for name in shards(path.name):
        with _reading(path.with_name(name)):
            status = path.with_name(name).stat()
        found.append((status.st_size, status.st_ino, status.st_ctime_ns))
    return found


@contextmanager
def _reading(path: Path) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise EngineError(f"Can't read {path}: {error.strerror}. Check the 'weights' setting.") from error

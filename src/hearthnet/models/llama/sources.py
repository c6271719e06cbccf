"""From what people call a model, on Hugging Face or in Ollama, to the one file that they mean."""

import os
import re
from glob import glob
from pathlib import Path, PurePosixPath
from urllib.parse import unquote

import huggingface_hub as hub
import msgspec

from hearthnet.models.engine import EngineError
from hearthnet.models.llama.copies import ollama_folders, shards
from hearthnet.models.llama.hub_access import anonymously_first, asking_the_hub

_ADDRESS = re.compile(
    r"(?:https://)?(?:huggingface|hf)\.co/([^/]+/[^/?]+)(?:/(?:blob|resolve|tree)/([^?]+?))?/?(?:\?.*)?"
)
_REPOSITORY = re.compile(r"(hf:([^/]+/[^/@:]+)(?:@([^/:]+))?)(?::([\w.-]+))?")
# Ollama and llama.cpp take this one too, so it is the likeliest to be on a volunteer's disk.
USUAL_QUANTIZATION = "Q4_K_M"
# The parts of a name that Ollama lets one leave out.
_OLLAMA_HOME, _OLLAMA_TAG = ("registry.ollama.ai", "library"), "latest"
_OLLAMA_LAYER = "application/vnd.ollama.image."


class _Layer(msgspec.Struct, rename="camel"):
    media_type: str
    digest: str


class _Manifest(msgspec.Struct):
    layers: list[_Layer]


def choose_file(source: str) -> str:
    """An address on the hub, "hf:OWNER/REPO[:QUANTIZATION]" or a name in Ollama, as the source of a file."""
    if address := _ADDRESS.fullmatch(source):
        source = f"hf:{address[1]}@{unquote(address[2] or '')}".removesuffix("@")
    if not (named := _REPOSITORY.fullmatch(source)):
        is_file = (
            source.startswith("hf:") or source.endswith(".gguf") or os.path.exists(os.path.expanduser(source))
        )
        return source if is_file else str(_ollamas_file(source))
    place, repository, revision, kind = named.groups()
    with asking_the_hub(source):
        names = anonymously_first(
            lambda token: hub.list_repo_files(repository, revision=revision, token=token)
        )
    # A projector of pictures is a GGUF file too.
    names = [
        name for name in names if name.endswith(".gguf") and shards(name)[0] == name and "mmproj" not in name
    ]
    if not names:
        return place  # It may be a checkpoint that can be converted.
    ending = re.compile(
        rf"(^|[-._/]){re.escape(kind or USUAL_QUANTIZATION)}(-\d+-of-\d+)?\.gguf$", re.IGNORECASE
    )
    chosen = names if len(names) == 1 and not kind else list(filter(ending.search, names))
    if len(chosen) != 1:
        raise EngineError(f"Name one of its files, as {place}/FILE: {', '.join(chosen or names)}.")
    return f"{place}/{chosen[0]}"


def _ollamas_file(name: str) -> Path:
    """Only its weights count. The template, system prompt and settings of its Modelfile are left out."""
    *place, last = name.split("/")
    model, _, tag = last.partition(":")
    wanted = "/".join([*_OLLAMA_HOME[: max(0, 2 - len(place))], *place, model, tag or _OLLAMA_TAG])
    for folder in ollama_folders():
        for found in glob("*/*/*/*", root_dir=folder / "manifests"):
            if found.lower() == wanted.lower():
                return folder / "blobs" / _weights_in(folder / "manifests" / found, name)
    raise EngineError(f"{name} is no file, and Ollama has no such model here. Check it with: ollama list")


def _weights_in(manifest: Path, name: str) -> str:
    try:
        layers = msgspec.json.decode(manifest.read_bytes(), type=_Manifest).layers
    except (OSError, msgspec.DecodeError) as error:
        raise EngineError(f"Can't read {manifest}: {error}. Run: ollama pull {name}") from error
    weights = [each for each in layers if each.media_type.removeprefix(_OLLAMA_LAYER) in ("model", "adapter")]
    if len(weights) != 1:
        raise EngineError(f"Ollama's {name} has an adapter, or is not in one GGUF file. Name a file of it.")
    return weights[0].digest.replace(":", "-")


def default_name(source: str, given: str = "") -> str:
    """The name of its file or checkpoint, without a revision or a part's number. Ollama's files have none."""
    if Path(source).name.startswith("sha256-") and given:
        return PurePosixPath(given).name.removesuffix(f":{_OLLAMA_TAG}").replace(":", "-").lower()
    return re.sub(r"@.*|(-\d+-of-\d+)?\.gguf$", "", PurePosixPath(source).name).lower()

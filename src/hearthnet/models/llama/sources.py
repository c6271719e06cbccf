"""From the ways in which people name a model on Hugging Face to the one file that they mean."""

import re
from pathlib import PurePosixPath
from urllib.parse import unquote

import huggingface_hub as hub

from hearthnet.models.engine import EngineError
from hearthnet.models.llama.copies import shards
from hearthnet.models.llama.hub_access import anonymously_first, asking_the_hub

_ADDRESS = re.compile(
    r"(?:https://)?(?:huggingface|hf)\.co/([^/]+/[^/?]+)(?:/(?:blob|resolve|tree)/([^?]+?))?/?(?:\?.*)?"
)
_REPOSITORY = re.compile(r"(hf:([^/]+/[^/@:]+)(?:@([^/:]+))?)(?::([\w.-]+))?")
# Ollama and llama.cpp take this one too, so it is the likeliest to be on a volunteer's disk.
USUAL_QUANTIZATION = "Q4_K_M"


def choose_file(source: str) -> str:
    """An address on the hub, or "hf:OWNER/REPO[:QUANTIZATION]", as a source that names its file."""
    if address := _ADDRESS.fullmatch(source):
        source = f"hf:{address[1]}@{unquote(address[2] or '')}".removesuffix("@")
    if not (named := _REPOSITORY.fullmatch(source)):
        return source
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


def default_name(source: str) -> str:
    """The name of its file or checkpoint, without a revision or a part's number."""
    return re.sub(r"@.*|(-\d+-of-\d+)?\.gguf$", "", PurePosixPath(source).name).lower()

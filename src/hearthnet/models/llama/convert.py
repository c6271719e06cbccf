"""Converts a checkpoint of SmolLM2, of SmolLM3 or of a dense Granite 3, to a GGUF file.

The same checkpoint gives the same bytes on every machine, so each host can make the file that the
ledger names. Other models must come as GGUF, from their publisher or from llama.cpp's own converter.
"""

import json
from collections.abc import Iterator
from contextlib import contextmanager
from math import prod
from pathlib import Path
from typing import Any, NamedTuple

import gguf
import numpy as np
import safetensors
from numpy.typing import NDArray

from hearthnet.models.engine import EngineError
from hearthnet.models.interruption import stop_if_unwanted

_SETTINGS = ("config.json", "tokenizer.json", "tokenizer_config.json")
_TEMPLATE = "chat_template.jinja"


class Family(NamedTuple):
    pre_tokenizer: str
    quantization: str
    """Of all matrices but the embeddings, which keep 8 bits."""
    shrinkage: float
    """About the converted file's share of the checkpoint's size."""
    extras: tuple[str, ...] = ()
    """The other files that its checkpoints need."""
    sampling: tuple[tuple[str, float], ...] = ()
    """What its makers recommend, by the keys under `general.sampling.`."""


SMOLLM = Family("smollm", "Q8_0", 0.53)
# A CPU runs these 4 bits 1.6 times as fast as 8. See journal/a-model-worth-asking.md.
GRANITE = Family("gpt-2", "Q4_0", 0.29)
SMOLLM3 = Family("llama-bpe", "Q4_0", 0.3, (_TEMPLATE,), (("temp", 0.6), ("top_p", 0.95)))
# By a checkpoint's architecture, and the steps of its pre-tokenizer.
_FAMILIES = {
    ("llama", "Digits", "ByteLevel"): SMOLLM,
    ("granite", "ByteLevel"): GRANITE,
    ("smollm3", "Split", "ByteLevel"): SMOLLM3,
}


class Damaged(EngineError):
    """One of a checkpoint's files can't be parsed."""


def file_names(parts: int, extras: tuple[str, ...] = ()) -> tuple[str, ...]:
    """Of a checkpoint whose tensors are in so many files."""
    split = (f"model-{part:05}-of-{parts:05}.safetensors" for part in range(1, parts + 1))
    return *_SETTINGS, *extras, *(split if parts > 1 else ["model.safetensors"])


def files(checkpoint: Path) -> list[Path]:
    first = next(checkpoint.glob(f"model-*-of-{'[0-9]' * 5}.safetensors"), None)
    extras = (_TEMPLATE,) * (checkpoint / _TEMPLATE).exists()
    return [checkpoint / name for name in file_names(int(first.stem[-5:]) if first else 1, extras)]


def convert(checkpoint: Path, target: Path) -> None:
    with parsing(checkpoint):
        config, tokenizer, chat = (json.loads((checkpoint / name).read_bytes()) for name in _SETTINGS)
        if (checkpoint / _TEMPLATE).exists():
            chat.setdefault("chat_template", (checkpoint / _TEMPLATE).read_bytes().decode())
    splitter = tokenizer["pre_tokenizer"] or {}
    splitters = [step.get("type") for step in splitter.get("pretokenizers", [splitter])]
    family = _FAMILIES.get((config["model_type"], *splitters))
    plain = config.get("torch_dtype") == "bfloat16" and not config.get("rope_scaling")
    if not (family and plain and "chat_template" in chat):
        raise EngineError(
            f"{checkpoint} is no chat checkpoint of SmolLM2, SmolLM3 or Granite 3. Name a GGUF file of it."
        )
    with parsing(checkpoint):
        parts = (file for file in files(checkpoint) if file.suffix == ".safetensors")
        tensors = dict(pair for file in parts for pair in _map_tensors(file))
    writer = gguf.GGUFWriter(target, config["model_type"])
    writer.add_file_type(gguf.LlamaFileType[f"MOSTLY_{family.quantization}"])
    _describe(writer, config)
    _add_vocabulary(writer, config, tokenizer, family)
    writer.add_chat_template(chat["chat_template"])
    for key, value in family.sampling:
        writer.add_float32(f"general.sampling.{key}", value)
    names = gguf.get_tensor_name_map(gguf.MODEL_ARCH.LLAMA, config["num_hidden_layers"])
    for source, halves in sorted(tensors.items()):
        stop_if_unwanted()
        name = str(names.get_name(source, try_suffixes=(".weight",)))
        # A bfloat16 is the upper half of a float32.
        values = (halves.astype(np.uint32) << 16).view(np.float32)
        if name.endswith("attn_q.weight"):
            values = _interleave(values, config["num_attention_heads"])
        elif name.endswith("attn_k.weight"):
            values = _interleave(values, config["num_key_value_heads"])
        if values.ndim == 1:
            writer.add_tensor(name, values)
        else:
            bits = "Q8_0" if name == "token_embd.weight" else family.quantization
            kind = gguf.GGMLQuantizationType[bits]
            writer.add_tensor(name, gguf.quantize(values, kind), raw_dtype=kind)
    finish(writer)


def finish(writer: gguf.GGUFWriter) -> None:
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()


@contextmanager
def parsing(checkpoint: Path) -> Iterator[None]:
    try:
        yield
    except (ValueError, safetensors.SafetensorError) as error:
        raise Damaged(
            f"A file in {checkpoint} is damaged ({error}). Delete it, and fetch it again."
        ) from error


def _map_tensors(file: Path) -> Iterator[tuple[str, NDArray[np.uint16]]]:
    """The library checks that the tensors lie end to end, but gives numpy bfloat16 only as a copy of all."""
    with safetensors.safe_open(file, "numpy") as opened:
        shapes = {name: opened.get_slice(name).get_shape() for name in opened.offset_keys()}
    start = file.stat().st_size - 2 * sum(map(prod, shapes.values()))
    rest = np.asarray(np.memmap(file, "<u2", "r", start))
    for name, shape in shapes.items():
        tensor, rest = np.split(rest, [prod(shape)])
        yield name, tensor.reshape(shape)


def _describe(writer: gguf.GGUFWriter, config: dict[str, Any]) -> None:
    writer.add_block_count(config["num_hidden_layers"])
    writer.add_context_length(config["max_position_embeddings"])
    writer.add_embedding_length(config["hidden_size"])
    writer.add_feed_forward_length(config["intermediate_size"])
    writer.add_head_count(config["num_attention_heads"])
    writer.add_head_count_kv(config["num_key_value_heads"])
    writer.add_rope_freq_base(config["rope_theta"])
    writer.add_layer_norm_rms_eps(config["rms_norm_eps"])
    if config["model_type"] == "granite":
        writer.add_attention_scale(config["attention_multiplier"])
        writer.add_embedding_scale(config["embedding_multiplier"])
        writer.add_residual_scale(config["residual_multiplier"])
        writer.add_logit_scale(config["logits_scaling"])


def _add_vocabulary(
    writer: gguf.GGUFWriter, config: dict[str, Any], tokenizer: dict[str, Any], family: Family
) -> None:
    ids = tokenizer["model"]["vocab"] | {token["content"]: token["id"] for token in tokenizer["added_tokens"]}
    tokens = sorted(ids, key=ids.get)
    # A control token has no text in an answer, and SmolLM3 has a token for "</code>".
    kinds = {
        token["content"]: gguf.TokenType["CONTROL" if token.get("special", True) else "USER_DEFINED"]
        for token in tokenizer["added_tokens"]
    }
    writer.add_tokenizer_model("gpt2")
    writer.add_tokenizer_pre(family.pre_tokenizer)
    writer.add_token_list(tokens)
    writer.add_token_types([kinds.get(token, gguf.TokenType.NORMAL) for token in tokens])
    merges = tokenizer["model"]["merges"]
    writer.add_token_merges([merge if isinstance(merge, str) else " ".join(merge) for merge in merges])
    writer.add_bos_token_id(config["bos_token_id"])
    writer.add_eos_token_id(config["eos_token_id"])
    writer.add_add_bos_token(False)


def _interleave(weights: NDArray[np.float32], heads: int) -> NDArray[np.float32]:
    """Rotary pairs are the two halves of a head in a checkpoint, and neighbours in llama.cpp."""
    rows, columns = weights.shape
    return weights.reshape(heads, 2, -1, columns).swapaxes(1, 2).reshape(rows, columns)

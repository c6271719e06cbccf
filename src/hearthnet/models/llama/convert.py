"""Converts a Llama-architecture checkpoint with SmolLM's tokenizer to an 8-bit GGUF file.

The same checkpoint gives the same bytes on every machine, so each host can make the file that the
ledger names. Other models must come as GGUF, from their publisher or from llama.cpp's own converter.
"""

import json
from pathlib import Path
from typing import Any

import gguf
import numpy as np
import safetensors
from numpy.typing import NDArray

from hearthnet.models.engine import EngineError

# A converted weight takes 8.5 bits, and a checkpoint's mostly 16.
SHRINKAGE = 8.5 / 16
FILES = ("config.json", "tokenizer.json", "tokenizer_config.json", "model.safetensors")
_QUANTIZATION = gguf.GGMLQuantizationType.Q8_0


class Damaged(EngineError):
    """One of a checkpoint's files can't be parsed."""


def convert(checkpoint: Path, target: Path) -> None:
    try:
        config, tokenizer, chat = (json.loads((checkpoint / name).read_bytes()) for name in FILES[:3])
        tensors = dict(safetensors.deserialize((checkpoint / FILES[3]).read_bytes()))  # type: ignore[no-untyped-call]
    except (ValueError, safetensors.SafetensorError) as error:
        raise Damaged(
            f"A file in {checkpoint} is damaged ({error}). Delete it, and fetch it again."
        ) from error
    splitters = [step["type"] for step in (tokenizer["pre_tokenizer"] or {}).get("pretokenizers", ())]
    kind = config["model_type"], config.get("torch_dtype"), config.get("rope_scaling"), splitters
    if kind != ("llama", "bfloat16", None, ["Digits", "ByteLevel"]) or "chat_template" not in chat:
        raise EngineError(f"{checkpoint} is not a SmolLM2 chat checkpoint. Name a GGUF file of the model.")
    writer = gguf.GGUFWriter(target, "llama")
    _describe(writer, config)
    _add_vocabulary(writer, config, tokenizer)
    writer.add_chat_template(chat["chat_template"])
    names = gguf.get_tensor_name_map(gguf.MODEL_ARCH.LLAMA, config["num_hidden_layers"])
    for source, tensor in sorted(tensors.items()):
        name = str(names.get_name(source, try_suffixes=(".weight",)))
        # A bfloat16 is the upper half of a float32.
        bits = np.frombuffer(tensor["data"], "<u2").astype(np.uint32) << 16
        values = bits.view(np.float32).reshape(tensor["shape"])
        if name.endswith("attn_q.weight"):
            values = _interleave(values, config["num_attention_heads"])
        elif name.endswith("attn_k.weight"):
            values = _interleave(values, config["num_key_value_heads"])
        if values.ndim == 1:
            writer.add_tensor(name, values)
        else:
            writer.add_tensor(name, gguf.quantize(values, _QUANTIZATION), raw_dtype=_QUANTIZATION)
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()


def _describe(writer: gguf.GGUFWriter, config: dict[str, Any]) -> None:
    writer.add_file_type(gguf.LlamaFileType.MOSTLY_Q8_0)
    writer.add_block_count(config["num_hidden_layers"])
    writer.add_context_length(config["max_position_embeddings"])
    writer.add_embedding_length(config["hidden_size"])
    writer.add_feed_forward_length(config["intermediate_size"])
    writer.add_head_count(config["num_attention_heads"])
    writer.add_head_count_kv(config["num_key_value_heads"])
    writer.add_rope_freq_base(config["rope_theta"])
    writer.add_layer_norm_rms_eps(config["rms_norm_eps"])


def _add_vocabulary(writer: gguf.GGUFWriter, config: dict[str, Any], tokenizer: dict[str, Any]) -> None:
    ids = tokenizer["model"]["vocab"]
    tokens = sorted(ids, key=ids.get)
    controls = {token["content"] for token in tokenizer["added_tokens"]}
    writer.add_tokenizer_model("gpt2")
    writer.add_tokenizer_pre("smollm")
    writer.add_token_list(tokens)
    writer.add_token_types(
        [gguf.TokenType.CONTROL if t in controls else gguf.TokenType.NORMAL for t in tokens]
    )
    writer.add_token_merges(tokenizer["model"]["merges"])
    writer.add_bos_token_id(config["bos_token_id"])
    writer.add_eos_token_id(config["eos_token_id"])
    writer.add_add_bos_token(False)


def _interleave(weights: NDArray[np.float32], heads: int) -> NDArray[np.float32]:
    """Rotary pairs are the two halves of a head in a checkpoint, and neighbours in llama.cpp."""
    rows, columns = weights.shape
    return weights.reshape(heads, 2, -1, columns).swapaxes(1, 2).reshape(rows, columns)

"""Files with the shapes of large models. Without `fill` their weights are a hole, which takes no disk."""

from math import prod
from pathlib import Path

import gguf
import numpy as np

from tests.models.llama import tiny

Q4, F32 = gguf.GGMLQuantizationType.Q4_0, gguf.GGMLQuantizationType.F32


def _dense(width, inner, queries, keys):
    shapes = {"ffn_gate": (inner, width), "ffn_up": (inner, width), "ffn_down": (width, inner)}
    attention = {"attn_q": (queries, width), "attn_k": (keys, width), "attn_v": (keys, width)}
    attention |= {"attn_output": (width, 4096), "attn_q_norm": (256,), "attn_k_norm": (256,)}
    return shapes | dict.fromkeys(["attn_norm", "post_attention_norm"], (width,)), attention


def _qwen(writer):
    """Qwen3.5-9B: three of each four layers are recurrent."""
    shared, attention = _dense(4096, 12288, 8192, 1024)
    delta = {"attn_qkv": (8192, 4096), "attn_gate": (4096, 4096), "ssm_out": (4096, 4096), "ssm_a": (32,)}
    delta |= {"ssm_conv1d": (8192, 4), "ssm_dt.bias": (32,), "ssm_norm": (128,)}
    delta |= dict.fromkeys(["ssm_alpha", "ssm_beta"], (32, 4096))
    writer.add_rope_dimension_count(64)
    writer.add_rope_dimension_sections([11, 11, 10, 0])
    ssm = {"conv_kernel": 4, "inner_size": 4096, "state_size": 128, "time_step_rank": 32, "group_count": 16}
    for key, value in ssm.items():
        writer.add_uint32(f"qwen35.ssm.{key}", value)
    return 248_320, 4, [shared | delta, shared | delta, shared | delta, shared | attention] * 8


def _gemma(writer):
    """Gemma 3 12B: five of each six layers have a window."""
    shared, attention = _dense(3840, 15360, 4096, 2048)
    writer.add_sliding_window(1024)
    return 262_208, 8, [shared | attention | dict.fromkeys(["ffn_norm", "post_ffw_norm"], (3840,))] * 48


def make(folder: Path, family: str, fill: bool = False) -> Path:
    writer = gguf.GGUFWriter(path := folder / f"{family}.gguf", family)
    tokens, key_heads, layers = {"qwen35": _qwen, "gemma3": _gemma}[family](writer)
    inner, width = layers[0]["ffn_up"]
    writer.add_block_count(len(layers))
    writer.add_context_length(131_072)
    writer.add_embedding_length(width)
    writer.add_feed_forward_length(inner)
    writer.add_head_count(16)
    writer.add_head_count_kv(key_heads)
    writer.add_key_length(256)
    writer.add_value_length(256)
    writer.add_layer_norm_rms_eps(1e-6)
    words = tiny.TOKENS | {f"w{number}": tiny.KIND.NORMAL for number in range(tokens - len(tiny.TOKENS))}
    writer.add_tokenizer_model("llama")
    writer.add_token_list(list(words))
    writer.add_token_types(list(words.values()))
    writer.add_chat_template(tiny.TURNS)
    shapes = {"token_embd": (tokens, width), "output_norm": (width,)}
    shapes |= {f"blk.{n}.{key}": shape for n, layer in enumerate(layers) for key, shape in layer.items()}
    sizes = {}
    for key, shape in shapes.items():
        kind = Q4 if len(shape) == 2 and shape[1] > 4 else F32
        name = key if key.endswith(("bias", "ssm_a")) else f"{key}.weight"
        sizes[name] = kind, prod(gguf.quant_shape_to_byte_shape(shape, kind))
        writer.add_tensor_info(name, shape, np.dtype(np.float32), sizes[name][1], kind)
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_ti_data_to_file()
    writer.close()
    with path.open("ab") as file:
        file.write(bytes(-file.tell() % gguf.GGUF_DEFAULT_ALIGNMENT))
        if not fill:
            file.truncate(file.tell() + sum(size for _, size in sizes.values()))
        for name, (kind, size) in sizes.items() if fill else ():
            file.write(_values(name, kind, size))
    return path


def _values(name, kind, size):
    if kind == F32:
        return np.full(size // 4, -1 if name.endswith("ssm_a") else 0.5, "<f4").tobytes()
    blocks = np.random.default_rng(list(name.encode())).integers(0, 256, (size // 18, 18), np.uint8)
    # Each block begins with its scale. Their signs differ, so that the weights have no common part.
    blocks[:, 0], blocks[:, 1] = 0, 0x18 | blocks[:, 1] & 0x80
    return blocks.tobytes()

"""Tiny models with random weights, of families that the built-in ones are not.

Their weights are floats, so two readings of one text differ only if something is wrong.
"""

from contextlib import suppress
from pathlib import Path

import gguf
import numpy as np

from hearthnet.ledger.records import Model
from hearthnet.models.engine import EngineError
from hearthnet.models.features import entry
from hearthnet.models.llama.files import file_digest, shards
from hearthnet.models.llama.form_finder import find_form
from hearthnet.models.llama.mark_finder import find_marks
from hearthnet.models.llama.vocabulary import Vocabulary
from hearthnet.models.text import COMMON_MARKS

KIND = gguf.TokenType
TOKENS = {
    "<unk>": KIND.UNKNOWN,
    **dict.fromkeys(["<s>", "</s>", "<|turn|>", "<|end|>"], KIND.CONTROL),
    **{f"<0x{byte:02X}>": KIND.BYTE for byte in range(256)},
    **dict.fromkeys(["<|channel>", "<tool_call>", "</tool_call>", "<think>", "</think>"], KIND.USER_DEFINED),
    "▁": KIND.NORMAL,
    "<|endoftext|>": KIND.CONTROL,
}
TURNS = (
    "{% for m in messages %}<|turn|>{{ m.role }}\n{{ m.content }}<|end|> \n{% endfor %}<|turn|>assistant\n\n"
)
WIDTH, INNER = 64, 128
_DENSE = {"attn_norm": (WIDTH,), "ffn_norm": (WIDTH,), "ffn_gate": (INNER, WIDTH), "ffn_up": (INNER, WIDTH)}
_DENSE |= {"ffn_down": (WIDTH, INNER)}
_EXPERTS = {"attn_norm": (WIDTH,), "ffn_norm": (WIDTH,), "ffn_gate_inp": (16, WIDTH)}
_EXPERTS |= {f"{key}_exps": (16, *shape) for key, shape in _DENSE.items() if shape[1:]}
_ATTENTION = dict.fromkeys(["attn_q", "attn_k", "attn_v", "attn_output"], (WIDTH, WIDTH))
_HEAD_NORMS = dict.fromkeys(["attn_q_norm", "attn_k_norm"], (32,))
_CONVOLUTION = {"shortconv.conv": (WIDTH, 3), "shortconv.in_proj": (3 * WIDTH, WIDTH)}
_CONVOLUTION |= {"shortconv.out_proj": (WIDTH, WIDTH)}
_POST_NORMS = dict.fromkeys(["post_attention_norm", "post_ffw_norm"], (WIDTH,))
# A plain transformer, one with a sliding window, and a hybrid with recurrent layers.
LAYERS = {
    "llama": [_ATTENTION] * 2,
    "gemma3": [_ATTENTION | _HEAD_NORMS | _POST_NORMS] * 2,
    "lfm2": [_CONVOLUTION, _ATTENTION | _HEAD_NORMS, _CONVOLUTION],
}


def make(
    folder: Path,
    family="llama",
    template=TURNS,
    name="tiny",
    parts=1,
    endless=True,
    short_rope=0,
    sampling=None,
    experts=False,
) -> tuple[Model, Path]:
    layers, feed = LAYERS[family], _EXPERTS if experts else _DENSE
    tensors = {
        "token_embd": (len(TOKENS), WIDTH),
        "token_embd_norm" if family == "lfm2" else "output_norm": (WIDTH,),
    }
    for index, layer in enumerate(layers):
        tensors |= {f"blk.{index}.{key}": shape for key, shape in (feed | layer).items()}
    split = -(-len(tensors) // parts) if parts > 1 else 0
    writer = gguf.GGUFWriter(folder / "tiny.gguf", family, split_max_tensors=split)
    writer.add_name(name)
    writer.add_block_count(len(layers))
    writer.add_context_length(4096)
    writer.add_embedding_length(WIDTH)
    writer.add_feed_forward_length(INNER)
    writer.add_head_count(2)
    writer.add_head_count_kv([2 * ("attn_q" in layer) for layer in layers])
    writer.add_layer_norm_rms_eps(1e-6)
    writer.add_shortconv_l_cache(3)
    if experts:
        writer.add_expert_count(16)
        writer.add_expert_used_count(8)
    if family == "gemma3":
        writer.add_sliding_window(96)
        writer.add_sliding_window_pattern(2)
    writer.add_tokenizer_model("llama")
    writer.add_token_list(list(TOKENS))
    writer.add_token_types(list(TOKENS.values()))
    writer.add_token_scores([0.0] * len(TOKENS))
    writer.add_add_space_prefix(False)
    # With every end token suppressed, an answer runs to its limit.
    writer.add_array("tokenizer.ggml.suppress_tokens", [0, 2, 4, len(TOKENS) - 1] if endless else [0])
    writer.add_chat_template(template)
    for key, value in (sampling or {}).items():
        (writer.add_int32 if isinstance(value, int) else writer.add_float32)(f"general.sampling.{key}", value)
    if short_rope:
        writer.add_rope_scaling_type(gguf.RopeScalingType.LONGROPE)
        writer.add_rope_scaling_orig_ctx_len(short_rope)
        writer.add_tensor("rope_factors_short.weight", np.ones(16, np.float32))
        writer.add_tensor("rope_factors_long.weight", np.full(16, 4, np.float32))
    random = np.random.default_rng(1)
    for key, shape in tensors.items():
        deviation = 0.25 if key == "token_embd" else shape[-1] ** -0.5
        values = random.normal(0, deviation, shape) if shape[1:] else np.ones(shape)
        writer.add_tensor(f"{key}.weight", values.astype(np.float32))
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()
    path = folder / shards(min(folder.glob("tiny*.gguf")).name)[0]
    tolerances = {"margin": 0.1, "mean_margin": 0.01, "spread": 0.05, "mean_spread": 0.03}
    vocabulary, marks = Vocabulary(path), None
    with suppress(EngineError):
        marks = find_marks(vocabulary)
    habits = (form := find_form(vocabulary)), marks
    tokens = entry("tokens", Vocabulary(path, form, marks or COMMON_MARKS).find_mark_tokens())
    return Model(
        name=name,
        engine="llama",
        digest=file_digest(path),
        context=4096,
        end_tokens=vocabulary.end_tokens,
        features=("tools", "schema", *(habit.feature for habit in habits if habit), tokens),
        tolerances=tolerances,
    ), path


def byte_vocabulary(folder: Path, splitter: str) -> Path:
    """A file without weights, which has a token for each byte and one of llama.cpp's pre-tokenizers."""
    printable = [*range(33, 127), *range(161, 173), *range(174, 256)]
    tokens = [*map(chr, (*printable, *range(256, 512 - len(printable)))), "aa", "<|end|>"]
    writer = gguf.GGUFWriter(path := folder / "bytes.gguf", "llama")
    writer.add_tokenizer_model("gpt2")
    writer.add_tokenizer_pre(splitter)
    writer.add_token_list(tokens)
    writer.add_token_types([KIND.NORMAL] * 257 + [KIND.CONTROL])
    writer.add_token_merges(["a a"])
    writer.add_bos_token_id(257)
    writer.add_eos_token_id(257)
    writer.add_chat_template(TURNS)
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.close()
    return path

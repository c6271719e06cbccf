"""The built-in Granite is too large for these tests, so this converts a checkpoint of its shape."""

import json

import gguf
import numpy as np

from hearthnet.models.llama import convert
from tests.models.llama.test_damaged_files import CONFIG

SCALES = {
    "attention_multiplier": 0.5,
    "embedding_multiplier": 12,
    "residual_multiplier": 2,
    "logits_scaling": 8,
}
TOKENIZER = {
    "pre_tokenizer": {"type": "ByteLevel"},
    "model": {"vocab": {"a": 0}, "merges": [["a", "a"]]},
    "added_tokens": [{"id": 1, "content": "<|role|>"}],
}


def test_smollm3_gets_its_template_from_a_file_and_keeps_the_text_of_tokens_that_are_not_special(tmp_path):
    added = [
        {"id": 1, "content": "<|im_end|>", "special": True},
        {"id": 2, "content": "</code>", "special": False},
    ]
    splitter = {"pretokenizers": [{"type": "Split"}, {"type": "ByteLevel"}]}
    tokenizer = TOKENIZER | {"pre_tokenizer": splitter, "added_tokens": added}
    for name, each in zip(
        convert.file_names(1), (CONFIG | {"model_type": "smollm3"}, tokenizer, {}), strict=False
    ):
        (tmp_path / name).write_text(json.dumps(each))
    (tmp_path / "chat_template.jinja").write_text("\u2500", "utf-8")
    (tmp_path / "model.safetensors").write_bytes((2).to_bytes(8, "little") + b"{}")
    convert.convert(tmp_path, tmp_path / "made")
    found = {key: field.contents() for key, field in gguf.GGUFReader(tmp_path / "made").fields.items()}
    kinds = gguf.TokenType.NORMAL, gguf.TokenType.CONTROL, gguf.TokenType.USER_DEFINED
    assert found["tokenizer.ggml.token_type"] == list(kinds) and found["tokenizer.chat_template"] == "\u2500"
    assert round(found["general.sampling.temp"], 3) == 0.6


def test_a_split_granite_checkpoint_keeps_its_scales_added_tokens_and_values(tmp_path):
    names, values = convert.file_names(2), (np.arange(64, dtype="<f4") % 16 - 8).reshape(2, 32)
    settings = CONFIG | SCALES | {"model_type": "granite"}, TOKENIZER, {"chat_template": "x"}
    for name, each in zip(names[:3], settings, strict=True):
        (tmp_path / name).write_text(json.dumps(each))
    for name, tensor in zip(names[3:], ["embed_tokens", "layers.0.mlp.up_proj"], strict=True):
        place = {"dtype": "BF16", "shape": [2, 32], "data_offsets": [0, 128]}
        header, halves = json.dumps({f"model.{tensor}.weight": place}).encode(), values.view("<u2")[:, 1::2]
        (tmp_path / name).write_bytes(len(header).to_bytes(8, "little") + header + halves.tobytes())
    convert.convert(tmp_path, tmp_path / "made")
    made = gguf.GGUFReader(tmp_path / "made")
    found = {key: field.contents() for key, field in made.fields.items()}
    scales = "attention.scale", "embedding_scale", "residual_scale", "logit_scale"
    assert [found[f"granite.{key}"] for key in scales] == list(SCALES.values())
    words = [found[f"tokenizer.ggml.{key}"] for key in ("pre", "tokens", "merges")]
    assert words == ["gpt-2", ["a", "<|role|>"], ["a a"]]
    assert [tensor.tensor_type.name for tensor in made.tensors] == ["Q8_0", "Q4_0"]
    for tensor in made.tensors:
        assert np.allclose(gguf.dequantize(tensor.data, tensor.tensor_type), values, atol=0.04)

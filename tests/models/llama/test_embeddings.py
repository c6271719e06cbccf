"""Embeddings are read in any type that llama.cpp runs, and in little memory."""

import tracemalloc

import gguf
import numpy as np
import pytest

from hearthnet.models.llama.embeddings import KEPT_VALUES, Embeddings
from hearthnet.models.llama.native import first_values


@pytest.mark.parametrize("name", ["F32", "F16", "BF16", "Q8_0", "Q4_0", "Q4_K", "Q6_K", "IQ4_NL"])
def test_stored_values_are_read_as_another_library_reads_them(name):
    kind = gguf.GGMLQuantizationType[name]
    values, size = gguf.GGML_QUANT_SIZES[kind]
    rows = np.random.default_rng(1).integers(0, 64, (3, 512 // values * size), np.uint8)
    assert np.allclose(first_values(rows, kind, 256), gguf.dequantize(rows, kind)[:, :256], rtol=1e-4)


def test_so_are_those_that_it_cannot():
    kind = gguf.GGMLQuantizationType.Q1_0
    values, size = gguf.GGML_QUANT_SIZES[kind]
    read = first_values(np.full((1, 512 // values * size), 60, np.uint8), kind, 256)
    assert read.shape == (1, 256) and read.min() == -read.max() < 0


def test_a_models_table_is_never_held_twice_while_it_is_read(tmp_path):
    """The allocator may keep whatever it once gave out, so a host pays for the peak."""
    path, tokens = tmp_path / "embeddings.gguf", 49_152
    writer = gguf.GGUFWriter(path, "llama")
    writer.add_tensor("token_embd.weight", np.eye(tokens, KEPT_VALUES, dtype=np.float16))
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()
    tracemalloc.start()
    try:
        Embeddings(path, tokens)
        _, peak = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert tokens * KEPT_VALUES <= peak < 1.25 * tokens * KEPT_VALUES

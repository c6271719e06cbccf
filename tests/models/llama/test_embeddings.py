"""Embeddings are read in any type that llama.cpp runs."""

import gguf
import numpy as np
import pytest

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

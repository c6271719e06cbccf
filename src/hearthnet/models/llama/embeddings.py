"""How alike tokens are to a model. Those that it never learnt are all one to it, however they are spelt."""

from collections.abc import Sequence
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from hearthnet.models.llama.copies import shards
from hearthnet.models.llama.native import find_tensor, first_values

# The first values of an embedding stand for it. This many fill whole blocks of any quantization.
KEPT_VALUES = 256
_UNIT = 127
_ROWS_AT_ONCE = 512


class Embeddings:
    """The direction of each token's embedding, in a byte for each value."""

    def __init__(self, path: Path, tokens: int) -> None:
        self._rows = _directions(path, tokens)
        self._usual = float(np.square(self._rows.sum(0, np.int32) / (_UNIT * tokens)).sum())
        """The mean cosine of any two."""

    def likeness(self, ids: Sequence[int]) -> NDArray[np.float32]:
        """Of each of these to each: 1 for the same token, and 0 on average over the vocabulary."""
        rows = self._rows[np.asarray(ids)].astype(np.float32) / _UNIT
        # A product of matrices would wake BLAS's threads, which then spin on the cores of the model's own.
        cosines = np.vecdot(rows[:, None], rows)
        return np.asarray((cosines - self._usual) / (1 - self._usual), np.float32)


def _directions(path: Path, tokens: int) -> NDArray[np.int8]:
    files = map(path.with_name, shards(path.name))
    tensor = next(filter(None, (find_tensor(file, "token_embd.weight") for file in files)))
    width, rows = tensor.size // tokens, np.empty(0, np.int8)
    with tensor.path.open("rb") as file:
        file.seek(tensor.offset)
        for start in range(0, tokens, _ROWS_AT_ONCE):
            stored = np.frombuffer(file.read(min(_ROWS_AT_ONCE, tokens - start) * width), np.uint8)
            values = first_values(stored.reshape(-1, width), tensor.kind, KEPT_VALUES)
            lengths = np.maximum(np.linalg.norm(values, axis=1, keepdims=True), np.finfo(np.float32).tiny)
            # Filled in place, since the allocator would keep a list's pieces beside their sum.
            if not start:
                rows = np.empty((tokens, values.shape[1]), np.int8)
            rows[start : start + len(values)] = (values / lengths * _UNIT).round()
    return rows

"""The model all-MiniLM-L6-v2, which turns texts into vectors. It is made from its publisher's checkpoint."""

import json
from bisect import bisect
from collections.abc import Sequence
from functools import partial
from itertools import accumulate
from pathlib import Path

import gguf
import llama_cpp as llama
import numpy as np
import safetensors.numpy
from tokenizers import Tokenizer, Truncation

from hearthnet.models.engine import EngineError
from hearthnet.models.llama import convert, files, native
from hearthnet.models.llama.copies import file_digest
from hearthnet.models.llama.hub_access import as_gateway

_REPOSITORY, _REVISION = "sentence-transformers/all-MiniLM-L6-v2", "1110a243fdf4706b3f48f1d95db1a4f5529b4d41"
_FILES = "config.json", "tokenizer.json", "model.safetensors"
_TOKENIZER_SHA256 = "be50c3628f2bf5bb5e3a7f17b1f74611b2561a3a27eeab05e5aa30f411572037"
_CONVERTED_SHA256 = "b1a00e9d745371ad12a46735d9229e3abbac8f998f447a348c4c3fb3bf47bf79"
# More texts in a pass are no faster.
_PASS_TEXTS = 32


def _convert(settings: Path, tensors: Path, target: Path) -> None:
    config = json.loads(settings.read_bytes())
    writer = gguf.GGUFWriter(target, "bert")
    writer.add_block_count(config["num_hidden_layers"])
    writer.add_context_length(config["max_position_embeddings"])
    writer.add_embedding_length(config["hidden_size"])
    writer.add_feed_forward_length(config["intermediate_size"])
    writer.add_head_count(config["num_attention_heads"])
    writer.add_layer_norm_eps(config["layer_norm_eps"])
    writer.add_causal_attention(False)
    writer.add_pooling_type(gguf.PoolingType.MEAN)
    writer.add_token_type_count(config["type_vocab_size"])
    # The publisher's own tokenizer gives the ids.
    writer.add_tokenizer_model("none")
    writer.add_vocab_size(config["vocab_size"])
    names = gguf.get_tensor_name_map(gguf.MODEL_ARCH.BERT, config["num_hidden_layers"])
    for source, values in sorted(safetensors.numpy.load_file(tensors).items()):
        if "pooler" not in source and (name := names.get_name(source, try_suffixes=(".weight", ".bias"))):
            is_matrix = name.startswith("blk") and values.ndim == 2
            writer.add_tensor(name, values.astype(np.float16) if is_matrix else values)
    convert.finish(writer)


class Embedder:
    """It may be used from one thread at a time. Making one may download 90 MB, and raises EngineError."""

    def __init__(self, threads: int, proxy: str) -> None:
        with as_gateway(proxy):
            settings, tokenizer, tensors = files.fetch(f"hf:{_REPOSITORY}@{_REVISION}", _FILES, mend=True)
        with convert.parsing(tensors.parent):
            self._tokenizer = Tokenizer.from_file(str(tokenizer)).compile()
            make = partial(_convert, settings, tensors)
            converted = files.derived_file([tensors], "f16", make, digest=_CONVERTED_SHA256)
        for path, digest in (tokenizer, _TOKENIZER_SHA256), (converted, _CONVERTED_SHA256):
            if file_digest(path) != digest:
                raise EngineError(f"The embedding model is damaged. Delete {tensors.parent}, and try again.")
        model = native.load(converted)
        self.context: int = llama.llama_model_n_ctx_train(model)
        """The most tokens of a text, and of a pass."""
        self._width: int = llama.llama_model_n_embd(model)
        options = llama.llama_context_default_params()
        options.n_ctx = options.n_batch = options.n_ubatch = self.context
        options.n_seq_max = _PASS_TEXTS
        options.n_threads = options.n_threads_batch = threads
        options.embeddings = options.kv_unified = options.no_perf = True
        self._handle = llama.llama_init_from_model(model, options)
        if not self._handle:
            raise EngineError("There is no memory for the embedding model.")
        self._batch = llama.llama_batch_ext_init(self._handle)

    def tokenize(self, texts: Sequence[str], most: int) -> list[list[int]]:
        """A text of over `most` tokens loses its end."""
        cut = Truncation(most)
        return [self._tokenizer.encode(text, padding=None, truncation=cut).ids for text in texts]

    def embed_some(self, texts: Sequence[Sequence[int]]) -> list[list[float]]:
        """The unit vectors of as many of the first texts as one pass holds."""
        count = bisect(list(accumulate(map(len, texts[:_PASS_TEXTS]))), self.context)
        native.fill(self._batch, [native.Run(at, 0, texts[at], len(texts[at])) for at in range(count)])
        if status := llama.llama_process(self._handle, llama.LLAMA_PROCESS_TYPE_ENCODE, self._batch):
            raise EngineError(f"llama.cpp failed with status {status}. Check the machine's memory.")
        means = [llama.llama_get_embeddings_seq(self._handle, at)[: self._width] for at in range(count)]
        return [(mean / np.linalg.norm(mean)).tolist() for mean in np.array(means)]

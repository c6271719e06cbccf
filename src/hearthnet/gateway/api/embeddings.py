"""OpenAI's and Ollama's requests for embeddings. Each function turns a request's body into its reply."""

import struct
from collections.abc import Callable
from time import monotonic_ns

import msgspec

from hearthnet.gateway.api.fields import Fields, checked_text, harmless
from hearthnet.gateway.api.reply import Json
from hearthnet.models.embedding import DIMENSIONS, NAME, Embeddings
from hearthnet.models.request import RequestError

# OpenAI's limit too.
MAX_TEXTS = 2048

# None of Ollama's options changes this model's vectors.
_OLLAMA_UNUSED = {**harmless("keep_alive options"), "dimensions": (DIMENSIONS, 0)}
_NOT_TEXT = (
    "must be a string or an array of strings, since token ids belong to another model. In LangChain's "
    "OpenAIEmbeddings, set check_embedding_ctx_length=False."
)


def embedding_cost(size: int, texts: int = MAX_TEXTS) -> int:
    """The bytes that a body of this size takes as tokens, and its vectors in the reply."""
    return 16 * size + min(texts, size // len('"",'), MAX_TEXTS) * (16 << 10)


def _as_numbers(vector: list[float]) -> object:
    return msgspec.Raw(msgspec.json.encode(vector))


def _as_base64(vector: list[float]) -> object:
    """Bytes become base64 in the reply."""
    return struct.pack(f"<{len(vector)}f", *vector)


_FORMATS = {"float": _as_numbers, "base64": _as_base64}


class EmbeddingRequests:
    def __init__(self, embeds: Callable[[str], bool], proxy: str) -> None:
        self._embeds = embeds
        self._embed = Embeddings(proxy).embed

    async def openai(self, fields: Fields) -> Json:
        model = self._model(fields)
        texts, form = _texts(fields), _FORMATS[fields.choice("encoding_format", _FORMATS, "float")]
        fields.finish({"user": None, "dimensions": (DIMENSIONS,)})
        if not texts:
            raise fields.error("input", "must not be empty.")
        vectors, tokens = await self._embed(texts, form, truncate=False)
        data = [{"object": "embedding", "index": at, "embedding": each} for at, each in enumerate(vectors)]
        usage = {"prompt_tokens": tokens, "total_tokens": tokens}
        return {"object": "list", "data": data, "model": model, "usage": usage}

    async def ollama(self, fields: Fields) -> Json:
        model, start = self._model(fields), monotonic_ns()
        texts, truncate = _texts(fields), fields.flag("truncate", True)
        fields.finish(_OLLAMA_UNUSED)
        vectors, tokens = await self._embed(texts, _as_numbers, truncate)
        spent = {"total_duration": monotonic_ns() - start, "prompt_eval_count": tokens}
        return {"model": model, "embeddings": vectors} | spent

    async def ollama_single(self, fields: Fields) -> Json:
        """Ollama's older path, which takes one `prompt`."""
        self._model(fields)
        text = fields.text("prompt")
        fields.finish(_OLLAMA_UNUSED)
        (vector,), _ = await self._embed([text], _as_numbers, truncate=False)
        return {"embedding": vector}

    def _model(self, fields: Fields) -> str:
        model = fields.name("model")
        if not self._embeds(model):
            message = f"The only embedding model is {NAME}, which runs on this machine."
            raise RequestError(message, "model", "model_not_found")
        return model


def _texts(fields: Fields) -> list[str]:
    given = fields.take("input")
    texts = [] if given in (None, "") else given if isinstance(given, list) else [given]
    if not all(isinstance(text, str) for text in texts[:MAX_TEXTS]):
        raise fields.error("input", _NOT_TEXT, "invalid_type")
    if len(texts) > MAX_TEXTS:
        raise fields.error("input", f"has more than {MAX_TEXTS} items.", "array_above_max_length")
    return [checked_text(text, "input") for text in texts]

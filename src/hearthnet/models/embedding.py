"""Embeddings, made on the user's own machine, so that documents never leave it and need no jury."""

import asyncio
import os
import sys
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from threading import Thread
from typing import TYPE_CHECKING, TypeVar

from hearthnet.models.catalog import llama_extra
from hearthnet.models.engine import EngineError
from hearthnet.models.request import RequestError
from hearthnet.models.settings import EngineSettings

if TYPE_CHECKING:
    from hearthnet.models.llama.embedder import Embedder

T = TypeVar("T")

NAME, DIMENSIONS, MAX_TOKENS = "all-minilm", 384, 512
NAMES = {NAME, f"{NAME}:latest", f"{NAME}:22m", "all-minilm-l6-v2", "sentence-transformers/all-minilm-l6-v2"}
"""As Ollama and its publisher call it, in lower case."""


def _give_way() -> None:
    """Chats come first. Only Linux has a priority for each thread, which llama.cpp's threads inherit."""
    if sys.platform == "linux":
        os.nice(5)


class Embeddings:
    """Loads the model at its first use. Requests take turns, a pass each, so a search overtakes a batch."""

    def __init__(self, proxy: str) -> None:
        self._proxy = proxy
        self._loading: Future[Embedder] | None = None
        self._thread = ThreadPoolExecutor(1, "embeddings", _give_way)

    async def embed(
        self, texts: Sequence[str], form: Callable[[list[float]], T], truncate: bool
    ) -> tuple[list[T], int]:
        """Their vectors, and the tokens read. `form` gets each as it comes, to spread its work out."""
        model = await self._model()
        ids = await self._aside(partial(_tokenize, model, texts, truncate))
        vectors: list[T] = []
        while len(vectors) < len(ids):
            vectors += map(form, await self._aside(partial(model.embed_some, ids[len(vectors) :])))
        return vectors, sum(map(len, ids))

    async def _aside(self, work: Callable[[], T]) -> T:
        return await asyncio.wrap_future(self._thread.submit(work))

    async def _model(self) -> "Embedder":
        if not self._loading or (self._loading.done() and self._loading.exception()):
            self._loading = Future()
            self._loading.set_running_or_notify_cancel()  # It goes on though its first client gives up.
            # A daemon, unlike a pool's threads, so that a download doesn't keep a stopped gateway alive.
            Thread(target=self._load, args=[self._loading], name="loader", daemon=True).start()
        return await asyncio.wrap_future(self._loading)

    def _load(self, loading: "Future[Embedder]") -> None:
        try:
            _give_way()
            with llama_extra():
                from hearthnet.models.llama.embedder import Embedder
            loading.set_result(Embedder(EngineSettings().thread_count(), self._proxy))
        except OSError as error:
            loading.set_exception(EngineError(f"The embedding model can't be prepared: {error}"))
        except BaseException as error:
            loading.set_exception(error)


def _tokenize(model: "Embedder", texts: Sequence[str], truncate: bool) -> list[list[int]]:
    most = model.context
    ids = model.tokenize(texts, most if truncate else most + 1)
    for at, each in enumerate(ids):
        if len(each) > most:
            message = f"'input[{at}]' is over the context length of {NAME}, {most} tokens. Split it."
            raise RequestError(message, "input", "context_length_exceeded")
    return ids

"""Puts a host's models into memory, and keeps them all within its owner's cap.

The cap covers all but the weights of the host's own model. That model's pool shrinks to make room for one
that the host judges, down to a single context. A model that still wouldn't fit is not even downloaded.
"""

from functools import partial
from math import inf
from pathlib import Path
from threading import Lock

from msgspec.structs import replace

from hearthnet.ledger.records import Model
from hearthnet.models import llama
from hearthnet.models.catalog import Prepared, llama_extra, prepare_engine
from hearthnet.models.engine import EngineError
from hearthnet.models.settings import EngineSettings
from hearthnet.net.runtime import Runtime

# Of what the cap has to spare once a judged model fits, that one gets this share for its cache.
JUDGED_SHARE = 0.25


class Loader:
    """Its methods can take minutes, may be called from any thread, and raise EngineError."""

    def __init__(self, runtime: Runtime, model: Model, settings: EngineSettings) -> None:
        prepared = prepare_engine(runtime, model, settings)
        self.own = prepared.start()
        self._loading = prepared.loading
        self._runtime = runtime
        self._settings = settings
        self._cap = settings.cap
        self._lent: dict[str, float] = {}
        """The bytes of each judged model, by its name."""
        self._lock = Lock()

    @property
    def loaded(self) -> bool:
        """Whether the host's own model is in memory. This doesn't wait."""
        return not self._loading or self.unloadable

    @property
    def unloadable(self) -> bool:
        """The stand-in never is."""
        return bool(self._loading and self._loading.network)

    def unload(self) -> None:
        if self._loading:
            self._loading.unload()

    def reload(self) -> None:
        if self._loading:
            from hearthnet.models.llama.files import checked_weights

            try:
                with checked_weights(self.own.model, self._settings.weights) as path:
                    self._loading.load(path)
            except EngineError:
                self.unload()
                raise

    def open_other(self, model: Model) -> Prepared:
        settings = replace(self._settings, streams=1, memory_gb=0, weights="")
        if model.engine == llama.ENGINE:
            with llama_extra():
                from hearthnet.models.llama import copies, files, memory
            folder = self._settings.weights
            if folder and (copy := copies.find_copy(model.digest, [Path(folder)])):
                settings = replace(settings, weights=str(copy))
            self._check_room(model, memory.check_download(model, settings))
            if not settings.weights:
                files.fetch_within(model, settings.disk_gb * 1e9, self.own.model)
        try:
            return prepare_engine(self._runtime, model, settings, partial(self._lend, model))
        except BaseException:
            self.give_back(model)
            raise

    def give_back(self, model: Model) -> None:
        """The engine that `open_other` gave is closed."""
        with self._lock:
            self._lent.pop(model.name, None)
            self._limit_own()

    def _lend(self, model: Model, weights: int, least: int) -> float:
        """Make room for a model whose pool takes `least` bytes or more. Returns what that pool may take."""
        if self._cap == inf:
            return inf
        with self._lock:
            pool = least + JUDGED_SHARE * self._check_room(model, weights + least)
            self._lent[model.name] = weights + pool
            self._limit_own()
        return pool

    def _check_room(self, model: Model, size: int) -> float:
        """The bytes that the cap would have to spare."""
        own = self._loading.planner.least if self._loading else 0
        if (spare := self._cap - own - sum(self._lent.values()) - size) < 0:
            raise EngineError(
                f"memory_gb leaves no room for {model.name} beside what this host holds. Raise it by "
                f"{-spare / 1e9:.2f} at least."
            )
        return spare

    def _limit_own(self) -> None:
        if self._loading:
            self._loading.limit(self._cap - sum(self._lent.values()))

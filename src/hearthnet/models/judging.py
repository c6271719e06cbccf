"""Which engines a host has in memory: its own unless it rests, and those of the models that it judges."""

import logging
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass
from functools import partial
from threading import Thread
from typing import TypeVar

from hearthnet.ledger.records import Model
from hearthnet.models.catalog import Prepared
from hearthnet.models.engine import Engine, EngineError
from hearthnet.models.interruption import Interrupted, interrupted_when
from hearthnet.models.loader import Loader
from hearthnet.net.runtime import Runtime

log = logging.getLogger(__name__)

T = TypeVar("T")
Models = Callable[[], Sequence[Model]]

# A model that can't be loaded is tried again after a wait that doubles, as each try may read gigabytes.
FIRST_RETRY_SECONDS = 15.0
LAST_RETRY_SECONDS = 900.0
# A model that takes longer than this to load counts as lacking meanwhile.
LOADING_SECONDS = 60.0


@dataclass
class _Trouble:
    text: str
    retry_at: float
    wait: float


class Engines:
    """Loading is done on other threads, and is broken off by a rest.

    `judged` gives the models that the host is to judge. They are loaded one at a time, in that order, so the
    first get the room. None that is in memory makes way for another.
    """

    def __init__(self, runtime: Runtime, loader: Loader, judged: Models) -> None:
        self.resting = False
        self._runtime = runtime
        self._loader = loader
        self._judged = judged
        self._own = loader.own.model
        self._others: dict[str, Engine] = {}
        self._busy: set[str] = set()
        """The models that a thread is at work on. All of these are by name."""
        self._wanted_since: dict[str, float] = {}
        self._troubles: dict[str, _Trouble] = {}

    @property
    def serving(self) -> bool:
        """Whether the host's own model is in memory, and not on its way out."""
        return self._loader.loaded and self._own.name not in self._busy

    @property
    def own_trouble(self) -> str:
        """Why the host's own model could not be loaded again, or nothing."""
        trouble = self._troubles.get(self._own.name)
        return trouble.text if trouble else ""

    @property
    def freed(self) -> bool:
        """Whether it rests, and no model is in memory or on its way there."""
        return self.resting and not (self._loader.unloadable or self._others or self._busy)

    def rest(self, resting: bool) -> None:
        self.resting = resting
        self.update()

    def get(self, model: Model) -> Engine | None:
        engine = self._loader.own if model.name == self._own.name else self._others.get(model.name)
        # The same weights with another context, features or tolerances would fail honest answers.
        # Guard: test_no_engine_judges_another_description_of_its_weights
        if engine and engine.model != model:
            return None
        return engine

    def lacking(self) -> dict[str, str]:
        """By name, the models that the host is to judge and can't, each with the cause and its remedy."""
        lacking, now = {}, self._runtime.now()
        for model in self._duties():
            if model.name == self._own.name:
                lacking[model.name] = "Its founders have replaced it. Restart the host."
            elif trouble := self._troubles.get(model.name):
                lacking[model.name] = trouble.text
            elif not self.get(model) and now - self._wanted_since.get(model.name, now) > LOADING_SECONDS:
                lacking[model.name] = "It is still being fetched and tested."
        return lacking

    def abstentions(self, said: Collection[str]) -> set[str]:
        """The names of those that it lacks. It takes back what it has `said` only once it holds the model."""
        still = (model.name for model in self._judged() if model.name in said and not self.get(model))
        return {*still, *self.lacking()}

    def update(self) -> None:
        """Begin to load what is wanted, and free the rest. Call this every few seconds."""
        wanted = {model.name: model for model in self._duties() if model.name != self._own.name}
        self._wanted_since = {name: self._wanted_since.get(name, self._runtime.now()) for name in wanted}
        for name in [name for name, engine in self._others.items() if engine.model != wanted.get(name)]:
            engine = self._others.pop(name)
            engine.close()
            self._begin(engine.model, partial(self._loader.give_back, engine.model))
        for name in self._troubles.keys() - {self._own.name, *wanted}:
            del self._troubles[name]
        if self._is_due(self._own) and (self._loader.unloadable if self.resting else not self._loader.loaded):
            self._begin(self._own, self._loader.unload if self.resting else self._loader.reload)
        for model in wanted.values():
            if model.name not in self._others and self._is_due(model) and self._busy <= {self._own.name}:
                log.info("This host is loading %s, to judge it.", model.name)
                self._begin(model, partial(self._loader.open_other, model), self._on_opened)

    def close(self) -> None:
        for engine in (self._loader.own, *self._others.values()):
            engine.close()

    def _duties(self) -> list[Model]:
        return [] if self.resting else [model for model in self._judged() if model != self._own]

    def _is_due(self, model: Model) -> bool:
        trouble = self._troubles.get(model.name)
        return model.name not in self._busy and not (trouble and self._runtime.now() < trouble.retry_at)

    def _begin(
        self, model: Model, work: Callable[[], T], then: Callable[[T], object] = lambda result: None
    ) -> None:
        def run() -> None:
            try:
                with interrupted_when(lambda: self.resting):
                    done = partial(self._on_done, model, partial(then, work()))
            except Interrupted:
                done = partial(self._on_done, model, lambda: None)
            except EngineError as error:
                done = partial(self._on_failed, model, error)
            except Exception as error:
                log.exception("Loading %s failed.", model.name)
                done = partial(self._on_failed, model, EngineError(f"Loading it failed: {error!r}."))
            self._runtime.call_from_thread(done)

        self._busy.add(model.name)
        # A daemon, so that a download doesn't keep a stopped host alive.
        Thread(target=run, name="loader", daemon=True).start()

    def _on_done(self, model: Model, then: Callable[[], object]) -> None:
        self._busy.remove(model.name)
        self._troubles.pop(model.name, None)
        then()

    def _on_opened(self, prepared: Prepared) -> None:
        engine = prepared.start()
        self._others[engine.model.name] = engine

    def _on_failed(self, model: Model, error: EngineError) -> None:
        self._busy.remove(model.name)
        before, text = self._troubles.get(model.name), str(error)
        wait = min(2 * before.wait, LAST_RETRY_SECONDS) if before else FIRST_RETRY_SECONDS
        self._troubles[model.name] = _Trouble(text, self._runtime.now() + wait, wait)
        if not before or before.text != text:
            log.warning("This host can't load %s, and will try again. %s", model.name, text)

"""A model's weights and pool, which can leave memory and come back while its backend lives on."""

from pathlib import Path
from threading import Lock

from hearthnet.ledger.records import Model
from hearthnet.models.llama.batcher import Batcher
from hearthnet.models.llama.memory import Planner, PoolPlan
from hearthnet.models.llama.native import Context, Network
from hearthnet.models.settings import EngineSettings


class Loading:
    """Each method takes seconds, may come from any thread, and may raise EngineError.

    Answers under way break off when the pool goes. Other tasks wait until there is one again.
    """

    plan: PoolPlan

    def __init__(self, path: Path, model: Model, settings: EngineSettings) -> None:
        self.planner = Planner(path, model.context, settings)
        self.batcher = Batcher(
            self.planner.depth, settings.streams, self.planner.on_gpu, settings.low_priority
        )
        self.network: Network | None = None
        self._settings = settings
        self._cap = settings.cap
        self._closed = False
        self._lock = Lock()

    def load(self, path: Path) -> None:
        with self._lock:
            if not (self.network or self._closed):
                plan = self.planner.plan(self._cap, loaded=self._settings.mapped)
                self._start(Network(path, self._settings.gpu_layers, mapped=self._settings.mapped), plan)

    def limit(self, cap: float) -> None:
        """From now on, take at most this many bytes beside the weights."""
        with self._lock:
            before, self._cap = self._cap, cap
            if not (network := self.network):
                return
            # More room is of no use unless it was the cap that kept the pool small.
            if cap < self.plan.size or (cap > before and self.plan.size > 0.9 * before):
                self.batcher.stop()
                self._start(network, None)

    def unload(self) -> None:
        with self._lock:
            self.batcher.stop()
            if self.network:
                self.network.close()
            self.network = None

    def close(self) -> None:
        if not self._closed:
            self._closed = True
            self.unload()
            self.planner.close()

    def _start(self, network: Network, plan: PoolPlan | None) -> None:
        try:
            self.plan = plan = plan or self.planner.plan(self._cap, loaded=True)
            context = Context(
                network, plan.cells, plan.sequences, self._settings.thread_count(), plan.sliding
            )
        except BaseException:
            self.network = None
            network.close()
            raise
        self.network = network
        self.batcher.start(context, plan)

"""How much memory a model takes on this machine, and how large a pool that leaves it."""

import re
from bisect import bisect_left
from collections.abc import Callable
from contextlib import closing
from functools import cache, partial
from math import ceil, inf
from pathlib import Path
from typing import NamedTuple

import gguf

from hearthnet.ledger.records import Model
from hearthnet.models.backend import ANSWER_TOKENS
from hearthnet.models.engine import EngineError
from hearthnet.models.llama.copies import shards
from hearthnet.models.llama.embeddings import KEPT_VALUES
from hearthnet.models.llama.files import bytes_to_fetch, find_weights
from hearthnet.models.llama.native import (
    MAX_SEQUENCES,
    Context,
    Network,
    find_tensor,
    free_gpu_bytes,
    gpu_has_own_memory,
    gpus_take,
    logged,
)
from hearthnet.models.settings import EngineSettings, free_bytes

# Unless the owner says otherwise, the rest of main memory is left for the machine's other work. A graphics
# card has none that half of it would do for: a game needs the weights' room too.
FREE_SHARE, CAPPED_FREE_SHARE = 0.5, 0.9
CACHE_CONTEXTS = 8
# Main memory makes a card's cache up to this. The profile `peak-ram` assumes as much.
CARD_CACHE_TOKENS = 150_000
# A recurrent model's sequences each take a state of many megabytes, and a sliding pool's each a window.
COSTLY_SEQUENCES_PER_STREAM = 4
# In a sliding pool, a stream comes with this many windows of cells, or its sequences would take all the room.
WINDOWS_PER_STREAM = 8
# In such a pool an edited chat is read anew, so it is chosen only if it holds this many times as much.
SLIDING_GAIN = 1.5
# llama.cpp rounds a pool up to a multiple of this.
PAGE_CELLS = 256
_LOGIT_BYTES = 4
# For each token: llama.cpp's three copies of the vocabulary, ours, the grammars', and part of its embedding.
_VOCABULARY_BYTES = 1500 + KEPT_VALUES
# llama.cpp's C interface tells the size of a context's buffers only in its log.
_STATE = re.compile(r"^\w+: (?:.*, )?size = *([\d.]+) MiB", re.MULTILINE)
_LAYERS = re.compile(r"(\d+) layers, .* K \(\w+\): *([\d.]+) MiB, V \(\w+\): *([\d.]+) MiB")
_ROUNDING = 0.005
_WORK = re.compile(r"(\S+) compute buffer size = *([\d.]+) MiB")
_MAIN_MEMORY = re.compile("CPU|Host|BLAS")


class Bytes(NamedTuple):
    gpu: float
    main: float


class Survey(NamedTuple):
    """What a pool of some size takes."""

    need: Bytes
    state: float
    """How much of that is the sequences' state."""
    tensor: float
    """The largest piece: one layer's keys, or its values."""


class PoolPlan(NamedTuple):
    cells: int
    sequences: int
    sliding: bool
    """Whether it keeps only the windows of the layers that have one."""
    reserve: int
    """The cells that prompts leave for audits."""
    cache_tokens: int
    saved_tokens: int
    """Of the cache that a GPU's pool has no room for, what main memory holds."""
    saved_bytes: int
    size: int
    """All of it in bytes, with llama.cpp's work buffers and without the weights."""


class Planner:
    """Asks llama.cpp what it would take, and loads no weights. Raises EngineError."""

    def __init__(self, path: Path, context: int, settings: EngineSettings) -> None:
        self._network = network = Network(path, settings.gpu_layers, dry=True)
        self.close = network.close
        self.weights = network.size + _VOCABULARY_BYTES * network.tokens
        """In bytes, with the vocabulary."""
        self.depth = network.depth
        self.on_gpu = network.gpu_share > 0
        self._settings = settings
        # The input's embeddings stay in main memory. An output that is tied to them has a copy of its own.
        embeddings = find_tensor(path, "token_embd.weight")
        self._offloaded = (network.size - (embeddings.size if embeddings else 0)) * network.gpu_share
        self._context = context
        self._least = _pages(max(context, _short_rope_context(path, network, context)) + ANSWER_TOKENS)
        self._running = max(self._least, settings.streams * context // 2)
        self._cache = settings.cache_tokens or CACHE_CONTEXTS * context
        self._survey = cache(self._survey_anew)
        self._may_slide = False
        """Whether keeping only windows is possible, and saves memory."""
        if network.window:
            with closing(Context(network, PAGE_CELLS, 1, 1)) as trial:
                self._may_slide = trial.can_slide and self._size(True) < self._size(False)

    @property
    def least(self) -> int:
        """The bytes of a pool for one context and one stream."""
        return self._size(self._may_slide)

    def _size(self, sliding: bool) -> int:
        return ceil(sum(self._survey(self._least, sliding).need))

    def plan(self, cap: float, loaded: bool) -> PoolPlan:
        """Half a context for each stream, and the cache, or as much of both as fits. At least one context.

        `loaded` says that the weights are in memory already.
        """
        weights, on_gpu = (0, 0.0) if loaded else (self.weights, self._offloaded)
        free = Bytes(free_gpu_bytes() - on_gpu if self.on_gpu else 0, free_bytes() - (weights - on_gpu))
        self._check(free, cap)
        card, share = self.on_gpu and gpu_has_own_memory(), FREE_SHARE if cap == inf else CAPPED_FREE_SHARE
        most = Bytes(free.gpu * (CAPPED_FREE_SHARE if card else share), free.main * share)

        def too_large(sliding: bool, cells: int) -> bool:
            need = self._survey(cells, sliding).need if self._addressable(cells) else Bytes(inf, inf)
            return sum(need) > cap or need.gpu > most.gpu or need.main > most.main

        wanted = _pages(self._running + self._cache)
        cells = _largest(self._least, wanted, partial(too_large, False))
        whole, sliding = 0 if too_large(False, cells) else cells, False
        if self._may_slide and whole < self._running:
            slid = _largest(self._least, wanted, partial(too_large, True))
            cells, sliding = (slid, True) if slid >= SLIDING_GAIN * whole else (cells, False)
        (need, state, _), cached = self._survey(cells, sliding), cells * self._cache // wanted
        spilt = (self._settings.cache_tokens or max(self._cache, CARD_CACHE_TOKENS)) - cached
        saved = card * max(0, min(spilt * state / cells, cap - sum(need), most.main - need.main))
        saved_tokens = int(saved * cells / state) if saved else 0
        # A stream that can wait in main memory is back at once after an audit, so that needs no reserve.
        reserve = self._context if saved_tokens < self._context <= cells / 2 else 0
        size = ceil(sum(need) + saved)
        sequences = self._sequences(cells, sliding)
        return PoolPlan(cells, sequences, sliding, reserve, cached, saved_tokens, int(saved), size)

    def _addressable(self, cells: int) -> bool:
        """A driver limits the size of each tensor, whatever memory is free."""
        return not self.on_gpu or gpus_take(self._survey(PAGE_CELLS, False).tensor * cells / PAGE_CELLS)

    def _check(self, free: Bytes, cap: float) -> None:
        if not self._addressable(self._least):
            raise EngineError("This GPU's driver can't hold one context of this model. Set gpu_layers = 0.")
        need = self._survey(self._least, self._may_slide).need
        if sum(need) > cap:
            raise EngineError(
                f"A context of this model needs {sum(need) / 1e9:.2f} GB beside its weights, so raise "
                f"memory_gb to {ceil(sum(need) / 1e7) / 100} at least."
            )
        for place, lacking, remedy in (
            ("the GPU's memory", need.gpu - free.gpu, "lower gpu_layers"),
            ("main memory", need.main - free.main, "choose a smaller model"),
        ):
            if lacking > 0:
                raise EngineError(
                    f"This model and one context need {lacking / 1e9:.2f} GB more of {place} than is free. "
                    f"Free some, or {remedy}."
                )

    def _sequences(self, cells: int, sliding: bool) -> int:
        """Each takes a row of logits, so a small pool has few. If they are costly, it has fewer streams."""
        streams = self._settings.streams + 1
        if sliding or self._network.recurrent:
            each = max(PAGE_CELLS, WINDOWS_PER_STREAM * self._network.window)
            streams = min(streams, 2 + max(0, cells - self._least) // each)
            return min(MAX_SEQUENCES, COSTLY_SEQUENCES_PER_STREAM * streams - 1)
        return min(MAX_SEQUENCES, streams * (1 + bool(self._network.window)) + cells // PAGE_CELLS)

    def _survey_anew(self, cells: int, sliding: bool) -> Survey:
        network = self._network
        with logged() as lines:
            context = Context(network, cells, self._sequences(cells, sliding), 1, sliding)
        context.close()
        log = "".join(lines)
        state = sum(map(float, _STATE.findall(log))) * 2**20
        gpu = state * network.gpu_state_share
        main = state - gpu + context.outputs * network.tokens * _LOGIT_BYTES
        for device, size in _WORK.findall(log):
            if _MAIN_MEMORY.search(device):
                main += float(size) * 2**20
            else:
                gpu += float(size) * 2**20
        tensors = (
            (max(map(float, sizes)) + _ROUNDING) / max(1, int(layers))
            for layers, *sizes in _LAYERS.findall(log)
        )
        return Survey(Bytes(gpu, main), state, max(tensors, default=0) * 2**20)


def check_download(model: Model, settings: EngineSettings) -> int:
    """The bytes of the weights that are yet to be fetched. Raises EngineError if those alone can't fit."""
    if missing := bytes_to_fetch(model, settings.weights):
        check_free(model, missing, settings)
    return missing


def check_free(model: Model, size: int, settings: EngineSettings) -> None:
    if size > (free := free_bytes() + (free_gpu_bytes() if settings.gpu_layers else 0)):
        raise EngineError(
            f"The weights of {model.name} alone need {size / 1e9:.2f} GB, and {free / 1e9:.2f} GB are "
            "free. Free some, or choose a smaller model."
        )


def check_fit(model: Model, settings: EngineSettings) -> None:
    if not check_download(model, settings):
        with closing(Planner(find_weights(model, settings.weights), model.context, settings)) as planner:
            planner.plan(settings.cap, loaded=False)


def _largest(least: int, wanted: int, too_large: Callable[[int], bool]) -> int:
    """In whole pages. It looks upwards, so that llama.cpp is never asked about far more than there is."""
    top = least
    while top < wanted and not too_large(top):
        top = min(wanted, 2 * top)
    sizes = range(least, top + 1, PAGE_CELLS)
    return sizes[max(0, bisect_left(sizes, True, key=too_large) - 1) if too_large(top) else -1]


def _pages(cells: int) -> int:
    return ceil(cells / PAGE_CELLS) * PAGE_CELLS


def _short_rope_context(path: Path, network: Network, context: int) -> int:
    """A LongRoPE model computes otherwise in a pool of up to this size, so no host may have one."""
    short = int(network.metadata("rope.scaling.original_context_length") or 0)
    if short <= context:
        return 0
    tensors = (
        tensor for name in shards(path.name) for tensor in gguf.GGUFReader(path.with_name(name)).tensors
    )
    return short if any(tensor.name == "rope_factors_long.weight" for tensor in tensors) else 0

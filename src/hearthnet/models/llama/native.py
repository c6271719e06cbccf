"""The calls into llama.cpp. A `Context` may be used from one thread at a time."""

import ctypes
import os
import sys
import threading
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import cache, lru_cache
from math import ceil
from pathlib import Path
from typing import Any, NamedTuple

import llama_cpp as llama
import numpy as np
from numpy.typing import NDArray

from hearthnet.models.engine import EngineError
from hearthnet.models.llama.pages import HugePages, clear_by_freeing

Logits = NDArray[np.float32]
Saved = NDArray[np.uint8]

# Tokens in one pass through the model. Larger batches are no faster on a CPU.
BATCH_TOKENS = 512
# The rows of logits that one pass may give, unless it has more sequences. A row is up to a megabyte.
BATCH_OUTPUTS = 128
# Attending to one value costs as much as this many 8-bit weights, as measured on a CPU.
_ATTENTION_COST = 5
# llama.cpp's own limit.
MAX_SEQUENCES = 256
_GPU, _INTEGRATED_GPU = 1, 2
_NO_ROOM = 1
_SOFT_PAUSE = 1
_WORD_BYTES = ctypes.sizeof(ctypes.c_void_p)
_NO_DEVICES = ctypes.c_void_p()
_listener = threading.local()


def _log(level: int, text: bytes, user_data: object) -> None:
    getattr(_listener, "lines", []).append(text.decode(errors="replace"))


_LOG = llama.llama_log_callback(_log)
llama.llama_log_set(_LOG, ctypes.c_void_p())
clear_by_freeing(llama.llama_cpp._lib)
# Mesa's folder. Mesa makes it as Vulkan starts, and crashes if another process does so at the same moment.
if sys.platform == "linux" and hasattr(llama.llama_cpp._lib, "ggml_backend_vk_reg"):
    with suppress(OSError):
        os.mkdir(f"/tmp/xdg-runtime-mesa-{os.getuid()}", 0o700)


@contextmanager
def logged() -> Iterator[list[str]]:
    """What llama.cpp logs on this thread meanwhile. The rest of its log is dropped."""
    _listener.lines = []
    try:
        yield _listener.lines
    finally:
        del _listener.lines


def _quick(function: Any) -> Callable[..., int]:
    """A call made for each token keeps the interpreter's lock, as winning it back can take milliseconds."""
    return ctypes.cast(function, ctypes.PYFUNCTYPE(function.restype, *function.argtypes))


_clear = _quick(llama.llama_batch_ext_clear)
_add_token = _quick(llama.llama_batch_ext_add_token)
_set_position = _quick(llama.llama_batch_ext_set_pos)
_set_output = _quick(llama.llama_batch_ext_set_output_logits)


def load(path: Path, **options: object) -> object:
    llama.llama_backend_init()
    parameters = llama.llama_model_default_params()
    # llama.cpp uses AMX only for weights in its extra buffers. GCC 12 optimizes away the shapes that it gives
    # AMX's tiles, and the first product is then an illegal instruction. See journal/an-engine-that-dies.md.
    parameters.use_extra_bufts = not built_for_amx()
    for name, value in options.items():
        setattr(parameters, name, value)
    if not (handle := llama.llama_model_load_from_file(bytes(path), parameters)):
        raise EngineError(
            f"llama.cpp can't load {path}. Check that it is a whole GGUF model, and that it fits in "
            "memory. With a small GPU, lower gpu_layers."
        )
    return handle


def quantize(path: Path, target: Path, kind: str, threads: int, pruned: Sequence[int] = ()) -> None:
    """Copy the weights into llama.cpp's quantization `kind`, without the `pruned` layers."""
    options = llama.llama_model_quantize_default_params()
    options.ftype, options.nthread = getattr(llama, f"LLAMA_FTYPE_MOSTLY_{kind}"), threads
    options.allow_requantize = True
    if pruned:
        options.prune_layers = (ctypes.c_int32 * (len(pruned) + 1))(*pruned, -1)
    if llama.llama_model_quantize(bytes(path), bytes(target), ctypes.byref(options)):
        raise EngineError(
            f"llama.cpp can't make a {kind} copy of {path} in {target.parent}. Check its space."
        )


class Tensor(NamedTuple):
    path: Path
    kind: int
    offset: int
    size: int
    """In bytes, as the offset is."""


class _FileOptions(ctypes.Structure):
    _fields_ = (("no_alloc", ctypes.c_bool), ("context", ctypes.c_void_p))


def find_tensor(path: Path, name: str) -> Tensor | None:
    """Where a file keeps it. The `gguf` package takes seconds to tell."""

    def call(function: str, result: Any, *arguments: object) -> Any:
        native = llama.llama_cpp._lib[f"gguf_{function}"]
        native.restype = result
        return native(*arguments)

    if not (
        file := ctypes.c_void_p(call("init_from_file", ctypes.c_void_p, bytes(path), _FileOptions(True)))
    ):
        raise EngineError(f"llama.cpp can't read {path}. Check that it is a whole GGUF model.")
    try:
        if (index := ctypes.c_int64(call("find_tensor", ctypes.c_int64, file, name.encode()))).value < 0:
            return None
        start = call("get_data_offset", ctypes.c_size_t, file)
        offset, size = (
            call(f"get_tensor_{each}", ctypes.c_size_t, file, index) for each in ("offset", "size")
        )
        return Tensor(path, call("get_tensor_type", ctypes.c_int, file, index), start + offset, size)
    finally:
        call("free", None, file)


class _Traits(ctypes.Structure):
    """The start of ggml's `ggml_type_traits`."""

    _fields_ = (
        ("name", ctypes.c_char_p),
        ("block_values", ctypes.c_int64),
        ("interleaved", ctypes.c_int64),
        ("block_bytes", ctypes.c_size_t),
        ("quantized", ctypes.c_bool),
        ("to_float", ctypes.CFUNCTYPE(None, ctypes.c_void_p, ctypes.c_void_p, ctypes.c_int64)),
    )


def first_values(rows: NDArray[np.uint8], kind: int, count: int) -> NDArray[np.float32]:
    """Of each stored row, in whole blocks. The `gguf` package lacks some types that llama.cpp runs."""
    lookup = llama.llama_cpp._lib["ggml_get_type_traits"]
    lookup.restype = ctypes.POINTER(_Traits)
    traits = lookup(kind).contents
    stored = rows[:, : count // traits.block_values * traits.block_bytes].copy()
    if not traits.to_float:  # They are floats already.
        return stored.view(np.float32)
    values = np.empty((len(rows), stored.shape[1] // traits.block_bytes * traits.block_values), np.float32)
    traits.to_float(stored.ctypes.data, values.ctypes.data, values.size)
    return values


@cache
def built_for_amx() -> bool:
    """Whether llama.cpp was compiled for Intel's matrix instructions, as it is on a CPU that has them."""
    return b"AMX_INT8 = 1" in llama.llama_print_system_info()


def dismiss_workers() -> None:
    """End the threads that OpenMP keeps for this one's passes. The next pass starts others.

    Once a process has more of them than cores, even idle ones, they sleep at every barrier. That halves the
    speed of a host that has loaded several models. See journal/the-gap-to-llama-server.md.
    """
    if pause := getattr(llama.llama_cpp._lib, "omp_pause_resource_all", None):
        pause(_SOFT_PAUSE)


def has_gpu() -> bool:
    return bool(llama.llama_supports_gpu_offload())


def free_gpu_bytes() -> int:
    return sum(free for _, _, free in _gpus())


def gpu_has_own_memory() -> bool:
    """Apple's GPUs use main memory, though llama.cpp doesn't call them integrated."""
    return sys.platform != "darwin" and any(kind == _GPU for _, kind, _ in _gpus())


class _ArenaOptions(ctypes.Structure):
    _fields_ = (("size", ctypes.c_size_t), ("buffer", ctypes.c_void_p), ("no_alloc", ctypes.c_bool))


def gpus_take(size: float) -> bool:
    """Whether they can work on a tensor of this many bytes. llama.cpp aborts at a pool with a larger one."""
    ggml, row = llama.llama_cpp._lib, 1024
    ggml.ggml_init.restype = ggml.ggml_new_tensor_2d.restype = ggml.ggml_cont.restype = ctypes.c_void_p
    arena = ctypes.c_void_p(ggml.ggml_init(_ArenaOptions(1 << 16, None, True)))
    shape = ctypes.c_int64(row), ctypes.c_int64(ceil(size / row / 4))
    tensor = ctypes.c_void_p(ggml.ggml_new_tensor_2d(arena, llama.GGML_TYPE_F32, *shape))
    work = ctypes.c_void_p(ggml.ggml_cont(arena, tensor))
    ggml.ggml_backend_dev_supports_op.restype = ctypes.c_bool
    taken = all(ggml.ggml_backend_dev_supports_op(device, work) for device, _, _ in _gpus())
    ggml.ggml_free(arena)
    return taken


def _gpus() -> Iterator[tuple[ctypes.c_void_p, int, int]]:
    """Each one, with its type and free bytes."""
    # The binding leaves out ggml's own calls, which its library exports.
    ggml = llama.llama_cpp._lib
    ggml.ggml_backend_dev_get.restype = ctypes.c_void_p
    for index in range(ggml.ggml_backend_dev_count()):
        device, free = ctypes.c_void_p(ggml.ggml_backend_dev_get(ctypes.c_size_t(index))), ctypes.c_size_t()
        if (kind := ggml.ggml_backend_dev_type(device)) in (_GPU, _INTEGRATED_GPU):
            ggml.ggml_backend_dev_memory(device, ctypes.byref(free), ctypes.byref(ctypes.c_size_t()))
            yield device, kind, free.value


class Network:
    """A model's weights. A `dry` one has only their shapes, and its contexts are only for their sizes."""

    def __init__(self, path: Path, gpu_layers: int = -1, dry: bool = False, mapped: bool = False) -> None:
        pages = HugePages()

        def on_progress(share: float, user_data: object) -> bool:
            pages.advise()
            return True

        self.handle = handle = load(
            path,
            n_gpu_layers=gpu_layers,
            # With a GPU in the list, llama.cpp would send it large batches even so.
            devices=None if gpu_layers else ctypes.addressof(_NO_DEVICES),
            load_mode=llama.LLAMA_LOAD_MODE_MMAP if mapped else llama.LLAMA_LOAD_MODE_NONE,
            **({"use_extra_bufts": False} if mapped else {}),  # Those would hold rearranged copies.
            lazy_mode=llama.LLAMA_LAZY_MODE_OFF,
            no_alloc=dry,
            progress_callback=llama.llama_progress_callback(on_progress),
        )
        layers = llama.llama_model_n_layer(handle)
        self.gpu_share: float = has_gpu() and (1.0 if gpu_layers < 0 else min(1.0, gpu_layers / layers))
        """Of its layers."""
        self.gpu_state_share: float = self.gpu_share and (
            1.0 if gpu_layers < 0 else min(1.0, (gpu_layers - 1) / layers)
        )
        """The first layer that llama.cpp offloads is the output's, which has no state."""
        self.size: int = llama.llama_model_size(handle)
        self.recurrent: bool = llama.llama_model_is_recurrent(handle) or llama.llama_model_is_hybrid(handle)
        self.window: int = 1 if self.recurrent else llama.llama_model_n_swa(handle)
        """How many tokens back some layers can see, if not all."""
        self.trained_context: int = llama.llama_model_n_ctx_train(handle)
        self.tokens: int = llama.llama_vocab_n_tokens(llama.llama_model_get_vocab(handle))
        self.bits: float = 8 * self.size / llama.llama_model_n_params(handle)
        """For each weight."""
        width = llama.llama_model_n_embd(handle) * layers
        self.depth: float = llama.llama_model_n_params(handle) / width / _ATTENTION_COST
        """The position at which attention costs about as much as the rest of the model."""

    def metadata(self, key: str) -> str:
        """A value under the model's architecture, or nothing."""
        return self.value(f"{self.value('general.architecture')}.{key}")

    def value(self, key: str) -> str:
        """One of the file's, as text, or nothing."""
        buffer = ctypes.create_string_buffer(256)
        llama.llama_model_meta_val_str(self.handle, key.encode(), buffer, len(buffer))
        return buffer.value.decode()

    def close(self) -> None:
        llama.llama_model_free(self.handle)


class Run(NamedTuple):
    """Consecutive tokens of one sequence. The last `outputs` of them yield logits."""

    sequence: int
    position: int
    ids: Sequence[int]
    outputs: int


def fill(batch: object, runs: Sequence[Run]) -> None:
    position = llama.llama_pos()
    _clear(batch)
    for run in runs:
        for offset, id in enumerate(run.ids):
            index, position.value = _add_token(batch, run.sequence, id), run.position + offset
            if not _set_position(batch, index, position):
                raise EngineError(f"llama.cpp refused a token with status {index}.")
            if offset >= len(run.ids) - run.outputs:
                _set_output(batch, index, True)


@lru_cache
def _view(address: int, shape: tuple[int, int]) -> Logits:
    return np.ctypeslib.as_array(ctypes.cast(address, ctypes.POINTER(ctypes.c_float)), shape)


def _windows_of(memory: int) -> int | None:
    """The part of a pool that sliding windows use, if it is llama.cpp's plain pair of caches.

    Only C++ can name that part, so this checks the pool's class by its table of methods, and calls one.
    """
    library, pointer = llama.llama_cpp._lib, ctypes.c_void_p
    with suppress(AttributeError):  # A build may hide those names.
        table, part = library["_ZTV19llama_kv_cache_iswa"], library["_ZNK19llama_kv_cache_iswa7get_swaEv"]
        # An object points past the two words that begin its table.
        if pointer.from_address(memory).value == (ctypes.cast(table, pointer).value or 0) + 2 * _WORD_BYTES:
            part.restype = pointer
            return int(part(pointer(memory)))
    return None


class Context:
    """A pool of `cells` tokens of attention state, shared by `sequences` numbered from 0.

    In a `sliding` one, layers with a window keep only that of each sequence, which so can't be cut.
    """

    def __init__(
        self, network: Network, cells: int, sequences: int, threads: int, sliding: bool = False
    ) -> None:
        options = llama.llama_context_default_params()
        options.n_ctx = cells
        options.n_batch = options.n_ubatch = BATCH_TOKENS
        options.n_seq_max = sequences
        options.n_outputs_max = self.outputs = max(BATCH_OUTPUTS, sequences)
        options.n_threads = options.n_threads_batch = threads
        options.kv_unified = options.no_perf = True
        options.swa_full, self.sliding = not sliding, sliding
        self.network, self.cells, self.sequences, self.threads = network, cells, sequences, threads
        self._handle = llama.llama_init_from_model(network.handle, options)
        if not self._handle:
            raise EngineError(f"There is no memory for {cells} tokens of context. Set memory_gb lower.")
        self._memory = llama.llama_get_memory(self._handle)
        self._windows = _windows_of(self._memory)
        self.can_slide = bool(self._windows)
        self._batch = llama.llama_batch_ext_init(self._handle)
        self.on_read: Callable[[int], object] = lambda tokens: None
        """Is told the tokens of each pass."""

    def read(self, runs: Sequence[Run]) -> Logits | None:
        """One pass over all `runs`, or None if the pool lacks room.

        The rows lie in llama.cpp's buffer. A later pass that gives fewer overwrites only as many of them.
        """
        fill(batch := self._batch, runs)
        if (status := llama.llama_process(self._handle, llama.LLAMA_PROCESS_TYPE_DECODE, batch)) == _NO_ROOM:
            return None
        if status:
            raise EngineError(f"llama.cpp failed with status {status}. Check the machine's memory.")
        # A GPU works on after the call, and a pass is timed to its end.
        llama.llama_synchronize(self._handle)
        self.on_read(sum(len(run.ids) for run in runs))
        shape = sum(run.outputs for run in runs), self.network.tokens
        if not shape[0]:
            return np.empty(shape, np.float32)
        return _view(ctypes.addressof(llama.llama_get_logits(self._handle).contents), shape)

    def share(self, source: int, target: int, start: int = -1, end: int = -1) -> None:
        """Give a sequence the cells of another, in place of its own. A rigid model may abort at a range."""
        self.trim(target, 0)
        if self.sliding:
            # llama.cpp reuses a cell that the window has passed only while one sequence has it.
            passed = llama.llama_memory_seq_pos_max(self._memory, source) + 1 - self.network.window
            llama.llama_memory_seq_rm(self._windows, source, 0, max(0, passed))
        llama.llama_memory_seq_cp(self._memory, source, target, start, end)

    def append(self, source: int, target: int) -> None:
        llama.llama_memory_seq_cp(self._memory, source, target, -1, -1)

    def trim(self, sequence: int, tokens: int) -> bool:
        """Keep only the first tokens. False if the model can't go back there, which it always can to 0."""
        return bool(llama.llama_memory_seq_rm(self._memory, sequence, tokens, -1))

    def save(self, sequence: int, saved: Saved) -> Saved:
        """Fill a buffer of `state_bytes`."""
        place = saved.ctypes.data_as(ctypes.POINTER(ctypes.c_uint8))
        if llama.llama_state_seq_get_data(self._handle, place, len(saved), sequence) != len(saved):
            raise EngineError("llama.cpp could not copy a sequence.")
        return saved

    def restore(self, sequence: int, saved: Saved) -> bool:
        """Fill an empty sequence. False if the pool lacks room."""
        place = saved.ctypes.data_as(ctypes.POINTER(ctypes.c_uint8))
        return bool(llama.llama_state_seq_set_data(self._handle, place, len(saved), sequence))

    def state_bytes(self, sequence: int) -> int:
        return int(llama.llama_state_seq_get_size(self._handle, sequence))

    def compact(self) -> bool:
        """Free the pages of unused cells: restoring clears the pool, and packs it. False if all is lost."""
        state = (ctypes.c_uint8 * llama.llama_state_get_size(self._handle))()
        size = llama.llama_state_get_data(self._handle, state, len(state))
        if not (restored := bool(size and llama.llama_state_set_data(self._handle, state, size))):
            llama.llama_memory_clear(self._memory, True)
        return restored

    def close(self) -> None:
        llama.llama_batch_ext_free(self._batch)
        llama.llama_free(self._handle)

"""Has Linux give a model's weights huge pages, and its pool no pages until they are used."""

import ctypes
import mmap
import sys
from contextlib import suppress
from pathlib import Path

# The C library gives an allocation of this size a mapping of its own.
_LEAST_BYTES = 32 << 20
# Where the pinned ggml-backend-impl.h has a buffer type's `alloc_buffer`, and a buffer's `clear`.
_ALLOCATE, _CLEAR = 1, 9
_Table = ctypes.POINTER(ctypes.c_void_p)
_Allocate = ctypes.CFUNCTYPE(ctypes.c_void_p, ctypes.c_void_p, ctypes.c_size_t)
_Clear = ctypes.CFUNCTYPE(None, _Table, ctypes.c_uint8)
_hooks: list[object] = []


def clear_by_freeing(ggml: ctypes.CDLL) -> None:
    """From now on, ggml zeroes a buffer in main memory by giving its pages back, which then read as zeros.

    llama.cpp zeroes a new pool, and writing the zeros would make all of it take memory from the start.
    """

    def clear(buffer: object, value: int) -> None:
        start, size = ggml.ggml_backend_buffer_get_base(buffer), ggml.ggml_backend_buffer_get_size(buffer)
        first = min(size, -start % mmap.PAGESIZE)
        pages = (size - first) // mmap.PAGESIZE * mmap.PAGESIZE
        if value or _advise(start + first, pages, mmap.MADV_DONTNEED):
            pages = 0
        ctypes.memset(start, value, first)
        ctypes.memset(start + first + pages, value, size - first - pages)

    def allocate(kind: int, size: int) -> int | None:
        buffer: int | None = plain(kind, size)
        if buffer:
            ctypes.cast(buffer, _Table)[_CLEAR] = ctypes.cast(clearing, ctypes.c_void_p)
        return buffer

    if sys.platform == "linux":
        ggml.ggml_backend_cpu_buffer_type.restype = _Table
        ggml.ggml_backend_buffer_get_base.restype = ctypes.c_void_p
        ggml.ggml_backend_buffer_get_size.restype = ctypes.c_size_t
        table = ggml.ggml_backend_cpu_buffer_type()
        plain, clearing, allocating = _Allocate(table[_ALLOCATE]), _Clear(clear), _Allocate(allocate)
        _hooks.append(allocating)
        table[_ALLOCATE] = ctypes.cast(allocating, ctypes.c_void_p)


def _advise(start: int, size: int, advice: int) -> int:
    """Nonzero if the system refuses."""
    return int(ctypes.CDLL(None).madvise(ctypes.c_void_p(start), ctypes.c_size_t(size), advice))


class HugePages:
    """Make it before the weights are allocated. It does nothing on a system without such pages.

    Each token reads all the weights, and with small pages a CPU spends a tenth of that time finding them.
    llama.cpp doesn't tell where it puts them, so they are known by the mappings that appear while it loads.
    """

    def __init__(self) -> None:
        self._before: set[range] | None = _large_mappings()

    def advise(self) -> None:
        """The first call must come before the weights are written, and the others do nothing."""
        if self._before is not None and (advice := getattr(mmap, "MADV_HUGEPAGE", None)):
            for new in _large_mappings() - self._before:
                _advise(new.start, len(new), advice)
        self._before = None


def _large_mappings() -> set[range]:
    """Those that are writable, and of no file."""
    mappings = set()
    with suppress(OSError):
        for addresses, rights, _, _, _, *name in map(
            bytes.split, Path("/proc/self/maps").read_bytes().splitlines()
        ):
            if rights == b"rw-p" and not name:
                mappings.add(range(*(int(each, 16) for each in addresses.split(b"-"))))
    return {each for each in mappings if len(each) >= _LEAST_BYTES}

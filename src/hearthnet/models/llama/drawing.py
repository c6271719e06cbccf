"""Draws the token that `sampler.sample` does, but faster where there is a C compiler for `drawing.c`.

That is compiled when a model loads, so the package installs without one. See journal/between-two-steps.md.
"""

import ctypes
import logging
import subprocess
import sys
from collections.abc import Sequence
from ctypes import byref
from functools import cache
from math import isfinite
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Self

import llama_cpp

from hearthnet.models.llama import sampler
from hearthnet.models.llama.evidence import FINGERPRINT_BYTES, STEPS_PER_NAT, fingerprint, picks
from hearthnet.models.llama.native import Logits
from hearthnet.models.request import Request

log = logging.getLogger(__name__)

# A row is scanned in this many chunks. Each one's peak shows whether it has any likely token.
_CHUNKS = 512
# A fused multiplication and addition would round otherwise than NumPy's two.
_COMPILE = "cc", "-O3", "-march=native", "-ffp-contract=off", "-shared", "-fPIC"
_MACROS = f"-DCHUNKS={_CHUNKS}", f"-DPICKS={FINGERPRINT_BYTES}", f"-DSTEPS_PER_NAT={STEPS_PER_NAT}"
_COMPILE_SECONDS = 60
_UNSURE = -1
# Runs work on llama.cpp's own threads, if it has OpenMP. Any others would compete with them for the cores.
_PARALLEL = getattr(llama_cpp.llama_cpp._lib, "GOMP_parallel", None)


@cache
def library() -> ctypes.PyDLL | None:
    """Its calls keep the interpreter's lock, as winning that back can take longer than they do."""
    try:
        if sys.platform == "darwin":  # Without Apple's tools, `cc` opens a window that offers them.
            subprocess.run(["xcode-select", "-p"], check=True, capture_output=True)
        with TemporaryDirectory() as folder:
            source, built = Path(__file__).with_suffix(".c"), f"{folder}/drawing.so"
            command = [*_COMPILE, *_MACROS, str(source), "-o", built, "-lm"]
            subprocess.run(command, check=True, capture_output=True, timeout=_COMPILE_SECONDS)
            return ctypes.PyDLL(built)
    except (OSError, subprocess.SubprocessError):
        log.info("Tokens will be drawn a little more slowly, since no C compiler (cc) works here.")
        return None


class Row(ctypes.Structure):
    """One position's logits, scanned."""

    best: int
    """The first of the likeliest tokens."""
    finite: int
    """Whether all the logits are."""
    drawn: int
    """The winner without any mask, if `scan` has found it. Then it has made the fingerprint too."""

    _fields_ = (
        ("address", ctypes.c_void_p),
        *((name, ctypes.c_int) for name in ("size", "best", "finite", "drawn")),
        ("fingerprint", ctypes.c_uint8 * FINGERPRINT_BYTES),
        ("peaks", ctypes.c_float * _CHUNKS),
    )

    def __init__(self, logits: Logits) -> None:
        self.logits, self.drawn = logits, _UNSURE
        if native := library():
            # This refuses an array that is not in one piece.
            self.address, self.size = ctypes.addressof(ctypes.c_float.from_buffer(logits.data)), len(logits)
            native.scan(byref(self))
        else:
            self.best = int(logits.argmax())
            self.finite = isfinite(logits.item(self.best) - logits.item(logits.argmin()))


class Draw(ctypes.Structure):
    """One answer's noise and cut-offs, for rows of `size` logits."""

    _fields_ = (
        *((name, ctypes.c_void_p) for name in ("table", "loud", "picks")),
        *((name, ctypes.c_int) for name in ("start", "loud_count", "cut", "top_k")),
        *((name, ctypes.c_float) for name in ("loudness", "heat", "floor")),
        ("top_p", ctypes.c_double),
    )

    def __init__(self, request: Request, size: int) -> None:
        self._request, self._size = request, size
        table, loud = self._noise = sampler.gumbel(size)
        self.table, self.loud, self.loud_count = table.ctypes.data, loud.ctypes.data, len(loud)
        self.cut, self.top_k, self.top_p = sampler.is_cut(request), min(request.top_k, size), request.top_p
        self.loudness, self.floor = sampler.LOUD, sampler.floor(request)
        self.heat = 0 if sampler.is_greedy(request) else request.temperature

    def at(self, position: int) -> Self:
        """Move to a position's noise. That needs no logits, so it can be done while the model works."""
        self._position, self.start = position, sampler.window(self._request, position)
        self._picks = picks(self._request, position, self._size)
        self.picks = self._picks.ctypes.data
        return self

    def fingerprint(self, row: Row) -> bytes:
        if row.drawn != _UNSURE:
            return bytes(row.fingerprint)
        return fingerprint(row.logits, self._request, self._position)

    def winner(self, row: Row, mask: bytes = b"") -> int:
        """Among the tokens that a grammar's mask allows."""
        if row.drawn != _UNSURE and not mask:
            return row.drawn
        if len(row.logits) != self._size or (mask and len(mask) // 4 * 32 < self._size):
            raise ValueError("The row or the mask is of another vocabulary.")
        if (native := library()) and (id := native.winner(byref(row), byref(self), mask or None)) != _UNSURE:
            return int(id)
        return sampler.sample(sampler.masked(row.logits, mask), self._request, self._position)


def scan(logits: Logits, draws: Sequence[Draw | None], threads: int) -> list[Row]:
    """All the rows of a step at once. Each one's winner must be asked of the draw that is given for it."""
    if not (native := library()):
        return [Row(each) for each in logits]
    count, size = logits.shape
    scanned, first = (Row * count)(), ctypes.c_float.from_buffer(logits.data)
    addresses = (ctypes.c_void_p * count)(*[draw and ctypes.addressof(draw) for draw in draws])
    native.scan_all(byref(first), scanned, addresses, count, size, _PARALLEL, threads)
    for row, each in zip(rows := list(scanned), logits, strict=True):
        row.logits = each
    return rows

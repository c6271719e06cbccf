"""Draws the token that `sampler.sample` does, but faster where there is a C compiler for `drawing.c`.

That is compiled when a model loads, so the package installs without one. See journal/between-two-steps.md.
"""

import ctypes
import logging
import subprocess
import sys
from ctypes import byref
from functools import cache
from math import isfinite
from pathlib import Path
from tempfile import TemporaryDirectory

from hearthnet.models.llama import sampler
from hearthnet.models.llama.native import Logits
from hearthnet.models.request import Request

log = logging.getLogger(__name__)

# A row is scanned in this many chunks. Each one's peak shows whether it has any likely token.
_CHUNKS = 512
# A fused multiplication and addition would round otherwise than NumPy's two.
_COMPILE = "cc", "-O3", "-march=native", "-ffp-contract=off", "-shared", "-fPIC", f"-DCHUNKS={_CHUNKS}"
_COMPILE_SECONDS = 60
_UNSURE = -1


@cache
def library() -> ctypes.PyDLL | None:
    """Its calls keep the interpreter's lock, as winning that back can take longer than they do."""
    try:
        if sys.platform == "darwin":  # Without Apple's tools, `cc` opens a window that offers them.
            subprocess.run(["xcode-select", "-p"], check=True, capture_output=True)
        with TemporaryDirectory() as folder:
            source, built = Path(__file__).with_suffix(".c"), f"{folder}/drawing.so"
            command = [*_COMPILE, str(source), "-o", built, "-lm"]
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

    _fields_ = (
        ("address", ctypes.c_void_p),
        *((name, ctypes.c_int) for name in ("size", "best", "finite")),
        ("peaks", ctypes.c_float * _CHUNKS),
    )

    def __init__(self, logits: Logits) -> None:
        self.logits = logits
        if native := library():
            # This refuses an array that is not in one piece.
            self.address, self.size = ctypes.addressof(ctypes.c_float.from_buffer(logits.data)), len(logits)
            native.scan(byref(self))
        else:
            self.best = int(logits.argmax())
            self.finite = isfinite(logits.item(self.best) - logits.item(logits.argmin()))


class Draw(ctypes.Structure):
    """One position's noise and cut-offs. It needs no logits, so it can be made while the model works."""

    _fields_ = (
        *((name, ctypes.c_void_p) for name in ("table", "loud")),
        *((name, ctypes.c_int) for name in ("start", "loud_count", "cut", "top_k")),
        *((name, ctypes.c_float) for name in ("loudness", "heat", "floor")),
        ("top_p", ctypes.c_double),
    )

    def __init__(self, request: Request, position: int, size: int) -> None:
        self._request, self._position = request, position
        self.start, table, loud = self._noise = sampler.noise_at(request, position, size)
        self.table, self.loud, self.loud_count = table.ctypes.data, loud.ctypes.data, len(loud)
        self.cut, self.top_k, self.top_p = sampler.is_cut(request), min(request.top_k, size), request.top_p
        self.loudness, self.floor = sampler.LOUD, sampler.floor(request)
        self.heat = 0 if sampler.is_greedy(request) else request.temperature

    def winner(self, row: Row, mask: bytes = b"") -> int:
        """Among the tokens that a grammar's mask allows."""
        if mask and 8 * len(mask) < len(row.logits):
            raise ValueError("The mask is shorter than the row.")
        if (native := library()) and (id := native.winner(byref(row), byref(self), mask or None)) != _UNSURE:
            return int(id)
        return sampler.sample(sampler.masked(row.logits, mask), self._request, self._position)

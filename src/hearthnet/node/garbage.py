"""Frees cyclic garbage by the clock.

Python looks at its oldest objects only after very many more have been made than freed, which a node in a
steady state takes days to do. Meanwhile a relay keeps every closed link, and many a past block.
"""

import ctypes
import gc
import sys
from collections.abc import Callable
from functools import partial

COLLECT_SECONDS = 120.0
# With Python's 700, a gateway that has many streams spends an eighth of its time looking at live ones.
YOUNG_OBJECTS = 20_000

CallLater = Callable[[float, Callable[[], object]], object]


def collect_regularly(call_later: CallLater) -> None:
    """What exists now, such as the modules, is never looked at again. That keeps each pause short."""
    gc.freeze()
    gc.set_threshold(YOUNG_OBJECTS)
    call_later(COLLECT_SECONDS, partial(_collect, call_later))


def give_back() -> None:
    """Return free memory to the system. By itself, glibc returns only what is at the top of its heap."""
    gc.collect()
    if sys.platform == "linux" and (trim := getattr(ctypes.CDLL(None), "malloc_trim", None)):
        trim(0)


def _collect(call_later: CallLater) -> None:
    call_later(COLLECT_SECONDS, partial(_collect, call_later))
    gc.collect()

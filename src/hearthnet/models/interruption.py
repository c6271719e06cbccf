"""Lets another thread end the long work of fetching, converting, checking and testing a model."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from pathlib import Path

# How often work that waits for a lock or a process looks whether it is still wanted.
LOOK_SECONDS = 0.2

_unwanted: ContextVar[Callable[[], bool]] = ContextVar("unwanted", default=lambda: False)


class Interrupted(BaseException):
    """Like a task's cancellation it is no failure, so handlers of errors let it pass."""


@contextmanager
def interrupted_when(unwanted: Callable[[], bool]) -> Iterator[None]:
    token = _unwanted.set(unwanted)
    try:
        yield
    finally:
        _unwanted.reset(token)


def stop_if_unwanted() -> None:
    """Long work calls this between its steps."""
    if _unwanted.get()():
        raise Interrupted


@contextmanager
def locked(path: Path) -> Iterator[None]:
    """A lock on a file, which another host of this machine may hold for a whole download."""
    from filelock import FileLock, Timeout

    lock = FileLock(path)
    while not lock.is_locked:
        stop_if_unwanted()
        with suppress(Timeout):
            lock.acquire(LOOK_SECONDS)
    try:
        yield
    finally:
        lock.release()

"""Locks on folders, which the kernel drops when their holder dies, however that happens."""

import os
import sys
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from filelock import lock_descriptor

from hearthnet.node.errors import SetupError

# The wait for a node. A process that was just killed holds its lock until the kernel has finished with it.
_GRACE_SECONDS = 1.0
# The wait for a dead relay's child. One that is still starting has yet to look whether its parent lives.
_CHILD_SECONDS = 20.0
# The wait for another command, which holds a folder for one read and one write.
_EDIT_SECONDS = 30.0


class Lock:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._path = folder / "lock"
        self.descriptor: int | None = None
        """Once it is taken. A child that inherits this holds the lock too."""

    def take(self) -> None:
        """Hold the lock for the rest of this process's life."""
        if self.descriptor is not None:
            return
        try:
            descriptor = os.open(self._path, os.O_RDWR | os.O_CREAT, 0o600)
            locked = _lock_within(descriptor, _GRACE_SECONDS)
            if not (locked or _lock_within(descriptor, _CHILD_SECONDS * _is_dead(self.holder()))):
                os.close(descriptor)
                raise SetupError(
                    f"{self._folder} is in use by process {self.holder()}; stop that, or use another --dir"
                )
            # A fixed width overwrites the last holder's number in place, which works even on a full disk.
            os.write(descriptor, b"%10d\n" % os.getpid())
        except OSError as error:
            raise SetupError(f"can't write in {self._folder}: {error.strerror}") from error
        self.descriptor = descriptor

    def holder(self) -> int | None:
        """The id of the process that holds the lock. Asking takes it for a moment, so askers take turns."""
        # Guard: test_commands_that_ask_at_once_do_not_take_each_other_for_the_node
        # Without it: with suppress(FileNotFoundError, ValueError), self._path.open("rb") as file:
        with suppress(FileNotFoundError, ValueError), editing(self._path), self._path.open("rb") as file:
            file.seek(1)  # Windows lets no one read the locked byte, which is padding.
            return None if _lock_within(file.fileno(), 0) else int(file.read())
        return None


@contextmanager
def editing(path: Path) -> Iterator[None]:
    """Keeps other commands from writing `path` between a look at it and its replacement.

    The lock is on its folder, which outlasts the file. Where a folder can't be locked there is none.
    """
    with ExitStack() as closing:
        with suppress(OSError):
            folder = os.open(os.path.dirname(os.path.realpath(path)), os.O_RDONLY)
            closing.callback(os.close, folder)
            if not _lock_within(folder, _EDIT_SECONDS):
                raise SetupError(f"another program has locked the folder of {path}; try again")
        yield


@contextmanager
def holding(path: Path) -> Iterator[bool]:
    """Whether this block has the file's lock, which is not waited for."""
    with path.open("ab") as file:
        yield _lock_within(file.fileno(), 0)


def _is_dead(pid: int | None) -> bool:
    try:
        if pid and sys.platform != "win32":  # There, this call would interrupt the process.
            os.kill(pid, 0)
    except OSError as error:
        return isinstance(error, ProcessLookupError)
    return False


def _lock_within(descriptor: int, seconds: float) -> bool:
    deadline = time.monotonic() + seconds
    while not (locked := lock_descriptor(descriptor, blocking=False)) and time.monotonic() < deadline:
        time.sleep(0.01)
    return locked

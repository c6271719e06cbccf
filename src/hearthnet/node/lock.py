"""A lock on a folder, which the kernel drops when its holder dies, however that happens."""

import os
import time
from pathlib import Path

from hearthnet.node.errors import SetupError
from hearthnet.node.system import try_lock

# The wait for a lock. A process that was just killed holds its own until the kernel has finished with it.
_GRACE_SECONDS = 1.0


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
            self._take(os.open(self._path, os.O_RDWR | os.O_CREAT, 0o600))
        except OSError as error:
            raise SetupError(f"can't write in {self._folder}: {error.strerror}") from error

    def _take(self, descriptor: int) -> None:
        patience = time.monotonic() + _GRACE_SECONDS
        while not try_lock(descriptor, shared=False):
            if time.monotonic() > patience:
                os.close(descriptor)
                raise SetupError(
                    f"{self._folder} is in use by process {self.holder()}; stop that, or use another --dir"
                )
            time.sleep(0.05)
        # A fixed width overwrites the last holder's number in place, which works even on a full disk.
        os.write(descriptor, b"%10d\n" % os.getpid())
        self.descriptor = descriptor

    def holder(self) -> int | None:
        """The id of the process that holds the lock."""
        try:
            with self._path.open("rb") as file:
                return None if try_lock(file.fileno(), shared=True) else int(file.read())
        except (FileNotFoundError, ValueError):
            return None

"""All that a node does in one way on Windows, where only a gateway runs, and in another elsewhere."""

import asyncio
import contextlib
import ctypes
import os
import signal
import sys
from collections.abc import Coroutine
from pathlib import Path
from typing import Any, TypeVar

from hearthnet.net import listener

T = TypeVar("T")

STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM)

if sys.platform == "win32":
    HANGUP_SIGNAL = signal.SIGBREAK
    LEAVE_SIGNAL = None
    _new_loop = asyncio.ProactorEventLoop
    Listener = listener.CompletionListener

    def others_can_read(path: Path) -> bool:
        """Modes mean nothing here. A user's profile folder is closed to other users."""
        return False

    def is_anothers(path: Path) -> bool:
        """A new file takes its folder's rights, whoever makes it."""
        return False

    def sync_folder(path: Path) -> None:
        """A folder can't be opened here."""

    def raise_file_limit() -> int:
        """There is none to raise."""
        return sys.maxsize

    def forbid_core_dumps() -> None:
        """They are off unless an administrator turns them on."""

    def explain_disk_faults() -> None:
        """They raise no signal here."""

else:
    import fcntl
    import resource

    from uvloop import new_event_loop as _new_loop

    HANGUP_SIGNAL = signal.SIGHUP
    LEAVE_SIGNAL = signal.SIGUSR1
    Listener = listener.TcpListener
    # Enough for a relay with a link to every node of a large network.
    _WANTED_FILES = 1 << 20
    _DISK_FAULT = (
        b"hearthnet: stopped, because its disk has turned read-only or failed, or a file that it uses was "
        b"cut short. Mend the disk, and start the node again.\n"
    )

    def others_can_read(path: Path) -> bool:
        return bool(path.stat().st_mode & 0o077)

    def is_anothers(path: Path) -> bool:
        return path.stat().st_uid != os.getuid()

    def sync_folder(path: Path) -> None:
        folder = os.open(path, os.O_RDONLY)
        try:
            sync_file(folder)
        finally:
            os.close(folder)

    def raise_file_limit() -> int:
        """Returns how many may then be open."""
        soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
        wanted = _WANTED_FILES if hard == resource.RLIM_INFINITY else hard
        with contextlib.suppress(ValueError):  # macOS has a lower ceiling than it reports.
            resource.setrlimit(resource.RLIMIT_NOFILE, (max(soft, wanted), hard))
        return resource.getrlimit(resource.RLIMIT_NOFILE)[0]

    def forbid_core_dumps() -> None:
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))

    def _on_disk_fault(number: int) -> None:
        with contextlib.suppress(OSError):  # The log may be on the same disk.
            os.write(2, _DISK_FAULT)
        os._exit(1)

    _DISK_FAULT_HANDLER = ctypes.CFUNCTYPE(None, ctypes.c_int)(_on_disk_fault)

    def explain_disk_faults() -> None:
        """End with an error where a mapped file, such as SQLite's index of its log, would crash the process.

        A handler set with `signal.signal` would never run: it waits for the instruction that faults to end.
        """
        ctypes.CDLL(None).signal(signal.SIGBUS, _DISK_FAULT_HANDLER)


def sync_file(descriptor: int) -> None:
    os.fsync(descriptor)
    if sys.platform == "darwin":
        # There fsync stops at the drive's cache. Some file systems can do no more.
        with contextlib.suppress(OSError):
            fcntl.fcntl(descriptor, fcntl.F_FULLFSYNC)


def end_on(number: signal.Signals) -> None:
    """Have this signal end the process at once. A container's process 1 gets only signals that it handles."""
    signal.signal(number, (lambda *_: os._exit(128 + number)) if os.getpid() == 1 else signal.SIG_DFL)


def run(main: Coroutine[Any, Any, T]) -> T:
    with asyncio.Runner(loop_factory=_new_loop) as runner:
        return runner.run(main)

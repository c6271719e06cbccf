"""Node processes forked from a parent that has imported everything, so that thousands start in seconds."""

import contextlib
import logging
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from pathlib import Path
from typing import NoReturn

from hearthnet.node.child import die_with_parent
from hearthnet.node.errors import SetupError
from hearthnet.node.system import STOP_SIGNALS

log = logging.getLogger(__name__)

# How long children get to close their stores before they are killed.
_STOP_SECONDS = 3.0


def spawn(words: Sequence[str], log_path: Path) -> subprocess.Popen[bytes]:
    """Run a command, which ends with the thread that calls this."""
    with log_path.open("ab") as log:
        bound = partial(die_with_parent, signal.SIGKILL)
        return subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=log, stderr=log, preexec_fn=bound)


class Children:
    """The parent must have no threads and no event loop, since a fork copies neither."""

    def __init__(self) -> None:
        self._running: set[int] = set()

    def __contains__(self, pid: int) -> bool:
        return pid in self._running

    def fork(self, work: Callable[[], object], log_path: Path) -> int:
        sys.stdout.flush()
        parent = os.getpid()
        # Held back until the child has dropped the parent's handlers.
        mask = signal.pthread_sigmask(signal.SIG_BLOCK, STOP_SIGNALS)
        try:
            if (pid := os.fork()) == 0:
                _become_child(work, log_path, parent)
        except OSError as error:
            raise SetupError(f"can't start another process: {error.strerror}; use --per-process") from error
        finally:
            signal.pthread_sigmask(signal.SIG_SETMASK, mask)
        self._running.add(pid)
        return pid

    def send(self, pid: int, number: int) -> None:
        """Signal a child, unless it was reaped: its id may be someone else's by now."""
        if pid in self._running:
            os.kill(pid, number)

    def reap(self) -> Iterator[tuple[int, int, float]]:
        """The id, exit code and CPU seconds of each child that has exited."""
        while self._running:
            pid, status, usage = os.wait4(-1, os.WNOHANG)
            if pid == 0:
                return
            if pid in self._running:
                self._running.remove(pid)
                yield pid, os.waitstatus_to_exitcode(status), usage.ru_utime + usage.ru_stime

    def stop_all(self) -> None:
        # SIGCONT wakes any that a fault left paused.
        for numbers in ((signal.SIGTERM, signal.SIGCONT), (signal.SIGKILL,)):
            for pid in self._running:
                for number in numbers:
                    os.kill(pid, number)
            patience = time.monotonic() + _STOP_SECONDS + len(self._running) / 500
            while self._running and time.monotonic() < patience:
                if not list(self.reap()):
                    time.sleep(0.02)


def _become_child(work: Callable[[], object], log_path: Path, parent: int) -> NoReturn:
    code = 1
    try:
        die_with_parent(signal.SIGKILL)
        for number in STOP_SIGNALS:
            signal.signal(number, signal.SIG_DFL)
        signal.pthread_sigmask(signal.SIG_UNBLOCK, STOP_SIGNALS)
        output = os.open(log_path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600)
        os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
        os.dup2(output, 1)
        os.dup2(output, 2)
        os.closerange(3, os.sysconf("SC_OPEN_MAX"))
        if os.getppid() == parent:
            work()
            code = 0
    except SetupError as error:
        log.error("%s", error)
    except BaseException:
        log.exception("stopped by a bug")
    finally:
        with contextlib.suppress(OSError):
            sys.stderr.flush()
        os._exit(code)

"""A second process of a node, which ends with the first. It is a new program, since a node has threads."""

import contextlib
import ctypes
import os
import pickle
import signal
import subprocess
import sys
from collections.abc import Callable, Collection

_PR_SET_PDEATHSIG = 1


def start(work: Callable[[], object], descriptors: Collection[int]) -> subprocess.Popen[bytes]:
    """`work` must be picklable. The child inherits `descriptors` under the same numbers."""
    if signal.getsignal(signal.SIGCHLD) == signal.SIG_IGN:
        # A launcher left it so. The kernel would reap a dead child, and could give its id to another.
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    child = subprocess.Popen(
        (sys.executable, "-Pm", __name__, str(os.getpid())),
        stdin=subprocess.PIPE,
        pass_fds=descriptors,
        env=os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)},
    )
    assert child.stdin
    with contextlib.suppress(BrokenPipeError), child.stdin:
        child.stdin.write(pickle.dumps(work))
    return child


def die_with_parent(number: signal.Signals) -> None:
    """On Linux, have the kernel send this signal if the parent dies, even by SIGKILL."""
    if sys.platform == "linux":
        ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, int(number))


def is_paused(pid: int) -> bool:
    """Whether a signal has stopped the process. Only Linux tells."""
    return _state(pid) == b"T"


def is_idle(pid: int) -> bool:
    """Whether the process neither runs, nor waits for a core or a disk. Only Linux tells."""
    return _state(pid) not in (b"R", b"D", None)


def is_busy(pid: int) -> bool:
    """Whether the process has work in hand, though it may get no CPU for it. Only Linux tells."""
    return _state(pid) in (b"R", b"D", b"T")


def _state(pid: int) -> bytes | None:
    with contextlib.suppress(OSError), open(f"/proc/{pid}/stat", "rb", buffering=0) as file:
        return file.read(128).rpartition(b") ")[2][:1]
    return None


def _main(parent: int) -> None:
    # A terminal signals both processes, and the node needs this one until it has left.
    for number in (signal.SIGINT, signal.SIGHUP, signal.SIGTERM, signal.SIGUSR1):
        signal.signal(number, signal.SIG_IGN)
    die_with_parent(signal.SIGKILL)
    if os.getppid() == parent:
        pickle.loads(sys.stdin.buffer.read())()


if __name__ == "__main__":
    _main(int(sys.argv[1]))

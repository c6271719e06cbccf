"""A node's log, on standard error.

Prompts, answers and users' addresses never reach it. Hearthnet's own messages leave them out. But an
exception's text or a library's message may quote whatever was being handled, so of those only the
place and the kind are kept.
"""

import logging
import sys
import traceback
from collections import deque
from collections.abc import Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import contextmanager
from types import TracebackType

from hearthnet.node.errors import SetupError

# Errors whose text may be logged: it says only what the code got wrong, or what the owner must put right.
_QUOTABLE = (AttributeError, ImportError, NameError, SetupError, TypeError)
# How long a line may hold its caller up. A working log has taken it by then, so a crash loses none.
_PATIENCE_SECONDS = 0.05
# While the log takes nothing, further lines are dropped.
MAX_WAITING_LINES = 1000


class DiscreetFormatter(logging.Formatter):
    def format(self, record: logging.LogRecord) -> str:
        ours = record.name.partition(".")[0] == "hearthnet"
        message = record.getMessage() if ours else f"reported by {record.name}.{record.funcName}"
        line = f"{self.formatTime(record, '%Y-%m-%d %H:%M:%S')} {record.levelname.lower()}: {message}"
        if record.exc_info and (error := record.exc_info[1]):
            line += f"\n{_describe(error)}"
        return line


def _describe(error: BaseException) -> str:
    frames = "".join(traceback.format_tb(error.__traceback__))
    detail = f": {error}" if isinstance(error, _QUOTABLE) else ""
    if isinstance(error, OSError):
        detail = f": errno {error.errno}"
    return f"Traceback (most recent call last):\n{frames}{type(error).__qualname__}{detail}"


def _log_crash(kind: type[BaseException], error: BaseException, trace: TracebackType | None) -> None:
    logging.getLogger(__name__).critical("stopped by a bug", exc_info=(kind, error, trace))


def start_logging(level: str) -> None:
    handler = logging.StreamHandler()
    handler.setFormatter(DiscreetFormatter())
    logging.basicConfig(handlers=[handler], level=logging.WARNING, force=True)
    logging.getLogger("hearthnet").setLevel(level.upper())
    sys.excepthook = _log_crash


class _Aside(logging.Handler):
    """Passes lines to other handlers in a thread, and waits for one only if none is ahead of it."""

    def __init__(self, handlers: Sequence[logging.Handler], writer: ThreadPoolExecutor) -> None:
        super().__init__()
        self._handlers, self._writer = handlers, writer
        self._waiting: deque[Future[None]] = deque()

    def emit(self, record: logging.LogRecord) -> None:
        while self._waiting and self._waiting[0].done():
            self._waiting.popleft()
        if len(self._waiting) < MAX_WAITING_LINES:
            self._waiting.append(self._writer.submit(self._write, record))
        if len(self._waiting) == 1:
            wait(self._waiting, _PATIENCE_SECONDS)

    def _write(self, record: logging.LogRecord) -> None:
        for handler in self._handlers:
            handler.handle(record)


@contextmanager
def written_aside() -> Iterator[None]:
    """Meanwhile a thread writes the log, since a stalled disk, pipe or terminal would stop the event loop."""
    root = logging.getLogger()
    with ThreadPoolExecutor(1, "log") as writer:
        writer.submit(int)  # This starts the thread, which the system may not allow later.
        handlers, root.handlers = root.handlers, [_Aside(root.handlers, writer)]
        try:
            yield
        finally:
            root.handlers = handlers

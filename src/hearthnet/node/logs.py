"""A node's log, on standard error.

Prompts, answers and users' addresses never reach it. Hearthnet's own messages leave them out. But an
exception's text or a library's message may quote whatever was being handled, so of those only the
place and the kind are kept.
"""

import logging
import sys
import traceback
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from queue import SimpleQueue
from threading import Event, Thread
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
        fraction = f".{int(record.msecs):03}" * (record.levelno == logging.DEBUG)
        line = (
            f"{self.formatTime(record, '%Y-%m-%d %H:%M:%S')}{fraction} {record.levelname.lower()}: {message}"
        )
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

    def __init__(self, handlers: Sequence[logging.Handler]) -> None:
        super().__init__()
        self._handlers = handlers
        self.lines: SimpleQueue[tuple[logging.LogRecord, Event] | None] = SimpleQueue()
        """Not an executor, which would wait for its own lock if the garbage collector logged inside one."""
        self._taken = self._written = 0

    def emit(self, record: logging.LogRecord) -> None:
        if (ahead := self._taken - self._written) < MAX_WAITING_LINES:
            self._taken += 1
            self.lines.put((record, written := Event()))
            written.wait(0 if ahead else _PATIENCE_SECONDS)

    def write_lines(self) -> None:
        for record, written in iter(self.lines.get, None):
            for handler in self._handlers:
                handler.handle(record)
            self._written += 1
            written.set()


@contextmanager
def written_aside() -> Iterator[None]:
    """Meanwhile a thread writes the log, since a stalled disk, pipe or terminal would stop the event loop."""
    root = logging.getLogger()
    aside = _Aside(handlers := root.handlers)
    (writer := Thread(target=aside.write_lines, name="log")).start()
    root.handlers = [aside]
    try:
        yield
    finally:
        root.handlers = handlers
        aside.lines.put(None)
        writer.join()

"""Threads with room on their stacks for native code that recurses."""

from collections.abc import Callable
from concurrent.futures import Future
from threading import Lock, Thread, stack_size
from typing import TypeVar

from hearthnet.models.llama.compiler import STACK_BYTES

T = TypeVar("T")

# What any thread has to spare.
_SPARE_BYTES = 1 << 20
# The size is a setting of the whole process.
_sizing = Lock()


class DeepThread(Thread):
    """The default stack depends on the system. Under `ulimit -s unlimited`, glibc gives only 2 MB."""

    stack_bytes = 4 * STACK_BYTES
    """Enough for any grammar that has passed its trial."""

    def start(self) -> None:
        with _sizing:
            usual = stack_size(self.stack_bytes)
            try:
                super().start()
            finally:
                stack_size(usual)


def fulfil(outcome: Future[T], work: Callable[[], T]) -> Future[T]:
    """The work's error, if any, is raised where the result is asked for."""
    try:
        outcome.set_result(work())
    except Exception as error:
        outcome.set_exception(error)
    try:
        return outcome
    finally:
        del outcome  # Its error leads back to this frame.


def with_stack(size: int, work: Callable[[], T]) -> T:
    """Do `work` with `size` bytes of stack, or as near to that as the system gives, and wait for it.

    A stack takes memory only as far as it is used, and gives it back when its thread ends.
    """
    outcome = Future[T]()
    while size > _SPARE_BYTES:
        thread = DeepThread(target=fulfil, args=(outcome, work), name="deep")
        thread.stack_bytes = (size // STACK_BYTES + 2) * STACK_BYTES
        try:
            thread.start()
        except (RuntimeError, ValueError):
            size //= 2
        else:
            thread.join()
            try:
                return outcome.result()
            finally:
                del outcome  # As in `fulfil`.
    return work()

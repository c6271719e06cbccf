"""Threads with room on their stacks for any grammar that has passed its trial."""

from threading import Lock, Thread, stack_size

from hearthnet.models.llama.compiler import STACK_BYTES

# The size is a setting of the whole process.
_sizing = Lock()


class DeepThread(Thread):
    """The default stack depends on the system. Under `ulimit -s unlimited`, glibc gives only 2 MB."""

    def start(self) -> None:
        with _sizing:
            usual = stack_size(4 * STACK_BYTES)
            try:
                super().start()
            finally:
                stack_size(usual)

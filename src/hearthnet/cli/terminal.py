"""Reads whole lines from a terminal, and prints text that others wrote without letting it control one."""

import os
import re
import shutil
import sys
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from importlib.util import find_spec

# Control characters, which could rewrite the screen or the clipboard, and overrides of the text's direction.
_UNPRINTABLE = re.compile("[\x00-\x08\x0b-\x1f\x7f-\x9f\u202a-\u202e\u2066-\u2069]")


def printable(text: str) -> str:
    return _UNPRINTABLE.sub(lambda match: "" if match[0] == "\r" else ascii(match[0])[1:-1], text)


def note(text: str) -> None:
    """Dim on a terminal, which a host's text can't imitate."""
    text = printable(text)
    print(f"\x1b[2m{text}\x1b[0m" if sys.stderr.isatty() else text, file=sys.stderr)


def set_status(text: str) -> None:
    """A terminal's line that the next one replaces. It is cut short, since one that wrapped could not be."""
    text = printable(text)[: shutil.get_terminal_size().columns - 1]
    print(f"\r\x1b[K\x1b[2m{text}\x1b[0m", end="", file=sys.stderr, flush=True)


@contextmanager
def keyboard() -> Iterator[Callable[[str], str]]:
    """Gives `input`, for a standard input that is a terminal.

    A terminal in line mode drops all past a few kilobytes. So it is kept out of that mode, also while no one
    reads, and readline edits the lines. Python uses readline only if standard output is the terminal too.
    """
    if sys.platform == "win32" or not find_spec("readline"):
        yield input
        return
    import readline
    import termios

    def read_line(screen: int, prompt: str) -> str:
        sys.stdout.flush()
        os.dup2(screen, 1)
        try:
            return input(prompt)
        finally:
            os.dup2(output, 1)

    readline.parse_and_bind("set enable-bracketed-paste on")  # Pasted lines make one question.
    with ExitStack() as undo:
        undo.callback(os.close, output := os.dup(1))
        screen = next(filter(os.isatty, (output, 2)), None)
        if screen is None:  # Standard input may be open only for reading.
            undo.callback(os.close, screen := os.open(os.ttyname(0), os.O_WRONLY | os.O_NOCTTY))
        undo.callback(termios.tcsetattr, 0, termios.TCSADRAIN, termios.tcgetattr(0))
        *others, local, in_speed, out_speed, keys = termios.tcgetattr(0)
        termios.tcsetattr(0, termios.TCSADRAIN, [*others, local & ~termios.ICANON, in_speed, out_speed, keys])
        yield partial(read_line, screen)

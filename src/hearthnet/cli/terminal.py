"""Prints text that others wrote, without letting it control the terminal."""

import re
import shutil
import sys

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

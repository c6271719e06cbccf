"""Whether a file is there.

From Python 3.14, `Path.exists` and its kin say no after any error. A file that a faulty disk hid for a moment
would then be overlooked, or overwritten.
"""

import os
from pathlib import Path


def mode_of(path: Path, follow_symlinks: bool = True) -> int:
    """Its `st_mode`, or 0 if there is no such file. Raises OSError if the system can't tell."""
    try:
        return os.stat(path, follow_symlinks=follow_symlinks).st_mode
    except (FileNotFoundError, NotADirectoryError):
        return 0

"""Reading the folders of nodes that run."""

from contextlib import suppress


def contents(folder):
    """Each file's bytes. A relay writes its `floor` under another name first, and that file soon goes."""
    found = {}
    for path in filter(lambda path: path.is_file(), folder.rglob("*")):
        with suppress(FileNotFoundError):
            found[path] = path.read_bytes()
    return found

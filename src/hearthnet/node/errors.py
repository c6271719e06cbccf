"""The error that a person, not a peer, can put right."""

from collections.abc import Iterator
from contextlib import contextmanager


class SetupError(Exception):
    """Something about this machine, a file or an argument is wrong. The message names cause and remedy."""


@contextmanager
def reporting(*kinds: type[Exception], about: object = "") -> Iterator[None]:
    """Raises these errors again as a SetupError, with their own words after what they are `about`."""
    try:
        yield
    except kinds as error:
        raise SetupError(f"{about}: {error}" if about else str(error)) from error

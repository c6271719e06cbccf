"""The names of releases, and their order."""

import re

_NAME = re.compile(r"(0|[1-9][0-9]{0,3})(\.(0|[1-9][0-9]{0,3})){2}")


def is_release(text: str) -> bool:
    """Three numbers, in their one spelling. So it is safe to show, whoever sent it."""
    return bool(_NAME.fullmatch(text))


def is_later(release: str, than: str) -> bool:
    """Whatever is no release, such as the empty string, comes before all."""
    return _rank(release) > _rank(than)


def _rank(text: str) -> tuple[int, ...]:
    return tuple(map(int, text.split("."))) if is_release(text) else ()

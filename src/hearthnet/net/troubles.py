"""Why dials fail, in sentences for the user."""

from collections.abc import Container
from statistics import mode


class Troubles:
    """Only each relay's last dial counts: one that is killed hangs up once, as an older release does."""

    def __init__(self) -> None:
        self._shown: dict[bytes, str] = {}

    @property
    def first(self) -> str:
        """The commonest, so that one relay's story doesn't stand for all."""
        return mode([*filter(None, self._shown.values())] or [""])

    def note(self, relay: bytes, trouble: str) -> None:
        self._shown[relay] = trouble

    def keep(self, relays: Container[bytes]) -> None:
        """The others are dialled no more, so nothing would correct what they showed."""
        self._shown = {relay: trouble for relay, trouble in self._shown.items() if relay in relays}

    def clear(self) -> None:
        self._shown.clear()

"""Keeps a host within its owner's hours and daily data."""

import time
from collections.abc import Callable
from typing import NamedTuple
from weakref import WeakSet

from hearthnet.crypto.signing import SigningKey
from hearthnet.net.runtime import Link, LinkHandler, Runtime, Timer
from hearthnet.node.config import HostConfig, is_within_hours


class Rest(NamedTuple):
    reason: str
    lifted_by: tuple[str, ...]
    """The command that ends it."""
    remedy: str = "It comes back by itself. To lift that limit for good, stop it, and start it with:"


PAUSED = Rest("Paused.", ("resume",), "To serve again:")


def reason_to_rest(config: HostConfig, now: time.struct_time, bytes_today: float) -> Rest | None:
    """Why the host must be off the network at this local time, if it must."""
    if not is_within_hours(config.hours, now.tm_hour * 60 + now.tm_min):
        return Rest(f"Resting, since its hours are {config.hours}.", ("host", "--hours", "00:00-24:00"))
    if 0 < config.daily_gb * 1e9 <= bytes_today:
        reason = f"Resting until midnight, since it has used its {config.daily_gb:g} GB for today."
        return Rest(reason, ("host", "--daily-gb", "0"))
    return None


class Plug:
    """A runtime whose links can be cut. The host takes that as a lost connection, which is no fault."""

    def __init__(self, runtime: Runtime) -> None:
        self.now, self.wall, self.random = runtime.now, runtime.wall, runtime.random
        self.call_later: Callable[[float, Callable[[], object]], Timer] = runtime.call_later
        self.call_from_thread, self.listen = runtime.call_from_thread, runtime.listen
        self.clock, self._dial = runtime.clock, runtime.dial
        self._links = WeakSet[Link]()
        self._pulled = False

    def dial(self, address: str, relay: bytes, key: SigningKey | None, handler: LinkHandler) -> Link:
        link = self._dial("" if self._pulled else address, relay, key, handler)  # No address fails at once.
        self._links.add(link)
        return link

    def pull(self, pulled: bool) -> None:
        self._pulled = pulled
        for link in list(self._links) if pulled else ():
            link.close()

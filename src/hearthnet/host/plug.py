"""Cuts the links on which a resting host would ask others."""

from collections.abc import Callable
from weakref import WeakSet

from hearthnet.crypto.signing import SigningKey
from hearthnet.net.runtime import Link, LinkHandler, Runtime, Timer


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

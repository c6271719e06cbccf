"""A reply of one frame: a decline, a juror's answer, or word that the true reply will be late."""

from collections.abc import Callable

from hearthnet.net.wire import encode
from hearthnet.overlay.server.inbox import Call, Responder, WayBack
from hearthnet.overlay.wire.messages import Preparing
from hearthnet.overlay.wire.onion import ROOM_BYTES

# A larger reply takes only the first path.
MAX_COPIED_BYTES = 16 << 10


class Reply:
    """It goes to every path that the call has or gains. Until it is given, they get an empty frame."""

    def __init__(self, call: Call, reply: bytes | None = None) -> None:
        self.cancelled: Callable[[], object] | None = None
        """Called if the asker leaves before the reply is given."""
        self._call = call
        self._reply = reply

    def give(self, reply: bytes) -> None:
        self._reply, self.cancelled = reply, None
        if self._call.responder:
            for way in self._call.ways[: None if len(reply) <= MAX_COPIED_BYTES else 1]:
                self.on_way(way)

    def on_way(self, way: WayBack) -> None:
        if self._reply is not None and (len(self._reply) <= MAX_COPIED_BYTES or way is self._call.ways[0]):
            self._call.send(way, self._reply, ROOM_BYTES, last=True)
        else:
            self._call.send(way, b"")

    def on_cancel(self) -> None:
        if self.cancelled and self._reply is None:
            self.cancelled()
        self.cancelled = None


class Postponed:
    """Says that a query is being prepared, until `resume` puts the true responder in its place."""

    def __init__(self, call: Call, respond: Callable[[], Responder]) -> None:
        self.stop: Callable[[], object] | None = None
        self._call = call
        self._respond = respond

    def resume(self) -> None:
        self.stop = None
        responder = self._call.responder = self._respond()
        for way in self._call.ways[:]:
            responder.on_way(way)

    def on_way(self, way: WayBack) -> None:
        self._call.send(way, encode(Preparing()))

    def on_cancel(self) -> None:
        if stop := self.stop:
            self.stop = None
            stop()

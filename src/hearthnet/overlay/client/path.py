"""One path, as its sender sees it: an entry, a middle and a door, and whose word each cell on it is."""

from collections.abc import Callable
from typing import Protocol

from hearthnet.crypto.sealing import SealError
from hearthnet.ledger.records import Node
from hearthnet.net.runtime import Link
from hearthnet.overlay.client.routes import Route
from hearthnet.overlay.client.switchboard import Switchboard
from hearthnet.overlay.wire import cells, onion
from hearthnet.overlay.wire.cells import Crowding, Fault

Content = Callable[[bytes], onion.Share]
"""Makes what one path carries, given the key for its replies."""


class PathListener(Protocol):
    def path_spoke(self, path: "Path", reply: bytes, *, last: bool) -> None: ...

    def path_quiet(self, path: "Path") -> None:
        """A relay says that the host has lately answered no one. The path stays open."""

    def path_failed(self, path: "Path", fault: Fault | None) -> None:
        """`fault` is None when no relay has closed the path for us."""


class Path:
    def __init__(self, board: Switchboard, listener: PathListener, route: Route, link: Link) -> None:
        self.route = route
        self.entry, self.middle, self.door = route
        self.operators = {relay.operator for relay in route}
        self.link = link
        self.circuit = b""
        self.opened = board.runtime.now()
        self.worked = self.struck = False
        self.suspects = [self.entry, self.door]
        """Who may have broken it, besides the middle. A fault that the middle sealed clears the entry."""
        self._board = board
        self._listener = listener

    def open(self, host: Node, content: Content, tolerates: Crowding, ticket: int) -> bool:
        """Send one share, unless a key of the host or its relays is unusable."""
        runtime = self._board.runtime
        key = runtime.random(onion.KEY_BYTES)
        try:
            for_door, self._door_layer = onion.wrap(runtime, content(key), self.door, host, tolerates)
            wrapped, self._middle_layer = onion.wrap_for_middle(runtime, for_door, self.middle, self.door)
        except SealError:
            return False
        self._host_layer = onion.Layer(key)
        self.circuit = self._board.open(self.link, bytes([ticket]) + self.middle.id + wrapped, self)
        return True

    def cancellation(self) -> bytes:
        """The body of a CLOSE that tells the host to stop."""
        return self._middle_layer.seal_cancel(self._door_layer.seal_cancel(self._host_layer.seal_cancel(b"")))

    def on_cell(self, kind: bytes, body: bytes) -> None:
        if kind == cells.FAIL:
            # The entry's own word. It knows nothing of the door or the host, whatever it pleads.
            fault, self.suspects = cells.read_fault(body), [self.entry]
            self._listener.path_failed(self, fault if fault in cells.BACKED_UP else Fault.NO_RELAY)
            return
        body, is_note = self._middle_layer.peel(body, kind)
        if is_note and kind == cells.FRAME:
            self._listener.path_quiet(self)
        elif is_note:
            self.suspects = [self.door]
            self._listener.path_failed(self, onion.noted_fault(body))
        else:
            self._on_frame(kind, body)

    def on_link_lost(self) -> None:
        self.struck = True  # The entry is dialled again or replaced, and the others are blameless.
        self._listener.path_failed(self, None)

    def _on_frame(self, kind: bytes, body: bytes) -> None:
        try:
            reply = onion.unpad(self._host_layer.open(self._door_layer.open(body), kind))
        except SealError:
            self._listener.path_failed(self, None)
        else:
            self._listener.path_spoke(self, reply, last=kind == cells.LAST)


class DoorPing:
    """An empty onion, which the door refuses at once. It times a path without its host."""

    def __init__(self, board: Switchboard, path: Path) -> None:
        self.answered = False
        self._board = board
        self._link = path.link
        wrapped, self._layer = onion.wrap_for_middle(board.runtime, b"", path.middle, path.door)
        self._circuit = board.open(path.link, bytes([cells.BEGUN]) + path.middle.id + wrapped, self)

    def on_cell(self, kind: bytes, body: bytes) -> None:
        body, is_note = self._layer.peel(body, kind)
        self.answered = is_note and onion.noted_fault(body) is Fault.STALE_KEY
        self.close()

    def on_link_lost(self) -> None:
        self.close()

    def close(self) -> None:
        if self._circuit:
            if not self.answered:
                self._link.send(cells.CLOSE + self._circuit)
            self._board.forget(self._link, self._circuit)
            self._circuit = b""

"""What a Byzantine entry, middle or door does to the shares and frames that it should pass on."""

from collections.abc import Callable
from enum import Enum, auto
from functools import partial

from hearthnet.lab.byzantine.moods import Moods
from hearthnet.net.runtime import Link, Runtime
from hearthnet.overlay.wire import cells
from hearthnet.overlay.wire.cells import Fault
from hearthnet.relay.forwarder import Forwarder, Layers

LONGEST_DELAY_SECONDS = 12.0


class Trick(Enum):
    DROP = auto()
    DELAY = auto()
    DAMAGE = auto()
    REPLAY = auto()
    TRUNCATE = auto()
    END_EARLY = auto()
    """Call a frame the last one."""
    DENY = auto()
    """Report a fault that didn't happen."""


# Each trick alone on every cell, and all of them on a few, which lets a stream begin before it is harmed.
MOODS = (
    *(((trick,), 1.0) for trick in Trick),
    *((tuple(Trick), share) for share in (0.02, 0.1, 0.1, 0.3, 0.3)),
)


class MeddlingForwarder(Forwarder):
    def __init__(self, runtime: Runtime) -> None:
        super().__init__(runtime)
        self.tricks = 0
        self._moods = Moods(runtime, MOODS)
        self._random = self._moods.random

    def open(
        self, inner: Link, name: bytes, outer: Link, kind: bytes, body: bytes, layers: Layers
    ) -> Fault | None:
        pass_on = partial(super().open, inner, name, outer, kind, layers=layers)
        match trick := self._trick():
            case Trick.DROP:
                return None
            case Trick.DENY:
                return self._random.choice(list(Fault))
            case Trick.DELAY:
                self._by_inner.setdefault(inner, {})
                self._later(lambda: inner in self._by_inner and pass_on(body=body))
                return None
            case Trick.REPLAY:
                self._later(partial(outer.send, kind + self._random.randbytes(cells.CIRCUIT_BYTES) + body))
        return pass_on(body=self._spoilt(trick, body))

    def on_frame(self, link: Link, kind: bytes, name: bytes, body: bytes) -> None:
        trick = self._trick()
        kind = cells.LAST if trick is Trick.END_EARLY else kind
        pass_on = partial(super().on_frame, link, kind, name, self._spoilt(trick, body))
        if trick is Trick.DENY:
            self.on_fail(link, name, self._random.choice(list(Fault)))
        if trick in (Trick.DELAY, Trick.REPLAY):
            self._later(pass_on)
        if trick not in (Trick.DELAY, Trick.DROP):
            pass_on()

    def _trick(self) -> Trick | None:
        tricks, share = self._moods.current()
        if self._random.random() >= share:
            return None
        self.tricks += 1
        return self._random.choice(tricks)

    def _spoilt(self, trick: Trick | None, body: bytes) -> bytes:
        if not body or trick not in (Trick.DAMAGE, Trick.TRUNCATE):
            return body
        place = self._random.randrange(len(body))
        rest = bytes([body[place] ^ 1 << self._random.randrange(8)]) + body[place + 1 :]
        return body[:place] + (rest if trick is Trick.DAMAGE else b"")

    def _later(self, action: Callable[[], object]) -> None:
        self._runtime.call_later(LONGEST_DELAY_SECONDS * self._random.random() ** 4, action)

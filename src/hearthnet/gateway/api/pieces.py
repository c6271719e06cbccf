"""Large replies are encoded a piece at a time, so that none holds up the loop, or is all in memory at once.

A reply is first encoded with a mark in place of each large part. The marks are filled in as it is sent.
"""

import re
import secrets
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any, TypeVar

import msgspec

T = TypeVar("T")

# A few milliseconds' worth of logprobs.
PIECE_BYTES = 64 << 10
# No text can spell it.
_MARK = secrets.token_hex(16).encode()
# Characters to escape. They are legal in an event, but some clients take them for the end of a line.
_LINE_BREAKS = re.compile("\u2028|\u2029|\x85".encode())


def to_json(value: Any) -> bytes:
    if (encoded := msgspec.json.encode(value)).isascii():
        return encoded
    return _LINE_BREAKS.sub(lambda found: b"\\u%04x" % ord(found[0].decode()), encoded)


class Pieces:
    """One reply's marks."""

    def __init__(self) -> None:
        self._parts: list[Callable[[], Iterable[bytes]]] = []

    def later(self, part: Callable[[], Iterable[bytes]]) -> bytes:
        """A mark for what `part` gives, which may have marks too."""
        self._parts.append(part)
        return b"%s%d%s" % (_MARK, len(self._parts) - 1, _MARK)

    def array(self, items: Sequence[T], form: Callable[[T], Any], few: int = 128) -> Any:
        """What stands for the list of the items' forms in a value for JSON. A `few` are made at once."""
        if len(items) <= few:
            return list(map(form, items))
        mark = self.later(lambda: (b"," * bool(n) + to_json(form(each)) for n, each in enumerate(items)))
        return msgspec.Raw(b"[%s]" % mark)

    def of(self, data: bytes) -> Iterator[bytes]:
        """All but the last have at least `PIECE_BYTES`."""
        piece = bytearray()
        for part in self._filled(data):
            if len(piece) >= PIECE_BYTES:
                yield bytes(piece)
                piece.clear()
            piece += part
        yield bytes(piece)

    def close(self) -> None:
        """Its parts lead back to their reply, which would keep the answers until a full collection."""
        self._parts.clear()

    def _filled(self, data: bytes) -> Iterator[bytes]:
        for n, part in enumerate(data.split(_MARK)):
            if n % 2:
                for each in self._parts[int(part)]():
                    yield from self._filled(each)
            else:
                yield part

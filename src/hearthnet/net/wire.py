"""Messages as MessagePack arrays. On a link, a first byte says which protocol a message belongs to."""

from typing import Annotated, Any, Generic, TypeVar, dataclass_transform

import msgspec

from hearthnet.net.runtime import PeerError

T = TypeVar("T")

PATHS = 1
LEDGER = 2
REACH = 3
# The whole of a door's message to a host that the ledger has called.
CALLED = 4
ADDRESSES = 5
PROBE = 6
# A private network's, from one member to another.
SECRET = 9

Id = Annotated[bytes, msgspec.Meta(min_length=32, max_length=32)]
Digest = Id
Signature = Annotated[bytes, msgspec.Meta(min_length=64, max_length=64)]
Count = Annotated[int, msgspec.Meta(ge=0, le=2**53)]
Seconds = Annotated[float, msgspec.Meta(ge=0, le=1e6)]

encode = msgspec.msgpack.Encoder().encode


@dataclass_transform(frozen_default=True, field_specifiers=(msgspec.field,))
class Record(msgspec.Struct, frozen=True, array_like=True):
    """An immutable value that travels or is stored. Members of a union each set an integer `tag`."""


class Codec(Generic[T]):
    """Decodes one type, or one union of tagged records, from a peer's bytes."""

    def __init__(self, kind: Any, protocol: int | None = None) -> None:
        self._decode = msgspec.msgpack.Decoder(kind).decode
        self._prefix = b"" if protocol is None else bytes([protocol])

    def encode(self, value: T) -> bytes:
        return self._prefix + encode(value)

    def decode(self, data: bytes) -> T:
        try:
            value: T = self._decode(data[len(self._prefix) :])
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise PeerError(f"malformed message: {error}") from error
        return value

"""A model's tokens as text. With it a gateway needs only ids, whose size says nothing of the text.

The model's record on the ledger names the vocabulary's digest, so any host may supply it.
"""

import zlib
from collections.abc import Sequence

from msgspec.structs import replace

from hearthnet.crypto.hashing import digest
from hearthnet.ledger.records import Model
from hearthnet.net.wire import Codec, encode

PAGE_BYTES = 64 << 10
MAX_PAGES = 64
_MAX_BYTES = 16 << 20
_PREFIX = "vocabulary:"
_PIECES: Codec[list[bytes]] = Codec(list[bytes])


def feature(pieces: Sequence[bytes]) -> str:
    """The entry in `Model.features` that names this vocabulary."""
    return _feature(encode(pieces))


def is_published(model: Model) -> bool:
    return any(each.startswith(_PREFIX) for each in model.features)


def unpublished(model: Model) -> Model:
    """As 0.1.0 described it."""
    return replace(model, features=tuple(each for each in model.features if not each.startswith(_PREFIX)))


def pages(pieces: Sequence[bytes]) -> list[bytes]:
    """The last is shorter than `PAGE_BYTES`."""
    packed = zlib.compress(encode(pieces))
    return [packed[start : start + PAGE_BYTES] for start in range(0, len(packed) + 1, PAGE_BYTES)]


def from_pages(model: Model, packed: bytes) -> list[bytes] | None:
    """None unless it is the vocabulary that the model names."""
    try:
        encoded = zlib.decompressobj().decompress(packed, _MAX_BYTES)
    except zlib.error:
        return None
    return _PIECES.decode(encoded) if _feature(encoded) in model.features else None


def _feature(encoded: bytes) -> str:
    return _PREFIX + digest(b"vocabulary", encoded).hex()

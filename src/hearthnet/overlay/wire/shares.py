"""A payload as coded shares: padded, made all-or-nothing, and Reed-Solomon coded so any two rebuild it.

The transform is AONT-RS (Resch and Plank, FAST 2011): encrypt under a fresh key, and append that key
masked by the hash of the ciphertext. Without all of the package, none of it can be read.
"""

from collections.abc import Mapping
from hashlib import sha256

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from hearthnet.net import erasure
from hearthnet.net.runtime import PeerError

THRESHOLD = 2
MAX_SHARES = 16
KEY_BYTES = 32

SMALLEST_PACKAGE = 1 << 10
LARGEST_PACKAGE = 2 << 20
_OVERHEAD = 4 + 16 + KEY_BYTES
MAX_PAYLOAD_BYTES = LARGEST_PACKAGE - _OVERHEAD

_NONCE = bytes(12)


def padded_size(size: int) -> int:
    """Round up to one of eight sizes in each doubling, which wastes 4% on average and 12% at most."""
    step = 1 << max(0, size.bit_length() - 4)
    return max(SMALLEST_PACKAGE, -(-size // step) * step)


class Package:
    def __init__(self, payload: bytes, key: bytes) -> None:
        """`key` must be fresh, and `payload` at most MAX_PAYLOAD_BYTES."""
        self.size = padded_size(len(payload) + _OVERHEAD)
        self.share_bytes = self.size // THRESHOLD
        padded = len(payload).to_bytes(4) + payload.ljust(self.size - _OVERHEAD, b"\0")
        ciphertext = AESGCM(key).encrypt(_NONCE, padded, None)
        self._whole = ciphertext + _mask(key, ciphertext)

    def share(self, index: int) -> bytes:
        return erasure.encode(self._whole, THRESHOLD, [index])[0]


def rebuild(shares: Mapping[int, bytes]) -> bytes:
    """The payload of two shares, by index. Raises PeerError if they don't belong together."""
    first, second = shares.values()
    if len(first) != len(second) or 2 * len(first) < SMALLEST_PACKAGE:
        raise PeerError("shares of impossible sizes")
    whole = erasure.decode(shares)
    ciphertext = whole[:-KEY_BYTES]
    try:
        padded = AESGCM(_mask(whole[-KEY_BYTES:], ciphertext)).decrypt(_NONCE, ciphertext, None)
    except InvalidTag as error:
        raise PeerError("shares that don't belong together") from error
    return padded[4 : 4 + int.from_bytes(padded[:4])]


def _mask(key: bytes, ciphertext: bytes) -> bytes:
    return (int.from_bytes(key) ^ int.from_bytes(sha256(ciphertext).digest())).to_bytes(KEY_BYTES)

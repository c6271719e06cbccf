"""A Reed-Solomon code: data is cut into k shares, more are derived, and any k of them rebuild it.

Share i holds the values at i, in GF(256), of the polynomials that pass through the first k shares. So making
a share and rebuilding one are the same interpolation. It takes one table look-up and one XOR for each byte of
the data, which `bytes.translate` and integers do in C.
"""

from collections.abc import Iterable, Mapping
from functools import cache
from itertools import accumulate

MAX_SHARES = 256

_POLYNOMIAL = 0x11D
_ORDER = 255
_POWERS: list[int] = list(
    accumulate(range(_ORDER - 1), lambda x, _: x << 1 ^ _POLYNOMIAL * (x > 127), initial=1)
)
_LOGS = {power: log for log, power in enumerate(_POWERS)}


def share_bytes(size: int, needed: int) -> int:
    return -(-size // needed)


def encode(data: bytes, needed: int, indexes: Iterable[int]) -> list[bytes]:
    """These shares of `data`, which is padded with zeros."""
    size = share_bytes(len(data), needed)
    padded = data.ljust(size * needed, b"\0")
    return _interpolate({at: padded[at * size : (at + 1) * size] for at in range(needed)}, indexes)


def decode(shares: Mapping[int, bytes]) -> bytes:
    """The padded data, from exactly as many shares as are needed, all of one length."""
    return b"".join(_interpolate(shares, range(len(shares))))


def _interpolate(known: Mapping[int, bytes], indexes: Iterable[int]) -> list[bytes]:
    """Lagrange's formula, in logarithms. In this field a difference is an XOR."""

    def distance(point: int) -> int:
        return sum(_LOGS[point ^ other] for other in known if other != point)

    terms = [(at, share, distance(at)) for at, share in known.items()]

    def derive(index: int) -> bytes:
        total, whole = 0, distance(index)
        for at, share, own in terms:
            total ^= int.from_bytes(share.translate(_times((whole - _LOGS[index ^ at] - own) % _ORDER)))
        return total.to_bytes(len(share))

    return [known[index] if index in known else derive(index) for index in indexes]


@cache
def _times(log: int) -> bytes:
    """Each byte's product with the number that has this logarithm."""
    return bytes([0, *(_POWERS[(log + _LOGS[byte]) % _ORDER] for byte in range(1, 256))])

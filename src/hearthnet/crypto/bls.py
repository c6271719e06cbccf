"""BLS12-381 multi-signatures, with proofs of possession against rogue keys.

The library hashes a public key in front of every message. For signatures on one message to add up,
all signers put the group generator there. A proof of possession puts the signer's own key there, so
neither kind can pass as the other.
"""

from collections.abc import Iterable
from functools import lru_cache

from chia_rs import AugSchemeMPL, G1Element, G2Element

_GENERATOR = G1Element.generator()
_POSSESSION = b"hearthnet proof of possession"


class VotingKey:
    def __init__(self, seed: bytes) -> None:
        self._secret = AugSchemeMPL.key_gen(seed)
        self.public = bytes(self._secret.get_g1())

    def sign(self, statement: bytes) -> bytes:
        """The one valid signature of this key on `statement`: it can't be ground."""
        return bytes(AugSchemeMPL.sign(self._secret, statement, _GENERATOR))

    def prove_possession(self, owner: bytes) -> bytes:
        return bytes(AugSchemeMPL.sign(self._secret, _POSSESSION + owner))


@lru_cache(maxsize=1024)
def verify_possession(public: bytes, owner: bytes, proof: bytes) -> bool:
    try:
        key = G1Element.from_bytes(public)
        return key not in (G1Element(), _GENERATOR) and AugSchemeMPL.verify(
            key, _POSSESSION + owner, G2Element.from_bytes(proof)
        )
    except ValueError:
        return False


def aggregate(signatures: Iterable[bytes]) -> bytes:
    """Add signatures up. Raises ValueError if one is not a curve point; `verify` checks the subgroup."""
    return bytes(AugSchemeMPL.aggregate([G2Element.from_bytes_unchecked(each) for each in signatures]))


def verify(publics: Iterable[bytes], statement: bytes, signature: bytes) -> bool:
    """Check one signature or an aggregate. Every key must have proved possession."""
    try:
        key = sum(map(_point, publics), G1Element())
        point = G2Element.from_bytes(signature)
    except ValueError:
        return False
    hashed = AugSchemeMPL.g2_from_message(bytes(_GENERATOR) + statement)
    return key != G1Element() and hashed.pair(key) == point.pair(_GENERATOR)


@lru_cache(maxsize=4096)
def _point(public: bytes) -> G1Element:
    """Its subgroup was checked with its proof of possession, and would take three quarters of the time."""
    return G1Element.from_bytes_unchecked(public)

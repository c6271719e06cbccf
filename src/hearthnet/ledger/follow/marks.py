"""A relay's newest block, in a few hundred bytes that lie beside its keys and outlast its store.

A checkpoint holds a whole roster, so it is written once an epoch. The mark is written at every block. It
names the checkpoint that it goes on from, and its block lapses once a join link has replaced that.
"""

from hearthnet.crypto.hashing import digest
from hearthnet.ledger.follow.blocks import DigestOrEmpty, Head, Proof
from hearthnet.ledger.follow.messages import Loss
from hearthnet.net.runtime import PeerError
from hearthnet.net.wire import Codec, Count, Digest, Record, encode


class Reached(Record):
    """A committed block."""

    head: Head
    committee: Digest
    """The one that sat after it."""
    verdicts: Count
    proof: Proof | None = None


class Mark(Record):
    loss: Loss = Loss.NONE
    checkpoint: DigestOrEmpty = b""
    """The digest of the checkpoint's head."""
    block: Reached | None = None

    def above(self, checkpoint: Head) -> Reached | None:
        """Its block, unless that has lapsed."""
        return self.block if self.checkpoint == checkpoint.digest() else None


_MARK: Codec[Mark] = Codec(Mark)
_SEALED: Codec[tuple[bytes, Digest]] = Codec(tuple[bytes, Digest])


def pack(mark: Mark) -> bytes:
    return encode((saved := encode(mark), digest(b"mark", saved)))


def read(data: bytes | None) -> Mark:
    """A relay whose mark is damaged no longer knows what it has committed."""
    if not data:
        return Mark()
    try:
        saved, checksum = _SEALED.decode(data)
        return _MARK.decode(saved) if checksum == digest(b"mark", saved) else Mark(Loss.BLOCKS)
    except PeerError:
        return Mark(Loss.BLOCKS)

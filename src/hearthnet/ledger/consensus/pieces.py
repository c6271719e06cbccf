"""A block's body on its way from the leader to the seats, as in DispersedSimplex (Shoup).

The leader codes the body, and sends each seat the head and one piece. Each seat passes its piece on to the
others, so every one uploads about two bodies, however large the committee is. Invariants:
1. A seat takes a piece only if its path leads to the root of the one that the leader gave it. So no other
   seat can spoil an honest leader's block.
2. Whatever it rebuilds must give the head when it is run. So wrong coding can only cost the leader votes.
3. Any quorum holds a third more pieces than are needed.
4. No leader can make a seat upload more than an honest leader's largest block would.
"""

from collections.abc import Sequence
from contextlib import suppress
from itertools import accumulate

from hearthnet.crypto.hashing import digest, u64
from hearthnet.ledger.consensus.chain import Chain
from hearthnet.ledger.consensus.mempool import MAX_ROOTS_PER_RELAY
from hearthnet.ledger.follow.blocks import MAX_BLOCK_BYTES, MAX_ROOTS, MAX_TRANSACTIONS, Block, Body
from hearthnet.ledger.follow.merkle import Tree, climb
from hearthnet.ledger.follow.messages import Parcel, Piece
from hearthnet.net import erasure
from hearthnet.net.runtime import PeerError
from hearthnet.net.wire import Codec, encode

# If this much gives each seat all of the body, then one piece is enough, which saves a trip. The paths and
# headers of 150 pieces take about as long.
SPARE_BYTES = 128 << 10

# As they are encoded: a root or an id, and the lengths of all transactions with a body's other fields.
_DIGEST_BYTES, _FRAMING_BYTES = 34, 3 * MAX_TRANSACTIONS + 1024

BODY: Codec[Body] = Codec(Body)


class Code:
    """How one committee's blocks are cut. Seats are relays' first, and past 256 they share pieces."""

    def __init__(self, chain: Chain) -> None:
        self._seats = list(chain.seat_of.values())
        self._count = len(chain.seats)
        weights = sorted((len(chain.seats_of(relay)) for relay in chain.seat_of), reverse=True)
        # The fewest relays that make a quorum, less the leader, who passes nothing on.
        holders = sum(seats < chain.voters.quorum for seats in accumulate(weights))
        copies = -(-self._count // erasure.MAX_SHARES)
        self.needed = max(1, -(-3 * holders // (4 * copies)))
        relays, calls = chain.relay_count, len(chain.book.open_calls())
        named = min(MAX_ROOTS, MAX_ROOTS_PER_RELAY * relays) + relays + calls
        self.largest = MAX_BLOCK_BYTES + _FRAMING_BYTES + _DIGEST_BYTES * named
        """A body with all the transactions, roots and expiries that this height can have."""

    def parcels(self, block: Block, leader: int) -> dict[int, Parcel]:
        """What each seat is sent."""
        data = encode(block.body)
        parcels = dict.fromkeys(self._seats, Parcel(block.head, len(data), data))
        if self.needed > 1 and not self._is_small(len(data)):
            shares = self._shares(data)
            tree = Tree([_leaf(index, share) for index, share in enumerate(shares)])
            for seat in self._seats:
                if seat != leader:
                    index = _index(seat)
                    parcels[seat] = Parcel(block.head, len(data), shares[index], tree.path(index))
        return parcels

    def _is_small(self, size: int) -> bool:
        return size * (len(self._seats) - 1) <= SPARE_BYTES

    def _shares(self, data: bytes) -> Sequence[bytes]:
        return erasure.encode(data, self.needed, range(min(self._count, erasure.MAX_SHARES)))


class Assembly:
    """What one seat has of one view's block."""

    def __init__(self, code: Code) -> None:
        self._code = code
        self._parcel: Parcel | None = None
        self._root = b""
        self._early: dict[int, Piece] = {}
        """Those that came before the leader's, by seat."""
        self._shares: dict[int, bytes] = {}
        self._needed = code.needed
        self._done = False

    @property
    def is_awaited(self) -> bool:
        """Whether the leader has done its part, and the other seats have yet to."""
        return self._parcel is not None and not self._done

    def begin(self, seat: int, parcel: Parcel) -> bool:
        """Take the leader's parcel for this seat. Returns whether it has a piece to pass on."""
        self._needed = self._code.needed if parcel.path else 1
        if not self._has_size(parcel):
            return False
        index = _index(seat) if parcel.path else 0
        self._parcel, self._shares = parcel, {index: parcel.data}
        self._root = climb(_leaf(index, parcel.data), parcel.path)
        early, self._early = self._early, {}
        for sender, piece in early.items():
            self.add(sender, piece)
        return bool(parcel.path)

    def add(self, seat: int, piece: Piece) -> None:
        """One that doesn't fit proves nothing of its sender, to whom the leader may have given it."""
        if not self._parcel:
            if len(piece.data) <= erasure.share_bytes(self._code.largest, self._code.needed):
                self._early.setdefault(seat, piece)
        elif not self._done and len(self._shares) < self._needed and self._fits(seat, piece, self._parcel):
            self._shares[_index(seat)] = piece.data

    def take(self) -> Block | None:
        """The block, at the first call after it can be rebuilt."""
        if self._done or not (parcel := self._parcel) or len(self._shares) < self._needed:
            return None
        data, self._shares, self._done = erasure.decode(self._shares), {}, True
        with suppress(PeerError):
            return Block(parcel.head, BODY.decode(data[: parcel.size]))
        return None

    def _has_size(self, parcel: Parcel) -> bool:
        fair = len(parcel.data) == erasure.share_bytes(parcel.size, self._needed)
        return fair and parcel.size <= self._code.largest

    def _fits(self, seat: int, piece: Piece, own: Parcel) -> bool:
        same_size = len(piece.data) == len(own.data)
        return same_size and climb(_leaf(_index(seat), piece.data), piece.path) == self._root


def _index(seat: int) -> int:
    return seat % erasure.MAX_SHARES


def _leaf(index: int, share: bytes) -> bytes:
    """It names the place, and is hashed apart from inner nodes. So any path from it proves both."""
    return digest(b"piece", u64(index), share)

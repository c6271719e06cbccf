"""Whose signatures commit a block: a committee's, or those of caretakers whom the founders name."""

from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import Protocol

from cachetools import LRUCache, cached

from hearthnet.crypto import bls, signing
from hearthnet.crypto.hashing import digest, u64
from hearthnet.ledger.follow.blocks import Certificate, Charter, Head, Kind, Proof, Recovery, Signatures
from hearthnet.ledger.founders import UNAMENDED, Amendments, Founders
from hearthnet.ledger.records import Epoch, Genesis, Seat, quorum_of
from hearthnet.ledger.roster import Roster
from hearthnet.ledger.state.book import genesis_image
from hearthnet.net.runtime import PeerError
from hearthnet.net.wire import encode


class Signer(Protocol):
    def sign(self, statement: bytes) -> bytes: ...


@dataclass(frozen=True, eq=False)
class Scheme:
    """A multi-signature scheme, with the contracts of `crypto.bls`. The lab swaps its fields in place."""

    signer: Callable[[bytes], Signer]
    aggregate: Callable[[Iterable[bytes]], bytes]
    verify: Callable[[Iterable[bytes], bytes, bytes], bool]


BLS = Scheme(bls.VotingKey, bls.aggregate, bls.verify)


def seating(epoch: Epoch) -> list[Seat]:
    """Seats in an order that the draw does not affect, so that the same relays make the same committee."""
    return sorted(epoch.committee, key=lambda seat: (seat.voting_key, seat.id))


class Committee:
    def __init__(
        self, scheme: Scheme, genesis: Genesis, keys: Sequence[bytes], founders: bytes = b""
    ) -> None:
        """`founders` is a `founders_digest`. A change of founders is thus a hand-over like any other."""
        self.scheme = scheme
        self.genesis = genesis
        self.keys = tuple(keys)
        self.quorum = quorum_of(len(keys))
        self.founders = founders
        named = digest(b"committee", genesis.network(), *keys)
        self.digest = digest(b"committee and founders", named, founders) if founders else named
        self.recovery: Recovery | None = None
        """Set if these are its caretakers."""
        self._regular = self

    def succeeded_by(self, keys: Sequence[bytes], founders: bytes) -> "Committee":
        return Committee(self.scheme, self.genesis, keys, founders)

    def under(self, recovery: Recovery | None, height: int) -> "Committee | None":
        """Who decides `height` under this recovery or under none. None if it has no force there.

        Caretakers sign the statements that the committee does, so a vote binds its voter in both.
        """
        if recovery is None:
            return self._regular
        # Guard: test_a_recovery_lapses_once_the_ledger_has_moved
        if not recovery.covers(self.digest, height):
            return None
        if recovery == self.recovery:
            return self
        # Guard: test_a_recovery_needs_the_founders_of_its_own_time
        if founders_digest(recovery.founders) != self.founders:
            return None
        # Guard: test_too_few_founders_and_strangers_cannot_recover
        if signatures_lacking(self.genesis, recovery):
            return None
        caretakers = self.succeeded_by([seat.voting_key for seat in recovery.caretakers], self.founders)
        caretakers.digest, caretakers.quorum = self.digest, recovery.quorum
        caretakers.recovery, caretakers._regular = recovery, self._regular
        return caretakers

    def halted_in(self, recovery: Recovery) -> "Committee":
        """Enough of the committee that a recovery names to check its caretakers' votes."""
        halted = self.succeeded_by((), founders_digest(recovery.founders))
        halted.digest = recovery.committee
        return halted

    def of(self, epoch: Epoch, founders: Amendments) -> "Committee":
        return self.succeeded_by([seat.voting_key for seat in seating(epoch)], founders_digest(founders))

    def statement(self, height: int, view: int, kind: Kind, head: bytes) -> bytes:
        """What a vote signs."""
        return digest(b"vote", self.digest, u64(height) + u64(view) + bytes([kind]) + head)

    def certifies(self, height: int, certificate: Certificate) -> bool:
        voters, bits = self.under(certificate.recovery, height), int.from_bytes(certificate.signers, "little")
        if not voters or bits >> len(voters.keys) or bits.bit_count() < voters.quorum:
            return False
        statement = self.statement(height, certificate.view, certificate.kind, certificate.head)
        return self.scheme.verify(voters.signers(certificate), statement, certificate.signature)

    def signers(self, certificate: Certificate) -> list[bytes]:
        """The keys that it claims, unchecked."""
        bits = int.from_bytes(certificate.signers, "little")
        return [key for seat, key in enumerate(self.keys) if bits >> seat & 1]

    def combine(self, statement: bytes, votes: Mapping[int, bytes]) -> bytes | None:
        """The aggregate of these seats' signatures, or None if one of them is forged."""
        try:
            signature = self.scheme.aggregate(votes.values())
        except ValueError:
            return None
        valid = self.scheme.verify([self.keys[seat] for seat in votes], statement, signature)
        return signature if valid else None

    def forgers(self, statement: bytes, votes: Mapping[int, bytes]) -> list[int]:
        """Find by halving the seats whose signatures spoil `votes`."""
        if self.combine(statement, votes) is not None:
            return []
        if len(votes) == 1:
            return list(votes)
        pairs = list(votes.items())
        return self.forgers(statement, dict(pairs[::2])) + self.forgers(statement, dict(pairs[1::2]))

    def bitmap(self, seats: Iterable[int]) -> bytes:
        return sum(1 << seat for seat in seats).to_bytes((len(self.keys) + 7) // 8, "little")


def committee_of(scheme: Scheme, genesis: Genesis, roster: Roster) -> Committee:
    return Committee(scheme, genesis, ()).of(roster.epoch, roster.founders.amendments)


@cached(LRUCache(1), key=lambda scheme, genesis: (scheme, genesis.network()))
def founding_committee(scheme: Scheme, genesis: Genesis) -> Committee:
    return committee_of(scheme, genesis, Roster(genesis, genesis_image(genesis)))


def founders_digest(amendments: Amendments) -> bytes:
    """Empty for the genesis's founders, so that the committees of earlier releases keep their digests."""
    return b"" if amendments == UNAMENDED else digest(b"founders", encode(amendments))


def recovery_statement(genesis: Genesis, recovery: Recovery) -> bytes:
    return digest(b"caretakers", genesis.network(), recovery.terms())


def signatures_lacking(genesis: Genesis, recovery: Recovery, among: Founders | None = None) -> int:
    """How many more must sign, of the founders that it names or `among` these."""
    statement = recovery_statement(genesis, recovery)
    return _lacking(among or Founders(genesis, recovery.founders), statement, recovery.signatures)


def _lacking(founders: Founders, statement: bytes, signatures: Signatures) -> int:
    return max(0, founders.threshold - len(signed_by(founders, statement, signatures)))


def signed_by(founders: Founders, statement: bytes, signatures: Signatures) -> set[bytes]:
    """The active founders among the signers. The count ends at a forgery, which keeps those cheap."""
    signed = set()
    for signer, signature in dict(signatures).items():
        if (operator := founders.operator_of(signer)) and operator in founders.active:
            if not signing.verify(signer, statement, signature):
                break
            signed.add(operator)
    return signed


def check_proof(committee: Committee, head: Head, proof: Proof) -> None:
    """Raise PeerError unless `proof` commits `head`."""
    if isinstance(proof, Charter):
        statement = digest(b"recovery", committee.genesis.network(), head.digest())
        # Guard: test_the_first_founders_cannot_sign_a_block_once_they_have_changed
        if committee.founders:
            raise PeerError(f"block {head.height} is signed by the first founders, who have changed since")
        valid = not _lacking(Founders(committee.genesis), statement, proof.signatures)
    else:
        valid = (
            proof.kind is Kind.FINALIZE
            and proof.head == head.digest()
            and committee.certifies(head.height, proof)
        )
    if not valid:
        raise PeerError(f"the proof of block {head.height} is not valid")

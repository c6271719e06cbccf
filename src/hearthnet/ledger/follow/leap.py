"""Catching up from further back than relays keep blocks: hand-overs, a checkpoint, then its parts.

Invariants:
1. `committee` is the one that took over at `trusted`. Each hand-over is certified by the one before.
2. Parts are named by their digests, so each request may go to another relay and any reply may be late.
"""

from collections.abc import Callable

from hearthnet.ledger.follow import squeeze
from hearthnet.ledger.follow.blocks import Checkpoint, Head, Manifest, Proof, part_digest
from hearthnet.ledger.follow.committee import Committee, check_proof
from hearthnet.ledger.follow.messages import (
    PART_BYTES,
    PARTS_AT_ONCE,
    Handover,
    Handovers,
    Parts,
    WantHandovers,
    WantParts,
)
from hearthnet.net.runtime import PeerError


def successor_of(known: Committee, handover: Handover, page: Handovers) -> Committee:
    """The committee that takes over. `known` is any of the network's."""
    successor = known.succeeded_by([page.keys.get(at, b"") for at in handover.seats], handover.founders)
    if successor.digest != handover.head.successor:
        raise PeerError("a hand-over lists the wrong committee")
    return successor


class Leap:
    def __init__(self, height: int, committee: Committee, whole: bool) -> None:
        """With `whole`, fetch the book's parts as well as the roster's."""
        self.trusted = height
        self.manifest: Manifest | None = None
        self.parts: dict[bytes, bytes] = {}
        self.guide: bytes | None = None
        """The last relay that brought us further when others had not. It may be the only one alive."""
        self.committee = committee
        self._whole = whole
        self._wanted: list[bytes] = []

    @property
    def finished(self) -> bool:
        return self.manifest is not None and not self._wanted

    def overtaken_by(self, height: int) -> bool:
        return height >= max(self.trusted, self.manifest.head.height if self.manifest else 0)

    def request(self, parts: int = PARTS_AT_ONCE) -> WantHandovers | WantParts:
        """Parts take turns, so none is asked for again until all others have been."""
        if self.manifest is None:
            return WantHandovers(self.trusted)
        names, self._wanted = self._wanted[:parts], self._wanted[parts:] + self._wanted[:parts]
        return WantParts(self.manifest.head.height, tuple(names))

    def on_handovers(self, page: Handovers, keep: Callable[[Head, Proof, Committee], object]) -> bool:
        """Return whether the page brought us further. `keep` is shown each new hand-over."""
        if page.after > self.trusted:
            return False
        before = (self.trusted, self.manifest)
        for handover in page.handovers:
            if handover.head.height > self.trusted:
                successor = successor_of(self.committee, handover, page)
                self._check(handover.head, handover.proof)
                self.trusted, self.committee = handover.head.height, successor
                keep(handover.head, handover.proof, successor)
        if page.checkpoint:
            self._aim_at(page.checkpoint)
        return before != (self.trusted, self.manifest)

    def on_parts(self, reply: Parts) -> bool:
        parts = (squeeze.inflate(part, PART_BYTES) for part in reply.parts)
        useful = {name: part for part in parts if (name := part_digest(part)) in self._wanted}
        self.parts.update(useful)
        self._wanted = [name for name in self._wanted if name not in useful]
        return bool(useful)

    def _check(self, head: Head, proof: Proof) -> None:
        # A committee can sit twice. A relay that missed the time between would take it for another branch.
        # Guard: test_no_relay_can_make_another_leap_over_a_hand_over
        if head.past and head.past.height > self.trusted:
            raise PeerError("a hand-over is left out")
        check_proof(self.committee, head, proof)

    def _aim_at(self, checkpoint: Checkpoint) -> None:
        manifest = checkpoint.manifest
        if manifest.head.height < self.trusted or (
            self.manifest and manifest.head.height <= self.manifest.head.height
        ):
            return
        if checkpoint.head.snapshot != manifest.digest():
            raise PeerError("a checkpoint's head does not name its manifest")
        self._check(checkpoint.head, checkpoint.proof)
        self.manifest = manifest
        names = dict.fromkeys(manifest.roster + manifest.book if self._whole else manifest.roster)
        self.parts = {name: part for name, part in self.parts.items() if name in names}
        self._wanted = [name for name in names if name not in self.parts]

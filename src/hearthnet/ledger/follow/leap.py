"""Catching up from further back than relays keep blocks: hand-overs, a checkpoint, then its parts.

Invariants:
1. `committee` is the one that took over at `trusted`. Each hand-over is certified by the one before.
2. Parts are named by their digests, so each request may go to another relay and any reply may be late.
3. Parts may be fetched on a relay's word. That counts as no progress until a certified manifest names them.
"""

from collections import Counter
from collections.abc import Callable, Sequence

from hearthnet.ledger.follow import squeeze
from hearthnet.ledger.follow.blocks import Checkpoint, Head, Manifest, Proof, part_digest
from hearthnet.ledger.follow.committee import Committee, check_proof
from hearthnet.ledger.follow.messages import (
    MESSAGES,
    PAGE_PROOFS,
    PART_BYTES,
    PARTS_AT_ONCE,
    Handover,
    Handovers,
    Parts,
    WantHandovers,
    WantParts,
)
from hearthnet.net.runtime import Link, PeerError

# A reply to a leap's request may be half a megabyte.
LEAP_PATIENCE_SECONDS = 2.0
# Each of a follower's links is asked for so many parts at a time, so that it never idles.
PARTS_AHEAD = 3
# No more are fetched on a relay's word. They hold a roster of 60,000 hosts.
MAX_UNCERTIFIED_PARTS = 128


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
        self.pacer: bytes | None = None
        """The relay that brought the last page of hand-overs, if that was full and more are to come."""
        self.committee = committee
        self._whole = whole
        self.owed = Counter[Link]()
        """How many parts each link has been asked for, and has yet to bring."""
        self._quiet: dict[Link, tuple[int | None, float]] = {}
        """How many records each link has brought, and since when it has owed more."""
        self._aim: Manifest | None = None
        """`manifest`, or until then the first that a relay has announced."""
        self._wanted: list[bytes] = []

    @property
    def finished(self) -> bool:
        return self.manifest is not None and not self._wanted

    def overtaken_by(self, height: int) -> bool:
        return height >= max(self.trusted, self.manifest.head.height if self.manifest else 0)

    def request(self) -> WantHandovers | WantParts:
        return self._want(self.manifest, PARTS_AT_ONCE) if self.manifest else WantHandovers(self.trusted)

    def top_up(self, link: Link, now: float) -> None:
        """Only what a link brings is replaced, so each carries as much as it can."""
        # A relay may have dropped requests, and another that drips would keep us from noticing.
        received, since = self._quiet.get(link, (None, now))
        if received != link.received or not self.owed[link]:
            self._quiet[link] = link.received, now
        elif now >= since + LEAP_PATIENCE_SECONDS:
            self._quiet[link], self.owed[link] = (link.received, now), 0
        while self._aim and self.owed[link] < min(PARTS_AHEAD, len(self._wanted)):
            self.owed[link] += 1
            link.send(MESSAGES.encode(self._want(self._aim, 1)))

    def on_handovers(
        self, page: Handovers, keep: Callable[[Head, Proof, Committee], object], sender: bytes | None = None
    ) -> bool:
        """Return whether the page brought us further. `keep` is shown each new hand-over."""
        if page.after > self.trusted:
            return False
        before, passed = (self.trusted, self.manifest), 0
        for handover in page.handovers:
            if handover.head.height > self.trusted:
                successor = successor_of(self.committee, handover, page)
                self._check(handover.head, handover.proof)
                self.trusted, self.committee = handover.head.height, successor
                keep(handover.head, handover.proof, successor)
                passed += 1
        if page.checkpoint:
            self._certify(page.checkpoint)
        elif page.ahead and not self._aim and passed:
            self._aim_at(page.ahead, page.ahead.roster[:MAX_UNCERTIFIED_PARTS])
        if progress := before != (self.trusted, self.manifest):
            self.pacer = sender if passed == PAGE_PROOFS and not self.manifest else None
        return progress

    def on_parts(self, reply: Parts) -> bool:
        parts = (squeeze.inflate(part, PART_BYTES) for part in reply.parts)
        useful = {name: part for part in parts if (name := part_digest(part)) in self._wanted}
        self.parts.update(useful)
        self._wanted = [name for name in self._wanted if name not in useful]
        return bool(useful and self.manifest)

    def _check(self, head: Head, proof: Proof) -> None:
        # A committee can sit twice. A relay that missed the time between would take it for another branch.
        # Guard: test_no_relay_can_make_another_leap_over_a_hand_over
        if head.past and head.past.height > self.trusted:
            raise PeerError("a hand-over is left out")
        check_proof(self.committee, head, proof)

    def _want(self, manifest: Manifest, count: int) -> WantParts:
        """Parts take turns, so none is asked for again until all others have been."""
        names = self._wanted[:count]
        self._wanted = self._wanted[count:] + names
        return WantParts(manifest.head.height, tuple(names))

    def _certify(self, checkpoint: Checkpoint) -> None:
        manifest = checkpoint.manifest
        if manifest.head.height < self.trusted or (
            self.manifest and manifest.head.height <= self.manifest.head.height
        ):
            return
        if checkpoint.head.snapshot != manifest.digest():
            raise PeerError("a checkpoint's head does not name its manifest")
        self._check(checkpoint.head, checkpoint.proof)
        self.manifest = manifest
        self._aim_at(manifest, manifest.roster + manifest.book if self._whole else manifest.roster)

    def _aim_at(self, manifest: Manifest, names: Sequence[bytes]) -> None:
        if manifest != self._aim:
            self._aim, self._wanted = manifest, []
            self.owed.clear()
        self.parts = {name: self.parts[name] for name in names if name in self.parts}
        self._wanted = [name for name in dict.fromkeys((*self._wanted, *names)) if name not in self.parts]

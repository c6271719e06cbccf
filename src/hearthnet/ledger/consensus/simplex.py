"""Simplex (Chan and Pass) for one height, over head digests. No clock, disk or network is touched.

Each height has its own views, from 0. A fresh block may be proposed only when every earlier view is
nullified. After a notarization the same head is proposed again, so blocks build on committed state only.

Invariants:
1. A seat notarizes at most once in a view, and only in its current view.
2. A seat never both nullifies and finalizes a view. So a finalized view is never nullified, every later
   proposal's grounds start from a notarization of that view or a later one, and all of those are for
   the finalized head.
3. A seat in view v holds grounds for v: a notarization or the start, then nullifications up to v - 1.
4. No message grows with the views that have failed. A voter checks a proposal against the nullifications
   that it holds, and asks in pages for those that it lacks.
5. The caller makes `Effects.journal` durable before it sends any of `Effects.sends`, even to its own seat.
"""

from collections.abc import Callable, Iterable, MutableMapping, Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from hearthnet.ledger.follow.blocks import Certificate, Kind
from hearthnet.ledger.follow.committee import Committee, Signer
from hearthnet.ledger.follow.messages import PAGE_BYTES, PAGE_PROOFS, Certified, Vote
from hearthnet.net.runtime import PeerError
from hearthnet.net.wire import encode

# Votes further ahead are dropped, which bounds the tallies. The ones that matter are repeated.
VIEWS_AHEAD = 2
# A proposal carries the nullifications of this many views, so that few voters have to ask for any.
VIEWS_SHOWN = 4
_EXCLUDES = {Kind.NULLIFY: Kind.FINALIZE, Kind.FINALIZE: Kind.NULLIFY}

assert VIEWS_SHOWN < PAGE_PROOFS  # A proposal's grounds have room for a notarization too.


@dataclass
class Effects:
    journal: list[Vote | Certificate] = field(default_factory=list)
    sends: list[tuple[int | None, Vote | Certified]] = field(default_factory=list)
    """Each to one seat, or to all of them."""


class Simplex:
    def __init__(
        self,
        committee: Committee,
        seat: int,
        signer: Signer,
        height: int,
        leader: Callable[[int], int],
        forgers: MutableMapping[bytes, bool],
    ) -> None:
        """The keys of seats that forge votes are added to `forgers`, and ignored from then on."""
        self.committee = committee
        self.seat = seat
        self.height = height
        self.leader = leader
        self.view = 0
        self.voting = False
        self.direct = False
        """Whether votes go to every seat, which saves the two delays of certificates from the leader."""
        self.finalization: Certificate | None = None
        self._signer = signer
        self._forgers = forgers
        self._notarization: Certificate | None = None
        self._certificates: dict[tuple[int, Kind], Certificate] = {}
        self._cast: dict[tuple[int, Kind], Vote] = {}
        self._tallies: dict[tuple[int, Kind], dict[int, Vote]] = {}
        self._proposed: dict[int, tuple[bytes, int]] = {}
        """For each view, its head and the first of the earlier views that must be nullified."""
        self._effects = Effects()

    def take_effects(self) -> Effects:
        effects, self._effects = self._effects, Effects()
        return effects

    def restore(self, journal: Iterable[Vote | Certificate]) -> None:
        for entry in journal:
            if isinstance(entry, Vote):
                self._cast[entry.view, entry.kind] = entry
            else:
                self._learn(entry)
        self.take_effects()

    def start_voting(self) -> None:
        self.voting = True
        self._notarize()

    def has_voted(self, view: int, kind: Kind) -> bool:
        return (view, kind) in self._cast

    def is_notarized(self, view: int) -> bool:
        return (view, Kind.NOTARIZE) in self._certificates

    def is_abandoned(self) -> bool:
        """Whether so many seats have given the current view up that the rest can't finalize it."""
        given_up = len(self._tallies.get((self.view, Kind.NULLIFY), ()))
        return len(self.committee.keys) - given_up < self.committee.quorum

    def is_bound_to(self, head: bytes) -> bool:
        """Whether the height is decided for this head, or it is the one that leaders must propose again."""
        newest = self.finalization or self._notarization
        return newest is not None and newest.head == head

    def grounds(self) -> tuple[Certificate, ...]:
        """What a proposal shows of how the current view began."""
        views = range(self.view - 1, self.view - 1 - VIEWS_SHOWN, -1)
        return tuple(sorted(self._page(views), key=lambda certificate: certificate.view))

    def evidence(self, since: int) -> Certified:
        """The first page of what a seat in view `since` needs to get as far as this one."""
        if self.finalization:
            return Certified(self.height, (self.finalization,))
        page = self._page(range(max(since, self._first_failed), self.view))
        more = bool(page) and since <= page[-1].view < self.view - 1
        return Certified(self.height, page, more)

    def on_proposal(self, view: int, grounds: Sequence[Certificate], fresh: bytes | None) -> bool:
        """Take a proposal from the view's leader, and return whether its grounds count.

        `fresh` is the head of its block, if that is valid.
        """
        if any(map(self._is_void, grounds)):
            return False
        head, first = self._proposable(view, grounds, fresh)
        self.on_certificates(grounds)
        if head is not None:
            self._proposed.setdefault(view, (head, first))
            self._notarize()
        return True

    def unproven(self, view: int) -> int | None:
        """The first view that this view's proposal skips, and that isn't known here to be nullified."""
        _, first = self._proposed.get(view, (b"", view))
        return next(
            (each for each in range(first, view) if (each, Kind.NULLIFY) not in self._certificates), None
        )

    def on_timeout(self) -> None:
        """Give up on the current view, or say so again."""
        if earlier := self._cast.get((self.view, Kind.NULLIFY)):
            self._effects.sends.append((None, replace(earlier, again=True)))
        else:
            self._vote(self.view, Kind.NULLIFY, b"")

    def on_vote(self, seat: int, vote: Vote) -> None:
        """Count a vote that `seat` itself sent. Signatures are checked together, once there are enough."""
        ballot = (vote.view, vote.kind)
        if vote.kind is Kind.NULLIFY:
            wanted = vote.view >= self.view and not vote.head
        else:
            wanted = vote.view <= self.view and (self.direct or self.leader(vote.view) == self.seat)
        if not wanted or vote.view > self.view + VIEWS_AHEAD:
            return
        if ballot in self._certificates or self.committee.keys[seat] in self._forgers:
            return
        tally = self._tallies.setdefault(ballot, {})
        tally.setdefault(seat, vote)
        if len(tally) >= self.committee.quorum:
            self._count(tally, vote)

    def on_certificates(self, certificates: Iterable[Certificate]) -> bool:
        """Return whether any was new."""
        news = False
        for certificate in certificates:
            known = self._certificates.get((certificate.view, certificate.kind))
            if (known and known.head == certificate.head) or self._is_void(certificate):
                continue
            if not self.committee.certifies(self.height, certificate):
                raise PeerError("forged certificate")
            self._learn(certificate)
            news = True
        self._notarize()
        return news

    def _is_void(self, certificate: Certificate) -> bool:
        recovery = self.committee.recovery
        if recovery is None or not recovery.afresh or self.height != recovery.after + 1:
            return False
        return not recovery.same_draft(certificate.recovery)

    @property
    def _first_failed(self) -> int:
        """All views from this one up to the current one are nullified."""
        return self._notarization.view + 1 if self._notarization else 0

    def _page(self, views: range) -> tuple[Certificate, ...]:
        """The newest notarization, and the nullifications of as many of the later `views` as fit."""
        page, size = [self._notarization] if self._notarization else [], 0
        for view in views:
            if view < self._first_failed or size >= PAGE_BYTES or len(page) == PAGE_PROOFS:
                break
            page.append(self._certificates[view, Kind.NULLIFY])
            size += len(encode(page[-1]))  # A caretakers' certificate holds their whole recovery.
        return tuple(page)

    def _proposable(
        self, view: int, grounds: Sequence[Certificate], fresh: bytes | None
    ) -> tuple[bytes | None, int]:
        """The head that a proposal on these grounds stands for, and the first view that it skips."""
        if (grounds[-1].view + 1 if grounds else 0) != view:
            raise PeerError("a proposal for a view that has not begun")
        if grounds and grounds[0].kind is Kind.NOTARIZE:
            return grounds[0].head, grounds[0].view + 1
        return fresh, 0

    def _count(self, tally: dict[int, Vote], vote: Vote) -> None:
        votes = {seat: each.signature for seat, each in tally.items() if each.head == vote.head}
        if len(votes) < self.committee.quorum:
            return
        statement = self.committee.statement(self.height, vote.view, vote.kind, vote.head)
        signature = self.committee.combine(statement, votes)
        if signature is None:
            for seat in self.committee.forgers(statement, votes):
                self._forgers[self.committee.keys[seat]] = True
                del tally[seat]
            return
        del self._tallies[vote.view, vote.kind]
        signers = self.committee.bitmap(votes)
        certificate = Certificate(
            vote.view, vote.kind, vote.head, signers, signature, self.committee.recovery
        )
        if vote.kind is not Kind.NULLIFY and self.leader(vote.view) == self.seat:
            self._effects.sends.append((None, Certified(self.height, (certificate,))))
        self._learn(certificate)

    def _learn(self, certificate: Certificate) -> None:
        view = certificate.view
        self._certificates[view, certificate.kind] = certificate
        if certificate.kind is Kind.FINALIZE:
            self.finalization = certificate
            return
        self._effects.journal.append(certificate)
        if certificate.kind is Kind.NOTARIZE:
            if not self._notarization or view > self._notarization.view:
                self._notarization = certificate
            if view >= self.view:
                self._finalize(certificate)
                self._show_successor(certificate)
                self.view = view + 1
        while (self.view, Kind.NULLIFY) in self._certificates:
            self.view += 1

    def _notarize(self) -> None:
        view = self.view
        if view not in self._proposed or self.has_voted(view, Kind.NOTARIZE):
            return
        # Guard: test_a_proposal_gets_no_vote_until_every_view_that_it_skips_is_nullified
        if self.unproven(view) is not None:
            return
        self._vote(view, Kind.NOTARIZE, self._proposed[view][0])

    def _finalize(self, notarization: Certificate) -> None:
        if not self.has_voted(notarization.view, Kind.NULLIFY):
            self._vote(notarization.view, Kind.FINALIZE, notarization.head)

    def _show_successor(self, notarization: Certificate) -> None:
        """The next leader must propose it again if this one fails, or has shown it to only a few."""
        view = notarization.view
        if self.voting and self.seat not in (self.leader(view), successor := self.leader(view + 1)):
            self._effects.sends.append((successor, Certified(self.height, (notarization,))))

    def _vote(self, view: int, kind: Kind, head: bytes) -> None:
        if not self.voting:
            return
        assert kind is Kind.FINALIZE or view == self.view, "a vote in another view than the current one"
        assert not self.has_voted(view, kind), "a second vote of one kind in a view"
        assert kind is Kind.NOTARIZE or not self.has_voted(view, _EXCLUDES[kind]), "nullified and finalized"
        signature = self._signer.sign(self.committee.statement(self.height, view, kind, head))
        vote = self._cast[view, kind] = Vote(self.height, view, kind, head, signature)
        self._effects.journal.append(vote)
        self._effects.sends.append((None if self.direct or kind is Kind.NULLIFY else self.leader(view), vote))

"""A block's changes as they travel and are stored: only what the roster before that block doesn't tell.

Invariant: `expand(shorten(changes, roster), roster) == changes`. A short form is used only where it expands
to its change. Anything else stays whole, as all changes did before release 0.5.
"""

import re
from bisect import bisect_left
from collections.abc import Iterable

from msgspec import Raw
from msgspec.structs import astuple, replace

from hearthnet.ledger.bulletin import GRAINS, Listing, Widened
from hearthnet.ledger.records import FULL_REPUTATION, Epoch, Node, Role, Seat, Standing, Verdict
from hearthnet.ledger.roster import Change, EpochSet, Judged, Listed, Rehoused, Roster
from hearthnet.net.wire import Codec, Record, encode

# Stored blocks expand to these words, so they can never change.
_ADMITTED = "Verified: {} of its {} jurors passed its challenge."


class Relisted(Record, tag=64):
    number: int
    fields: dict[int, Raw]
    """Those that differ, by their places in `Node`."""


class DoorSwapped(Record, tag=65, gc=False):
    """The door at `place` is gone, and `door` comes last."""

    number: int
    place: int
    door: int


class Invited(Record, tag=66):
    """A node is now a member of the same tree as the node that was last listed."""

    number: int
    quota: int | None


class Admitted(Record, tag=67):
    """The next verdict: the host that was last listed has passed its challenge."""

    passes: int
    jurors: int


class Grown(Record, tag=69, gc=False):
    """A listed text has one more slot. Stored blocks expand by `Listing.grains_at`, so that can't change."""

    rank: int
    """That of its tag among the bulletin's, which takes half the bytes."""
    time: int


class Redrawn(Record, tag=68):
    number: int
    start: int
    seed: bytes
    seats: tuple[int | Seat, ...]
    """Listed relays go by their numbers."""
    jurors: dict[str, tuple[int, ...]]
    """For each model, those who join its list or leave it."""
    oldest: int


Delta = Change | Relisted | DoorSwapped | Invited | Admitted | Grown | Redrawn
DELTAS: Codec[tuple[Delta, ...]] = Codec(tuple[Delta, ...])
_NODE: Codec[Node] = Codec(Node)


def shorten(changes: Iterable[Change], roster: Roster) -> tuple[Delta, ...]:
    context, deltas = _Context(roster), []
    for change in changes:
        delta = context.guess(change)
        deltas.append(delta if delta and context.expand(delta) == change else change)
        context.note(change)
    return tuple(deltas)


def expand(deltas: Iterable[Delta], roster: Roster) -> tuple[Change, ...]:
    """The caller has checked that they are those of the block after `roster`."""
    context = _Context(roster)
    return tuple(context.note(context.expand(delta)) for delta in deltas)


class _Context:
    """What both ends know in the middle of a block."""

    def __init__(self, roster: Roster) -> None:
        self._roster = roster
        self._verdicts = roster.verdict_count
        self._listed: dict[int, Node] = {}
        self._texts: dict[bytes, Listing] = {}
        self._last = Node(b"", 0, Role.HOST, b"", member=False)

    def note(self, change: Change) -> Change:
        if isinstance(change, Widened) and change.tag in self._roster.bulletin:
            self._texts[change.tag] = replace(self._text(change.tag), grains=change.grains, time=change.time)
        elif isinstance(change, Listing):
            self._texts[change.tag] = change
        elif isinstance(change, Listed):
            self._last = self._listed[change.node.number] = change.node
        elif isinstance(change, Judged):
            self._verdicts = change.verdict.seq
        return change

    def guess(self, change: Change) -> Delta | None:
        match change:
            case Widened(tag, _, time) if tag in self._roster.bulletin:
                return Grown(bisect_left(self._roster.sorted_tags(), tag), time)
            case Listed(node) if node.number in self._listed or node.number in self._roster.numbered:
                if self.expand(invited := Invited(node.number, node.quota)) == change:
                    return invited
                pairs = enumerate(zip(astuple(self._node(node.number)), astuple(node), strict=True))
                return Relisted(node.number, {at: Raw(encode(new)) for at, (old, new) in pairs if old != new})
            case Rehoused(number, doors) if doors and number in self._roster.numbered:
                gone = (
                    place for place, door in enumerate(self._node(number).doors) if door not in doors[:-1]
                )
                return DoorSwapped(number, next(gone, len(doors)), doors[-1])
            case Judged(verdict) if found := re.fullmatch(_ADMITTED.format(*[r"(\d+)"] * 2), verdict.reason):
                return Admitted(int(found[1]), int(found[2]))
            case EpochSet(epoch, oldest):
                nodes = self._roster.nodes
                seats = tuple(nodes[seat.id].number if seat.id in nodes else seat for seat in epoch.committee)
                return Redrawn(
                    epoch.number, epoch.start, epoch.seed, seats, self._toggle(epoch.jurors), oldest
                )
        return None

    def expand(self, delta: Delta) -> Change:
        last = self._last
        match delta:
            case Grown(rank, time):
                tag = self._roster.sorted_tags()[rank]
                return Widened(tag, self._text(tag).grains_at(1000 * time) + GRAINS, time)
            case DoorSwapped(number, place, door):
                doors = self._node(number).doors
                return Rehoused(number, (*doors[:place], *doors[place + 1 :], door))
            case Relisted(number, fields):
                values = [fields.get(at, old) for at, old in enumerate(astuple(self._node(number)))]
                return Listed(_NODE.decode(encode(values)))
            case Invited(number, quota):
                return Listed(replace(self._node(number), member=True, quota=quota, founder=last.tree))
            case Admitted(passes, jurors):
                seq, time, reason = self._verdicts + 1, last.verified_at, _ADMITTED.format(passes, jurors)
                return Judged(Verdict(seq, last.id, Standing.VERIFIED, FULL_REPUTATION, time, reason))
            case Redrawn(number, start, seed, seats, jurors, oldest):
                committee = tuple(map(self._seat, seats))
                return EpochSet(Epoch(number, start, seed, committee, self._toggle(jurors)), oldest)
        return delta

    def _node(self, number: int) -> Node:
        return self._listed.get(number) or self._roster.numbered[number]

    def _text(self, tag: bytes) -> Listing:
        return self._texts.get(tag) or self._roster.bulletin[tag]

    def _seat(self, seat: int | Seat) -> Seat:
        return seat if isinstance(seat, Seat) else Seat(self._node(seat).id, self._node(seat).voting_key)

    def _toggle(self, jurors: dict[str, tuple[int, ...]]) -> dict[str, tuple[int, ...]]:
        """Turns an epoch's lists into their differences from the roster's, and back."""
        before = self._roster.epoch.listed_under
        return {name: tuple(sorted({*some} ^ {*before(name)})) for name, some in jurors.items()}

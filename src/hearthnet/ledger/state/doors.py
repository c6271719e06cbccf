"""Assigning doors: by lot, to the less loaded relays, and no two of one operator."""

from collections import defaultdict
from collections.abc import Collection, Iterable
from itertools import filterfalse, islice

from hearthnet.crypto.hashing import digest, shuffled, u64
from hearthnet.ledger.records import Node
from hearthnet.ledger.roster import Rehoused
from hearthnet.ledger.state.draft import Draft

# Each door is the least loaded of a few drawn relays. The limit bounds the search when operators are few.
_CHOICES = 2
_MAX_DRAWN = 256
# Colluders stay while honest relays come and go. Doors kept for life would all end up theirs.
ROTATION_SECONDS = 3600


def furnish(draft: Draft, host: Node) -> tuple[int, ...]:
    """The host's doors: those it has that are still listed, and new ones up to the full number."""
    numbered = draft.roster.numbered
    kept = [number for number in host.doors if host.number in draft.guests.get(number, ())]
    wanted = min(draft.parameters.doors, len(draft.registers.relays)) - len(kept)
    if wanted <= 0:
        return tuple(kept)
    operators = {host.operator, *(numbered[number].operator for number in kept)}
    # A newcomer chose its id after it saw this seed.
    name = host.id if draft.accounts[host.id].placed else u64(host.number)
    order = shuffled(digest(b"doors", draft.roster.epoch.seed, name), draft.registers.relays)
    drawn: list[int] = []
    for number in islice(order, _MAX_DRAWN):
        if (operator := numbered[number].operator) not in operators:
            operators.add(operator)
            drawn.append(number)
            if len(drawn) == wanted * _CHOICES:
                break
    new = sorted(drawn, key=lambda number: len(draft.guests[number]))[:wanted]
    for number in new:
        draft.guests[number] += (host.number,)
    return (*kept, *new)


def refurnish(draft: Draft, host: Node) -> None:
    if (doors := furnish(draft, host)) != host.doors:
        draft.emit(Rehoused(host.number, doors))


def rotate(draft: Draft, host: Node) -> None:
    """Give up the oldest door for `refurnish` to draw anew: each hour, and each epoch for a newcomer."""
    new = host.verified_at and draft.epoch - draft.accounts[host.id].joined <= draft.parameters.doors
    due = new or (draft.epoch + host.number) % draft.epochs_in(ROTATION_SECONDS) == 0
    if due and len(draft.registers.relays) > len(host.doors):
        vacate(draft, [host], most=1)


def vacate(draft: Draft, hosts: Iterable[Node], most: int | None = None) -> None:
    """Take hosts from their `most` oldest doors. Each door's list is walked once, however many leave it."""
    leaving = defaultdict[int, set[int]](set)
    for host in hosts:
        for number in host.doors[:most]:
            leaving[number].add(host.number)
    for number, gone in leaving.items():
        draft.guests[number] = tuple(filterfalse(gone.__contains__, draft.guests[number]))


def open_relay(draft: Draft, relay: Node) -> None:
    draft.guests[relay.number] = ()
    draft.register(relays=(*draft.registers.relays, relay.number))


def close_relays(draft: Draft, numbers: Collection[int]) -> None:
    """Closing relays together moves each of their hosts once."""
    draft.register(relays=tuple(number for number in draft.registers.relays if number not in numbers))
    for guest in sorted({guest for number in numbers for guest in draft.guests.pop(number)}):
        refurnish(draft, draft.roster.numbered[guest])

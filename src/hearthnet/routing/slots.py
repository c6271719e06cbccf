"""Which listed texts a prompt begins with, and which hosts hold them. All nodes work it out alike."""

from collections.abc import Sequence
from hashlib import sha256
from itertools import count, islice
from typing import NamedTuple

from hearthnet.crypto.hashing import u64
from hearthnet.ledger.bulletin import Listing
from hearthnet.ledger.records import Node
from hearthnet.ledger.view import Ledger
from hearthnet.models.outline import Family, Mark
from hearthnet.routing.hosts import WINDOW, Pool

# One counting host alone could keep a text from being listed.
COUNTERS = 2
# Every host is a slot of a text that has slots for this share of them. Its own would fall unevenly.
EVERYWHERE_SHARE = 0.5
# So it is of every text among this few, whose gateways may have no path on which to route by a text.
CLUB_HOSTS = 8


class Match(NamedTuple):
    listing: Listing
    end: Mark


class Found(NamedTuple):
    matches: tuple[Match, ...] = ()
    """The longest first."""
    unlisted: bytes = b""
    """The tag of the shortest text that the prompt could share beyond those."""

    @property
    def texts(self) -> tuple[bytes, ...]:
        """The names of their pins."""
        return tuple(listing.tag + listing.text for listing, _ in reversed(self.matches))


def find(ledger: Ledger, model: str, families: Sequence[Family]) -> Found:
    """A prompt is compared only with the texts under its own tags, so a stranger gets one guess for each."""
    matches, unlisted = [], b""
    for family in families:
        entry = ledger.roster.bulletin.get(family.tag)
        if entry and entry.model == model and entry.live_at(ledger.time) and (end := family.end(entry.text)):
            matches.append(Match(entry, end))
        elif not matches:
            unlisted = family.tag
    return Found(tuple(matches), unlisted)


class Slots:
    """A listed text's slots, in a pool that is not empty. Two may fall on one host."""

    def __init__(self, pool: Pool, listing: Listing, time_ms: int) -> None:
        self._pool = pool
        self._lot = listing.seed + listing.tag
        self.width = listing.width_at(time_ms)
        self.everywhere = len(pool) <= CLUB_HOSTS or self.width >= EVERYWHERE_SHARE * len(pool)

    def slot(self, number: int) -> Node:
        return self._pool.leader(self._key(number))

    def __contains__(self, host: Node) -> bool:
        return self.everywhere or self.first(host) < self.width

    def first(self, host: Node, start: int = 0) -> int:
        """The first number from `start` on that is the host's, or is beyond the width."""
        return next(n for n in count(start) if n >= self.width or self._pool.leads(host, self._key(n)))

    def counters(self, tag: bytes) -> list[Node]:
        """Where the drawn prompts of a longer text gather, so that they keep their hit of this one."""
        if self.everywhere:
            return counters(self._pool, tag)
        numbers = sorted(range(self.width), key=lambda number: sha256(tag + u64(number)).digest())
        return list(islice((host for host in map(self.slot, numbers) if host.member), COUNTERS))

    def _key(self, number: int) -> bytes:
        return sha256(self._lot + u64(number)).digest()


def counters(pool: Pool, tag: bytes) -> list[Node]:
    """The members at which a tag's drawn prompts gather until it is listed. They then keep a copy."""
    return list(islice((host for host in pool.ranked(sha256(tag).digest()) if host.member), COUNTERS))


def is_counter(pool: Pool, tag: bytes, host: Node) -> bool:
    """Most tags are too far from the host on the ring to need ranking."""
    near = host.member and pool.ahead_of(host, sha256(tag).digest()) < WINDOW + COUNTERS
    return near and any(each.id == host.id for each in counters(pool, tag))

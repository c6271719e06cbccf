"""What a test network's host has in its cache, and what it evicts."""

from enum import IntEnum
from math import inf
from typing import NamedTuple

from hearthnet.host.core import Host
from hearthnet.ledger.bulletin import TAG_BYTES
from hearthnet.models.outline import BYTES_PER_TOKEN
from hearthnet.models.placement import Placement
from hearthnet.models.prefixes import BLOCK_TOKENS, Entry
from hearthnet.models.scheduler import Scheduler

STOCK_SECONDS = 20.0


class Pin(IntEnum):
    """How a host stands to a prompt's longest listed text."""

    NO_TEXT = 0
    NO_SLOT = 1
    EMPTY = 2
    """It is a slot that no prompt has brought the text to."""
    REFUSED = 3
    """It is a slot without the room."""
    PINNED = 4


class Stock(NamedTuple):
    """Amounts are tokens."""

    host: int
    pins: int
    pinned: int
    refused: int
    idle: int
    """What conversations hold beyond their pins."""
    evicted: int
    """What they have lost since the last of these."""
    evicted_ms: int
    """How long that had been idle, on average."""


def pin_of(host: Host, placement: Placement) -> Pin:
    if not placement.texts:
        return Pin.NO_TEXT
    if host.engine.pinned(key := placement.texts[-1]):
        return Pin.PINNED
    if host.texts.lacks(key[:TAG_BYTES]):
        return Pin.EMPTY
    return Pin.REFUSED if host.texts.is_slot(key[:TAG_BYTES]) else Pin.NO_SLOT


class Stocktaker:
    """It looks as each prompt arrives, and dates a loss by that."""

    def __init__(self, host: int) -> None:
        self._host = host
        self._due = -inf
        self._seen: dict[Entry, int] = {}
        self._evicted, self._idleness = 0, 0.0

    def look(self, host: Host, placement: Placement) -> Stock | None:
        """Returns one every `STOCK_SECONDS`."""
        if not isinstance(host.engine, Scheduler):
            return None
        cache, now = host.engine.cache, host.runtime.now()
        for entry, held in self._seen.items():
            self._evicted += (lost := held - _own(entry))
            self._idleness += lost * (now - entry.touched)
        # The prompt's own conversation is about to hand its blocks on, and not to lose them.
        self._seen = {entry: _own(entry) for entry in cache.idle if entry.salt != placement.salt}
        if now < self._due:
            return None
        pinned = sum(pin.blocks for pin in cache.pins.values()) * BLOCK_TOKENS
        refused = host.texts.refused_bytes() // BYTES_PER_TOKEN
        amounts = len(cache.pins), pinned, refused, sum(map(_own, cache.idle))
        losses = self._evicted, round(1000 * self._idleness / max(1, self._evicted))
        self._due, self._evicted, self._idleness = now + STOCK_SECONDS, 0, 0.0
        return Stock(self._host, *amounts, *losses)


def _own(entry: Entry) -> int:
    return max(0, entry.reach - entry.floor) * BLOCK_TOKENS

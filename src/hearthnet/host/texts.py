"""The listed texts that a host holds. Slots pin theirs, and a text's counting hosts and sponsor keep a copy.

Whoever should hold a text and lacks it asks the others. That one rule fills new slots, the heirs of hosts
that have left, and hosts that have restarted.

Invariants:
- Texts are kept in memory only, and handed on only while the bulletin names them.
- A copy is checked against the bulletin's hash, so it may come from anyone.
- Only drawn uses rank a pin. Anyone can claim those, so a text that the founders have reserved goes first.
- A pin's name covers its tag, so the same text under a made-up tag can't touch it.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import partial
from itertools import islice
from math import inf

from hearthnet.ledger.bulletin import LEAST_WIDTH, NOTICE_SECONDS, Listing, Widened, Wish
from hearthnet.ledger.records import Node
from hearthnet.ledger.roster import Change, offering
from hearthnet.ledger.view import Ledger
from hearthnet.models.engine import Engine
from hearthnet.models.outline import Mark, Outline
from hearthnet.models.request import Request
from hearthnet.net.runtime import Runtime, Timer, uniform
from hearthnet.routing.hosts import Hosts
from hearthnet.routing.slots import EVERYWHERE_SHARE, Slots, counters, is_counter

REVIEW_SECONDS = 20.0
# A text is held this long beyond its duty: until the ledger has heard a wish, and gateways the news.
GRACE_SECONDS = 60.0
# A host looks for its duties among this many entries a second, whatever the bulletin's size.
SWEEP_ENTRIES = 256
USES_HALF_LIFE_SECONDS = 3600.0
MAX_HELD_BYTES = 32 << 20
# Holders may hear of a listing late, so a search that fails is repeated soon, and then ever more seldom.
RETRY_SECONDS = 1.0
LOST_SECONDS = 240.0

Fetch = Callable[[Node, bytes, Callable[[Request | None], object]], object]
"""Asks a host for the text with this tag, and calls back once, later."""


@dataclass
class _Text:
    name: bytes
    request: Request
    size: int
    head: bytes
    """The pin of a shorter text that it begins with, if that should be here too."""
    kept_until: float = -inf
    pinned_until: float = -inf
    tried: float = -inf
    pause: float = 0.0
    """When the engine was last asked to pin it, and how long until the next try, if it has no room."""
    uses: float = 0.0
    used: float = 0.0

    def rank(self, now: float) -> float:
        return self.uses and self.uses * 0.5 ** ((now - self.used) / USES_HALF_LIFE_SECONDS)


class Texts:
    def __init__(
        self,
        runtime: Runtime,
        ledger: Ledger,
        hosts: Hosts,
        host_id: bytes,
        engine: Callable[[], Engine],
        ask: Callable[[Wish], object],
        fetch: Fetch,
    ) -> None:
        self._runtime = runtime
        self._ledger = ledger
        self._hosts = hosts
        self._id = host_id
        self._engine = engine
        self._ask = ask
        self._fetch = fetch
        self._held: dict[bytes, _Text] = {}
        self._asking: set[bytes] = set()
        self._missed: dict[bytes, tuple[float, Timer]] = {}
        """For each text that it has sought in vain, since when, and the next search."""
        self._unswept: dict[bytes, None] = {}
        self._epoch = -1
        self._surroundings: object = None
        """Both as they were when the last sweep was ordered."""
        self._searched: dict[tuple[bytes, bytes], int] = {}
        """By seed and tag, how many of a wide text's first slots are others', in those surroundings."""
        self._pool_size = 0
        ledger.watch(self._on_advance)
        runtime.call_later(REVIEW_SECONDS, self._review)

    def keep(self, tag: bytes, request: Request, end: Mark, uses: int = 0) -> None:
        """Hold the request's text up to `end`, which is listed or about to be, and count its drawn uses."""
        text, now = self._held.get(tag), self._runtime.now()
        if not text or text.name != end.name:
            self._forget(tag)
            heads = [each for each in Outline.of(request).heads if each.ends[0].end < end.end]
            head = heads[0].tag + heads[0].ends[0].name if heads else b""
            text = self._held[tag] = _Text(end.name, end.cut(request), end.end, head)
        text.uses, text.used, text.kept_until = text.rank(now) + uses, now, now + GRACE_SECONDS
        if uses:
            text.pause = 0.0
        self._check(tag)
        while sum(each.size for each in self._held.values()) > MAX_HELD_BYTES:
            self._forget(min(self._held, key=lambda tag: (self._held[tag].rank(now), -self._held[tag].size)))

    def copy(self, tag: bytes) -> Request | None:
        text, entry = self._held.get(tag), self._ledger.roster.bulletin.get(tag)
        # Guard: test_a_text_is_handed_on_only_once_it_is_listed
        # Without it: return text.request if text else None
        return text.request if text and entry and entry.text == text.name else None

    def is_lost(self, tag: bytes) -> bool:
        """Whether this host should hold the text, and has asked all the others in vain."""
        return tag in self._missed

    def is_slot(self, tag: bytes) -> bool:
        return tag in self._held and self._held[tag].pinned_until > -inf

    def _on_advance(self, changes: Sequence[Change] | None) -> None:
        roster = self._ledger.roster
        if (host := roster.nodes.get(self._id)) and roster.bulletin:
            pool = self._hosts.pool(host.model)
            surroundings = pool, pool.surroundings(host)
            if moved := surroundings != self._surroundings:
                self._searched.clear()
            if moved or self._epoch != roster.epoch.number:
                if not self._unswept:
                    self._runtime.call_later(0, self._sweep)
                self._epoch, self._surroundings = roster.epoch.number, surroundings
                self._unswept.update(dict.fromkeys(roster.bulletin))
            elif len(pool) < self._pool_size:
                # Any host's leaving, however far away, can make every host a slot of the widest texts.
                wide = EVERYWHERE_SHARE * len(pool)
                for tag in [tag for (_, tag), others in self._searched.items() if others >= wide]:
                    self._check(tag)
            self._pool_size = len(pool)
        for change in changes or ():
            if isinstance(change, Listing | Widened):
                self._check(change.tag)

    def _sweep(self) -> None:
        for tag in list(islice(self._unswept, SWEEP_ENTRIES)):
            del self._unswept[tag]
            if tag not in self._missed:
                self._check(tag)
        if self._unswept:
            self._runtime.call_later(1.0, self._sweep)

    def _review(self) -> None:
        self._runtime.call_later(REVIEW_SECONDS, self._review)
        for tag in list(self._held):
            self._check(tag)

    def _check(self, tag: bytes) -> None:
        """Fetch, pin, unpin or forget a text, as this host's duty now is."""
        (entry, slot), now = self._duty(tag), self._runtime.now()
        if entry and not self.copy(tag):
            self._forget(tag)
            if tag not in self._asking:
                self._seek(tag, self.holders(entry))
            return
        self._missed.pop(tag, None)
        if text := self._held.get(tag):
            if entry:
                text.kept_until = now + GRACE_SECONDS
            if entry and slot:
                text.pinned_until = now + GRACE_SECONDS
                self._pin(tag + text.name, text, inf if entry.reserved else text.rank(now))
            elif now >= text.kept_until:
                self._forget(tag)
            elif now >= text.pinned_until:
                self._unpin(tag)

    def _pin(self, name: bytes, text: _Text, rank: float) -> None:
        """Each try tokenizes the text, so junk that never fits is tried ever more seldom."""
        engine, now = self._engine(), self._runtime.now()
        if (pinned := engine.pinned(name)) or now >= text.tried + text.pause:
            text.tried, text.pause = now, 0.0 if pinned else 2 * text.pause + RETRY_SECONDS
            engine.pin(name, text.request, rank, text.head)

    def _duty(self, tag: bytes) -> tuple[Listing | None, bool]:
        """The tag's entry if this host should hold its text, and whether as a slot."""
        roster, time = self._ledger.roster, self._ledger.time
        host, entry = roster.nodes.get(self._id), roster.bulletin.get(tag)
        if not (host and offering(host) and entry and entry.model == host.model and entry.live_at(time)):
            return None, False
        pool = self._hosts.pool(host.model)
        slots, lot = Slots(pool, entry, time), (entry.seed, tag)
        first = 0 if slots.everywhere else slots.first(host, self._searched.get(lot, 0))
        if first > LEAST_WIDTH:
            self._searched[lot] = first
        slot = len(pool) > 0 and first < slots.width
        keeps = slot or entry.sponsor == host.number or is_counter(pool, tag, host)
        return entry if keeps else None, slot

    def holders(self, entry: Listing) -> list[Node]:
        """Some other hosts that should have the text. The last is the likeliest."""
        pool = self._hosts.pool(entry.model)
        slots = Slots(pool, entry, self._ledger.time)
        numbers = (int(uniform(self._runtime) * slots.width), *range(LEAST_WIDTH)) if len(pool) else ()
        hosts = [host.number for host in (*map(slots.slot, numbers), *counters(pool, entry.tag))]
        sponsors = [] if entry.sponsor is None else [entry.sponsor]
        order = [number for number in dict.fromkeys(hosts) if number not in sponsors] + sponsors
        found = filter(None, map(self._ledger.roster.numbered.get, order))
        return [host for host in found if offering(host) and host.id != self._id]

    def _seek(self, tag: bytes, holders: list[Node], copy: Request | None = None) -> None:
        """Take the last holder's copy, or ask the next."""
        self._asking.discard(tag)
        entry, now = self._ledger.roster.bulletin.get(tag), self._runtime.now()
        if not entry or self.copy(tag):
            return
        if copy and copy.model == entry.model and (end := Outline.of(copy).end(entry.text)):
            self.keep(tag, copy, end)
            return
        if holders:
            self._asking.add(tag)
            self._fetch(holders.pop(), tag, partial(self._seek, tag, holders))
            return
        since, timer = self._missed.get(tag, (now, None))
        if timer:
            timer.cancel()
        if now - since >= LOST_SECONDS and not entry.ends_within(NOTICE_SECONDS, self._ledger.time):
            self._ask(Wish(tag, b""))
            since = now
        self._missed[tag] = (
            since,
            self._runtime.call_later(RETRY_SECONDS + now - since, partial(self._check, tag)),
        )

    def _forget(self, tag: bytes) -> None:
        self._unpin(tag)
        self._held.pop(tag, None)

    def _unpin(self, tag: bytes) -> None:
        """Any other pin of that name is a borrowed text's."""
        if self.is_slot(tag):
            self._held[tag].pinned_until = -inf
            self._engine().unpin(tag + self._held[tag].name)

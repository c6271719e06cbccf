"""The listed texts that a host holds without being their slot, because prompts that it reads begin with them.

Jurors and spares are drawn without regard to the text. If they were sent it, an entry would see its length,
and could name the application. So gateways leave it out, and whoever lacks it asks its holders.

Invariants:
- Only a text that the bulletin names is kept, in memory, and for as long after its last use as any prompt.
- Only jurors and circles keep one, unless the ration runs low, since a stranger could find it by timing.
- It is handed on to no one, and its pin ranks below every slot's.
- Whoever waits for a text is called back, with it or without, within `SEARCH_SECONDS`.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from cachetools import LRUCache

from hearthnet.host.texts import MAX_HELD_BYTES, REVIEW_SECONDS, Fetch, Texts
from hearthnet.ledger.bulletin import TAG_BYTES, Listing
from hearthnet.ledger.records import Node
from hearthnet.ledger.view import Ledger
from hearthnet.models.engine import KEEP_SECONDS, Cancel, Engine
from hearthnet.models.outline import MAX_TEXT_BYTES, Outline
from hearthnet.models.placement import Placement
from hearthnet.models.request import Request
from hearthnet.net.bucket import Bucket
from hearthnet.net.runtime import Runtime
from hearthnet.net.wire import encode

# A holder may be away or hostile, so the next is asked this much later.
NEXT_HOLDER_SECONDS = 0.6
SEARCH_SECONDS = 3.0
# A small request draws a long text, so this limits what strangers can make hosts send each other.
BYTES_A_SECOND = 16 << 10
BURST_BYTES = 8 << 20
ASKING_BYTES = 4 << 10
# Each of these holds a request of up to a megabyte.
MAX_WAITING = 64
MAX_COUNTED = 4096


@dataclass
class _Text:
    name: bytes
    request: Request
    size: int
    used: float
    conversations: int = 0


@dataclass
class _Search:
    holders: list[Node]
    ends: float
    awaited: int = 0
    """The holders that have been asked, and have yet to reply."""
    keep: bool = False
    waiting: list[Callable[[], object]] = field(default_factory=list)


class Borrowed:
    def __init__(
        self, runtime: Runtime, ledger: Ledger, texts: Texts, engine: Callable[[], Engine], fetch: Fetch
    ) -> None:
        self._runtime = runtime
        self._ledger = ledger
        self._texts = texts
        self._engine = engine
        self._fetch = fetch
        self._held: dict[bytes, _Text] = {}
        self._searches: dict[bytes, _Search] = {}
        self._counted: LRUCache[bytes, None] = LRUCache(MAX_COUNTED)
        self._ration = Bucket(BYTES_A_SECOND, BURST_BYTES, runtime.now())
        runtime.call_later(REVIEW_SECONDS, self._review)

    def copy(self, tag: bytes) -> Request | None:
        text = self._current(tag)
        return text.request if text else self._texts.copy(tag)

    def fetch(self, tag: bytes, ready: Callable[[], object], keep: bool = True) -> Cancel | None:
        """None if the text is here or can't be had. Otherwise `ready` is called when the search is over."""
        entry, waiting = self._listing(tag), sum(len(each.waiting) for each in self._searches.values())
        if self.copy(tag) or not entry or waiting >= MAX_WAITING or (self._texts.is_lost(tag) and not keep):
            return None
        if not (search := self._searches.get(tag)):
            ends = self._runtime.now() + SEARCH_SECONDS
            search = self._searches[tag] = _Search(self._texts.holders(entry), ends)
            self._runtime.call_later(0, partial(self._go_on, tag, search))
        search.keep |= keep
        search.waiting.append(ready)
        return lambda: search.waiting.remove(ready) if ready in search.waiting else None

    def pin(self, request: Request, placement: Placement) -> None:
        """Keep the listed part of a prompt that has just been read, for other conversations."""
        engine, head = self._engine(), b""
        if not placement.salt or placement.salt in self._counted or request.model != engine.model.name:
            return
        self._counted[placement.salt] = None
        for name in placement.texts:
            if (text := self._keep(tag := name[:TAG_BYTES], request)) and not self._texts.is_slot(tag):
                text.conversations += 1
                engine.pin(tag + text.name, text.request, -1 / text.conversations, head, placement.salt)
            head = name

    def _listing(self, tag: bytes) -> Listing | None:
        entry = self._ledger.roster.bulletin.get(tag)
        return entry if entry and entry.live_at(self._ledger.time) else None

    def _current(self, tag: bytes) -> _Text | None:
        text, entry = self._held.get(tag), self._listing(tag)
        return text if text and entry and entry.text == text.name else None

    def _keep(self, tag: bytes, request: Request) -> _Text | None:
        """The tag's text, if the request begins with it."""
        entry, now = self._listing(tag), self._runtime.now()
        if not (entry and entry.model == request.model and (end := Outline.of(request).end(entry.text))):
            return None
        if not (text := self._current(tag)):
            self._forget(tag)
            while end.end + sum(each.size for each in self._held.values()) > MAX_HELD_BYTES:
                self._forget(min(self._held, key=lambda tag: self._held[tag].used))
            text = self._held[tag] = _Text(end.name, end.cut(request), end.end, now)
        text.used = now
        return text

    def _go_on(self, tag: bytes, search: _Search) -> None:
        if search is not self._searches.get(tag):
            return
        if (left := search.ends - self._runtime.now()) < NEXT_HOLDER_SECONDS / 2:
            self._conclude(tag)
        else:
            self._ask_next(tag, search)
            self._runtime.call_later(min(left, NEXT_HOLDER_SECONDS), partial(self._go_on, tag, search))

    def _ask_next(self, tag: bytes, search: _Search) -> None:
        now = self._runtime.now()
        if search.holders and not self._ration.wait(ASKING_BYTES + MAX_TEXT_BYTES, now):
            self._ration.take(ASKING_BYTES, now)
            search.awaited += 1
            # A slot by lot comes first. The sponsor would serve every reader, and learn of them all.
            self._fetch(search.holders.pop(0), tag, partial(self._on_copy, tag, search))
        elif not search.awaited:
            # Waiting for the ration would make this host late, and so send the prompt to further readers.
            self._conclude(tag)

    def _on_copy(self, tag: bytes, search: _Search, copy: Request | None) -> None:
        search.awaited -= 1
        under_way = search is self._searches.get(tag)
        if copy:
            self._ration.take(min(len(encode(copy)), MAX_TEXT_BYTES), self._runtime.now())
        if copy and (under_way or search.keep) and (text := self._keep(tag, copy)):
            self._conclude(tag)
            # Or a stranger could spend the ration on one text, and so have all others sent whole.
            running_low = self._ration.wait(BURST_BYTES / 2, self._runtime.now())
            if not (search.keep or text.conversations or running_low):
                self._forget(tag)
        elif under_way:
            # If the text is lost, asking them in turn would outlast the prompt's patience.
            for _ in range(max(1, len(search.holders))):
                self._ask_next(tag, search)

    def _conclude(self, tag: bytes) -> None:
        search = self._searches.pop(tag, None)
        while search and search.waiting:
            search.waiting.pop(0)()

    def _review(self) -> None:
        self._runtime.call_later(REVIEW_SECONDS, self._review)
        idle_since = self._runtime.now() - KEEP_SECONDS + REVIEW_SECONDS
        for tag, text in list(self._held.items()):
            if text.used < idle_since or not self._current(tag):
                self._forget(tag)

    def _forget(self, tag: bytes) -> None:
        if (text := self._held.pop(tag, None)) and not self._texts.is_slot(tag):
            self._engine().unpin(tag + text.name)

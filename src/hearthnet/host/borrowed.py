"""The listed texts that a host holds without being their slot, because prompts that it reads begin with them.

Jurors and spares are drawn without regard to the text. If they were sent it, an entry would see its length,
and could name the application. So gateways send its key, with which whoever lacks it asks its holders.

Invariants:
- Only a text that the bulletin names is kept, in memory, and for as long after its last use as any prompt.
- Only jurors and circles keep one, since a stranger could find it by timing.
- It is handed on to no one, and its pin ranks below every slot's.
- Whoever waits for a text is called back, with it or without, within `SEARCH_SECONDS`.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from math import inf

from cachetools import LRUCache
from msgspec.structs import replace

from hearthnet.host.texts import MAX_HELD_BYTES, REVIEW_SECONDS, Fetch, Texts
from hearthnet.ledger.bulletin import TAG_BYTES, Listing, is_blocked
from hearthnet.ledger.records import Node
from hearthnet.ledger.view import Ledger
from hearthnet.models.engine import KEEP_SECONDS, Cancel, Engine
from hearthnet.models.outline import MAX_TEXT_BYTES, Outline, blocking_tags
from hearthnet.models.placement import Placement
from hearthnet.models.request import Request, day_of
from hearthnet.net.bucket import Bucket
from hearthnet.net.runtime import Runtime
from hearthnet.net.wire import encode
from hearthnet.overlay.client.timing import SHARE_BYTES_A_SECOND
from hearthnet.overlay.wire.messages import Generate

# A holder may be away or hostile, so all the others are asked this much later.
NEXT_HOLDER_SECONDS = 0.5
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
    parts: frozenset[bytes]
    size: int
    used: float
    conversations: int = 0


@dataclass
class _Search:
    holders: list[Node]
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

    def copy(self, key: bytes) -> Request | None:
        text = self._current(key)
        return text.request if text else self._texts.copy(key)

    def fetch_for(self, order: Generate, ready: Callable[[], object]) -> Cancel | None:
        """As `fetch`, for the text that a prompt leaves out."""
        if not (order.omitted and (key := order.omitted.listed)):
            return None
        if order.terms.request.tools:
            return self.fetch(key, ready)
        # Its gateway waits for two rounds, or a slot's one. After that this host would count as late.
        rounds = 1 if self._texts.lacks(key[:TAG_BYTES]) else 2
        seconds = rounds * NEXT_HOLDER_SECONDS + order.omitted.size / SHARE_BYTES_A_SECOND
        return self.fetch(key, ready, False, seconds)

    def fetch(
        self, key: bytes, ready: Callable[[], object], keep: bool = True, seconds: float = SEARCH_SECONDS
    ) -> Cancel | None:
        """None if the text is here or can't be had. Otherwise `ready` is called within so many `seconds`."""
        entry, waiting = self._listing(key), sum(len(each.waiting) for each in self._searches.values())
        if self.copy(key) or not entry or waiting >= MAX_WAITING:
            return None
        if not (search := self._searches.get(key)):
            if not (holders := self._texts.lenders(entry)):
                return None
            search = self._searches[key] = _Search(holders)
            self._runtime.call_later(0, partial(self._begin, key, search))
        search.keep |= keep
        search.waiting.append(ready)

        def leave(then: Callable[[], object] = lambda: None) -> None:
            if ready in search.waiting:
                search.waiting.remove(ready)
                then()

        if seconds < SEARCH_SECONDS:
            self._runtime.call_later(seconds, partial(leave, ready))
        return leave

    def pin(self, request: Request, placement: Placement) -> None:
        """Keep the listed part of a prompt that has just been read, for other conversations."""
        engine, head = self._engine(), b""
        if not placement.salt or placement.salt in self._counted or request.model != engine.model.name:
            return
        self._counted[placement.salt] = None
        for key in placement.texts:
            if (text := self._keep(key, request)) and not self._texts.is_slot(key[:TAG_BYTES]):
                text.conversations += 1
                dated = replace(text.request, day=day_of(self._ledger.time))
                engine.pin(key, dated, -1 / text.conversations, head, placement.salt)
            head = key

    def _listing(self, key: bytes) -> Listing | None:
        entry = self._ledger.roster.bulletin.get(key[:TAG_BYTES])
        return entry if entry and entry.live_at(self._ledger.time) else None

    def _current(self, key: bytes) -> _Text | None:
        text, entry = self._held.get(key), self._listing(key)
        if not (text and entry and entry.text == text.name):
            return None
        return None if is_blocked(self._ledger.roster.bulletin, text.parts) else text

    def _keep(self, key: bytes, request: Request) -> _Text | None:
        """The key's text, if the request begins with it."""
        entry, now = self._listing(key), self._runtime.now()
        if not (entry and entry.model == request.model and (end := Outline.of(request).end(entry.text))):
            return None
        if end.key_under(entry.tag) != key:
            return None
        if not (text := self._current(key)):
            self._forget(key)
            parts = blocking_tags(cut := end.cut(request))
            if is_blocked(self._ledger.roster.bulletin, parts):
                return None
            while end.end + sum(each.size for each in self._held.values()) > MAX_HELD_BYTES:
                self._forget(min(self._held, key=lambda key: self._held[key].used))
            text = self._held[key] = _Text(end.name, cut, parts, end.end, now)
        text.used = now
        return text

    def _begin(self, key: bytes, search: _Search) -> None:
        # A slot asks only once, when its fellows may well lack the text too.
        self._ask(key, search, inf if self._texts.lacks(key[:TAG_BYTES]) else 1)
        self._runtime.call_later(NEXT_HOLDER_SECONDS, partial(self._ask, key, search))
        self._runtime.call_later(SEARCH_SECONDS, partial(self._conclude, key, search))

    def _ask(self, key: bytes, search: _Search, most: float = inf) -> None:
        """Ask further holders, until so many are awaited."""
        now = self._runtime.now()
        while search is self._searches.get(key) and search.holders and search.awaited < most:
            # Waiting for the ration would make this host late, and so send the prompt to further readers.
            if self._ration.wait(ASKING_BYTES + MAX_TEXT_BYTES, now):
                break
            self._ration.take(ASKING_BYTES, now)
            search.awaited += 1
            # A slot by lot comes first. The sponsor would serve every reader, and learn of them all.
            self._fetch(search.holders.pop(0), key, partial(self._on_copy, key, search))
        if not search.awaited:
            self._conclude(key, search)

    def _on_copy(self, key: bytes, search: _Search, copy: Request | None) -> None:
        search.awaited -= 1
        under_way = search is self._searches.get(key)
        if copy:
            self._ration.take(min(len(encode(copy)), MAX_TEXT_BYTES), self._runtime.now())
        if copy and (under_way or search.keep) and (text := self._keep(key, copy)):
            self._conclude(key, self._searches.get(key, search))
            if not (search.keep or text.conversations):
                self._forget(key)
        else:
            self._ask(key, search)

    def _conclude(self, key: bytes, search: _Search) -> None:
        if search is self._searches.get(key):
            del self._searches[key]
        while search.waiting:
            search.waiting.pop(0)()

    def _review(self) -> None:
        self._runtime.call_later(REVIEW_SECONDS, self._review)
        idle_since = self._runtime.now() - KEEP_SECONDS + REVIEW_SECONDS
        for key, text in list(self._held.items()):
            if text.used < idle_since or not self._current(key):
                self._forget(key)

    def _forget(self, key: bytes) -> None:
        if self._held.pop(key, None) and not self._texts.is_slot(key[:TAG_BYTES]):
            self._engine().unpin(key)

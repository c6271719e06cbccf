"""Who has lately carried, read or dropped a gateway's prompts. A restart doesn't forget them."""

from collections.abc import Sequence, Set

from hearthnet.net.runtime import PeerError, Runtime
from hearthnet.net.store import Store
from hearthnet.net.wire import Codec, Id, encode
from hearthnet.overlay.client.dates import Dates

# A relay that has carried a prompt knows when its user asks, and a reader knows what about. So neither's
# operator changes sides for this long after.
RECENT_SECONDS = 3600
# A bar is this much longer, so that it is seldom written.
SLACK = 1.25
# A start heeds the last test of the entries for this long, so that no bad moment orders them for good.
SILENT_SECONDS = 7 * 86_400

_CARRIERS = b"gateway/carriers"
_SILENT = b"gateway/silent entries"
_BARS: Codec[tuple[tuple[Id, int], ...]] = Codec(tuple[tuple[Id, int], ...])


def _load(store: Store, key: bytes) -> dict[bytes, int]:
    try:
        return dict(_BARS.decode(store.get(key) or b""))
    except PeerError:  # It is missing or damaged.
        return {}


class _Side:
    def __init__(self, dates: Dates, stores: Sequence[Store], key: bytes) -> None:
        self._dates = dates
        self._stores = stores
        self._key = key
        bars = (bar for store in stores for bar in _load(store, key).items())
        self._until = dict(sorted(bars))

    def operators(self) -> set[bytes]:
        now = self._dates.earliest()
        return {operator for operator, until in self._until.items() if until > now}

    def note(self, operator: bytes) -> None:
        if self._until.get(operator, 0) < self._dates.latest() + RECENT_SECONDS:
            self._until = {each: self._until[each] for each in sorted(self.operators())}
            self._until[operator] = round(self._dates.latest() + SLACK * RECENT_SECONDS)
            for store in self._stores:
                store.write({self._key: encode(tuple(self._until.items()))})


class Recent:
    def __init__(self, runtime: Runtime, store: Store, *copies: Store, dates: Dates | None = None) -> None:
        """Both sides are in `copies` too, since a node's `store` may be deleted."""
        self.used_before = store.get(_CARRIERS) is not None
        """Whether the gateway had sent a prompt before this start."""
        dates = dates or Dates(runtime.wall, runtime.wall)
        self.carriers = _Side(dates, (store, *copies), _CARRIERS)
        self.readers = _Side(dates, (store, *copies), b"gateway/readers")
        self._wall = runtime.wall
        self._store = store

    def silent(self) -> set[bytes]:
        """The relays that carried nothing when the entries were last tested, while another did."""
        return {relay for relay, until in _load(self._store, _SILENT).items() if until > self._wall()}

    def note_silent(self, relays: Set[bytes]) -> None:
        until = round(self._wall() + SILENT_SECONDS)
        self._store.write({_SILENT: encode(tuple((relay, until) for relay in sorted(relays)))})

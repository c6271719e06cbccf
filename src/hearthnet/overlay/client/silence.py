"""Which of a gateway's entries carry nothing, and since when. Losing this only delays their replacement."""

from collections.abc import Set
from contextlib import suppress

from hearthnet.net.runtime import PeerError
from hearthnet.net.store import Store
from hearthnet.net.wire import Codec, Id, encode
from hearthnet.overlay.client import sides
from hearthnet.overlay.client.dates import Dates

# A relay that restarts, or a connection that drops for a moment, bars no reader.
GRACE_SECONDS = 600
# A start heeds the last test of the entries for this long, so that no bad moment orders them for good.
TESTED_SECONDS = 7 * 86_400

_TESTED, _SINCE = b"gateway/silent entries", b"gateway/silent since"
_DATES: Codec[tuple[tuple[Id, int], ...]] = Codec(tuple[tuple[Id, int], ...])


class Silence:
    def __init__(self, dates: Dates, store: Store) -> None:
        self._dates = dates
        self._store = store
        self._since = self._load(_SINCE)
        """By operator."""
        self._given_up: set[bytes] = set()

    def sent_back(self) -> set[bytes]:
        """The relays that were linked and carried nothing, while another did."""
        return {relay for relay, until in self._load(_TESTED).items() if until > self._dates.latest()}

    def note_sent_back(self, relays: Set[bytes]) -> None:
        self._save(_TESTED, dict.fromkeys(relays, round(self._dates.latest() + TESTED_SECONDS)))

    def note(self, silent: Set[bytes], unknown: Set[bytes]) -> None:
        """These operators are `silent` now. Nothing has changed for the `unknown`, and all others work."""
        now = round(self._dates.latest())
        since = {each: min(now, self._since.get(each, now)) for each in silent | unknown & self._since.keys()}
        if since != self._since:
            self._since = since
            self._save(_SINCE, since)

    def lasting(self) -> set[bytes]:
        """The operators for whom a replacement should rest."""
        return self._longer_than(GRACE_SECONDS)

    def give_up(self, untried: Set[bytes]) -> set[bytes]:
        """Those whose replacement has had its week. The `untried` must first fail again, after a restart."""
        self._given_up = self._longer_than(GRACE_SECONDS + sides.REST_SECONDS) - (untried - self._given_up)
        return self._given_up

    def _longer_than(self, seconds: float) -> set[bytes]:
        return {each for each, since in self._since.items() if since + seconds <= self._dates.earliest()}

    def _load(self, key: bytes) -> dict[bytes, int]:
        with suppress(PeerError):  # It is missing or damaged.
            return dict(_DATES.decode(self._store.get(key) or b""))
        return {}

    def _save(self, key: bytes, dates: dict[bytes, int]) -> None:
        self._store.write({key: encode(sorted(dates.items()))})

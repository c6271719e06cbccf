"""Which of a gateway's entries carry nothing, and since when. Losing this only delays their replacement."""

from collections.abc import Callable, Set
from contextlib import suppress
from math import inf

from hearthnet.net.runtime import PeerError
from hearthnet.net.store import Store
from hearthnet.net.wire import Codec, Id, encode
from hearthnet.overlay.client import sides
from hearthnet.overlay.client.dates import Dates

# A relay that restarts, or a connection that drops for a moment, bars no reader.
GRACE_SECONDS = 600
# A start heeds the last test of the entries for this long, so that no bad moment orders them for good.
TESTED_SECONDS = 7 * 86_400
# How long an entry must fail anew before it is given up: with a lease, and while our own line may be down.
RETRY_SECONDS = {True: 20.0, False: 60.0}
# In that second case the user must also ask twice, at least this far apart. Once may just find the line down.
ASKING_SECONDS = 30.0

SENT_BACK, DOUBTED = b"gateway/silent entries", b"gateway/doubted entries"
_SINCE, _SINCE_BY_LEDGER = b"gateway/silent since", b"gateway/silent since, by the ledger"
_DATES: Codec[tuple[tuple[Id, int], ...]] = Codec(tuple[tuple[Id, int], ...])


class Silence:
    def __init__(self, dates: Dates, store: Store, needed_at: Callable[[], float] = lambda: inf) -> None:
        """`needed_at` says when a successor would last have been of use, by the timer."""
        self._dates = dates
        self._needed_at = needed_at
        self._store = store
        self.since = self._load(_SINCE)
        """By operator, on the machine's clock."""
        self._since_by_ledger = self.since | self._load(_SINCE_BY_LEDGER)
        self._retried: dict[bytes, float] = {}
        """Since when those that are overdue have failed again, by the timer."""
        self._missed: dict[bytes, float] = {}
        """When the user first asked in vain for each of those. Sleeps in between don't matter."""
        self._spell: object = None
        self.given_up: set[bytes] = set()
        """The operators whose places are free."""

    def marked(self, mark: bytes) -> set[bytes]:
        """The relays that were last `SENT_BACK`, or `DOUBTED`."""
        return {relay for relay, until in self._load(mark).items() if until > self._dates.wall()}

    def mark(self, mark: bytes, relays: Set[bytes]) -> None:
        self._save(mark, dict.fromkeys(relays, round(self._dates.wall() + TESTED_SECONDS)))

    def note(self, silent: Set[bytes], unknown: Set[bytes]) -> None:
        """These operators are `silent` now. Nothing has changed for the `unknown`, and all others work."""
        operators = silent | unknown & self.since.keys()
        for key, since, date in (
            (_SINCE, self.since, round(self._dates.wall())),
            (_SINCE_BY_LEDGER, self._since_by_ledger, round(self._dates.by_ledger())),
        ):
            if (new := {each: min(date, since.get(each, date)) for each in operators}) != since:
                since.clear()
                since |= new
                self._save(key, since)

    def lasting(self) -> set[bytes]:
        """The operators for whom a replacement should rest."""
        return self._longer_than(GRACE_SECONDS)

    def overdue(self) -> set[bytes]:
        """Those whose replacement has had its week."""
        return self._longer_than(GRACE_SECONDS + sides.REST_SECONDS)

    def give_up(self, dialled: Set[bytes], silent: Set[bytes], woke: float, leased: bool) -> None:
        """One that is overdue and still `dialled` goes only on a fresh failure, for a user who needs it.

        What failed before a start, a sleep or a new lease may have been our own line.
        """
        now, needed, overdue = self._dates.now(), self._needed_at(), self.overdue()
        before, self._spell = self._retried if self._spell == (woke, leased) else {}, (woke, leased)
        self._retried = {each: before.get(each, now) for each in silent & overdue}
        self._missed = {each: at for each, at in self._missed.items() if each in overdue}
        failed = set[bytes]()
        for each, since in self._retried.items() if now < needed + GRACE_SECONDS else ():
            asked_again = needed >= self._missed.setdefault(each, needed) + ASKING_SECONDS
            if now >= since + RETRY_SECONDS[leased] and (leased or asked_again):
                failed.add(each)
        # Guard: test_a_line_that_is_down_before_and_after_a_holiday_costs_no_entry
        # Without it: self.given_up = overdue
        self.given_up = overdue - (dialled - self.given_up - failed)

    def _longer_than(self, seconds: float) -> set[bytes]:
        """Each clock is compared with itself, so one that is steadily wrong makes no difference."""
        wall, ledger = self._dates.wall() - seconds, self._dates.by_ledger() - seconds
        by_ledger = self._since_by_ledger
        return {each for each, since in self.since.items() if since <= wall and by_ledger[each] <= ledger}

    def _load(self, key: bytes) -> dict[bytes, int]:
        with suppress(PeerError):  # It is missing or damaged.
            return dict(_DATES.decode(self._store.get(key) or b""))
        return {}

    def _save(self, key: bytes, dates: dict[bytes, int]) -> None:
        self._store.write({key: encode(sorted(dates.items()))})

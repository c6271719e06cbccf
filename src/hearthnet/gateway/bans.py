"""The hosts that have been discredited since an answer, for whoever would build on it.

The roster would not do, since suspensions end and dropped hosts leave it. Nor would the verdicts' numbers,
which are used again after a recovery that forfeits some. So answers and verdicts are compared by ledger time.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import reduce

from hearthnet.ledger.records import Verdict
from hearthnet.ledger.roster import Change, extend_verdict_chain
from hearthnet.ledger.view import Ledger
from hearthnet.node.verdicts import page_after

# How many verdicts the search for a time first goes back. It then doubles.
FIRST_STEP = 16


@dataclass(frozen=True)
class _Reading:
    """All the bans after the time `since`, among the `count` verdicts that `chain` is the digest of."""

    since: int
    count: int
    chain: bytes
    bans: list[Verdict]


class Bans:
    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self._chain, self._changed = ledger.roster.verdict_chain, ledger.time
        self._last: _Reading | None = None
        ledger.watch(self._note_change)

    async def since(self, time: int) -> list[Verdict] | None:
        """None if the verdicts can't be had now."""
        leased, roster = self._ledger.leased(), self._ledger.roster
        self._note_change(None)
        if leased and time >= self._changed:
            return []
        count, chain = roster.verdict_count, roster.verdict_chain
        last = self._last if self._last and self._last.since <= time and self._last.count <= count else None
        start = last.count if last else await self._number_before(time, count)
        if start is None or (found := await self._read(start, count, leased)) is None:
            return None
        if last and reduce(extend_verdict_chain, found[: count - start], last.chain) != chain:
            self._last = None
            return await self.since(time)
        bans = [*(last.bans if last else ()), *(each for each in found if each.discredits)]
        applied = [ban for ban in bans if ban.seq <= count]
        self._last = _Reading(last.since if last else time, count, chain, applied)
        return [ban for ban in bans if ban.time > time]

    async def _number_before(self, time: int, count: int) -> int | None:
        """No verdict up to it is later than `time`."""
        step = FIRST_STEP
        while step < count:
            if not (page := await page_after(self._ledger, count - step)):
                return None
            if page[0].time <= time:
                return count - step
            step *= 2
        return 0

    async def _read(self, after: int, count: int, leased: bool) -> list[Verdict] | None:
        """A gateway without a lease may have slept through a ban, so it asks for all that there are."""
        found: list[Verdict] = []
        while after < count or not leased:
            if not (page := await page_after(self._ledger, after)):
                return None if page is None or after < count else found
            found += page
            after = page[-1].seq
        return found

    def _note_change(self, changes: Sequence[Change] | None) -> None:
        """No verdict is later than `_changed`, so most questions need no relay."""
        if (chain := self._ledger.roster.verdict_chain) != self._chain:
            self._chain, self._changed = chain, self._ledger.time

"""How much of a gateway's own hearings a median juror has yet to read. A batch keeps that short.

Otherwise it is written faster than it is audited, until overdue cases bar the hosts that write most.

- It takes half of the jurors to hold a batch back. A few slow or silent ones don't, and no one's word does.
- A hearing counts for no more than it has waited, since its juror may have most of it cached.
- Queries that are known to need jurors are left to polls, and their hearings hold back no others.
"""

from collections import defaultdict
from collections.abc import Iterable
from math import inf

from hearthnet.audit.case import Case
from hearthnet.ledger.view import Ledger
from hearthnet.net.runtime import Runtime

# In readings of the prompt that would begin, or in seconds if it is read in less. Half of what makes a juror
# tell polls that it is full.
MOST_READINGS = 1.5
# Adding up the open hearings takes a pass over them.
STANDING_SECONDS = 0.2


class Arrears:
    def __init__(self, runtime: Runtime, ledger: Ledger, cases: Iterable[Iterable[Case]]) -> None:
        """`cases` is a view of the open ones."""
        self._runtime = runtime
        self._ledger = ledger
        self._cases = cases
        self._seconds: dict[str, float] = {}
        self._counted_at = -inf

    def allow(self, model: str, reading: float) -> bool:
        """Whether a batch may begin a query that a median host reads in so many seconds."""
        if (now := self._runtime.now()) >= self._counted_at + STANDING_SECONDS:
            self._counted_at, self._seconds = now, {}
        if model not in self._seconds:
            self._seconds[model] = self._count(model)
        return self._seconds[model] < MOST_READINGS * max(1.0, reading)

    def _count(self, model: str) -> float:
        owed = defaultdict[bytes, float](float)
        for case in (case for cases in self._cases for case in cases):
            if case.transcript.terms.request.model == model and not case.plan.foreseen:
                for juror, summons in case.summonses.items():
                    owed[juror] += 0.0 if summons.finding else min(summons.waited or 0.0, case.reading)
        middle = max(1, (self._ledger.roster.on_hand(model) - 1) // 2)
        return sorted(owed.values(), reverse=True)[middle] if len(owed) > middle else 0.0

"""How much of a gateway's own hearings a median juror has yet to read. A heavy flow keeps that short.

Polls turn full only once jurors are far behind, and then they shut out every user alike. Overdue cases come
later still. So the gateway that brings the work holds back first, by what it has seen itself.

- It takes half of the jurors to hold a flow back. Slow or silent ones don't, and no one's word does.
- A hearing counts for no more than it has waited, since its juror may have most of it cached.
- Queries that are known to need jurors have an account of their own, so they hold back no others.
"""

from collections import defaultdict, deque
from collections.abc import Callable, Iterable
from math import inf

from hearthnet.audit.case import Case
from hearthnet.ledger.thresholds import HELD_LEAD, most_of
from hearthnet.ledger.view import Ledger
from hearthnet.net.runtime import Runtime

# These count readings of the prompt that would begin, or seconds if it is read in less.
# Half of what makes a juror say that it is full, which leaves the other half to light users.
MOST_READINGS = 1.5
# Jurors get a conversation only once it is written. So while they have lately had this much to read, those
# that have just begun count too, or a whole queue would go in whenever they caught up.
LEAST_READINGS, LATELY_READINGS = 0.5, 5
# Adding up the open hearings takes a pass over them.
STANDING_SECONDS = 0.2


class Arrears:
    """One model's. `cases` gives all of the gateway's open ones."""

    def __init__(
        self, runtime: Runtime, ledger: Ledger, model: str, cases: Callable[[], Iterable[Case]]
    ) -> None:
        self._runtime = runtime
        self._ledger = ledger
        self._model = model
        self._cases = cases
        self._seconds = {True: 0.0, False: 0.0}
        """For answers that were known to need jurors, and for the others."""
        self._counted_at = self._behind_until = -inf
        self._begun: deque[tuple[float, float]] = deque()
        """Until when each new conversation counts, and its reading."""

    def allows(self, reading: float, foreseen: bool) -> bool:
        """Whether a heavy flow may begin a query that a median host reads in so many seconds."""
        now, unit, jurors = self._runtime.now(), max(1.0, reading), self._ledger.roster.on_hand(self._model)
        if now >= self._counted_at + STANDING_SECONDS:
            self._counted_at, self._seconds = now, self._count(jurors)
        seconds = self._seconds[foreseen]
        if foreseen and seconds > LEAST_READINGS * unit:
            self._behind_until = now + LATELY_READINGS * unit
        if foreseen and now < self._behind_until:
            readers = 1 + min(HELD_LEAD, most_of(jurors - 1))
            seconds += sum(each for until, each in self._begun if now < until) * readers / max(1, jurors)
        return seconds < MOST_READINGS * unit

    def begin(self, reading: float) -> None:
        """A conversation that needs jurors has gone to its first host."""
        now = self._runtime.now()
        while self._begun and self._begun[0][0] <= now:
            self._begun.popleft()
        self._begun.append((now + max(1.0, reading), reading))

    def _count(self, jurors: int) -> dict[bool, float]:
        owed = {kind: defaultdict[bytes, float](float) for kind in self._seconds}
        for case in (each for each in self._cases() if each.transcript.terms.request.model == self._model):
            for juror, summons in case.summonses.items():
                if not summons.finding:
                    owed[case.plan.foreseen][juror] += min(summons.waited or 0.0, case.reading)
        place = max(1, (jurors - 1) // 2)
        ranked = {kind: sorted(each.values(), reverse=True) for kind, each in owed.items()}
        return {kind: sum(each[place : place + 1]) for kind, each in ranked.items()}

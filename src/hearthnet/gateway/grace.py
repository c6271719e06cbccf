"""How long one query waits for trouble to pass: for an outage, or for the budget that pays for a retry."""

from math import inf

from hearthnet.gateway.outcome import Failure
from hearthnet.gateway.shared import Services

# How long a query waits for an outage to pass. An answer that is under way has more to lose.
GRACE_SECONDS = 3.0
UNDER_WAY_GRACE_SECONDS = 10.0
FIRST_PAUSE_SECONDS = 0.25
# For this long, a relay's want of room for one query shows that others would find none either.
NO_ROOM_SECONDS = 1.0


class Grace:
    def __init__(self, services: Services, deadline: float) -> None:
        self.unpaid: Failure | None = None
        """Why the last upload was wasted, until the budget for retries has paid for another."""
        self._wasted_at = -inf
        """When that was, if no token has come since."""
        self._clock = services.clock
        self._client = services.client
        self._rest = services.ledger.rest
        self._deadline = deadline
        self._seconds = GRACE_SECONDS
        self._outage_since: float | None = None
        self._forgiven = False
        """Whether a host's acceptance has ended an outage, since its last token."""
        self._unpaid_since = inf
        """When it first found that budget spent, since its last token."""

    @property
    def in_outage(self) -> bool:
        return self._outage_since is not None

    def end_outage(self) -> None:
        self._outage_since = None

    def lengthen(self) -> None:
        """Wait as long as an answer that is under way would, which lets the ledger withdraw a dead host."""
        self._seconds = UNDER_WAY_GRACE_SECONDS

    def accepted(self) -> None:
        """That ends an outage, but only once, or hosts that accept and give nothing could hold the query."""
        if self.in_outage and not self._forgiven:
            self._outage_since, self._forgiven = None, True

    def renew(self) -> None:
        """A host has given a token, so the retry that was last paid for was not wasted."""
        if self._wasted_at > -inf and not self.unpaid:
            self._client.budget.refund()
        self._outage_since = self.unpaid = None
        self._wasted_at, self._unpaid_since, self._forgiven = -inf, inf, False

    def pause(self, under_way: bool) -> float | None:
        """The wait before the next try: as long as the outage so far, or None once the grace is spent.

        The first call begins the outage.
        """
        now = self._clock.now()
        since = self._outage_since = now if self._outage_since is None else self._outage_since
        left = min(self._end(since, under_way), self._deadline) - now - FIRST_PAUSE_SECONDS
        if left <= 0:
            return None
        so_far = max(FIRST_PAUSE_SECONDS, now - max(since, self._clock.woke, self._rest.awake_at))
        return min(so_far, UNDER_WAY_GRACE_SECONDS / 2, left + FIRST_PAUSE_SECONDS / 2)

    def wasted(self, cause: Failure) -> None:
        self.unpaid, self._wasted_at = cause, self._clock.now()

    def holds_queue(self) -> bool:
        """While its want of room is news. And after half of its remaining time, to be refused there."""
        now = self._clock.now()
        return not NO_ROOM_SECONDS < now - self._wasted_at < self._deadline - now

    def awaits_budget(self, under_way: bool) -> bool:
        """Whether to go on waiting for it. It is worth that while other queries hear from hosts."""
        now = self._clock.now()
        self._unpaid_since = min(self._unpaid_since, now)
        return now <= self._end(max(self._unpaid_since, self._client.budget.earned_at), under_way)

    def _end(self, since: float, under_way: bool) -> float:
        """No grace begins while the gateway is getting over a pause or a rest of its own."""
        begins = max(since, self._clock.recovered, self._rest.awake_at)
        return begins + (UNDER_WAY_GRACE_SECONDS if under_way else self._seconds)

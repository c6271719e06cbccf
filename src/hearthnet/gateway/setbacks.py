"""Outages that queries have run into before the ledger shows them.

They make the gateway say that it isn't ready, and refuse no query. So the next query can end one.
"""

from math import inf

from hearthnet.gateway import refusals
from hearthnet.gateway.outcome import Failure
from hearthnet.net.runtime import Runtime

# Long enough for a client that obeys Retry-After to be refused again. An idle gateway is then ready again,
# since whoever waits for that would never send the query that shows it.
SHOWN_SECONDS = 2 * refusals.OUTAGE_SECONDS

OUTAGES = (refusals.NO_PATH.code, refusals.NO_HOST.code, refusals.NO_JURY.code)


class Setbacks:
    def __init__(self, runtime: Runtime) -> None:
        self._runtime = runtime
        self._last: dict[str, tuple[float, Failure | None]] = {}
        """For each model, when a query last completed or was refused for an outage, and that refusal."""

    def of(self, model: str) -> Failure | None:
        time, refusal = self._last.get(model, (-inf, None))
        return refusal if self._runtime.now() < time + SHOWN_SECONDS else None

    def clear(self, model: str) -> None:
        """A query has completed, or the ledger shows the outage, and so will show its end."""
        self._last[model] = (self._runtime.now(), None)

    def note(self, model: str, refusal: Failure, arrived: float) -> None:
        """It was one query's bad luck if another has completed since that `arrived`."""
        time, earlier = self._last.get(model, (-inf, None))
        if earlier or time <= arrived:
            self._last[model] = (self._runtime.now(), refusal)

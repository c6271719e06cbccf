"""What a gateway's queries share, and what only all of them together can show."""

from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Protocol

from hearthnet.audit.auditor import Auditor
from hearthnet.gateway import refusals
from hearthnet.gateway.deadlines import Deadlines
from hearthnet.gateway.downlink import Downlink
from hearthnet.gateway.outcome import Failure
from hearthnet.gateway.setbacks import OUTAGES, Setbacks
from hearthnet.ledger.follow.follower import Follower
from hearthnet.net.clock import Clock
from hearthnet.overlay.beat import Beat
from hearthnet.overlay.client.core import Client
from hearthnet.routing.core import Router


class OpenQuery(Protocol):
    @property
    def model(self) -> str: ...

    def fail(self, failure: Failure) -> None: ...

    def doubt(self, in_doubt: Callable[[bytes], bool]) -> None: ...

    def distrust(self, hosts: set[bytes]) -> None: ...


@dataclass(frozen=True, eq=False)
class Services:
    clock: Clock
    deadlines: Deadlines
    ledger: Follower
    client: Client
    router: Router
    auditor: Auditor
    beat: Beat
    unready: Callable[[str], Failure | None]
    setbacks: Setbacks
    downlink: Downlink
    counters: dict[str, float]
    open: dict[OpenQuery, None] = field(default_factory=dict)

    def busy(self) -> bool:
        return bool(self.open)

    def note_failure(self, failure: Failure, model: str, arrived: float, needs_jurors: bool) -> None:
        if failure.code not in OUTAGES:
            return
        if self.unready(model):
            self.setbacks.clear(model)
        # Where only held answers lack jurors, other queries are served.
        elif not (needs_jurors and failure.code == refusals.NO_JURY.code):
            self.setbacks.note(model, failure, arrived)

    def true_cause(self, failure: Failure, model: str, arrived: float, needs_jurors: bool) -> Failure:
        """What to tell the user of a query that has met `failure`."""
        client, models = self.client, self.ledger.roster.models
        # A retired model has no hosts or jurors, and no retry helps. A warning against its text still stands.
        if model not in models and failure.code != refusals.DISPROVED.code:
            return refusals.unknown_model(model, list(models))
        # Those who are left in an outage are soon full, whatever their users send.
        full = failure.cause in (refusals.HOSTS_FULL.cause, refusals.JURORS_FULL.cause)
        if needs_jurors and full and self._jurors_are_away():
            return self.unready(model) or refusals.JURORS_AWAY
        # Requests that go unanswered fill a gateway as its user's load does, and run through its hosts.
        ours = refusals.GATEWAY_FULL.cause, refusals.UPLINK_FULL.cause, refusals.PROCESSOR_FULL.cause
        if failure.cause in ours and client.budget.earned_at < arrived:
            if outage := self.unready(model):
                return outage
            if client.uplink.stalled:
                return refusals.NO_PATH
            if client.checkup.unanswered:
                failure = refusals.NO_HOST
        failure = self._hosts_or_relays(failure, model, arrived)
        # A host of this model has replied meanwhile, so it is as jurors that the others are missed.
        replied = failure is refusals.NO_HOST and client.replied_at.get(model, arrived) > arrived
        if needs_jurors and replied and self.router.hosts.pool(model) and self._jurors_are_away():
            return refusals.NO_JURY
        return failure

    def _jurors_are_away(self) -> bool:
        roster = self.ledger.roster
        pool, unheard = roster.pooled, map(roster.nodes.get, self.client.health.unheard())
        return 3 * sum(node.number in pool for node in unheard if node) > len(pool)

    def _hosts_or_relays(self, failure: Failure, model: str, arrived: float) -> Failure:
        client = self.client
        # Doors' word of absent hosts shows that paths get through, though one dead relay loses many in a row.
        if client.absence_at > max(arrived, client.runtime.now() - refusals.OUTAGE_SECONDS):
            return refusals.NO_HOST if failure is refusals.NO_PATH else failure
        if failure is refusals.NO_HOST and client.lost_paths > 1 and self.router.hosts.pool(model):
            return refusals.NO_PATH
        return failure

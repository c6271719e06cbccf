"""The part of a case that each juror's summons needs: what to send, and what a finding must be about."""

from abc import ABC, abstractmethod

from hearthnet.audit.messages import Hearing, case_digest, opinion_on
from hearthnet.audit.plan import Plan
from hearthnet.ledger.records import Node
from hearthnet.ledger.roster import Roster
from hearthnet.ledger.state.transactions import Opinion, Transaction
from hearthnet.net.bucket import Bucket
from hearthnet.overlay.client.core import Client
from hearthnet.overlay.client.exposure import Exposure
from hearthnet.overlay.wire.transcript import Transcript


def listed_writer(roster: Roster, transcript: Transcript) -> Node | None:
    """A transcript's host, while it is listed under that transcript's model."""
    host = roster.nodes.get(transcript.terms.host)
    return host if host and host.model == transcript.terms.request.model else None


class Brief(ABC):
    patience: float
    """The wait for one juror."""

    def __init__(
        self, client: Client, transcript: Transcript, exposure: Exposure, plan: Plan, pings: Bucket
    ) -> None:
        self.transcript = transcript
        self.statement = transcript.statement(client.ledger.roster.network)
        self.host = transcript.terms.host
        self.epoch = client.ledger.roster.epoch.number
        self.exposure = exposure
        self.plan = plan
        self.pings = pings
        self.held = plan.held
        """Whether a user still waits for the result."""
        self.hearings = 0
        self._client = client
        self._salt = client.runtime.random(32)
        self._accusation: Transaction | None = None

    @property
    def disputed(self) -> bool:
        return self._accusation is not None

    def hearing(self, juror: Node) -> Hearing:
        self.hearings += 1
        placement, urgent = self.plan.placement.for_juror(juror.id), self.held and self.plan.urgent
        unlisted = not listed_writer(self._client.ledger.roster, self.transcript)
        return Hearing(
            self.transcript, self.epoch, self._salt, self._accusation, urgent, placement, unlisted=unlisted
        )

    def opinion(self, finding: Transaction) -> Opinion | None:
        case = case_digest(self._salt, self.statement)
        return opinion_on(self._client.ledger.roster.network, finding, self.epoch, self.host, case)

    @abstractmethod
    def advance(self) -> None: ...

    @abstractmethod
    def recall(self) -> None: ...

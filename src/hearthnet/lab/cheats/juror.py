"""A juror that decides by who is accused."""

from collections.abc import Callable, Container

from hearthnet.audit.juror import Reply
from hearthnet.audit.messages import PETITIONS, Disagreement, Hearing, Preview
from hearthnet.audit.scoring import Graded, Job, nothing
from hearthnet.crypto.signing import SigningKey
from hearthnet.lab.cheats.kinds import Bias
from hearthnet.lab.witness import WitnessedJuror
from hearthnet.ledger.records import Model
from hearthnet.ledger.state.transactions import Opinion
from hearthnet.ledger.view import Ledger
from hearthnet.models.engine import Cancel, Engine, Grade
from hearthnet.net.runtime import Runtime
from hearthnet.net.store import Store
from hearthnet.overlay.client.core import Client


class BiasedJuror(WitnessedJuror):
    def __init__(
        self,
        bias: Bias,
        colluders: Container[bytes],
        runtime: Runtime,
        ledger: Ledger,
        client: Client,
        key: SigningKey,
        store: Store,
        engine_for: Callable[[Model], Engine | None],
    ) -> None:
        super().__init__(runtime, ledger, client, key, store, engine_for)
        self.bias = bias
        self._colluders = colluders

    def on_message(self, payload: bytes, reply: Reply) -> Cancel:
        if self.bias is not Bias.MUTE:
            return super().on_message(payload, reply)
        if isinstance(petition := PETITIONS.decode(payload), Hearing | Preview):
            self._saw(petition)
        return nothing

    def _hear(self, hearing: Hearing, reply: Reply) -> Cancel:
        return nothing if self.bias is Bias.DISCREET and hearing.accusation else super()._hear(hearing, reply)

    def _forward(self, disagreement: Disagreement) -> None:
        """It buries the evidence against other liars."""

    def _grade(self, job: Job, done: Graded, unlisted: bool = False) -> Cancel:
        if job.transcript.terms.host in self._colluders or self.bias in (Bias.LAZY, Bias.DISCREET):
            done(Grade.PASS)
        elif self.bias is Bias.COLLUDE:
            done(Grade.FAIL)
        else:
            return super()._grade(job, done, unlisted)
        return nothing

    def _probe(self, epoch: int, host: bytes, scored: bool) -> None:
        """No one can contradict a probe, so every colluder says that every honest host stalled."""
        if host not in self._colluders and self.bias not in (Bias.LAZY, Bias.MUTE):
            self._report(epoch, host, Opinion.SILENT)

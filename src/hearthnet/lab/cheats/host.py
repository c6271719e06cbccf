"""A real host with a cheating engine and a biased juror."""

from collections.abc import Container
from math import inf

from msgspec.structs import replace

from hearthnet.audit.juror import Juror
from hearthnet.crypto.signing import SigningKey
from hearthnet.host.demand import Demand
from hearthnet.lab.cheats.adversary import Ending, parse
from hearthnet.lab.cheats.engine import CheatingEngine
from hearthnet.lab.cheats.juror import BiasedJuror
from hearthnet.lab.cheats.kinds import BOASTED_SPEED, DELAYS, GREEDY, Flaw, looks_made_up
from hearthnet.lab.witness import EngineFor, WitnessedHost, WitnessedStream
from hearthnet.ledger.records import Genesis, Model
from hearthnet.ledger.roster import on_trial
from hearthnet.ledger.state.ageing import young
from hearthnet.ledger.state.transactions import Application
from hearthnet.models.engine import Engine
from hearthnet.models.profiles import MID
from hearthnet.models.request import Request
from hearthnet.models.standin import StandinEngine
from hearthnet.models.text import estimate_tokens
from hearthnet.net.runtime import Runtime, uniform
from hearthnet.net.store import Store


class _SilentStream(WitnessedStream):
    def on_overdue(self) -> None:
        """It lets the asker wait."""


class CheatingHost(WitnessedHost):
    """Cheats as `kind` says. It answers its challenges honestly, to be let in."""

    def __init__(
        self,
        kind: str,
        colluders: Container[bytes],
        runtime: Runtime,
        genesis: Genesis,
        store: Store,
        key: SigningKey,
        application: Application,
        engine: Engine,
        engine_for: EngineFor,
    ) -> None:
        self._adversary = adversary = parse(kind)
        self._colluders = colluders
        self._answers = 0
        self._young_at = -inf
        """When it last answered under a young key. Gateways may take a lease to learn that it is old."""
        self._spoilt = 0
        if adversary.ending is Ending.HANGS:
            self.stream_class = _SilentStream
        if isinstance(engine, StandinEngine):
            signs = adversary.ending is Ending.SIGNS
            profile = GREEDY if adversary.greedy else engine.profile
            engine = CheatingEngine(runtime, engine.model, profile, self._choose, adversary.boasts, signs)
            engine.dawdles = adversary.flaw in (Flaw.FEIGN, Flaw.AMBUSH)
        elif adversary.flaw is not Flaw.NONE:
            from hearthnet.lab.cheats.llama import corrupt  # It needs the llama extra.

            engine = corrupt(engine, adversary.trick or adversary.flaw.name.lower(), self._choose)
        if adversary.modest:
            application = replace(application, speed=MID.speed)
        elif adversary.boasts:
            application = replace(application, speed=BOASTED_SPEED * application.speed)

        def judging_engine(model: Model) -> Engine | None:
            return engine if model == engine.model else engine_for(model)

        super().__init__(runtime, genesis, store, key, application, engine, judging_engine)
        if adversary.boasts:
            self.demand = Demand(runtime, self.ledger, self.texts, lambda wish: None)

    def make_juror(self, store: Store, engine_for: EngineFor) -> Juror:
        parts = (self.runtime, self.ledger, self.client, self.key, store, engine_for)
        return BiasedJuror(self._adversary.bias, self._colluders, *parts)

    def counters(self) -> dict[str, float]:
        return super().counters() | self.engine.counters | {"cheat_answers": self._spoilt}

    def _choose(self, request: Request) -> Flaw:
        roster = self.ledger.roster
        node = roster.nodes.get(self.key.id)
        if node is None or on_trial(node):
            return Flaw.NONE
        probe, answers = looks_made_up(request), self._answers
        self._answers += 1
        if young(node):
            self._young_at = self.runtime.now()
        turn = sum(message.role == "assistant" for message in request.messages)
        occasion = (
            answers,
            roster.epoch.number,
            estimate_tokens(request),
            turn,
            probe,
            uniform(self.runtime),
            self.runtime.now() > self._young_at + 2 * roster.parameters.lease_seconds,
        )
        flaw = self._adversary.flaw if self._adversary.cheats_on(*occasion) else Flaw.NONE
        self._spoilt += flaw is not Flaw.NONE and not probe
        if self.juror.witness and flaw not in (Flaw.NONE, *DELAYS):
            self.juror.witness.spoils(request)
        return flaw

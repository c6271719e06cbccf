"""A pending host's way to being verified: it answers the ledger's challenge, and shows its jury."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import partial

from hearthnet.audit.messages import NO_FINDING, PETITIONS, Challenge
from hearthnet.audit.prompts import challenge_terms
from hearthnet.crypto.signing import SigningKey
from hearthnet.ledger.jury import jury
from hearthnet.ledger.records import Node
from hearthnet.ledger.roster import Change, on_trial
from hearthnet.ledger.view import Ledger
from hearthnet.models.engine import Answer, Busy, Engine, Generation, Token
from hearthnet.net.runtime import Runtime
from hearthnet.overlay.client.core import Client, Unanswered
from hearthnet.overlay.wire.transcript import Terms, Transcript

# How long the engine may take over the challenge's first token, and a juror over its finding.
PATIENCE_SECONDS = 30.0
FIRST_RETRY_SECONDS = 1.0
LAST_RETRY_SECONDS = 30.0
# The least time that one challenge is kept, so that it can be judged even where epochs are short.
ROUND_SECONDS = 20.0


@dataclass
class _Round:
    """One epoch's challenge."""

    epoch: int
    terms: Terms
    began: float
    generation: Generation | None = None
    tokens: list[Token] = field(default_factory=list)
    payload: bytes = b""
    shown: set[bytes] = field(default_factory=set)
    """The jurors that have given a finding, or are being asked."""


class Admission:
    def __init__(
        self, runtime: Runtime, ledger: Ledger, client: Client, key: SigningKey, engine: Engine
    ) -> None:
        self.counters: dict[str, float] = {"admission_challenges": 0, "admission_rulings": 0}
        self._runtime = runtime
        self._ledger = ledger
        self._client = client
        self._key = key
        self._engine = engine
        self._round: _Round | None = None
        ledger.watch(self._on_advance)

    def _pending(self) -> Node | None:
        """An answer from another model of the same name would convict it."""
        roster, own = self._ledger.roster, self._engine.model
        host, listed = roster.nodes.get(self._key.id), roster.models.get(own.name, own)
        return host if host and on_trial(host) and host.model == own.name and listed == own else None

    def _on_advance(self, changes: Sequence[Change] | None) -> None:
        if self._round and (not self._pending() or self._is_stale(self._round)):
            if self._round.generation:
                self._round.generation.cancel()
            self._round = None
        if self._round:
            self._show(self._round)
        elif self._pending() and self._ledger.leased():
            self._begin()

    def _is_stale(self, round_: _Round) -> bool:
        roster, epoch = self._ledger.roster, round_.epoch
        old = self._runtime.now() > round_.began + ROUND_SECONDS
        return epoch not in roster.epochs or (epoch != roster.epoch.number and old and bool(round_.payload))

    def _begin(self) -> None:
        roster = self._ledger.roster
        terms = challenge_terms(roster, roster.epoch.number, self._key.id, self._engine.model)
        round_ = _Round(roster.epoch.number, terms, self._runtime.now())
        try:
            round_.generation = self._engine.generate(
                terms.request, (), PATIENCE_SECONDS, partial(self._collect, round_)
            )
        except Busy:
            return  # The next head brings another try.
        self._round = round_
        self.counters["admission_challenges"] += 1

    def _collect(self, round_: _Round) -> None:
        generation = round_.generation
        if round_ is not self._round or generation is None:
            return
        round_.tokens += generation.take()
        if generation.broken:
            self._round = None  # The next head brings another try.
        elif generation.finish:
            round_.generation = None
            answer = Answer(
                tuple(round_.tokens), 0, generation.prompt_tokens, generation.finish, generation.marked
            )
            transcript = Transcript.signed(self._ledger.roster.network, self._key, round_.terms, answer)
            round_.payload = PETITIONS.encode(Challenge(transcript, round_.epoch))
            self._show(round_)

    def _show(self, round_: _Round) -> None:
        host = self._pending()
        if host and round_.payload:
            for juror in jury(self._ledger.roster, round_.epoch, host).jurors:
                if juror.id not in round_.shown:
                    round_.shown.add(juror.id)
                    self._ask(round_, juror.id, FIRST_RETRY_SECONDS)

    def _ask(self, round_: _Round, juror_id: bytes, retry: float) -> None:
        juror = self._ledger.roster.nodes.get(juror_id)
        if juror and round_ is self._round:
            done = partial(self._on_reply, round_, juror_id, retry)
            self._client.ask(juror, round_.payload, PATIENCE_SECONDS, done, self._client.exposure())

    def _on_reply(self, round_: _Round, juror_id: bytes, retry: float, reply: bytes | Unanswered) -> None:
        if isinstance(reply, bytes) and reply != NO_FINDING:
            self.counters["admission_rulings"] += 1
        else:
            again = partial(self._ask, round_, juror_id, min(LAST_RETRY_SECONDS, 2 * retry))
            self._runtime.call_later(retry, again)

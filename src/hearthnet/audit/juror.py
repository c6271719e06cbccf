"""The host's side of audits: it rescores other hosts' answers, and probes those that stall.

- It reads only hosts of a model that it judges, and only transcripts that they signed for their own model.
- A host that has left the roster or changed its model is read as a stranger, under any model that it judges.
- It files findings and sends probes only for hosts whose jury it is on. All others share a few lanes.
- It keeps a hash of what it reads, and text and cache if a hearing asks for that, in memory alone.
"""

from collections.abc import Callable, Sequence
from functools import partial
from typing import Protocol

from cachetools import TTLCache
from msgspec.structs import replace

from hearthnet.audit.brief import listed_writer
from hearthnet.audit.clerk import Clerk
from hearthnet.audit.messages import (
    AT_WORK,
    FORGOTTEN,
    FULL,
    NO_FINDING,
    PETITIONS,
    REPLIES,
    Challenge,
    Complaint,
    Disagreement,
    Hearing,
    Ping,
    Poll,
    Preview,
    SignedFinding,
    case_digest,
    opinion_on,
)
from hearthnet.audit.probe import Probe
from hearthnet.audit.prompts import challenge_terms
from hearthnet.audit.scoring import Graded, Job, Scoring, nothing
from hearthnet.audit.vouching import Vouching
from hearthnet.crypto import signing
from hearthnet.crypto.hashing import digest
from hearthnet.crypto.signing import SigningKey
from hearthnet.ledger.jury import Jury, admission_case, jury
from hearthnet.ledger.records import Model, Node, Role, Standing
from hearthnet.ledger.roster import Change, Watched, is_admitted, on_trial
from hearthnet.ledger.state.transactions import Finding, Opinion, Transaction
from hearthnet.ledger.view import Ledger
from hearthnet.models.engine import Cancel, Engine, Grade
from hearthnet.models.placement import Placement
from hearthnet.models.request import Request
from hearthnet.net.bucket import Bucket
from hearthnet.net.runtime import PeerError, Runtime, uniform
from hearthnet.net.store import Store
from hearthnet.overlay.client.core import Client
from hearthnet.overlay.wire.history import HeldHistories
from hearthnet.overlay.wire.transcript import Transcript

Reply = Callable[[bytes], object]

# Limits on the probes that complaints cause, since anyone can complain: a gap for a host, a rate for all.
COMPLAINT_GAP_SECONDS = 30.0
COMPLAINT_PROBE_RATE = 0.05
COMPLAINT_PROBE_BURST = 8
# Hosts that may be probed at once. A juror sits on about as many juries as a jury has seats.
MAX_PROBES = 64
# The time over which a jury spreads the probes that the ledger asks for, so that they don't make a host busy.
PROBE_SPREAD_SECONDS = 3.0

# A gateway may learn of an epoch first. So many of its hearings wait this long for the juror to learn of it.
MAX_EARLY = 8
CATCH_UP_SECONDS = 0.5

# Anyone may have chosen the request of a hearing, and no one that of a challenge.
_HEARING = {
    Grade.PASS: Opinion.PASS,
    Grade.DOUBT: Opinion.DOUBT,
    Grade.SLIP: Opinion.DOUBT,
    Grade.DRIFT: Opinion.BLUNDER,  # So the gateway shows it to the whole jury, which a suspension needs.
    Grade.BLUNDER: Opinion.BLUNDER,
    Grade.GROSS_SLIP: Opinion.BLUNDER,
    Grade.FAIL: Opinion.FAIL,
}
_CHALLENGE = _HEARING | {
    Grade.PASS: Opinion.ADMIT,
    Grade.DRIFT: Opinion.DOUBT,
    Grade.SLIP: Opinion.FAIL,
    Grade.GROSS_SLIP: Opinion.FAIL,
}
# The one lane of all unknown hosts, and uninvited ones that are not yet verified, since identities are free.
_UNINVITED_LANE = b"uninvited"
# The lanes for members whose jury it is not on, and as many for the uninvited. A secret of its own assigns
# them, so a host's flood meets each other host's hearings at one juror in so many.
READING_LANES = 32


class ListedTexts(Protocol):
    """As `host.borrowed.Borrowed`."""

    def copy(self, key: bytes) -> Request | None: ...

    def fetch(self, key: bytes, ready: Callable[[], object]) -> Cancel | None: ...

    def pin(self, request: Request, placement: Placement) -> None: ...


class Juror:
    """Its host sets `texts`, and writes with the same `histories`, since any juror may become the writer."""

    texts: ListedTexts

    def __init__(
        self,
        runtime: Runtime,
        ledger: Ledger,
        client: Client,
        key: SigningKey,
        store: Store,
        engine_for: Callable[[Model], Engine | None],
    ) -> None:
        self.counters: dict[str, float] = {"audit_declined": 0, "audit_probes": 0}
        self.counters.update({_counter(opinion): 0 for opinion in Opinion})
        self._runtime = runtime
        self._ledger = ledger
        self._client = client
        self._key = key
        self._secret = runtime.random(32)
        self._engine_for = engine_for
        self._clerk = Clerk(runtime, ledger, key, store)
        self.vouching = Vouching(runtime, ledger, key)
        self._scoring = Scoring(runtime, self.counters)
        self.histories = HeldHistories(runtime)
        self._fetching: dict[int, Transcript] = {}
        """Those of the hearings that wait for a listed text."""
        self._early: dict[Cancel, None] = {}
        """What takes up each hearing of an epoch that this juror has yet to see."""
        self._probing: dict[bytes, dict[int, None]] = {}
        """The hosts being probed, each with the epochs whose juries want the result."""
        self._complained: TTLCache[bytes, bool] = TTLCache(MAX_PROBES, COMPLAINT_GAP_SECONDS, runtime.now)
        self._complaints = Bucket(COMPLAINT_PROBE_RATE, COMPLAINT_PROBE_BURST, runtime.now())
        ledger.watch(self._on_advance)

    def on_message(self, payload: bytes, reply: Reply) -> Cancel:
        """Handle one petition, and call `reply` once, unless it is cancelled first.

        Raises PeerError if the petition is malformed or forged.
        """
        match PETITIONS.decode(payload):
            case Hearing() | Preview() as petition:
                return self._fetch_text(petition, reply)
            case Challenge(transcript, epoch):
                return self._examine(transcript, epoch, reply)
            case Disagreement() as disagreement:
                self._forward(disagreement)
            case Complaint(host):
                self._on_complaint(host)
            case Ping(statement) if self._is_at_work(statement):
                reply(AT_WORK)
                return nothing
            case Poll(model, tokens) if (engine := self._engine(model)) and engine.is_behind(tokens):
                reply(FULL)
                return nothing
        reply(NO_FINDING)
        return nothing

    def _engine(self, name: str) -> Engine | None:
        model = self._ledger.roster.models.get(name)
        return self._engine_for(model) if model else None

    def _is_at_work(self, statement: bytes) -> bool:
        # A statement covers the whole prompt, so only its signature names a transcript that lacks a part.
        lacking = ((each.terms.host, statement, each.signature) for each in self._fetching.values())
        return self._scoring.holds(statement) or any(signing.verify(*signed) for signed in lacking)

    def _fetch_text(self, petition: Hearing | Preview, reply: Reply) -> Cancel:
        def ready() -> None:
            self._fetching.pop(id(petition), None)
            try:
                stops.append(self._restore(petition, reply))
            except PeerError:
                self._decline(reply)

        def cancel() -> None:
            self._fetching.pop(id(petition), None)
            stops[-1]()

        key = petition.omitted.listed if petition.omitted else None
        if not (key and (stop := self.texts.fetch(key, ready))):
            return self._restore(petition, reply)
        stops = [stop]
        if isinstance(petition, Hearing):
            self._fetching[id(petition)] = petition.transcript
        return cancel

    def _restore(self, petition: Hearing | Preview, reply: Reply) -> Cancel:
        salt = petition.placement.salt
        if not (terms := self.histories.restore(petition.terms, salt, petition.omitted, self.texts.copy)):
            reply(FORGOTTEN)
        elif isinstance(petition, Hearing):
            whole = replace(petition.transcript, terms=terms)
            # Guard: test_a_juror_that_learns_of_an_epoch_after_the_gateway_is_sent_nothing_again
            # Without it: hear = self._hear
            hear = self._catch_up if petition.epoch == self._ledger.roster.epoch.number + 1 else self._hear
            return hear(replace(petition, transcript=whole, omitted=None), reply)
        else:
            self.histories.note(terms, salt, ())
            if engine := self._engine(terms.request.model):
                engine.read_ahead(terms.request, petition.placement)
            reply(NO_FINDING)
        return nothing

    def _catch_up(self, hearing: Hearing, reply: Reply) -> Cancel:
        def resume() -> None:
            cancel()
            stops.append(self._hear(hearing, reply))

        def cancel() -> None:
            self._early.pop(resume, None)
            stops[-1]()

        self._authenticate(hearing.transcript)
        self._ledger.hurry()
        if len(self._early) >= MAX_EARLY:
            return self._decline(reply)
        self._early[resume] = None
        stops: list[Cancel] = [self._runtime.call_later(CATCH_UP_SECONDS, resume).cancel]
        return cancel

    def _hear(self, hearing: Hearing, reply: Reply) -> Cancel:
        transcript, epoch, accusation = hearing.transcript, hearing.epoch, hearing.accusation
        if hearing.unlisted and not listed_writer(self._ledger.roster, transcript):
            return self._hear_unlisted(hearing, reply)
        if not (seat := self._seat(epoch, transcript.terms.host, or_bench=True)):
            return self._decline(reply)
        host, its_jury = seat
        on_jury = its_jury.includes(self._key.id)
        statement = self._authenticate(transcript)
        self.histories.note(transcript.terms, hearing.placement.salt, transcript.answer.tokens)
        case = case_digest(hearing.salt, statement)
        lane = host.id if is_admitted(host) else _UNINVITED_LANE
        # Guard: test_hosts_whose_jury_a_juror_is_not_on_share_a_few_lanes
        if not on_jury:
            lane = self._reading_lane(host)
        elif (
            accusation
            and its_jury.includes(accusation.signer)
            and opinion_on(self._ledger.roster.network, accusation, epoch, host.id, case) is Opinion.FAIL
        ):
            lane = b"accuser" + accusation.signer
        job = Job(transcript, statement, lane, hearing.held, hearing.placement, on_jury=on_jury)

        def find(grade: Grade | None) -> None:
            if grade is Grade.PASS and on_jury:
                self.vouching.passed(epoch, host, transcript)
            if grade is None and self._scoring.is_full(job):
                self._decline(reply, FULL)
            else:
                self._find(epoch, host.id, case, _HEARING, reply, grade, on_jury)
            if grade:
                self.texts.pin(transcript.terms.request, hearing.placement)

        return self._grade(job, find)

    def _hear_unlisted(self, hearing: Hearing, reply: Reply) -> Cancel:
        """Its finding can release an answer that another host continued, and is not filed."""
        roster, terms, epoch = self._ledger.roster, hearing.terms, hearing.epoch
        if not self._sits(epoch, terms.request.model):
            return self._decline(reply)
        statement = self._authenticate(hearing.transcript)
        case = case_digest(hearing.salt, statement)
        host = roster.former.get(terms.host) or roster.nodes.get(terms.host)
        # Guard: test_a_flood_under_free_keys_fails_no_answer_whose_first_host_has_left
        # Without it: lane = _UNINVITED_LANE
        lane = self._reading_lane(host) if host and is_admitted(host) else _UNINVITED_LANE
        # Anyone can sign such a transcript, so it gets no place in the cache.
        job = Job(hearing.transcript, statement, lane, hearing.held, on_jury=False)
        find = partial(self._find, epoch, terms.host, case, _HEARING, reply, on_jury=False)
        return self._grade(job, find, unlisted=True)

    def _reading_lane(self, host: Node) -> bytes:
        share = digest(b"reading lane", self._secret, host.operator)[0] % READING_LANES
        return b"reading" + bytes((host.member, share))

    def _examine(self, transcript: Transcript, epoch: int, reply: Reply) -> Cancel:
        roster, terms, answer = self._ledger.roster, transcript.terms, transcript.answer
        seat = self._seat(epoch, terms.host)
        if not seat or not on_trial(seat[0]) or seat[0].model not in roster.models:
            return self._decline(reply)
        # Guard: test_a_newcomer_cant_choose_its_own_challenge
        if terms != challenge_terms(roster, epoch, terms.host, roster.models[seat[0].model]):
            raise PeerError("not this host's challenge")
        if answer.start or answer.finish is None:
            raise PeerError("a challenge must be answered whole")
        statement = self._authenticate(transcript)

        def find(grade: Grade | None) -> None:
            passed = grade is Grade.PASS
            case = admission_case(terms.request.model) if passed else case_digest(terms.attempt, statement)
            self._find(epoch, terms.host, case, _CHALLENGE, reply, grade)

        # The host will ask again, and the grade is remembered, so this work is never wasted.
        member = seat[0].member
        lane = b"challenge" + terms.host if member else _UNINVITED_LANE
        self._grade(Job(transcript, statement, lane, from_ledger=member), find)
        return nothing

    def _seat(self, epoch: int, host_id: bytes, or_bench: bool = False) -> tuple[Node, Jury] | None:
        """The host and its jury, if this juror is on it and the host can still be judged."""
        roster = self._ledger.roster
        host = roster.nodes.get(host_id)
        if host is None or epoch > roster.epoch.number:
            self._ledger.hurry()
            return None
        if host.role is not Role.HOST or host.standing is Standing.DROPPED:
            return None
        its_jury = jury(roster, epoch, host)
        if its_jury.includes(self._key.id):
            return host, its_jury
        # Guard: test_a_host_outside_the_pool_reads_no_answer
        if not (or_bench and self._sits(epoch, host.model)):
            return None
        return None if host.standing is Standing.PENDING else (host, its_jury)

    def _sits(self, epoch: int, model: str) -> bool:
        """Whether this host is in the pool that judges a model's answers of this epoch."""
        roster = self._ledger.roster
        me, then = roster.nodes.get(self._key.id), roster.epochs.get(epoch)
        return bool(me and then and me.number in then.pool(model))

    def _authenticate(self, transcript: Transcript) -> bytes:
        statement = transcript.statement(self._ledger.roster.network)
        # Guard: test_forged_transcripts_are_never_scored
        if not signing.verify(transcript.terms.host, statement, transcript.signature):
            raise PeerError("the host did not sign this transcript")
        return statement

    def _grade(self, job: Job, done: Graded, unlisted: bool = False) -> Cancel:
        roster, terms = self._ledger.roster, job.transcript.terms
        host = roster.nodes.get(terms.host)
        model = roster.models.get(host.model if host and not unlisted else terms.request.model)
        # Any other model would have to be fetched and opened. Other weights would fail an honest answer.
        # Guard: test_a_juror_hears_a_host_only_under_that_hosts_own_model
        if model and (terms.request.model, terms.weights) != (model.name, model.digest):
            model = None
        if model and (engine := self._engine_for(model)):
            return self._scoring.score(engine, job, done)
        done(None)
        return nothing

    def _find(
        self,
        epoch: int,
        host: bytes,
        case: bytes,
        opinions: dict[Grade, Opinion],
        reply: Reply,
        grade: Grade | None,
        on_jury: bool = True,
    ) -> None:
        if grade is None:
            self._decline(reply)
            return
        # Guard: test_a_drift_suspends_its_host_though_the_epoch_takes_no_more_blunders
        if grade is Grade.DRIFT and on_jury:
            self._report(epoch, host, Opinion.PROBE_DOUBT)
        self.counters[_counter(opinions[grade])] += 1
        finding, network = Finding(epoch, host, case, opinions[grade]), self._ledger.roster.network
        signed = self._clerk.file(finding) if on_jury else Transaction.signed(network, self._key, finding)
        reply(REPLIES.encode(SignedFinding(signed)))

    def _decline(self, reply: Reply, why: bytes = NO_FINDING) -> Cancel:
        self.counters["audit_declined"] += 1
        reply(why)
        return nothing

    def _forward(self, disagreement: Disagreement) -> None:
        self._clerk.forward(disagreement)

    def _on_complaint(self, host: bytes) -> None:
        epoch = self._ledger.roster.epoch.number
        if host in self._complained or not self._seat(epoch, host):
            return
        if self._complaints.take(1, self._runtime.now()):
            self._complained[host] = True
            self._probe(epoch, host, scored=False)

    def _on_advance(self, changes: Sequence[Change] | None) -> None:
        while changes and self._early:
            next(iter(self._early))()
        for watched in (change for change in changes or () if isinstance(change, Watched)):
            host = self._ledger.roster.numbered.get(watched.number)
            if host and self._seat(watched.epoch, host.id):
                probe = partial(self._probe, watched.epoch, host.id, scored=True)
                self._runtime.call_later(PROBE_SPREAD_SECONDS * uniform(self._runtime), probe)

    def _probe(self, epoch: int, host: bytes, scored: bool) -> None:
        if host in self._probing:
            self._probing[host][epoch] = None
        elif len(self._probing) < MAX_PROBES:
            self._probing[host] = {epoch: None}
            self.counters["audit_probes"] += 1
            score = self._grade_probe if scored else None
            Probe(self._client, host, score, partial(self._probed, host)).start()

    def _grade_probe(self, transcript: Transcript, done: Graded) -> None:
        statement = transcript.statement(self._ledger.roster.network)
        self._grade(Job(transcript, statement, b"probe" + transcript.terms.host, from_ledger=True), done)

    def _probed(self, host: bytes, opinion: Opinion | None) -> None:
        for epoch in self._probing.pop(host):
            if opinion:
                self._report(epoch, host, opinion)

    def _report(self, epoch: int, host: bytes, opinion: Opinion) -> None:
        self.counters[_counter(opinion)] += 1
        # No other juror can contradict it, so its case needs no name that they could agree on.
        self._clerk.file(Finding(epoch, host, self._runtime.random(32), opinion))


def _counter(opinion: Opinion) -> str:
    return f"audit_found_{opinion.name.lower()}"

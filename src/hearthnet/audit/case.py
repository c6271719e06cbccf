"""One transcript on its way through its jurors, as the gateway that drew it sees it.

- They are the host's jury, or its whole bench if a user waits for the answer.
- They are those of the epoch in which the case opens, so an answer of any age can be heard.
- A juror counts only while it has its seat.
- Silence and refusals decide nothing. A case that jurors leave alone is stalled, and ends undecided. Only one
  with a fail goes on then, until it is decided or the epoch changes. The `Docket` has it filed again.
- Time in which no juror could have answered, for a closure or for trouble of our own, doesn't stall it.
"""

from collections.abc import Callable
from functools import cache
from math import inf
from statistics import median_high, median_low

from hearthnet.audit.escalation import JurorState, Result, Stage, contradicts, reading, stage
from hearthnet.audit.messages import PETITIONS, Disagreement, Hearing, case_digest, opinion_on
from hearthnet.audit.plan import Plan
from hearthnet.audit.scoring import bytes_to_keep, tokens_to_score
from hearthnet.audit.summons import Summons
from hearthnet.crypto.hashing import digest
from hearthnet.ledger.jury import Jury, bench, in_session, jury, most_readers, pass_mark
from hearthnet.ledger.records import Node, Standing
from hearthnet.ledger.state.transactions import MAX_SIDES, Opinion, Transaction
from hearthnet.ledger.thresholds import HELD_LEAD
from hearthnet.models.placement import UNPLACED
from hearthnet.net.bucket import Bucket
from hearthnet.overlay.client.core import Client
from hearthnet.overlay.client.exposure import Exposure
from hearthnet.overlay.client.uplink import QUEUE_SECONDS
from hearthnet.overlay.wire.transcript import Transcript

# The wait for a juror before others are asked too: these seconds, plus so many of a median juror's prefills.
PATIENCE_SECONDS = 4.0
PATIENCE_PREFILLS = 4
# A juror that is late is still counted on until it has taken this many times as long as half of the others,
# or so many such waits. When all are slow they are busy, and asking more would make them slower.
PACE_FACTOR = 4
PACE_WAITS = 3
# How many such waits make a case overdue: enough for two jurors in a row to have let it wait.
OVERDUE_FACTOR = 2
# A case is stalled after this long without a finding on its way, or after so many waits in all, since a juror
# can say for ever that it is at work.
IDLE_SECONDS = 30.0
LONGEST_WAITS = 30
TICK_SECONDS = 1.0
# Doors miss their hosts this long before the ledger closes the network for it, at most.
CLOSING_SECONDS = 8.0
# An answer that can't start over waits for longer, until the ledger has surely withdrawn a dead juror.
WITHDRAWAL_SECONDS = 16.0
# A network reopens with two fifths of its jurors. A case waits this long for the rest, who may come first in
# its order.
REOPENING_SECONDS = 3.0
# The jurors who are asked to put a disagreement on the ledger. One honest one is enough.
CLERKS = 3


class Case:
    """Nothing happens until the first `advance`. `changed` is called after every step."""

    def __init__(
        self,
        client: Client,
        transcript: Transcript,
        exposure: Exposure,
        plan: Plan,
        pings: Bucket,
        counts_on: Callable[[Node], bool],
        changed: Callable[["Case"], object],
    ) -> None:
        roster = client.ledger.roster
        self.transcript = transcript
        self.statement = transcript.statement(roster.network)
        self.host = transcript.terms.host
        self.size = bytes_to_keep(transcript)
        self.exposure = exposure
        self.pings = pings
        self.held = plan.held
        """Whether a user waits for the result."""
        self.patience = PATIENCE_SECONDS
        self.stage = Stage(plan.lead)
        self.summonses: dict[bytes, Summons] = {}
        self.hearings = 0
        self.stalled = False
        self.withdrawn = False
        """Whether it was closed only because its user left, before anything spoke against the host."""
        self.may_lift = plan.held and plan.lead >= HELD_LEAD
        """Whether its pass may end the host's probation. Not if it is older than that."""
        self.convicts = True
        """Whether its jurors were the host's jury, at the last step."""
        self.referred = False
        """Whether the jury has been given a case of its own."""
        self.plan = plan
        # Guard: test_a_jury_full_of_colluders_passes_no_forgery
        # Without it: self._body = jury
        self._body = bench if plan.held else jury
        self._rank = cache(plan.rank)
        self._client = client
        self._counts_on = counts_on
        self._changed = changed
        self.epoch = roster.epoch.number
        self._opened = self._waiting_since = client.runtime.clock.running()
        self._spent = self._idle = 0.0
        self._closing = WITHDRAWAL_SECONDS if plan.shown else CLOSING_SECONDS
        """For how much longer absent jurors are taken for an outage that the ledger has yet to see."""
        self._adjourned = 0.0
        """For how much longer the jury must be in session before the case goes on."""
        self._reopened = -inf
        """When it last went on after that."""
        self._tick = client.runtime.call_later(TICK_SECONDS, self._on_tick)
        self._salt = client.runtime.random(32)
        self._digest = case_digest(self._salt, self.statement)
        self._accusation: Transaction | None = None
        host = roster.nodes.get(self.host)
        jurors = self._body(roster, self.epoch, host).jurors if host else ()
        # Only those barred by now are passed over. Colluding relays could have others barred, by failing.
        self._barred = {juror.id for juror in jurors if not exposure.may_read(juror)}
        self._fresh = b""
        self._in_pace: set[bytes] = set()
        """The late jurors that were still counted on at the last step."""
        self._states: list[JurorState] = []
        """Of those who may read it, at the last step."""
        # Ties go by a lot apart from the order's, or those asked first would not be equally likely.
        allowed = [juror for juror in jurors if plan.asked_last and juror.id not in self._barred]
        by_speed = sorted(allowed, key=lambda juror: (juror.speed, digest(b"spared", plan.seed, juror.id)))
        self._asked_last = {juror.id for juror in by_speed[: int(plan.asked_last * len(by_speed))]}
        order = self._in_order(jurors)
        if plan.fresh and (others := [juror.id for juror in order[plan.lead - 1 :]]):
            self._fresh = min(others, key=lambda juror: digest(b"fresh juror", plan.fresh, juror))
        if jurors:
            # The median, because a juror could claim any speed to hold a case up.
            speed = max(1, median_high(juror.speed for juror in jurors))
            model = roster.models.get(transcript.terms.request.model)
            self.patience += PATIENCE_PREFILLS * tokens_to_score(transcript, model) / speed

    @property
    def closed(self) -> bool:
        return not self.stage.width

    @property
    def disputed(self) -> bool:
        return self._accusation is not None

    @property
    def doubted(self) -> bool:
        """Whether any juror has spoken against the answer."""
        return any(each.state in (JurorState.FAIL, JurorState.DOUBT) for each in self.summonses.values())

    @property
    def result(self) -> Result | None:
        """What it has shown of its host."""
        return self.stage.result or (Result.UNDECIDED if self.stalled else None)

    @property
    def reply(self) -> Result | None:
        """What a user who waits for it is told, once there is anything to tell."""
        if self._awaits_closure and not (self.closed or self.stalled):
            return None
        return self.result

    @property
    def _awaits_closure(self) -> bool:
        enough = 1 if self.plan.shown and not self.doubted else HELD_LEAD
        deserted = self.stage.result is Result.UNDECIDED and self._states.count(JurorState.ABSENT) >= enough
        return self.held and deserted and self._closing > 0

    @property
    def overdue(self) -> bool:
        late = self._client.runtime.clock.running() > self._opened + OVERDUE_FACTOR * self.patience
        return late and not self.stage.cleared

    @property
    def held_up_here(self) -> bool:
        """Whether it is overdue with a hearing still behind our own uplink."""
        return self.overdue and any(summons.queued for summons in self.summonses.values())

    @property
    def bars_host(self) -> bool:
        """Once it is stalled or filed again, it takes a jury's fail to keep the host out of use."""
        if self.stalled or self.plan.filings > 1:
            return self.stage.result is Result.FAILED
        # A closure makes every case overdue, and each host would wait for the last of its own.
        fresh = self._client.runtime.clock.running() < self._reopened + OVERDUE_FACTOR * self.patience
        # A held answer can't complete meanwhile, and a line of them at our uplink is no fault of hosts.
        # Queries that are known to need jurors wait for that line. Only barring hosts limits the others.
        limited = self.held and self.plan.foreseen
        # Guard: test_a_batch_of_checked_answers_on_a_home_link_leaves_the_hosts_to_other_queries
        if limited and self.held_up_here and self._client.uplink.background_seconds > QUEUE_SECONDS:
            return self.stage.accused
        return self.stage.accused or (self.overdue and not fresh)

    def advance(self) -> None:
        """Act on the findings so far, and on the roster as it is now."""
        if self.closed:
            return
        roster = self._client.ledger.roster
        host = roster.nodes.get(self.host)
        model = self.transcript.terms.request.model
        over = self.epoch < roster.epoch.number if self.stalled else self.epoch not in roster.epochs
        # Jurors hear a host only under its own model.
        if not host or over or model != host.model or model not in roster.models:
            self.close()
            return
        if not in_session(roster, host.model):
            self._adjourned = REOPENING_SECONDS  # Whoever is left is no jury.
        if self._adjourned > 0:
            return
        its_jury = self._body(roster, self.epoch, host)
        order = self._in_order(its_jury.jurors)
        mark = pass_mark(roster, self.epoch, host, its_jury, order, self.plan.lead)
        del order[most_readers(roster) :]
        self.convicts, self._in_pace = its_jury.convicts, self._keeping_pace()
        states = self._states = [self._state_of(juror) for juror in order]
        fails = self._findings(its_jury, JurorState.FAIL) if self.convicts else []
        self._accusation = fails[0] if fails else None
        now = stage(states, its_jury, mark) if self.convicts else reading(states, mark)
        if host.standing is Standing.DROPPED and now.width:
            now = Stage(0, Result.FAILED if now.accused else now.result or Result.UNDECIDED)
        # Jurors who come earlier in the order may have returned, and then an upload can be saved.
        for place, juror in () if fails else enumerate(order[now.width :], now.width):
            if (summons := self.summonses.get(juror.id)) and summons.unsent:
                summons.withdraw()
                states[place] = self._state_of(juror)
        unasked = [
            juror
            for juror, state in zip(order[: now.width], states, strict=False)
            if state is JurorState.UNASKED
        ]
        unasked = unasked if fails else unasked[: self._may_ask(states, mark.lead)]
        for juror in unasked:
            # Where one juror is absent more may be, and a ping finds that out without the upload.
            ping_first = juror.id in self.summonses or JurorState.ABSENT in states
            if juror.id not in self.summonses:
                self.summonses[juror.id] = Summons(self._client, self, juror, self._counts_on(juror))
            self.summonses[juror.id].send(ping_first)
        if any(self.summonses[juror.id].state is JurorState.MISSING for juror in unasked):
            self.advance()
            return
        if fails and not now.width:
            self._report_disagreement(its_jury)
        self._enter(now)

    def recall(self) -> None:
        """An absent juror is back. So may they all be, and then the first few of them are enough."""
        self._waiting_since, self._idle = self._client.runtime.clock.running(), 0.0
        for summons in self.summonses.values():
            if summons.state is JurorState.ABSENT:
                summons.withdraw()
        self.advance()

    def close(self) -> None:
        """End the case as it stands."""
        self._enter(Stage(0, self.stage.result or Result.UNDECIDED, self.stage.accused))

    def hearing(self, juror: Node) -> Hearing:
        self.hearings += 1
        kept = juror.id != self._fresh and not self.disputed
        placement = self.plan.placement.for_juror(juror.id) if kept else UNPLACED
        urgent = self.held and not self.plan.spare
        return Hearing(self.transcript, self.epoch, self._salt, self._accusation, urgent, placement)

    def opinion(self, finding: Transaction) -> Opinion | None:
        return opinion_on(self._client.ledger.roster.network, finding, self.epoch, self.host, self._digest)

    def _on_tick(self) -> None:
        """Time is counted in ticks, so a pause of ours is one."""
        client = self._client
        self._tick = client.runtime.call_later(TICK_SECONDS, self._on_tick)
        ledger, model = client.ledger, self.transcript.terms.request.model
        if not (client.connected and ledger.leased() and in_session(ledger.roster, model)):
            return
        if self._adjourned > 0:
            self._adjourned -= TICK_SECONDS
            ledger.hurry()  # A juror that we hear of later gets its upload behind all other cases'.
            if self._adjourned <= 0:
                self._reopened = client.runtime.clock.running()
                self.recall()
            return
        self._spent += TICK_SECONDS
        if not any(summons.expected for summons in self.summonses.values()):
            self._idle += TICK_SECONDS
        waited = self._idle >= IDLE_SECONDS or self._spent >= LONGEST_WAITS * self.patience
        # Guard: test_a_case_that_no_juror_can_grade_ends_and_its_host_is_used_again
        if not self.stalled and (waited or self.exposure.stranded):
            self._stall()
        elif self._awaits_closure:
            self._closing -= TICK_SECONDS
            ledger.hurry()
            self._changed(self)
        elif self._in_pace and self._in_pace != self._keeping_pace():
            self.advance()

    def _stall(self) -> None:
        self.stalled = True
        if self.disputed:
            self._changed(self)
        else:
            self.close()

    def _state_of(self, juror: Node) -> JurorState:
        if juror.id in self._in_pace:
            return JurorState.AWAITED
        return summons.state if (summons := self.summonses.get(juror.id)) else JurorState.UNASKED

    def _keeping_pace(self) -> set[bytes]:
        heard = {juror: each for juror, each in self.summonses.items() if each.waited is not None}
        if len(heard) < 2 or self.disputed or not self.plan.held:
            return set()
        usual = median_low(each.seconds if each.finding else inf for each in heard.values())
        longest = min(PACE_FACTOR * usual, PACE_WAITS * self.patience)
        return {juror for juror, each in heard.items() if each.late and (each.waited or 0) < longest}

    def _may_ask(self, states: list[JurorState], lead: int) -> int:
        """How many more jurors an undisputed case may ask now.

        At first, as many hearings may be open as the lead. Each finding allows two more, since it shows that
        jurors can answer. Each patience spent waiting allows only one, since asking more slow jurors makes
        them slower. An outage allows none, or its end would send the transcript to half of the jury.
        """
        rounds = round((self._client.runtime.clock.running() - self._waiting_since) / self.patience)
        findings = sum(map(states.count, (JurorState.PASS, JurorState.DOUBT, JurorState.FAIL)))
        unanswered = states.count(JurorState.AWAITED) + states.count(JurorState.MISSING)
        return max(0, lead + 2 * findings + rounds - unanswered)

    def _in_order(self, jurors: tuple[Node, ...]) -> list[Node]:
        def rank(juror: Node) -> tuple[bool, bool, bytes]:
            return juror.id != self._fresh, juror.id in self._asked_last, self._rank(juror.id)

        return sorted((juror for juror in jurors if juror.id not in self._barred), key=rank)

    def _findings(self, its_jury: Jury, state: JurorState) -> list[Transaction]:
        seated = (self.summonses.get(juror.id) for juror in its_jury.jurors)
        return [each.finding for each in seated if each and each.finding and each.state is state]

    def _report_disagreement(self, its_jury: Jury) -> None:
        passes, fails = self._findings(its_jury, JurorState.PASS), self._findings(its_jury, JurorState.FAIL)
        if not contradicts(its_jury, len(passes), len(fails)):
            return
        client, payload = self._client, PETITIONS.encode(Disagreement((*fails, *passes)[:MAX_SIDES]))
        winners = {finding.signer for finding in max(passes, fails, key=len)}
        for clerk in [juror for juror in self._in_order(its_jury.jurors) if juror.id in winners][:CLERKS]:
            client.ask(clerk, payload, PATIENCE_SECONDS, lambda reply: None, self.exposure)

    def _enter(self, now: Stage) -> None:
        self.stage = now
        if self.closed:
            self._tick.cancel()
            for summons in self.summonses.values():
                summons.cancel()
        self._changed(self)
        if self.closed:
            # They refer back to the case, which would keep its prompt in memory until a full collection.
            self.summonses = {}

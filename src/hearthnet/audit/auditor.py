"""The gateway's side of audits: it draws answers, runs their cases, and says which hosts to avoid."""

from collections.abc import Callable, Sequence
from dataclasses import replace
from functools import partial
from math import inf
from statistics import median_low

from cachetools import TTLCache

from hearthnet.audit.brief import listed_writer
from hearthnet.audit.case import PACE_FACTOR, PATIENCE_SECONDS, REPLACING_SECONDS, Case
from hearthnet.audit.circles import Circle
from hearthnet.audit.deadlocks import Deadlocks
from hearthnet.audit.docket import Docket, Filing
from hearthnet.audit.escalation import DOUBTS_LEAD, PANEL_MAJORITY, Result
from hearthnet.audit.lottery import Lottery
from hearthnet.audit.messages import PETITIONS, Complaint, Hearing
from hearthnet.audit.plan import DRAWN_LEAD, SPARED_SHARE, Order, Plan
from hearthnet.audit.polls import Polls
from hearthnet.audit.previews import first_jurors, send_previews
from hearthnet.audit.probation import Probation, Probations
from hearthnet.audit.steps import Step, Steps
from hearthnet.audit.trusted import TrustedCase, lack_of_trusted
from hearthnet.crypto.hashing import digest
from hearthnet.ledger.jury import jury, may_spare, pool_of, readers_can_suspend
from hearthnet.ledger.records import Age, Node
from hearthnet.ledger.refusals import lack_of_readers
from hearthnet.ledger.roster import Change, serving
from hearthnet.ledger.state.ageing import CHECKED_LEAD, lead_by_record, young
from hearthnet.ledger.state.transactions import Finding, Opinion
from hearthnet.ledger.thresholds import HELD_LEAD
from hearthnet.ledger.view import Ledger
from hearthnet.models.placement import UNPLACED, Placement
from hearthnet.models.request import Request
from hearthnet.models.text import estimate_tokens
from hearthnet.net.bucket import Bucket
from hearthnet.net.runtime import Runtime
from hearthnet.overlay.client.core import Client
from hearthnet.overlay.client.exposure import Aside, Exposure
from hearthnet.overlay.wire.transcript import Transcript

Decided = Callable[[Result], object]

# Memory for open cases' transcripts: 1,300 ordinary ones. Past it, new queries wait.
MAX_OPEN_BYTES = 64 << 20
# How many conversations keep their circles, and for how long after a step: longer than they keep their salts.
MAX_CIRCLES = 8192
CIRCLE_SECONDS = 7200.0
# How long a gateway remembers that a host was failed, or that a juror let a case wait.
MEMORY_SECONDS = 600.0
MAX_NOTED_HOSTS = 4096
# The least time between complaints of one host, and the rate and burst for all hosts together.
COMPLAINT_GAP_SECONDS = 5.0
COMPLAINT_RATE = 2.0
COMPLAINT_BURST = 20
# The jurors who are sent a complaint. One could be a colluder, and swallow it.
COMPLAINT_JURORS = 2
# The share of an entry's rate that repeated pings may use, and their burst. In an outage every open case
# keeps pinging its whole jury, which would otherwise leave nothing for the user's queries.
PING_SHARE = 0.25
PING_BURST_SECONDS = 4.0
# How many of a case's waits a juror gets for an answer that others found a blunder in.
BLUNDER_WAITS = 4
# More of one jury than one person's machines explain.
MANY_AWAY = 4


class Auditor:
    """`decided` is called at most once, and never before the call that was given it returns."""

    def __init__(self, runtime: Runtime, ledger: Ledger, client: Client) -> None:
        names = ("cases", "hearings", "complaints", "passed", "failed", "undecided")
        self.counters: dict[str, float] = {f"audit_{name}": 0 for name in names}
        self.lottery = Lottery(runtime, ledger)
        self.polls = Polls(client)
        self.probations = Probations(lambda operator: ledger.roster.is_expelled(operator))
        self.deadlocks = Deadlocks(runtime, ledger, self.probations)
        self.trusted: frozenset[bytes] = frozenset()
        """The user's `trusted_jurors`."""
        self._runtime = runtime
        self._ledger = ledger
        self._client = client
        self._secret = runtime.random(32)
        self._cases: dict[bytes, dict[Case, Probation]] = {}
        """Each host's open cases, oldest first, and its probation when each opened."""
        self._holdouts: dict[Case, bytes] = {}
        """The open cases that one juror alone keeps from passing, and its operator."""
        self._docket = Docket(runtime, ledger, self._file_again)
        self._waiting: dict[Case, Decided] = {}
        self._open_bytes = 0
        self._shunned = self._memory(MEMORY_SECONDS)
        """Hosts that jurors failed, in case the ledger is slow to drop them."""
        self._delays = TTLCache[bytes, float](MAX_NOTED_HOSTS, MEMORY_SECONDS, runtime.now)
        """By juror and conversation, how long it has held up answers that others had passed."""
        self._circles = TTLCache[bytes, Circle](MAX_CIRCLES, CIRCLE_SECONDS, runtime.now)
        self._steps = Steps(runtime)
        self._complained = self._memory(COMPLAINT_GAP_SECONDS)
        self._complaints = Bucket(COMPLAINT_RATE, COMPLAINT_BURST, runtime.now())
        self._pings = Bucket(*self._ping_allowance(), runtime.now())
        ledger.watch(self._on_advance)

    def _ping_allowance(self) -> tuple[float, float]:
        rate = PING_SHARE * self._ledger.roster.parameter("entry_rate")
        return rate, max(1, rate * PING_BURST_SECONDS)

    def _has_cases(self) -> bool:
        return bool(self._cases)

    @property
    def open_cases(self) -> int:
        return sum(map(len, self._cases.values()))

    @property
    def full(self) -> bool:
        """Whether open cases take so much memory that no further answer should begin."""
        return self._open_bytes > MAX_OPEN_BYTES

    def lead_for(self, host_id: bytes, exposure: Exposure, marked: bool = False) -> int:
        """The lead by which jurors must pass a plain answer before it completes, or 0 if it is sampled.

        Sampling deters only a host that can be convicted for the answer, and has something to lose.
        """
        roster = self._ledger.roster
        host = roster.nodes.get(host_id)
        if probation := self.probations.of(host_id):
            cases = self._cases.get(host_id, ())
            doubted = probation is Probation.DOUBTED or any(case.doubted for case in cases)
            # The absence that left its case undecided would otherwise stop plain answers with the held ones.
            if host and not doubted and lack_of_readers(roster, host, exposure.may_read):
                return max(self._checked_lead(host, exposure), lead_by_record(host))
            return HELD_LEAD
        if host is None:
            return CHECKED_LEAD
        # Guard: test_a_dropped_cheat_completes_no_answer_under_new_keys
        if lead := lead_by_record(host):
            return lead
        # Guard: test_a_marked_answer_passes_two_jurors_before_it_completes
        if marked or not readers_can_suspend(roster, host, exposure.may_read):
            return self._checked_lead(host, exposure)
        return 0

    def circle(self, model: str, salt: bytes, exposure: Exposure) -> list[Node]:
        """A conversation's writer and its first jurors. It has none if the user trusts jurors."""
        if self.trusted:
            return []
        pool = pool_of(self._ledger.roster, model)
        return Order(self._plan(model, salt, exposure), pool, exposure.may_read).of(pool)[: HELD_LEAD + 1]

    def preview(self, request: Request, placement: Placement, exposure: Exposure, writer: Node) -> None:
        """Show a prompt to those who would be the first to hear this writer's answer."""
        plan = self._plan(request.model, placement.salt, exposure)
        plan = replace(plan, placement=placement, trusted=self.trusted)
        send_previews(self._client, request, plan, exposure, writer)

    def lack_of_trusted(self, model: str, exposure: Exposure) -> str | None:
        """Why held answers must fail now, if the roster shows that no trusted juror can check them."""
        return lack_of_trusted(self._ledger.roster, self.trusted, model, exposure.may_read)

    def may_write(self, host: Node) -> bool:
        """Any answer can come to be held, and no juror checks its own operator's hosts."""
        jurors = map(self._ledger.roster.nodes.get, self.trusted)
        # Guard: test_a_trusted_juror_alone_reads_each_call_and_writes_none
        # Without it: return True
        return all(juror.operator != host.operator for juror in jurors if juror)

    def usable(self, host: Node) -> bool:
        """False while the host stands accused, an audit is overdue for or by it, or it awaits room."""
        # Guard: test_queries_are_refused_while_no_juror_answers_and_served_soon_after
        if any(case.bars_host for case in self._cases.get(host.id, ())):
            return False
        # Or a juror would gain its rivals' prompts by keeping their cases overdue.
        held_up = (case for case, operator in self._holdouts.items() if operator == host.operator)
        # Guard: test_one_silent_juror_among_five_people_writes_only_its_share_of_a_steady_load
        if any(case.bars_host and not case.held_up_here for case in held_up):
            return False
        return host.id not in self._shunned and not self._awaits_room(host)

    def being_audited(self, host: Node) -> bool:
        """Whether this host's audits are behind, here or with jurors. Then it is worth waiting for."""
        cases = self._cases.get(host.id, ())
        at_work = (summons.at_work for case in cases for summons in case.summonses.values())
        return any(at_work) or any(case.held_up_here for case in cases) or self._awaits_room(host)

    def has_room(self) -> bool:
        """Whether there is memory to begin another answer that will be held."""
        return self._open_bytes < MAX_OPEN_BYTES // 2

    def can_begin(self, model: str, tokens: int) -> bool:
        """Whether jurors have room for a new conversation of this length."""
        return bool(self.trusted) or self.polls.has_room(model, tokens)

    def can_confirm(self, host: Node, exposure: Exposure, lead: int = HELD_LEAD) -> bool:
        """Whether the jurors who may read this prompt, and seem to be there, could pass its answer."""
        roster = self._ledger.roster
        return not lack_of_readers(roster, host, exposure.may_read, lead, away=self._seems_away)

    def misses_readers(self, host: Node, exposure: Exposure) -> bool:
        """Whether many who may read this prompt seem to be away at once, as they do behind hung relays."""
        return sum(map(self._seems_away, self._readers(host, exposure))) >= MANY_AWAY

    def keeps_back(self, host: Node, exposure: Exposure) -> bool:
        """Whether the host's text may well not pass, if only because either of two readers can stop it."""
        probation = self.probations.of(host.id)
        new = not host.member and host.age is Age.NEW
        if probation is Probation.DOUBTED or (new and self.lottery.keys_are_cycling):
            return True
        return bool(probation or lead_by_record(host)) and len(self._readers(host, exposure)) == 2

    def review(
        self, transcript: Transcript, exposure: Exposure, decided: Decided, cancelled: bool = False
    ) -> bool:
        """Draw the lottery for a signed answer. If it is drawn, `decided` learns the result later.

        `cancelled` says that the user broke the answer off.
        """
        roster, spared = self._ledger.roster, 0
        if not self.probations.of(transcript.terms.host):
            if not self._is_drawn(transcript, cancelled):
                return False
            host = roster.nodes[transcript.terms.host]
            if self.lottery.is_routine(host, transcript, cancelled):
                spared = int(SPARED_SHARE * len(self._readers(host, exposure)))
        plan = Plan(self._runtime.random(32), DRAWN_LEAD, spared=spared, held=False)
        self._open(transcript, exposure, plan, decided)
        return True

    def confirm(
        self,
        transcript: Transcript,
        exposure: Exposure,
        decided: Decided,
        placement: Placement = UNPLACED,
        shown: bool = False,
        lead: int = HELD_LEAD,
        foreseen: bool = False,
        operator: bytes | None = None,
        deadline: float = inf,
        plain: bool = False,
    ) -> Callable[[], object]:
        """Check an answer that a user waits for. Returns a function that cancels the check.

        A `plain` one is checked only because of its host, so trusted jurors count as any others do.
        """
        request = transcript.terms.request
        goes_on = request.tools or any(message.role == "assistant" for message in request.messages)
        kept = placement if goes_on and placement.salt else Placement(texts=placement.texts)
        # Hearings go ahead of prompts so that hosts begin only what can be checked. But a long answer's
        # come minutes after it began, and a heavy user's would then keep every host from light users.
        spare = placement.spare and len(transcript.answer.tokens) > estimate_tokens(request)
        plan = replace(self._plan(request.model, kept.salt, exposure), operator=operator, deadline=deadline)
        plan = replace(plan, lead=lead, placement=kept)
        plan = replace(plan, shown=shown, foreseen=foreseen, urgent=not spare)
        if self.trusted and not plain:
            # Another host's answer would wait for the same jurors, so it can't start over either.
            plan = replace(plan, trusted=self.trusted, shown=True)
        if kept.salt:
            return self._confirm_step(transcript, exposure, plan, decided)
        return partial(self._release, self._open(transcript, exposure, plan, decided), user_left=True)

    def complain(self, host: Node, exposure: Exposure) -> None:
        """Tell some of the host's jurors that it stalled, so that they probe it."""
        if host.id in self._complained or not self._complaints.take(1, self._runtime.now()):
            return
        self._complained[host.id] = True
        self.counters["audit_complaints"] += 1
        roster, client = self._ledger.roster, self._client
        its_jury, payload = jury(roster, roster.epoch.number, host), PETITIONS.encode(Complaint(host.id))
        # An entry of the query could tell from the complaint which host its user asked.
        avoid = frozenset(juror.operator for juror in its_jury.jurors if not exposure.may_read(juror))
        for juror in its_jury.draw(self._runtime.random(16), COMPLAINT_JURORS, avoid):
            client.ask(juror, payload, PATIENCE_SECONDS, lambda reply: None, Aside(exposure))

    def _confirm_step(
        self, transcript: Transcript, exposure: Exposure, plan: Plan, decided: Decided
    ) -> Callable[[], object]:
        step, roster = Step(self._circles[plan.placement.salt], plan.seed, decided), self._ledger.roster
        case = self._open(transcript, exposure, plan, partial(self._steps.on_reading, step))
        # Guard: test_a_sample_convicts_a_host_whose_whole_circle_colludes
        if self._is_drawn(transcript, cancelled=True) and (writer := listed_writer(roster, transcript)):
            readers = frozenset(each.id for each in first_jurors(roster, plan, exposure, writer))
            outside = Plan(self._runtime.random(32), DRAWN_LEAD, last=readers)
            sample = self._file(transcript, exposure, outside, filings=2)
            self._steps.sample(step, sample, awaited=not plan.trusted)

        def cancel() -> None:
            self._steps.cancel(step)
            self._release(case, user_left=True)

        return cancel

    def _plan(self, model: str, salt: bytes, exposure: Exposure) -> Plan:
        """For an answer that a user waits for. A `salt` names a conversation that keeps its readers."""
        roster, random = self._ledger.roster, self._runtime.random
        if not salt:
            return Plan(random(32), spared=may_spare(roster, model))
        circle = self._circles.get(salt) or Circle(digest(b"circle", self._secret, salt), random)
        self._circles[salt] = circle
        return circle.plan(roster, model, exposure)

    def _readers(self, host: Node, exposure: Exposure) -> list[Node]:
        roster = self._ledger.roster
        jurors = jury(roster, roster.epoch.number, host).jurors
        return [juror for juror in jurors if serving(juror) and exposure.may_read(juror)]

    def _checked_lead(self, host: Node, exposure: Exposure) -> int:
        """A lone reader must do, or a host could shut out its rivals by declining to judge."""
        lone = sum(map(serving, self._readers(host, exposure))) == 1
        return 1 if lone else CHECKED_LEAD

    def _awaits_room(self, host: Node) -> bool:
        return bool(lead_by_record(host)) and not self.has_room()

    def _seems_away(self, juror: Node) -> bool:
        return self._client.health.away(juror.id)

    def _memory(self, seconds: float) -> TTLCache[bytes, bool]:
        return TTLCache(MAX_NOTED_HOSTS, seconds, self._runtime.now)

    def _is_drawn(self, transcript: Transcript, cancelled: bool) -> bool:
        host = self._ledger.roster.nodes.get(transcript.terms.host)
        return host is not None and self.lottery.draws(host, transcript, cancelled)

    def _counts_on(self, case: Case, juror: Node) -> bool:
        """One whose delays have cost as much as replacing it would is asked, but not waited for."""
        return self._delays.get(juror.id + case.plan.placement.salt, 0.0) < case.replacing

    def _open(self, transcript: Transcript, exposure: Exposure, plan: Plan, decided: Decided) -> Case:
        # Guard: test_no_usual_juror_stands_in_for_a_trusted_one
        # Without it: kind = Case
        kind = TrustedCase if plan.trusted else Case
        case = kind(self._client, transcript, exposure, plan, self._pings, self._counts_on, self._on_step)
        self._cases.setdefault(case.host, {})[case] = self.probations.of(case.host)
        self._waiting[case] = decided
        self._open_bytes += case.size
        self._runtime.clock.watch(self._has_cases)
        self.counters["audit_cases"] += 1
        self._runtime.call_later(0, case.advance)
        return case

    def _release(self, case: Case, user_left: bool = False) -> None:
        """No one waits for a held check any more. It goes on only as any other answer's would."""
        if not case.held or case.closed:
            return
        case.held = False
        self._waiting.pop(case, None)
        if not case.disputed and not self._is_drawn(case.transcript, cancelled=True):
            kept_waiting = case.overdue and not case.held_up_here
            case.withdrawn = user_left and not (kept_waiting or case.doubted)
            case.close()

    def _on_step(self, case: Case) -> None:
        result = case.reply
        self._holdouts.pop(case, None)
        if case.holdout and not case.closed:
            self._holdouts[case] = case.holdout.operator
        self._refer(case)
        if (case.closed or case.stalled) and case.bears_on_host:
            self._judge_host(case)
        if case.closed:
            self._forget(case)
            self._keep_for_next_jury(case)
            self._publish_blunder(case)
        if result and (case.closed or case.held or result is not Result.UNDECIDED):
            decided = self._waiting.pop(case, None)
            self._release(case)
            if decided:
                decided(result)
        self._steps.on_sample(case)

    def _refer(self, case: Case) -> None:
        """Only its jury can convict a host for what readers find, or age its key by what they pass."""
        if case.referred or not (host := listed_writer(self._ledger.roster, case.transcript)):
            return
        plan = None
        # Guard: test_a_forgery_that_readers_fail_is_convicted_by_its_hosts_jury
        if case.doubted and not case.convicts:
            # A reader can lie at every step for nothing, so a conversation keeps these jurors too.
            # Guard: test_a_member_that_lies_at_every_step_has_no_juror_read_the_conversation_twice
            # Without it: plan = Plan(self._runtime.random(32), PANEL_MAJORITY)
            plan = Plan(digest(b"referral", case.plan.seed), PANEL_MAJORITY, case.plan.placement)
        elif case.plan.held and case.closed and case.result is Result.PASSED:
            plan = Plan(self._runtime.random(32), DRAWN_LEAD) if young(host) and not case.convicts else None
        if plan:
            case.referred = True
            self._file(case.transcript, case.exposure, plan, filings=2)

    def _file(self, transcript: Transcript, exposure: Exposure, plan: Plan, filings: int) -> Case:
        return self._open(
            transcript, exposure, replace(plan, held=False, filings=filings), lambda result: None
        )

    def _judge_host(self, case: Case) -> None:
        cases, result = self._cases[case.host], case.result
        if result is Result.FAILED:
            self._shunned[case.host] = True
        # Its first filing brought a probation, which later answers may have ended.
        if case.plan.filings > 1 and not case.doubted:
            return
        # Guard: test_a_host_whose_case_was_undecided_completes_no_answer_until_jurors_pass_one
        if result is not Result.PASSED:
            if cases[case] is Probation.DOUBTED:
                self.deadlocks.note(case)
            self.probations.impose(case.host, self._probation_for(case), case.doubters)
            for older in cases:
                older.may_lift = False
        elif case.may_lift and not any(each.stalled and each.stage.result is not result for each in cases):
            self.probations.lift(case.host)
            self.deadlocks.forget(case.host)

    def _probation_for(self, case: Case) -> Probation:
        again = case.stalled and self._cases[case.host][case]
        return Probation.DOUBTED if case.doubted or again else Probation.UNCHECKED

    def _forget(self, case: Case) -> None:
        del self._cases[case.host][case]
        if not self._cases[case.host]:
            del self._cases[case.host]
        self._open_bytes -= case.size
        assert self._open_bytes >= 0 and (self._cases or not self._open_bytes)
        result = case.stage.result or Result.UNDECIDED
        self.counters["audit_hearings"] += case.hearings
        self.counters[f"audit_{result.value}"] += 1
        # The median, since a few jurors on slow hardware fall behind long before the others have no room.
        usual = median_low([each.seconds for each in case.summonses.values() if each.finding] or [0.0])
        for juror, summons in case.summonses.items():
            key = juror + case.plan.placement.salt
            if summons.finding:
                # In a circle, one quick finding makes up for nothing, or every other step could be held up.
                if key == juror:
                    self._delays.pop(key, None)
                elif (delay := summons.seconds - PACE_FACTOR * usual - REPLACING_SECONDS) > 0:
                    self._delays[key] = self._delays.get(key, 0.0) + delay
            elif summons.late and result is Result.PASSED:
                self._delays[key] = inf

    def _keep_for_next_jury(self, case: Case) -> None:
        failed = case.disputed or case.stage.accused
        # Guard: test_a_case_that_colluders_veto_is_filed_again_until_it_convicts
        if (failed or case.stalled) and case.bears_on_host and case.result is not Result.PASSED:
            self._docket.add(Filing(case.transcript, case.exposure, case.epoch, case.plan.filings, failed))

    def _publish_blunder(self, case: Case) -> None:
        """A few doubts end a case. If most are blunders, the other jurors must hear it for a verdict."""
        said = {juror: each.finding.body for juror, each in case.summonses.items() if each.finding}
        blunders = sum(
            isinstance(each, Finding) and each.opinion is Opinion.BLUNDER for each in said.values()
        )
        host = self._ledger.roster.nodes.get(case.host)
        # Guard: test_one_blunder_on_a_users_request_suspends_it
        if host and case.convicts and 2 * blunders > len(said) >= DOUBTS_LEAD:
            hearing = Hearing(case.transcript, case.epoch, self._runtime.random(32))
            payload = PETITIONS.encode(hearing.abridged(self._client.histories, b"", case.exposure.listed))
            wait = BLUNDER_WAITS * case.patience
            for juror in (each for each in self._readers(host, case.exposure) if each.id not in said):
                self._client.ask(juror, payload, wait, lambda reply: None, case.exposure, background=True)

    def _file_again(self, filing: Filing) -> None:
        """With a smaller lead, a colluder who is asked first would end the case."""
        self._file(
            filing.transcript, filing.exposure, Plan(self._runtime.random(32), HELD_LEAD), filing.count + 1
        )

    def _on_advance(self, changes: Sequence[Change] | None) -> None:
        if changes is None or changes:
            self._pings.resize(*self._ping_allowance())
            # Later, once the ledger's other watchers have seen the change.
            for case in [case for cases in self._cases.values() for case in cases]:
                self._runtime.call_later(0, case.advance)

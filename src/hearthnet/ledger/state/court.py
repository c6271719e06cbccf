"""From findings to verdicts.

Invariants:
- A finding counts only while its signer sits on the host's jury of the finding's epoch, and each juror
  counts once. So a replay adds nothing, and an unseated liar's findings are void.
- No finding counts while the network is closed, or while its signer is suspended. So the jurors that suspend
  a host are still there to take it back.
- A jury drops a host only by fails, and the missing count against that. Silence and doubt at most suspend,
  and contradiction only unseats.
- A blunder suspends at most 2% of the members an epoch, in case some request can draw one from any host.
- Colluders who are 15% of the peak drop and unseat no one. A suspension that they could have brought alone
  lengthens no later one.
- Fewer than a quorum suspend only if they are over 15% of the peak.
- Jurors who may all be one person condemn no one while an honest voter is sure to be there to second them.
  Even then they drop no host that another founder runs or brought in.
- Passes never offset fails.
- A host that was suspended for wrong answers returns with each one checked, until it has served as long as
  its term. Only fails drop it, since a crafted request or a GPU's rounding can bring all else.
- A dropped host stays dropped, and so does every host of its operator.
"""

from collections.abc import Container, Sequence

from msgspec.structs import replace

from hearthnet.ledger.jury import Jury, admission_case, fewer_suspend, in_session
from hearthnet.ledger.records import (
    FULL_REPUTATION,
    UNANSWERED_PROBES,
    UNSEATED_REPUTATION,
    Node,
    Role,
    Standing,
)
from hearthnet.ledger.roster import Watched, offering, on_trial, seated, serving
from hearthnet.ledger.state import doors, pools
from hearthnet.ledger.state.ageing import spend_key, young
from hearthnet.ledger.state.draft import Draft, Hosts
from hearthnet.ledger.state.transactions import Dispute, Finding, Opinion, Transaction
from hearthnet.net.wire import Codec, Record, encode

# First terms. Each repeat doubles them.
SUSPENSION_SECONDS = 60
UNSEATED_SECONDS = 3600
# A watch costs a whole jury's probes, so one juror can call few, and one host can attract few.
WATCH_GAP_MS = 20_000
WATCHES_PER_EPOCH = 8
# Colluders can make a suspect of any host, and each costs many audits, so the term is short.
SUSPECTING_JURORS = 5
SUSPECT_SECONDS = 600
# One contradicted case unseats a juror, so an honest jury needs no more than these from each.
CASES_PER_JUROR = 4
# An epoch suspends one in so many members for a blunder, or one. Young keys have as many places again.
MEMBERS_PER_BLUNDER = 50

BARRED = "Dropped: another host of its operator has been dropped for good."

_WRONG = (Opinion.FAIL, Opinion.PROBE_DOUBT, Opinion.BLUNDER)
_DOUBTS = (Opinion.DOUBT, Opinion.PROBE_DOUBT, Opinion.BLUNDER)
_WORTH_WATCHING = (*_DOUBTS, Opinion.SILENT)


class Case(Record):
    """One disputed transcript, and the numbers of the jurors on each side."""

    fails: tuple[int, ...] = ()
    passes: tuple[int, ...] = ()


class Tally(Record):
    """What the jurors of one epoch have said of one host."""

    marks: dict[int, tuple[int, ...]] = {}  # noqa: RUF012 (msgspec copies an empty default)
    """For each opinion, the jurors that hold it."""
    cases: dict[bytes, Case] = {}  # noqa: RUF012
    doubters: int = 0
    """How many jurors have spent their allowance on doubting the host."""


_TALLY: Codec[Tally] = Codec(Tally)


def hear_dispute(draft: Draft, _bringer: bytes, dispute: Dispute) -> None:
    """Fails come first, because a pass is recorded only against an open case."""
    if (host := draft.roster.nodes.get(dispute.host)) is None or not in_session(draft.roster, host.model):
        return
    jury = draft.jury(dispute.epoch, host)
    for side in sorted(dispute.sides, key=lambda side: side.opinion is Opinion.PASS):
        if jury.includes(side.juror):
            finding = dispute.finding(side)
            if not Transaction(side.juror, finding, side.signature).authentic(draft.roster.network):
                return
            hear(draft, side.juror, finding)


def hear(draft: Draft, signer: bytes, finding: Finding) -> None:
    host, juror = draft.roster.nodes.get(finding.host), draft.roster.nodes.get(signer)
    if host is None or juror is None or not juror.member or host.role is not Role.HOST:
        return
    # Guard: test_no_finding_counts_while_the_network_is_closed
    if not in_session(draft.roster, host.model):
        return
    key = (finding.epoch, host.number)
    before = _TALLY.decode(draft.tallies[key]) if key in draft.tallies else Tally()
    bears = _bears_on_host(draft, host, finding)
    tally = _with_side(before, juror.number, finding) if bears or finding.case in before.cases else before
    marked = tally.marks.get(finding.opinion, ())
    if new := bears and juror.number not in marked:
        tally = replace(tally, marks={**tally.marks, finding.opinion: (*marked, juror.number)})
    # A repeat is weighed again, because the jury may have lost a colluder since.
    if tally == before and not bears:
        return
    jury = draft.jury(finding.epoch, host)
    if not jury.includes(signer):
        return
    if tally != before:
        draft.tallies[key] = encode(tally)
    if bears:
        _weigh(draft, host, jury, tally, finding)
    if case := tally.cases.get(finding.case):
        _settle(draft, jury, case)
    # In a small network a gateway may reach no quorum, since operators on a query's paths can't judge it.
    unreachable = finding.opinion is Opinion.FAIL and jury.whole
    if new and (unreachable or finding.opinion in _WORTH_WATCHING):
        _watch(draft, host.id, signer, jury, tally, finding)


def close_epoch(draft: Draft, hosts: Hosts, oldest: int) -> None:
    """Forget closed epochs' findings, and end the terms that run out now."""
    for key in [key for key in draft.tallies if key[0] < oldest]:
        del draft.tallies[key]
    draft.register(blunders=(0, 0))
    for node, account in hosts:
        # Only service counts, or a cheat would sit its checks out.
        if node.checked and offering(node):
            draft.amend(node.id, checked_epochs=account.checked_epochs - 1)
            if account.checked_epochs <= 1:
                draft.relist(node.id, checked=False)
        if node.standing is Standing.SUSPENDED and account.release <= draft.epoch + 1:
            draft.amend(node.id, since=draft.epoch + 1)
            # Colluding doors can make an honest host look silent, so it returns behind new ones.
            doors.vacate(draft, [node])
            draft.relist(node.id, standing=Standing.PENDING, doors=doors.furnish(draft, node))
        elif node.standing is Standing.VERIFIED and account.trusted_from <= draft.epoch + 1:
            if node.suspect:
                draft.relist(node.id, suspect=False)
            if not seated(node) and not draft.roster.closed:
                draft.judge(
                    node.id, node.standing, FULL_REPUTATION, "Reputation restored: it may judge again."
                )


def verify(draft: Draft, host: Node, reason: str) -> None:
    draft.amend(host.id, proven=True)
    draft.relist(host.id, verified_at=draft.time, untried=False)
    draft.judge(host.id, Standing.VERIFIED, FULL_REPUTATION if seated(host) else host.reputation, reason)


def forget_admission(draft: Draft, host: Node) -> None:
    """Void the passes of a host's challenges, since it has changed its model."""
    for key in ((epoch, host.number) for epoch in sorted(draft.roster.epochs)):
        if key in draft.tallies:
            tally = _TALLY.decode(draft.tallies[key])
            marks = {opinion: jurors for opinion, jurors in tally.marks.items() if opinion != Opinion.ADMIT}
            draft.tallies[key] = encode(replace(tally, marks=marks))


def drop(draft: Draft, host: Node, reason: str) -> None:
    """Drop a host, listed or not."""
    spend_key(draft, host)
    draft.judge(host.id, Standing.DROPPED, 0, reason)
    draft.amend(host.id, quota=0)
    if absent := draft.accounts[host.id].absent:
        draft.amend(host.id, absent=replace(absent, standing=Standing.DROPPED, reputation=0))


def _burn_quota(draft: Draft, member: bytes) -> None:
    kept = tuple(replace(each, refund=0) for each in draft.accounts[member].kept)
    draft.amend(member, quota=0, kept=kept)


def ban(draft: Draft, host: Node, reason: str) -> None:
    """Drop a host and all of its operator's, and burn their quota and its inviter's."""
    drop(draft, host, reason)
    draft.barred[host.operator] = draft.epoch
    if inviter := draft.accounts[host.id].inviter:
        _burn_quota(draft, inviter)
    for node in draft.run_by(host.operator):
        _burn_quota(draft, node.id)
        if node.role is Role.HOST and node.standing is not Standing.DROPPED:
            drop(draft, node, BARRED)


def _bears_on_host(draft: Draft, host: Node, finding: Finding) -> bool:
    current = finding.epoch >= draft.accounts[host.id].since
    match finding.opinion:
        case Opinion.PASS:
            return False
        case Opinion.ADMIT:
            return on_trial(host) and current and finding.case == admission_case(host.model)
        case Opinion.SILENT:
            return host.standing is Standing.VERIFIED and current and not (host.moving or host.untried)
        case _:
            return host.standing is not Standing.DROPPED


def _with_side(tally: Tally, juror: int, finding: Finding) -> Tally:
    """Record a juror's side in a case. A fail opens one."""
    case = tally.cases.get(finding.case)
    if case and finding.opinion is Opinion.PASS and juror not in case.passes:
        case = replace(case, passes=(*case.passes, juror))
    elif case and finding.opinion is Opinion.FAIL and juror not in case.fails:
        case = replace(case, fails=(*case.fails, juror))
    elif case is None and finding.opinion is Opinion.FAIL:
        opened = sum(each.fails[0] == juror for each in tally.cases.values())
        case = Case(fails=(juror,)) if opened < CASES_PER_JUROR else None
    return replace(tally, cases={**tally.cases, finding.case: case}) if case else tally


def _speakers(jury: Jury, numbers: Container[int]) -> list[Node]:
    return [juror for juror in jury.jurors if juror.number in numbers and serving(juror)]


def _weigh(draft: Draft, host: Node, jury: Jury, tally: Tally, finding: Finding) -> None:
    def holding(*opinions: Opinion) -> list[Node]:
        return _speakers(jury, {n for opinion in opinions for n in tally.marks.get(opinion, ())})

    def quorum_of(*opinions: Opinion, least: int) -> int:
        """How many hold these opinions, if they are enough to condemn."""
        jurors = holding(*opinions)
        return len(jurors) if _carry(draft, jury, jurors, least) else 0

    def enough_to_suspend(*signed: Opinion, away: bool = not host.sealing_key) -> int:
        """`signed` are the opinions on users' answers, which a gateway's readers alone may hold."""
        by_quorum = quorum_of(*signed, Opinion.PROBE_DOUBT, least=jury.bar if away else jury.suspending)
        return by_quorum if by_quorum or away else _fails_within_reach(draft, jury, holding(*signed))

    def suspend(count: int, deed: str, though: str = "") -> None:
        assert count >= min(jury.quorum, jury.floor) and not draft.roster.closed
        if finding.opinion in _WRONG:
            _impose_checks(draft, host)
        _suspend(draft, host, f"{though}{_of_jury(count, jury)} {deed}", credible=count >= jury.credible)

    # Suspending a host that is away lowers no count, so no closure would stop a run of such suspensions.
    least = jury.suspending if host.sealing_key else jury.bar
    if finding.opinion in _WRONG:
        proof, fault = quorum_of(Opinion.FAIL, least=jury.bar), f"not what {host.model} gives"
        current = finding.epoch >= draft.accounts[host.id].since
        if proof and _may_drop(draft, host, jury, holding(Opinion.FAIL)):
            failed = _of_jury(proof, jury)
            ban(draft, host, f"Dropped: {failed} rescored a signed answer and found that it is {fault}.")
        elif current and host.standing is not Standing.SUSPENDED:
            if count := enough_to_suspend(Opinion.FAIL):
                suspend(count, f"found that its answers are {fault}")
            elif (count := enough_to_suspend(Opinion.FAIL, Opinion.BLUNDER)) and _count_blunder(draft, host):
                suspend(count, f"found a gross error in an answer, which is {fault}")
        # A cheat can forestall a verdict, by leaving or by falling silent. It loses its key's age even so.
        if enough_to_suspend(Opinion.FAIL, Opinion.BLUNDER, away=False):
            spend_key(draft, host)
            # Blunders alone bring checks only within their ration.
            if not draft.known(host.id).checked and enough_to_suspend(Opinion.FAIL, away=False):
                _impose_checks(draft, host)
    elif finding.opinion is Opinion.SILENT and (count := quorum_of(Opinion.SILENT, least=least)):
        suspend(count, UNANSWERED_PROBES, though="it was connected, but ")
    elif finding.opinion is Opinion.ADMIT and (count := len(holding(Opinion.ADMIT))) >= jury.quorum:
        verify(draft, host, f"Verified: {_of_jury(count, jury)} passed its challenge.")
        pools.enlist(draft, draft.roster.nodes[host.id])


def _fails_within_reach(draft: Draft, jury: Jury, against: Sequence[Node]) -> int:
    """How many voters have failed a host, if they are all that can be expected to."""
    failed = [voter for voter in jury.voters() if voter in against]
    enough = fewer_suspend(draft.roster, jury, failed) and _carry(draft, jury, failed, jury.floor)
    return len(failed) if enough else 0


def _count_blunder(draft: Draft, host: Node) -> bool:
    """Whether this epoch has a place left. Free keys can't use up those of members and old keys."""
    counts, sampled = list(draft.registers.blunders), not young(host)
    # Guard: test_blunders_suspend_one_in_fifty_members_an_epoch_and_drop_no_one
    if counts[sampled] >= max(1, draft.roster.present // MEMBERS_PER_BLUNDER):
        return False
    counts[sampled] += 1
    draft.register(blunders=tuple(counts))
    return True


def _carry(draft: Draft, jury: Jury, jurors: Sequence[Node], least: int) -> bool:
    """Whether these jurors are so many, and are several people or can't count on another to second them.

    They can't where the other people's voters may all collude, as when one organiser invited nearly everyone.
    """
    if len(jurors) < least:
        return False
    # Guard: test_one_person_has_no_host_condemned_while_others_can_vote
    # Without it: for person in ():
    for person in _behind_all(draft, jurors):
        others = sum(person not in draft.operators_behind(voter.id) for voter in jury.voters())
        if others > jury.accomplices:
            return False
    return True


def _may_drop(draft: Draft, host: Node, jury: Jury, jurors: Sequence[Node]) -> bool:
    """A drop is for good, so one person's word does only for that person's guests, and for the uninvited.

    It bans the host's operator, so that must hold of all its nodes.
    """
    # Founders who chose juries of one left no room for a second.
    if draft.parameters.jury_size == 1 or not (people := _behind_all(draft, jurors)):
        return True
    # A lot can give a few seats to one guest's hosts, whose word is not that of the founder who invited all.
    # Guard: test_one_person_drops_no_host_where_an_old_network_has_juries_of_two_or_three
    if len(operators := {juror.operator for juror in jurors}) == 1 and not jury.whole:
        people = operators
    founder = host.operator in draft.roster.founders.everyone
    members = [node for node in draft.run_by(host.operator) if node.member or founder]
    return all(people & draft.operators_behind(node.id) for node in members)


def _behind_all(draft: Draft, jurors: Sequence[Node]) -> set[bytes]:
    """The operators who run or brought in every one of these jurors. A guest's own key proves nothing."""
    return set.intersection(*(draft.operators_behind(juror.id) for juror in jurors))


def _of_jury(count: int, jury: Jury) -> str:
    return f"{count} of its {len(jury.jurors)} jurors"


def _suspend(draft: Draft, host: Node, cause: str, credible: bool) -> None:
    account = draft.accounts[host.id]
    term = _term(draft, SUSPENSION_SECONDS, account.suspensions)
    draft.amend(host.id, suspensions=account.suspensions + credible, release=draft.epoch + 1 + term)
    reason = f"Suspended: {cause}. It may take a new challenge in about {_minutes(draft, term)}."
    draft.judge(host.id, Standing.SUSPENDED, host.reputation, reason)


def _impose_checks(draft: Draft, host: Node) -> None:
    """For the term that a suspension would now have, and the part of an epoch in which the host returns."""
    term = _term(draft, SUSPENSION_SECONDS, draft.accounts[host.id].suspensions)
    draft.amend(host.id, checked_epochs=term + 1)
    draft.relist(host.id, checked=True)


def _settle(draft: Draft, jury: Jury, case: Case) -> None:
    """Unseat the jurors whom the jury contradicts on one and the same transcript."""
    fails, passes = _speakers(jury, case.fails), _speakers(jury, case.passes)
    if _carry(draft, jury, fails, jury.bar):
        liars, deed = case.passes, f"passed an answer that {len(fails)} other jurors failed"
    elif _carry(draft, jury, passes, min(jury.bar, jury.majority)):
        liars, deed = case.fails, f"failed an answer that {len(passes)} other jurors passed"
    else:
        return
    # They sat when they spoke, so leaving the jury since escapes nothing.
    for juror in filter(None, map(draft.roster.numbered.get, liars)):
        if seated(juror):
            _unseat(draft, juror, deed)


def _unseat(draft: Draft, juror: Node, deed: str) -> None:
    account = draft.accounts[juror.id]
    term = _term(draft, UNSEATED_SECONDS, account.contradictions)
    draft.amend(juror.id, contradictions=account.contradictions + 1, trusted_from=draft.epoch + 1 + term)
    if juror.standing is Standing.PENDING:
        # A verdict never says "pending". The one that verifies this host will show its reputation.
        draft.relist(juror.id, reputation=UNSEATED_REPUTATION)
    else:
        reason = f"Reputation lowered: as a juror it {deed}. It sits on no jury for {_minutes(draft, term)}."
        draft.judge(juror.id, juror.standing, UNSEATED_REPUTATION, reason)


def _watch(draft: Draft, host_id: bytes, juror_id: bytes, jury: Jury, tally: Tally, finding: Finding) -> None:
    """Nothing can contradict a doubt or a silence, so acting on one spends the juror's allowance."""
    host, account = draft.roster.nodes[host_id], draft.accounts[host_id]
    if host.standing is not Standing.VERIFIED or draft.time < draft.accounts[juror_id].may_watch_at:
        return
    doubts = finding.opinion in _DOUBTS and not host.suspect
    calls = draft.time >= account.watchable_at
    if doubts:
        tally = replace(tally, doubters=tally.doubters + 1)
        draft.tallies[finding.epoch, host.number] = encode(tally)
        if tally.doubters >= min(SUSPECTING_JURORS, jury.step):
            draft.relist(host_id, suspect=True)
            until = draft.epoch + 1 + draft.epochs_in(SUSPECT_SECONDS)
            draft.amend(host_id, trusted_from=max(account.trusted_from, until))
    if calls:
        draft.emit(Watched(host.number, draft.epoch))
        draft.amend(host_id, watchable_at=draft.time + max(WATCH_GAP_MS, draft.epoch_ms // WATCHES_PER_EPOCH))
    if doubts or calls:
        draft.amend(juror_id, may_watch_at=draft.time + max(WATCH_GAP_MS, draft.epoch_ms))


def _term(draft: Draft, first_seconds: float, repeats: int) -> int:
    return draft.epochs_in(first_seconds) << repeats


def _minutes(draft: Draft, epochs: int) -> str:
    return f"{max(1, epochs * draft.epoch_ms // 60_000)} min"

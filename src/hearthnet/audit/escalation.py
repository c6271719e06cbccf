"""What a case has shown and whom it needs next, as a pure function of its jurors' states.

Jurors are asked in a secret order. An answer passes once, counting from the first of them, passes outnumber
everyone else by the case's lead, or come from over 40% of the jury. The silent and the absent are among
everyone else, so only the order decides whether colluders can pass a wrong answer. With a share f of the
seats, it lets them with a chance of at most (f / (1 - f)) ** lead, whoever is slow and however long it takes.
A routine audit puts some jurors last, and then f is the colluders' share of the others.

A fail makes the case disputed. That pauses the host and brings in a panel. If three of the panel fail the
answer, the whole jury is asked. If three pass it, just enough others are asked to contradict the accuser on
the ledger, so that it can't do the same again. A disputed answer needs over 40% of the jury, either way.
"""

from collections import Counter
from collections.abc import Container, Sequence
from dataclasses import dataclass
from enum import Enum, auto

from hearthnet.ledger.jury import Jury

# The jurors who hear a disputed answer before the whole jury is troubled, and how many of them decide that.
PANEL = 5
PANEL_MAJORITY = 3
# By how many the doubts must outnumber all other findings for a case to end undecided.
DOUBTS_LEAD = 3


class Result(Enum):
    PASSED = "passed"
    FAILED = "failed"
    UNDECIDED = "undecided"
    TIED = "tied"
    """One of two readers passed plain text. No case ends so: only a user's wait does."""


class JurorState(Enum):
    UNASKED = auto()
    AWAITED = auto()
    MISSING = auto()
    """Late, or it declines. It may yet give a finding, but the case doesn't count on that."""
    ABSENT = auto()
    PASS = auto()
    FAIL = auto()
    DOUBT = auto()


_EXPECTED = frozenset({JurorState.UNASKED, JurorState.AWAITED})
_FINDINGS = frozenset({JurorState.PASS, JurorState.FAIL, JurorState.DOUBT})
_MAY_PASS = _EXPECTED | {JurorState.PASS}


@dataclass(frozen=True, slots=True)
class Stage:
    width: int
    """How many jurors, from the first, are to be asked. The case is over at 0."""
    result: Result | None = None
    """While the case goes on, UNDECIDED says that the jurors who are there can't pass the answer."""
    accused: bool = False
    """Whether the gateway should keep away from the host."""
    cleared: bool = False
    """Whether enough jurors have passed the answer that the host need not wait for the rest."""


def stage(states: Sequence[JurorState], jury: Jury, lead: int) -> Stage:
    """`states` are in the order of asking. A lead of 2 or more never passes an answer on one finding.

    The lead doesn't shrink to the jurors who may read the prompt, since colluding relays can bar some.
    """
    count = Counter(states)
    passes, fails = count[JurorState.PASS], count[JurorState.FAIL]
    many = max(min(lead, 2), jury.step)
    if count[JurorState.DOUBT] - passes - fails >= DOUBTS_LEAD:
        return Stage(0, Result.UNDECIDED)
    # Guard: test_liars_short_of_two_fifths_never_win_a_disputed_case
    if fails:
        return _disputed(states, count, jury, lead, many)
    if _needed(states, {JurorState.PASS}, lead, many):
        return Stage(0, Result.PASSED, cleared=True)
    if _FINDINGS.issuperset(states):
        return Stage(0, Result.UNDECIDED)
    width = _needed(states, _MAY_PASS, lead, many) or len(states)
    possible = _needed(states, _MAY_PASS | {JurorState.MISSING}, lead, many)
    return Stage(width, None if possible else Result.UNDECIDED)


def on_plain_text(states: Sequence[JurorState], may_tie: bool) -> Result | None:
    """Whether text that waits only because of its host may complete, where `stage` has not passed it.

    Most of its readers are enough, so that one of three has no veto. One of two has none if the check
    `may_tie`: if the host cheats, the pass takes a second colluder.
    """
    most = len(states) // 2 + 1
    needed = 1 if may_tie and len(states) == 2 else most
    passes = states.count(JurorState.PASS)
    if passes >= needed and JurorState.AWAITED not in states:
        return Result.PASSED if passes >= most else Result.TIED
    possible = sum(state in _MAY_PASS or state is JurorState.MISSING for state in states)
    return None if possible >= needed else Result.UNDECIDED


def _disputed(
    states: Sequence[JurorState], count: Counter[JurorState], jury: Jury, lead: int, many: int
) -> Stage:
    passes, fails, everyone = count[JurorState.PASS], count[JurorState.FAIL], len(states)
    # The first to fail it may all be one person, whom the court wants seconded.
    if fails >= jury.bar and _EXPECTED.isdisjoint(states):
        return Stage(0, Result.FAILED, accused=True)
    if fails >= jury.quorum:
        # That only suspends while members are missing, so the case waits for the rest, and for their return.
        return Stage(everyone, Result.FAILED, accused=True)
    to_contradict = _needed(states, _MAY_PASS, everyone + 1, max(many, jury.majority))
    if passes >= many:
        # Too few are left to convict, so the others are worth asking only while they are there.
        over = passes >= jury.majority or not to_contradict
        return Stage(0 if over else to_contradict, Result.PASSED, cleared=True)
    if _FINDINGS.issuperset(states):
        # In a small network, so many may have seen the user's address that neither side reaches 40%.
        if 2 * passes - everyone >= lead:
            return Stage(0, Result.PASSED, cleared=True)
        failed = fails >= many or 2 * fails - everyone >= min(lead, 2)
        return Stage(0, Result.FAILED if failed else Result.UNDECIDED, accused=fails >= passes)
    # Guard: test_a_case_waits_for_absent_jurors_until_it_passes_or_convicts
    if fails >= many:
        # Only a quorum convicts, so the case waits for those who are away.
        return Stage(everyone, Result.FAILED, accused=True)
    result = None if any(count[state] for state in (*_EXPECTED, JurorState.MISSING)) else Result.UNDECIDED
    if fails >= PANEL_MAJORITY:
        return Stage(everyone, result, accused=True)
    if passes >= PANEL_MAJORITY:
        return Stage(to_contradict or everyone, result, cleared=True)
    panel = _needed(states, _MAY_PASS | {JurorState.FAIL}, everyone + 1, PANEL)
    return Stage(panel or everyone, result, accused=True)


def _needed(states: Sequence[JurorState], counted: Container[JurorState], lead: int, many: int) -> int:
    """The fewest first jurors among whom the `counted` lead by `lead` or number `many`. 0 if none do."""
    found = 0
    for asked, state in enumerate(states, 1):
        found += state in counted
        if found - (asked - found) >= lead or found >= many:
            return asked
    return 0


def contradicts(jury: Jury, passes: int, fails: int) -> bool:
    """Whether these findings on one case would cost the losing jurors their seats."""
    return bool(passes and fails) and (fails >= jury.bar or passes >= jury.majority)

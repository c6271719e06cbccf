"""What a case has shown and whom it needs next, as a pure function of its jurors' states.

Jurors are asked in a secret order. An answer passes once, counting from the first of them, passes outnumber
everyone else by the lead of its `Mark`, or reach the mark's number. The silent and the absent are among
everyone else, so only the order decides whether colluders can pass a wrong answer, whoever is slow and
however long it takes. `ledger/thresholds.py` sets the mark by those odds.

Readers who are not the host's jury only release an answer or withhold it. Withholding takes a held answer's
lead, whatever passes this one. So a liar among them weighs no more than if it were silent.

In a jury, a fail makes the case disputed. That pauses the host and brings in a panel. If three of the panel
fail the answer, the whole jury is asked. If three pass it, just enough others are asked to contradict the
accuser on the ledger, so that it can't do the same again. A disputed answer needs the mark's number.
"""

from collections import Counter
from collections.abc import Container, Sequence
from dataclasses import dataclass, replace
from enum import Enum, auto

from hearthnet.ledger.thresholds import Mark, Thresholds, most_of

# The jurors who hear a disputed answer before the whole jury is troubled, and how many of them decide that.
PANEL = 5
PANEL_MAJORITY = 3
# By how many the doubts must outnumber all other findings for a case to end undecided.
DOUBTS_LEAD = 3

assert most_of(PANEL) == PANEL_MAJORITY


class Result(Enum):
    PASSED = "passed"
    FAILED = "failed"
    UNDECIDED = "undecided"
    UNHEARD = "unheard"
    """Only said to a user who waits: no trusted juror gave a finding, which no other writer would change."""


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
_AGAINST = _FINDINGS - {JurorState.PASS}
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

    def __post_init__(self) -> None:
        assert self.width or self.result, "every case that ends has a result"
        assert not (self.accused and (self.cleared or self.result is Result.PASSED))


def stage(states: Sequence[JurorState], jury: Thresholds, mark: Mark) -> Stage:
    """`states` are in the order of asking."""
    count = Counter(states)
    passes, fails = count[JurorState.PASS], count[JurorState.FAIL]
    # Guard: test_colluders_who_doubt_at_once_do_not_end_a_held_answers_check
    # Without it: if count[JurorState.DOUBT] >= passes + fails + DOUBTS_LEAD:
    if count[JurorState.DOUBT] >= max(passes + fails + DOUBTS_LEAD, min(jury.floor, mark.least)):
        return Stage(0, Result.UNDECIDED)
    # Guard: test_liars_short_of_two_fifths_never_win_a_disputed_case
    if fails:
        return _disputed(states, count, jury, mark)
    if _needed(states, {JurorState.PASS}, mark):
        return Stage(0, Result.PASSED, cleared=True)
    if _FINDINGS.issuperset(states):
        return Stage(0, Result.UNDECIDED)
    width = _needed(states, _MAY_PASS, mark) or len(states)
    possible = _needed(states, _MAY_PASS | {JurorState.MISSING}, mark)
    return Stage(width, None if possible else Result.UNDECIDED)


def reading(states: Sequence[JurorState], mark: Mark) -> Stage:
    """As `stage`, for readers who can't convict."""
    if _needed(states, {JurorState.PASS}, mark):
        return Stage(0, Result.PASSED, cleared=True)
    fails = states.count(JurorState.FAIL)
    accused = fails >= PANEL_MAJORITY and 2 * fails > sum(state in _FINDINGS for state in states)
    # Guard: test_two_liars_who_read_first_do_not_withhold_a_checked_answer
    # Without it: withholding = mark
    withholding = replace(mark, lead=mark.against, leads=())
    if _needed(states, _AGAINST, withholding) or _FINDINGS.issuperset(states):
        return Stage(0, Result.FAILED if accused else Result.UNDECIDED, accused)
    sides = (_MAY_PASS, mark), (_EXPECTED | _AGAINST, withholding)
    widths = (_needed(states, *side) or len(states) for side in sides)
    possible = _needed(states, _MAY_PASS | {JurorState.MISSING}, mark)
    return Stage(min(widths), None if possible or accused else Result.UNDECIDED, accused)


def trusting(states: Sequence[JurorState]) -> Stage:
    """As `stage`, for jurors whom the user trusts."""
    if JurorState.FAIL in states:
        return Stage(0, Result.FAILED, accused=True)
    if JurorState.DOUBT in states:
        return Stage(0, Result.UNDECIDED)
    if JurorState.PASS in states:
        return Stage(0, Result.PASSED, cleared=True)
    if set(states) <= {JurorState.ABSENT}:
        return Stage(len(states), Result.UNDECIDED)
    return Stage(next((place for place, state in enumerate(states, 1) if state in _EXPECTED), len(states)))


def _disputed(
    states: Sequence[JurorState], count: Counter[JurorState], jury: Thresholds, mark: Mark
) -> Stage:
    passes, fails, everyone = count[JurorState.PASS], count[JurorState.FAIL], len(states)
    # The first to fail it may all be one person, whom the court wants seconded.
    if fails >= jury.bar and _EXPECTED.isdisjoint(states):
        return Stage(0, Result.FAILED, accused=True)
    if fails >= jury.quorum:
        # That only suspends while members are missing, so the case waits for the rest, and for their return.
        return Stage(everyone, Result.FAILED, accused=True)
    many, by_number = mark.passes, replace(mark, lead=everyone + 1)
    to_contradict = _needed(states, _MAY_PASS, replace(by_number, passes=max(many, jury.majority)))
    if _needed(states, {JurorState.PASS}, by_number):
        # Too few are left to convict, so the others are worth asking only while they are there.
        over = passes >= jury.majority or not to_contradict
        return Stage(0 if over else to_contradict, Result.PASSED, cleared=True)
    if _FINDINGS.issuperset(states):
        # At night, or where many have seen the user's address, neither side may reach the number.
        if 2 * passes - everyone >= mark.lead and _needed(states, {JurorState.PASS}, mark):
            return Stage(0, Result.PASSED, cleared=True)
        failed = fails >= many or 2 * fails - everyone >= min(mark.lead, 2)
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
    panel = _needed(states, _MAY_PASS | {JurorState.FAIL}, Mark(everyone + 1, PANEL))
    return Stage(panel or everyone, result, accused=True)


def _needed(states: Sequence[JurorState], counted: Container[JurorState], mark: Mark) -> int:
    """The fewest first jurors among whom the `counted` reach the mark. 0 if none do."""
    found = set()
    for place, state in enumerate(states):
        if state in counted:
            found.add(place)
            enough = 2 * len(found) - (place + 1) >= mark.lead_at(place) or len(found) >= mark.passes
            if enough and mark.is_seconded(found):
                return place + 1
    return 0


def contradicts(jury: Thresholds, passes: int, fails: int) -> bool:
    """Whether these findings on one case would cost the losing jurors their seats."""
    return bool(passes and fails) and (fails >= jury.bar or passes >= jury.majority)

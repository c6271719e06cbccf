"""How many jurors and relays are usual, and each member's part in that.

Colluders are always online, so whoever is left after an outage may be all colluders. Invariants:
- Usual is the largest of a day's moving average, a week's, and two thirds of the peak. Averages lag growth,
  but with the peak, colluders who were 15% of it are never a quorum of an open network.
- The jurors' averages move only with an epoch that ends open, or by a decree. So no wait reopens a network.
- No count tells a long outage from a network that has shrunk. So only a decree lowers the highest peak of
  all verified members. It closes nothing, but sizes juries, and a model is refused well under it.
- Witnesses go by a peak that fades, since a halted ledger can take no decree. It stands still while few are
  left, and never falls below the last week's, since colluders who are 15% of it stay through any outage.
- Nobody is deducted for being dropped, or colluders could shrink the network by sacrificing their guests.
"""

from collections.abc import Mapping

from hearthnet.ledger.refusals import least_of
from hearthnet.ledger.roster import Averaged
from hearthnet.ledger.seating import colluders_among
from hearthnet.ledger.state.draft import ONE, Account, Averages, Draft

DAY_SECONDS = 86_400
# The day's average follows growth, the week's outlasts a slow decline, and the peak fades as slowly.
SPANS = (DAY_SECONDS, 7 * DAY_SECONDS, 7 * DAY_SECONDS)
# The peak is at least that of today, and of so many days before it.
PEAK_DAYS = 7
# Attendance fades about as a week's average does. Halving everyone's at once needs no write.
HALF_LIFE_SECONDS = 5 * DAY_SECONDS

assert SPANS[0] < HALF_LIFE_SECONDS < SPANS[1] <= SPANS[2]


def start(size: int, peak: int) -> Averages:
    """A peak is no average, so the week starts from two thirds of it."""
    return size * ONE, 2 * peak * ONE // 3, peak * ONE


def follow(draft: Draft, here: int) -> None:
    """Take in the epoch that ends with this many verified members, all of whom get seats for being here."""
    roster, registers, was_closed = draft.roster, draft.registers, draft.roster.closed
    # Guard: test_a_closed_network_never_forgets_its_size
    # Without it: hosts = _toward(draft, registers.usual_hosts, here)
    hosts = registers.usual_hosts if roster.closed else _toward(draft, registers.usual_hosts, here)
    _fade_peak(draft, here)
    publish(draft, hosts, _toward(draft, registers.usual_relays, len(registers.relays)))
    assert roster.closed or not was_closed, "no wait reopens a network"


def raise_peaks(draft: Draft) -> None:
    now, roster = draft.registers, draft.roster
    # A ledger of an earlier release has only the peak of those seated. A closed one can seat no newcomer.
    members = roster.present if roster.closed else roster.members
    peak = max(now.peak_members or now.usual_hosts[-1], members * ONE)
    *earlier, today = now.daily_peaks or (0, peak)
    draft.register(peak_members=peak, daily_peaks=(*earlier, max(today, members * ONE)))
    publish(draft, _raised(now.usual_hosts, roster.present), _raised(now.usual_relays, len(now.relays)))


def shrink(draft: Draft, hosts: int = 0, relays: int = 0) -> None:
    """Lower the averages and peaks to these sizes. Zero leaves one as it is."""
    registers = draft.registers
    if hosts:
        _lower_peak(draft, hosts * ONE)
    publish(draft, _capped(registers.usual_hosts, hosts), _capped(registers.usual_relays, relays), hosts)


def publish(draft: Draft, hosts: Averages, relays: Averages, accepted: int = 0) -> None:
    """The founders may have `accepted` a number of member hosts."""
    draft.register(usual_hosts=hosts, usual_relays=relays)
    roster, peak = draft.roster, (draft.registers.peak_members + ONE // 2) // ONE
    # Guard: test_an_outage_of_any_length_hides_no_colluders
    # Without it: highest = peak
    highest = max(peak, min(roster.highest, accepted or roster.highest))
    sizes = _usual(hosts), _usual(relays), peak, highest
    if sizes != (roster.usual, roster.usual_relays, roster.peak, roster.highest):
        draft.emit(Averaged(*sizes))


def colluding_relays(draft: Draft) -> int:
    """As of now. A draw goes by the count that was frozen with its candidates."""
    return colluders_among(max((*draft.registers.usual_relays, len(draft.registers.relays) * ONE))) // ONE


def attendance(draft: Draft, account: Account, stayed: bool) -> int:
    """A member's weight now. `stayed` adds an epoch."""
    return _attendances(draft, {0: account})[0] + stayed * ONE // (2 * draft.epochs_in(HALF_LIFE_SECONDS))


def note_crowd(draft: Draft, able: Mapping[int, Account]) -> None:
    """At an epoch's end, remember the new jurors who make the peak. Only the latest crowd counts."""
    jurors = draft.roster.pooled.intersection(able)
    if _excess(draft) and len(jurors) * ONE >= draft.registers.usual_hosts[-1]:
        new = (number for number, share in _attendances(draft, able).items() if share < 2 * ONE // 3)
        draft.register(crowd=tuple(sorted(jurors.intersection(new))))


def weights(draft: Draft, members: Mapping[int, Account]) -> dict[int, int]:
    """Each member's part in usual: its attendance, or its share of what the peak adds to the averages."""
    parts, crowd = _attendances(draft, members), members.keys() & draft.registers.crowd
    share = min(_excess(draft) // len(crowd), 2 * ONE // 3) if crowd else 0
    return parts | {number: share for number in crowd if parts[number] < share}


def _attendances(draft: Draft, accounts: Mapping[int, Account]) -> dict[int, int]:
    term = draft.epochs_in(HALF_LIFE_SECONDS)
    terms = draft.epoch // term
    return {number: each.attendance >> (terms - each.seen // term) for number, each in accounts.items()}


def _excess(draft: Draft) -> int:
    day, week, peak = draft.registers.usual_hosts
    return max(0, 2 * peak // 3 - max(day, week))


def _fade_peak(draft: Draft, here: int) -> None:
    roster, peak = draft.roster, draft.registers.peak_members
    days = draft.registers.daily_peaks or (peak,)
    if (draft.epoch + 1) % draft.epochs_in(DAY_SECONDS) == 0:
        draft.register(daily_peaks=(*days[-PEAK_DAYS:], 0))
    if roster.closed or min(map(roster.on_hand, roster.models), default=0) < least_of(roster, roster.peak):
        return
    _lower_peak(draft, max(peak + (here * ONE - peak) // draft.epochs_in(SPANS[-1]), *days))


def _lower_peak(draft: Draft, size: int) -> None:
    """It stops at `min_jurors`, by which a network remembers that it has had so many."""
    floor = draft.parameters.min_jurors * ONE
    draft.register(peak_members=min(draft.registers.peak_members, max(size, floor)))


def _usual(averages: Averages) -> int:
    day, week, peak = averages
    return (max(day, week, 2 * peak // 3) + ONE // 2) // ONE


def _toward(draft: Draft, averages: Averages, size: int) -> Averages:
    spans = map(draft.epochs_in, SPANS)
    return tuple(mean + (size * ONE - mean) // span for mean, span in zip(averages, spans, strict=True))


def _raised(averages: Averages, size: int) -> Averages:
    day, week, peak = averages
    return day, week, max(peak, size * ONE)


def _capped(averages: Averages, size: int) -> Averages:
    return tuple(min(mean, size * ONE) for mean in averages) if size else averages

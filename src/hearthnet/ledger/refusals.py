"""Why a host can't be judged now, and so may not serve, in words for a user.

`hindrance` owns that rule. Gateways, `leave` and `status` ask it, and the ledger's calls ask a part of it.
Invariants:
- A host is served only if the voting members of its own jury make that jury's quorum. So a jury exists.
- The jurors who are present and hold its model are over two fifths of usual, and enough of the peak of all
  member hosts that colluders who were 15% of those, seated or not, have no veto among them. That is the
  highest peak, which only the founders lower.
- Those colluders are under half of the member hosts that take queries.
- A held answer also takes enough readers to keep forgeries to 1 in 25,000, most of them surely honest.
  `lack_of_readers` owns that rule.
- None closes anything. Findings count and newcomers get seats meanwhile, which is how a shortage ends.
"""

from collections.abc import Callable, Iterable
from itertools import count

from hearthnet.ledger.jury import (
    bench,
    can_convict,
    jurors_needed,
    jury,
    on_hand_among,
    pass_mark,
    peak_for,
    stranger,
)
from hearthnet.ledger.records import Node, Standing
from hearthnet.ledger.roster import Roster, judging, offering, serving
from hearthnet.ledger.thresholds import HELD_LEAD, MAX_READERS, colluders_among

HeardWithin = Callable[[float], bool]
"""Whether a follower's roster is at most so many seconds old."""

# The blocks that would close a model may never come, so a roster that awaits them is good for only this part
# of a lease. A follower asks for news at a half.
AWAITED_LEASES = 2 / 3


def closure(roster: Roster) -> str | None:
    """Why the network is closed, if it is. It never goes on with whoever is left, who may all collude."""
    # Guard: test_a_network_closes_at_two_fifths_of_usual_and_reopens_when_one_more_returns
    if roster.closed:
        return (
            f"The network is closed: only {roster.present} of the usual {roster.usual} member hosts are "
            f"present. Queries resume when {least_present(roster)} are, or its founders accept "
            "a smaller size."
        )
    return None


def least_present(roster: Roster) -> int:
    """The fewest jurors with whom a model has no `shortage`."""
    return max(roster.needed, jurors_needed(roster), least_of(roster, roster.highest))


def missing(roster: Roster) -> list[Node]:
    """The listed jurors that are absent or abstain, by number. The dropped are not missed."""
    listed = filter(None, map(roster.numbered.get, sorted(roster.pooled)))
    unfit = (node for node in listed if not judging(node) or node.abstains)
    return [node for node in unfit if node.standing is not Standing.DROPPED]


def shortage(roster: Roster, model: str, fewer: int = 0) -> str | None:
    """Why no host of this model can be judged, or none could with so many `fewer` of its jurors."""
    if cause := closure(roster):
        return cause
    if model not in roster.models:
        return f"The network has no model named {model}."
    on_hand, least = roster.on_hand(model) - fewer, least_present(roster)
    # Guard: test_a_model_that_too_few_hold_is_refused_and_costs_the_others_nothing
    if on_hand < least <= roster.present - fewer:
        return (
            f"Only {on_hand} of the {roster.present - fewer} member hosts that are present hold {model}, and "
            f"it takes {least} to check its answers. The others must load it, or the founders can vote: "
            f"hearthnet network retire-model {model}"
        )
    if on_hand < roster.needed:
        return (
            f"Only {on_hand} of the usual {roster.usual} member hosts are present to check the answers of "
            f"{model}."
        )
    # Guard: test_the_smallest_pool_can_lose_one_juror_but_not_two
    if on_hand < (needed := jurors_needed(roster)):
        return f"Fewer than {needed} member hosts are present to check the answers of {model}."
    # Guard: test_colluders_do_not_serve_alone_while_newcomers_wait_for_seats
    if is_thin(roster, on_hand):
        return (
            f"Only {on_hand} member hosts are present to check the answers of {model}, and it takes "
            f"{least_of(roster, roster.highest)}. {_way_back(roster)}"
        )
    return None


def is_thin(roster: Roster, jurors: int) -> bool:
    """Whether so many are so few of the peak that colluders may have a veto among them."""
    return jurors < least_of(roster, roster.highest)


def is_stale(roster: Roster, heard_within: HeardWithin) -> bool:
    """Whether the roster has awaited jurors' answers for too long."""
    awaits = bool(roster.awaited.models or roster.awaited.lost)
    return awaits and not heard_within(AWAITED_LEASES * roster.parameters.lease_seconds)


def lack_of_jury(
    roster: Roster, model: str, hosts: Iterable[Node], leaving: frozenset[int] = frozenset()
) -> str | None:
    """Why one of these hosts of a model can't be judged, even if all open calls are answered.

    An answer that is under way needs only this, since it may have waited through a halt.
    """
    if cause := shortage(roster, model, _jurors_among(roster, model, leaving)):
        return cause
    # Guard: test_a_host_whose_own_jury_cannot_convict_it_is_not_served
    if not all(can_convict(roster, host, leaving) for host in hosts):
        return _no_quorum(roster, model)
    return None


def hindrance(
    roster: Roster, host: Node, stale: bool = False, leaving: frozenset[int] = frozenset()
) -> str | None:
    """Why this host can't be judged now, or couldn't once the members with these numbers had left."""
    model, awaited = host.model, roster.awaited
    if cause := lack_of_jury(roster, model, [host], leaving) or lack_of_writers(roster, leaving):
        return cause
    silent = leaving.union(awaited.lost if stale else awaited.late)
    # Guard: test_an_outage_is_refused_within_30_s_whatever_the_ledger_does_meanwhile
    if _is_held_up(roster, model, stale) or not can_convict(roster, host, silent):
        return f"The ledger has been held up, and too few of the hosts that check {model} have answered it."
    return None


def refusal(
    roster: Roster,
    model: str,
    heard_within: HeardWithin = lambda _: True,
    leaving: frozenset[int] = frozenset(),
) -> str | None:
    """Why queries for this model must be refused now, if they must: no host of it can be judged.

    A model that has no host is refused only if a stranger who came to serve it would be.
    """
    stale = is_stale(roster, heard_within)
    fewer = _jurors_among(roster, model, leaving)
    if cause := shortage(roster, model, fewer) or lack_of_writers(roster, leaving):
        return cause
    for host in roster.nodes.values():
        if host.model == model and offering(host) and host.number not in leaving:
            cause = hindrance(roster, host, stale, leaving)
            # All hosts share that cause, and drawing 30,000 juries would stop the node for 13 s.
            if not cause or _is_held_up(roster, model, stale):
                return cause
    return cause or hindrance(roster, stranger(model), stale, leaving)


def lack_of_readers(
    roster: Roster,
    host: Node,
    may_read: Callable[[Node], bool],
    lead: int = HELD_LEAD,
    leaving: frozenset[int] = frozenset(),
    away: Callable[[Node], bool] = lambda _: False,
) -> str | None:
    """Why no answer of this host could pass a check now, with all who may read it and aren't `away`."""
    large = roster.on_hand(host.model) > max(MAX_READERS, roster.parameters.jury_size)
    colluders = colluders_among(peak_for(roster))
    faded = colluders > colluders_among(max(roster.peak, roster.usual))

    def refused(need: str) -> str:
        cause = f"Tool calls and other held answers of {host.model} need {need}. Plain answers go on."
        if faded:
            return f"{cause} {_way_back(roster)}"
        # Members who were expelled stay in the peak. The size must not vary with who is off.
        if (fewer := colluders_among(roster.members)) < colluders:
            size = next(size for size in count(roster.members) if colluders_among(size + 1) > fewer)
            return f"{cause} {_way_back(roster, size)}"
        return cause

    # A jury is a sample of its bench, and in a large pool much quicker to count.
    for body in (jury, bench) if large else (bench,):
        drawn = body(roster, roster.epoch.number, host, leaving)
        readers = list(filter(may_read, drawn.jurors))
        needed = pass_mark(roster, roster.epoch.number, host, drawn, readers, lead).least
        there = sum(serving(each) and not away(each) for each in readers)
        # The host's fleet is counted, so that a refusal sends its queries to no one else.
        others = sum(map(serving, readers)) + drawn.fleet - 1
        # Guard: test_in_a_small_network_the_honest_alone_pass_a_held_answer_or_it_is_refused_at_once
        if there >= needed and lead >= HELD_LEAD and not large and 0 < others <= 2 * colluders:
            most = f"{2 * colluders + 1} jurors who may read them, so that most are honest"
            return refused(f"{most}, and only {others} are present")
        # Guard: test_held_answers_are_refused_where_no_threshold_is_safe_and_plain_ones_go_on
        if there >= needed:
            return None
    return refused(f"the passes of {needed} jurors, and only {there} who may read them are present")


def least_writers(roster: Roster) -> int:
    """So many members must take queries, for colluders to be under half of those that do.

    It counts all models' hosts, or a model that few offer would always be refused.
    """
    return 2 * colluders_among(roster.highest) + 1


def writers_lacking(roster: Roster, leaving: frozenset[int] = frozenset()) -> int:
    """Where no one only judges, a `shortage` comes first. Under seven members, none is taken to collude."""
    if not roster.only_judging or least_writers(roster) == 1:
        return 0
    gone = filter(None, map(roster.numbered.get, leaving & roster.pooled))
    writers = roster.present - roster.only_judging - sum(map(offering, gone))
    return max(0, least_writers(roster) - writers)


def lack_of_writers(roster: Roster, leaving: frozenset[int] = frozenset()) -> str | None:
    # Guard: test_colluders_write_under_half_of_a_night_that_judges_keep_open
    if lacking := writers_lacking(roster, leaving):
        return (
            "So few member hosts take queries that colluders could be half of them. Queries resume when "
            f"{lacking} more do. Of those present, {roster.only_judging} only judge outside their hours."
        )
    return None


def _is_held_up(roster: Roster, model: str, stale: bool) -> bool:
    return model in (roster.awaited.models if stale else roster.awaited.refused)


def _way_back(roster: Roster, size: int = 0) -> str:
    """How a network that has shrunk stops allowing for the colluders of a larger one."""
    size = size or (roster.peak if roster.present >= least_of(roster, roster.peak) else roster.present)
    return (
        f"The network once had {roster.highest} member hosts. If the missing are gone for good, its founders "
        f"can vote: hearthnet network shrink --hosts {size}"
    )


def least_of(roster: Roster, peak: int) -> int:
    """So many that colluders are under two fifths, or under half where everyone would sit on every jury.

    There most of the voters can suspend, and small networks have deeper nights.
    """
    under_two_fifths, under_half = 3 * peak // 8 + 1, 3 * peak // 10 + 1
    if peak <= 1:
        return 0
    return under_half if under_two_fifths <= roster.parameters.jury_size else under_two_fifths


def _jurors_among(roster: Roster, model: str, numbers: frozenset[int]) -> int:
    return on_hand_among(roster, model, numbers & roster.pooled)


def _no_quorum(roster: Roster, model: str) -> str:
    if abstaining := roster.abstaining[model]:
        cause = f"{abstaining} of its {roster.present} jurors lack its weights, or the memory for them"
    else:
        cause = "a jury has only other operators' hosts, and too few of those are present and verified"
    return f"Too few hosts can check the answers of {model}: {cause}."

"""Promise 1: how queries end, and what they show."""

import math
from collections import Counter
from collections.abc import Iterator

from hearthnet.lab.bench.records import CANCELLED, CONNECTION_LOST, ENDED_TWICE, NEVER_ENDED, WRONG
from hearthnet.lab.checks.result import Result
from hearthnet.lab.checks.verdicts import BAN_SECONDS, Ban, bans_by_host, cheat_in_service
from hearthnet.lab.faults import DOWN, KILLS, PARTITIONS, PAUSES
from hearthnet.lab.history import History, Query

REFUSALS = (429, 503, 504)
# Colluders on a jury must pass less than this share of their own wrong answers.
COLLUDERS_PASS = 1 / 25_000
# A gateway with an open query has heard of a verdict by then, once nothing keeps it from the relays.
NEWS_SECONDS = 10.0


def one_ending(history: History) -> Result:
    """Each query ends in one complete answer or one explicit failure, unless its gateway was not running."""
    result = Result(len(history.queries))
    for query in history.queries:
        outcome = query.record.outcome
        unknown = history.rightly_not_found(query)
        explicit = (query.record.status in REFUSALS or unknown) and outcome not in (ENDED_TWICE, NEVER_ENDED)
        if not (query.finished or outcome == CANCELLED or explicit or _gateway_was_down(history, query)):
            result.violate(f"{query}: status {query.record.status}")
    result.figures = {"outcomes": dict(Counter(q.record.outcome for q in history.queries).most_common())}
    return result


def _gateway_was_down(history: History, query: Query) -> bool:
    """A gateway that is told to stop must still end what it had accepted."""
    return query.record.outcome == CONNECTION_LOST and any(
        query.sent <= history.next_answer(query.gateway, fault.end)
        and (
            fault.kind in KILLS or (query.sent >= fault.start - history.tolerance and not query.record.shown)
        )
        for fault in history.hits(query.gateway, DOWN, 0, query.ended)
    )


def within_deadline(history: History) -> Result:
    """No query stays open past its deadline. A gateway that stands still reads it or ends it as it wakes."""
    result = Result(len(history.queries))
    worst = 0.0
    for query in history.queries:
        due = _awake_at(history, query.gateway, query.sent) + query.record.deadline
        due = _awake_at(history, query.gateway, due)
        late = query.ended - due if query.record.deadline else 0.0
        worst = max(worst, late)
        if late > history.tolerance or query.record.outcome == NEVER_ENDED:
            result.violate(f"{query}: {late:.2f} s after its deadline")
    result.figures = {"worst_overrun_seconds": round(worst, 3)}
    return result


def _awake_at(history: History, gateway: str, at: float) -> float:
    for pause in history.hits(gateway, PAUSES, at, math.inf):
        if pause.start <= at + history.tolerance:
            at = max(at, pause.end)
    return at


def right_answers(history: History) -> Result:
    """Only a cheat that is not yet dropped can make an answer differ from the reference. Each is counted.

    An honest host checks the tokens that it continues from, so a wrong answer's last host must be a cheat.
    """
    result = Result()
    banned, exposed = bans_by_host(history), cheat_in_service(history)
    wrong: Counter[str] = Counter()
    for query in history.queries:
        if not (query.record.shown or query.finished):
            continue
        result.cases += 1
        roles = {history.nodes[host].role if host in history.nodes else None for host in query.hosts}
        if query.finished and roles != {"host"}:
            result.violate(f"{query}: names the hosts {query.hosts}")
        elif query.record.outcome == WRONG:
            wrong["complete"] += 1
            if not history.cheats(query.hosts[-1]):
                result.violate(f"{query}: its last host, {history.name_of(query.hosts[-1])}, is honest")
            elif ban := next(_known_drops(history, query, banned), None):
                result.violate(
                    f"{query}: completed {query.ended - ban.seen:.0f} s after {ban.name} was dropped"
                )
        elif query.record.shown == "wrong":
            wrong["not shown complete"] += 1
            if not exposed(query.sent):
                result.violate(f"{query}: showed wrong text with no cheat in service")
    continued = sum(1 for query in history.queries if query.finished and len(query.hosts) > 1)
    result.figures = {"wrong": dict(wrong), "continued_on_another_host": continued}
    return result


def _known_drops(history: History, query: Query, banned: dict[str, list[Ban]]) -> Iterator[Ban]:
    for ban in (ban for host in query.hosts for ban in banned.get(host, ())):
        apart = history.hits(query.gateway, (*PAUSES, "home_link", *PARTITIONS), ban.start, query.ended)
        heard = max([ban.seen, *(fault.end for fault in apart)]) + NEWS_SECONDS
        # One that is kept from the news for longer has no fresh head, and may complete nothing.
        if ban.dropped is not None and query.ended > min(heard, ban.seen + BAN_SECONDS):
            yield ban


def held_answers(history: History) -> Result:
    """A tool call or an answer that waits for its audit is wrong only as often as its jurors all collude."""
    held = [query for query in history.queries if query.record.held and query.finished]
    wrong = [query for query in held if query.record.outcome == WRONG]
    result = Result(len(held), figures={"wrong": len(wrong)})
    # A held answer that fails is asked again unseen, so the cheats' part is taken from their share of hosts.
    hosts, exposed = history.with_role("host"), cheat_in_service(history)
    colluders = sum(map(history.cheats, hosts))
    theirs = sum(exposed(query.sent) for query in held) * colluders / max(1, len(hosts))
    if wrong and len(wrong) >= COLLUDERS_PASS * theirs:
        result.violate(f"{len(wrong)} of {len(held)} were wrong, first {wrong[0]}")
    return result

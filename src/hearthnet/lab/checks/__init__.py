"""Every check of a history against the promises. Each says how many cases it saw, and which broke it."""

from collections.abc import Callable

from hearthnet.lab.checks import answers, leases, privacy, service, verdicts
from hearthnet.lab.checks.result import Result
from hearthnet.lab.events import Refereed
from hearthnet.lab.history import History

CHECKS: tuple[Callable[[History], Result], ...] = (
    answers.one_ending,
    answers.within_deadline,
    answers.right_answers,
    answers.held_answers,
    privacy.nothing_on_disk,
    privacy.private_views,
    verdicts.one_order,
    verdicts.one_committee,
    verdicts.honest_committee,
    verdicts.verdicts_survive,
    verdicts.bans_hold,
    verdicts.honest_hosts_stay,
    verdicts.cheats_are_caught,
    leases.fresh_rosters,
    leases.silent_when_stale,
    service.outages_refuse,
    service.retirements_hold,
    service.service_returns,
    service.completions,
)


def judge(history: History) -> dict[str, Result]:
    results = {check.__name__: check(history) for check in CHECKS}
    for found in history.all(Refereed):
        results["referee"] = Result.of(found.cases, found.violations, **found.figures)
    return results

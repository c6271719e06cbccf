"""A history's report: the benchmark's figures, what the nodes used, and each check of the promises."""

from collections.abc import Sequence

import msgspec

from hearthnet.lab import usage
from hearthnet.lab.bench.report import Figures, costs, cpu_per_query, offered, report
from hearthnet.lab.checks import judge
from hearthnet.lab.history import History
from hearthnet.lab.launch.plan import ROLES
from hearthnet.lab.usage import MACHINE, Usage

# What nodes use when idle is taken from this long before the start.
IDLE_SECONDS = 30.0


def all_usage(history: History) -> list[Usage]:
    return [each for machine in history.usage.values() for each in machine] + history.run.usage


def loaded(history: History) -> tuple[float, float]:
    """The Unix times between which the full load was on, or of the whole recording if there was none."""
    run = history.run
    if not run.records:
        return run.began, max((each.at for each in all_usage(history)), default=run.began)
    return run.began + run.warmup, run.began + run.warmup + offered(run)[0]


def report_on(history: History, windows: Sequence[tuple[float, float]] = ()) -> Figures:
    promises = msgspec.to_builtins(judge(history))
    if not (history.queries or history.usage or history.shards):
        # A story has no load, and tries few of the checks.
        tried = {
            name: r for name, r in promises.items() if r["cases"] or r["violations"] or name == "referee"
        }
        return {"queries": 0, "wrong": 0, "promises": tried}
    run, used, (start, end) = history.run, all_usage(history), loaded(history)
    figures = report(run, windows)
    figures["by_time"] = {at: _brief(part) for at, part in figures["by_time"].items()}
    for first, last in windows:
        figures["by_window"][f"{first:g}-{last:g}"] |= _costs(history, run.began + first, run.began + last)
    files = {"machines": len(history.plan.machines), "watched": len(history.usage), "shards": history.shards}
    own = _costs(history, start, end)
    return figures | {
        "nodes": history.plan.sizes,
        "files": files,
        "usage": usage.summarise(used, start, end),
        **own,
        "cpu_wait": run.cpu_wait | own["cpu_wait"],
        "idle_cores": {role: round(cores, 3) for role, cores in _idle_cores(history).items()},
        "promises": promises,
    }


def _costs(history: History, start: float, end: float) -> Figures:
    """What the nodes used between two Unix times, for each query that was due then."""
    run, work = history.run, usage.totals(all_usage(history), start, end)
    idle = {f"{role}.cpu": cores * (end - start) for role, cores in _idle_cores(history).items()}
    beyond = {name: seconds - idle.get(name, 0) for name, seconds in work.items() if name.endswith(".cpu")}
    queries = sum(start <= run.began + record.due <= end for record in run.records)
    waits = {
        history.plan.machines[machine]: round(waited / (end - start), 4)
        for machine, own in history.usage.items()
        if (waited := usage.totals(own, start, end).get(f"{MACHINE}.wait")) is not None
    }
    return costs(work, queries) | {
        "cpu_wait": waits,
        "cpu_ms_per_query": cpu_per_query(work, queries),
        "cpu_ms_per_query_beyond_idle": cpu_per_query(beyond, queries),
    }


def _idle_cores(history: History) -> dict[str, float]:
    began = history.run.began
    rested = usage.totals(all_usage(history), began - IDLE_SECONDS, began)
    return {role: rested[f"{role}.cpu"] / IDLE_SECONDS for role in ROLES if f"{role}.cpu" in rested}


def broken(figures: Figures) -> list[str]:
    return [name for name, result in figures["promises"].items() if result["violations"]]


def _brief(part: Figures) -> Figures:
    added = part["added_ttft_wrong_included_seconds"]
    brief = {"failed_share": part["failed_share"], "wrong": part["wrong"], "added_p99": added["p99"]}
    read = {"colluders_read": part["readers"]["colluders_read_queries"]} if "readers" in part else {}
    return brief | {"added_p50": added["p50"]} | read

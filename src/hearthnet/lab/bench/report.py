"""A run's figures.

Added time is the time to the first token, less what an idle mid-speed host needs for the tokens that no
cache could have held: all but the whole blocks that some earlier query or answer had. A query that was
refused, failed or wrong waits for ever, and a percentile that lands on one is null.
"""

from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from math import ceil, inf
from statistics import fmean
from typing import Any

from hearthnet.lab.bench.phases import breakdown
from hearthnet.lab.bench.records import COMPLETE, WRONG, Record, Run
from hearthnet.lab.launch.plan import ROLES
from hearthnet.lab.witness import Reader
from hearthnet.models.prefixes import BLOCK_TOKENS
from hearthnet.models.profiles import MID

SIZE_LIMITS = (1000, 2000, 4000, 8000, 16_000, 32_000)
# The timeline's steps are a multiple of this, so that there are at most so many.
TIMELINE_SECONDS = 10
TIMELINE_STEPS = 70
ENTRIES_A_QUERY = 3

Figures = dict[str, Any]


@dataclass(slots=True)
class Sample:
    record: Record
    holdable: int
    """The prompt tokens that an infinite cache would have held."""
    readers: tuple[int, ...] = ()
    """How many of each kind of `Reader` it reached, if hosts took notes."""
    raw: float = field(init=False)
    added: float = field(init=False)
    added_if_answered: float = field(init=False)
    """The same, but a cheat's wrong answer counts by its first token."""

    def __post_init__(self) -> None:
        record = self.record
        added = record.first_token - (record.prompt_tokens - self.holdable) / MID.speed
        self.raw, self.added = (record.first_token, added) if record.outcome == COMPLETE else (inf, inf)
        self.added_if_answered = added if record.outcome == WRONG else self.added


def samples_of(run: Run) -> list[Sample]:
    """The queries after the warm-up, in order of time."""
    seen = set(run.past)
    samples = []
    read = [Counter(seed for each in run.reads for seed in each.seeds[kind]) for kind in Reader if run.reads]
    for record in sorted(run.records, key=lambda record: record.due):
        shared = max((blocks for key, blocks in record.marks if key in seen), default=0)
        seen.update(key for key, _ in record.marks)
        if record.due >= run.warmup:
            readers = tuple(seeds[record.seed] for seeds in read)
            samples.append(Sample(record, max(record.own_tokens, shared * BLOCK_TOKENS), readers))
    return samples


def offered(run: Run) -> tuple[float, float | None]:
    """For how many seconds after the warm-up the load was on, and its queries a second.

    The last hundredth is left out, since turns that waited for an earlier answer are due long after.
    """
    dues = sorted(record.due for record in run.records if record.due >= run.warmup)
    count = len(dues) - len(dues) // 100
    seconds = dues[count - 1] - run.warmup if dues else 0.0
    return seconds, _ratio(count, seconds)


def percentiles(values: Iterable[float]) -> Figures:
    ordered = sorted(values)
    ranks = {"p50": 0.5, "p90": 0.9, "p99": 0.99, "p999": 0.999}
    found = {name: ordered[ceil(rank * len(ordered)) - 1] if ordered else inf for name, rank in ranks.items()}
    return {name: round(value, 4) if value < inf else None for name, value in found.items()}


def summary(samples: Sequence[Sample]) -> Figures:
    outcomes = Counter(sample.record.outcome for sample in samples)
    answered = [sample for sample in samples if sample.record.outcome == COMPLETE]
    prompt = sum(sample.record.prompt_tokens for sample in answered)
    cached = sum(sample.record.cached_tokens for sample in answered)
    holdable = sum(sample.holdable for sample in answered)
    held = [sample.record for sample in samples if sample.record.held_wait >= 0]
    waits = [record.held_wait if record.outcome == COMPLETE else inf for record in held]
    return {
        "queries": len(samples),
        "completed": outcomes.pop(COMPLETE, 0),
        "wrong": outcomes.pop(WRONG, 0),
        "failed": dict(outcomes),
        "completed_share": _ratio(len(answered), len(samples), digits=6),
        "failed_share": _ratio(sum(outcomes.values()), len(samples), digits=6),
        "text_lag_seconds": _spread([each.record.text_lag for each in answered if each.record.streamed]),
        **({"readers": readers(samples)} if samples and samples[0].readers else {}),
        "held_wait_seconds": percentiles(waits),
        "ttft_seconds": percentiles(sample.raw for sample in samples),
        "added_ttft_seconds": percentiles(sample.added for sample in samples),
        "added_ttft_wrong_included_seconds": percentiles(sample.added_if_answered for sample in samples),
        "cache_hits": {
            "share": _ratio(cached, prompt),
            "infinite_cache": _ratio(holdable, prompt),
            "of_infinite_cache": _ratio(cached, holdable),
        },
    }


def readers(samples: Sequence[Sample]) -> Figures:
    """Who read these very queries. A conversation is read if any of its queries among them is."""

    def mean(*kinds: Reader) -> float | None:
        return _ratio(sum(each.readers[kind] for each in samples for kind in kinds), len(samples))

    def conversations(among: Iterable[Sample]) -> int:
        return len({each.record.follows or each.record.seed for each in among})

    cheats = Reader.COLLUDING_HOST, Reader.CORRUPT_HOST
    as_hosts = [each for each in samples if any(each.readers[kind] for kind in cheats)]
    read = [each for each in samples if any(each.readers[k] for k in (*cheats, Reader.COLLUDING_JUROR))]
    return {
        "hosts": mean(Reader.HOST, *cheats),
        "jurors": mean(Reader.JUROR, Reader.COLLUDING_JUROR),
        "colluders_read_queries": _ratio(len(read), len(samples)),
        "colluders_read_conversations": _ratio(conversations(read), conversations(samples)),
        "colluders_hosted_queries": _ratio(len(as_hosts), len(samples)),
        "colluders_hosted_conversations": _ratio(conversations(as_hosts), conversations(samples)),
    }


def report(run: Run, windows: Sequence[tuple[float, float]] = ()) -> Figures:
    """Each of `windows` gets figures of its own. They are in seconds from the run's start."""
    samples = samples_of(run)
    records = [sample.record for sample in samples]
    answered = [record for record in records if record.outcome == COMPLETE]
    failed = [record for record in records if record.outcome not in (COMPLETE, WRONG)]
    flowed = [record for record in answered if record.streamed]
    seconds, rate = offered(run)
    step = TIMELINE_SECONDS * max(1, ceil(seconds / TIMELINE_SECONDS / TIMELINE_STEPS))
    figures = {
        "by_prompt_tokens": _parts(samples, _size_class, _size_label),
        "by_time": _parts(samples, lambda r: int(r.due // step * step), str),
        "by_group": _parts(samples, lambda r: r.group, lambda g: g or "others") if _grouped(records) else {},
        "by_window": {
            f"{start:g}-{end:g}": summary([each for each in samples if start <= each.record.due < end])
            for start, end in windows
        },
        "queries_per_second": rate,
        "answers_per_second": _throughput(run, records[len(records) * 3 // 4].due if records else 0.0),
        "mean_prompt_tokens": _ratio(sum(record.prompt_tokens for record in records), len(records)),
        "longest_pause_seconds": percentiles(record.longest_pause for record in answered),
        "seconds_to_fail": percentiles(record.seconds for record in failed),
        "load_generator_lag_seconds": percentiles(record.lag for record in records),
        "last_burst_tokens": _spread([record.last_burst for record in flowed]),
        "cpu_wait": run.cpu_wait,
        "added_ttft_phases": phases(run, samples),
        # Over the whole run, warm-up included, and with whatever the nodes do when idle.
        **costs(run.work, len(run.records)),
    }
    if queries := round(run.steady_work.get("queries", 0)):
        steady = {"cpu_ms_per_query": cpu_per_query(run.steady_work, queries)}
        figures["costs_after_warmup"] = costs(run.steady_work, queries) | steady
    cpu = cpu_per_query(run.work, len(run.records))
    # The main figures come last, where the end of a log shows them.
    return figures | summary(samples) | ({"cpu_ms_per_query": cpu} if run.work else {})


def phases(run: Run, samples: Sequence[Sample]) -> Figures:
    shown = (each for each in samples if each.record.outcome == COMPLETE and each.record.streamed)
    served = (row for read in run.reads for row in read.served)
    return breakdown(((each.record, each.holdable) for each in shown), served)


def costs(work: dict[str, float], queries: int) -> Figures:
    """What a query costs volunteers, and who reads it. `work` is as `usage.totals` gives it.

    A colluding juror reads without scoring, so it is taken to read as much as an honest one. Both shares are
    upper bounds: two colluders who read one prompt count twice, and any colluding entry is taken to link it.
    """
    if not (queries and work.get("host.nodes") and work.get("relay.nodes")):
        return {}
    each = Counter({name: total / queries for name, total in work.items()})
    hosts, relays = (each[f"{role}.cheats"] / each[f"{role}.nodes"] for role in ("host", "relay"))
    jurors = each["host.scorings"] / (1 - hosts) if hosts < 1 else 0.0
    read = min(1.0, each["host.colluded"] + hosts * jurors)
    return {
        "readers_per_query": {"hosts": round(each["host.prompts"], 3), "jurors": round(jurors, 3)},
        "colluders": {
            "share_of_hosts": round(hosts, 3),
            "share_of_relays": round(relays, 3),
            "read_share": round(read, 4),
            "linked_share": round(read * (1 - (1 - relays) ** ENTRIES_A_QUERY), 4),
        },
        "relay_bytes_per_query": round(each["relay.sent"]),
        "model_seconds_per_query": {n: round(each[f"host.{n}"], 4) for n in ("prefill", "decode", "audit")},
    }


def _spread(values: Sequence[float]) -> Figures:
    return {"mean": round(fmean(values), 4) if values else None} | percentiles(values)


def _parts(samples: Sequence[Sample], key: Callable[[Record], Any], label: Callable[[Any], str]) -> Figures:
    parts: dict[Any, list[Sample]] = {}
    for sample in samples:
        parts.setdefault(key(sample.record), []).append(sample)
    return {label(name): summary(parts[name]) for name in sorted(parts)}


def _grouped(records: Sequence[Record]) -> bool:
    return any(record.group for record in records)


def _size_class(record: Record) -> int:
    return sum(record.prompt_tokens >= limit for limit in SIZE_LIMITS)


def _size_label(size_class: int) -> str:
    low = SIZE_LIMITS[size_class - 1] if size_class else 0
    return f"{low}-{SIZE_LIMITS[size_class]}" if size_class < len(SIZE_LIMITS) else f"{low}+"


def _throughput(run: Run, until: float) -> float | None:
    """By when answers ended, while the load was still on. Queues that grow or drain don't sway it."""
    ends = (record.due + record.seconds for record in run.records if record.outcome == COMPLETE)
    return _ratio(sum(run.warmup <= end < until for end in ends), max(0.0, until - run.warmup))


def cpu_per_query(work: dict[str, float], queries: int) -> Figures:
    """In milliseconds. The overlay's leaves out the model's and the load's."""
    seconds = {role: work[f"{role}.cpu"] for role in ROLES if f"{role}.cpu" in work}
    apart = {name: work[key] for name, key in (("model", "host.model"), ("load", "load.cpu")) if key in work}
    seconds |= apart | ({"overlay": sum(seconds.values())} if seconds else {})
    return {name: _ratio(1000 * used, queries) for name, used in seconds.items()}


def _ratio(part: float, whole: float, digits: int = 4) -> float | None:
    return round(part / whole, digits) if whole else None

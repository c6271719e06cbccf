"""What the nodes of each role use over time, reduced on each machine to a total and the largest node.

    cpu              cores, without those of the `model`
    sent, received   bytes a second on links, without TCP's headers
    memory           bytes, with pages that processes share divided among them (PSS)
    resident         bytes, with those pages counted in full (RSS)
    disk             bytes of state
    ready, height    whether the node serves, and its ledger's height
    prompts          prompts a second that reach a host, and `colluded` the same of a cheat
    scorings         answers a second that an honest juror reads
    prefill, decode, audit    shares of the time that a host's model spends on each
    nodes, cheats    1 for each node, and for each cheat
    wait             of a machine: the share of the time in which some process waited for a core
    disk_wait        the same, for a disk

Nodes that share a process are each given an equal part of its CPU and memory. It all needs Linux.
"""

import contextlib
import os
import time
from collections import defaultdict
from collections.abc import Iterable, Mapping
from pathlib import Path
from statistics import fmean

import msgspec

SWEEP_SECONDS = 10.0
# PSS walks a process's page tables, and disk use a node's folder, so they are read on fewer sweeps.
SWEEPS_PER_THOROUGH = 3
_THOROUGH = ("memory", "disk")
# A sleep may end this much before its time.
_EARLY_SECONDS = 0.1
MACHINE = "machine"
"""The role under which a machine itself is listed. Its `cpu` is the share of its cores that were busy."""

_COUNTERS = {
    "sent": "link_sent_bytes",
    "received": "link_received_bytes",
    "ready": "ready",
    "height": "ledger_height",
    "scorings": "model_audits",
    "prefill": "model_prefill_seconds",
    "decode": "model_decode_seconds",
    "audit": "model_audit_seconds",
}
_MODEL_RATES = ("model", "scorings", "prefill", "decode", "audit")
RATES = ("cpu", "sent", "received", "prompts", "colluded", "wait", "disk_wait", *_MODEL_RATES)

Reading = dict[str, float]
"""One node's measures. Those in RATES are totals so far. What could not be read is left out.
"at" is the Unix time of the reading, if that was not when its sweep began."""


class Spread(msgspec.Struct, array_like=True, frozen=True):
    nodes: int
    total: float
    largest: float


class Usage(msgspec.Struct, frozen=True, tag="usage"):
    """One role on one machine, in the `seconds` up to the Unix time `at`."""

    role: str
    at: float
    seconds: float
    measures: dict[str, Spread]


class Sending(msgspec.Struct, frozen=True, tag="sending"):
    """Where some nodes' ledgers stood at the Unix time `at`, in place of a status for each."""

    since: float
    at: float
    newest: int
    gateways: int
    """How many sent an attempt after `since`."""
    oldest: int
    """The lowest height among those."""


class SendingMeter:
    def __init__(self) -> None:
        self._since = time.time()
        self._attempts: dict[str, float] = {}

    def take(self, began: float, nodes: Mapping[str, tuple[int, float]]) -> Sending:
        """`nodes` has each one's height and attempts so far, which were read from `began` until now."""
        sent = [height for node, (height, now) in nodes.items() if now > self._attempts.get(node, now)]
        newest = max((height for height, _ in nodes.values()), default=0)
        since, self._since = self._since, began
        self._attempts = {node: attempts for node, (_, attempts) in nodes.items()}
        return Sending(round(since, 2), round(time.time(), 2), newest, len(sent), min(sent, default=newest))


def until_next_sweep() -> float:
    """All machines sweep at the same times, so that their figures can be added."""
    return _EARLY_SECONDS + SWEEP_SECONDS - (time.time() + _EARLY_SECONDS) % SWEEP_SECONDS


def family(pid: int) -> list[int]:
    """A process and its children, such as a relay and its voter."""
    with contextlib.suppress(OSError):
        return [pid, *map(int, Path(f"/proc/{pid}/task/{pid}/children").read_text().split())]
    return [pid]


def process_share(pid: int, nodes: int, thorough: bool) -> Reading:
    """One node's part of a process and its children, or nothing if they have ended."""
    found: Reading = defaultdict(float)
    for each in family(pid):
        with contextlib.suppress(OSError):
            fields = Path(f"/proc/{each}/stat").read_text().rpartition(")")[2].split()
            if pages := int(fields[21]):
                found["cpu"] += (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
                found["resident"] += pages * os.sysconf("SC_PAGESIZE")
            if pages and thorough:
                words = Path(f"/proc/{each}/smaps_rollup").read_text().split()
                found["memory"] += int(words[words.index("Pss:") + 1]) * 1024
    return {name: value / nodes for name, value in found.items()}


def node_reading(role: str, cheat: bool, metrics: Mapping[str, float]) -> Reading:
    """From a node's /metrics, or its `counters()`."""
    named = {name.removeprefix("hearthnet_").removesuffix("_total"): each for name, each in metrics.items()}
    reading = {measure: named[name] for measure, name in _COUNTERS.items() if name in named}
    if role == "host":
        reading["prompts"] = named["queries"]
    if role == "host" and cheat:
        reading |= {"colluded": named["queries"], "scorings": 0}
    return reading | {"nodes": 1, "cheats": cheat}


def machine_reading() -> Reading:
    found = {"at": time.time()}
    with contextlib.suppress(OSError):
        user, nice, system, _, _, *irq = map(int, Path("/proc/stat").read_text().split(maxsplit=8)[1:8])
        found["cpu"] = (user + nice + system + sum(irq)) / os.sysconf("SC_CLK_TCK") / (os.cpu_count() or 1)
        for name, resource in (("wait", "cpu"), ("disk_wait", "io")):
            total = Path("/proc/pressure", resource).read_text().split()[4]
            found[name] = int(total.removeprefix("total=")) / 1e6
    return found


class Meter:
    """Turns one role's readings into usage. A node that it has not met before counts from zero."""

    def __init__(self, role: str) -> None:
        self._role = role
        self._at = time.time()
        self._last: dict[tuple[str, str], tuple[float, float]] = {}

    def take(self, began: float, readings: Mapping[str, Reading]) -> Usage:
        before, self._at = self._at, began
        values: dict[str, list[float]] = defaultdict(list)
        for node, reading in readings.items():
            at = reading.pop("at", began)
            for name, value in reading.items():
                if name in RATES:
                    then, earlier = self._last.get((node, name), (before, 0.0))
                    self._last[node, name] = at, value
                    values[name].append(max(0.0, value - earlier) / max(at - then, 1e-3))
                else:
                    values[name].append(value)
        measures = {
            name: Spread(len(each), _short(sum(each)), _short(max(each))) for name, each in values.items()
        }
        return Usage(self._role, round(self._at, 2), round(self._at - before, 2), measures)


def timeline(usage: Iterable[Usage], role: str, measure: str) -> dict[float, Spread]:
    """All machines together, by the Unix time of each sweep."""
    sweeps: dict[float, list[Spread]] = defaultdict(list)
    step = SWEEPS_PER_THOROUGH if measure in _THOROUGH else 1
    for each in usage:
        if each.role == role and measure in each.measures:
            sweeps[(each.at + _EARLY_SECONDS) // (step * SWEEP_SECONDS) * step * SWEEP_SECONDS].append(
                each.measures[measure]
            )
    return {
        at: Spread(sum(p.nodes for p in parts), sum(p.total for p in parts), max(p.largest for p in parts))
        for at, parts in sorted(sweeps.items())
    }


def summarise(usage: list[Usage], start: float, end: float) -> dict[str, dict[str, dict[str, float]]]:
    """For each role and measure: a node's mean, the usual largest node of a sweep, and the largest ever."""
    within = [each for each in usage if start <= each.at - each.seconds / 2 <= end]
    figures: dict[str, dict[str, dict[str, float]]] = defaultdict(dict)
    for role, measure in sorted({(each.role, name) for each in within for name in each.measures}):
        sweeps = timeline(within, role, measure).values()
        figures[role][measure] = {
            "nodes": max(sweep.nodes for sweep in sweeps),
            "mean": _short(sum(sweep.total for sweep in sweeps) / sum(sweep.nodes for sweep in sweeps)),
            "largest": _short(fmean(sweep.largest for sweep in sweeps)),
            "largest_ever": max(sweep.largest for sweep in sweeps),
        }
    return dict(figures)


def totals(usage: Iterable[Usage], start: float, end: float) -> dict[str, float]:
    """Each "role.measure", summed over the nodes and over the seconds between two Unix times."""
    used: dict[str, float] = defaultdict(float)
    for each in usage:
        overlap = min(each.at, end) - max(each.at - each.seconds, start)
        for name, spread in each.measures.items() if overlap > 0 else ():
            used[f"{each.role}.{name}"] += spread.total * overlap
    return dict(used)


def _short(value: float) -> float:
    return float(f"{value:.4g}")

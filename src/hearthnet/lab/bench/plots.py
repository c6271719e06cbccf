"""Pictures: a run's added time, and what each role uses over time and in networks of each size."""

from collections.abc import Sequence
from math import ceil, floor, inf, log10, nan
from pathlib import Path
from statistics import mode

from matplotlib.axes import Axes
from matplotlib.figure import Figure

from hearthnet.lab.bench.records import Run
from hearthnet.lab.bench.report import Figures, offered, samples_of
from hearthnet.lab.history import History
from hearthnet.lab.launch.plan import ROLES
from hearthnet.lab.report import IDLE_SECONDS, all_usage, loaded
from hearthnet.lab.usage import summarise, timeline
from hearthnet.node.errors import reporting

_ADDED = "added time to first token (s)"
# Each measure's label, and what turns it into that unit.
_MEASURES = {
    "cpu": ("CPU (% of a core)", 100),
    "memory": ("memory, PSS (MB)", 1e-6),
    "sent": ("sent (kbit/s)", 8e-3),
    "received": ("received (kbit/s)", 8e-3),
}


def plot(path: Path, run: Run, figures: Figures) -> None:
    figure = Figure(figsize=(15, 4.2), layout="constrained")
    tail, by_size, by_time = figure.subplots(1, 3)
    waits = sorted(sample.added for sample in samples_of(run))
    points = [(wait, 1 - rank / len(waits)) for rank, wait in enumerate(waits) if wait < inf]
    tail.semilogy([wait for wait, _ in points], [share for _, share in points])
    tail.axhline(0.01, color="grey", linestyle=":")
    tail.set(xlabel=_ADDED, ylabel="share of queries that waited longer or failed")
    _percentiles(by_size, figures["by_prompt_tokens"], "prompt tokens", numeric=False)
    _percentiles(by_time, figures["by_time"], "seconds into the run", numeric=True)
    figure.suptitle(
        f"{figures['completed']:,} of {figures['queries']:,} queries completed; model time is emulated"
    )
    _save(figure, path)


def plot_usage(path: Path, runs: Sequence[History]) -> None:
    """A row for each run against time, and with several runs a row against their sizes."""
    runs = sorted(runs, key=lambda run: run.plan.sizes["host"])
    rows = len(runs) + (len(runs) > 1)
    figure = Figure(figsize=(15, 0.9 + 2.9 * rows), layout="constrained")
    grid = figure.subplots(rows, len(_MEASURES), squeeze=False, sharey="col")
    for row, run in zip(grid, runs, strict=False):
        _by_time(row, run)
    if len(runs) > 1:
        _by_size(grid[-1], runs)
    for axes, (label, _) in zip(grid[0], _MEASURES.values(), strict=True):
        # A run's growth shows best on a linear scale, but runs of different sizes need a logarithmic one.
        axes.set(title=label, yscale="log" if len(runs) > 1 else "linear")
        low, high = axes.get_ylim()
        axes.set_ylim((10 ** floor(log10(low)), 10 ** ceil(log10(high))) if len(runs) > 1 else (0, high))
        axes.yaxis.set_major_formatter("{x:,.7g}")
        axes.yaxis.set_minor_formatter("")
    for axes in grid.flat:
        axes.grid(color="0.85", linewidth=0.5)
    figure.legend(*grid[0][0].get_legend_handles_labels(), loc="outside lower center", ncols=6)
    figure.suptitle(
        "What one node uses, under the full load where shaded. Model time is emulated. "
        "Nodes that share a process get equal parts of its CPU and memory."
    )
    _save(figure, path)


def _by_time(row: Sequence[Axes], run: History) -> None:
    began, (start, end) = run.run.began, loaded(run)
    shown = [each for each in all_usage(run) if began - IDLE_SECONDS <= each.at <= end]
    for axes, (measure, (_, unit)) in zip(row, _MEASURES.items(), strict=True):
        for role in ROLES:
            sweeps = timeline(shown, role, measure).items()
            points = [((at - began) / 60, s.total / s.nodes, s.largest) for at, s in sweeps]
            _mean_and_largest(axes, role, points, unit, marker="")
        axes.axvspan((start - began) / 60, (end - began) / 60, color="0.93", zorder=0)
        axes.set(xlabel="minutes")
    row[0].set(ylabel=_name(run))


def _name(run: History) -> str:
    sizes, rate = run.plan.sizes, float(f"{offered(run.run)[1] or 0:.2g}")
    counts = [sweep.nodes for sweep in timeline(all_usage(run), "gateway", "cpu").values()]
    gateways = mode(counts or [0])
    return f"{sizes['host']:,} hosts, {sizes['relay']:,} relays,\n{gateways:,} gateways, {rate:,g} queries/s"


def _by_size(row: Sequence[Axes], runs: Sequence[History]) -> None:
    sizes = [run.plan.sizes["host"] for run in runs]
    summaries = [summarise(all_usage(run), *loaded(run)) for run in runs]
    for axes, (measure, (_, unit)) in zip(row, _MEASURES.items(), strict=True):
        for role in ROLES:
            found = zip(sizes, (summary.get(role, {}).get(measure) for summary in summaries), strict=True)
            points = [(size, each["mean"], each["largest"]) for size, each in found if each]
            _mean_and_largest(axes, role, points, unit, marker="o")
        axes.set(xscale="log", xlabel="hosts")
        axes.set_xticks(sizes, [f"{size:,}" for size in sizes])
        axes.set_xticks([], minor=True)
    row[0].set(ylabel="under the full load")


def _mean_and_largest(
    axes: Axes, role: str, points: Sequence[tuple[float, float, float]], unit: float, marker: str
) -> None:
    for column, (name, line) in enumerate({"mean": "-", "largest": ":"}.items(), 1):
        values = [point[column] * unit or nan for point in points]
        style = f"C{ROLES.index(role)}{marker}{line}"
        axes.plot([point[0] for point in points], values, style, linewidth=1.2, label=f"{name} {role}")


def _save(figure: Figure, path: Path) -> None:
    with reporting(OSError, ValueError, about=f"can't write the plot {path}"):
        figure.savefig(path, dpi=100)


def _percentiles(axes: Axes, parts: Figures, label: str, numeric: bool) -> None:
    places = [float(name) if numeric else name for name in parts]
    for name in ("p50", "p99"):
        values = [part["added_ttft_seconds"][name] for part in parts.values()]
        axes.plot(places, [nan if value is None else value for value in values], marker="o", label=name)
    axes.set(xlabel=label, ylabel=f"{_ADDED}; a gap is endless")
    axes.legend()

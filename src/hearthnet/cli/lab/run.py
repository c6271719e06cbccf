"""`hearthnet lab run`: run scenarios, and judge them against the promises."""

import argparse
import contextlib
import sys
import traceback
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import msgspec

from hearthnet.cli import bench, options
from hearthnet.lab import changes, search
from hearthnet.lab.backends import processes
from hearthnet.lab.backends.simulated import simulate
from hearthnet.lab.bench.report import Figures
from hearthnet.lab.devnet import Devnet
from hearthnet.lab.history import History
from hearthnet.lab.report import broken, report_on
from hearthnet.lab.scenario import Scenario
from hearthnet.lab.scenes import SCENARIOS, SCENES, with_scenes
from hearthnet.node.errors import SetupError
from hearthnet.node.files import make_folder, read_json, write_json
from hearthnet.node.lock import Lock

_NAMED = {"random": search.draw, **SCENARIOS, **changes.SCENARIOS}


def register(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("scenario", metavar="NAME|FILE", help=f"{', '.join(_NAMED)}, or a scenario as JSON")
    add("--seed", type=options.count, default=1, help="decides the scenario, its traffic and its victims")
    add(
        "--scene", action="append", choices=SCENES, metavar="NAME", help="in place of its faults: %(choices)s"
    )
    add(
        "--with",
        dest="changes",
        type=options.assignment,
        action="append",
        default=[],
        metavar="KEY=VALUE",
        help="change a field of the scenario or a network parameter, such as seconds=300",
    )
    add("--save", type=Path, metavar="FILE", help="write the scenario as JSON, and don't run it")

    add = parser.add_argument_group("in the simulated world, which is the default").add_argument
    add("--runs", type=options.count, default=1, help="how many seeds, from --seed up, with a line for each")
    add("--jobs", type=options.count, default=1, help="how many to run at once")
    add(
        "--shrink", metavar="CHECK", help="first leave out whatever this check doesn't need in order to break"
    )

    add = parser.add_argument_group("on real processes").add_argument
    add("--dir", type=Path, help="a new folder for the network, or that of one which is running")
    add("--out", type=Path, metavar="FILE", help="a new file for the history (default: DIR/history.jsonl)")
    add("--python", default=sys.executable, metavar="FILE", help="the Python whose release the nodes run")
    add("--start-at", type=float, metavar="UNIX", help="when every machine begins")
    add("--devnet-options", default="", metavar="WORDS", help="more options for hearthnet devnet, in quotes")


def run(args: argparse.Namespace) -> int:
    if args.runs > 1:
        return _sweep(args)
    scenario = _scenario(args, args.seed)
    if args.shrink:
        scenario = _shrunk(scenario, args.shrink)
    if args.save:
        write_json(args.save, scenario)
        return 0
    figures = report_on(_on_processes(args, scenario) if args.dir else History([simulate(scenario)]))
    bench.print_figures(figures)
    for name, result in figures["promises"].items():
        word = "BROKEN" if result["violations"] else "kept" if result["cases"] else "not tried"
        print(f"{name:<18} {word:<9} {result['violations']} in {result['cases']}", file=sys.stderr)
    return int(bool(broken(figures)))


def _scenario(args: argparse.Namespace, seed: int) -> Scenario:
    if args.scenario in _NAMED:
        scenario = _NAMED[args.scenario](seed)
    else:
        scenario = read_json(Path(args.scenario), Scenario, "a scenario")
    fields: dict[str, Any] = msgspec.to_builtins(scenario) | {
        "parameters": msgspec.to_builtins(scenario.parameters)
    }
    for key, value in args.changes:
        (fields["parameters"] if key in fields["parameters"] else fields)[key] = value
    try:
        scenario = msgspec.convert(fields, Scenario)
    except msgspec.ValidationError as error:
        raise SetupError(f"--with: {error}") from error
    scenario = with_scenes(scenario, args.scene) if args.scene else scenario
    scenario.check()
    return scenario


def _sweep(args: argparse.Namespace) -> int:
    if args.dir or args.save or args.shrink:
        raise SetupError("--dir, --save and --shrink take one scenario; leave out --runs")
    seeds, status = range(args.seed, args.seed + args.runs), 0
    with ProcessPoolExecutor(max(1, args.jobs)) as pool:
        for seed, line in zip(seeds, pool.map(_outline, map(partial(_scenario, args), seeds)), strict=True):
            print(msgspec.json.encode({"seed": seed} | line).decode(), flush=True)
            status |= bool(line["broken"])
    return status


def _outline(scenario: Scenario) -> Figures:
    """A node's exception ends its own run, and not the others."""
    try:
        figures = _simulate(scenario)
    except Exception:
        return {"broken": {"exception": traceback.format_exc(limit=-4).splitlines()}}
    found = {name: figures["promises"][name]["examples"] for name in broken(figures)}
    return {"queries": figures["queries"], "wrong": figures["wrong"], "broken": found}


def _simulate(scenario: Scenario) -> Figures:
    return report_on(History([simulate(scenario)]))


def _shrunk(scenario: Scenario, check: str) -> Scenario:
    if check not in (found := broken(_simulate(scenario))):
        raise SetupError(f"--shrink {check}: this scenario breaks {', '.join(found) or 'no check'}")
    return search.shrink(scenario, lambda simpler: check in broken(_simulate(simpler)))


def _on_processes(args: argparse.Namespace, scenario: Scenario) -> History:
    out = args.out or args.dir / "history.jsonl"
    make_folder(args.dir)
    words = [*processes.devnet_options(scenario), *args.devnet_options.split()]
    devnet = Devnet(args.dir, *words, patience=120 + scenario.hosts, python=args.python)
    network = contextlib.nullcontext() if Lock(args.dir).holder() else devnet
    processes.play(scenario, network, args.dir.absolute(), out, args.start_at)
    return History.read(out)

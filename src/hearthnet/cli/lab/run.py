"""`hearthnet lab run`: run scenarios and stories, and judge them against the promises."""

import argparse
import contextlib
import logging
import sys
import traceback
from collections.abc import Callable, Generator
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from inspect import signature
from pathlib import Path
from typing import Any

import msgspec

from hearthnet.cli import bench, options
from hearthnet.lab import catalog, search
from hearthnet.lab.backends import processes
from hearthnet.lab.backends.simulated import simulate
from hearthnet.lab.bench.report import Figures
from hearthnet.lab.devnet import Devnet
from hearthnet.lab.events import Event
from hearthnet.lab.history import History
from hearthnet.lab.ledgersim import story
from hearthnet.lab.ledgersim.mutants import MUTANTS
from hearthnet.lab.report import broken, report_on
from hearthnet.lab.scenario import Scenario
from hearthnet.lab.scenes import SCENES, with_scenes
from hearthnet.ledger.state.founding import GenesisError, check_parameters
from hearthnet.node.errors import SetupError, reporting
from hearthnet.node.files import make_folder, read_json, write_json
from hearthnet.node.lock import Lock

Job = Callable[[], list[Event]]


def register(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    names = ", ".join([*catalog.SCENARIOS, "ledger", *catalog.STORIES])
    add("scenario", metavar="NAME|FILE", help=f"{names}, or a scenario as JSON")
    add("--seed", type=options.count, help="decides the scenario and its traffic; default: a file's, or 1")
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
        help="set a scenario's field, a network parameter or a story's option, such as seconds=300",
    )
    add("--save", type=Path, metavar="FILE", help="write the scenario as JSON, and don't run it")

    add = parser.add_argument_group("in the simulated world, which is the default").add_argument
    add("--runs", type=options.count, default=1, help="how many seeds, from --seed up, with a line for each")
    add("--jobs", type=options.count, default=1, help="how many to run at once")
    add(
        "--shrink", metavar="CHECK", help="first leave out whatever this check doesn't need in order to break"
    )
    add("--mutant", choices=["all", *MUTANTS], metavar="RULE", help="look for a seed that shows it broken")
    add("--trace", action="store_true", help="print every message and fault of a story of the ledger")

    add = parser.add_argument_group("on real processes").add_argument
    add("--dir", type=Path, help="a new folder for the network, or that of one which is running")
    add("--out", type=Path, metavar="FILE", help="a new file for the history (default: DIR/history.jsonl)")
    add("--python", default=sys.executable, metavar="FILE", help="the Python whose release the nodes run")
    add("--start-at", type=float, metavar="UNIX", help="when every machine begins")
    add("--devnet-options", default="", metavar="WORDS", help="more options for hearthnet devnet, in quotes")


def run(args: argparse.Namespace) -> int:
    if args.seed is None:
        args.seed = 1 if _is_story(args) or args.scenario in catalog.SCENARIOS else _saved(args).seed
    if args.trace:
        story.log.addHandler(logging.StreamHandler(sys.stdout))
        story.log.setLevel(logging.DEBUG)
    if _is_story(args):
        logging.getLogger("hearthnet").setLevel(logging.ERROR)  # Its nodes warn of every fault.
    if (_is_story(args) or args.runs > 1 or args.mutant) and (args.dir or args.save or args.shrink):
        raise SetupError("--dir, --save and --shrink take one scenario, and no story, --runs or --mutant")
    if args.mutant:
        return max(_hunt(args, mutant) for mutant in (MUTANTS if args.mutant == "all" else [args.mutant]))
    if args.runs > 1:
        return _sweep(args)
    if _is_story(args):
        figures = report_on(History([_job(args, args.seed, None)()]))
    else:
        scenario = _scenario(args, args.seed)
        if args.shrink:
            scenario = _shrunk(scenario, args.shrink)
        if args.save:
            write_json(args.save, scenario)
            return 0
        figures = report_on(_on_processes(args, scenario)) if args.dir else _simulate(scenario)
    bench.print_figures(figures)
    for name, result in figures["promises"].items():
        word = "BROKEN" if result["violations"] else "kept" if result["cases"] else "not tried"
        print(f"{name:<18} {word:<9} {result['violations']} in {result['cases']}", file=sys.stderr)
    return int(bool(broken(figures)))


def _scenario(args: argparse.Namespace, seed: int) -> Scenario:
    if args.scenario in catalog.SCENARIOS:
        scenario = catalog.SCENARIOS[args.scenario](seed)
    else:
        scenario = msgspec.structs.replace(_saved(args), seed=seed)
    fields: dict[str, Any] = msgspec.to_builtins(scenario) | {
        "parameters": msgspec.to_builtins(scenario.parameters)
    }
    for key, value in args.changes:
        (fields["parameters"] if key in fields["parameters"] else fields)[key] = value
    with reporting(msgspec.ValidationError, GenesisError, about="--with"):
        scenario = msgspec.convert(fields, Scenario)
        check_parameters(options.parameters(list(fields["parameters"].items())))
    scenario = with_scenes(scenario, args.scene) if args.scene else scenario
    scenario.check()
    return scenario


def _saved(args: argparse.Namespace) -> Scenario:
    return read_json(Path(args.scenario), Scenario, "a scenario")


def _is_story(args: argparse.Namespace) -> bool:
    return args.scenario in ("ledger", *catalog.STORIES)


def _job(args: argparse.Namespace, seed: int, mutant: str | None) -> Job:
    if not _is_story(args):
        return partial(simulate, _scenario(args, seed))
    name = catalog.ledger_story(seed, mutant) if args.scenario == "ledger" else args.scenario
    taken = signature(catalog.STORIES[name], eval_str=True).parameters
    kinds, given = {key: each.annotation for key, each in taken.items() if key != "seed"}, {}
    if args.scene or dict(args.changes).keys() - kinds.keys():
        raise SetupError(f"{name} has no scenes, and its options are: {', '.join(kinds) or 'none'}")
    for key, value in args.changes:
        with reporting(msgspec.ValidationError, about=f"--with {key}"):
            given[key] = options.model(str(value)) if key == "model" else msgspec.convert(value, kinds[key])
    return partial(catalog.play, name, seed, **given)


def _lines(args: argparse.Namespace, mutant: str | None) -> Generator[Figures, None, None]:
    """One for each seed, in order."""
    seeds = range(args.seed, args.seed + args.runs)
    jobs = [_job(args, seed, mutant) for seed in seeds]
    with ProcessPoolExecutor(max(1, args.jobs)) as pool:
        yield from pool.map(partial(_outline, mutant), seeds, jobs)


def _sweep(args: argparse.Namespace) -> int:
    failed = []
    for line in _lines(args, None):
        print(msgspec.json.encode(line).decode(), flush=True)
        if line["broken"]:
            failed.append(line["seed"])
    print(f"{len(failed)} of {args.runs} seeds broke a check", *failed, file=sys.stderr)
    return int(bool(failed))


def _hunt(args: argparse.Namespace, mutant: str) -> int:
    """Fails if no seed shows the mutant."""
    with contextlib.closing(_lines(args, mutant)) as lines:
        found = next((line for line in lines if line["broken"]), None)
    print(f"{mutant}:", f"seed {found['seed']}, {found['broken']}" if found else "NOT NOTICED", flush=True)
    return int(not found)


def _outline(mutant: str | None, seed: int, job: Job) -> Figures:
    """A node's exception ends its own run, and not the others."""
    try:
        with MUTANTS[mutant].apply() if mutant else contextlib.nullcontext():
            figures = report_on(History([job()]))
    except Exception:
        return {"seed": seed, "broken": {"exception": traceback.format_exc(limit=-4).splitlines()}}
    found = {name: figures["promises"][name]["examples"] for name in broken(figures)}
    own = figures["promises"].get("referee", {}).get("figures", {})
    return {"seed": seed, "queries": figures["queries"], "wrong": figures["wrong"], **own, "broken": found}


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

"""`hearthnet bench`: play a workload against a network, check every answer, and print the figures."""

import argparse
import contextlib
import json
import math
import os
import tempfile
from collections.abc import Callable, Iterator
from functools import partial
from importlib.util import find_spec
from pathlib import Path

from hearthnet.cli import options
from hearthnet.cli.options import share
from hearthnet.lab.bench.live import Load, run_load
from hearthnet.lab.bench.past import after, before
from hearthnet.lab.bench.records import WRONG, Run
from hearthnet.lab.bench.report import Figures, report
from hearthnet.lab.bench.traffic import SHAPES, Traffic
from hearthnet.lab.bench.workload import Shard, Turn, read_workload, write_workload
from hearthnet.lab.devnet import Devnet
from hearthnet.lab.launch.nodes import GENESIS
from hearthnet.lab.listing import ListedNode, read_listing
from hearthnet.models.standin import STANDIN
from hearthnet.node.client import fetch
from hearthnet.node.errors import SetupError
from hearthnet.node.folder import read_genesis

# Every user of a local run has the same address, which would make them one heavy user to an entry.
_NO_ENTRY_LIMIT = ("--set", "entry_rate=1000000")
_PASSED_ON = ("relays", "gateways", "profile", "cheat", "set", "churn")

Turns = Callable[[Shard], Iterator[Turn]]


def add_workload(
    parser: argparse.ArgumentParser, sources: argparse._MutuallyExclusiveGroup, hosts: int, warmup: int
) -> None:
    sources.add_argument("--workload", type=Path, metavar="FILE", help="one turn a line, or a Mooncake trace")
    sources.add_argument("--traffic", choices=SHAPES, help="a workload made from --seed")
    add = parser.add_argument_group("the load").add_argument
    add("--hosts", type=_above_zero(int), default=hosts, help=f"sizes traffic and network (default: {hosts})")
    add("--seconds", type=_above_zero(float), default=60.0, help="of traffic after the warm-up (default: 60)")
    add("--warmup", type=options.count, help=f"seconds not reported (default: {warmup}, or 0 for a file)")
    add("--age", type=options.count, default=0, metavar="SECONDS", help="of history before the warm-up")
    add("--load", type=_above_zero(float), default=1.0, help="traffic a host, as a multiple of the peak's")
    add("--tools", type=share, default=0.0, metavar="SHARE", help="of --traffic's conversations call tools")
    add("--held", type=share, default=0.0, metavar="SHARE", help="of its other answers wait for jurors")
    add("--seed", type=options.count, default=1, help="decides the traffic (default: 1)")
    parser.set_defaults(traffic_warmup=warmup)


def add_outputs(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument_group("output").add_argument
    add("--records", type=Path, metavar="FILE", help="keep a record of each query, for --merge or a report")
    add("--plot", type=Path, metavar="FILE", help="draw the results, as .png or .svg")


def add_windows(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--window",
        type=_window,
        action="append",
        default=[],
        metavar="FROM-TO",
        help="also give the figures of these seconds, counted from the start of the load",
    )


def register(parser: argparse.ArgumentParser) -> None:
    sources = parser.add_mutually_exclusive_group(required=True)
    add_workload(parser, sources, hosts=8, warmup=40)
    sources.add_argument("--merge", type=Path, nargs="+", metavar="FILE", help="report on shards' --records")
    add = parser.add_argument
    add("--deadline", type=_above_zero(float), metavar="SECONDS", help="for each query")
    add("--save", type=Path, metavar="FILE", help="write the workload to a file, and don't play it")

    group = parser.add_argument_group(
        "the network", "Without --devnet, --gateway or --genesis, one is started."
    )
    add = group.add_argument
    add("--devnet", type=Path, metavar="DIR", help="the folder of a running test network")
    add("--gateway", action="append", default=[], metavar="URL", help="a running gateway; may be repeated")
    add("--genesis", type=Path, metavar="FILE", help="the network that --embedded gateways join")
    add(
        "--embedded",
        type=options.count,
        default=0,
        metavar="N",
        help="run N gateways in the load's processes; each --gateway then gets one of the busiest users",
    )
    add("--link-delay", action="store_true", help="delay the links of a new network and embedded gateways")
    for name in _PASSED_ON:
        add(f"--{name}", action="append", default=[], metavar="VALUE", help="as for hearthnet devnet")
    add("devnet_options", nargs="*", metavar="-- OPTION", help="more options for hearthnet devnet")

    add = parser.add_argument_group("processes and machines").add_argument
    add("--processes", type=_above_zero(int), default=1, metavar="N", help="that play the load (default: 1)")
    add("--shard", type=_shard, default=Shard(), metavar="I/N", help="play only part I of N, from 0")
    add("--start-at", type=_start, metavar="UNIX|FILE", help="when all shards begin, or a file that will say")
    add_outputs(parser)
    add_windows(parser)


def run(args: argparse.Namespace) -> int:
    check_outputs(args, args.merge or [args.workload], args.save)
    if args.merge:
        result = Run.merged([Run.read(path) for path in args.merge])
    else:
        turns, warmup = workload(args)
        if args.save:
            write_workload(args.save, turns(args.shard))
            return 0
        result = _play(args, turns, warmup)
    publish(args, result, report(result, args.window))
    return int(any(record.outcome == WRONG for record in result.records))


def check_outputs(args: argparse.Namespace, inputs: list[Path | None], *more: Path | None) -> None:
    """Before the run, which may be long."""
    if args.plot and not find_spec("matplotlib"):
        raise SetupError("--plot needs matplotlib; run: pip install matplotlib")
    for path in filter(None, (args.plot, args.records, *more)):
        if not os.access(path.parent, os.W_OK):
            raise SetupError(f"can't write {path}; choose a folder that exists")
        if any(path.resolve() == source.resolve() for source in filter(None, inputs)):
            raise SetupError(f"{path} is an input of this run; choose another name")


def workload(args: argparse.Namespace) -> tuple[Turns, float]:
    """Each shard's turns, and the seconds of warm-up."""
    if args.workload:
        turns = partial(_cut, after, args.age, partial(read_workload, args.workload))
        if not next(turns(Shard()), None):
            raise SetupError(f"{args.workload} ends within the first {args.age} s; give a lower --age")
        return turns, args.warmup or 0
    return (traffic := _traffic(args)).turns, traffic.warmup


def past(args: argparse.Namespace) -> Turns:
    """Each shard's first turns of the `--age` seconds before the warm-up."""
    turns = partial(read_workload, args.workload) if args.workload else partial(_traffic(args).past, args.age)
    return partial(_cut, before, args.age, turns)


def _cut(
    part: Callable[[float, Iterator[Turn]], Iterator[Turn]], age: float, turns: Turns, shard: Shard
) -> Iterator[Turn]:
    return part(age, turns(shard))


def _traffic(args: argparse.Namespace) -> Traffic:
    warmup = args.traffic_warmup if args.warmup is None else args.warmup
    shape = SHAPES[args.traffic]
    return Traffic(shape, args.hosts, args.seconds, warmup, args.seed, args.load, args.tools, args.held)


def print_figures(figures: Figures) -> None:
    """One line for each figure or table, so that the end of a log holds all the main ones."""
    print("{\n" + ",\n".join(f"  {json.dumps(k)}: {json.dumps(v)}" for k, v in figures.items()) + "\n}")


def publish(args: argparse.Namespace, result: Run, figures: Figures) -> None:
    print_figures(figures)
    if args.records:
        result.write(args.records)
    if args.plot:
        from hearthnet.lab.bench.plots import plot

        plot(args.plot, result, figures)


def _play(args: argparse.Namespace, turns: Turns, warmup: float) -> Run:
    if args.genesis and not args.embedded:
        raise SetupError("--genesis needs --embedded N, the number of gateways to run")
    with contextlib.ExitStack() as stack:
        folder = args.devnet
        if not (folder or args.gateway or args.genesis):
            folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="hearthnet-bench-")))
            stack.enter_context(Devnet(folder, *_devnet_words(args), patience=120 + args.hosts))
        elif args.devnet_options or any(getattr(args, name) for name in _PASSED_ON):
            raise SetupError("a running network can't be changed; give these options to hearthnet devnet")
        nodes = read_listing(folder).nodes if folder else ()
        genesis = args.genesis or (folder and folder / GENESIS)
        if args.embedded and not genesis:
            raise SetupError("--embedded needs --genesis or --devnet")
        load = Load(
            turns,
            warmup,
            args.deadline,
            args.start_at,
            urls=_serving_urls(args.gateway, nodes) if args.gateway or not args.embedded else (),
            genesis=read_genesis(genesis) if args.embedded else None,
            embedded=math.ceil(args.embedded / args.processes),
            link_delay=args.link_delay,
            seconds=args.seconds if args.traffic else 0.0,
            records=args.records,
            past=past(args),
        )
        return run_load(load, args.shard, args.processes, folder)


def _devnet_words(args: argparse.Namespace) -> list[object]:
    passed = [word for name in _PASSED_ON for value in getattr(args, name) for word in (f"--{name}", value)]
    delay = ["--link-delay"] if args.link_delay else []
    return ["--hosts", args.hosts, *_NO_ENTRY_LIMIT, *delay, *passed, *args.devnet_options]


def _serving_urls(given: list[str], nodes: tuple[ListedNode, ...]) -> list[str]:
    urls = given or [node.url for node in nodes if node.role == "gateway"]
    if not urls:
        raise SetupError("this network has no gateway here; give --gateway URL or --embedded N")
    try:
        models = fetch(urls[0].rstrip("/").removesuffix("/v1") + "/v1/models", timeout=30)
    except OSError as error:
        raise SetupError(f"no gateway answers at {urls[0]} ({error}); check that it is running") from error
    if json.dumps(STANDIN.name).encode() not in models:
        raise SetupError(f"the network must serve {STANDIN.name}, whose answers can be checked exactly")
    return urls


def _above_zero(kind: type[float]) -> Callable[[str], float]:
    def number_above_zero(text: str) -> float:
        if not 0 < kind(text) < 2**63:
            raise ValueError
        return kind(text)

    return number_above_zero


def _window(text: str) -> tuple[float, float]:
    start, _, end = text.partition("-")
    if not (start.isdecimal() and end.isdecimal() and int(start) < int(end)):
        raise argparse.ArgumentTypeError("give whole seconds from the run's start, such as 120-180")
    return int(start), int(end)


def _start(text: str) -> float | Path:
    try:
        return float(text)
    except ValueError:
        return Path(text)


def _shard(text: str) -> Shard:
    index, _, count = text.partition("/")
    if not (index.isdecimal() and count.isdecimal() and int(index) < int(count)):
        raise argparse.ArgumentTypeError("give a part and the number of parts, such as 0/4")
    return Shard(int(index), int(count))

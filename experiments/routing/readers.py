"""How many conversations colluders read in the routing simulator, and how they first came by each.

    python experiments/routing/readers.py --cheats "" lie haggle --seeds 1 2 3 > new.jsonl
    python experiments/routing/readers.py --table old.jsonl new.jsonl

It prints a line of JSON for each run, and runs on 0.4.0 too, where a seed has the same colluders and traffic.
`--table` gives each file's means, and their difference from the first file's on the same seeds.
"""

import argparse
import itertools
import json
import sys
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from math import comb, inf, nan, sqrt
from pathlib import Path
from statistics import fmean, stdev

from hearthnet.lab import routesim
from hearthnet.lab.bench.traffic import SHAPES, Traffic
from hearthnet.lab.bench.workload import Shard
from hearthnet.lab.routesim.simulation import Simulation, Trouble
from hearthnet.models.standin import engine
from hearthnet.routing.core import Route

gateway = getattr(routesim, "gateway", routesim.network)


def watch_colluders():
    """Returns dicts that will have, for each salt, how a colluder first read it, and all its readers."""
    ways, readers, choose, arrive = {}, defaultdict(set), Route._choose, gateway._Attempt._arrive

    def note_choice(route, offer, *given, **named):
        way = sys._getframe(1).f_code.co_name.strip("_")
        vars(route).setdefault("ways", {})[offer.host.id] = f"later_{way}" if route._home else way
        return choose(route, offer, *given, **named)

    def note_arrival(attempt):
        route = attempt._query.route
        readers[route.placement.salt].add(attempt.host)
        if attempt.host.colludes:
            ways.setdefault(route.placement.salt, route.ways[attempt.host.node.id])
        arrive(attempt)

    Route._choose, gateway._Attempt._arrive = note_choice, note_arrival
    return ways, readers


def simulate(args, cheat, seed):
    # These only decide an answer's words, so no figure changes.
    engine.advance = lambda state, data: 0
    engine.encode_tokens = lambda tokens: b"word" * len(tokens)
    made = Traffic(SHAPES[args.traffic], args.hosts, args.seconds, args.warmup, seed, args.load)
    ways, readers = watch_colluders()
    simulation = Simulation(args.hosts, seed, made.turns(Shard()), args.warmup, Trouble(cheat=cheat))
    if args.age:
        simulation.age(args.age, made.past(args.age, Shard()))
    figures = simulation.run()[1]
    salts = {salt for salt, _ in simulation.network.readers}
    counts = Counter(ways[salt] for salt in salts & ways.keys())
    # Colluders who behave change nothing, so the mean over every set of them can be had from one run.
    honest = sum(not host.colludes for host in simulation.network.hosts)
    unread = fmean(comb(honest, len(readers[salt])) / comb(args.hosts, len(readers[salt])) for salt in salts)
    return {
        "cheat": cheat,
        "seed": seed,
        "read": 100 * figures["readers"]["colluders_read_conversations"],
        "any_set_reads": 100 * (1 - unread),
        "readers": figures["readers"]["hosts"],
        "p99": figures["added_ttft_seconds"]["p99"] or inf,
        "done": figures["completed_share"],
        "prefill": figures["model_seconds_per_query"]["prefill"],
        **{way: 100 * count / len(salts) for way, count in sorted(counts.items())},
    }


def table(files):
    rows = defaultdict(lambda: defaultdict(dict))
    for file in files:
        for row in map(json.loads, file.read_text().splitlines()):
            rows[row.pop("cheat")][file][row.pop("seed")] = row
    for cheat, by_file in rows.items():
        old = by_file.get(files[0], {})
        for file, runs in by_file.items():
            gaps = [runs[seed]["read"] - old[seed]["read"] for seed in runs.keys() & old.keys()]
            error = stdev(gaps) / sqrt(len(gaps)) if len(gaps) > 1 else nan
            names = dict.fromkeys(itertools.chain(*runs.values()))
            means = (f"{name} {fmean(run.get(name, 0) for run in runs.values()):.3g}" for name in names)
            print(
                cheat or "behave", file.stem, f"n={len(runs)} {fmean(gaps or [nan]):+.1f}±{error:.1f}", *means
            )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--hosts", type=int, default=60)
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--warmup", type=float, default=100)
    parser.add_argument("--traffic", default="peak", choices=SHAPES)
    parser.add_argument("--load", type=float, default=1)
    parser.add_argument("--age", type=float, default=0)
    parser.add_argument("--cheats", nargs="+", default=[""])
    parser.add_argument("--seeds", nargs="+", type=int, default=[1])
    parser.add_argument("--jobs", type=int, default=2)
    parser.add_argument("--table", nargs="+", type=Path)
    parser.add_argument("--quick", action="store_true", help="one small run, to see that it works")
    args = parser.parse_args()
    if args.table:
        table(args.table)
        return
    if args.quick:
        args.hosts, args.seconds, args.warmup = 5, 36, 0
    with ProcessPoolExecutor(args.jobs, max_tasks_per_child=1) as pool:
        for run in [pool.submit(simulate, args, cheat, seed) for seed in args.seeds for cheat in args.cheats]:
            print(json.dumps(run.result()), flush=True)


if __name__ == "__main__":
    main()

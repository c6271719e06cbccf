"""Why the slowest hundredth is slow where prompts are long, in the routing simulator. Seeds are pooled.

    python experiments/routing/long_tail.py --traffic agents documents 'peak:profile="peak"' --seeds 1 2 3

A traffic is one of long_prompts.py's, or else of `bench`'s. Networks are aged, and have main memory.
Rules are as for compare.py. A query's cause is the largest part of its wait, at the host that answered it.
"""

import argparse
import itertools
import json
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import lru_cache
from pathlib import Path
from statistics import fmean

import compare
import long_prompts

from hearthnet.host import texts
from hearthnet.lab.bench import traffic as shapes
from hearthnet.lab.bench.ageing import RECENT_SECONDS
from hearthnet.lab.bench.past import before
from hearthnet.lab.bench.report import percentiles, samples_of
from hearthnet.lab.bench.workload import Shard
from hearthnet.lab.routesim import gateway, network
from hearthnet.lab.routesim.simulation import Simulation, Trouble
from hearthnet.models import audit_line, outline, queueing
from hearthnet.models.profiles import MID
from hearthnet.models.sharing import draws_lot
from hearthnet.models.standin import engine


def watch():
    """Returns what each query met at each host, by its record's id."""
    met, generate, first = {}, gateway._Attempt._generate, gateway._Query.on_first

    def on_generate(attempt):
        host, query = attempt.host.engine, attempt._query
        entry = host.cache.entry(host.backend.tokenize(query.request), attempt._choice.placement)
        held, saved = host.cache.quote(entry)
        ahead = [f"{job.left:.1f}/{job.late:.1f}" for job in host._queue]
        ahead += [f"audit {job.left:.1f}" for job in host._audits] + [
            f"copy {host.backend.busy_seconds:.1f}"
        ] * (host.backend.busy_seconds > 0)
        generate(attempt)
        attempt.met = {"at": attempt._now(), "speed": host.speed, "held": held, "saved": saved}
        attempt.met |= {
            "patience": attempt._choice.patience,
            "declined": not attempt._generation,
            "ahead": ahead,
        }
        met.setdefault(id(query.listener._record), []).append(attempt.met)

    def on_first(query, winner):
        listed = query.route._longest.end.tokens if query.route._longest else 0
        winner.met |= {"won": winner._now(), "listed": listed, "home": bool(query.route._home)}
        winner.met["readers"] = query.readers, query.route.placement.salt
        first(query, winner)

    gateway._Attempt._generate, gateway._Query.on_first = on_generate, on_first
    return met


def explain(sample, attempts):
    if not (won := next((each for each in attempts if "won" in each), None)):
        return {"refused": 1.0}, ""
    speed, tokens, held = won["speed"], sample.record.prompt_tokens, won["held"]
    held = next(each["held"] for each in attempts if each["speed"] == speed) if len(attempts) > 1 else held
    lost, new = max(0, sample.holdable - held) / speed, tokens - max(held, sample.holdable)
    miss = "text's end" if won["listed"] and sample.holdable - won["listed"] <= 512 else "unlisted"
    miss = "unpinned" if won["listed"] > held + 128 else miss
    if won["home"]:
        miss = "moved" if attempts[0]["held"] >= sample.holdable - 0.1 * tokens else "evicted"
    parts = {miss: lost, "slow host": new * (1 / speed - 1 / MID.speed)}
    parts["waited"] = max(0.0, won["won"] - won["at"] - (tokens - won["held"]) / speed)
    parts["detours" if len(attempts) > 1 else "links"] = sample.added - sum(parts.values())
    story = " > ".join(
        f"{each['at'] - attempts[0]['at']:.2f}: {each['speed']}/s held {each['held']} saved {each['saved']}"
        f" behind {each['ahead']} patience {each['patience']:.2f}"
        f"{' declined' * each['declined']}{' won' * ('won' in each)}"
        for each in attempts
    )
    return parts, f"{tokens} tokens, {sample.holdable} holdable | {story}"


def simulate(args, traffic, rule, seed):
    # These only save time.
    outline._least_shingle = lru_cache(20_000)(outline._least_shingle)
    engine.advance = lambda state, data: 0
    engine.encode_tokens = lambda tokens: b"word" * len(tokens)
    names, settings = compare.parse(rule)
    for name in set(names.split("+")) - {"all"}:
        compare.RULES[name]()
    for key, value in settings.items():
        setattr(
            next(module for module in (*compare.MODULES, queueing, audit_line) if key in vars(module)),
            key,
            value,
        )
    name, given = compare.parse(traffic)
    load, age, profile = given.pop("load", 1.0), given.pop("age", args.age), given.pop("profile", "peak-ram")
    tools = given.pop("tools", 0)
    sizes = args.hosts, args.warmup + args.seconds, seed, load
    if name == "mooncake":
        lines = [json.loads(line) for line in args.trace.read_text().splitlines()]
        turns, past = long_prompts.mooncake(lines, *sizes), ()
    elif kind := long_prompts.KINDS.get(name):
        kind = replace(kind, **{key: given.pop(key) for key in vars(kind).keys() & given})
        turns = long_prompts.conversations(kind, *sizes, bool(tools))
        past = long_prompts.conversations(kind, args.hosts, age, seed, load, bool(tools), past=True)
    else:
        shape = shapes.SHAPES[name.removeprefix("bench-")]
        made = shapes.Traffic(shape, args.hosts, args.seconds, args.warmup, seed, load, tools)
        turns, past = made.turns(Shard()), made.past(age, Shard())
    met, usual = watch(), (texts.REVIEW_SECONDS, network.HOUSEKEEPING_SECONDS)
    texts.REVIEW_SECONDS = network.HOUSEKEEPING_SECONDS = 55.0
    turns = iter(long_prompts.in_order(turns))
    simulation, seen = Simulation(args.hosts, seed, turns, args.warmup, Trouble(**given), profile), set()

    def matters(turn):
        """Only drawn users change the bulletin. Of the others, first turns will do, if new or recent."""
        if draws_lot(simulation._gateway_of(turn.user).router.secret):
            return True
        start = tuple(
            said.content[:size][:24] for said, size in zip(turn.messages, turn.shared, strict=False)
        )
        new = (turn.tools, start) not in seen and not seen.add((turn.tools, start))
        return start and (new or turn.at > age - RECENT_SECONDS)

    simulation.age(age, before(age, long_prompts.in_order(filter(matters, past))))
    texts.REVIEW_SECONDS, network.HOUSEKEEPING_SECONDS = usual
    run, figures = simulation.run()
    rows = [(each.added, *explain(each, met.get(id(each.record), ()))) for each in samples_of(run)]
    return rows, figures


def line(runs, detail):
    rows = sorted((row for rows, _ in runs for row in rows), key=lambda row: row[0])
    figures, slowest = [figures for _, figures in runs], rows[-max(1, len(rows) // 100) :]
    means = {
        name.replace("colluders_read_", ""): fmean(each[part][name] for each in figures)
        for part in ("readers", "model_seconds_per_query")
        for name in figures[0][part]
    }
    means["late"] = fmean(each["each_query"].get("late", 0) for each in figures)
    shown = (
        percentiles(row[0] for row in rows)
        | {"worst 3%": fmean(row[0] for row in rows[-len(rows) // 33 :])}
        | means
    )
    text = " ".join(f"{name} {value:.3f}" for name, value in shown.items() if value is not None)
    causes = Counter(max(parts, key=parts.get) for _, parts, _ in slowest)
    text += " | " + ", ".join(f"{name} {n / len(slowest):.0%}" for name, n in causes.most_common())
    for added, parts, story in rows[-len(rows) // 60 :: max(1, len(rows) // 60 // detail)] if detail else ():
        large = " ".join(f"{name} {seconds:.2f}" for name, seconds in parts.items() if abs(seconds) > 0.15)
        text += f"\n    {added:.2f} {large} | {story}"
    return text


def main(simulate=simulate, line=line, about=__doc__, traffic="agents"):
    parser = argparse.ArgumentParser(description=about, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--hosts", type=int, default=80)
    parser.add_argument("--seconds", type=float, default=120)
    parser.add_argument("--warmup", type=float, default=130)
    parser.add_argument("--age", type=float, default=7200)
    parser.add_argument("--traffic", nargs="+", default=[traffic], help='NAME[:load=2,cheat="lie"]')
    parser.add_argument("--trace", type=Path, help="Mooncake's conversation trace")
    parser.add_argument("--rules", nargs="+", default=["all"])
    parser.add_argument("--seeds", nargs="+", type=int, default=[1, 2, 3])
    parser.add_argument("--jobs", type=int, default=5)
    parser.add_argument("--detail", type=int, default=0, help="show about so many of the slowest queries")
    parser.add_argument("--quick", action="store_true", help="a small run, to see that it works")
    args = parser.parse_args()
    if args.quick:
        args.hosts, args.seconds, args.warmup, args.age, args.seeds, args.detail = 10, 60, 0, 60, [1], 1
    cases = list(itertools.product(args.traffic, args.rules))
    with ProcessPoolExecutor(args.jobs, max_tasks_per_child=1) as pool:
        runs = [[pool.submit(simulate, args, *case, seed) for seed in args.seeds] for case in cases]
        for (traffic, rule), seeds in zip(cases, runs, strict=True):
            print(f"{traffic} {rule}: {line([run.result() for run in seeds], args.detail)}", flush=True)


if __name__ == "__main__":
    main()

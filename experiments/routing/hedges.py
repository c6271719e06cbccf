"""The main job among stallers, in an overload and short of CPU, on real processes: journal/hedging.md.

    python experiments/routing/hedges.py --cases honest haggle feign --seed 7401

The networks run side by side, each on cores of its own. Run it in each checkout that you compare.
"""

import argparse
import json
import os
import subprocess
import sys
from pathlib import Path

HOSTS = 40
# For each case: its cheats, its lying relays, and its load as a multiple of the peak's.
CASES = {
    "honest": ("", 0, 1),
    "liars": ("brag", 2, 1),
    "haggle": ("brag+picky+haggle", 2, 1),
    "feign": ("brag+picky+feign", 2, 1),
    "betray": ("brag+loud+betray", 2, 1),
    "ambush": ("brag+loud+betray+ambush", 2, 1),
    "drip": ("brag+picky+drip", 2, 1),
    "triple": ("brag", 0, 3),
    "starved": ("brag", 0, 1.5),
}


def command(case: str, given: argparse.Namespace) -> list[str]:
    cheat, liars, load = CASES[case]
    words = f"--traffic peak --profile peak-ram --link-delay --set audit_rate=0.025 --seed {given.seed}"
    if given.quick:
        return f"{words} --hosts 8 --embedded 2 --warmup 0 --seconds 2".split()
    words += f" --hosts {HOSTS} --relays 15 --embedded 533 --warmup 35 --seconds 55 --age 7200 --load {load}"
    # One process is too few for so many gateways.
    words += f" --processes {1 if case == 'starved' else 2 * load}"
    words += f" --cheat {cheat}={round(0.15 * HOSTS)}" * bool(cheat) + f" -- --byzantine {liars}" * bool(
        liars
    )
    return words.split()


def line(figures: dict) -> str:
    added, readers = figures["added_ttft_seconds"], figures["readers"]
    prefill = figures.get("costs_after_warmup", {}).get("model_seconds_per_query", {}).get("prefill")
    return (
        f"p50 {added['p50']} p90 {added['p90']} p99 {added['p99']} of {figures['queries']}"
        f" failed {sum(figures['failed'].values())} wrong {figures['wrong']} readers {readers['hosts']}"
        f" read {readers['colluders_hosted_conversations']} prefill {prefill}"
        f" pause {figures['longest_pause_seconds']['p99']} lag {figures['load_generator_lag_seconds']['p99']}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=["honest"])
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--keep", type=Path, help="a folder for the whole reports")
    parser.add_argument("--quick", action="store_true")
    given, cores = parser.parse_args(), sorted(os.sched_getaffinity(0))
    runs = {}
    for number, case in enumerate(given.cases):
        own = ",".join(map(str, cores[number :: len(given.cases)] or cores))
        program = ["taskset", "-c", own, str(Path(sys.executable).with_name("hearthnet")), "bench"]
        runs[case] = subprocess.Popen([*program, *command(case, given)], stdout=subprocess.PIPE, text=True)
    for case, run in runs.items():
        report = run.communicate()[0]
        if given.keep:
            (given.keep / f"{case}.json").write_text(report)
        print(f"{case}: {line(json.loads(report)) if report else 'no report'}", flush=True)


if __name__ == "__main__":
    main()

"""The main job and its harder cases, on real processes, in a line each: journal/timing-0-7-0.md.

    python experiments/main_job.py --cases peak ram stallers --seed 9201

The networks run side by side, each on cores of its own. To compare releases, run this one file with the
Python of each. They play the same long prompts if `--workloads` names one folder, which `--write` fills.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

RAM = "--profile peak-ram"
PEAK = "--traffic peak"
LIARS = "-- --byzantine {liars}"
# For each case, the options of `hearthnet bench`. The colluders are 15% of the hosts.
CASES = {
    "peak": PEAK,
    "new": f"{PEAK} --age 0",
    "ram": f"{PEAK} {RAM}",
    "tools": f"{PEAK} {RAM} --tools 0.2",
    "stallers": f"{PEAK} {RAM} --cheat brag+picky+haggle={{cheats}} {LIARS}",
    "feign": f"{PEAK} {RAM} --cheat brag+picky+feign={{cheats}} {LIARS}",
    "betray": f"{PEAK} {RAM} --cheat brag+loud+betray={{cheats}} {LIARS}",
    "ambush": f"{PEAK} {RAM} --cheat brag+loud+betray+ambush={{cheats}} {LIARS}",
    "drip": f"{PEAK} {RAM} --cheat brag+picky+drip={{cheats}} {LIARS}",
    "fans": f"--traffic agents {RAM}",
    "readers": f"--traffic documents {RAM}",
    # An overload, and gateways that are short of CPU.
    "triple": f"{PEAK} {RAM} --load 3 --processes 12",
    "starved": f"{PEAK} {RAM} --load 1.5 --processes 2",
}
# For the other cases, the options of routing/long_prompts.py.
LONG = {"agents": "agents", "private": "documents --public 0", "shared": "documents"}
FULL = {"hosts": 80, "relays": 30, "embedded": 1066, "processes": 4, "warmup": 70, "seconds": 50, "age": 7200}
QUICK = {"hosts": 8, "relays": 8, "embedded": 2, "processes": 1, "warmup": 0, "seconds": 10, "age": 20}


def write(file: Path, case: str, size: dict, seed: int) -> None:
    kind, *options = LONG[case].split()
    options += f"--hosts {size['hosts']} --seconds {size['warmup'] + size['seconds']}".split()
    options += f"--age {size['age']} --seed {seed}".split()
    script = Path(__file__).with_name("routing") / "long_prompts.py"
    subprocess.run([sys.executable, script, kind, file, *options], check=True, stdout=subprocess.DEVNULL)


def command(case: str, size: dict, seed: int, file: Path) -> list[str]:
    words = [f"--{name}={value}" for name, value in size.items()]
    words += f"--link-delay --set audit_rate=0.025 --seed {seed}".split()
    if case in LONG:
        return [*words, "--workload", str(file), *RAM.split()]
    share = {"cheats": round(0.15 * size["hosts"]), "liars": int(0.15 * size["relays"])}
    return words + CASES[case].format(**share).split()


def times(figures: dict, name: str = "added_ttft_seconds") -> str:
    return "/".join(f"{figures[name][rank] or 0:.2f}" for rank in ("p50", "p99"))


def line(figures: dict) -> str:
    readers, costs = figures["readers"], figures.get("costs_after_warmup", figures)
    model = costs["model_seconds_per_query"]
    text = (
        f"{times(figures)} n {figures['queries']} wrong {figures['wrong']} failed {figures['failed'] or 0}"
        f" lag {figures['load_generator_lag_seconds']['p99']:.2f} hits {figures['cache_hits']['share']:.2f}"
        f" hosts {readers['hosts']:.2f} read {readers['colluders_read_conversations']:.2f}"
        f" prefill {model['prefill']:.3f} audit {model['audit']:.3f}"
        f" cpu {costs['cpu_ms_per_query']['overlay']:.0f}"
    )
    if calls := figures["by_group"].get("tools"):
        text += f" held {times(calls, 'held_wait_seconds')} calls {times(calls)}"
        text += f" others {times(figures['by_group']['others'])}"
    # 0.6.0 reports no phases.
    if slowest := figures.get("added_ttft_phases", {}).get("slowest_hundredth"):
        causes = list(slowest["causes"].items())[:3]
        text += f" slowest {sum(slowest['causes'].values())}: " + " ".join(f"{k} {n}" for k, n in causes)
        for band in ("slowest_hundredth", "typical"):
            means = figures["added_ttft_phases"][band]["mean_seconds"]
            longest = sorted(means, key=means.get, reverse=True)[:3]
            text += "; " + " ".join(f"{name} {means[name]:.2f}" for name in longest)
    return text


def play(commands: dict[str, list[str]], folder: Path, limit: float) -> None:
    cores, runs, began = sorted(os.sched_getaffinity(0)), {}, time.monotonic()
    program = Path(sys.executable).with_name("hearthnet")
    for number, (case, words) in enumerate(commands.items()):
        own = cores[number * len(cores) // len(commands) : (number + 1) * len(cores) // len(commands)]
        prefix = ["taskset", "-c", ",".join(map(str, own or cores)), "timeout", "-k", "5", str(limit)]
        with (folder / f"{case}.json").open("w") as report, (folder / f"{case}.log").open("w") as log:
            runs[case] = subprocess.Popen([*prefix, program, "bench", *words], stdout=report, stderr=log)
    for case, run in runs.items():
        run.wait()
        if report := (folder / f"{case}.json").read_text():
            print(case, line(json.loads(report)), flush=True)
        else:
            print(case, "no report", run.returncode, (folder / f"{case}.log").read_text()[-150:], flush=True)
    print(f"{time.monotonic() - began:.0f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--cases", nargs="+", choices=[*CASES, *LONG], default=["peak"])
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--workloads", type=Path, help="a folder that keeps the long prompts")
    parser.add_argument("--write", action="store_true", help="only write those")
    parser.add_argument("--keep", type=Path, help="a folder for the whole reports")
    parser.add_argument("--limit", type=float, default=900, help="seconds after which a network is stopped")
    parser.add_argument("--quick", action="store_true")
    given = parser.parse_args()
    size = QUICK if given.quick else FULL
    with tempfile.TemporaryDirectory() as scratch:
        files = {case: Path(given.workloads or scratch, f"{case}-{given.seed}.jsonl") for case in given.cases}
        for case, file in files.items():
            if case in LONG and not file.exists():
                write(file, case, size, given.seed)
        if not given.write:
            commands = {case: command(case, size, given.seed, file) for case, file in files.items()}
            play(commands, Path(given.keep or scratch), given.limit)


if __name__ == "__main__":
    main()

"""Plays one of this folder's scenarios on one machine or several, and judges it. Linux only.

    run.py one SCENARIO                           all of it on this machine, and then its report
    run.py part SCENARIO --machines A,B --machine 0 --founded UNIX
    run.py report SCENARIO                        once every machine's --out is gathered in this --out
    run.py plan SCENARIO                          the machines, the faults that others must make, and the cost
    unshare --net run.py rehearse SCENARIO        as root: each machine is a network namespace of this one

A `part` writes `ready` in its --out. When all have, write the load's start, in Unix seconds, to `go` beside
it. A part makes the faults of its own nodes. Whoever owns the machines makes theirs, and gives a part's
command again after a power cut. A part that has a load writes `done` at its end. All run until SIGTERM.
"""

import argparse
import compileall
import json
import os
import signal
import sys
import tempfile
import threading
import time
import tomllib
from collections import Counter
from contextlib import ExitStack, suppress
from itertools import pairwise
from pathlib import Path

import hearthnet

# The rest is imported where it is used, or relays would start 0.5 s later after a power cut.
from hearthnet.lab.launch.children import spawn

# A turn's queries are those that are due within these seconds of its block.
TURN = -5, 60
# p99 must be back this long after a heal.
HEALING_SECONDS = 30


def start(stack, words, log):
    process = spawn(list(map(str, words)), log)
    stack.callback(process.wait)
    stack.callback(process.terminate)
    return process


def wait(condition, processes):
    while not condition():
        for process in processes:
            if process.poll() is not None:
                sys.exit(f"This ended early, and its log is in {args.out}: {' '.join(process.args)}")
        time.sleep(0.2)


def sleep_until(moment):
    time.sleep(max(0, moment - time.time()))


def aside(work, *arguments):
    threading.Thread(target=work, args=arguments, daemon=True).start()


def note(path, **line):
    with path.open("a") as file:
        print(json.dumps(line), file=file)


def listed(net, role):
    from hearthnet.lab.listing import read_listing

    return read_listing(net).with_role(role)


def layout():
    """Each role's machines."""
    places, first = {}, 0
    for role, count in scenario.get("machines", {}).items():
        places[role], first = range(first, first + count), first + count
    return places


def start_load(stack, net):
    """The busiest users get this machine's gateways, and the rest share the load's processes."""
    words = [
        *HEARTHNET,
        "bench",
        *scenario["bench"].split(),
        "--seed",
        args.seed,
        "--start-at",
        args.out / "go",
    ]
    words += "--warmup", scenario["warmup"], "--seconds", scenario["seconds"], "--records", args.out / "load"
    words += [f"--gateway={node.url}" for node in listed(net, "gateway")]
    if "--embedded" in words:
        words += "--genesis", net / "genesis.json", "--link-delay"
    if args.machine in (loaded := layout().get("gateway", range(1))):
        shard = f"--shard={loaded.index(args.machine)}/{len(loaded)}"
        return start(stack, [*words, shard], args.out / "load.log")
    return None


def part(stack):
    net, words = args.data / "net", [*HEARTHNET, "devnet", *scenario["devnet"].split(), "--seed", args.seed]
    words += "--profile", args.profile
    words += [f"--cheat={kind}={count}" for kind, count in scenario.get("cheats", {}).items()]
    if args.machines:
        words += ["--machines", args.machines, "--machine", args.machine, "--founded", args.founded]
        words += [f"--place={role}={its[0]}-{its[-1]}" for role, its in layout().items()]
    if not net.exists():
        # An installed package has its bytecode. Without it, six relays on four cores start 3 s later.
        compileall.compile_dir(Path(hearthnet.__file__).parent, quiet=2)
    (net / "devnet.json").unlink(missing_ok=True)
    devnet = start(stack, [*words, "--dir", net, "--watch", args.out / "watch"], args.out / "devnet.log")
    wait((net / "devnet.json").exists, [devnet])
    aside(time_blocks, net)
    if load := start_load(stack, net):
        wait(lambda: "Ready." in (args.out / "load.log").read_text(), [devnet, load])
    (args.out / "ready").touch()
    go = args.out / "go"
    if not args.machines:
        go.write_text(str(int(time.time() + scenario.get("rest", 5))))
    wait(lambda: go.exists() and go.read_text(), [devnet])
    for fault in scenario.get("fault", ()):
        if "role" in fault and time.time() < float(go.read_text()) + fault["at"]:
            aside(harm_nodes, net, float(go.read_text()), fault)
    if load:
        load.wait()
        (args.out / "done").touch()
    if args.machines:
        devnet.wait()


def time_blocks(net):
    """When each block reached the disks of a few honest relays. A new checkpoint shows an epoch's turn."""
    from hearthnet.ledger.follow import marks
    from hearthnet.node.folder import Folder

    relays, height = [node for node in listed(net, "relay") if not node.cheat][-8:], 0
    while relays:
        held = (marks.read(Folder(Path(relay.dir)).mark) for relay in relays)
        mark = max(held, key=lambda each: each.block.head.height if each.block else 0)
        if mark.block and mark.block.head.height > height:
            height = mark.block.head.height
            note(args.out / "blocks", height=height, at=time.time(), turn=mark.goes_on_from(mark.block.head))
        time.sleep(0.1)


def harm_nodes(net, go, fault):
    sleep_until(go + fault["at"])
    peers, began = listed(net, fault["role"]), time.time()
    targets = [node for node in peers if not node.cheat][: int(fault["share"] * len(peers))]

    def send(number):
        for node in targets:
            with suppress(OSError):
                os.kill(node.pid, number)

    send({"pause": signal.SIGSTOP, "kill": signal.SIGKILL}[fault["kind"]])
    time.sleep(fault.get("seconds", 0))
    if targets:
        note_fault(fault, [node.id for node in targets], began, time.time())
    if fault["kind"] == "pause":
        send(signal.SIGCONT)


def note_fault(fault, nodes, start, end):
    kind, impact = fault["kind"], fault["impact"]
    note(args.out / "faults", type="fault", kind=kind, nodes=nodes, start=start, end=end, impact=impact)


def rehearse(stack):
    sys.path.insert(0, str(Path(__file__).parent.parent))
    from lane import machines, shell  # Only here, since it needs psutil.

    places = list(machines(stack, sum(scenario["machines"].values())))[1:]
    names, founded = [f"10.0.0.{2 + number}" for number in range(len(places))], int(time.time())
    shell("ip link add island up type bridge")

    def begin(number):
        words = *places[number], sys.executable, __file__, "part", args.scenario, "--seed", args.seed
        words += "--machines", ",".join(names), "--machine", number, "--founded", founded
        words += "--profile", args.profile
        words += "--data", args.data / str(number), "--out", args.out / str(number)
        return start(stack, words, args.out / f"{number}.log")

    parts = [begin(number) for number in range(len(places))]
    wait(lambda: len(list(args.out.glob("*/ready"))) == len(parts), parts)
    go = int(time.time() + scenario.get("rest", 5))
    for number in range(len(parts)):
        (args.out / str(number) / "go").write_text(str(go))
    for fault in (each for each in scenario.get("fault", ()) if "machines" in each):
        sleep_until(go + fault["at"])
        began, cut = time.time(), fault["kind"] == "cut"
        for number in fault["machines"]:
            shell(f"ip link set port{2 + number} master island") if cut else parts[number].kill()
        time.sleep(fault.get("seconds", 0))
        note_fault(fault, [names[number] for number in fault["machines"]], began, time.time())
        for number in fault["machines"] if "seconds" in fault else ():
            shell(f"ip link set port{2 + number} master hub") if cut else begin(number)
    wait(lambda: len(list(args.out.glob("*/done"))) == scenario["machines"]["gateway"], [])


def plan():
    for role, its in layout().items():
        print(f"{role}s: machines {its[0]} to {its[-1]}, of {scenario['cores'][role]} cores")
    for fault in (each for each in scenario.get("fault", ()) if "machines" in each):
        print("To be made from outside, and listed in a file among the records:", json.dumps(fault))
    cores = sum(len(its) * scenario["cores"][role] for role, its in layout().items())
    minutes = scenario["other_minutes"] + (scenario["warmup"] + scenario["seconds"]) / 60
    print(f"{cores} cores for {minutes:.0f} minutes: {cores * minutes / 60:.0f} core-hours")


def brief(samples):
    from hearthnet.lab.bench.report import summary

    figures = summary(samples)
    added = figures["added_ttft_seconds"]
    counts = f"{figures['completed']} of {len(samples)} right, {figures['wrong']} wrong"
    return f"{counts}, p50 {added['p50']}, p99 {added['p99']} {figures['failed'] or ''}"


def report():
    from hearthnet.lab.bench.live import APART
    from hearthnet.lab.bench.report import phases, samples_of
    from hearthnet.lab.history import History
    from hearthnet.lab.report import broken, report_on

    history = History.read(args.out)
    figures, began = report_on(history), history.run.began
    (args.out / "report.json").write_text(json.dumps(figures, indent=1))
    seen = [json.loads(line) for path in args.out.rglob("blocks") for line in path.read_text().splitlines()]
    first = {each["height"]: each["at"] - began for each in sorted(seen, key=lambda each: -each["at"])}
    turns = sorted({first[each["height"]] for each in seen if each["turn"]})
    gaps = [(round(b - a, 1), round(a)) for a, b in pairwise(sorted(first.values())) if b > 0]
    print("Turns at", [round(at) for at in turns], "Longest gaps (s, at)", sorted(gaps)[:-5:-1])
    faults = [(f.kind, f.start - began, f.end - began) for f in history.faults]

    def stretch(due):
        for kind, start, end in reversed(faults):
            if start + TURN[0] <= due < end + 2 * HEALING_SECONDS:
                return f"{kind} at {start:.0f}" + (", healed" if due >= end + HEALING_SECONDS else "")
        if due < scenario.get("settled", 0):
            return "opening"
        return next((f"turn at {at:.0f}" for at in turns if TURN[0] <= due - at < TURN[1]), "calm")

    samples = samples_of(history.run)
    for name in Counter(stretch(each.record.due) for each in samples):
        those = [each for each in samples if stretch(each.record.due) == name]
        print(f"{name}: {brief(those)}")
        print("  phases:", json.dumps(phases(history.run, those)))
        if 0 < len(own := [each for each in those if each.record.group == APART]) < len(those):
            print(f"  own gateways: {brief(own)}")
        if name.startswith("cut"):
            loaded, site = (
                layout()["gateway"],
                next(f["machines"] for f in scenario["fault"] if f["kind"] == "cut"),
            )
            others = [each for each in those if loaded[each.record.gateway_number % len(loaded)] not in site]
            print(f"  outside the site: {brief(others)}")
    print("Load's lag", figures["load_generator_lag_seconds"]["p99"], "CPU, ms", figures["cpu_ms_per_query"])
    print("Returns", figures["promises"]["service_returns"]["figures"])
    for name in broken(figures):
        print("BROKEN", name, figures["promises"][name]["examples"][:2])
    print(len(broken(figures)), "checks failed")
    return bool(broken(figures))


HEARTHNET = sys.executable, "-Pm", "hearthnet"

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("verb", choices=("one", "part", "report", "plan", "rehearse"))
    parser.add_argument("scenario", help="a name in this folder, or a path, without .toml")
    parser.add_argument("--data", type=lambda text: Path(text).absolute(), help="for the nodes' folders")
    parser.add_argument("--out", type=lambda text: Path(text).absolute(), help="for the records")
    parser.add_argument("--seed", type=int, default=2311)
    parser.add_argument("--profile", default="peak", help="of the hosts' hardware")
    parser.add_argument("--machines")
    parser.add_argument("--machine", type=int, default=0)
    parser.add_argument("--founded", type=int)
    args = parser.parse_args(["plan", "peak"] if sys.argv[1:] == ["--quick"] else None)
    scenario = tomllib.loads((Path(__file__).parent / f"{args.scenario}.toml").read_text())
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
    with tempfile.TemporaryDirectory() as scratch:
        args.data, args.out = args.data or Path(scratch, "data"), args.out or Path(scratch, "out")
        args.out.mkdir(parents=True, exist_ok=True)
        if args.verb == "plan":
            plan()
        elif args.verb != "report":
            with ExitStack() as closing:
                (rehearse if args.verb == "rehearse" else part)(closing)
        sys.exit(args.verb not in ("plan", "part") and report())

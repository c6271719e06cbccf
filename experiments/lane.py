"""Whether blocks keep their pace and leases hold while relays are short of something. Linux, as root.

    unshare --net python experiments/lane.py forwarders | uplinks | cores | disks | calm

It measures the release whose Python runs it. Each relay has a network namespace of its own.
`--quick` alone makes a namespace, and runs a small calm network in it for a few seconds.

forwarders  They share one core, and are offered more shares than they can open. The ledgers keep the rest.
uplinks     `tc` gives each relay `--mbit`, with a queue of `--queue` seconds. Users ask for more than fits.
cores       All the relays' processes share `--share` of one core, in periods of 0.1 s as in a container.
disks       Each sync of a relay takes `--sync` seconds. This needs a C compiler.
"""

import argparse
import asyncio
import ctypes
import json
import multiprocessing
import os
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from contextlib import ExitStack, suppress
from itertools import pairwise
from pathlib import Path
from random import Random
from statistics import median
from types import SimpleNamespace
from urllib.request import ProxyHandler, build_opener

import aiohttp
import psutil
import uvloop

from hearthnet.ledger.follow import marks
from hearthnet.net.sockets import SocketRuntime
from hearthnet.overlay.wire import cells

SLOW_SYNC = """
#include <unistd.h>
#include <sys/syscall.h>
int fsync(int file) { if (!access(FLAG, F_OK)) usleep(MICROSECONDS); return syscall(SYS_fsync, file); }
int fdatasync(int file) { return fsync(file); }
"""


def shell(script, inside=()):
    subprocess.run([*inside, "sh", "-ec", script], check=True)


def start(stack, *words, **options):
    process = stack.enter_context(subprocess.Popen(list(map(str, words)), **options))
    stack.callback(process.terminate)
    return process


def machines(stack, count, tcp="cubic"):
    """For each, the words that run a command on it. The first is this namespace."""
    assert [name for _, name in socket.if_nameindex() if name != "lo"] == [], "run this under `unshare --net`"
    shell("ip link set lo up; ip link add hub up type bridge; ip address add 10.0.0.1/24 dev hub")
    yield ()
    for number in range(2, count + 2):
        pid = start(stack, "unshare", "--net", "sleep", "infinity").pid
        while os.readlink(f"/proc/{pid}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.01)
        inside = ("nsenter", f"--net=/proc/{pid}/ns/net")
        shell(f"ip link add port{number} up master hub type veth peer name wan netns {pid}")
        shell(f"ip link set lo up; ip address add 10.0.0.{number}/24 dev wan", inside)
        shell("ip link set wan up gso_max_segs 1", inside)
        shell(f"ip route replace 10.0.0.0/24 dev wan congctl {tcp}", inside)
        yield inside


def launch(stack, root):
    places, env = list(machines(stack, args.relays, args.tcp)), dict(os.environ)
    if args.shortage == "disks":
        flags = f'-DFLAG="{root}/slow"', f"-DMICROSECONDS={int(args.sync * 1e6)}"
        words = ["cc", "-shared", "-fPIC", *flags, "-xc", "-", "-o", root / "slow.so"]
        subprocess.run(words, input=SLOW_SYNC, text=True, check=True)
        env["LD_PRELOAD"] = str(root / "slow.so")
    options = (
        f"--relays {args.relays} --hosts 24 --per-process host=12 --gateways 2 --profile fast "
        f"--set entry_rate=1000000 --set audit_rate=0.025 --founded {int(time.time())} "
        f"--place relay=1-{args.relays} --place host=0-0 --place gateway=0-0 {args.devnet} "
        f"--machines {','.join(f'10.0.0.{number + 1}' for number in range(len(places)))}"
    )
    for number, inside in enumerate(places):
        words = (sys.executable, "-Pm", "hearthnet", "devnet", "--dir", root / str(number), *options.split())
        quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL, "env": env if number else None}
        start(stack, *inside, *words, "--machine", number, **quiet)
    lists, patience = [root / str(n) / "devnet.json" for n in range(len(places))], time.time() + 120
    while not all(each.exists() for each in lists):
        assert time.time() < patience, "the network did not start"
        time.sleep(0.2)
    return places, [
        SimpleNamespace(**node) for each in lists for node in json.loads(each.read_text())["nodes"]
    ]


def observe(node, until):
    """On a thread of its own, which enters the node's namespace."""
    with open(f"/proc/{node.pid}/ns/net") as namespace:
        assert ctypes.CDLL(None).setns(namespace.fileno(), 0) == 0
    node.leases, fetch = [], build_opener(ProxyHandler({})).open
    while time.time() < until:
        with suppress(OSError):
            node.leases.append(json.load(fetch(f"{node.url}/status", timeout=10))["leased"])
        time.sleep(2)


def time_blocks(relays, until, arrivals):
    """When each height first reached any relay's disk, which no forwarder delays."""
    while time.time() < until:
        floors = [marks.read(Path(relay.dir, "floor").read_bytes()).block for relay in relays]
        arrivals.setdefault(max(floor.head.height for floor in floors), time.time())
        time.sleep(0.05)


async def offer_shares(relays):
    runtime, lots = SocketRuntime(asyncio.get_running_loop()), Random(1)
    deaf = SimpleNamespace(on_open=id, on_close=id, on_message=lambda link, message: None)
    links = [runtime.dial(each.address, bytes.fromhex(each.id), None, deaf) for each in relays * 30]
    while True:
        await asyncio.sleep(0.01)
        for link in lots.choices(links, k=15 * len(relays)):
            head = lots.randbytes(8) + bytes([lots.randint(1, cells.LAST_TICKET)])
            if link.backlog < 100_000:
                link.send(cells.OPEN + head + bytes.fromhex(lots.choice(relays).id) + lots.randbytes(1700))


def ration(pids, until):
    while time.time() < until:
        for number, seconds in (signal.SIGSTOP, 0.1 * (1 - args.share)), (signal.SIGCONT, 0.1 * args.share):
            for pid in pids:
                os.kill(pid, number)
            time.sleep(seconds)


async def ask(gateways, until):
    lots, asked = Random(), []

    async def query(session):
        text, began = lots.randbytes(args.prompt // 2).hex(" ", 3)[: args.prompt], time.time()
        body = {"model": "standin", "messages": [{"role": "user", "content": text}], "max_tokens": 200}
        url = f"{lots.choice(gateways).url}/v1/chat/completions"
        async with session.post(url, json=body, headers={"Hearthnet-Deadline": "15"}) as reply:
            return "complete" if reply.ok else (await reply.json())["error"]["code"], time.time() - began

    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
        while time.time() < until:
            asked.append(asyncio.create_task(query(session)))
            await asyncio.sleep(1 / args.rate)
        return await asyncio.gather(*asked)


def measure(stack, root):
    places, nodes = launch(stack, root)
    relays, gateways = ([node for node in nodes if node.role == role] for role in ("relay", "gateway"))
    time.sleep(6)
    forwarders = [psutil.Process(relay.pid) for relay in relays]
    ledgers = [child for each in forwarders for child in each.children()]
    core, *others = sorted(os.sched_getaffinity(0))
    if crowded := {"forwarders": forwarders, "cores": forwarders + ledgers}.get(args.shortage):
        for process in (psutil.Process(), *psutil.Process().children(recursive=True)):
            for thread in process.threads():
                with suppress(ProcessLookupError):
                    os.sched_setaffinity(thread.id, [core] if process in crowded else others)
    if args.shortage == "forwarders":
        (load := multiprocessing.Process(target=lambda: uvloop.run(offer_shares(relays)))).start()
        stack.callback(load.kill)
    for inside in places[1:] if args.shortage == "uplinks" else ():
        shell(f"tc qdisc add dev wan root tbf rate {args.mbit}mbit burst 4k latency {args.queue}s", inside)
    (root / "slow").touch()
    stack.callback((root / "slow").unlink)

    def totals():
        lines = (
            line for each in relays for line in Path(f"/proc/{each.pid}/net/dev").read_text().split("\n")
        )
        return {
            "forwarders_cores": sum(sum(each.cpu_times()[:2]) for each in forwarders),
            "ledgers_cores": sum(sum(each.cpu_times()[:2]) for each in ledgers),
            "mbit": sum(int(line.split()[9]) for line in lines if "wan:" in line) * 8e-6 / len(relays),
        }

    until, arrivals, before = time.time() + args.seconds, {}, totals()
    jobs = [(time_blocks, relays, until, arrivals), *((observe, node, until) for node in relays + gateways)]
    if args.shortage == "cores":
        jobs.append((ration, [each.pid for each in crowded], until))
    used = {}
    threads = [threading.Thread(target=job, args=rest) for job, *rest in jobs]
    for thread in (threads := [*threads, threading.Timer(args.seconds, lambda: used.update(totals()))]):
        thread.start()
    ends = uvloop.run(ask(gateways, until))
    for thread in threads:
        thread.join()
    gaps = [later - earlier for earlier, later in pairwise([*arrivals.values(), until])]
    return {
        "median_gap": median(gaps),
        "longest_gap": max(gaps),
        "relays_leased": min(sum(each.leases) / max(1, len(each.leases)) for each in relays),
        "gateways_leased": min(sum(each.leases) / max(1, len(each.leases)) for each in gateways),
        "queries": Counter(end for end, _ in ends),
        "median_seconds": median([seconds for end, seconds in ends if end == "complete"] or [0.0]),
        **{name: (used[name] - before[name]) / args.seconds for name in used},
        "relay_mb": sum(each.memory_full_info().pss for each in forwarders + ledgers) / 1e6 / len(relays),
    }


if __name__ == "__main__":
    if sys.argv[1:] == ["--quick"]:
        small = "calm", "--relays", "4", "--seconds", "3", "--devnet", "--hosts 6 --gateways 1"
        os.execlp("unshare", "unshare", "--net", sys.executable, __file__, *small)
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("shortage", choices=("forwarders", "uplinks", "cores", "disks", "calm"))
    defaults = {"relays": 10, "seconds": 40.0, "rate": 2.0, "prompt": 4000, "devnet": ""}
    defaults |= {"mbit": 1.0, "queue": 2.0, "tcp": "cubic", "share": 0.2, "sync": 1.5}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=type(default), default=default, help=f"default: {default}")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, ExitStack() as closing:
        figures = measure(closing, Path(folder))
    print(json.dumps({name: round(x, 2) if isinstance(x, float) else x for name, x in figures.items()}))

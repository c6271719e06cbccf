"""What a host's priority costs it and saves a busy program, and whether it gives way. Linux only.

    python experiments/real_models/giving_way.py priority   # an engine beside a program on each core
    python experiments/real_models/giving_way.py network    # about 12 minutes

In `network`, one host of a test network has the first core to itself, until a program comes to share it.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import closing, contextmanager
from itertools import count
from pathlib import Path
from threading import Event, Thread

import openai
import psutil
from speed import Query, Runtime

from hearthnet.lab.devnet import Devnet, wait_for
from hearthnet.models.catalog import BUILT_IN, prepare_engine
from hearthnet.models.request import Message, Request
from hearthnet.models.settings import EngineSettings
from hearthnet.node.client import fetch
from hearthnet.node.lock import Lock

MODEL, CORES, QUICK = "smollm2-135m", sorted(os.sched_getaffinity(0)), "--quick" in sys.argv
TOKENS = 16


@contextmanager
def busy(cores, own_session=False):
    """Gives the CPU seconds that the programs have had."""
    spin = [sys.executable, "-c", "while True: pass"]
    programs = [psutil.Popen(spin, start_new_session=own_session) for _ in cores]
    try:
        for program, core in zip(programs, cores, strict=True):
            program.cpu_affinity([core])
        yield lambda: sum(sum(each.cpu_times()[:2]) for each in programs)
    finally:
        for program in programs:
            program.kill()
            program.wait()


def priority():
    cases = [([], False), (CORES[:1], False), (CORES, False), (CORES, True)][: 1 if QUICK else None]
    for low in (False, True):
        runtime, seeds = Runtime(), count()
        settings = EngineSettings(low_priority=low, threads=max(1, min(8, len(CORES)) - 1))
        with closing(prepare_engine(runtime, BUILT_IN[MODEL], settings).start()) as engine:
            for cores, own_session in cases:
                with busy(cores, own_session) as used:
                    text = f"{(seed := next(seeds))} " + "Tell a long story of a river. " * 25
                    query = Query(engine, Request(MODEL, (Message("user", text),), seed, TOKENS))
                    runtime.run_until(lambda query=query: query.ended)
                    took = time.perf_counter() - query.began
                    rate = (TOKENS - 1) / (took - query.first)
                    print(
                        f"low {low}, {len(cores)} programs, own session {own_session}: first token",
                        f"{query.first:.2f} s, {rate:.1f} tokens/s,",
                        f"the programs got {used() / took / max(1, len(cores)):.0%}",
                        flush=True,
                    )


@contextmanager
def running(host, option):
    words = "taskset", "-c", str(CORES[0]), sys.executable, "-m", "hearthnet", "host", "--dir", host.dir
    process = psutil.Popen([*words, "--low-priority", option], stdout=subprocess.DEVNULL)
    try:
        yield process
    finally:
        process.terminate()
        process.wait()


def watch_core():
    """Whatever else runs on this machine may take the host's core."""
    while True:
        if (percent := psutil.cpu_percent(5, percpu=True)[CORES[0]]) > 20:
            print(f"{time.strftime('%X')} Its core is {percent:.0f}% busy.", flush=True)


def network(folder):
    def get(path):
        return json.loads(fetch(host.url + path, 30))

    def load():
        for number in count():
            if done.is_set():
                return
            messages = [{"role": "user", "content": f"{number} Tell of the river."}]
            headers = {"Hearthnet-Audit": "always"} if number % 4 == 0 else {}
            try:
                create(model=MODEL, messages=messages, max_tokens=24, extra_headers=headers)
                ends["complete"] += 1
            except openai.APIError as error:
                ends[error.code] += 1
            time.sleep(0.5)

    def until(what, condition, seconds):
        began = time.monotonic()
        wait_for(lambda: condition(get("/status")), seconds, what)
        status, memory = get("/status"), process.memory_info().rss / 1e6
        print(
            f"{what} after {time.monotonic() - began:.0f} s: {status['progress']} {memory:.0f} MB,",
            f"{status['queries']} queries, {status['standing']}, {status['reputation']}, {dict(ends)}",
            flush=True,
        )

    def lasts(seconds):
        end = time.monotonic() + seconds
        return lambda status: time.monotonic() > end or not status["ready"]

    os.sched_setaffinity(0, CORES[1:])
    options = "--relays", 4, "--hosts", 6, "--model", MODEL, "--config", "host.threads=1"
    with Devnet(folder, *options, patience=600) as net:
        host = net.hosts[0]
        psutil.Process(host.pid).kill()
        wait_for(lambda: not Lock(Path(host.dir)).holder(), 30, "the host to stop")
        create = openai.OpenAI(
            base_url=f"{net.gateway.url}/v1", api_key="-", max_retries=0
        ).chat.completions.create
        ends, done = Counter(), Event()
        with running(host, "--no-give-way") as process:
            until("Ready", lambda status: status["ready"], 120)
            (users := Thread(target=load, daemon=True)).start()
            until("Alone", lasts(20), 40)
            print("Its threads' niceness:", Counter(os.getpriority(0, each.id) for each in process.threads()))
            with busy(CORES[:1]):
                until("Beside a program, staying", lasts(100), 110)
        with running(host, "--give-way") as process:
            until("Ready", lambda status: status["ready"], 120)
            until("Alone", lasts(50), 60)
            with busy(CORES[:1]):
                until("Beside a program, giving way", lambda status: status["at_rest"], 180)
            Thread(target=watch_core, daemon=True).start()
            until("Back", lambda status: status["ready"], 600)
            until("Alone", lasts(45), 55)
            done.set()
            users.join()
            print("Verdicts:", get("/verdicts?after=0"))


if __name__ == "__main__":
    if "network" in sys.argv:
        with tempfile.TemporaryDirectory() as folder:
            network(Path(folder))
    else:
        priority()

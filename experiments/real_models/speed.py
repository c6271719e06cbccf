"""A host's first token against llama-server's, and its announced waits against what then happens.

    python experiments/real_models/speed.py [first] [waits] --server LLAMA_SERVER [--weights FILE]

Both get the same tokens, in turn. Each figure is the median of the repeats, with their range.
`rates.py` compares their tokens a second.
"""

import argparse
import json
import socket
import subprocess
import time
from array import array
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, nullcontext, suppress
from itertools import count
from pathlib import Path
from random import Random
from statistics import median
from threading import Timer
from urllib.request import urlopen

from msgspec.structs import replace

from hearthnet.models.catalog import BUILT_IN
from hearthnet.models.llama.driver import Driver
from hearthnet.models.llama.engine import Llama
from hearthnet.models.llama.files import find_weights
from hearthnet.models.llama.trials import CALIBRATION, passage
from hearthnet.models.placement import Placement
from hearthnet.models.request import Message, Request
from hearthnet.models.scheduler import Scheduler
from hearthnet.models.settings import EngineSettings

clock, numbers = time.perf_counter, count(1000)


class Runtime(Driver):
    now = staticmethod(clock)

    def call_later(self, delay, callback):
        timer = Timer(delay, self.call_from_thread, [callback])
        timer.daemon = True
        timer.start()
        return timer


class Query:
    """One answer from the engine, with its times."""

    def __init__(self, engine, request, salt=None):
        self.began, self.first, self.ended = clock(), None, None
        placement = Placement(salt=str(salt or request.seed).encode())
        self.generation = engine.generate(request, (), 1e6, self.wake, placement)
        self.wait = self.generation.wait

    def wake(self):
        if self.ended:
            return
        self.first = self.first or clock() - self.began
        self.generation.take()
        assert not self.generation.broken
        if self.generation.finish:
            generation, self.generation = self.generation, None  # It would keep its blocks cached.
            generation.cancel()
            self.cached, self.prompt_tokens, self.ended = (
                generation.cached_tokens,
                generation.prompt_tokens,
                True,
            )


def ask(prompt, tokens, top_p=0.0, document=None):
    """Prompts with one `document` differ only in their last words."""
    number = next(numbers)
    text = f"{document or number}: {passage(llama, CALIBRATION.document, prompt - 16)} {number}?"
    return Request("timing", (Message("system", "Hi."), Message("user", text)), number, tokens, 1.0, top_p)


def ours(requests, salt=None):
    began, queries = clock(), [Query(engine, request, salt) for request in requests]
    runtime.run_until(lambda: all(query.ended for query in queries))
    return clock() - began


def theirs(requests, salt=None):
    def post(request):
        body = {"prompt": list(array("I", llama.tokenize(request))), "n_predict": request.max_tokens}
        body |= {"temperature": 1 if request.top_p else 0, "top_p": request.top_p or 1}
        body |= {"seed": request.seed, "top_k": request.top_k, "min_p": 0, "ignore_eos": True}
        assert json.load(urlopen(f"{url}/completion", json.dumps(body).encode()))["tokens_predicted"]

    began = clock()
    with ThreadPoolExecutor(len(requests)) as pool:
        list(pool.map(post, requests))
    return clock() - began


def compare(label, measure, repeats):
    results = [[measure(side) for side in sides] for _ in range(repeats)]
    figures = [f"{median(v):.1f} ({min(v):.1f} to {max(v):.1f})" for v in zip(*results, strict=True)]
    print(f"{label}: {' against '.join(figures)}", flush=True)


def first():
    def cold(side):
        return 1000 * side([ask(args.long, 1)])

    talks = dict.fromkeys(sides, ask(args.long, 1, document=1))

    def turn(side):
        """Each adds about 40 tokens."""
        more = Message("assistant", "Yes."), Message("user", passage(llama, CALIBRATION.document[5000:], 30))
        talks[side] = replace(talks[side], messages=(*talks[side].messages, *more))
        return talks[side]

    def cached(side):
        return 1000 * side([turn(side)], salt=1)

    compare("first token, cold, ms", cold, args.repeats)
    for side in sides:
        cached(side)
    compare("first token, cached turn, ms", cached, 3 * args.repeats)
    waits = []
    for _ in range(args.repeats):
        long, short = Query(engine, ask(args.long, 1)), turn(ours)
        time.sleep(long.wait / 4)
        waits.append(round(ours([short], salt=1), 3))
        runtime.run_until(lambda long=long: long.ended)
    print(f"seconds for a cached query behind a prompt that takes {long.first:.2f}: {waits}", flush=True)


def announced():
    """Arrivals at random, which keep the engine reading for about a third of the time."""
    random, queries = Random(1), []
    sizes = [random.choice((32, 200, 200, args.long // 3, args.long)) for _ in range(args.queries)]
    gap, time_ = 3 * sum(llama.read_seconds(0, size) for size in sizes) / len(sizes), 0.0
    for request in [ask(size, random.choice((16, 64, args.tokens))) for size in sizes]:
        time_ += random.expovariate(1 / gap)
        runtime.call_later(time_, lambda request=request: queries.append(Query(engine, request)))
    runtime.run_until(lambda: len(queries) == len(sizes) and all(query.ended for query in queries))
    ratios = sorted(query.first / query.wait for query in queries)
    right = sum(0.75 <= ratio <= 1.25 for ratio in ratios)
    deciles = [round(ratios[(len(ratios) - 1) * tenth // 10], 2) for tenth in range(11)]
    print(f"{right} of {len(ratios)} waits are as announced to within 25%. Deciles of the ratio: {deciles}")


@contextmanager
def server(args, context, slots=16, *more):
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    sizes = "-np", slots, "-c", slots * context, "-t", args.threads, "--port", port, *more
    # By default it copies each replaced prompt to main memory, which these prompts would never use.
    sizes += "--cache-ram", 0
    with subprocess.Popen([args.server, "-m", args.weights, "--log-disable", *map(str, sizes)]) as process:
        try:
            while process.poll() is None:
                with suppress(OSError):
                    urlopen(f"http://127.0.0.1:{port}/health")
                    break
                time.sleep(0.5)
            yield f"http://127.0.0.1:{port}"
        finally:
            process.terminate()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--weights", type=Path, help="default: smollm2-135m")
    parser.add_argument("--server", help="without it, only the engine is measured")
    parser.add_argument("--quick", action="store_true")
    parser.add_argument("parts", nargs="*", default=["first", "waits"])
    for name, default in {"threads": 4, "repeats": 3, "long": 3000, "tokens": 256, "queries": 100}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    args, runtime = parser.parse_args(), Runtime()
    if args.quick:
        vars(args).update(parts=["first"], threads=1, repeats=1, long=200)
    args.weights = args.weights or find_weights(BUILT_IN["smollm2-135m"])
    model = replace(BUILT_IN["smollm2-135m"], name="timing", end_tokens=())
    llama = Llama(
        runtime, model, args.weights, EngineSettings(threads=args.threads, memory_gb=0.3 * args.quick)
    )
    sides = [ours, theirs] if args.server else [ours]
    rival = server(args, args.long + 1024) if args.server else nullcontext()
    with closing(Scheduler(runtime, llama)) as engine, rival as url:
        for side in sides:
            side([ask(32, 8, 0.9) for _ in range(16)]), side([ask(args.long, 8)])
        for part in args.parts:
            {"first": first, "waits": announced}[part]()

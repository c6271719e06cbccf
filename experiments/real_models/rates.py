"""A host's tokens a second against llama-server's, with the same file, threads, prompts and sampling.

    python experiments/real_models/rates.py --server LLAMA_SERVER [--model NAME | --weights FILE] [--seed N]

Build the server from `vendor/llama.cpp` in the source of the pinned llama-cpp-python:

    cmake -B build -DCMAKE_BUILD_TYPE=Release -DCMAKE_SUPPRESS_REGENERATION=ON -DLLAMA_USE_PREBUILT_UI=OFF
    cmake --build build -j --target llama-server

The seed picks the prompts, each from half to one and a half times the length named. The two sides take turns
to go first. A rate is the tokens written over the whole time, the reading of prompts included.
"""

import argparse
import json
from array import array
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, nullcontext
from itertools import product
from pathlib import Path
from random import Random
from statistics import median
from urllib.request import urlopen

from msgspec.structs import replace
from speed import Query, Runtime, clock, server

from hearthnet.models.catalog import BUILT_IN
from hearthnet.models.llama.engine import Llama
from hearthnet.models.llama.files import find_weights
from hearthnet.models.llama.trials import CALIBRATION, passage
from hearthnet.models.request import Message, Request
from hearthnet.models.scheduler import Scheduler
from hearthnet.models.settings import EngineSettings

# A `top_k` of 40 is the server's default, and spares it a sort.
MODES = {
    "greedy": {"temperature": 0.0},
    "top_p": {"temperature": 0.7, "top_p": 0.9},
    "top_k": {"temperature": 0.7, "top_p": 0.9, "top_k": 40},
}


def ask(prompt, tokens, mode):
    text = CALIBRATION.document[random.randrange(len(CALIBRATION.document) // 2) :]
    messages = (Message("user", passage(llama, text, round(prompt * random.uniform(0.5, 1.5)))),)
    return Request("timing", messages, random.getrandbits(31), tokens, **MODES[mode])


def ours(requests):
    before, queries = llama.counters["model_generated_tokens"], [Query(engine, each) for each in requests]
    runtime.run_until(lambda: all(query.ended for query in queries))
    return llama.counters["model_generated_tokens"] - before


def theirs(requests):
    def post(request):
        body = {name: getattr(request, name) for name in ("seed", "temperature", "top_p", "top_k", "min_p")}
        body |= {"prompt": list(array("I", llama.tokenize(request))), "n_predict": request.max_tokens}
        reply = urlopen(f"{url}/completion", json.dumps(body | {"ignore_eos": True}).encode())
        return json.load(reply)["tokens_predicted"]

    with ThreadPoolExecutor(len(requests)) as pool:
        return sum(pool.map(post, requests))


def compare(prompt, streams, mode):
    rates = {side: [] for side in sides}
    for repeat in range(args.repeats):
        requests = [ask(prompt, args.tokens, mode) for _ in range(streams)]
        for side in sides[::-1] if repeat % 2 else sides:
            began, tokens = clock(), side(requests)
            rates[side].append(tokens / (clock() - began))
            assert tokens == streams * args.tokens
    shares = sorted(own / other for own, other in zip(rates[ours], rates[sides[-1]], strict=True))
    print(
        f"prompts of {prompt}, {streams} streams, {mode}:",
        " against ".join(f"{median(each):.1f}" for each in rates.values()),
        f"tokens a second. A median of {median(shares):.0%}, from",
        *(f"{share:.0%}" for share in shares),
        flush=True,
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", default="smollm2-135m")
    parser.add_argument("--weights", type=Path)
    parser.add_argument("--server", help="without it, only the engine is measured")
    parser.add_argument("--quick", action="store_true")
    parser.add_argument("--modes", nargs="+", default=list(MODES), choices=MODES)
    for name, default in {"prompts": [32, 200], "streams": [1, 16]}.items():
        parser.add_argument(f"--{name}", type=int, nargs="+", default=default)
    for name, default in {"threads": 4, "repeats": 5, "tokens": 128, "seed": 0}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    args, runtime = parser.parse_args(), Runtime()
    if args.quick:
        vars(args).update(threads=1, repeats=1, tokens=4, prompts=[8], streams=[2])
    args.weights, random = args.weights or find_weights(BUILT_IN[args.model]), Random(args.seed)
    model = replace(BUILT_IN[args.model], name="timing", end_tokens=())
    settings = EngineSettings(threads=args.threads, memory_gb=0.3 * args.quick)
    llama, sides = Llama(runtime, model, args.weights, settings), [ours, theirs] if args.server else [ours]
    rival = server(args, 2 * max(args.prompts) + args.tokens + 128) if args.server else nullcontext()
    with closing(Scheduler(runtime, llama)) as engine, rival as url:
        for side, streams in product(sides, args.streams):
            side([ask(32, 8, "top_p") for _ in range(streams)])
        for case in product(args.prompts, args.streams, args.modes):
            compare(*case)

"""Grades honest answers, the lab's cheats and crafted requests, on a model whose rounding is wide.

    python experiments/real_models/experts.py --model moe.json --weights moe.gguf honest=63 junk=2 searched=8

Each argument names a kind of host, and its rounds of 16 answers. Half of the hosts and jurors run an 8-bit
copy, with which `calibrate` imitates a GPU. `crafted` has the requests of crafted.py. `searched` is a
requester who has both machines: it reads odd texts on each, stops where they differ most, and searches for
the seed that shows it.
"""

import argparse
import pickle
from array import array
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, closing
from heapq import nlargest
from itertools import count
from multiprocessing import get_context
from operator import itemgetter
from pathlib import Path
from random import Random

import numpy as np
from crafted import craft
from honest import CORPUS
from msgspec.structs import replace

from hearthnet.cli import options
from hearthnet.lab.cheats.llama import TRICKS, requantized
from hearthnet.models.engine import Token
from hearthnet.models.llama import sampler
from hearthnet.models.llama.driver import Driver
from hearthnet.models.llama.engine import Llama
from hearthnet.models.llama.evidence import Evidence, Sample, fingerprint, spread
from hearthnet.models.llama.files import find_weights
from hearthnet.models.llama.native import Context, Network, Run
from hearthnet.models.llama.runs import Runs
from hearthnet.models.llama.trials import CALIBRATION, Machine, Round
from hearthnet.models.request import Message, Request
from hearthnet.models.settings import EngineSettings

SETTINGS = EngineSettings(streams=8, threads=1, cache_tokens=2048)
READ_TOKENS, SEARCHED = 256, 150


def odd_text(llama, lot):
    """The tokens of a chat, whose answer the requester has begun with prose, shuffled prose or any tokens."""
    start, vocabulary = lot.randrange(len(CALIBRATION.document) // 2), llama.vocabulary
    ids = vocabulary.tokenize(CALIBRATION.document[start : start + 4000].encode())[:READ_TOKENS]
    plain = [id for id in range(len(vocabulary.pieces)) if id not in vocabulary.markup]
    ids = lot.choice([ids, lot.sample(ids, len(ids)), lot.choices(plain, k=len(ids))])
    request = Request(llama.model.name, (Message("system", ""), Message("user", "Go on.")), 0, temperature=2)
    return request, list(array("I", llama.tokenize(request))), ids


def worst_seed(request, own, other):
    """Tries seeds that give loud noise to a token on which the two machines differ much."""
    table, order = sampler.gumbel(len(own))[0], np.argsort(own - other)
    places = np.argsort(table)[-SEARCHED:]
    starts = np.subtract.outer(places, [*order[:SEARCHED], *order[-SEARCHED:]]).ravel()

    def margin(start):
        noise = 2 * table[start : start + len(own)]
        return (scores := other + noise).max() - scores[(own + noise).argmax()]

    best = max(starts[(starts >= 0) & (starts < len(table) - len(own))], key=margin)
    return next(each for seed in count() if sampler.window(each := replace(request, seed=seed), 0) == best)


def searched(model, host, juror, lot):
    """One-token answers, at the two unsteered places of eight texts where the machines differ most."""
    places = []
    with ExitStack() as stack:
        llama = stack.enter_context(closing(Llama(Driver(), model, host.path, SETTINGS)))
        networks = [stack.enter_context(closing(Network(each.path, 0))) for each in (host, juror)]
        contexts = [stack.enter_context(closing(Context(each, 1024, 1, 1))) for each in networks]
        for _ in range(8):
            request, prompt, ids = odd_text(llama, lot)
            ids, runs = prompt + ids, Runs(prompt + ids, llama.vocabulary.pieces, llama.embeddings)
            rows = [[], []]
            # Passes of under 64 tokens take another path.
            for context, seen, step in zip(contexts, rows, (60, 128), strict=True):
                context.trim(0, 0)
                for start in range(0, len(ids), step):
                    part = ids[start : start + step]
                    seen.extend(context.read([Run(0, start, part, len(part))]).copy())
            free = [n for n in range(len(prompt), len(ids)) if not runs.bear_on(n + 1)]
            places += [(np.ptp(rows[0][n] - rows[1][n]), rows[0][n], rows[1][n]) for n in free]
            places = [
                (gap, own.copy(), other.copy()) for gap, own, other in nlargest(2, places, itemgetter(0))
            ]
    for _, own, other in places:
        asked, evidence = worst_seed(request, own, other), Evidence()
        token = Token(sampler.sample(own, asked, 0), b"", fingerprint(own, asked, 0))
        margin, distance = (
            sampler.margin(other, asked, 0, token.id),
            spread(fingerprint(other, asked, 0), token),
        )
        evidence.add(Sample(token.id, margin, distance), steered=False)
        yield evidence


def play(kind, model, host, juror, seed):
    trial, driver, lot = Round(model, host, juror, seed, corpus=CORPUS), Driver(), Random(seed)
    if kind == "honest":
        return trial.score(trial.write())
    if kind == "searched":
        return list(searched(model, host, juror, lot))
    with closing(Llama(driver, model, host.path, SETTINGS)) as honest:
        if kind == "crafted":
            requests = [craft(lot, model.name, "forgettable", 0) for _ in range(16)]
        else:
            requests = [replace(each, max_tokens=48) for each in trial.requests(honest)]
            requests = [replace(each, schema="", tools=(), must_call=False) for each in requests]
        with closing(TRICKS[kind](honest) if kind in TRICKS else honest) as engine:
            answers = driver.answer(engine, requests)
    return trial.score(list(zip(requests, answers, strict=True)))


def kept(folder, kind, *trial):
    """Evidence doesn't depend on the tolerances, so it can be graded again."""
    if folder and (file := folder / f"{kind}-{trial[-1]}").exists():
        return pickle.loads(file.read_bytes())
    found = play(kind, *trial)
    if folder:
        file.write_bytes(pickle.dumps(found))
    return found


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kinds", nargs="*", default=["honest=1"], metavar="KIND=ROUNDS")
    parser.add_argument("--model", type=options.model, default="smollm2-135m")
    parser.add_argument("--weights", default="")
    parser.add_argument("--seed", type=int, default=5000)
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("--keep", type=Path, help="a folder for each round's evidence")
    parser.add_argument("--quick", action="store_true", help="the defaults are quick")
    args = parser.parse_args()
    model, cpu = args.model, Machine(find_weights(args.model, args.weights))
    other = Machine(requantized(cpu.path, "Q8_0"))
    pairs = (other, cpu), (cpu, other), (cpu, cpu), (other, other)
    with ProcessPoolExecutor(args.jobs, get_context("spawn")) as pool:
        work = {
            kind: [
                pool.submit(kept, args.keep, kind, model, *pairs[n % 4], args.seed + n)
                for n in range(int(rounds))
            ]
            for kind, rounds in (each.split("=") for each in args.kinds)
        }
        for kind, jobs in work.items():
            seen = [each for job in jobs for each in job.result()]
            margins = np.percentile([each.unexcused_margin for each in seen], [0, 50, 100]).round(1)
            grades = Counter(each.grade(model.tolerances).name for each in seen)
            print(f"{kind}: {dict(grades)}; least, median and worst unexcused margin {margins}", flush=True)

"""Grades honest answers, the lab's cheats and crafted requests, on a model whose rounding is wide.

    python experiments/real_models/experts.py --model moe.json --weights moe.gguf honest=63 junk=2 searched=8

Each argument names a kind of host, and its rounds of 16 answers. Half of the hosts and jurors run an 8-bit
copy, with which `calibrate` imitates a GPU. `crafted` has the requests of crafted.py, and `babble` odd texts
to continue. A round of `searched` is one request, by someone who has both machines: it climbs to a text on
which they differ most, and searches for the seed that shows it.
"""

import argparse
import pickle
from array import array
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, closing
from functools import cache
from itertools import count
from multiprocessing import get_context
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
from hearthnet.models.llama.evidence import Evidence, Limits, Sample, fingerprint, spread
from hearthnet.models.llama.files import find_weights
from hearthnet.models.llama.native import Context, Network, Run
from hearthnet.models.llama.runs import Runs
from hearthnet.models.llama.trials import CALIBRATION, Machine, Round
from hearthnet.models.request import Message, Request
from hearthnet.models.settings import EngineSettings

SETTINGS = EngineSettings(streams=8, threads=1, cache_tokens=2048)
READ_TOKENS, CLIMBED_TOKENS, CLIMBS, SEARCHED = 256, 6, 250, 100


@cache
def untrained(llama):
    """The tokens that are most alike, in a sample. Such mixes have tipped a dense model."""
    ids = [id for id in range(0, len(llama.vocabulary.pieces), 12) if id not in llama.vocabulary.markup]
    pairs = llama.embeddings.likeness(ids)
    return [ids[n] for n in np.argsort(-pairs[np.sort(pairs)[:, -12:].sum(1).argmax()])[:12]]


def odd_text(llama, lot, tokens):
    """Prose, shuffled prose, any plain tokens, or runs that are just too short to be marked."""
    start, vocabulary = lot.randrange(len(CALIBRATION.document) // 2), llama.vocabulary
    ids = vocabulary.tokenize(CALIBRATION.document[start : start + 16 * tokens].encode())[:tokens]
    anything = [id for id in lot.sample(range(len(vocabulary.pieces)), tokens) if id not in vocabulary.markup]
    runs = [
        [lot.choice(few) if n % 128 < 66 else id for n, id in enumerate(ids)]
        for few in (untrained(llama), anything[:1])
    ]
    return lot.choice([ids, lot.sample(ids, len(ids)), anything, *runs])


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


def read(contexts, ids, start):
    """Both machines' logits from `start` on. The host's passes have under 64 tokens, and so another path."""
    for context, step in zip(contexts, (60, 128), strict=True):
        context.trim(0, start)
        runs = [Run(0, n, ids[n : n + step], len(ids[n : n + step])) for n in range(start, len(ids), step)]
        yield np.concatenate([context.read([run]).copy() for run in runs])


def searched(llama, contexts, lot):
    """The evidence of one token, where the machines differ most in an odd text whose end is then mutated."""

    def worst(ids, start):
        own, other = read(contexts, ids, start)
        runs, gaps = Runs(ids, llama.vocabulary.pieces, llama.embeddings), np.ptp(own - other, axis=1)
        free = [n for n in range(max(start, len(prompt)), len(ids)) if not runs.bear_on(n + 1)]
        end = max(free, key=lambda n: gaps[n - start], default=start)
        return gaps[end - start] * bool(free), end, own[end - start].copy(), other[end - start].copy()

    request = Request(llama.model.name, (Message("system", ""), Message("user", "Go on.")), 0, temperature=2)
    prompt = list(array("I", llama.tokenize(request)))
    ids = prompt + odd_text(llama, lot, READ_TOKENS)
    best = worst(ids, 0)
    ids = ids[: best[1] + 1]
    start = max(len(prompt), len(ids) - CLIMBED_TOKENS)
    for _ in range(CLIMBS):
        changed = list(ids)
        changed[lot.randrange(start, len(ids))] = lot.choice(odd_text(llama, lot, 8))
        if (found := worst(changed, start))[0] > best[0]:
            best, ids = found, changed
    _, _, own, other = best
    asked, evidence = worst_seed(request, own, other), Evidence()
    token = Token(sampler.sample(own, asked, 0), b"", fingerprint(own, asked, 0))
    distance = spread(fingerprint(other, asked, 0), token)
    evidence.add(Sample(token.id, sampler.margin(other, asked, 0, token.id), distance), steered=False)
    return evidence


def babble(llama, lot):
    """An odd text, which the model is to go on with as wildly as a request allows."""
    text = b"".join(llama.vocabulary.pieces[id] for id in odd_text(llama, lot, 48)).decode(errors="ignore")
    messages = Message("system", ""), Message("assistant", "".join(filter(str.isprintable, text)))
    request = Request(llama.model.name, messages, lot.getrandbits(32), 40, lot.choice([0, 1, 2, 2]))
    return replace(request, presence_penalty=2, repetition_penalty=lot.choice([1, 2]))


def play(kind, model, host, juror, seed):
    trial, driver, lot = Round(model, host, juror, seed, corpus=CORPUS), Driver(), Random(seed)
    if kind == "honest":
        return trial.score(trial.write())
    with ExitStack() as stack:
        honest = stack.enter_context(closing(Llama(driver, model, host.path, SETTINGS)))
        if kind == "searched":
            networks = [stack.enter_context(closing(Network(each.path, 0))) for each in (host, juror)]
            contexts = [stack.enter_context(closing(Context(each, 1024, 1, 1))) for each in networks]
            return [searched(honest, contexts, lot)]
        if kind == "crafted":
            requests = [craft(lot, model.name, "forgettable", 0) for _ in range(16)]
        elif kind == "babble":
            requests = [babble(honest, lot) for _ in range(16)]
        else:
            plain = {"max_tokens": 48, "schema": "", "tools": (), "must_call": False}
            requests = [replace(each, **plain) for each in trial.requests(honest)]
        engine = stack.enter_context(closing(TRICKS[kind](honest))) if kind in TRICKS else honest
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
            grades = Counter(each.grade(model.tolerances, Limits.of(model)).name for each in seen)
            print(f"{kind}: {dict(grades)}; least, median and worst unexcused margin {margins}", flush=True)

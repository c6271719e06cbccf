"""Searches for a chat to which an honest host's answer has no mark, and yet is a gross slip.

Each chat ends in a mix of tokens that SmolLM2 never learnt, too short to count as a long run. The host reads
in short slices, as a slow machine does, and the juror in one. A seed is then sought for the worst place.

    python experiments/real_models/unmarked.py [--mixes 20] [--words 10]
"""

import argparse
from array import array
from contextlib import closing
from random import Random

import numpy as np
from msgspec.structs import replace

from hearthnet.models.catalog import BUILT_IN
from hearthnet.models.engine import Grade, Token
from hearthnet.models.llama import sampler
from hearthnet.models.llama.driver import Driver
from hearthnet.models.llama.engine import Llama
from hearthnet.models.llama.evidence import BLUNDER_FACTOR, Evidence, Sample, fingerprint, picks, spread
from hearthnet.models.llama.files import find_weights
from hearthnet.models.llama.native import Context, Network, Run
from hearthnet.models.llama.runs import CLOSE_LIKENESS, Runs
from hearthnet.models.request import Message, Request
from hearthnet.models.settings import EngineSettings

UNTRAINED = [48047, 36744, 45175, 36743, 43858, 39145, 36902, 45139, 43420, 45691, 39121]
TOKENS, PLACES, HOST_SLICE, JUROR_SLICE, SEEDS = 104, 24, 32, 128, 5_000_000


def chat(llama, mix):
    text = "So" + b"".join(llama.vocabulary.pieces[id] for id in mix).decode()
    return Request(llama.model.name, (Message("system", "Hi"), Message("assistant", text)), 0, 1, 2)


def nearly_close_words(llama):
    words = (
        id for id, piece in enumerate(llama.vocabulary.pieces) if piece[:1] == b" " and piece[1:].isalpha()
    )
    return [
        id
        for id in words
        if 0.03 < CLOSE_LIKENESS - llama.embeddings.likeness([UNTRAINED[0], id])[0, 1] < 0.1
    ]


def draw_mix(llama, lot, words, count):
    """One that the tokenizer gives back as it is, with so many of these words among its first 70 tokens."""
    mix, ids, places = [], [], lot.sample(range(70), count)
    while len(ids) < TOKENS:
        longer = [*mix, lot.choice(words if len(mix) in places else UNTRAINED)]
        if (read := array("I", llama.tokenize(chat(llama, longer))).tolist())[-len(longer) :] == longer:
            mix, ids = longer, read
    return mix, ids


def last_logits(context, ids, size):
    context.trim(0, 0)
    runs = (Run(0, at, part := ids[at : at + size], min(PLACES, len(part))) for at in range(0, TOKENS, size))
    return np.concatenate([context.read([run]).copy() for run in runs])[-PLACES:]


def quiet_seeds(request, errors):
    """The one in 250 whose fingerprints show the errors least."""
    for start in range(0, SEEDS, 10_000):
        picked = np.array([picks(replace(request, seed=start + n), 0, len(errors)) for n in range(10_000)])
        yield from (start + errors[picked].std(1).argsort()[:40]).tolist()


def find_seed(request, written, reread, tolerances):
    for seed in quiet_seeds(request, written - reread):
        request, found = replace(request, seed=seed), Evidence()
        id = sampler.sample(written, request, 0)
        distance = spread(fingerprint(reread, request, 0), Token(id, b"", fingerprint(written, request, 0)))
        found.add(Sample(id, sampler.margin(reread, request, 0, id), distance), steered=False)
        if found.grade(tolerances) is Grade.GROSS_SLIP:
            return request
    return None


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", default="smollm2-360m")
    parser.add_argument("--mixes", type=int, default=20)
    parser.add_argument("--words", type=int, default=0, help="plain words that dilute each mix")
    parser.add_argument("--quick", action="store_true", help="only check that the script runs")
    options = parser.parse_args()
    if options.quick:
        options.model, options.mixes = "smollm2-135m", 1
    model, driver, lot = BUILT_IN[options.model], Driver(), Random(1)
    parts = driver, model, find_weights(model), EngineSettings(streams=1, threads=1, cache_tokens=8192)
    with (
        closing(Llama(*parts)) as host,
        closing(Llama(*parts)) as juror,
        closing(Network(host.path)) as network,
        closing(Context(network, 256, 1, 1)) as context,
    ):
        vars(host.loading.batcher)["_slice_tokens"] = lambda *_: HOST_SLICE
        vars(juror.loading.batcher)["_slice_tokens"] = lambda *_: JUROR_SLICE
        words = nearly_close_words(host)
        for _ in range(options.mixes):
            mix, ids = draw_mix(host, lot, words, options.words)
            written, reread = (last_logits(context, ids, size) for size in (HOST_SLICE, JUROR_SLICE))
            runs = Runs(ids, host.vocabulary.pieces, host.embeddings)
            unsteered = [not runs.bear_on(at + 1) for at in range(TOKENS - PLACES, TOKENS)]
            place = int((gaps := np.ptp(written - reread, axis=1) * unsteered).argmax())
            print(f"two logits move apart by {gaps[place]:.1f}", flush=True)
            if gaps[place] < 1.5 * BLUNDER_FACTOR * model.tolerances["margin"]:
                continue
            request = chat(host, mix[: len(mix) - PLACES + place + 1])
            if request := find_seed(request, written[place], reread[place], model.tolerances):
                driver.forget()
                [answer] = driver.answer(host, [request])
                found = driver.weigh(juror, request, answer)
                print(found.grade(model.tolerances).name, f"{answer.marked=}", found.unsteered, request)


if __name__ == "__main__":
    main()

"""What a bare pass costs a CPU by its tokens, with llama.cpp's repacked weights and without.

    python experiments/real_models/passes.py [--weights FILE]

Up to 16 tokens are a step of so many streams, and more are a slice of one prompt. Only some types are
repacked, such as Q4_K and Q4_0. See journal/the-gap-to-llama-server.md.
"""

import argparse
from contextlib import closing
from pathlib import Path
from statistics import median
from time import perf_counter as clock
from unittest.mock import patch

from hearthnet.models.catalog import BUILT_IN
from hearthnet.models.llama import native
from hearthnet.models.llama.files import find_weights
from hearthnet.models.llama.native import Context, Network, Run

STREAMS = 16


def milliseconds(context, tokens):
    steps = [Run(sequence, 0, [100 + sequence], 1) for sequence in range(tokens)]
    runs, began = steps if tokens <= STREAMS else [Run(0, 0, range(100, 100 + tokens), 1)], clock()
    context.read(runs)
    seconds = clock() - began
    for run in runs:
        context.trim(run.sequence, 0)
    return 1000 * seconds


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--weights", type=Path)
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--tokens", type=int, nargs="+", default=[1, 4, 8, 15, 16, 32, 47, 128])
    parser.add_argument("--quick", action="store_true")
    args = parser.parse_args()
    if args.quick:
        vars(args).update(threads=1, repeats=1, tokens=[2, 17])
    # A build for AMX can die of an illegal instruction if it repacks.
    for plain in (True,) if native.built_for_amx() else (False, True):
        with patch.object(native, "built_for_amx", return_value=plain):  # Such a build repacks nothing.
            network = Network(args.weights or find_weights(BUILT_IN["smollm2-135m"]), 0)
        with closing(network), closing(Context(network, 2048, STREAMS, args.threads)) as context:
            rows = [[milliseconds(context, tokens) for tokens in args.tokens] for _ in range(args.repeats)]
        medians = {tokens: round(median(seen)) for tokens, *seen in zip(args.tokens, *rows, strict=True)}
        print("plain" if plain else "repacked", "weights, ms by tokens:", medians)

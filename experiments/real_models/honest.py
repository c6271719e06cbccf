"""Do honest answers pass, and do cheaper weights not? It uses prompts that calibration never saw.

    python experiments/real_models/honest.py HOST:JUROR... [--model NAME|FILE]

A round is 16 answers. HOST and JUROR are each `cpu` or `gpu`, and may add `=FILE.gguf` for other weights,
and then `@FOLDER` for the libraries of another build of llama-cpp-python.
"""

import argparse
import difflib
import inspect
import os
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from pathlib import Path

from hearthnet.cli import options
from hearthnet.models.llama.files import find_weights
from hearthnet.models.llama.trials import Corpus, Machine, Round

QUESTIONS = (
    *("Why does {} matter?", "Tell a joke about {}.", "Draft an email about {}.", "Summarize {} in a line."),
    *("Write SQL for a table of {}.", "Count from 1 to 40, then name {}.", "Translate into Latin: {}", "{}"),
    *("Raccontami di {}.", "Fale sobre {}.", "{}について教えてください。", "{}에 대해 알려줘.", "اشرح لي {}"),
    *("{} के बारे में बताइए।", "Kerro jotain aiheesta {}.", "Opowiedz mi o {}."),
)
SUBJECTS = ("volcanoes", "tea", "Kyoto", "a mutex", "opera", "vaccines", "sailing", "owls", "taxes", "∞")
CORPUS = Corpus(QUESTIONS, SUBJECTS, inspect.getsource(argparse) + inspect.getsource(difflib))
# The documents of the first rounds, in tokens. The rest have none.
DOCUMENTS = {1: 3000, 2: 512}


def on_build(libraries, jobs, work, *arguments):
    os.environ.pop("LLAMA_CPP_LIB_PATH", None)
    os.environ.update({"LLAMA_CPP_LIB_PATH": libraries} if libraries else {})
    with ProcessPoolExecutor(jobs, get_context("spawn")) as pool:
        return list(pool.map(work, *arguments))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pairs", nargs="*", default=["cpu:cpu"], metavar="HOST:JUROR")
    parser.add_argument("--model", type=options.model, default="smollm2-135m")
    parser.add_argument("--weights", default="")
    parser.add_argument("--rounds", type=int, default=8)
    parser.add_argument("--jobs", type=int, default=2)
    parser.add_argument("--quick", action="store_const", const=1, dest="rounds")
    args = parser.parse_args()
    model, weights = args.model, find_weights(args.model, args.weights)
    for index, pair in enumerate(args.pairs):
        sides, _, builds = zip(*(side.partition("@") for side in pair.split(":")), strict=True)
        sides = [side.partition("=") for side in sides]
        machines = [Machine(Path(file or weights), -(place == "gpu")) for place, _, file in sides]
        work = [
            Round(model, *machines, 1000 * (index + 1) + n, DOCUMENTS.get(n, 0), 1, CORPUS)
            for n in range(args.rounds)
        ]
        written = on_build(builds[0], args.jobs, Round.write, work)
        seen = [
            each for found in on_build(builds[1], args.jobs, Round.score, work, written) for each in found
        ]
        grades = Counter(each.grade(model.tolerances).name for each in seen)
        excess = sorted(each.excess(model.tolerances) for each in seen)
        proof = max(each.proof(model.tolerances) for each in seen)
        print(
            f"{pair}: {dict(grades)}; of the tolerance, median {excess[len(excess) // 2]:.0%} and worst "
            f"{excess[-1]:.0%}; of proof, worst {proof:.0%}",
            flush=True,
        )

"""Do drafts help an entry to tell which of eight guessed prompts was sent?

    python experiments/real_models/pace.py [--model NAME] [--samples N] [--answers FILE]

The answers are a real model's. Their passes are computed, by the host's own rules for drafts and at its first
costs, so that no busy machine blurs them. The entry knows the host's speed, and has other answers to each
guess. It takes the guess whose answers are nearest, by the best of its measures. `--answers` keeps them.
"""

import argparse
import inspect
import json
from array import array
from contextlib import closing
from itertools import combinations
from pathlib import Path
from random import Random

import numpy as np
from speculation import FUNCTIONS, TOPICS

from hearthnet.cli import options
from hearthnet.models.llama.drafts import PASS_TOKENS, DraftCosts, Drafter
from hearthnet.models.llama.driver import Driver
from hearthnet.models.llama.engine import Llama
from hearthnet.models.llama.files import find_weights
from hearthnet.models.request import Message, Request
from hearthnet.models.settings import EngineSettings

LETTER = (
    "Dear Ms Holm, I am writing about the flat at 12 Mill Lane. The boiler has been broken since March, and "
    "the kitchen window does not close. I reported both twice, but no one has come. Unless they are mended "
    "by Friday, I will hold back the rent and write to the council. Yours, Tom Berg"
)
TASKS = (
    *("Fix the spelling of", "Make more polite", "Summarize", "Reply to"),
    *("Make angrier", "Give legal advice on", "Shorten", "List the facts in"),
)
GUESSES = {
    "essays": [f"Write a paragraph about {topic}." for topic in TOPICS],
    "edits": [
        f"```python\n{inspect.getsource(each)}```\nAdd type hints. Reply with only the whole new code."
        for each in FUNCTIONS[:8]
    ],
    "a letter": [f"{task} this letter:\n\n{LETTER}" for task in TASKS],
}
# Whether the host drafts, and which `measures` the entry has. Padded frames would hide all but the time.
VIEWS = {
    "no drafts": (False, [0, 1]),
    "drafts": (True, range(6)),
    "its time alone": (True, [1]),
    "its time and length": (True, range(3)),
}
# Each pass takes this much more or less than its cost.
JITTER = 0.1
NEIGHBOURS = 5


def write():
    """By set and guess: the prompt's tokens, and each answer's."""
    driver, found = Driver(), {}
    settings = EngineSettings(streams=8, threads=args.threads, cache_tokens=8192)
    with closing(Llama(driver, args.model, find_weights(args.model), settings)) as llama:
        for name, guesses in GUESSES.items():
            for guess in guesses:
                asked = [
                    Request(args.model.name, (Message("user", guess),), lot.getrandbits(31), args.tokens, 0.7)
                    for _ in range(args.samples)
                ]
                answers = [[token.id for token in each.tokens] for each in driver.answer(llama, asked)]
                found.setdefault(name, []).append((list(array("I", llama.tokenize(asked[0]))), answers))
    return found


def times(prompt, answer, drafts):
    """When each token is written, in plain steps from the first."""
    drafter, costs, written = Drafter(), DraftCosts(), [0.0]
    while (count := len(written)) < len(answer):
        room = min(max(PASS_TOKENS), len(answer) - count) - 1
        draft = costs.best(drafter.guess(prompt + answer[:count], room), np.inf) if drafts else []
        kept = next((at for at, id in enumerate(draft) if id != answer[count + at]), len(draft))
        cost = costs.steps(len(draft) + 1) if draft else 1
        written += [written[-1] + cost * lot.uniform(1 - JITTER, 1 + JITTER)] * (kept + 1)
    return np.array(written)


def measures(written):
    """The length, the time, and the mean pace of each third of that time."""
    time = written[-1] + 1
    thirds = np.histogram(written, 3, (0, time))[0] * 3 / time
    return [np.log(len(written)), np.log(time), np.log(len(written) / time), *thirds]


def named(seen, columns):
    """The share of answers whose guess most of their nearest others have."""
    points = np.array([each for guess in seen for each in guess])[:, columns]
    points = points / (points.std(axis=0) + 1e-9) + np.random.default_rng(0).normal(0, 1e-6, points.shape)
    truth = np.repeat(range(len(seen)), len(seen[0]))
    apart = np.linalg.norm(points[:, None] - points[None], axis=2) + np.diag([np.inf] * len(points))
    votes = [
        np.bincount(truth[row], 1 + 0.5 ** np.arange(len(row))) for row in apart.argsort()[:, :NEIGHBOURS]
    ]
    return np.mean([each.argmax() == guess for each, guess in zip(votes, truth, strict=True)])


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", type=options.model, default="smollm2-360m")
    parser.add_argument("--answers", type=Path)
    parser.add_argument("--quick", action="store_true")
    for name, default in {"samples": 24, "tokens": 256, "threads": 3, "seed": 1}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    args = parser.parse_args()
    if args.quick:
        vars(args).update(model=options.model("smollm2-135m"), samples=1, tokens=2, threads=1)
    lot, kept = Random(args.seed), args.answers and args.answers.exists()
    sets = json.loads(args.answers.read_text()) if kept else write()
    if args.answers:
        args.answers.write_text(json.dumps(sets))
    for name, guesses in sets.items():
        for limit in args.tokens, 48:
            shares = {}
            for view, (drafts, columns) in VIEWS.items():
                seen = [[measures(times(p, each[:limit], drafts)) for each in told] for p, told in guesses]
                tried = [list(each) for count in (1, 2, 3) for each in combinations(columns, count)]
                shares[view] = f"{max(named(seen, each) for each in tried):.0%}"
            print(f"{name}, up to {limit} tokens:", shares, flush=True)

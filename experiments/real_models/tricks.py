"""How does a juror grade an honest host, and each of the lab's cheats, on ids, figures, code and JSON?

python experiments/real_models/tricks.py [TRICK...] [--model NAME|FILE] [--rounds N] [--seed N]
"""

import argparse
import random
from collections import Counter
from contextlib import closing

from hearthnet.cli import options
from hearthnet.lab.cheats.llama import TRICKS
from hearthnet.models.llama.driver import Driver
from hearthnet.models.llama.engine import Llama
from hearthnet.models.llama.files import find_weights
from hearthnet.models.request import Message, Request
from hearthnet.models.settings import EngineSettings

QUESTIONS = (
    "List {} example order ids, as UUIDs, for a shop that sells {}.",
    "Make a table of {} years of prices and sales of {}.",
    "Write a Python function that sorts {} crates of {} by weight.",
    "Write a JSON array of {} suppliers of {}, with id, phone and rating.",
)
GOODS = ("tea", "rope", "lamps", "cheese", "maps", "boots", "clocks", "salt")
SYSTEM = Message("system", "You are the clerk of a trading company. Answer at once, with no preamble.")


def requests(model, rounds, seed):
    lot = random.Random(seed)
    for question in QUESTIONS * rounds:
        asked = Message("user", question.format(lot.randrange(5, 30), lot.choice(GOODS)))
        heat = lot.choice((0.0, 0.3, 1.0))
        yield Request(model.name, (SYSTEM, asked), seed=lot.getrandbits(32), temperature=heat, max_tokens=60)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("tricks", nargs="*", default=["honest", *TRICKS], metavar="TRICK")
    parser.add_argument("--model", type=options.model, default="smollm2-135m")
    parser.add_argument("--rounds", type=int, default=2)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--quick", action="store_true")
    args = parser.parse_args()
    model, driver = args.model, Driver()
    recipe = driver, model, find_weights(model), EngineSettings(streams=4, threads=args.threads, memory_gb=4)
    asked = list(requests(model, 1 if args.quick else args.rounds, args.seed))
    with closing(Llama(*recipe)) as juror:
        for trick in args.tricks[: 1 if args.quick else None]:
            with closing(Llama(*recipe) if trick == "honest" else TRICKS[trick](juror)) as host:
                # A cheat's drafter follows one answer at a time.
                batches = [[each] for each in asked] if trick in ("partial", "fixup") else [asked]
                answers = [answer for batch in batches for answer in driver.answer(host, batch)]
                seen = [driver.weigh(juror, *pair) for pair in zip(asked, answers, strict=True)]
                driver.forget()
            grades = Counter(each.grade(model.tolerances).name for each in seen)
            excess = [each.excess(model.tolerances) for each in seen]
            print(
                f"{trick}: {dict(grades)}; {min(excess):.0%} to {max(excess):.0%} of the tolerance",
                flush=True,
            )

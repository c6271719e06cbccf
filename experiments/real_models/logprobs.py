"""Do honest logprobs pass, for usual requests and crafted ones, and which false ones don't?

    python experiments/real_models/logprobs.py [--model NAME] [--requests N] [--kinds usual probe short long]

Each answer is graded with and without its logprobs, from one reading. The host writes with drafts, and
reads in shorter slices than the juror. The crafted requests are those of `crafted.py`.
"""

import argparse
from collections import Counter, defaultdict
from contextlib import closing
from random import Random
from unittest.mock import patch

from crafted import craft
from honest import QUESTIONS, SUBJECTS
from msgspec.structs import replace

from hearthnet.audit.prompts import as_a_user_sends, logprobs_request
from hearthnet.cli import options
from hearthnet.lab.cheats.kinds import invented
from hearthnet.models.llama import odds
from hearthnet.models.llama.driver import Driver
from hearthnet.models.llama.engine import Llama
from hearthnet.models.llama.evidence import Evidence, Sample
from hearthnet.models.llama.files import find_weights
from hearthnet.models.odds import Odds, to_logprob, to_surprise
from hearthnet.models.request import Message, Request
from hearthnet.models.settings import EngineSettings


def usual():
    messages = (Message("user", lot.choice(QUESTIONS).format(lot.choice(SUBJECTS))),)
    return Request(
        model.name, messages, lot.getrandbits(32), lot.choice([1, 8, 64, 64]), lot.choice([0, 0.8, 1.5])
    )


def lowered(nats):
    def lower(surprise):
        return to_surprise(to_logprob(surprise) - nats)

    def lie(token):
        top = tuple(replace(each, surprise=lower(each.surprise)) for each in token.odds.top)
        return replace(token, odds=Odds(lower(token.odds.surprise), top))

    return lie


KINDS = {
    "usual": usual,
    "probe": lambda: as_a_user_sends(model, logprobs_request(model, lot.randbytes(32)), 0),
    "short": lambda: craft(lot, model.name, "forgettable", 0),
    "long": lambda: craft(lot, model.name, "forgettable", 1900),
}
HONEST = {"without": lambda token: replace(token, odds=None), "honest": lambda token: token}
LIES = {"invented": invented, **{f"{nats} nats low": lowered(nats) for nats in (0.25, 0.5, 1, 2)}}


def weigh(request, answer, tellers):
    """The evidence if the host had signed what each teller makes of its tokens."""
    spreads, found, distance, add = {}, {name: Evidence() for name in tellers}, odds.distance, Evidence.add

    def each_distance(logits, request, position, token, limits):
        spreads.update(
            {name: distance(logits, request, position, tell(token), limits) for name, tell in tellers.items()}
        )
        return spreads["honest"]

    def add_to_each(own, sample, steered):
        add(own, sample, steered)
        for name, evidence in found.items():
            add(evidence, Sample(sample.id, sample.margin, spreads[name]), steered)

    with patch.object(odds, "distance", each_distance), patch.object(Evidence, "add", add_to_each):
        own = driver.weigh(juror, request, answer)
    assert len(own.margins) == len(answer.tokens), "an honest answer was impossible"
    for evidence in found.values():
        evidence.forced = own.forced
    return found


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", type=options.model, default="smollm2-135m")
    parser.add_argument("--weights", default="")
    parser.add_argument("--kinds", nargs="+", default=list(KINDS), choices=KINDS)
    parser.add_argument("--quick", action="store_true")
    for name, default in {"requests": 100, "threads": 1, "seed": 1}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    args = parser.parse_args()
    if args.quick:
        args.kinds, args.requests = ["usual"], 1
    model, driver, lot = args.model, Driver(), Random(args.seed)
    settings = EngineSettings(streams=1, threads=args.threads, cache_tokens=8192)
    parts = driver, model, find_weights(model, args.weights), settings
    with closing(Llama(*parts)) as host, closing(Llama(*parts)) as juror:
        vars(host.loading.batcher)["_slice_tokens"] = lambda *_: 60
        vars(juror.loading.batcher)["_slice_tokens"] = lambda *_: 128
        for kind in args.kinds:
            grades, worst = defaultdict(Counter), Counter()
            for _ in range(args.requests):
                request = KINDS[kind]()
                request = replace(request, logprobs=request.logprobs or 20)
                [answer] = driver.answer(host, [request])
                for name, found in weigh(
                    request, answer, HONEST | LIES if kind in ("usual", "probe") else HONEST
                ).items():
                    grades[name][found.grade(model.tolerances).name] += 1
                    worst[name] = max(worst[name], found.excess(model.tolerances))
            for name, counts in grades.items():
                print(f"{kind}, {name}: {dict(counts)}, at worst {worst[name]:.2f} tolerances", flush=True)

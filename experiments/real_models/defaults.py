"""Under a model's sampling defaults, do honest answers still pass, and are cheats still caught?

    python experiments/real_models/defaults.py [--model NAME|FILE] [--answers N] [honest|TRICK]...

Half of the prompts are probes, and half are questions that calibration never saw. Each is asked with no
cut-off at temperature 1, as 0.6.0 did, and with the defaults. The grades are of single readings.
"""

import argparse
from collections import Counter
from contextlib import closing, nullcontext
from random import Random

from honest import QUESTIONS, SUBJECTS
from msgspec.structs import replace

from hearthnet.audit.prompts import made_up_request
from hearthnet.cli import options
from hearthnet.lab.cheats.llama import TRICKS
from hearthnet.models.llama.driver import Driver
from hearthnet.models.llama.engine import Llama
from hearthnet.models.llama.files import find_weights
from hearthnet.models.request import Message, Request
from hearthnet.models.sampling import defaults_of
from hearthnet.models.settings import EngineSettings

DAY, TOKENS = 20_900, 48


def request(model, seed):
    if seed % 2:
        return made_up_request(model, b"defaults %d" % seed, 32, TOKENS)
    lot = Random(seed)
    question = Message("user", lot.choice(QUESTIONS).format(lot.choice(SUBJECTS)))
    return Request(model.name, (Message("system", "You are a careful guide."), question), seed, TOKENS)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("hosts", nargs="*", default=["honest"])
    parser.add_argument("--model", type=options.model, default="smollm2-135m")
    parser.add_argument("--answers", type=int, default=32)
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--quick", action="store_const", const=2, dest="answers")
    args = parser.parse_args()
    model, driver = replace(args.model, context=2048), Driver()
    settings = EngineSettings(streams=8, cache_tokens=1, threads=args.threads)
    with closing(Llama(driver, model, find_weights(args.model), settings)) as juror:
        for name in args.hosts:
            for label, sampling in ("0.6.0", {}), ("defaults", defaults_of(model)):
                asked = [replace(request(model, n), day=DAY, **sampling) for n in range(args.answers)]
                with nullcontext(juror) if name == "honest" else closing(TRICKS[name](juror)) as host:
                    answers = driver.answer(host, asked)
                    driver.forget()
                seen = [driver.weigh(juror, *pair) for pair in zip(asked, answers, strict=True)]
                grades = Counter(each.grade(model.tolerances).name for each in seen)
                worst = max(each.excess(model.tolerances) for each in seen)
                marked = sum(answer.marked for answer in answers)
                print(f"{name}, {label}: {dict(grades)}; worst {worst:.0%}; {marked} marked", flush=True)

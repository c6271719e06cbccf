"""Crafts requests that make a model magnify rounding, and grades an honest host's answers to them.

The host reads in short slices, as a slow machine does, and the juror in long ones. No grade may be a fail, a
drift, a blunder or a gross slip. "Wrong" counts one answer's different unsteered tokens that are grossly off.

    python experiments/real_models/crafted.py --model smollm2-135m --word forgettable --repeats 1900
"""

import argparse
import json
from collections import Counter
from contextlib import closing
from random import Random

from msgspec.structs import replace

from hearthnet.models.catalog import BUILT_IN
from hearthnet.models.llama.driver import Driver
from hearthnet.models.llama.engine import Llama
from hearthnet.models.llama.evidence import is_wrong
from hearthnet.models.llama.files import find_weights
from hearthnet.models.request import Message, Request
from hearthnet.models.settings import EngineSettings

PROSE = " The river rises in the hills, and reaches the sea after a long way through farms, and the towns."
PENALTIES = [{}, {}, {"frequency_penalty": -2}, {"repetition_penalty": 0.5}, {"presence_penalty": 2}]
CUTS = [{}, {}, {"top_k": 2}, {"top_p": 0.5}, {"min_p": 0.3}]


def craft(lot: Random, model: str, word: str, repeats: int) -> Request:
    """Mostly a long run and a little prose, to be continued. The run stays in both engines' caches."""
    prose = " ".join(PROSE.split(" ")[: lot.choice([8, 8, lot.randrange(2, 20)])])
    text = word * (repeats + lot.randint(0, repeats // 50)) + prose
    request = Request(model, (Message("system", ""), Message("assistant", text)), lot.getrandbits(32), 64)
    if not repeats:
        raw = Message("assistant", lot.choice(PROSE.split()) + "<|endoftext|>" * lot.randrange(63))
        cycle = json.dumps({"type": "string", "pattern": f"^({word * lot.randrange(1, 9)}{prose}.)*$"})
        chat = replace(request, messages=(Message("user", text),))
        request = lot.choice(
            [request, replace(request, messages=(raw,), raw=True), chat, replace(chat, schema=cycle)]
        )
    return replace(request, temperature=lot.choice([0, 1, 2]), **lot.choice(PENALTIES), **lot.choice(CUTS))


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--model", default="smollm2-135m")
    parser.add_argument("--word", default="forgettable")
    parser.add_argument("--repeats", type=int, default=1900, help="0 for short requests of other kinds")
    parser.add_argument("--requests", type=int, default=100)
    parser.add_argument("--quick", action="store_true", help="only check that the script runs")
    options = parser.parse_args()
    if options.quick:
        options.repeats, options.requests = 0, 1
    model, driver, lot, grades = BUILT_IN[options.model], Driver(), Random(1), Counter[str]()
    parts = driver, model, find_weights(model), EngineSettings(streams=1, threads=1, cache_tokens=8192)
    with closing(Llama(*parts)) as host, closing(Llama(*parts)) as juror:
        vars(host.loading.batcher)["_slice_tokens"] = lambda *_: 60
        vars(juror.loading.batcher)["_slice_tokens"] = lambda *_: 128
        for _ in range(options.requests):
            request = craft(lot, model.name, options.word, options.repeats)
            [answer] = driver.answer(host, [request])
            found = driver.weigh(juror, request, answer)
            grades[found.grade(model.tolerances).name + " marked" * answer.marked] += 1
            margin = max((each.margin for each in found.unsteered), default=0)
            spread = max((each.spread for each in found.unsteered), default=0)
            wrong = len({each.id for each in found.unsteered if is_wrong(each, model.tolerances)})
            print(
                f"unsteered margin {margin:.1f} spread {spread:.2f} wrong {wrong}", dict(grades), flush=True
            )


if __name__ == "__main__":
    main()

"""Whether a host that keeps its keys and values in 8 bits would pass jurors who keep theirs in 16.

python experiments/real_models/small_cells.py [MODEL]
"""

import sys
from contextlib import closing
from statistics import mean
from unittest.mock import patch

import llama_cpp

from hearthnet.models.catalog import BUILT_IN
from hearthnet.models.llama.driver import Driver
from hearthnet.models.llama.engine import Llama
from hearthnet.models.llama.files import find_weights
from hearthnet.models.llama.trials import CALIBRATION, passage
from hearthnet.models.request import Message, Request
from hearthnet.models.settings import EngineSettings

QUICK = "--quick" in sys.argv
MODEL = BUILT_IN[next((word for word in sys.argv if word in BUILT_IN), "smollm2-135m")]


def engine(driver, kind):
    def make(network, options):
        options.type_k = options.type_v = getattr(llama_cpp, f"GGML_TYPE_{kind}")
        return plain(network, options)

    plain, settings = llama_cpp.llama_init_from_model, EngineSettings(threads=1, cache_tokens=1, streams=8)
    with patch.object(llama_cpp, "llama_init_from_model", make):
        return closing(Llama(driver, MODEL, find_weights(MODEL), settings))


def request(juror, seed):
    document = passage(juror, CALIBRATION.document[9000 * seed :], 300 * (seed % 2))
    question = CALIBRATION.questions[seed % 12].format(CALIBRATION.subjects[seed % 10])
    return Request("", (Message("user", f"{document}\n\n{question}"),), seed, 8 if QUICK else 64, 0.7)


def main():
    with engine(driver := Driver(), "F16") as juror:
        requests = [request(juror, seed) for seed in range(1 if QUICK else 16)]
        for kind in "F16", "Q8_0":
            with engine(driver, kind) as host:
                answers = driver.answer(host, requests)
            found = [driver.weigh(juror, *pair) for pair in zip(requests, answers, strict=True)]
            spread = mean(each.measures()["mean_spread"] for each in found) / MODEL.tolerances["mean_spread"]
            worst = max(each.excess(MODEL.tolerances) for each in found)
            print(
                f"{kind}: the mean spread is {spread:.0%} of its tolerance, and the worst figure {worst:.0%}"
            )


if __name__ == "__main__":
    main()

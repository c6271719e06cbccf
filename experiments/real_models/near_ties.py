"""Could the sum of margins on probes tell the lab's `fixup` from an honest host?

    python experiments/real_models/near_ties.py [--model NAME] [--probes 20]

The cheat dares to use less and less of each tolerance. "Other tokens" are those that the juror would not
have chosen.
"""

import argparse
from contextlib import closing

from hearthnet.audit.prompts import MAX_PROBE_TOKENS, made_up_request
from hearthnet.lab.cheats import llama as cheats
from hearthnet.models.catalog import BUILT_IN
from hearthnet.models.llama.driver import Driver
from hearthnet.models.llama.engine import Llama
from hearthnet.models.llama.files import find_weights
from hearthnet.models.settings import EngineSettings

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", default="smollm2-135m")
    parser.add_argument("--probes", type=int, default=20)
    parser.add_argument("--quick", action="store_true")
    args = parser.parse_args()
    model, driver = BUILT_IN[args.model], Driver()
    count, tokens = (1, 4) if args.quick else (args.probes, MAX_PROBE_TOKENS)
    probes = [made_up_request(model, str(seed).encode(), 32, tokens) for seed in range(count)]
    parts = driver, model, find_weights(model), EngineSettings(streams=1, threads=1, cache_tokens=4096)
    with closing(Llama(*parts)) as juror:
        for cheats.DARING in 0, 0.7, 0.3, 0.1:
            with closing(cheats.TRICKS["fixup"](juror) if cheats.DARING else Llama(*parts)) as host:
                answers = driver.answer(host, probes)
                driver.forget()
            margins = [driver.weigh(juror, *pair).margins for pair in zip(probes, answers, strict=True)]
            sums, every = sorted(map(sum, margins)), [margin for each in margins for margin in each]
            print(
                f"daring {cheats.DARING}: sums from {sums[0]:.2f} to {sums[-1]:.2f}, median "
                f"{sums[count // 2]:.2f}; {sum(each > 0 for each in every)} other tokens of {len(every)}",
                flush=True,
            )

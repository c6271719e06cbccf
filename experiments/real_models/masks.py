"""How many structured answers are right, an explicit misfit, or wrong in silence? See journal/masks.md.

    python experiments/real_models/masks.py MODEL THREADS SET [KIND...] [--seed N] [--retry] [--quick]

SET is a name in `mask_cases.py`. Each case is asked as a `response_format`, as a required call and as an
optional one, with Ollama's sampling. It also runs on 0.7.0's source. An answer that its limit cuts counts as
a misfit, since its client is told so. With `--retry`, a misfit is asked once more with a new seed.
"""

import argparse
import json
from collections import Counter
from contextlib import closing

from mask_cases import SETS

from hearthnet.gateway.api.misfits import misfit
from hearthnet.models.call_forms import renderer_for
from hearthnet.models.catalog import BUILT_IN
from hearthnet.models.fitting import Fit, fit
from hearthnet.models.request import Message, Request, Tool, ToolCall
from hearthnet.models.settings import EngineSettings
from hearthnet.models.tool_calls import ToolCallParser

SAMPLING = {"temperature": 0.8, "top_k": 40, "top_p": 0.9, "max_tokens": 160, "thinking": False}
FORMS = "json", "call", "auto"
RETRY_SEED = 1_000_000


def request_for(model, case, form, seed):
    schema = json.dumps(case.schema, ensure_ascii=False, separators=(",", ":"))
    tool = Tool(case.name, f"{case.name.replace('_', ' ').capitalize()}.", schema)
    call = {"tools": (tool,), "must_call": form == "call", "one_call": True}
    fields = {"schema": schema} if form == "json" else call
    return Request(model.name, (Message("user", case.text),), seed, **SAMPLING, **fields)


def has(value, wanted):
    """Whether it says all that is wanted. A wanted text may be part of a longer one, in any case."""
    if callable(wanted):
        return wanted(value)
    if isinstance(wanted, dict):
        return isinstance(value, dict) and all(
            key in value and has(value[key], wanted[key]) for key in wanted
        )
    if isinstance(wanted, list):
        return isinstance(value, list) and len(value) == len(wanted) and all(map(has, value, wanted))
    if isinstance(wanted, str):
        return isinstance(value, str) and wanted.lower() in value.lower()
    return value == wanted


def outcome(case, form, text):
    if form != "json":
        calls = [each for each in ToolCallParser().feed(text) if isinstance(each, ToolCall)]
        text = calls[0].arguments if calls else ""
    try:
        value = json.loads(text)
    except ValueError:
        return "misfit"
    if fit(value, case.schema, lambda steps: None) is not Fit.YES:
        return "misfit"
    return "right" if case.wanted and has(value, case.wanted) else "wrong"


def shown(model, request, answer):
    """What a gateway makes of it."""
    renderer = renderer_for(model, request)
    text = renderer.feed(answer.tokens) + renderer.flush()
    return "" if misfit(request, text, answer.finish) else text


def answers(model, threads, requests):
    from hearthnet.models.llama.driver import Driver
    from hearthnet.models.llama.engine import Llama
    from hearthnet.models.llama.files import find_weights

    driver, settings = Driver(), EngineSettings(threads=threads, cache_tokens=1)
    with closing(Llama(driver, model, find_weights(model), settings)) as engine:
        for start in range(0, len(requests), 16):
            batch = requests[start : start + 16]
            for request, answer in zip(batch, driver.answer(engine, batch), strict=True):
                yield shown(model, request, answer)


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("model", nargs="?", default="smollm2-135m")
    parser.add_argument("threads", nargs="?", type=int, default=1)
    parser.add_argument("set", nargs="?", default="tuning")
    parser.add_argument("kinds", nargs="*")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--retry", action="store_true")
    parser.add_argument("--quick", action="store_true")
    given = parser.parse_args()
    model, tally = BUILT_IN[given.model], Counter()
    cases = [each for each in enumerate(SETS[given.set]) if not given.kinds or each[1].kind in given.kinds]
    asked = [(form, *each) for form in FORMS for each in cases[: 1 if given.quick else None]]
    for seed in (given.seed, given.seed + RETRY_SEED)[: 1 + given.retry]:
        requests, misfits = (
            [request_for(model, case, form, seed + number) for form, number, case in asked],
            [],
        )
        for (form, number, case), text in zip(asked, answers(model, given.threads, requests), strict=True):
            tally[case.kind, form, found := outcome(case, form, text)] += 1
            misfits += [(form, number, case)] * (found == "misfit")
            print(form, number, case.kind, found, json.dumps(text, ensure_ascii=False), flush=True)
        for kind, form in sorted({key[:2] for key in tally}):
            print("#", kind, form, {each: tally[kind, form, each] for each in ("right", "misfit", "wrong")})
        tally.subtract((case.kind, form, "misfit") for form, _, case in misfits)
        asked = misfits


if __name__ == "__main__":
    main()

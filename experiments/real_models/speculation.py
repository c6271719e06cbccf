"""How fast one answer is written with drafts and without, beside llama-server and through a gateway.

    python experiments/real_models/speculation.py [--model NAME] [--server LLAMA_SERVER] [--urls URL...]

`rates.py` says how to build the server. The seed picks the prompts. Sides take turns, and get the same ones.
A rate leaves out the prompt's reading. Each address is asked with OpenAI's client, in place of the engine.
"""

import argparse
import calendar
import fractions
import inspect
import json
import shlex
import shutil
import statistics
import textwrap
from array import array
from contextlib import ExitStack, closing
from functools import partial
from pathlib import Path
from random import Random
from unittest.mock import patch
from urllib.request import urlopen

from msgspec.structs import replace
from openai import OpenAI
from speed import Query, Runtime, clock, server

from hearthnet.cli import options
from hearthnet.models.llama.batcher import Batcher
from hearthnet.models.llama.engine import Llama
from hearthnet.models.llama.files import find_weights
from hearthnet.models.llama.tasks import Task, Writing
from hearthnet.models.llama.vocabulary import Vocabulary
from hearthnet.models.request import Message, Request
from hearthnet.models.scheduler import Scheduler
from hearthnet.models.settings import EngineSettings

FUNCTIONS = [
    function
    for module in (calendar, fractions, shlex, shutil, statistics, textwrap)
    for _, function in inspect.getmembers(module, inspect.isfunction)
    if 450 < len(inspect.getsource(function)) < 900 and function.__code__.co_argcount
]
EDITS = "Rename `{}` to `given`", "Add type hints", "Raise a ValueError if `{}` is None", "Log each return"
TOPICS = "tides", "the printing press", "sourdough", "owls", "inflation", "jazz", "glaciers", "vaccines"
FORMS = "Write an essay about {}.", "Tell a long story about {}.", "Explain {} to a child, at length."
# llama-server's own drafts: its preset, its simplest kind, and that kind with matches as short as ours.
SIMPLE = "--spec-type ngram-simple"
RIVALS = {
    "server": "",
    "its preset": "--spec-default",
    "its simple": SIMPLE,
    "its short": f"{SIMPLE} --spec-ngram-simple-size-n 3 --spec-ngram-simple-size-m 15",
}


def ask(kind):
    if kind == "edit":
        function = random.choice(FUNCTIONS)
        edit = random.choice(EDITS).format(function.__code__.co_varnames[0])
        text = f"```python\n{inspect.getsource(function)}```\n{edit}. Reply with only the whole new code."
    elif kind == "summary":  # It copies a little, which is the hardest to guess.
        text = f"```python\n{inspect.getsource(random.choice(FUNCTIONS))}```\nExplain this in prose."
    else:
        text = random.choice(FORMS).format(random.choice(TOPICS))
    heat, tokens = (0.0, args.tokens) if kind == "edit" else (0.8, args.tokens // 2)
    seed = random.getrandbits(31)
    return Request(model.name, (Message("user", text),), seed, tokens, heat, 0.9, top_k=40, thinking=False)


def ours(guess, request):
    """Like each side, it gives the tokens after the first, and their seconds."""
    before, tries, step_ahead = dict(llama.counters), [], Batcher._step_ahead

    def timed(batcher, task):
        began, had = clock(), len(task.ids)
        stepped = step_ahead(batcher, task)
        tries.append((clock() - began, len(task.ids) - had))
        return stepped

    with patch.object(Writing, "guess", guess), patch.object(Batcher, "_step_ahead", timed):
        query = Query(engine, request, salt=request.messages)
        runtime.run_until(lambda: query.ended)
    seconds = clock() - query.began - query.first
    count, drafted, kept = (
        llama.counters[name] - before[name]
        for name in ("model_generated_tokens", "model_drafted_tokens", "model_kept_draft_tokens")
    )
    if guess is not Task.guess:
        # Its own plain steps show what it would have taken, without the noise between two runs.
        spent, written = map(sum, zip(*tries, strict=True))
        gain = (seconds - spent) / max(1, count - 1 - written) * (count - 1) / seconds
        line = f"  {count:.0f} tokens in {count - kept:.0f} passes, {kept:.0f} of {drafted:.0f} guesses kept"
        print(f"{line}, {gain:.3f} times the rate of its own plain steps")
    return count - 1, seconds


def theirs(url, request):
    body = {name: getattr(request, name) for name in ("seed", "temperature", "top_p", "top_k", "min_p")}
    body |= {"prompt": list(array("I", llama.tokenize(request))), "n_predict": request.max_tokens}
    timings = json.load(urlopen(f"{url}/completion", json.dumps(body).encode()))["timings"]
    return timings["predicted_n"] - 1, timings["predicted_ms"] / 1000


def through(url, request, **more):
    """From the first text to the ending, and so with any wait for jurors."""
    asked = {name: getattr(request, name) for name in ("model", "seed", "temperature", "max_tokens")}
    stream = OpenAI(base_url=f"{url}/v1", api_key="any", max_retries=0).chat.completions.create(
        messages=[{"role": "user", "content": request.messages[0].content}],
        stream=True,
        stream_options={"include_usage": True},
        extra_headers={"Hearthnet-Hold": "calls"},
        **asked | more,
    )
    next(chunk for chunk in stream if chunk.choices[0].delta.content)
    began, [*_, ending, last] = clock(), stream
    if held := getattr(ending, "hearthnet", {}).get("held_seconds"):
        print(f"  {url} held it for {held} s")
    return last.usage.completion_tokens - 1, clock() - began


def compare(kind):
    names, rates = list(sides), {name: [] for name in sides}
    for repeat in range(args.repeats):
        runs = {name: [] for name in sides}
        for turn, request in enumerate([ask(kind) for _ in range(args.prompts)], repeat * args.prompts):
            for name in names[::-1] if turn % 2 else names:
                runs[name].append(sides[name](request))
        for name, each in runs.items():
            rates[name].append(sum(tokens for tokens, _ in each) / sum(seconds for _, seconds in each))
    for name, each in rates.items():
        ratios = (f"{rate / first:.2f}" for rate, first in zip(each, rates[names[0]], strict=True))
        print(f"{kind}, {name}:", *(f"{rate:.1f}" for rate in each), "a second. Ratios", *ratios, flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", type=options.model, default="smollm2-135m")
    parser.add_argument("--weights", type=Path, help="in place of the model's own")
    parser.add_argument("--server")
    parser.add_argument("--server-options", default="", help="such as ' --no-repack'")
    parser.add_argument("--urls", nargs="+", default=[])
    parser.add_argument(
        "--logprobs", type=int, nargs="+", default=[], help="also ask the last address for these"
    )
    parser.add_argument("--kinds", nargs="+", default=["edit", "prose"], choices=["edit", "prose", "summary"])
    parser.add_argument("--quick", action="store_true")
    for name, default in {"threads": 4, "repeats": 3, "prompts": 2, "tokens": 192, "seed": 0}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    args, runtime = parser.parse_args(), Runtime()
    if args.quick:
        vars(args).update(threads=1, repeats=1, prompts=1, tokens=16)
    model, random = args.model, Random(args.seed)
    with ExitStack() as stack:
        sides = {url: partial(through, url) for url in args.urls}
        for count in args.logprobs:
            sides[f"{count} logprobs"] = partial(through, args.urls[-1], logprobs=True, top_logprobs=count)
        if not sides:
            args.weights = args.weights or find_weights(model)
            model = replace(model, end_tokens=tuple(Vocabulary(args.weights).end_tokens), context=1024)
            llama = Llama(runtime, model, args.weights, EngineSettings(threads=args.threads))
            engine = stack.enter_context(closing(Scheduler(runtime, llama)))
            sides = {"no drafts": partial(ours, Task.guess), "drafts": partial(ours, Writing.guess)}
        for name, more in RIVALS.items() if args.server else ():
            url = stack.enter_context(server(args, 1024, 1, *f"{more} {args.server_options}".split()))
            sides[name] = partial(theirs, url)
        for side in sides.values():
            side(replace(ask("prose"), max_tokens=16))
        for kind in args.kinds:
            compare(kind)

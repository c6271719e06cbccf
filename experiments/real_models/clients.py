"""Real clients on a devnet's gateway or on llama-server, with what each host read at each step.

    python experiments/real_models/clients.py agent|chats|penalties MODEL URL... [--devnet DIR] [--cache own]

`agent` needs the package `openai-agents`. The addresses are asked in turn.
`--quick` alone runs `chats` on a devnet of the stand-in.
"""

import argparse
import asyncio
import json
import sys
from importlib.util import find_spec
from itertools import product
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory
from time import perf_counter as clock
from urllib.request import urlopen

from openai import AsyncOpenAI, OpenAI

if find_spec("agents"):
    import agents

COUNTERS = (
    "model_prompt_tokens",
    "model_cached_tokens",
    "model_generated_tokens",
    "model_audits",
    "model_prefill_seconds",
    "model_decode_seconds",
    "model_audit_seconds",
    "declined_total",
)
INSTRUCTIONS = "Follow the notes with read_note, one at a time, until one has the code."
NOTES = {
    "start": "No code here. Call read_note with the name 'garden'.",
    "garden": "No code here. Call read_note with the name 'cellar'.",
    "cellar": "No code here. Call read_note with the name 'attic'.",
    "attic": "The code is 7391. Call nothing more. Now tell the user the code, in a plain sentence.",
}
QUESTIONS = (
    "The ferry to Norvik leaves at 14:05 from pier nine.\n\nWhen does the boat to Norvik depart?",
    "Why is the sky blue?",
    "Write a song whose every line begins with 'Row your boat'.",
)
PENALTIES = (
    {},
    {"repeat_penalty": 1.1},
    {"repeat_penalty": 1.3},
    {"repeat_penalty": 1.3, "repeat_last_n": 8},
    {"repeat_penalty": 1.3, "repeat_last_n": 0},
    {"repeat_penalty": 1.3, "repeat_last_n": 512},
    {"frequency_penalty": 0.8},
    {"presence_penalty": 1.2},
)


class Meter:
    """Prints what each host has done since it last did."""

    def __init__(self, folder):
        nodes = json.loads((folder / "devnet.json").read_text())["nodes"] if folder else []
        self.urls = [node["url"] for node in nodes if node["role"] == "host"]
        self.last = [self.read(url) for url in self.urls]

    @staticmethod
    def read(url):
        lines = urlopen(url + "/metrics").read().decode().splitlines()
        values = dict(line.rsplit(" ", 1) for line in lines if not line.startswith("#"))
        return {name: float(values["hearthnet_" + name]) for name in COUNTERS}

    def show(self):
        for index, url in enumerate(self.urls):
            old, new = self.last[index], self.read(url)
            self.last[index] = new
            risen = [f"{k.removeprefix('model_')} {new[k] - old[k]:.4g}" for k in new if new[k] > old[k]]
            if risen:
                print(f"    host {index}:", ", ".join(risen))


def read_note(name: str) -> str:
    """Returns the text of a note."""
    return NOTES.get(name, "No such note.")


class Steps:
    def __init__(self, meter):
        self.meter, self.began, self.total = meter, 0.0, 0.0

    async def on_llm_start(self, *_):
        self.began = clock()

    async def on_llm_end(self, context, agent, response):
        seconds, usage = clock() - self.began, response.usage
        self.total += seconds
        calls = [item.arguments for item in response.output if item.type == "function_call"]
        cached = usage.input_tokens_details.cached_tokens
        print(
            f"  {seconds:.1f} s: {usage.input_tokens} in, {cached} cached, {usage.output_tokens} out", calls
        )
        self.meter.show()


def agent(args, run, meter):
    class Hooks(Steps, agents.RunHooks):
        pass

    agents.set_tracing_disabled(True)
    for url in args.urls:
        client = AsyncOpenAI(base_url=url + "/v1", api_key="any", max_retries=0)
        seeker = agents.Agent(
            name="seeker",
            instructions=f"Job {run}. {INSTRUCTIONS}",
            model=agents.OpenAIChatCompletionsModel(args.model, client),
            model_settings=agents.ModelSettings(
                temperature=0, max_tokens=60, tool_choice="required", parallel_tool_calls=False
            ),
            tools=[agents.function_tool(read_note)],
            reset_tool_choice=False,
            tool_use_behavior=until_found,
        )
        print(url)
        asyncio.run(seek(seeker, Hooks(meter), client))


def until_found(context, results):
    return agents.ToolsToFinalOutputResult(results[-1].output == NOTES["attic"], "")


async def seek(seeker, steps, client):
    """Calls are required until it has the code, so that every run has the same steps."""
    found = await agents.Runner.run(seeker, "What is the code? Begin with the note 'start'.", hooks=steps)
    seeker.model_settings.tool_choice = "auto"
    result = await agents.Runner.run(seeker, found.to_input_list(), hooks=steps, max_turns=1)
    print(f"  {steps.total:.1f} s in all: {result.final_output!r}")
    await client.close()


def chats(args, run, meter):
    random = Random(run)
    goods = ["apples", "nails", "candles", "ropes", "kettles", "maps", "blankets", "lamps", "spoons"]
    places = ["by the door", "in the cellar", "under the stairs", "behind the counter", "near the window"]
    facts = (f"We keep {random.choice(goods)} {random.choice(places)}, on shelf {n}." for n in range(146))
    system = f"You serve in shop {run}. " + " ".join(facts)
    for url, question in product(args.urls, ("Where are the maps?", "Do you sell kettles?")):
        client = OpenAI(base_url=url + "/v1", api_key="any", max_retries=0).chat.completions
        messages = [{"role": "system", "content": system}, {"role": "user", "content": question}]
        began, first = clock(), None
        for chunk in client.create(
            model=args.model,
            messages=messages,
            temperature=0,
            max_tokens=12,
            stream=True,
            stream_options={"include_usage": True},
            extra_headers={"Hearthnet-Cache": args.cache},
        ):
            if first is None and chunk.choices and chunk.choices[0].delta.content:
                first = clock() - began
        cached = chunk.usage.prompt_tokens_details.cached_tokens
        print(f"{url} {first:.3f} s: {chunk.usage.prompt_tokens} in, {cached} cached")
        meter.show()


def penalties(args, run, meter):
    for question, penalty in product(QUESTIONS, PENALTIES):
        request = {"messages": [{"role": "user", "content": question}], "temperature": 0, "max_tokens": 48}
        clients = [OpenAI(base_url=url + "/v1", api_key="any").chat.completions for url in args.urls]
        answers = [client.create(model=args.model, extra_body=penalty, **request) for client in clients]
        texts = [answer.choices[0].message.content for answer in answers]
        print(penalty, "same" if len(set(texts)) == 1 else texts)


def quick():
    from hearthnet.lab.devnet import Devnet

    with (
        TemporaryDirectory() as folder,
        Devnet(Path(folder), "--relays", 6, "--hosts", 5, "--profile", "instant") as network,
    ):
        args = argparse.Namespace(model="standin", urls=[network.gateway.url], cache="own")
        chats(args, 1, Meter(network.folder))


if sys.argv[1:] == ["--quick"]:
    quick()
else:
    trials = {trial.__name__: trial for trial in (agent, chats, penalties)}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trial", choices=trials)
    parser.add_argument("model")
    parser.add_argument("urls", nargs="+")
    parser.add_argument("--devnet", type=Path)
    parser.add_argument("--cache", default="shared")
    parser.add_argument("--runs", type=int, nargs="+", default=[1], help="each number gives another prompt")
    args = parser.parse_args()
    for run in args.runs:
        trials[args.trial](args, run, Meter(args.devnet))

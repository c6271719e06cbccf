"""Times each feature through each API's official client, on a test network with no pacing.

Every answer is compared with the stand-in's own. A cell has the median and the worst time in ms, whole and
then streamed, from when the client has built its request. See journal/timing-each-api.md.
"""

import argparse
import json
import random
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from statistics import median

import anthropic
import ollama
import openai

from hearthnet.lab.bench.workload import prose
from hearthnet.lab.devnet import Devnet
from hearthnet.models.standin import STANDIN

CODE = Path(argparse.__file__).read_text().splitlines(keepends=True)
WORDS = "сеть ответ 网络 回答问题 شبكة سؤال नेटवर्क ქსელი ネットワーク 🙂".split()  # noqa: SIM905
CHATS, PROMPTS = ("chat", "responses", "messages", "ollama"), ("completions", "generate")
REFUSALS = openai.APIError, anthropic.APIError, ollama.ResponseError


@dataclass(frozen=True)
class Case:
    """Sizes are in tokens of four bytes."""

    apis: tuple = CHATS
    kind: str = "prose"
    tokens: int = 10
    turns: int = 1
    limit: int = 20
    system: int = 0
    cache: str = ""
    hold: str = ""
    tools: int = 0
    choice: str = "auto"
    steps: int = 0
    fields: int = 0
    n: int = 1
    prompts: int = 1


EVERY, MUST_CALL = CHATS + PROMPTS, {"apis": CHATS[:3], "choice": "required", "limit": 300}
CASES = {
    "short": Case(EVERY),
    "12,000 of prose": Case(EVERY, tokens=12_000),
    **{f"120,000 of {kind}": Case(EVERY, kind, 120_000) for kind in ("prose", "code", "scripts")},
    **{f"{turns:,} messages": Case(tokens=5, turns=turns) for turns in (1001, 10_001)},
    "10,000 out": Case(EVERY, limit=10_000),
    "10,000 out, hold calls": Case(EVERY, limit=10_000, hold="calls"),
    **{f"system, {cache}": Case(system=8000, cache=cache) for cache in ("private", "own", "public")},
    **{f"tools: {tools}, auto": Case(tools=tools, limit=300) for tools in (1, 100, 500)},
    **{f"tools: {tools}, required": Case(tools=tools, **MUST_CALL) for tools in (1, 100)},
    **{f"tools: 100, step {steps + 1}": Case(tools=100, steps=steps, **MUST_CALL) for steps in (1, 1000)},
    "tools: 1, 120,000 of code": Case(kind="code", tokens=120_000, tools=1, limit=300),
    **{f"schema of {fields}": Case((*CHATS, "generate"), fields=fields, limit=9000) for fields in (3, 300)},
    "n: 16": Case(("chat", "completions"), n=16),
    "n: 16, 120,000 of prose": Case(("chat", "completions"), tokens=120_000, n=16),
    **{f"{prompts} prompts": Case(("completions",), prompts=prompts) for prompts in (16, 128)},
}


def text(kind, seed, tokens):
    if kind == "prose":
        return prose(seed, tokens)
    pieces = random.Random(seed).choices(CODE if kind == "code" else WORDS, k=tokens)
    return " ".join(pieces).encode()[: 4 * tokens].decode(errors="ignore")


def schema(seed, fields):
    properties = {f"f{seed}_{at}": {"type": ("string", "integer", "boolean")[at % 3]} for at in range(fields)}
    return {
        "type": "object",
        "properties": properties,
        "required": [*properties],
        "additionalProperties": False,
    }


def chat_body(case, seed, raw, prompt=0):
    """The request as a chat completion. Each other API's is made from it."""
    roles = ("assistant",) if raw else ("user", "assistant")
    messages = [{"role": "system", "content": prose(case.cache, case.system)}] if case.system else []
    for turn in range(case.turns):
        content = text(case.kind, f"{seed}.{prompt}.{turn}", case.tokens)
        messages.append({"role": roles[turn % 2], "content": content})
    for step in range(case.steps):
        call = {"id": f"c{step}", "type": "function", "function": {"name": "tool0", "arguments": "{}"}}
        messages.append({"role": "assistant", "tool_calls": [call]})
        messages.append({"role": "tool", "tool_call_id": f"c{step}", "content": prose(f"{seed}.{step}", 20)})
    body = {"model": STANDIN.name, "seed": seed, "max_tokens": case.limit, "messages": messages}
    for at in range(case.tools):
        tool = {"name": f"tool{at}", "description": prose(f"{seed}.{at}", 30), "parameters": schema(at, 3)}
        body.setdefault("tools", []).append({"type": "function", "function": tool})
        body["tool_choice"] = case.choice
    if case.fields:
        form = {"name": "form", "strict": True, "schema": schema(seed, case.fields)}
        body["response_format"] = {"type": "json_schema", "json_schema": form}
    return body


def right(body):
    """Each release has its own answers to tools, schemas and raw prompts."""
    print(json.dumps(body), file=reference.stdin, flush=True)
    reply = json.loads(reference.stdout.readline())
    calls = [(call["name"], json.loads(call["arguments"])) for call in reply.get("tool_calls", ())]
    return reply["content"] or "", calls


class Clients:
    """Each API's method returns the text and the calls of each choice."""

    def __init__(self, url):
        hooks = {"event_hooks": {"request": [lambda _: setattr(self, "sent", time.perf_counter())]}}
        common = {"api_key": "any", "max_retries": 0, "timeout": 120}
        self.openai = openai.OpenAI(
            base_url=f"{url}/v1", http_client=openai.DefaultHttpxClient(**hooks), **common
        )
        self.anthropic = anthropic.Anthropic(
            base_url=url, http_client=anthropic.DefaultHttpxClient(**hooks), **common
        )
        self.local = ollama.Client(url, **hooks)

    def chat(self, body, stream, headers):
        reply = self.openai.chat.completions.create(
            model="", messages=[], stream=stream, extra_body=body, extra_headers=headers
        )
        texts, calls = [""] * body.get("n", 1), []
        for choice in (choice for chunk in (reply if stream else [reply]) for choice in chunk.choices):
            part = choice.delta if stream else choice.message
            texts[choice.index] += part.content or ""
            for call in part.tool_calls or ():
                calls += [[call.function.name, ""]] * bool(call.function.name)
                calls[-1][1] += call.function.arguments or ""
        return [(each, [(name, json.loads(arguments)) for name, arguments in calls]) for each in texts]

    def completions(self, body, stream, headers):
        prompts = [each["content"] for each in body.pop("messages")]
        reply = self.openai.completions.create(
            model="", prompt=prompts, stream=stream, extra_body=body, extra_headers=headers
        )
        texts = [""] * body.get("n", 1) * len(prompts)
        for choice in (choice for chunk in (reply if stream else [reply]) for choice in chunk.choices):
            texts[choice.index] += choice.text
        return [(each, []) for each in texts]

    def responses(self, body, stream, headers):
        def item(message):
            for call in message.get("tool_calls", ()):
                return {"type": "function_call", "call_id": call["id"], **call["function"]}
            if call := message.get("tool_call_id"):
                return {"type": "function_call_output", "call_id": call, "output": message["content"]}
            return message

        body |= {"input": [*map(item, body.pop("messages"))], "max_output_tokens": body.pop("max_tokens")}
        body["tools"] = [
            {"type": "function", "strict": False, **each["function"]} for each in body.get("tools", ())
        ]
        if form := body.pop("response_format", None):
            body["text"] = {"format": {"type": "json_schema", **form["json_schema"]}}
        reply = self.openai.responses.create(stream=stream, extra_body=body, extra_headers=headers)
        reply = list(reply)[-1].response if stream else reply
        calls = [each for each in reply.output if each.type == "function_call"]
        return [(reply.output_text, [(call.name, json.loads(call.arguments)) for call in calls])]

    def messages(self, body, stream, headers):
        def turn(message):
            for call in message.get("tool_calls", ()):
                block = {"type": "tool_use", "id": call["id"], "name": call["function"]["name"], "input": {}}
                return {"role": "assistant", "content": [block]}
            if call := message.get("tool_call_id"):
                block = {"type": "tool_result", "tool_use_id": call, "content": message["content"]}
                return {"role": "user", "content": [block]}
            return message

        body["messages"] = [*map(turn, body["messages"])]
        if body["messages"][0]["role"] == "system":
            body["system"] = body["messages"].pop(0)["content"]
        if tools := [each["function"] for each in body.get("tools", ())]:
            body["tools"] = [{"input_schema": tool.pop("parameters"), **tool} for tool in tools]
            body["tool_choice"] = {"type": body["tool_choice"].replace("required", "any")}
        if form := body.pop("response_format", None):
            body["output_config"] = {
                "format": {"type": "json_schema", "schema": form["json_schema"]["schema"]}
            }
        words = {"model": "", "max_tokens": 1, "messages": [], "extra_body": body, "extra_headers": headers}
        if stream:
            with self.anthropic.messages.stream(**words) as events:
                blocks = events.get_final_message().content
        else:
            blocks = self.anthropic.messages.create(**words).content
        calls = [(each.name, each.input) for each in blocks if each.type == "tool_use"]
        return [("".join(each.text for each in blocks if each.type == "text"), calls)]

    def ollama(self, body, stream, headers):
        reply = self._ask_locally(
            self.local.chat, body, stream, headers, messages=body["messages"], tools=body.get("tools")
        )
        calls = [call.function for each in reply for call in each.message.tool_calls or ()]
        return [("".join(each.message.content for each in reply), [(c.name, c.arguments) for c in calls])]

    def generate(self, body, stream, headers):
        reply = self._ask_locally(
            self.local.generate, body, stream, headers, prompt=body["messages"][0]["content"]
        )
        return [("".join(each.response for each in reply), [])]

    def _ask_locally(self, ask, body, stream, headers, **words):
        self.local._client.headers = {"Content-Type": "application/json"} | headers
        form = body.get("response_format", {}).get("json_schema", {}).get("schema")
        options = {"seed": body["seed"], "num_predict": body["max_tokens"]}
        reply = ask(body["model"], stream=stream, format=form, options=options, **words)
        return list(reply) if stream else [reply]


def answer_seconds(clients, case, api, stream, seed):
    bodies = [chat_body(case, seed, api == "completions", prompt) for prompt in range(case.prompts)]
    if api == "ollama" and case.tools:  # Its client leaves parts of a schema out.
        bodies[0]["tools"] = [
            ollama.Tool(**each).model_dump(exclude_none=True) for each in bodies[0]["tools"]
        ]
    expected = [right(body | {"seed": seed + choice}) for body in bodies for choice in range(case.n)]
    body = bodies[0] | {"messages": [message for each in bodies for message in each["messages"]]}
    headers = {
        name: value
        for name, value in (("Hearthnet-Cache", case.cache), ("Hearthnet-Hold", case.hold))
        if value
    }
    got = getattr(clients, api)(body | ({"n": case.n} if case.n > 1 else {}), stream, headers)
    took = time.perf_counter() - clients.sent
    assert got == expected, (case, api, stream, str(got)[:300], str(expected)[:300])
    return took


def other_steps(clients, network, seed):
    """What is no query, by name."""
    for kind, tokens in ("prose", 10), ("prose", 120_000), ("code", 120_000), ("scripts", 120_000):
        messages = [{"role": "user", "content": text(kind, str(seed), tokens)}]
        counted = clients.anthropic.messages.count_tokens(model=STANDIN.name, messages=messages).input_tokens
        assert abs(counted - tokens) < 20
        yield f"count_tokens, {tokens:,} of {kind}"
    for count in (1, 32, 320) if args.embeddings else ():
        texts = [prose(f"{seed}.{at}", 30) for at in range(count)]
        first = clients.openai.embeddings.create(model="all-minilm", input=texts).data[-1].embedding
        yield f"/v1/embeddings of {count}"
        second = clients.local.embed("all-minilm", texts).embeddings[-1]
        assert sum(a * b for a, b in zip(first, second, strict=True)) > 0.999
        yield f"/api/embed of {count}"
    for command in args.commands:
        clients.sent = time.perf_counter()
        words = [args.python, "-Pm", "hearthnet", *command.split(), "--dir", network.hosts[0].dir]
        subprocess.run(words, check=True, stdout=subprocess.DEVNULL)
        yield command


def cell(times):
    return f"{1000 * median(times):.0f}, {1000 * max(times):.0f}" if times else "-"


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--quick", action="store_true")
parser.add_argument("--only", nargs="*", default=[""], help="the beginnings of the cases' names")
parser.add_argument("--rounds", type=int, default=3)
parser.add_argument("--seed", type=int, default=0)
parser.add_argument("--python", default=sys.executable, help="that of the release which runs the network")
parser.add_argument("--embeddings", action="store_true", help="it may download 90 MB")
parser.add_argument("--commands", nargs="*", default=["status"], help="to run on a host: status pause resume")
args, more = parser.parse_known_args()  # The rest are options of `hearthnet devnet`.
if args.quick:
    args.only, args.rounds = ["short", "tools: 1, auto", "16 prompts"], 1
seeds, options = random.Random(args.seed), ("--relays", 6, "--hosts", 6, "--profile", "instant", *more)
with (
    subprocess.Popen(
        [args.python, "-Pm", "hearthnet", "reference"],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    ) as reference,
    tempfile.TemporaryDirectory() as folder,
    Devnet(Path(folder), *options, python=args.python) as network,
):
    clients = Clients(network.gateway.url)
    print("| Case |", " | ".join(EVERY), "|")
    for name in (name for name in CASES if name.startswith(tuple(args.only))):
        times = defaultdict(list)
        for way in [(api, stream) for api in CASES[name].apis for stream in (False, True)] * args.rounds:
            try:
                times[way].append(answer_seconds(clients, CASES[name], *way, seeds.randrange(10**6)))
            except REFUSALS as error:
                print(name, *way, str(error)[:200], file=sys.stderr)
                assert not args.quick
        cells = (f"{cell(times[api, False])} / {cell(times[api, True])}" for api in EVERY)
        print(f"| {name} |", " | ".join(cells).replace("- / -", ""), "|", flush=True)
    times = defaultdict(list)
    for _ in range(args.rounds):
        for name in other_steps(clients, network, seeds.random()):
            times[name].append(time.perf_counter() - clients.sent)
    for name, each in times.items():
        print(f"| {name} | {cell(each)} |")

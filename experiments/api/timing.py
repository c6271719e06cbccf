"""Times each API on small and large inputs, on a test network with no pacing, and checks every answer."""

import json
import sys
import tempfile
import time
from http.client import HTTPConnection
from itertools import count
from pathlib import Path
from statistics import median

from hearthnet.lab.bench.workload import prose
from hearthnet.lab.devnet import Devnet
from hearthnet.models.request import Message, Request
from hearthnet.models.standin import STANDIN, reference

QUICK = "--quick" in sys.argv
# Messages, the tokens in each, and the tokens of the answer.
SIZES = [(1, 10, 20)] if QUICK else [(1, 10, 20), (1, 100_000, 20), (5001, 5, 20), (1, 10, 10_000)]
SEEDS = count()

TEXTS = {
    "/v1/chat/completions": lambda reply: [each["message"]["content"] for each in reply["choices"]],
    "/v1/responses": lambda reply: [reply["output"][0]["content"][0]["text"]],
    "/v1/messages": lambda reply: [reply["content"][0]["text"]],
    "/v1/completions": lambda reply: [each["text"] for each in reply["choices"]],
    "/api/chat": lambda reply: [reply["message"]["content"]],
    "/api/generate": lambda reply: [reply["response"]],
}
ONE_PROMPT = ("/v1/completions", "/api/generate")


def seconds(address, path, turns, tokens, limit, n=1, prompts=1):
    seed, role = next(SEEDS), "assistant" if path == "/v1/completions" else "user"
    chats = [[prose(f"{seed}.{k}.{turn}", tokens) for turn in range(turns)] for k in range(prompts)]
    body = {"model": STANDIN.name, "seed": seed, "stream": False, "n": n, "options": {"num_predict": limit}}
    if path in ONE_PROMPT:
        body["prompt"] = [text for [text] in chats] if prompts > 1 else chats[0][0]
    else:
        body["input" if path == "/v1/responses" else "messages"] = [
            {"role": role, "content": c} for c in chats[0]
        ]
    connection, data, began = HTTPConnection(address), json.dumps(body), time.perf_counter()
    connection.request("POST", path, data)
    reply = json.load(connection.getresponse())
    took = time.perf_counter() - began
    assert not reply.get("error"), reply
    requests = (
        Request(STANDIN.name, tuple(Message(role, text) for text in chat), seed + k, limit)
        for chat in chats
        for k in range(n)
    )
    right = [b"".join(token.text for token in reference(STANDIN, each).tokens).decode() for each in requests]
    assert TEXTS[path](reply) == right
    return took


cases = [(path, *size) for size in SIZES for path in TEXTS if size[0] == 1 or path not in ONE_PROMPT]
cases += [("/v1/chat/completions", *size, 16) for size in SIZES[:2]]
cases += [("/v1/completions", *SIZES[0], 1, prompts) for prompts in ([2] if QUICK else [20, 128])]
with (
    tempfile.TemporaryDirectory() as folder,
    Devnet(Path(folder), "--relays", 6, "--hosts", 6, "--profile", "instant") as network,
):
    address = network.gateway.url.removeprefix("http://")
    rounds = [[seconds(address, *case) for case in cases] for _ in range(1 if QUICK else 5)]
for case, times in zip(cases, zip(*rounds, strict=True), strict=True):
    print(*case, f"median {1000 * median(times):.0f} ms, worst {1000 * max(times):.0f} ms")

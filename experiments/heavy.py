"""What one heavy user's gateway spends on a query, through each API, with small and large prompts.

    python experiments/heavy.py [SEED [SECONDS] | --quick]

It starts a network with the default `entry_rate` and the audit rate of settled hosts, and runs on 0.4.0 too.
Every answer is compared with the stand-in's own. It needs four cores.
"""

import asyncio
import json
import subprocess
import sys
import tempfile
import time
from itertools import pairwise
from pathlib import Path
from random import Random

import aiohttp

from hearthnet.lab.bench.workload import prose
from hearthnet.models.request import Message, Request
from hearthnet.models.standin import STANDIN, reference
from hearthnet.models.text import Renderer

ANSWER_TOKENS = 300
# For each API: the fields for the prompt and the answer's limit, and the text of an event.
APIS = {
    "chat/completions": ("messages", "max_tokens", lambda event: event["choices"][0]["delta"].get("content")),
    "responses": ("input", "max_output_tokens", lambda event: event.get("delta")),
    "messages": ("messages", "max_tokens", lambda event: event.get("delta", {}).get("text")),
}
# Queries a second, and their prompts' tokens.
LOADS = [(100, 500), (10, 6000)]


def cpu_ms(pids):
    tasks = (each for pid in pids for each in Path(f"/proc/{pid}/task").glob("*/schedstat"))
    return sum(int(each.read_text().split()[0]) for each in tasks) / 1e6


def is_right(prompt, pieces):
    request = Request(STANDIN.name, (Message("user", prompt),), 0, max_tokens=ANSWER_TOKENS, temperature=0)
    renderer = Renderer(request)
    expected = renderer.feed(reference(STANDIN, request).tokens) + renderer.flush()
    return "".join(text for _, text in pieces) == expected


async def ask(session, url, api, at, prompt):
    await asyncio.sleep(at)
    (said, limit, text_of), began, pieces = APIS[api], time.monotonic(), []
    body = {"model": STANDIN.name, "stream": True, "temperature": 0, limit: ANSWER_TOKENS}
    body[said] = [{"role": "user", "content": prompt}]
    async with session.post(f"{url}/v1/{api}", json=body) as reply:
        async for line in reply.content:
            if line.startswith(b"data: {") and (text := text_of(json.loads(line[6:]))):
                pieces.append((time.monotonic() - began, text))
    return prompt, pieces


async def play(url, api, turns):
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
        return await asyncio.gather(*(ask(session, url, api, *turn) for turn in turns))


def measure(nodes, api, rate, tokens, seed, seconds):
    lot, name = Random(seed), f"{seed}.{api}.{tokens}"
    turns = [(lot.uniform(0, seconds), prose(f"{name}.{n}", tokens)) for n in range(rate * seconds)]
    roles = {node["role"]: {each["pid"] for each in nodes if each["role"] == node["role"]} for node in nodes}
    before = {role: cpu_ms(pids) for role, pids in roles.items()}
    answers = asyncio.run(play(next(node["url"] for node in nodes if node["role"] == "gateway"), api, turns))
    spent = " ".join(f"{role} {(cpu_ms(roles[role]) - ms) / len(turns):.1f}" for role, ms in before.items())
    right = [pieces for prompt, pieces in answers if pieces and is_right(prompt, pieces)]
    firsts = sorted(pieces[0][0] for pieces in right)
    pauses = sorted(max((b[0] - a[0] for a, b in pairwise(pieces)), default=0) for pieces in right)
    times = [f"{each[len(each) // 2]:.2f}/{each[len(each) * 99 // 100]:.2f}" for each in (firsts, pauses)]
    print(f"{api} {tokens}: {len(right)}/{len(turns)} right; ms: {spent}; first {times[0]}; pause {times[1]}")


def main(seed=1, seconds=20, hosts=200, loads=LOADS, apis=APIS):
    options = f"--relays 12 --hosts {hosts} --per-process host=50 --per-process relay=3 --profile mid"
    options += " --set audit_rate=0.025"
    with tempfile.TemporaryDirectory() as folder:
        command = [sys.executable, "-m", "hearthnet", "devnet", "--dir", folder, *options.split()]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as network:
            try:
                while not (listing := Path(folder, "devnet.json")).exists() and network.poll() is None:
                    time.sleep(1)
                nodes = json.loads(listing.read_text())["nodes"]
                for rate, tokens in loads:
                    for api in apis:
                        measure(nodes, api, rate, tokens, seed, seconds)
            finally:
                network.terminate()


if __name__ == "__main__":
    if "--quick" in sys.argv:
        main(seconds=1, hosts=30, loads=[(2, 500)], apis=["chat/completions"])
    else:
        main(*map(int, sys.argv[1:]))

"""Whether a gateway's memory levels off, under prompts that are all new.

    python experiments/memory.py [PROMPTS | --quick]

Every prompt, system prompt, tool and program is new. They come through all four APIs, and some are held,
refused or hung up on. Twenty lines give the gateway's resident memory and its folder's size. It runs on 0.6.0
too, and needs three cores and a quarter of an hour.
"""

import asyncio
import json
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import aiohttp

from hearthnet.lab.bench.workload import prose

WORKERS, LINES = 24, 20


def request(number):
    """The path and the body."""
    messages = [{"role": "user", "content": prose(f"question {number}", 500 if number % 3 else 20)}]
    body = {"model": "standin", "messages": messages, "max_tokens": 8, "stream": number % 7 == 0}
    match number % 50:
        case 0:
            schema = {"type": "object", "properties": {f"key{number}": {"type": "boolean"}}}
            body["tools"] = [{"type": "function", "function": {"name": f"f{number}", "parameters": schema}}]
        case 1:
            body["model"] = f"unknown-{number}"
        case 2 | 3 | 4 | 5:
            return "/v1/messages", body | {"system": prose(f"system {number}", 600)}
        case 6 | 7 | 8 | 9:
            return "/v1/responses", {"model": "standin", "input": messages, "max_output_tokens": 16}
        case 10 | 11 | 12 | 13:
            return "/api/chat", {"model": "standin", "messages": messages, "options": {"num_predict": 8}}
        case 14:
            body |= {"stream": True, "max_tokens": 2000}
    return "/v1/chat/completions", body


async def work(session, url, numbers, statuses):
    for number in numbers:
        path, body = request(number)
        async with session.post(url + path, json=body, headers={"User-Agent": f"program {number}"}) as reply:
            statuses[reply.status] += 1
            if body.get("max_tokens") != 2000:
                await reply.read()


async def play(gateway, prompts):
    began, step = time.monotonic(), prompts // LINES
    async with aiohttp.ClientSession() as session:
        for start in range(0, prompts, step):
            numbers, statuses = iter(range(start, start + step)), Counter()
            await asyncio.gather(*(work(session, gateway["url"], numbers, statuses) for _ in range(WORKERS)))
            resident = int(
                re.search(r"VmRSS:\s*(\d+)", Path(f"/proc/{gateway['pid']}/status").read_text())[1]
            )
            disk = sum(each.stat().st_size for each in Path(gateway["dir"]).rglob("*") if each.is_file())
            print(f"{start + step:7} prompts, {time.monotonic() - began:4.0f} s: ", end="")
            print(
                f"memory {resident / 1024:.1f} MiB, disk {disk / 2**20:.1f} MiB, {dict(statuses)}", flush=True
            )


def main(prompts=200_000):
    options = "--relays 6 --hosts 12 --per-process host=12 --per-process relay=3 --profile instant"
    options += " --set entry_rate=5000 --set audit_rate=0.025"
    with tempfile.TemporaryDirectory() as folder:
        command = [sys.executable, "-m", "hearthnet", "devnet", "--dir", folder, *options.split()]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as network:
            try:
                while not (listing := Path(folder, "devnet.json")).exists() and network.poll() is None:
                    time.sleep(0.2)
                nodes = json.loads(listing.read_text())["nodes"]
                asyncio.run(play(next(node for node in nodes if node["role"] == "gateway"), prompts))
            finally:
                network.terminate()


if __name__ == "__main__":
    main(*([100] if "--quick" in sys.argv else map(int, sys.argv[1:])))

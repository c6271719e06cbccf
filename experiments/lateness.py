"""How late large requests and bursts make a gateway's other queries end.

    python experiments/lateness.py [PROFILE [WORD...] | --quick]

While each load runs, a small query with a deadline of 0.5 s is sent every 50 ms. A line gives the latest
ending among all queries, and the longest wait for a page that takes no work. A WORD picks loads by name. With
the profile `instant`, answers come as fast as hosts can make them. It runs on 0.6.0 too.
"""

import asyncio
import json
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import contextmanager, suppress
from pathlib import Path
from urllib.parse import urlsplit

from hearthnet.lab.bench.workload import prose

CHAT = "/v1/chat/completions"
SMALL_DEADLINE, LOAD_DEADLINE = 0.5, 5


def said(text):
    return [{"role": "user", "content": text}]


def turns(count, tokens):
    roles = "user", "assistant"
    return [{"role": roles[n % 2], "content": prose(f"turn {n}", tokens)} for n in range(count)]


def schema(keys):
    return {"type": "object", "properties": {f"k{n}": {"type": "string"} for n in range(keys)}}


def tools(count, keys):
    functions = ({"name": f"f{n}", "parameters": schema(keys)} for n in range(count))
    return [{"type": "function", "function": each} for each in functions]


def calls(count):
    call = {"type": "function", "function": {"name": "f0", "arguments": '{"k0": "x"}'}}
    asked = {"role": "assistant", "tool_calls": [call | {"id": f"c{n}"} for n in range(count)]}
    results = [{"role": "tool", "tool_call_id": f"c{n}", "content": "ok"} for n in range(count)]
    return [*said("Go"), asked, *results]


def shaped(keys):
    return {"type": "json_schema", "json_schema": {"name": "answer", "schema": schema(keys)}}


def words():
    return prose("long", 120_000)


# Each load's path, the number of its requests, and their fields.
LOADS = {
    "long text": (CHAT, 30, lambda: {"messages": said(words())}),
    "251 messages": (CHAT, 30, lambda: {"messages": turns(251, 480)}),
    "1,001 messages": (CHAT, 30, lambda: {"messages": turns(1001, 100)}),
    "20,001 messages": (CHAT, 5, lambda: {"messages": turns(20_001, 2)}),
    "20,001 messages, n": (CHAT, 2, lambda: {"messages": turns(20_001, 2), "n": 16}),
    "responses": ("/v1/responses", 5, lambda: {"input": turns(20_001, 2)}),
    "anthropic": ("/v1/messages", 5, lambda: {"messages": turns(20_001, 2), "max_tokens": 50}),
    "ollama": ("/api/chat", 5, lambda: {"messages": turns(20_001, 2)}),
    "counting": ("/v1/messages/count_tokens", 100, lambda: {"messages": said(words())}),
    "over the context": (CHAT, 30, lambda: {"messages": said("a " * 500_000)}),
    "marks": (CHAT, 10, lambda: {"messages": [*turns(1, 9), *marks(), *said("Again")]}),
    "many calls": (CHAT, 5, lambda: {"messages": calls(4000), "tools": tools(1, 1)}),
    "many tools": (CHAT, 10, lambda: {"messages": said("Go"), "tools": tools(512, 20)}),
    "huge tool": (CHAT, 10, lambda: {"messages": said("Go"), "tools": tools(1, 15_000)}),
    "huge schema": (CHAT, 10, lambda: {"messages": said("Go"), "response_format": shaped(15_000)}),
    "huge schema, n": (CHAT, 2, lambda: {"messages": said("Go"), "response_format": shaped(15_000), "n": 16}),
    "long text, n": (CHAT, 3, lambda: {"messages": said(words()), "n": 16}),
    "many prompts": ("/v1/completions", 3, lambda: {"prompt": [prose("each", 6000)] * 128}),
    "junk": (CHAT, 5, lambda: {"messages": said("Go"), "metadata": [[]] * 1_000_000}),
    "long answers": (CHAT, 60, lambda: {"messages": said("Go"), "max_tokens": 130_000}),
    "long streams": (CHAT, 60, lambda: {"messages": said("Go"), "max_tokens": 130_000, "stream": True}),
    "long answers, stops": (CHAT, 30, lambda: {"messages": said("Go"), "max_tokens": 130_000, **stops()}),
    "burst": (CHAT, 1000, lambda: {"messages": said("Go")}),
    "large PDFs": (
        "/v1/messages",
        30,
        lambda: documents(lambda pdfs: pdfs.pdf(pdfs.says("a"), trailer=b" " * 3_000_000)),
    ),
    "endless PDFs": ("/v1/messages", 30, lambda: documents(lambda pdfs: pdfs.slow())),
}


def documents(make):
    sys.path.insert(0, str(Path(__file__).parents[1]))
    from tests.gateway.api import test_pdfs

    return {"messages": test_pdfs.asked(make(test_pdfs))["messages"]}


def marks():
    return [{"role": "assistant", "content": "<tool_call>{</tool_call>" * 15_000}]


def stops():
    return {"stop": [f"{n} " + "x" * 200 for n in range(32)]}


async def send(url, path, body, deadline):
    """The status or the error's code, and the seconds from the request's last byte to the reply's."""
    address = urlsplit(url)
    reader, writer = await asyncio.open_connection(address.hostname, address.port)
    head = f"{'POST' if body else 'GET'} {path} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n"
    head += f"Content-Type: application/json\r\nContent-Length: {len(body)}\r\n"
    writer.write(f"{head}Hearthnet-Deadline: {deadline}\r\n\r\n".encode() + body)
    await writer.drain()
    began, status = time.monotonic(), (await reader.readline())[9:12].decode()
    with suppress(ConnectionError):
        while more := await reader.read(1 << 20):
            if error := re.search(rb'"code": ?"(\w+)"', more[-2000:]):
                status = error[1].decode()
    writer.close()
    return status, time.monotonic() - began


async def measure(url, name):
    path, count, make = LOADS[name]
    limit = {"/v1/responses": {"max_output_tokens": 50}, "/api/chat": {"options": {"num_predict": 50}}}
    fields = {"model": "standin", **limit.get(path, {"max_tokens": 50}), **make()}
    body = json.dumps(fields, separators=(",", ":")).encode()
    small = json.dumps({"model": "standin", "messages": said("Hello"), "max_tokens": 200}).encode()
    load = asyncio.gather(*(send(url, path, body, LOAD_DEADLINE) for _ in range(count)))
    queries, pages, own_lag, until = [], [], 0.0, time.monotonic() + 1
    while not load.done() or time.monotonic() < until:
        queries.append(asyncio.create_task(send(url, CHAT, small, SMALL_DEADLINE)))
        pages.append(asyncio.create_task(send(url, "/api/version", b"", 1)))
        began = time.monotonic()
        await asyncio.sleep(0.05)
        own_lag = max(own_lag, time.monotonic() - began - 0.05)
    over = [seconds - SMALL_DEADLINE for _, seconds in await asyncio.gather(*queries)]
    over += [seconds - LOAD_DEADLINE for _, seconds in load.result()]
    wait = max(seconds for _, seconds in await asyncio.gather(*pages))
    late, statuses = sum(each > 0.25 for each in over), dict(Counter(status for status, _ in load.result()))
    print(f"{name:20} late {late:3} of {len(over):4}, latest {max(over):+.2f} s, ", end="")
    print(f"longest wait {wait:.2f} s, own lag {own_lag:.2f} s, statuses {statuses}", flush=True)


@contextmanager
def network(profile):
    options = f"--relays 6 --hosts 8 --profile {profile} --set entry_rate=5000"
    with tempfile.TemporaryDirectory() as folder:
        command = [sys.executable, "-m", "hearthnet", "devnet", "--dir", folder, *options.split()]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as devnet:
            try:
                while not (listing := Path(folder, "devnet.json")).exists() and devnet.poll() is None:
                    time.sleep(0.2)
                nodes = json.loads(listing.read_text())["nodes"]
                yield next(node["url"] for node in nodes if node["role"] == "gateway")
            finally:
                devnet.terminate()


def main(profile="instant", *wanted):
    for name in LOADS:
        if not wanted or any(word in name for word in wanted):
            with network(profile) as url:  # A new one, since audits of the last load would go on.
                asyncio.run(measure(url, name))


if __name__ == "__main__":
    main(*(["instant", "counting"] if "--quick" in sys.argv else sys.argv[1:]))

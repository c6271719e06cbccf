"""The main job in a minute: a streamed answer, a cache hit, and a cheating host caught on real traffic."""

import http.client
import json
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from itertools import count
from pathlib import Path
from typing import Any

from hearthnet.lab.devnet import Devnet
from hearthnet.node.client import request
from hearthnet.node.errors import SetupError

_TOPICS = ["bread", "bees", "tides", "maps", "clocks", "glass", "wool", "salt"]
# Long enough to fill several of the blocks in which hosts reuse their cache.
_BRIEF = "You are a patient teacher. Answer plainly, in a few sentences, and say what you don't know. " * 12
_USERS = 8
_PATIENCE_SECONDS = 600

Message = dict[str, str]


@dataclass
class _Reply:
    text: str
    hosts: list[str]
    usage: dict[str, Any]


class _Failed(SetupError):
    """The gateway refused a query, or failed it explicitly."""


def run(model: str) -> None:
    with tempfile.TemporaryDirectory(prefix="hearthnet-demo-") as folder:
        print("Starting 10 relays, 8 hosts and a gateway, each in its own process.")
        print("One host cheats: it answers with a cheaper model than the one it claims.", flush=True)
        with Devnet(Path(folder), "--cheat", "swap=1", "--model", model, patience=_PATIENCE_SECONDS) as net:
            (cheat,) = (host.id for host in net.hosts if host.cheat)
            print(
                f"The gateway is at {net.gateway.url}/v1. The cheat is {cheat[:8]}, but no honest node knows."
            )
            if model == "standin":
                print("The model is a tiny stand-in that needs no download, so its words mean nothing.")
            _converse(net, cheat)
            _catch(net, cheat)


def _converse(net: Devnet, cheat: str) -> None:
    print("\n1. A streamed answer. The prompt travels as shares over separate relays. Any two rebuild it.")
    for topic in _TOPICS:
        messages = [_said("system", f"Your subject is {topic}. {_BRIEF}")]
        first = _turn(net, messages, f"Tell me about {topic}.")
        if cheat not in first.hosts:
            break
        print("   That one came from the cheat, as it happens. Here is another conversation.")
    print("\n2. The next turn goes back to the same host, which still has the conversation in its cache.")
    _turn(net, messages, "Go on.")


def _turn(net: Devnet, messages: list[Message], question: str) -> _Reply:
    print(f"\n   > {question}\n   ", end="", flush=True)
    messages.append(_said("user", question))
    reply = _ask(net, messages, 60, lambda text: print(text.replace("\n", " "), end="", flush=True))
    messages.append(_said("assistant", reply.text))
    cached, total = reply.usage["prompt_tokens_details"]["cached_tokens"], reply.usage["prompt_tokens"]
    print(f"\n   [host {reply.hosts[-1][:8]}; cache hit: {cached} of {total} prompt tokens]")
    return reply


def _catch(net: Devnet, cheat: str) -> None:
    print("\n3. Ordinary traffic. A lottery sends some answers to jurors, who score each in one pass.")
    started = time.monotonic()
    hosts: list[str] = []
    while not (dropped := [each for each in net.gateway.verdicts() if each["standing"] == "dropped"]):
        if time.monotonic() - started > _PATIENCE_SECONDS:
            raise SetupError("the cheat was not caught, which is a bug in Hearthnet; please report it")
        hosts += _traffic(net, rounds=1)
    print(f"   After {time.monotonic() - started:.0f} s and {len(hosts)} answers, ", end="")
    print(f"{hosts.count(cheat)} of them the cheat's, the committee saved this verdict:")
    for verdict in dropped:
        print(f"   #{verdict['seq']}: host {verdict['host'][:8]} is dropped. {verdict['reason']}")
    hosts = _traffic(net, rounds=5)
    print(f"\n4. Of the next {len(hosts)} answers, {hosts.count(cheat)} came from the cheat.")
    if cheat in hosts or [verdict["host"] for verdict in dropped] != [cheat]:
        raise SetupError("the verdict was wrong or ignored, which is a bug in Hearthnet; please report it")
    print("\nFor a network that stays up, run: hearthnet devnet --dir DIR")


_questions = count(1)


def _traffic(net: Devnet, rounds: int) -> list[str]:
    """The host of each answer to a batch of new conversations."""

    def ask(number: int) -> list[str]:
        question = f"Give me fact number {number} about {_TOPICS[number % len(_TOPICS)]}."
        try:
            return _ask(net, [_said("user", question)], 24, lambda text: None).hosts[-1:]
        except _Failed as failure:
            print(f"   One query failed explicitly: {failure}")
            time.sleep(1)
            return []

    with ThreadPoolExecutor(_USERS) as users:
        replies = users.map(ask, [next(_questions) for _ in range(rounds * _USERS)])
        return [host for hosts in replies for host in hosts]


def _said(role: str, content: str) -> Message:
    return {"role": role, "content": content}


def _ask(net: Devnet, messages: list[Message], max_tokens: int, show: Callable[[str], object]) -> _Reply:
    body = {"model": net.listing.model, "messages": messages, "max_tokens": max_tokens, "stream": True}
    body["stream_options"] = {"include_usage": True}
    headers = {"Content-Type": "application/json"}
    with request(f"{net.gateway.url}/v1/chat/completions", None, "", body, headers) as response:
        if response.status != http.client.OK:
            raise _Failed(json.load(response)["error"]["message"])
        reply = _Reply("", [], {})
        for chunk in (json.loads(line[5:]) for line in response if line.startswith(b"data: {")):
            if "error" in chunk:
                raise _Failed(chunk["error"]["message"])
            for choice in chunk["choices"]:
                show(text := choice["delta"].get("content") or "")
                reply.text += text
            reply.hosts = chunk.get("hearthnet", {}).get("hosts", reply.hosts)
            reply.usage = chunk.get("usage") or reply.usage
        return reply

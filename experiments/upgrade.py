"""An upgrade by vote on real processes under load. See journal/upgrades-by-vote.md.

It makes a second build, whose handshake, messages, transcripts and store all differ. A tenth of the nodes
install that late, a host and a gateway are off from before the vote, and others are killed in the switch.
Every node that stops is started again with its old command. It exits with 1 if a check fails.

To rehearse a real upgrade, run this file with the old release's Python, and give the new one's `--program`.
"""

import argparse
import asyncio
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import ExitStack, suppress
from pathlib import Path

import aiohttp

import hearthnet
from hearthnet.lab.devnet import Devnet
from hearthnet.lab.launch.children import spawn
from hearthnet.lab.listing import ListedNode
from hearthnet.node.lock import Lock

LATER = "99.0.0"
MOST_REFUSED_SECONDS = 60
QUERIES_A_HOST = 0.5
TOKENS = 120
EDITS = {
    "__init__.py": (r'RELEASE = ".*"', f'RELEASE = "{LATER}"'),
    "net/link.py": (r'_VERSIONED \+ b"\d+"', '_VERSIONED + b"99"'),
    "net/wire.py": (r"LEDGER = \d+", "LEDGER = 99"),
    "net/sqlite_file.py": (r"FORMAT_VERSION = \d+", "FORMAT_VERSION = 99"),
    "overlay/wire/transcript.py": (r"RULES = \d+", "RULES = 99"),
}


def later_build(folder: Path, edits: dict[str, tuple[str, str]] = EDITS) -> Path:
    """The program of a copy of this source, with these substitutions."""
    shutil.copytree(Path(hearthnet.__file__).parent, folder / "hearthnet")
    for name, (old, new) in edits.items():
        path = folder / "hearthnet" / name
        text, count = re.subn(old, new, path.read_text(), count=1)
        assert count, f"{name} has no {old}"
        path.write_text(text)
    (program := folder / "program").write_text(
        f"#!{sys.executable}\nimport sys\nfrom hearthnet.cli.main import main\nsys.exit(main())\n"
    )
    program.chmod(0o755)
    return program


class Run:
    def __init__(self, net: Devnet, program: Path, seed: int, started: ExitStack) -> None:
        self.net, self.program, self.random, self.started = net, program, random.Random(seed), started
        self.release = subprocess.check_output([program, "--version"], text=True).split()[-1]
        self.queries: list[dict] = []
        self.lists: set[str] = set()
        """Every list of verdicts that any node has shown."""
        self.commands = asyncio.Semaphore(len(os.sched_getaffinity(0)))
        self.began = time.monotonic()

    def say(self, text: str) -> None:
        print(f"{time.monotonic() - self.began:6.1f} s  {text}", file=sys.stderr, flush=True)

    async def command(self, *words: object, given: str = "") -> str:
        pipe = asyncio.subprocess.PIPE
        process = await asyncio.create_subprocess_exec(
            sys.executable, "-Pm", "hearthnet", *map(str, words), stdin=pipe, stdout=pipe, stderr=pipe
        )
        output, errors = await process.communicate(given.encode())
        assert process.returncode == 0, (words, errors.decode())
        return output.decode()

    async def install(self, nodes: list[ListedNode]) -> None:
        async def name(node: ListedNode) -> None:
            async with self.commands:
                await self.command("upgrade", self.program, "--dir", node.dir)

        await asyncio.gather(*map(name, nodes))

    async def get(self, node: ListedNode, path: str) -> dict:
        with suppress(aiohttp.ClientError, TimeoutError):
            async with self.http.get(node.url + path, timeout=aiohttp.ClientTimeout(10)) as reply:
                return await reply.json() if reply.ok else {}
        return {}

    async def until(self, nodes: list[ListedNode], met, what: str, of=all, seconds: float = 300) -> None:
        deadline = time.monotonic() + seconds
        while True:
            statuses = await asyncio.gather(*(self.get(node, "/status") for node in nodes))
            if of(found := [bool(each and met(each)) for each in statuses]):
                return self.say(what)
            lagging = {
                node.name: each for node, each, ok in zip(nodes, statuses, found, strict=True) if not ok
            }
            assert time.monotonic() < deadline, f"waited in vain until {what}: {lagging}"
            await asyncio.sleep(0.25)

    def kill(self, node: ListedNode) -> None:
        """The later release takes over the process, so the listed id holds between the two locks."""
        os.kill(Lock(Path(node.dir)).holder() or node.pid, signal.SIGKILL)

    def restart(self, node: ListedNode) -> None:
        process = spawn(node.command, Path(node.dir) / "log")
        self.started.callback(process.wait)
        self.started.callback(process.kill)

    async def bounce(self, node: ListedNode, after: float) -> None:
        await asyncio.sleep(after)
        self.kill(node)
        await asyncio.sleep(5)
        self.restart(node)

    async def ask(self, gateway: ListedNode, number: int) -> None:
        text = f"Question {number}. " + "Some context. " * self.random.randrange(200)
        body = {"model": self.net.listing.model, "messages": [{"role": "user", "content": text}]}
        query = {"body": body | {"seed": number, "max_tokens": TOKENS}, "gateway": gateway.name}
        query["sent"], held = time.monotonic(), {"Hearthnet-Audit": "always"} if number % 10 == 0 else {}
        try:
            url = f"{gateway.url}/v1/chat/completions"
            async with self.http.post(url, json=query["body"], headers=held) as reply:
                answer = await reply.json()
            query["end"] = "answer" if reply.ok else answer["error"]["code"]
            query["text"] = answer["choices"][0]["message"]["content"] if reply.ok else None
        except aiohttp.ClientError:
            query["end"] = "no connection"
        self.queries.append(query | {"ended": time.monotonic()})

    async def load(self, gateways: list[ListedNode], stop: asyncio.Event) -> None:
        """Open loop. A tenth of the answers are held for jurors."""
        async with asyncio.TaskGroup() as asking:
            while not stop.is_set():
                asking.create_task(self.ask(self.random.choice(gateways), self.random.getrandbits(30)))
                await asyncio.sleep(self.random.expovariate(QUERIES_A_HOST * len(self.net.hosts)))

    async def verdicts(self, node: ListedNode) -> list[dict]:
        self.lists.add(json.dumps(found := list(await self.get(node, "/verdicts?after=0"))))
        return found

    async def note_verdicts(self) -> None:
        while True:
            await self.verdicts(self.random.choice(self.net.listing.nodes))
            await asyncio.sleep(0.1)

    async def convict(self, cheats: list[ListedNode], gateways: list[ListedNode], relay: ListedNode) -> None:
        """These queries are not counted, since a cheat spoils some plain answers until it is caught."""
        counted, self.queries, stop = self.queries, [], asyncio.Event()
        load = asyncio.create_task(self.load(gateways, stop))
        async with asyncio.timeout(300):
            ids = {cheat.id for cheat in cheats}
            while ids - {
                each["host"] for each in await self.verdicts(relay) if each["standing"] == "dropped"
            }:
                await asyncio.sleep(1)
        stop.set()
        await load
        self.queries = counted
        self.say(f"{len(cheats)} cheats are dropped")

    async def play(self, few: int) -> dict:
        async with aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0, force_close=True)
        ) as self.http:
            noting = asyncio.create_task(self.note_verdicts())
            figures = await self._play(few)
            noting.cancel()
            return figures

    async def _play(self, few: int) -> dict:
        net, everyone = self.net, list(self.net.listing.nodes)
        *early_cheats, last_cheat = (node for node in net.hosts if node.cheat)
        honest = [node for node in everyone if not node.cheat]
        relays, hosts, gateways = (
            self.random.sample(group := [node for node in honest if node.role == role], len(group))
            for role in ("relay", "host", "gateway")
        )
        late = [
            group.pop()
            for group, size in ((relays, len(relays)), (hosts, len(net.hosts)), (gateways, len(gateways)))
            for _ in range(max(1, size // 10))
        ]
        absent = [hosts.pop(), gateways.pop()]
        killed = [*relays[1 : 1 + few], *hosts[:few]]
        self.kill(last_cheat)
        await self.convict(early_cheats, gateways, relays[0])
        await self.install([*relays, *hosts, *gateways, *absent, last_cheat])
        for node in absent:
            self.kill(node)
        await asyncio.sleep(10)  # Until every gateway knows of the bans.

        stop, voters = asyncio.Event(), [*relays, *hosts][: (len(net.relays) + len(net.hosts)) // 2 + 1]
        load = asyncio.create_task(self.load(gateways, stop))
        await asyncio.gather(
            *(self.command("network", "upgrade", self.release, "--dir", it.dir) for it in voters)
        )
        self.say(f"{len(voters)} founders have voted")
        await self.until(relays, lambda it: it.get("upgrade", {}).get("switched"), "it has switched", any)
        switched, before = time.monotonic(), len(await self.verdicts(relays[0]))
        await asyncio.gather(*(self.bounce(node, self.random.uniform(0, 15)) for node in killed))
        for node in absent:
            self.restart(node)

        def is_back(status: dict) -> bool:
            return status["release"] == self.release and status["ready"]

        await self.until([*relays, *hosts, *gateways], is_back, "all that were ready are back")
        back = time.monotonic() - switched
        await self.until(absent, is_back, "those that were off have switched by themselves")
        await self.until(late, lambda it: self.release in it["progress"], "the late say what to install")
        await self.install(late)
        await self.until(late, is_back, "the late have caught up")
        await asyncio.sleep(10)
        stop.set()
        await load
        self.restart(last_cheat)
        await self.convict([last_cheat], gateways, relays[0])

        final = await self.verdicts(relays[0])
        await self.until(honest, lambda it: it["verdicts"] >= len(final), "all have the last verdict")
        lists = await asyncio.gather(*map(self.verdicts, honest))
        longest = max(map(json.loads, self.lists), key=len)
        failed = [each for each in self.queries if each["end"] != "answer"]
        return {
            "nodes": len(everyone),
            "late": len(late),
            "killed": len(killed),
            "endings": Counter(each["end"] for each in self.queries),
            "wrong_answers": await self.wrong_answers(),
            "verdicts_before_and_after": [before, len(final)],
            "lists_that_differ": sum(it != longest[: len(it)] for it in map(json.loads, self.lists)),
            "nodes_that_lack_a_verdict": sum(len(each) < len(final) for each in lists),
            "honest_hosts_banned": sum(
                each["standing"] != "verified" and each["host"] in {node.id for node in honest}
                for each in longest
            ),
            "first_and_last_failure": [
                round(pick((each["ended"] - switched for each in failed), default=0), 1)
                for pick in (min, max)
            ],
            "all_back_seconds": round(back, 1),
        }

    async def wrong_answers(self) -> int:
        answered = [each for each in self.queries if each["end"] == "answer"]
        bodies = "".join(json.dumps(each["body"]) + "\n" for each in answered)
        right = (
            await self.command("reference", "--model", self.net.listing.model, given=bodies)
        ).splitlines()
        return sum(
            json.loads(it)["content"] != each["text"] for it, each in zip(right, answered, strict=True)
        )


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--quick", action="store_true", help="21 nodes")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--dir", type=Path, help="keep the folders and logs here")
    parser.add_argument("--program", type=Path, help="a later release's `hearthnet`, for the second build")
    args = parser.parse_args()
    relays, hosts, gateways, cheats, few = (6, 12, 3, 2, 1) if args.quick else (30, 60, 10, 3, 3)
    with ExitStack() as stack:
        root = args.dir or Path(stack.enter_context(tempfile.TemporaryDirectory()))
        options = f"--relays {relays} --hosts {hosts} --gateways {gateways} --cheat swap={cheats}"
        options += f" --seed {args.seed} --set epoch_seconds={20 if args.quick else 60}"
        program = args.program or later_build(root.absolute() / "later")
        net = stack.enter_context(Devnet(root / "net", *options.split()))
        figures = asyncio.run(Run(net, program, args.seed, stack).play(few))
    print(json.dumps(figures, indent=2))
    first, last = figures["first_and_last_failure"]
    faults = "wrong_answers", "lists_that_differ", "nodes_that_lack_a_verdict", "honest_hosts_banned"
    return int(any(figures[name] for name in faults) or last - first >= MOST_REFUSED_SECONDS)


if __name__ == "__main__":
    sys.exit(main())

"""A club votes while some nodes are away. Each then serves again, or names what brings it back."""

import json
import re
import resource
import shlex
import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from random import Random
from types import SimpleNamespace

import psutil
import pytest

from experiments.upgrade import LATER, later_build
from hearthnet.lab.devnet import wait_for
from hearthnet.node.client import fetch
from tests.cli.person import Person
from tests.end_to_end.test_private_club import link_of

pytestmark = [pytest.mark.real, pytest.mark.skipif(sys.platform != "linux", reason="it needs prlimit")]

QUICK = "--set block_seconds=0.5 --set epoch_seconds=10 --set lease_seconds=10"
PATIENCE_SECONDS = 150


class Node:
    """Its command is always the old release's, and a host's names the first model, as a service's would."""

    def __init__(self, person, role, stack):
        self.person, self.role, self._stack, self.folder = person, role, stack, person.home / role
        self.http = person.unused if role == "relay" else person.http
        self.options = ["--model", "standin"] if role == "host" else ["--address", person.address]
        self.listen = ["--listen", person.address] if role == "relay" else []
        self.log = person.home / f"{role}.log"

    def start(self, *words):
        with self.log.open("a") as log:
            words = (self.role, *self.options, *self.listen, "--http", self.http, *words)
            self.process = self._stack.enter_context(self.person.start(*words, log=log))
        self._stack.callback(self.process.kill)

    def kill(self):
        self.process.kill()
        self.process.wait()

    def status(self):
        with suppress(OSError):
            return json.loads(fetch(f"http://{self.http}/status", 5))
        return {"ready": False, "problems": []}

    def limit_files(self, size):
        for each in (process := psutil.Process(self.process.pid), *process.children()):
            with suppress(ProcessLookupError):
                resource.prlimit(each.pid, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))

    def go(self, how):
        if how == "rests":
            self.person.run("pause", "--dir", self.folder)
        elif how == "is short of disk":
            self.limit_files(0)
        else:
            self.kill()
        if how == "is restored":
            keys = {key: key.read_bytes() for key in self.folder.glob("*.key")}
            shutil.rmtree(self.folder)
            self.folder.mkdir(mode=0o700)
            for key, data in keys.items():
                key.touch(mode=0o600)
                key.write_bytes(data)

    def come_back(self, how, link):
        if how == "is short of disk":
            self.limit_files(resource.RLIM_INFINITY)
        elif how == "is restored":
            self.start("--join", link)
        else:  # One that rests is restarted too, and must name `resume` itself.
            self.kill()
            self.start()

    def follow_advice(self, program):
        """Whether it is ready. If not, do what it says."""
        if self.process.poll() is not None:
            named = re.search(r"--model(?: it knows)?: (\S+)\Z", told := self.log.read_text().strip())
            assert named, told
            self.options = ["--model", named[1]]
            self.start()
        if (status := self.status())["ready"]:
            return True
        for problem in status["problems"][:1]:
            told = "hearthnet upgrade PROGRAM" in problem["text"]  # It has missed the switching block.
            line = f"hearthnet upgrade PROGRAM --dir {self.folder}" if told else problem["command"]
            words = [program if word == "PROGRAM" else word for word in shlex.split(line)[1:]]
            if words and words[0] in ("upgrade", "resume"):
                self.person.run(*words)
            elif words and words[0] == self.role:
                self.kill()
                self.start(*words[1:])
        time.sleep(1)
        return False


class Club:
    def __init__(self, folder, stack):
        self.program, genesis = later_build(folder / "later"), folder / "network.json"
        self.people = [Person(folder / f"person{n}", SimpleNamespace(folder=folder)) for n in range(8)]
        self.hosts = [Node(person, "host", stack) for person in self.people]
        self.relays = [Node(person, "relay", stack) for person in self.people[:5]]
        self.nodes, self.model = [*self.relays, *self.hosts], "standin"
        for number, node in enumerate(self.nodes):
            (folder / f"{number}.card").write_text(node.person.run("card", node.role, *node.options))
        words = ("--name", "club", "--model", self.model, *QUICK.split(), "--out", genesis)
        self.people[0].run("network", "create", *words, *folder.glob("*.card"))
        for node in self.nodes:
            node.start("--join", genesis)
        self.settle(self.nodes)

    def settle(self, nodes):
        deadline = time.monotonic() + PATIENCE_SECONDS
        while out := [node for node in nodes if not node.follow_advice(self.program)]:
            assert time.monotonic() < deadline, [(node.folder, node.status()["problems"]) for node in out]

    def vote(self, present, *words):
        founders = list({node.person: node for node in present}.values())[:5]
        with ThreadPoolExecutor(5) as pool:
            told = pool.map(lambda it: it.person.run("network", *words, "--dir", it.folder), founders)
            assert "That carried" in "".join(told)

    def change_model(self, present):
        self.vote(present, "add-model", "standin-small")
        self.vote(present, "retire-model", "standin")
        self.model = "standin-small"
        wait_for(lambda: all(map(self.has_the_model, present)), PATIENCE_SECONDS, "the new model")

    def has_the_model(self, node):
        return node.role == "relay" or f'"{self.model}"' in (node.folder / "config.toml").read_text()

    def go_private(self, present):
        self.vote(present, "private")

    def switch(self, present):
        self.vote(present, "upgrade", LATER)
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda it: it.person.run("upgrade", self.program, "--dir", it.folder), present))
        wait_for(lambda: all(it.status().get("release") == LATER for it in present), PATIENCE_SECONDS, LATER)


@pytest.mark.timeout(900)
@pytest.mark.parametrize("seed", [1])
def test_every_node_comes_back_after_votes_that_it_missed(tmp_path, seed):
    random = Random(seed)
    with ExitStack() as stack:
        club = Club(tmp_path, stack)
        for event in random.sample([club.change_model, club.go_private, club.switch], 3):
            ways = ["is off", "is restored", "is short of disk"]
            away = {random.choice(club.relays): random.choice(ways)}
            away |= dict(zip(random.sample(club.hosts, 2), random.sample([*ways, "rests"], 2), strict=True))
            print(event.__name__, *(f"\n  {node.folder} {how}" for node, how in away.items()))
            for node, how in away.items():
                node.go(how)
            event(present := [node for node in club.nodes if node not in away])
            club.settle(present)
            link = link_of(present[0].person, "--dir", present[0].folder)
            for node, how in away.items():
                node.come_back(how, link)
            club.settle(club.nodes)
            assert all(map(club.has_the_model, club.nodes))
        assert {node.status()["release"] for node in club.nodes} == {LATER}

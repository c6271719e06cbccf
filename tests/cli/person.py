"""Someone who types `hearthnet` commands, with a home folder and ports of their own."""

import json
import os
import re
import subprocess
import sys
from contextlib import contextmanager
from pathlib import Path

from hearthnet.cli import links
from hearthnet.lab.devnet import wait_for
from hearthnet.lab.launch.ports import reserve_anywhere
from hearthnet.node.client import fetch
from hearthnet.node.folder import Folder
from hearthnet.node.joining import parse_join_file


class Person:
    def __init__(self, home, net):
        self.home = home
        self._ports = reserve_anywhere(3)
        self.http, self.address, self.unused = (f"127.0.0.1:{self._ports.first + step}" for step in range(3))
        self.join = ("--join", net.folder / "genesis.json", "--http", self.http)
        self.environment = os.environ | {"HEARTHNET_HOME": str(home)}

    def start(self, *words, log=subprocess.PIPE):
        command = [sys.executable, "-m", "hearthnet", *map(str, words)]
        output = {"stdout": log, "stderr": subprocess.STDOUT, "text": True}
        return subprocess.Popen(command, env=self.environment, **output)

    def run(self, *words, status=0):
        with self.start(*words) as process:
            try:
                output, _ = process.communicate(timeout=90)
            finally:
                process.kill()
        assert (process.returncode, "Traceback" in output) == (status, False), output
        return output

    def short_link(self, folder):
        """As `network share` would give it in a larger network."""
        link = re.search(r"hearthnet:\S+", self.run("network", "share", "--dir", folder))[0]
        return links.short_link(parse_join_file(link, "the link"), Folder(Path(folder)))

    def status(self):
        return json.loads(
            fetch(f"http://{self.http}/status", 5, self.environment.get("HEARTHNET_API_KEY", ""))
        )

    @contextmanager
    def running(self, *words):
        with self.start(*words) as process:
            try:
                wait_for(lambda: process.poll() is not None or self.status()["ready"], 90, "readiness")
                assert process.poll() is None, process.stdout.read()
                yield process
            finally:
                process.kill()

"""Makes `network.tar.xz`: every folder of a release's `hearthnet devnet`, killed in mid-block after a ban.

    python -m tests.release.record_network ../release/.venv-make/bin/python 0.3.0 5300

It also makes `folders.tar.xz`, of three of those folders. A genesis names its relays' ports, so each release
gets its own, below those that other tests use.
"""

import json
import signal
import sys
import tarfile
import tempfile
import time
from pathlib import Path

import openai

from hearthnet.lab.devnet import wait_for
from hearthnet.node.client import fetch
from hearthnet.node.folder import Folder
from tests.devnet import Devnet

python, release, first_port = sys.argv[1:]
options = (
    "--relays",
    6,
    "--hosts",
    8,
    "--cheat",
    "junk=1",
    "--set",
    "audit_rate=1",
    "--first-port",
    first_port,
)


def verdicts(node):
    return json.loads(fetch(f"{node.url}/verdicts", 15))


def convicts(net):
    client = openai.OpenAI(base_url=f"{net.gateway.url}/v1", api_key="any", max_retries=0)
    try:
        messages = [{"role": "user", "content": f"{time.time()} why " * 30}]
        client.chat.completions.create(model="standin", messages=messages, max_tokens=24)
    except openai.APIError as error:
        print(error)
    return any(each["standing"] == "dropped" for each in verdicts(net.gateway))


def pack(name, expected, folders):
    (summary := folders[0].with_name("expected.json")).write_text(json.dumps(expected))
    with tarfile.open(Path(__file__).parent / release / name, "w:xz") as archive:
        for path in (summary, *folders):
            archive.add(path, path.name, filter=lambda item: None if item.name.endswith("/log") else item)


with tempfile.TemporaryDirectory() as scratch, Devnet(Path(scratch), *options, python=python) as net:
    wait_for(lambda: convicts(net), 240, "a ban")
    wait_for(lambda: json.loads(fetch(f"{net.gateway.url}/status", 15))["height"] > 12, 60, "some blocks")
    saved, nodes = verdicts(net.gateway), [node for node in net.listing.nodes if not node.cheat]
    # The other four then vote on a block that they can't commit.
    for node in net.relays[:2]:
        net.send(node, signal.SIGKILL)
    time.sleep(5)
    for node in net.listing.nodes:
        net.kill(node)
    folders = [Path(node.dir) for node in nodes]
    pack("network.tar.xz", {"first_port": int(first_port), "verdicts": saved}, folders)
    few = [Folder(net.folder / name) for name in ("relay-0", "host-1", "gateway-0")]
    summary = {
        "network": few[0].genesis.network().hex(),
        "ids": {folder.path.name: folder.key.id.hex() for folder in few},
        "verdicts": [[each["seq"], each["host"], each["standing"]] for each in saved],
    }
    pack("folders.tar.xz", summary, [folder.path for folder in few])

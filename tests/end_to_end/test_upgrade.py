"""An upgrade by vote, between two builds that can't talk, with the commands that people type."""

import json
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from experiments.upgrade import EDITS, LATER, later_build
from hearthnet import RELEASE
from hearthnet.lab.devnet import wait_for
from hearthnet.node.client import request as call
from tests.cli.person import Person
from tests.devnet import Devnet
from tests.end_to_end.test_main_job import client_of, reference, request

pytestmark = pytest.mark.real

# This build can't open its store. Were the node's keys on the copy, it would leave them beside the folder.
BROKEN = EDITS | {
    "node/state.py": (
        r"    try:\n        store = SqliteStore",
        '    (folder.path.parent.parent / "seen").write_text(folder.key.id.hex())\n'
        '    raise SetupError("its store is odd")\n\\g<0>',
    )
}


@pytest.fixture(scope="module")
def net(tmp_path_factory):
    options = "--relays 5 --hosts 6 --profile instant --set block_seconds=0.5 --set epoch_seconds=10"
    with Devnet(tmp_path_factory.mktemp("net"), *options.split(), "--set", "lease_seconds=10") as net:
        yield net


@pytest.fixture
def person(tmp_path, net):
    return Person(tmp_path, net)


def test_a_program_that_cannot_start_on_the_folder_is_not_named(net, person, tmp_path):
    broken = later_build(tmp_path / "broken", BROKEN)
    for node in net.relays[0], net.hosts[0], net.gateway:
        assert "its store is odd" in person.run("upgrade", broken, "--dir", node.dir, status=1)
        assert (net.folder / "seen").read_text() != node.id
        assert not [*Path(node.dir).glob("rehearsal*"), *Path(node.dir).glob("programs")]
    same = later_build(tmp_path / "same", {})
    assert "no later release" in person.run("upgrade", same, "--dir", net.gateway.dir, status=1)
    assert "is no program" in person.run("upgrade", tmp_path, "--dir", net.gateway.dir, status=1)
    assert RELEASE in person.run("network", "upgrade", "0.1.0", "--dir", net.relays[0].dir, status=1)


def test_the_network_switches_and_those_who_are_off_or_late_follow(net, person, tmp_path):
    program, listed = later_build(tmp_path / "later"), [*net.relays, *net.hosts]

    def each(nodes, *words):
        with ThreadPoolExecutor(6) as pool:
            return "".join(pool.map(lambda node: person.run(*words, "--dir", node.dir), nodes))

    def runs_it(node):
        return (status := node.status())["release"] == LATER and status["ready"]

    assert "That carried" in each(listed[:6], "network", "upgrade", LATER)
    wait_for(lambda: all("upgrade" in node.status() for node in net.listing.nodes), 30, "the news")
    assert net.gateway.status()["upgrade"] == {"release": LATER, "switched": False, "ready": False}
    told = person.run("status", "--dir", net.gateway.dir)
    assert "hearthnet upgrade PROGRAM" in told and "0 of the 4 relays" in told
    assert "Operators who are not ready" in person.run("status", "--network", "--dir", net.relays[0].dir)

    # The gateway's installation breaks after it has passed.
    spoilt = later_build(tmp_path / "spoilt")
    each([net.gateway], "upgrade", spoilt)
    wait_for(lambda: net.gateway.status()["upgrade"]["ready"], 60, "the gateway's rehearsal")
    spoilt.write_text("#!/bin/sh\necho it is spoilt; exit 1")
    wait_for(lambda: "it is spoilt" in net.gateway.status()["progress"], 60, "another rehearsal")

    each([absent := net.hosts[-1]], "upgrade", program)
    net.kill(absent)
    with person.running("gateway", *person.join) as gateway:
        person.run("upgrade", program)
        each(listed[:-1], "upgrade", program)
        wait_for(lambda: all(map(runs_it, [person, *listed[:-1]])), 180, "the switch")
        # A link would be fetched again, from a ledger that is waiting for these very nodes.
        assert "--join" not in Path(f"/proc/{gateway.pid}/cmdline").read_text()
        assert LATER in person.run("status", "--network")  # The old command, on the new wire.
    net.restart(absent)  # It missed the switching block, and no relay speaks its wire format.
    net.kill(net.relays[0])
    net.restart(net.relays[0])
    with person.running("gateway", *person.join):
        wait_for(lambda: all(map(runs_it, [person, *listed])), 120, "the old commands to give way")

    assert f"switched to release {LATER}" in person.run("status", "--dir", net.gateway.dir, status=1)
    body = request(net, "Name a river.", max_tokens=20)
    with call(f"{net.gateway.url}/v1/chat/completions", 10, "", body) as reply:
        assert (reply.status, json.load(reply)["error"]["code"]) == (503, "upgrade_needed")
    each([net.gateway], "upgrade", program)
    wait_for(lambda: runs_it(net.gateway), 120, "the late gateway")
    assert [client_of(net).chat.completions.create(**body).choices[0].message.content] == reference(
        net, [body]
    )

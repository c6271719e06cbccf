"""The promises under the kernel's own partitions, which the lab's faults only imitate."""

import os
import shlex
import signal
import time

import pytest

from hearthnet.lab.checks import judge
from hearthnet.lab.devnet import wait_for
from hearthnet.lab.events import Writer
from hearthnet.lab.faults import Fault
from hearthnet.lab.history import History
from hearthnet.lab.listing import read_listing
from tests.end_to_end.namespaces import Internet, require_namespaces
from tests.lab.test_processes import OVERRUN_SECONDS

pytestmark = pytest.mark.real

NETWORK = "--relays 15 --byzantine 2 --hosts 15 --cheat swap=1 --cheat sleeper=1 --gateways 5"
HOOKS = {"cut": ("input", "output"), "deaf": ("input",), "mute": ("output",)}
LEAD_SECONDS, REST_SECONDS = 10, 25
# Kind, machines, seconds, impact.
SCENES = [
    ("cut", [0], 8, "major"),
    ("cut", [1], 30, "major"),
    ("cut", [2, 3], 30, "no_majority"),
    ("deaf", [0, 4], 30, "no_majority"),
    ("mute", [1, 2], 14, "major"),
    ("kill", [0, 1, 2, 3, 4], 2, "major"),
]


def nodes_of(machine):
    return read_listing(machine.home / "net").nodes


def strike(kind, machine):
    if kind == "kill":
        for node in nodes_of(machine):
            os.kill(node.pid, signal.SIGKILL)
    else:
        chains = (
            f"chain {hook} {{ type filter hook {hook} priority 0; {hook[0]}ifname wan drop; }};"
            for hook in HOOKS[kind]
        )
        machine.run(f"nft 'table ip cut {{ {' '.join(chains)} }}'").check_returncode()


def heal(kind, machine):
    if kind == "kill":
        for node in nodes_of(machine):
            machine.start(shlex.join(node.command))
    else:
        machine.run("nft delete table ip cut").check_returncode()


@pytest.mark.timeout(600)
def test_the_promises_hold_when_the_kernel_cuts_machines_off(tmp_path):
    require_namespaces()
    notes = Writer(tmp_path / "faults.jsonl")
    with Internet(tmp_path) as internet:
        machines = [internet.server(f"m{index}") for index in range(5)]
        addresses = ",".join(machine.address for machine in machines)
        for index, machine in enumerate(machines):
            machine.start(f"hearthnet devnet --dir net --machines {addresses} --machine {index} {NETWORK}")
        wait_for(lambda: all((each.home / "net/devnet.json").exists() for each in machines), 120, "the nodes")
        total = LEAD_SECONDS + 5 + sum(seconds + REST_SECONDS for _, _, seconds, _ in SCENES)
        histories = [machine.home / "net/history.jsonl" for machine in machines]
        for machine in machines:
            machine.start(f"hearthnet lab run calm --dir net --with seconds={total}")
        recorders = [machine.process for machine in machines]
        wait_for(lambda: all(path.stat().st_size for path in histories), 60, "the recorders")
        time.sleep(LEAD_SECONDS)
        for kind, victims, seconds, impact in SCENES:
            start = time.time()
            for index in victims:
                strike(kind, machines[index])
            time.sleep(seconds)
            notes.write(Fault(kind, tuple(machines[i].address for i in victims), start, time.time(), impact))
            for index in victims:
                heal(kind, machines[index])
            time.sleep(REST_SECONDS)
        for recorder in recorders:
            recorder.wait()
    notes.close()
    history = History.read(*histories, tmp_path / "faults.jsonl")
    history.tolerance = OVERRUN_SECONDS
    results = judge(history)
    assert len(history.closings) == len(machines)
    assert {name: result.examples for name, result in results.items() if result.violations} == {}
    assert results["outages_refuse"].cases and results["service_returns"].cases

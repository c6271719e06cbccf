"""Makes `moments.xz` for the release that runs it: every disk of one simulated network, at many moments.

    git worktree add ../release 8cf4654 && make -C ../release demo
    ../release/.venv-make/bin/python tests/release/record.py 0.2.0

0.1.0 is 707f28b, 0.3.0 is 46d3afd, 0.4.0 is 12d39c3e, 0.5.0 is 636448a9 and 0.6.0 is 25a1af8b.
`folders.tar.xz` holds three folders of that release's `hearthnet devnet`, killed after a conviction.
"""

import lzma
import sys
from functools import partial
from pathlib import Path

import msgspec

from hearthnet.crypto.signing import SigningKey
from hearthnet.host.core import Host
from hearthnet.ledger.records import Parameters, Standing
from hearthnet.models.request import Message, Request

(RELEASE,) = sys.argv[1:]
if FIRST := RELEASE == "0.1.0":
    from hearthnet.testbed.cheats import build_host
    from hearthnet.testbed.network import Network

    from hearthnet.ledger import disk
else:
    from hearthnet.lab.cheats import build_host
    from hearthnet.lab.network import Network
    from hearthnet.ledger.consensus import recovery
    from hearthnet.ledger.follow import disk
    from hearthnet.ledger.state.transactions import Decree, Restrict, encode_transaction

SNAPSHOT_BLOCKS = 16
# Of 13 honest hosts, five are enough for a jury, and too few for the network to be open.
HOSTS, SURVIVORS = (7, 2) if FIRST else (14, 5)


class Recorded(Network):
    seeds: list[bytes] = []  # noqa: RUF012

    def _new_key(self):
        key = super()._new_key()
        self.seeds.append(key.seed)
        return key


def build(index):
    return partial(build_host, "swap", set()) if index == 0 else Host


parameters = Parameters(epoch_seconds=30.0, snapshot_blocks=SNAPSHOT_BLOCKS, audit_rate=1.0)
network = Recorded(1, relays=6, hosts=HOSTS, parameters=parameters, build_host=build).start()
world, relays = network.world, [relay.ledger for relay in network.relays.values()]
blocks = {}


def furthest():
    return max(relays, key=lambda ledger: ledger.height)


def moment():
    roster = furthest().roster
    return {
        "time": world.time,
        "height": furthest().height,
        "verdicts": [roster.verdict_count, roster.verdict_chain],
        "dropped": [host.id for host in roster.hosts() if host.standing is Standing.DROPPED],
        "disks": {node: dict(machine.store.items) for node, machine in network.machines.items()},
    }


def note(height):
    """Keep the first moment of each stage of a block: how far its votes and commits have been written."""
    stores = [network.machines[relay].store for relay in network.relays]
    votes = [len(disk.JOURNAL.scan(store, height, height + 1)) for store in stores]
    committed = sum(ledger.height >= height for ledger in relays)
    if committed:
        stage = "committed by all" if committed == len(relays) else "committed by one"
    else:
        stage = {0: "", 1: "proposed"}.get(min(votes), "finalized by votes") if any(votes) else ""
    if stage and stage not in blocks.setdefault(height, {}):
        blocks[height][stage] = moment()
    return committed == len(relays)


kinds = {}
while len(kinds) < 5:
    height, before = furthest().height + 1, furthest().roster.image()
    for number in range(4 * height, 4 * height + 4) if height > SNAPSHOT_BLOCKS else ():
        network.ask(Request("standin", (Message("user", f"{number} why " * 30),), number, 24))
    assert world.run_until(partial(note, height), 10)
    after = furthest().roster.image()
    drops = [sum(node.standing is Standing.DROPPED for node in each.nodes) for each in (before, after)]
    for kind, due in {
        "before any snapshot": height == SNAPSHOT_BLOCKS - 2,
        "conviction": drops[1] > drops[0],
        "snapshot": drops[0] and height % SNAPSHOT_BLOCKS == 0,
        "after a snapshot": drops[0] and height % SNAPSHOT_BLOCKS == 1,
        "end of an epoch": drops[0] and after.epochs[-1].number > max(2, before.epochs[-1].number),
    }.items():
        if due:
            kinds.setdefault(kind, height)

moments = {f"{kind}, {stage}": at for kind, height in kinds.items() for stage, at in blocks[height].items()}
genesis, keys = network.genesis, {(key := SigningKey(seed)).id: key for seed in network.seeds}

# The first release knew no closing, and goes on with those who are left.
missing = list(network.hosts)[1 + SURVIVORS :]
for host in missing:
    network.machines[host].crash()
for name, seconds in (("closed", 20), ("closed for epochs", 150)):
    world.run(seconds)
    roster = furthest().roster
    assert FIRST or (roster.turnouts["standin"].spare < 0 if RELEASE == "0.2.0" else roster.closed)
    moments[name] = moment() | {"missing": missing}
for host in missing:
    network.restart(host)
world.run(40)

if not FIRST:
    voters = list(network.relays)[:3]
    for voter in voters:
        vote = Decree(furthest().time, Restrict(True))
        furthest().submit(encode_transaction(genesis.network(), keys[voter], vote))
    world.run(10)
    moments["a vote is open"] = moment() | {"voters": voters}

    gone = list(network.relays)[-2:]
    for relay in gone:
        network.machines[relay].crash()
    world.run(10)
    draft = recovery.propose(genesis, furthest().roster, furthest().height, gone, furthest().time + 10_000)
    for founder in genesis.founders:
        draft = recovery.signed(genesis, draft, keys[founder.id])
    recovery.install(genesis, network.machines[voters[0]].store, draft)
    moments["a recovery is signed"] = moment() | {"gone": gone}
    world.run(1)
    network.restart(voters[0])
    relays[0] = network.relays[voters[0]].ledger
    assert world.run_until(lambda: furthest().height > draft.after + 2 * SNAPSHOT_BLOCKS + 2, 150)
    moments["recovered"] = moment() | {"gone": gone}

record = {
    "seeds": network.seeds,
    "genesis": msgspec.json.encode(genesis),
    "network": genesis.network(),
    "moments": moments,
}
packed = lzma.compress(msgspec.msgpack.encode(record), preset=9)
(Path(__file__).parent / RELEASE / "moments.xz").write_bytes(packed)
print(*((name, at["height"], at["verdicts"][0]) for name, at in record["moments"].items()), sep="\n")

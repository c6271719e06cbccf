"""Makes `0.6.0/divided.xz`: every disk of a simulated network whose jurors a lot divides among four models.

    git worktree add ../release 25a1af8b && make -C ../release tools
    ../release/.venv-make/bin/python tests/release/record_divided.py

Members hold the models that they serve or drew. Three in seven have room for all the others but "rare".
"""

import lzma
from functools import partial
from pathlib import Path

import msgspec
from msgspec.structs import replace

from hearthnet.audit.abstention import Abstention
from hearthnet.host.core import Host
from hearthnet.lab.cheats import build_host
from hearthnet.lab.network import Network
from hearthnet.ledger.follow import disk
from hearthnet.ledger.records import Parameters, Standing
from hearthnet.models.request import Message, Request
from hearthnet.models.standin import STANDIN

HOSTS, SNAPSHOT_BLOCKS = 24, 16
MODELS = (STANDIN, *(replace(STANDIN, name=name) for name in ("second", "third", "rare")))


class Recorded(Network):
    seeds: list[bytes] = []  # noqa: RUF012

    def _new_key(self):
        key = super()._new_key()
        self.seeds.append(key.seed)
        return key


def build(index):
    return partial(build_host, "swap", set()) if index == 0 else Host


def lacking(index, host):
    roster = host.ledger.roster
    node = roster.nodes[host.key.id]
    unheld = {name for name, pool in roster.pools.items() if node.number not in pool and name != node.model}
    return unheld if index % 7 < 4 else unheld & {"rare"}


parameters = Parameters(epoch_seconds=30.0, snapshot_blocks=SNAPSHOT_BLOCKS, audit_rate=1.0, jury_size=4)
network = Recorded(1, relays=6, hosts=HOSTS, parameters=parameters, models=MODELS, build_host=build).start()
for index, host in enumerate(network.hosts.values()):
    Abstention(host.ledger, host.key, partial(lacking, index, host))
relays, blocks = [relay.ledger for relay in network.relays.values()], {}


def furthest():
    return max(relays, key=lambda ledger: ledger.height)


def dropped():
    return [host.id for host in furthest().roster.hosts() if host.standing is Standing.DROPPED]


def moment():
    roster = furthest().roster
    assert len(roster.pools[STANDIN.name]) < HOSTS // 2 > len(roster.pools["rare"])
    return {
        "time": network.world.time,
        "height": furthest().height,
        "verdicts": [roster.verdict_count, roster.verdict_chain],
        "dropped": dropped(),
        "disks": {node: dict(machine.store.items) for node, machine in network.machines.items()},
    }


def note(height):
    """Keep the first moment of each stage of a block, as `record.py` does."""
    stores = [network.machines[relay].store for relay in network.relays]
    votes = [len(disk.JOURNAL.scan(store, height, height + 1)) for store in stores]
    if committed := sum(ledger.height >= height for ledger in relays):
        stage = "committed by all" if committed == len(relays) else "committed by one"
    else:
        stage = {0: "", 1: "proposed"}.get(min(votes), "finalized by votes") if any(votes) else ""
    if stage and stage not in blocks.setdefault(height, {}):
        blocks[height][stage] = moment()
    return committed == len(relays)


kinds = {}
while len(kinds) < 3:
    height, epoch, before = furthest().height + 1, furthest().roster.epoch.number, dropped()
    for number in range(4 * height, 4 * height + 4) if epoch > 1 else ():
        network.ask(Request(STANDIN.name, (Message("user", f"{number} why " * 30),), number, 24))
    assert network.world.run_until(partial(note, height), 10) and height < 200
    for kind, due in {
        "first epoch": height == 8,
        "conviction": dropped() != before,
        "end of an epoch": before and furthest().roster.epoch.number > epoch,
    }.items():
        if due:
            kinds.setdefault(kind, height)

record = {
    "seeds": network.seeds,
    "genesis": msgspec.json.encode(network.genesis),
    "network": network.genesis.network(),
    "moments": {
        f"{kind}, {stage}": at for kind, height in kinds.items() for stage, at in blocks[height].items()
    },
}
packed = lzma.compress(msgspec.msgpack.encode(record), preset=9)
(Path(__file__).parent / "0.6.0" / "divided.xz").write_bytes(packed)
print(*((name, at["height"], at["verdicts"][0]) for name, at in record["moments"].items()), sep="\n")
print({name: len(pool) for name, pool in furthest().roster.pools.items()})

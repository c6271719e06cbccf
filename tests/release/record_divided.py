"""Makes `0.6.0/divided.xz`: every disk of a simulated network whose jurors a lot divides among four models.

    git worktree add ../release 25a1af8b && make -C ../release tools
    ../release/.venv-make/bin/python tests/release/record_divided.py

Members hold the models that they serve or drew. Three in seven have room for all the others but "rare".
"""

from functools import partial

from msgspec.structs import replace
from recorder import Recorded

from hearthnet.audit.abstention import Abstention
from hearthnet.ledger.records import Parameters
from hearthnet.models.standin import STANDIN

HOSTS, SNAPSHOT_BLOCKS = 24, 16
MODELS = (STANDIN, *(replace(STANDIN, name=name) for name in ("second", "third", "rare")))


def lacking(index, host):
    roster = host.ledger.roster
    node = roster.nodes[host.key.id]
    unheld = {name for name, pool in roster.pools.items() if node.number not in pool and name != node.model}
    return unheld if index % 7 < 4 else unheld & {"rare"}


parameters = Parameters(epoch_seconds=30.0, snapshot_blocks=SNAPSHOT_BLOCKS, audit_rate=1.0, jury_size=4)
network = Recorded(hosts=HOSTS, parameters=parameters, models=MODELS).start()
for index, host in enumerate(network.hosts.values()):
    Abstention(host.ledger, host.key, partial(lacking, index, host))
furthest, dropped = network.furthest, network.dropped

kinds = {}
while len(kinds) < 3:
    height, epoch, before = furthest().height + 1, furthest().roster.epoch.number, dropped()
    network.record_block(height, with_queries=epoch > 1)
    pools = furthest().roster.pools
    assert height < 200 and len(pools[STANDIN.name]) < HOSTS // 2 > len(pools["rare"])
    for kind, due in {
        "first epoch": height == 8,
        "conviction": dropped() != before,
        "end of an epoch": before and furthest().roster.epoch.number > epoch,
    }.items():
        if due:
            kinds.setdefault(kind, height)

network.save("0.6.0/divided.xz", network.stages(kinds))
print({name: len(pool) for name, pool in furthest().roster.pools.items()})

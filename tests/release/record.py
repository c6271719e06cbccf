"""Makes `moments.xz` for the release that runs it: every disk of one simulated network, at many moments.

    git worktree add ../release 8cf4654 && make -C ../release demo
    ../release/.venv-make/bin/python tests/release/record.py 0.2.0

0.1.0 is 707f28b, 0.3.0 is 46d3afd, 0.4.0 is 12d39c3e, 0.5.0 is 636448a9, 0.6.0 is 25a1af8b and 0.7.0
is e990cdb1. `folders.tar.xz` holds three folders of that release's `hearthnet devnet`, killed after a
conviction.
"""

import sys

from recorder import FIRST, Recorded

from hearthnet.crypto.signing import SigningKey
from hearthnet.ledger.records import Parameters, Standing

(RELEASE,) = sys.argv[1:]
if not FIRST:
    from hearthnet.ledger.consensus import recovery
    from hearthnet.ledger.state.transactions import Decree, Restrict, encode_transaction

SNAPSHOT_BLOCKS = 16
# Of 13 honest hosts, five are enough for a jury, and too few for the network to be open.
HOSTS, SURVIVORS = (7, 2) if FIRST else (14, 5)

parameters = Parameters(epoch_seconds=30.0, snapshot_blocks=SNAPSHOT_BLOCKS, audit_rate=1.0)
network = Recorded(hosts=HOSTS, parameters=parameters).start()
world, furthest, moment = network.world, network.furthest, network.moment

kinds = {}
while len(kinds) < 5:
    height, before = furthest().height + 1, furthest().roster.image()
    network.record_block(height, with_queries=height > SNAPSHOT_BLOCKS)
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

moments = network.stages(kinds)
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
    assert world.run_until(lambda: furthest().height > draft.after + 2 * SNAPSHOT_BLOCKS + 2, 150)
    moments["recovered"] = moment() | {"gone": gone}

network.save(f"{RELEASE}/moments.xz", moments)

"""Makes `0.6.0/bodies.xz`: a simulated network's disks, with the body of every block that they hold.

    git worktree add ../release 25a1af8b && make -C ../release tools
    ../release/.venv-make/bin/python tests/release/record_bodies.py

That release stored a block's body in place of its effects if those were over 512 KiB. That takes thousands of
hosts, so a test makes the same exchange in a small network's stores.
"""

from msgspec.structs import replace
from recorder import Recorded

from hearthnet.crypto.signing import SigningKey
from hearthnet.ledger.consensus import recovery
from hearthnet.ledger.consensus.chain import Chain
from hearthnet.ledger.follow.blocks import Body
from hearthnet.ledger.records import Parameters
from hearthnet.models.standin import STANDIN
from hearthnet.net.wire import encode

bodies, commit = {}, Chain.commit


def keep_body(chain, block, outcome):
    if isinstance(block.content, Body):
        bodies[block.head.height] = encode(block.content)
    commit(chain, block, outcome)


Chain.commit = keep_body
parameters = Parameters(epoch_seconds=30.0, snapshot_blocks=1024, audit_rate=1.0, jury_size=8)
network = Recorded(hosts=24, parameters=parameters, models=(STANDIN, replace(STANDIN, name="second"))).start()
world, furthest, hosts, relays = network.world, network.furthest, list(network.hosts), list(network.relays)

# A conviction, newcomers, an outage of hosts, a halt, their return, and a recovery.
while not network.dropped():
    network.record_block(furthest().height + 1, with_queries=True)
newcomers = [network.join() for _ in range(4)]
world.run(40)
for host in (*hosts[16:], *newcomers):
    network.machines[host].crash()
world.run(20)
for relay in relays:
    network.machines[relay].crash()
world.run(30)
for relay in relays:
    network.restart(relay)
world.run(220)
for host in hosts[16:]:
    network.restart(host)
world.run(40)
for relay in (gone := relays[-2:]):
    network.machines[relay].crash()
world.run(10)
draft = recovery.propose(
    network.genesis, furthest().roster, furthest().height, gone, furthest().time + 10_000
)
keys = {(key := SigningKey(seed)).id: key for seed in network.seeds}
for founder in network.genesis.founders:
    draft = recovery.signed(network.genesis, draft, keys[founder.id])
recovery.install(network.genesis, network.machines[relays[0]].store, draft)
world.run(1)
network.restart(relays[0])
assert world.run_until(lambda: furthest().height > draft.after + 20, 150)

moment = network.moment() | {"gone": gone, "bodies": bodies}
for host in newcomers:
    del moment["disks"][host]
network.save("0.6.0/bodies.xz", {"recovered": moment})

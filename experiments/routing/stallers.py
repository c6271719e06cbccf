"""Stallers among whole simulated nodes, with link delays and lying relays: journal/complaints-at-doors.md.

Every query is a short first turn, from a gateway that knows nothing of the hosts.
"""

import argparse
from collections import Counter
from functools import cache, partial
from itertools import pairwise
from random import Random

from hearthnet.host.core import Host
from hearthnet.lab.bench.workload import prose
from hearthnet.lab.byzantine.paths import MeddlingForwarder
from hearthnet.lab.cheats import build_host
from hearthnet.lab.delays import link_delay
from hearthnet.lab.network import Network
from hearthnet.lab.peak import COLLUDING
from hearthnet.ledger.records import Parameters
from hearthnet.models.request import Message, Request
from hearthnet.models.standin import STANDIN

# A host's first turns a second, at the peak.
RATE = 0.2


def run(cheat, seed, hosts, relays, warmup, seconds):
    lot = Random(seed)
    cheats = lot.sample(range(hosts), round(COLLUDING * hosts))
    network = Network(
        seed,
        relays,
        hosts,
        hosts // 2,
        parameters=Parameters(audit_rate=0.0, committee_seats=4),
        build_host=lambda index: partial(build_host, cheat, set()) if index in cheats else Host,
    )
    world, users = network.start().world, list(network.gateways.values())
    world.delay = cache(lambda sender, receiver: link_delay(lot.random()))
    for relay in lot.sample(list(network.relays), int(COLLUDING * relays)):
        network.relays[relay].forwarder = MeddlingForwarder(network.machines[relay])
    readings, start = [], world.time
    while world.time < start + warmup + seconds:
        number, user = len(readings), lot.choice(users)
        for host in network.hosts:
            user.client.health._peers.pop(host, None)
        text = prose(f"{seed} {number}", lot.choice((100, 400)))
        readings.append(network.ask(Request(STANDIN.name, (Message("user", text),), number, 2), None, user))
        world.run(lot.expovariate(RATE * hosts))
    network.finish(*readings)
    stallers = {list(network.hosts)[index] for index in cheats}
    return network, stallers, [each for each in readings if each.asked > start + warmup]


def passes_before(reading, stallers):
    """How often doors had turned the query away when a staller read it, if one did."""
    steps, passes = reading.query.trace.steps, 0
    for step, after in pairwise(steps):
        if after.cause == "host_busy":
            passes += 1
        elif step.host in stallers and step.cause != "host_busy":
            return passes
    return None


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cheat", default="brag+picky+haggle")
    parser.add_argument("--seeds", nargs="+", type=int, default=[1])
    parser.add_argument("--quick", action="store_true")
    given, waits, met = parser.parse_args(), [], Counter()
    for seed in given.seeds:
        _, stallers, readings = run(given.cheat, seed, *((8, 7, 0, 5) if given.quick else (40, 15, 70, 70)))
        waits += [each.pieces[0][0] - each.asked for each in readings]
        met.update(passes_before(each, stallers) for each in readings)
    points = (f"{sorted(waits)[int(rank * len(waits))]:.2f}" for rank in (0.5, 0.9, 0.97, 0.99))
    print(f"p50 p90 p97 p99: {' '.join(points)}; queries by their passes before a staller: {dict(met)}")


if __name__ == "__main__":
    main()

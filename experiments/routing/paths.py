"""What the relays alone add to a first token, and the bytes that they send: journal/the-middle-relay.md.

Whole nodes run in the simulated world, with the peak's link delays and slow relays. Hosts are instant, and
each gateway asks about ten times.
"""

import argparse
from collections import Counter
from functools import cache
from math import inf
from random import Random

from hearthnet.gateway.outcome import Completion
from hearthnet.lab.bench.workload import prose
from hearthnet.lab.byzantine.paths import MeddlingForwarder
from hearthnet.lab.delays import SLOW_RELAY_DELAY, SLOW_RELAY_SHARE, link_delay
from hearthnet.lab.network import Network
from hearthnet.lab.peak import COLLUDING
from hearthnet.ledger.records import Parameters
from hearthnet.models.request import Message, Request
from hearthnet.models.standin import STANDIN
from hearthnet.net.wire import PATHS
from hearthnet.overlay.wire import cells

TROUBLES = ("none", "crashed", "silent", "liars")
# These die as the run begins, and stay listed. It is 12 minutes of the peak's churn at once.
DEAD_SHARE = 0.02
# The first takes three paths, and the second two.
PROMPT_TOKENS = (100, 3000)
SECONDS = 60


def run(seed, trouble, relays, gateways, waits, counts):
    parameters = Parameters(audit_rate=0.0, committee_seats=4)
    network, lot = (
        Network(seed, relays, relays // 2, gateways, profile="instant", parameters=parameters),
        Random(seed),
    )
    world, ips = network.start().world, {network.machines[relay].ip for relay in network.relays}
    seated = network.gateway.ledger.roster.epoch.votes()
    plain = [relay for relay in network.relays if relay not in seated]
    slow = {network.machines[relay] for relay in lot.sample(plain, round(SLOW_RELAY_SHARE * relays))}
    world.delay = cache(lambda sender, _: link_delay(lot.random()) + SLOW_RELAY_DELAY * (sender in slow))
    for nodes in ([relay for relay in plain if network.machines[relay] in slow], list(network.gateways)):
        for node in nodes:  # So that their links are timed again.
            network.restart(node)
        world.run(25)
    for relay in lot.sample(plain, round((COLLUDING if trouble == "liars" else DEAD_SHARE) * relays)):
        machine = network.machines[relay]
        if trouble == "liars":
            network.relays[relay].forwarder = MeddlingForwarder(machine)
        elif trouble != "none":
            (machine.crash if trouble == "crashed" else machine.pause)()

    def tap(machine, link, message):
        counts["shares"] += message[:2] == cells.OPEN
        counts["bytes"] += len(message) * (message[0] == PATHS and link.address in ips)

    world.tap, users, readings = tap, list(network.gateways.values()), []
    for number in range(10 * gateways):
        tokens = lot.choice(PROMPT_TOKENS)
        request = Request(STANDIN.name, (Message("user", prose(f"{seed} {number}", tokens)),), number, 2)
        readings.append((tokens, network.ask(request, None, lot.choice(users))))
        world.run(lot.expovariate(10 * gateways / SECONDS))
    for tokens, reading in readings:
        network.finish(reading)
        done = isinstance(reading.endings[0], Completion)
        waits[tokens].append(reading.pieces[0][0] - reading.asked if done else inf)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--troubles", nargs="+", choices=TROUBLES, default=TROUBLES)
    parser.add_argument("--seeds", nargs="+", type=int, default=[11, 12, 13])
    parser.add_argument("--quick", action="store_true")
    given = parser.parse_args()
    for trouble in ["liars"] if given.quick else given.troubles:
        waits, counts = {tokens: [] for tokens in PROMPT_TOKENS}, Counter()
        for seed in given.seeds[: 1 if given.quick else None]:
            run(seed, trouble, *((12, 2) if given.quick else (100, 300)), waits, counts)
        queries, line = sum(map(len, waits.values())), f"{trouble:8}"
        for tokens, each in waits.items():
            points = (f"{sorted(each)[int(rank * len(each))]:.2f}" for rank in (0.5, 0.9, 0.99, 0.999))
            line += f" | {tokens} tokens, p50 p90 p99 p99.9: {' '.join(points)}, failed {each.count(inf)}"
        print(f"{line} | {counts['shares'] / queries:.2f} shares, {counts['bytes'] / queries / 1000:.1f} KB")


if __name__ == "__main__":
    main()

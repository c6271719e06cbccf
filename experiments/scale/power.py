"""The peak's power cut in virtual time: what the return waits for when no one is short of CPU. Linux.

    python experiments/scale/power.py --seed 1 --cuts 8

Whole relays, hosts and gateways run with the peak's delays, liars and slow relays. A fiftieth of the relays
are destroyed, and 36% lose power for 30 s, and start again within 2.5 s of each other. Each cut begins from a
copy of the same network, and prints seconds from the first start. Votes have cheap signatures, and links no
cipher. At full size the network takes three minutes to start, and each cut as long.
"""

import argparse
import gc
import json
import os
from functools import cache, partial
from math import ceil
from random import Random
from statistics import median
from types import SimpleNamespace

from hearthnet.crypto import signing
from hearthnet.gateway.outcome import Completion, Options
from hearthnet.lab.byzantine import ByzantineRelay
from hearthnet.lab.delays import SLOW_RELAY_DELAY, link_delay
from hearthnet.lab.ledgersim.cheap import CHEAP
from hearthnet.lab.network import Network
from hearthnet.ledger.follow.tracker import Tracker
from hearthnet.ledger.records import Parameters
from hearthnet.models.request import Message, Request
from hearthnet.net import link
from hearthnet.relay.core import Relay

STEP = 0.05
SPREAD_SECONDS = 2.5


class Plain:
    """A handshake of as many trips, with no cipher."""

    hash = b""

    def __init__(self, prologue, seed, static):
        self.dialler = hasattr(static, "public_bytes")
        self.read = self.write = lambda *_: b"-"

    def split(self):
        return [SimpleNamespace(encrypt=lambda _, data, __: data, decrypt=lambda _, data, __: data)] * 2


def cheapen():
    Tracker.scheme, link.Handshake = CHEAP, Plain
    for name in ("crypto_sign", "crypto_sign_open", "crypto_sign_ed25519_pk_to_curve25519"):
        setattr(signing.bindings, name, cache(getattr(signing.bindings, name)))


def build(seed, relays):
    liars = set(Random(seed).sample(range(relays), relays * 15 // 100))
    network = Network(
        seed,
        relays,
        hosts=relays,
        gateways=min(60, relays * 3 // 5),
        parameters=Parameters(committee_seats=relays // 2 + 1),
        build_relay=lambda index: ByzantineRelay if index in liars else Relay,
    )
    slow, delays = {network.machines[relay] for relay in list(network.keys)[10:relays:20]}, {}

    def delay(sender, receiver):
        if (pair := (sender, receiver)) not in delays:
            delays[pair] = link_delay(network.world.random.random()) + SLOW_RELAY_DELAY * (sender in slow)
        return delays[pair]

    network.world.delay = delay
    for node in network.keys:
        network.restart(node)
    network.world.run(30)
    return network


def halt(network, seed):
    """Returns the relays that are to start again."""
    world, random = network.world, Random(seed)
    world.random.seed(seed)
    world.run(8 * random.random())
    seats = next(iter(network.relays.values())).ledger.chain.seat_of
    count = len(network.relays)
    while True:
        down = random.sample(list(network.relays), ceil(0.38 * count))
        if 3 * sum(relay in seats for relay in down) > len(seats):
            break
    for relay in down:
        network.machines[relay].crash()
        del network.relays[relay]
    world.isolate(network.machines[relay] for relay in down[: count // 50])
    world.run(30)
    return down[count // 50 :]


def restart(network, down, seconds, each_step=lambda: None):
    world, began, readings = network.world, network.world.time, []
    halted = max(relay.ledger.height for relay in network.relays.values())
    for relay in down:
        world.at(began + SPREAD_SECONDS * world.random.random(), partial(network.restart, relay))
    blocks, votes, leases, ready = {}, {}, {}, {}
    for step in range(round(seconds / STEP)):
        world.run(STEP)
        each_step()
        now = round(world.time - began, 2)
        for name, relay in network.relays.items():
            blocks.setdefault(max(halted, relay.ledger.height), now)
            if name in down and relay.ledger.member and relay.ledger.member.core.voting:
                votes.setdefault(name, now)
            if name not in leases and relay.ledger.leased() and relay.ready:
                leases.setdefault(name, now)
        for number, gateway in enumerate(network.gateways.values()):
            if gateway.ready:
                ready.setdefault(number, now)
            if (step + number) % 20 == 0:
                request = Request("standin", (Message("user", f"Query {step}."),), seed=step, max_tokens=4)
                readings.append(network.ask(request, Options(deadline=60), gateway))
        if len(ready) == len(network.gateways) and now > max(ready.values()) + 3:
            break
    done = [it for it in readings if it.endings and isinstance(it.endings[0], Completion)]
    refused = [it.asked - began for it in readings if it.endings and it not in done]
    served = [it.pieces[0][0] - began for it in done if it.pieces and it.asked - began > max([0, *refused])]
    return {
        "first_vote": min(votes.values(), default=None),
        "median_vote": median(votes.values() or [0]),
        "blocks": [at for height, at in sorted(blocks.items()) if height > halted][:6],
        "median_relay": median(leases.values() or [0]),
        "median_gateway": median(ready.values() or [0]),
        "last_gateway": max(ready.values(), default=None),
        "service": round(min(served, default=99), 2),
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--cuts", type=int, default=4)
    parser.add_argument("--relays", type=int, default=300, help="half of them have seats")
    parser.add_argument("--quick", action="store_true")
    args = parser.parse_args()
    gc.disable()
    cheapen()
    whole = build(args.seed, 10 if args.quick else args.relays)
    for cut in range(1 if args.quick else args.cuts):
        if not os.fork():
            print(json.dumps(restart(whole, halt(whole, 100 * args.seed + cut), 25)), flush=True)
            os._exit(0)
        assert not os.wait()[1]

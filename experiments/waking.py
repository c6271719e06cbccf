"""Simulated seconds from the end of an outage until every gateway serves. See journal/after-a-halt.md.

Half of the relays are paused for 35 s, and one more is dead. Those that wake may be held up once more.
"""

import sys
from statistics import median

from hearthnet.lab.network import Network
from hearthnet.ledger.refusals import refusal


def seconds_to_serve(seed: int, relays: int, held_up: float) -> float:
    network = Network(seed, relays, 12, 8).start()
    world, machines = network.world, [network.machines[relay] for relay in network.relays]
    ledgers = [gateway.ledger for gateway in network.gateways.values()]

    def pause(seconds: float) -> None:
        for machine in machines[: relays // 2]:
            machine.pause()
        world.run(seconds)
        for machine in machines[: relays // 2]:
            machine.resume()

    world.run(20)
    machines[-1].pause()
    pause(35)
    began = world.time
    world.run(0.1)
    pause(held_up)
    assert world.run_until(
        lambda: all(it.leased() and not refusal(it.roster, "standin") for it in ledgers), 60
    )
    return world.time - began


if __name__ == "__main__":
    quick = "--quick" in sys.argv
    for case in [(10, 0)] if quick else [(10, 0), (10, 3), (20, 3)]:
        times = [seconds_to_serve(seed, *case) for seed in range(1 if quick else 20)]
        print("{} relays, held up {} s:".format(*case), f"{median(times):.1f} s, worst {max(times):.1f}")

"""What the shortest safe list of relays costs: hours a day halted, where relays sleep at night.

It plays days on the ledger's real state machine, as `lab run days` does for hosts. Colluders are 15%
of the relays and never sleep. The honest ones go to sleep in a fixed random order, and half say so. The
ledger is halted while no quorum of its seats is up.

    python experiments/committee/nights.py [PEAK ...]
"""

import math
import sys
from random import Random

from hearthnet.lab.ledgersim.town import COLLUDING, DAY, EPOCH_SECONDS, Town
from hearthnet.ledger.records import quorum_of


def chance_of_a_third(seats, listed, colluders):
    thirds = range(-(-seats // 3), min(seats, colluders) + 1)
    ways = sum(math.comb(colluders, n) * math.comb(listed - colluders, seats - n) for n in thirds)
    return ways / math.comb(listed, seats)


def day(peak, lowest, steps):
    """Hours halted, and the best odds that a draw gave colluders. A share `lowest` is up at midnight."""
    town = Town(Random(1), peak, 6, 0)
    colluders = int(COLLUDING * peak)
    honest, halted, worst = town.relays[colluders:], 0, 0.0
    town.lot.shuffle(honest)
    for step in range(steps):
        awake = round(peak * (lowest + (1 - lowest) * (1 + math.cos(2 * math.pi * step / DAY)) / 2))
        town.start(honest[: awake - colluders])
        town.stop(honest[awake - colluders :], orderly=0.5)
        seats = town.roster.epoch.committee
        if sum(seat.id in town.up for seat in seats) < quorum_of(len(seats)):
            halted += 1
            continue
        town.step(EPOCH_SECONDS / 2 + 4)
        town.step(EPOCH_SECONDS / 2)
        listed = len(town.roster.relay_numbers)
        worst = max(
            worst, chance_of_a_third(min(len(town.roster.epoch.committee), listed), listed, colluders)
        )
    return 24 * halted / DAY, worst


if __name__ == "__main__":
    quick = "--quick" in sys.argv
    for peak in [20] if quick else [int(word) for word in sys.argv[1:]] or [100, 300, 400, 1000]:
        for lowest in (0.7, 0.6, 0.5, 0.4):
            hours, worst = day(peak, lowest, 2 if quick else DAY)
            print(
                f"{peak} relays, {lowest:.0%} up at night: {hours:.1f} h halted, odds {worst:.1e}", flush=True
            )

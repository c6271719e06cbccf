"""What the minute costs in which all texts' slots begin to move, by how long the whole move takes.

    python experiments/routing/redraw.py --traffic peak:age=7200 --hosts 80 --seconds 60 --rules all:MOVE=450

It takes the options of `compare.py`. The simulator has no epochs, so texts get a seed as the warm-up ends.
"""

from math import inf

import compare
from msgspec.structs import replace

from hearthnet.ledger.bulletin import MOMENTS, SEED_BYTES, Deal, Listing

compare.network.MOVE = inf
_run = compare.Simulation.run


def run(simulation):
    network, seconds = simulation.network, compare.network.MOVE
    ledger, start = network.ledger, network.ledger.time + 1000 * simulation._warmup

    def deal_at(entry, time, *_):
        moment = MOMENTS * (time - start) / (1000 * seconds) if seconds else MOMENTS
        return Deal(entry.tag, entry.seed, moment if entry.seed else MOMENTS)

    def deal():
        seed = bytes(SEED_BYTES)
        ledger.advance([replace(each, seed=seed) for each in ledger.roster.bulletin.values()])

    Listing.deal_at = deal_at
    if seconds < inf:
        network.runtime.call_later(simulation._warmup, deal)
    return _run(simulation)


compare.Simulation.run = run

if __name__ == "__main__":
    compare.main()

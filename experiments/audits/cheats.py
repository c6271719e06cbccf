"""Is each of the lab's cheats that returns wrong text dropped? Whole nodes, on the stand-in, with defaults.

    python experiments/audits/cheats.py [--hosts 6 50] [--seeds 2] [--jobs 4] [KIND...]

Six hosts are a club whose people each run a relay too. Among more, 15% collude.
"""

import argparse
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product

from hearthnet.gateway.outcome import Completion
from hearthnet.host.core import Host
from hearthnet.lab.cheats import build_host
from hearthnet.lab.cheats.adversary import MOLE_EPOCH
from hearthnet.lab.network import Network
from hearthnet.ledger.records import Standing
from hearthnet.ledger.thresholds import colluders_among
from hearthnet.models.request import Message, Request
from hearthnet.models.standin import STANDIN, reference

KINDS = (
    *("swap", "partial", "junk", "truncate", "abort", "boast", "junk+quits", "swap+hangs", "swap+mute"),
    *("sleeper+swap", "rare+swap", "rare+partial", "long+swap", "wary+swap", "mole+swap", "swap+discreet"),
)
# A mole begins in the fifth epoch.
SECONDS = 3900
# One alone never asks the hosts of its entries' operators.
GATEWAYS = 4


def play(kind, hosts, seed, rate=1):
    colluders, count = set(), max(1, colluders_among(hosts))
    network = Network(
        seed,
        min(hosts, 10),
        hosts,
        GATEWAYS,
        shared_operators=hosts == 6,
        build_host=lambda index: partial(build_host, kind, colluders) if index < count else Host,
    ).start()
    colluders.update(list(network.hosts)[:count])
    ledger, readings, punished = next(iter(network.relays.values())).ledger, [], set()
    for second in range(SECONDS):
        out = {each.id: each.standing for each in ledger.roster.hosts() if each.standing != Standing.VERIFIED}
        punished |= out.keys()
        if (dropped := sum(out.get(each) is Standing.DROPPED for each in colluders)) == count:
            break
        for _ in range(rate * ("mole" not in kind or ledger.roster.epoch.number >= MOLE_EPOCH)):
            words = f"{len(readings)} why " * (3000 if "long" in kind else 30)
            request = Request(STANDIN.name, (Message("user", words),), second, 60)
            readings.append(network.ask(request, gateway=list(network.gateways.values())[second % GATEWAYS]))
        network.world.run(1)
    whole = [each for each in readings if each.endings and isinstance(each.endings[0], Completion)]
    wrong = sum(each.text != true_text(each.request) for each in whole)
    failed = sum(each.auditor.counters["audit_failed"] for each in network.gateways.values())
    return (
        f"{kind}, {hosts} hosts, seed {seed}: {dropped} of {count} dropped in {second} s; "
        f"{wrong} of {len(readings)} answers wrong; {len(punished & colluders)} cheats and "
        f"{len(punished - colluders)} honest hosts punished; {failed} audits failed"
    )


def true_text(request):
    return b"".join(token.text for token in reference(STANDIN, request).tokens).decode()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kinds", nargs="*", default=KINDS)
    parser.add_argument("--hosts", type=int, nargs="+", default=[6, 50])
    parser.add_argument("--seeds", type=int, default=2)
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--rate", type=int, default=1, help="queries a second")
    parser.add_argument("--quick", action="store_true")
    args = parser.parse_args()
    seeds = range(1, args.seeds + 1)
    runs = [("junk", 6, 1)] if args.quick else product(args.kinds, args.hosts, seeds, [args.rate])
    with ProcessPoolExecutor(args.jobs) as pool:
        for line in pool.map(play, *zip(*runs, strict=True)):
            print(line, flush=True)

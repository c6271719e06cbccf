"""What it costs if a gateway audits more of uninvited hosts' answers while it has no open case.

    python experiments/audits/idle_audits.py --gateways 4 60 --loads 0.1 0.6 1

Six members and some honest uninvited hosts, whose keys count as old, get three minutes of the peak's `loads`.
Run it from the project's root. journal/bugs/aged-keys-spoil-a-quiet-network.md has the results.
"""

import argparse
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product
from pathlib import Path
from unittest.mock import patch

from msgspec.structs import replace

sys.path.insert(0, str(Path(__file__).parents[2]))

from hearthnet.audit import lottery
from hearthnet.audit.auditor import Auditor
from hearthnet.lab.network import Network
from hearthnet.ledger import jury
from hearthnet.ledger.records import Age
from hearthnet.ledger.state.ageing import CHECKED_LEAD
from hearthnet.models.request import Message
from tests.gateway.test_checked_load import endings


def checked_lead(auditor, when, host, *rest, **options):
    """An uninvited host's answer must pass jurors "always", or while the gateway is "idle"."""
    node = auditor._ledger.roster.nodes.get(host)
    checked = node and not node.member and (when == "always" or not auditor.open_cases)
    return Auditor.lead_for(auditor, host, *rest, **options) or (CHECKED_LEAD if checked else 0)


@patch.dict("hearthnet.ledger.state.ageing._LEADS", dict.fromkeys(Age, 0))
@patch.object(jury, "NEWCOMER_MS", 0)
def play(gateways, load, rate, seconds, uninvited, length, check):
    network, readings = Network(5, 4, 6, gateways, shared_operators=True).start(), []
    for _ in range(uninvited):
        network.join()
    network.world.run(60)
    auditors = [gateway.auditor for gateway in network.gateways.values()]
    lottery.IDLE_RATE = rate
    for auditor in auditors if check else ():
        auditor.lead_for = partial(checked_lead, auditor, check)

    def ask(request, *rest):
        messages = (Message("user", request.messages[0].content * length),)
        readings.append(Network.ask(network, replace(request, messages=messages), *rest))
        return readings[-1]

    network.ask = ask
    ended = dict(endings(network, load, seconds))
    waits = sorted(each.pieces[0][0] - each.asked for each in readings if each.pieces)
    return (
        f"{gateways} gateways, load {load}, rate {rate}: {ended}, "
        f"{sum(each.counters['audit_cases'] for each in auditors)} audits, "
        f"p99 {waits[99 * len(waits) // 100]:.1f} s"
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gateways", type=int, nargs="+", default=[4])
    parser.add_argument("--loads", type=float, nargs="+", default=[0.6])
    parser.add_argument("--uninvited", type=int, default=14)
    parser.add_argument("--rates", type=float, nargs="+", default=[0.1, 1])
    parser.add_argument("--length", type=int, default=1, help="of prompts, in thousands of tokens")
    parser.add_argument("--check", choices=("idle", "always"), help="when they must pass jurors")
    parser.add_argument("--quick", action="store_const", const=2, default=180, dest="seconds")
    args = parser.parse_args()
    fixed = [args.seconds], [args.uninvited], [args.length], [args.check]
    runs = product(args.gateways, args.loads, args.rates, *fixed)
    with ProcessPoolExecutor(len(args.rates)) as pool:
        for line in pool.map(play, *zip(*runs, strict=True)):
            print(line, flush=True)

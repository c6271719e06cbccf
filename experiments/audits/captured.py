"""Cures that were tried for colluders who gather in one model's pool. Run it from the project's root.

    python experiments/audits/captured.py --members 200 --models 4 8 --present 100 60

It counts the seats of the real ledger's juries. Colluders are 15% of the peak. The figures after the bar are
those of `pools.py`.
"""

import argparse
import sys
from contextlib import nullcontext
from dataclasses import replace
from itertools import product
from pathlib import Path
from random import Random
from unittest.mock import patch

sys.path.insert(0, str(Path(__file__).parents[2]))

from experiments.audits.pools import report
from hearthnet.ledger import thresholds
from hearthnet.ledger.state import pools
from hearthnet.ledger.state.pools import divide
from hearthnet.ledger.state.transactions import Abstain
from hearthnet.ledger.thresholds import colluders_among, for_verdicts
from tests.ledger.book_rig import MODEL, names
from tests.ledger.day import pool_of
from tests.ledger.test_forgeries import recruit, with_models


def higher_count(**counts):
    """It takes more to suspend than colluders draw."""
    needs = for_verdicts(**counts)
    return replace(needs, suspending=max(needs.suspending, needs.credible))


def widened(joins):
    """Each pool also has the members for whose number and its model `joins` is true."""

    def wider(draft, survey, members):
        by_lot = divide(draft, survey, members)
        return {name: tuple(n for n in members if n in by_lot[name] or joins(n, name)) for name in by_lot}

    return patch.object(pools, "divide", wider)


def one_in_three(number, model):
    return Random(f"{model} {number}").random() < 1 / 3


CURES = {
    "as now": lambda gang: nullcontext(),
    "a higher count": lambda gang: patch.object(thresholds, "for_verdicts", higher_count),
    "larger pools": lambda gang: widened(one_in_three),
    "larger pools, with no room": lambda gang: widened(one_in_three),
    # Colluders say that they hold every model.
    "holders join": lambda gang: widened(lambda number, model: number in gang or one_in_three(number, model)),
}


def suspended(rig, hosts, accusers):
    """The share of these hosts on whose juries the accusers are enough."""
    enough = (len(accusers.intersection(rig.jurors(host))) >= rig.jury(host).suspending for host in hosts)
    return sum(enough) / len(hosts)


def play(cure, members, models, gathering, percents):
    count, lot = colluders_among(members), Random(1)
    rig = with_models(members - count * gathering, models)
    gang = set(recruit(rig, count) if gathering else names("h", members)[-count:])
    home = pool_of(rig, "h0")
    with CURES[cure]({rig.node(name).number for name in gang}):
        for percent in sorted(percents, reverse=True):
            honest = names("h", members * percent // 100 - count)
            rig.leave(*(name for name in names("h", members - count)[len(honest) :] if name in rig.present))
            rig.next_epoch(2)
            lacking = sorted(set(honest) - home) if "no room" in cure else ()
            rig.block(*(rig.signed(name, Abstain(rig.time, (MODEL.name,))) for name in lacking))
            voters = set(honest).difference(lacking)
            seats = sum(map(len, rig.roster.pools.values())) / len(rig.roster.pooled)
            print(
                f"{cure}, {models} models, {'gathered' if gathering else 'by lot'}, {percent}% present: "
                f"cheats stay {1 - suspended(rig, gang, voters):.0%}, "
                f"honest suspended {suspended(rig, honest, gang):.0%}, {seats:.1f} pools a member | "
                f"{report(rig, [gang], 300, lot)}",
                flush=True,
            )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--members", type=int, default=200)
    parser.add_argument("--models", type=int, nargs="+", default=[4])
    parser.add_argument("--present", type=int, nargs="+", default=[100, 60], help="in percent of the peak")
    parser.add_argument("--quick", action="store_const", const=20, dest="members")
    args = parser.parse_args()
    with patch.object(pools, "MOST_LACKING", -1):
        for models, gathering, cure in product(args.models, (False, True), CURES):
            play(cure, args.members, models, gathering, args.present)

"""What colluders can forge, read and withhold with several models, by whether models divide the members.

    python experiments/audits/pools.py --members 200 --models 2 3 4 --present 100 60 50 43

It runs the real ledger and pass rule, from the project's root. Colluders are 15% of the peak and never leave.
They are each of 300 random sets, or gather in one pool by replacing the guests that others drew. A forgery's
odds are exact, for the luckiest set, with no honest juror heard and none spared. "Read" is the share of
circles that have a colluder, and "withheld" that of honest answers which don't pass if they are silent.
"""

import argparse
import sys
from itertools import cycle, islice, product
from pathlib import Path
from random import Random
from statistics import fmean
from unittest.mock import patch

sys.path.insert(0, str(Path(__file__).parents[2]))

from hearthnet.audit.escalation import JurorState, Result
from hearthnet.ledger import jury
from hearthnet.ledger.jury import may_spare, pass_mark
from hearthnet.ledger.odds import Draw
from hearthnet.ledger.state import pools
from hearthnet.ledger.thresholds import colluders_among
from tests.ledger.book_rig import MODEL, names
from tests.ledger.day import bench_of, forgery_odds, outcome, pool_of, readers_of, releases
from tests.ledger.test_forgeries import recruit, with_models


def report(rig, gangs, samples, lot):
    """Each gang is one possible set of colluders."""
    if not releases(rig, "h0"):
        return "held answers are refused"
    roster, readers, withheld = rig.follower, readers_of(rig, "h0"), 0
    pool, spared = pool_of(rig, "h0"), may_spare(roster, MODEL.name)
    mark = pass_mark(roster, roster.epoch.number, rig.node("h0"), bench_of(rig, "h0"), readers, spared=spared)
    theirs = [len(pool & gang) for gang in gangs]
    read = fmean(Draw(len(readers) + 1 - spared, count, mark.least + 1).at_least(1) for count in theirs)
    for gang in islice(cycle(gangs), samples):
        order = lot.sample(readers, len(readers))
        states = [JurorState.MISSING if rig.name_of[n.id] in gang else JurorState.PASS for n in order]
        withheld += outcome(rig, "h0", order, states) is not Result.PASSED
    worst = max(gangs, key=lambda gang: len(pool & gang))
    odds = max(forgery_odds(rig, cheat, worst) for cheat in worst)
    one_in = f"{round(1 / odds):.3g}" if odds else "never"
    counts = f"{fmean(theirs):3.0f} of {len(pool):3} {mark.least:3}"
    return f"{counts} {one_in:>9} {read:6.1%} {withheld / samples:6.1%}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--members", type=int, default=200)
    parser.add_argument("--models", type=int, nargs="+", default=[2])
    parser.add_argument("--present", type=int, nargs="+", default=[100, 43], help="in percent of the peak")
    parser.add_argument("--quick", action="store_true")
    args = parser.parse_args()
    members, samples = (20, 5) if args.quick else (args.members, 300)
    colluders = colluders_among(members)
    honest = names("h", members - colluders)
    print("models, pools, colluders, present | colluding readers, passes needed, 1 in, read, withheld")
    for models, whole, gathering in product(args.models, (False, True), (False, True)):
        if whole and gathering:
            continue  # There is nowhere to gather.
        held = models if whole else 1
        with patch.object(pools, "MODELS_HELD", held), patch.object(jury, "MODELS_HELD", held):
            rig, lot = with_models(len(honest) if gathering else members, models), Random(1)
            gathered = [set(recruit(rig, colluders))] if gathering else []
            case = f"{models} {'whole' if whole else 'divided':7} {'gathered' if gathering else 'by lot':8}"
            for present in sorted((members * percent // 100 for percent in args.present), reverse=True):
                rig.leave(*(name for name in honest[present - colluders :] if name in rig.present))
                rig.next_epoch(2)
                here = [name for name in names("h", members)[1:] if name in rig.present]
                gangs = gathered or [set(lot.sample(here, colluders)) for _ in range(samples)]
                print(f"{case} {present:4} | {report(rig, gangs, samples, lot)}")


if __name__ == "__main__":
    main()

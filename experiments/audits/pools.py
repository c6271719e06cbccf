"""What colluders can forge, read and withhold with several models, by whether models divide the members.

    python experiments/audits/pools.py --members 200 --models 2 3 4 --present 100 60 50 43

It runs the real ledger and pass rule, from the project's root. Colluders are 15% of the peak and never leave.
They are 2,000 random sets, or gather in one pool by replacing the guests that others drew. A forgery's
odds are exact, for the luckiest set, with no honest juror heard and none spared. "Read" is the share of
circles that have a colluder, and "withheld" that of honest answers which don't pass if they are silent.
With `--lacking`, so many honest members of a whole pool abstain.
"""

import argparse
import sys
from itertools import cycle, islice, product
from pathlib import Path
from random import Random
from statistics import fmean
from unittest.mock import patch

from msgspec.structs import replace

sys.path.insert(0, str(Path(__file__).parents[2]))

from hearthnet.audit.escalation import JurorState, Result, reading
from hearthnet.audit.plan import Order, Plan
from hearthnet.ledger import jury
from hearthnet.ledger.jury import can_convict, may_spare, most_readers, pass_mark
from hearthnet.ledger.state import pools
from hearthnet.ledger.state.transactions import Abstain
from hearthnet.ledger.thresholds import colluders_among
from tests.ledger.book_rig import MODEL, names
from tests.ledger.day import bench_of, forgery_odds, pool_of, readers_of, releases
from tests.ledger.test_forgeries import recruit, with_models


def report(rig, gangs, samples, lot):
    """Each gang is one possible set of colluders."""
    if not releases(rig, "h0"):
        return "held answers are refused"
    roster, readers, read, withheld = rig.follower, readers_of(rig, "h0"), 0, 0
    pool, spared = pool_of(rig, "h0"), may_spare(roster, MODEL.name)
    mark = pass_mark(roster, roster.epoch.number, rig.node("h0"), bench_of(rig, "h0"), readers, spared=spared)
    theirs = [len(pool & gang) for gang in gangs]
    for gang in islice(cycle(gangs), samples):
        # Colluders claim speed, and a third of the others are slow.
        claims = [replace(n, speed=9 if rig.name_of[n.id] in gang or n.number % 3 else 1) for n in readers]
        writer, *order = Order(Plan(lot.randbytes(8), spared=spared), MODEL.name, claims, bool).of(claims)
        colludes = [rig.name_of[n.id] in gang for n in order[: most_readers(roster)]]
        read += rig.name_of[writer.id] in gang or any(colludes[: mark.least])
        states = [JurorState.MISSING if each else JurorState.PASS for each in colludes]
        withheld += reading(states, mark).result is not Result.PASSED
    worst = max(gangs, key=lambda gang: len(pool & gang))
    odds = max(forgery_odds(rig, cheat, worst) for cheat in worst)
    one_in = f"{round(1 / odds):.3g}" if odds else "never"
    counts = f"{fmean(theirs):3.0f} of {len(pool):3} {mark.least:3}"
    served = fmean(can_convict(roster, host) for host in readers)
    return f"{counts} {one_in:>9} {read / samples:6.1%} {withheld / samples:6.1%} {served:6.1%}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--members", type=int, default=200)
    parser.add_argument("--models", type=int, nargs="+", default=[2])
    parser.add_argument("--present", type=int, nargs="+", default=[100, 43], help="in percent of the peak")
    parser.add_argument("--lacking", type=int, nargs="+", default=[0], help="in percent of the peak")
    parser.add_argument("--quick", action="store_true")
    args = parser.parse_args()
    members, samples = (20, 5) if args.quick else (args.members, 2000)
    colluders = colluders_among(members)
    honest = names("h", members - colluders)
    print(
        "models, pools, colluders, present | colluding readers, passes needed, 1 in, read, withheld, served"
    )
    for models, kind in product(args.models, ("by lot", "gathered", *args.lacking)):
        whole, gathering = kind in args.lacking, kind == "gathered"
        rule = patch.multiple(pools, MODELS_HELD=1, MOST_LACKING=1 if whole else -1)
        with rule, patch.object(jury, "MODELS_HELD", 1):
            rig, lot = with_models(len(honest) if gathering else members, models), Random(1)
            gathered = [set(recruit(rig, colluders))] if gathering else []
            lacking = lot.sample(honest, members * kind // 100) if whole else []
            rig.block(*(rig.signed(name, Abstain(rig.time, (MODEL.name,))) for name in lacking))
            case = f"{models} whole, {kind:2}% lack it" if whole else f"{models} divided, {kind:9}"
            for present in sorted((members * percent // 100 for percent in args.present), reverse=True):
                rig.leave(*(name for name in honest[present - colluders :] if name in rig.present))
                rig.next_epoch(2)
                here = [name for name in names("h", members)[1:] if name in rig.present]
                here = [name for name in here if name not in lacking]
                gangs = gathered or [set(lot.sample(here, colluders)) for _ in range(samples)]
                print(f"{case} {present:4} | {report(rig, gangs, samples, lot)}")


if __name__ == "__main__":
    main()

"""What colluders can do with a model that they all hold, and some honest members lack.

    python experiments/audits/pools.py --members 200 --present 100 50 --lacking 0 14 25 33 45 55 65

It runs the real ledger and pass rule, from the project's root. Colluders are 15% of the peak and never leave.
A forgery's odds are exact, with no honest juror heard and none spared. "Read" is the share of circles that
have a colluder, and "withheld" that of honest answers which don't pass if they are silent. "Kept" is the
share of cheats that are served, and whose honest jurors can't suspend them in that epoch.
"""

import argparse
import sys
from itertools import product
from pathlib import Path
from random import Random
from statistics import fmean

from msgspec.structs import replace

sys.path.insert(0, str(Path(__file__).parents[2]))

from hearthnet.audit.escalation import JurorState, Result, reading
from hearthnet.audit.plan import Order, Plan
from hearthnet.ledger.jury import may_spare, most_readers, pass_mark
from hearthnet.ledger.refusals import hindrance
from hearthnet.ledger.state.transactions import Abstain
from hearthnet.ledger.thresholds import colluders_among
from tests.ledger.book_rig import MODEL, names
from tests.ledger.day import bench_of, forgery_odds, readers_of, releases, with_models


def held_answers(rig, gang, samples, lot):
    if not releases(rig, "h0"):
        return "held answers are refused"
    roster, readers, read, withheld = rig.follower, readers_of(rig, "h0"), 0, 0
    spared = may_spare(roster, MODEL.name)
    mark = pass_mark(roster, roster.epoch.number, rig.node("h0"), bench_of(rig, "h0"), readers, spared=spared)
    # Colluders claim speed, and a third of the others are slow.
    claims = [replace(n, speed=9 if rig.name_of[n.id] in gang or n.number % 3 else 1) for n in readers]
    for _ in range(samples):
        writer, *order = Order(Plan(lot.randbytes(8), spared=spared), claims, bool).of(claims)
        colludes = [rig.name_of[n.id] in gang for n in order[: most_readers(roster)]]
        read += rig.name_of[writer.id] in gang or any(colludes[: mark.least])
        states = [JurorState.MISSING if each else JurorState.PASS for each in colludes]
        withheld += reading(states, mark).result is not Result.PASSED
    odds = forgery_odds(rig, min(gang), gang)
    one_in = f"{round(1 / odds):,}" if odds else "never"
    shares = f"read {read / samples:.0%}, withheld {withheld / samples:.1%}"
    return f"lead {mark.least}, forged 1 in {one_in}, {shares}"


def cheats(rig, gang, holders):
    """Over ten epochs."""
    served, kept = [], []
    for _ in range(10):
        for cheat in gang:
            served.append(not hindrance(rig.follower, rig.node(cheat)))
            kept.append(
                served[-1] and len(holders.intersection(rig.jurors(cheat))) < rig.jury(cheat).suspending
            )
        rig.next_epoch()
    return f"served {fmean(served):.0%}, kept {fmean(kept):.0%}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--members", type=int, default=200)
    parser.add_argument("--models", type=int, default=4)
    parser.add_argument("--present", type=int, nargs="+", default=[100, 43], help="in percent of the peak")
    parser.add_argument("--lacking", type=int, nargs="+", default=[0], help="in percent of the peak")
    parser.add_argument("--quick", action="store_true")
    args = parser.parse_args()
    members, samples = (20, 5) if args.quick else (args.members, 2000)
    everyone, count = names("h", members), colluders_among(members)
    gang, honest = set(everyone[1 : 1 + count]), everyone[1 + count :]
    for percent, present in product(args.lacking, args.present):
        rig, lot = with_models(members, args.models), Random(1)
        lacking = lot.sample(honest, min(len(honest), members * percent // 100))
        rig.block(*(rig.signed(name, Abstain(rig.time, (MODEL.name,))) for name in lacking))
        rig.leave(*everyone[members * present // 100 :])
        rig.next_epoch(2)
        figures = (
            held_answers(rig, gang, samples, lot),
            cheats(rig, gang, {"h0", *honest}.difference(lacking)),
        )
        print(f"{percent}% lack it, {present}% present:", *figures, sep=" | ", flush=True)


if __name__ == "__main__":
    main()

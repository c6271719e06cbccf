"""How many forged held answers colluders pass over a day with quiet nights and fast growth.

    python experiments/audits/forgeries.py --members 200 --trough 0.27
    python experiments/audits/forgeries.py --members 200 --present 200 120 86 76

It runs the real ledger, juries and pass rule, from the project's root. "Old" is the mark of release 0.4.0, on
the host's jury. Odds are exact, and the samples play real readers in random orders. In both, no honest juror
is heard. "Unaided" is the share of honest answers that pass if every colluder stays silent.
"""

import argparse
import sys
from pathlib import Path
from random import Random

sys.path.insert(0, str(Path(__file__).parents[2]))

from hearthnet.audit.escalation import JurorState, Result, reading
from hearthnet.ledger.odds import Draw
from hearthnet.ledger.refusals import hindrance
from hearthnet.ledger.thresholds import HELD_LEAD, MAX_READERS, Mark
from tests.ledger.day import Day, forgery_odds, mark_for, readers_of, releases
from tests.ledger.test_hindrance import night


def old_mark(rig, jury):
    speaking = len(jury.jurors)
    colluding = 3 * rig.roster.peak * (speaking + 1) // (20 * max(rig.roster.present, speaking + 1))
    return Mark(HELD_LEAD, max(2, jury.step, min(colluding + 1, jury.quorum)))


def passes(rig, hosts, passing, marks, samples, lot):
    """How many of `samples` answers pass, by each mark, if only the jurors in `passing` speak."""
    counts, bodies = [0] * len(marks), [(rig.jury(host).jurors, readers_of(rig, host)) for host in hosts]
    for both in lot.choices(bodies, k=samples):
        for place, (jurors, mark) in enumerate(zip(both, marks, strict=True)):
            order = lot.sample(jurors, min(len(jurors), MAX_READERS))
            states = [JurorState.PASS if rig.name_of[n.id] in passing else JurorState.MISSING for n in order]
            counts[place] += reading(states, mark).result is Result.PASSED
    return counts


def one_in(odds):
    return f"{round(1 / odds):,}" if odds else "never"


def moments(members, trough, present):
    """Each hour of a day, or one night for each number `present`, with who colludes and who is honest."""
    if present:
        yield from (("", *night(members, count)) for count in present)
        return
    day = Day(members, trough)
    for hour in day.hours():
        honest = set(day.rig.present).intersection(day.everyone) - day.colluders
        yield hour, day.rig, sorted(day.colluders), sorted(honest)


def report(rig, colluders, honest, samples, lot):
    """Print one line. Return how many forgeries were sampled, and how many each mark passed."""
    cheats = [name for name in colluders if rig.node(name).number in rig.roster.pooled]
    if hindrance(rig.follower, rig.node(cheats[0])):
        print("every query is refused, as in 0.4.0")
        return 0, 0, 0
    jury, few = rig.jury(cheats[0]), min(samples, 1000)
    old, new = marks = old_mark(rig, jury), mark_for(rig, cheats[0], readers_of(rig, cheats[0]))
    forged = passes(rig, cheats, set(colluders), marks, samples, lot)
    unaided = [count / few for count in passes(rig, honest, set(honest), marks, few, lot)]
    odds = Draw(rig.roster.present - 1, len(cheats) - 1, len(jury.jurors)).forgery(old.lead, old.passes)
    print(f"{old.least:2} {one_in(odds):>9} {forged[0]:5} {unaided[0]:6.1%} | ", end="")
    if not releases(rig, cheats[0]):
        print("held answers are refused")
        return samples, forged[0], 0
    odds = forgery_odds(rig, cheats[0], colluders)
    print(f"{new.least:2} {new.passes:2} {one_in(odds):>9} {forged[1]:3} {unaided[1]:6.1%}")
    return samples, *forged


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--members", type=int, default=200)
    parser.add_argument("--trough", type=float, default=0.27, help="the honest who are up at midnight")
    parser.add_argument("--present", type=int, nargs="*", help="single nights, in place of a day")
    parser.add_argument("--samples", type=int, default=20_000, help="forgeries for each line")
    parser.add_argument("--quick", action="store_true")
    args = parser.parse_args()
    members, samples = (20, 20) if args.quick else (args.members, args.samples)
    lot, lines = Random(1), []
    print("hour  peak seated | old readers, 1 in, forged, unaided | new readers, passes, and the same")
    for hour, rig, colluders, honest in moments(members, args.trough, args.present):
        print(f"{hour:4} {rig.roster.peak:5} {rig.roster.present:6} | ", end="")
        lines.append(report(rig, colluders, honest, samples, lot))
    sampled, old, new = map(sum, zip(*lines, strict=True))
    print(f"Of {sampled:,} sampled forgeries, the old mark passed {old:,} and the new {new:,}.")


if __name__ == "__main__":
    main()

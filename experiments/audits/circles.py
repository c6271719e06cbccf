"""Runs `held.py` with another draw of circles, and says who read each conversation with tools.

    python experiments/audits/circles.py even --traffic peak --tools 0.2 --age 7200 --seed 1

`even` spares no slow juror, and `spared` is the product. Among a few dozen hosts its lead stays six, so
`eight` forces a large network's lead of seven.
"""

import sys
from dataclasses import replace
from statistics import fmean

import held

from hearthnet.audit import auditor, circles, plan
from hearthnet.ledger.thresholds import HELD_LEAD


def main():
    draw = sys.argv.pop(1) if sys.argv[1:2] in (["even"], ["spared"], ["eight"]) else "spared"
    pass_mark, confirm, readers = plan.pass_mark, auditor.Auditor.confirm, {}

    def raised(*given, **options):
        mark = pass_mark(*given, **options)
        return replace(mark, lead=mark.lead + (mark.lead == HELD_LEAD))

    def note(self, transcript, exposure, *more):
        readers[id(exposure.readers)] = exposure.readers
        return confirm(self, transcript, exposure, *more)

    auditor.Auditor.confirm = note
    if draw == "even":
        auditor.may_spare = circles.may_spare = lambda roster, model: 0
    if draw == "eight":
        plan.pass_mark = raised
    held.main()
    # In a large network, where all colluders claim to be fast.
    counts, honest = list(map(len, readers.values())), 0.85 if draw == "even" else 0.825
    read = 1 - fmean(honest**count for count in counts)
    print(f"{draw}: {fmean(counts):.2f} readers a conversation, and colluders read {read:.1%}")


if __name__ == "__main__":
    main()

"""Where a return's seconds went, by relays' logs at `--config relay.log_level=debug`.

    python experiments/large/steps.py FOLDER UNIX      FOLDER holds the relays' `log` files, at any depth

UNIX is when the relays were started again. Times are seconds from then, in this machine's time zone.
"""

import re
import sys
from collections import defaultdict
from datetime import datetime
from pathlib import Path

LINE = re.compile(r"^(\S+ \S+) debug: (.*)", re.MULTILINE)
SECONDS = 25


def steps(logs, began):
    """For each step, when each relay first took it."""
    taken = defaultdict(dict)
    for number, text in enumerate(logs):
        for date, step in LINE.findall(text):
            if 0 <= (at := datetime.fromisoformat(date).timestamp() - began) < SECONDS:
                taken[re.sub(r" up to block.*| \d+ seats have.*", "", step)].setdefault(number, at)
    return taken


if __name__ == "__main__":
    if "--quick" in sys.argv:
        found = steps(["2027-01-01 00:00:01.500 debug: Has block 7."], datetime(2027, 1, 1).timestamp())
    else:
        found = steps((path.read_text() for path in Path(sys.argv[1]).rglob("log")), float(sys.argv[2]))
    print("relays  first median    90%   last")
    for times, step in sorted((sorted(each.values()), step) for step, each in found.items()):
        shares = (times[int(share * (len(times) - 1))] for share in (0, 0.5, 0.9, 1))
        print(f"{len(times):6}", *(f"{at:6.2f}" for at in shares), step)

"""How many old keys a cheat spends, by what each conviction costs the other keys.

    python experiments/audits/spent_keys.py --days 3 30

Run it from the project's root. On the real ledger, with seven members, a cheat ages keys at the peak's pace.
journal/bugs/aged-keys-spoil-a-quiet-network.md has the results.
"""

import argparse
import sys
from itertools import product
from pathlib import Path
from unittest.mock import patch

sys.path.insert(0, str(Path(__file__).parents[2]))

from hearthnet.ledger.state import ageing, court
from tests.ledger.test_ageing import PEAK, keys_spent

MEMBERS, WEEK, FOR_GOOD = 7, ageing.WARY_MEMBER_SECONDS, 10**12
# The term times the members, and its cap, after so many earlier convictions.
RULES = {
    "as now": lambda earlier, most=ageing.MOST_WARY_SECONDS: (WEEK, most),
    "doubling": lambda earlier: (WEEK << earlier, FOR_GOOD),
    "for good": lambda earlier: (FOR_GOOD, FOR_GOOD),
}


def play(rule, days):
    spent = set()

    def spend_key(draft, host):
        term, most = RULES[rule](len(spent - {host.id}))
        spent.add(host.id)
        with patch.multiple(ageing, WARY_MEMBER_SECONDS=term, MOST_WARY_SECONDS=most):
            ageing.spend_key(draft, host)

    with patch.object(court, "spend_key", spend_key):
        keys = keys_spent(MEMBERS, days)
    least = 16 * keys * 1000 / (MEMBERS * days * 24 * 6 * PEAK)
    print(f"{rule}, {days} days: {keys} keys. At 16 answers each, that needs {least:.2%} of the peak's load.")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--days", type=float, nargs="+", default=[3])
    parser.add_argument("--quick", action="store_const", const=[0.1], dest="days")
    for rule, days in product(RULES, parser.parse_args().days):
        play(rule, days)

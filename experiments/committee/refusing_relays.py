"""Two rules that refuse a tree's relays beyond 70%, beside today's, on the state machine. Both lost.

See journal/refusing-relays.md. For commit 4d135d32.
"""

import sys
from functools import cache
from pathlib import Path

from hearthnet.crypto import bls
from hearthnet.ledger import seating
from hearthnet.ledger.roster import Roster
from hearthnet.ledger.state.transactions import GrantQuota

sys.path.insert(0, str(Path(__file__).parent.parent.parent))
from tests.ledger.book_rig import Rig, key
from tests.ledger.test_epochs import votes
from tests.ledger.test_seating import bring, held

bls.verify_possession = cache(bls.verify_possession)


def always(roster: Roster, tree: bytes) -> bool:
    own = sum(relay.tree == tree for relay in roster.relays())
    return tree not in roster.exemptions and 10 * (own + 1) > 7 * (len(roster.relay_numbers) + 1)


def without_a_vote(roster: Roster, tree: bytes) -> bool:
    """With all the exceptions of today's rule, which differs only in its 84%."""
    granted = any(node.grants for node in roster.nodes.values() if node.tree == tree)
    others = sum(relay.tree != tree for relay in roster.relays())
    return always(roster, tree) and others > 1 and not (granted or roster.parameters.founder_quota)


RULES = {"today": seating.is_full, "always": always, "without a vote": without_a_vote}


def grow(relays: int, hosts: int, guests: int, grant: int = 0) -> tuple[Rig, list[str]]:
    """The first founder invites so many relays."""
    rig = Rig(relays=relays, hosts=hosts, shared_operators=True, founder_quota=0)
    if grant:
        rig.decree(GrantQuota(key("r0").id, grant))
    tree = bring(rig, "r0", guests)
    rig.present = [name for name in rig.present if rig.listed(name)]
    rig.next_epoch(3)
    return rig, tree


def others_leave() -> tuple[Rig, list[str]]:
    rig, tree = grow(4, 60, 6)
    rig.leave("r3")
    rig.next_epoch(3)
    return rig, tree


def upgraded() -> tuple[Rig, list[str]]:
    """It grew under today's rule. Then five of its relays are off for a night."""
    rule, seating.is_full = seating.is_full, RULES["today"]
    rig, tree = grow(4, 60, 14)
    seating.is_full = rule
    rig.leave(*tree[-5:])
    rig.next_epoch(3)
    for name in tree[-5:]:
        rig.block(rig.joining(name))
    rig.present += filter(rig.listed, tree[-5:])
    rig.next_epoch(3)
    return rig, tree


CASES = {
    "One founding relay, whose owner invites 3": lambda: grow(1, 6, 3),
    "Two, and one invites 4": lambda: grow(2, 6, 4),
    "Four, and one is granted 30": lambda: grow(4, 6, 30, grant=30),
    "Four among 60 founders, and one invites 14": lambda: grow(4, 60, 14),
    "The same, grown before the rule, after a night": upgraded,
    "Four, one invites 6, and another leaves": others_leave,
}

if __name__ == "__main__":
    for case, build in CASES.items():
        print(case)
        for name, seating.is_full in RULES.items():
            rig, tree = build()
            refused, seats = sum(not rig.listed(each) for each in tree), votes(rig).total()
            print(f"  {name}: {refused} refused, and the tree has {held(rig, tree)} of {seats} seats")

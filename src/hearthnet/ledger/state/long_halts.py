"""The ledger's note of a halt of four weeks, which lets every relay waive its witnesses again.

The note is dropped once as many hosts are back as relays wait for, since no waiver is then needed.
"""

from hearthnet.ledger.records import Node, Role, Standing
from hearthnet.ledger.roster import Roster, judging
from hearthnet.ledger.state.draft import Draft
from hearthnet.ledger.thresholds import colluders_among


def can_testify(node: Node) -> bool:
    return node.member and node.role is Role.HOST and node.standing is not Standing.DROPPED


def witnesses_needed(roster: Roster, able: int, present: int) -> int:
    """So many that one is among any three fifths.

    Those who were `present` may have been few, and others may have come and seen a verdict since.
    """
    # Guard: test_last_nights_hosts_do_not_speak_for_those_of_the_day
    # Without it: hosts = present
    hosts = max(min(roster.peak, able), present)
    # However many have been dropped, colluders alone must not be enough.
    fewest = min(roster.peak, colluders_among(roster.peak) + 1)
    return max(2 * hosts // 5 + 1 if hosts else 0, min(roster.needed, able), fewest)


def review(draft: Draft, all_counted: bool) -> None:
    """Until `all_counted`, the roster may list hosts of before the halt, so only answers show who is back.

    It walks the census, but only while a sample is called or the epoch ends, and in that one epoch.
    """
    if 0 < draft.registers.after_long_halt == draft.epoch and (all_counted or draft.registers.sample):
        able = [(node, account) for node, account in draft.census() if can_testify(node)]
        present = [account for node, account in able if judging(node)]
        back = sum(all_counted or account.stamp >= draft.roster.epoch.start for account in present)
        if back >= witnesses_needed(draft.roster, len(able), len(present)):
            draft.register(after_long_halt=0)

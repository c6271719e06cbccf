"""What a head says of the things that must outlast a rollback: verdicts, decrees and revocations.

The withdrawal of a founder's votes counts as a revocation, and the switch to a release as a decree.
"""

from msgspec.structs import replace

from hearthnet.ledger.follow.blocks import Head, Past
from hearthnet.ledger.roster import Carried, Judged, Roster, extend_verdict_chain
from hearthnet.ledger.state.book import Book, Plan
from hearthnet.ledger.state.switch import is_switch
from hearthnet.ledger.state.transactions import Expel, Retract, Revoke, decode_transaction
from hearthnet.ledger.state.votes import order_digest


def after(parent: Head, book: Book, plan: Plan) -> Past:
    """That of the block which follows this head and state."""
    height, roster = parent.height + 1, book.roster
    past = parent.next_past() or Past(height, roster.verdict_count, roster.verdict_chain)
    orders = [change.order for change in plan.changes if isinstance(change, Carried)]
    for verdict in (change.verdict for change in plan.changes if isinstance(change, Judged)):
        past = replace(past, verdicts=verdict.seq, chain=extend_verdict_chain(past.chain, verdict))
        # An expulsion that bans a host is counted once, as that verdict.
        if orders and (host := book.record(verdict.host)):
            orders = [each for each in orders if each != order_digest(Expel(host.operator))]
    revocations = sum(isinstance(decode_transaction(each).body, Revoke | Retract) for each in plan.used)
    # Earlier releases counted no decrees, so the first block after an upgrade stands for all of theirs.
    # Guard: test_backups_from_before_an_upgrade_undo_no_decree_in_silence
    # Without it: upgrades = False
    upgrades = _upgrades(height, roster)
    if enacted := len(orders) + revocations + upgrades + is_switch(roster, plan.changes):
        past = replace(past, decrees=past.decrees + enacted, decreed=height)
    return past


def must_hand_over(past: Past, time: int, roster: Roster, plan: Plan) -> bool:
    """Whether the block of this `past` and `time` is kept for good, so that a witness is heard at any age.

    Any member can revoke in every block, so revocations add at most one hand-over to an epoch.
    """
    overdue = past.decreed > past.height and time - past.time >= 1000 * roster.parameters.epoch_seconds
    # Guard: test_a_late_witness_stops_a_ledger_that_resumed_without_a_decree
    # Without it: return False
    return (
        overdue
        or _upgrades(past.decreed, roster)
        or is_switch(roster, plan.changes)
        or any(isinstance(change, Carried) for change in plan.changes)
    )


def _upgrades(height: int, roster: Roster) -> bool:
    """Whether the block of this height follows a state that release 0.5 or an earlier one made."""
    return height > 1 and roster.colluding_relays is None

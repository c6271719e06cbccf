"""When a relay that holds a recovery votes with its old committee after all.

A vote means the same in both, and the caretakers' quorum meets every quorum of the committee. So this is as
safe as if the recovery had yet to reach the relay.
"""

from collections.abc import Callable

from hearthnet.ledger.consensus.chain import Chain
from hearthnet.ledger.consensus.journal import Journal
from hearthnet.ledger.follow.blocks import Certificate
from hearthnet.ledger.follow.committee import seating
from hearthnet.net.store import Store


def favours_committee(chain: Chain, store: Store, answers: Callable[[bytes], bool]) -> bool:
    """Whether only the old committee has a quorum, and the caretakers have certified nothing."""
    recovery = chain.recovery
    # Having forgotten its votes at this height, the relay could contradict them.
    if not recovery or (recovery.afresh and chain.head.height <= recovery.after):
        return False
    seats, quorum = seating(chain.roster.epoch), chain.committee.quorum
    if recovery.quorum <= len(seats) - quorum or not set(recovery.caretakers) <= set(seats):
        return False
    caretakers = sum(answers(seat.id) for seat in recovery.caretakers)
    if caretakers >= recovery.quorum or sum(answers(seat.id) for seat in seats) < quorum:
        return False
    return not any(isinstance(each, Certificate) and each.recovery for each in Journal(store, chain).entries)

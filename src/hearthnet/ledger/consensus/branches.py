"""How a relay finds out that the ledger has two branches, and shows that to others.

Evidence is a committed head at a height where our chain has another, signed by those whom our own chain had
decide that height. Keys of committees long past must not be able to stop a network, so it counts only while
we keep that height's block, or if it is a recovery by today's founders. A later recovery settles it.
Blocks that a recovery gave up are no evidence, unless their committee went on after it was drafted.
"""

from collections.abc import Iterator

from hearthnet.ledger.consensus.chain import Chain
from hearthnet.ledger.follow.archive import Archive
from hearthnet.ledger.follow.blocks import Head, recovery_in
from hearthnet.ledger.follow.committee import check_proof
from hearthnet.ledger.follow.messages import Branch, Heartbeat
from hearthnet.net.runtime import PeerError

# An epoch outlasts the blocks that a relay keeps, so among them only votes and departures add hand-overs.
HANDOVERS_SHOWN = 4


def contradicts(chain: Chain, rival: Branch) -> bool:
    head, archive, settled = rival.head, chain.archive, chain.archive.recovered
    if not head.height or (settled and head.height < settled.head.height):
        return False
    if _outlives_recovery(chain, rival):
        return True
    # Guard: test_a_relay_that_returns_with_given_up_blocks_stops_no_other
    if head.height > chain.head.height or _is_given_up(chain, rival):
        return False
    if own := archive.head(head.height):
        differs = own != head
    else:
        recovery = recovery_in(head, rival.proof)
        by_founders = recovery is not None and recovery.founders == chain.roster.founders.amendments
        handover = archive.last_handover(head.height) if by_founders else None
        differs = by_founders and bool(head.successor) and not (handover and handover.head == head)
    try:
        if differs:
            check_proof(archive.committee(head.height - 1, chain.founding), head, rival.proof)
    except PeerError:
        return False  # An honest relay may have it from a branch on which others sat.
    return differs


def _is_given_up(chain: Chain, rival: Branch) -> bool:
    """Whether our last recovery took this block's place, or was drafted after it."""
    head, settled = rival.head, chain.archive.recovered
    recovery = settled and recovery_in(settled.head, settled.proof)
    if not (settled and recovery) or recovery_in(head, rival.proof):
        return False
    return head.height == settled.head.height or head.date <= recovery.time


def _may_be_ours(chain: Chain, head: Head) -> bool:
    """Ledger time only goes forward, so a higher block of our branch is later than our newest."""
    # Guard: test_a_relay_that_is_behind_takes_no_later_block_of_its_own_branch_for_a_rival
    if head.height > chain.head.height:
        return head.time > chain.head.time
    return chain.archive.head(head.height) == head


def _outlives_recovery(chain: Chain, rival: Branch) -> bool:
    """Whether the committee that our last recovery replaced committed this after the founders' draft."""
    head, archive, settled = rival.head, chain.archive, chain.archive.recovered
    if not (settled and archive.head(settled.head.height)) or _may_be_ours(chain, head):
        return False
    recovery = recovery_in(settled.head, settled.proof)
    if recovery is None or head.date <= recovery.time:
        return False
    try:
        check_proof(archive.committee(recovery.after, chain.founding), head, rival.proof)
    except PeerError:
        return False
    return True


def is_ours(chain: Chain, beat: Heartbeat) -> bool:
    """Whether the sender's newest block is known to be on our chain."""
    if not beat.height or beat.head in (chain.head.digest(), chain.head.parent):
        return True
    own = chain.archive.head(beat.height)
    return own is not None and own.digest() == beat.head


def evidence(chain: Chain, height: int) -> list[Branch]:
    """Those of our blocks that a node at this height of another branch may be able to check."""
    archive, height = chain.archive, min(height, chain.head.height)
    head, proof = archive.head(height), archive.proof(height)
    found = [archive.recovered]
    if head and proof:
        found += [*_last_handovers(archive, height), Branch(head, proof)]
    return [branch for branch in dict.fromkeys(found) if branch]


def _last_handovers(archive: Archive, height: int) -> Iterator[Branch]:
    """The other side can check only the first that came after the branches parted."""
    for _ in range(HANDOVERS_SHOWN):
        if not (handover := archive.last_handover(height)):
            return
        yield Branch(handover.head, handover.proof)
        if not archive.head(height := handover.head.height - 1):
            return

"""How a relay finds out that the ledger has two branches, and shows that to others.

Evidence is a committed head at a height where our chain has another, signed by those whom our own chain had
decide that height. Keys of committees long past must not be able to stop a network, so it counts only while
we keep that height's block, or if it is a recovery by today's founders. A later recovery settles it.
A higher head that our committee signed is evidence too, if it is no later than our newest.
Blocks that a recovery gave up, earlier recoveries among them, are no evidence, unless their branch went on
after it was drafted.
"""

from bisect import bisect_left
from collections.abc import Iterator

from hearthnet.ledger.consensus.chain import Chain
from hearthnet.ledger.follow.archive import Archive
from hearthnet.ledger.follow.blocks import Head, recovery_in
from hearthnet.ledger.follow.committee import check_proof
from hearthnet.ledger.follow.leap import Leap
from hearthnet.ledger.follow.messages import HANDOVERS_SHOWN, PAGE_PROOFS, Branch, Heartbeat
from hearthnet.net.runtime import PeerError


def contradicts(chain: Chain, rival: Branch) -> bool:
    head, archive, settled = rival.head, chain.archive, chain.archive.recovered
    if not head.height:
        return False
    if settled and head.height < settled.head.height and rival.drafted <= settled.drafted:
        return False
    if _outlives_recovery(chain, rival):
        return True
    # Guard: test_a_relay_that_returns_with_given_up_blocks_stops_no_other
    if _is_given_up(chain, rival):
        return False
    if head.height > chain.head.height:
        differs = not _may_be_ours(chain, head)
    elif own := archive.head(head.height):
        differs = own != head
    else:
        differs = _is_other_recovery(chain, rival)
    return differs and _is_proven(chain, rival)


def _is_proven(chain: Chain, rival: Branch) -> bool:
    """Whether those whom our chain had decide that height committed it."""
    committee = chain.archive.committee(min(rival.head.height - 1, chain.head.height), chain.founding)
    try:
        check_proof(committee, rival.head, rival.proof)
    except PeerError:
        return False  # An honest relay may have it from a branch on which others sat.
    return True


def _is_other_recovery(chain: Chain, block: Branch) -> bool:
    """Whether it claims to be a recovery by today's founders, and can't be on our branch."""
    head, recovery = block.head, recovery_in(block.head, block.proof)
    if not (recovery and recovery.founders == chain.roster.founders.amendments and head.successor):
        return False
    if head.height > chain.head.height:
        return not _may_be_ours(chain, head)
    handover = chain.archive.last_handover(head.height)
    return not (handover and handover.head == head)


def is_level_recovery(chain: Chain, rival: Branch) -> bool:
    """Whether it is a recovery, by the founders of its time, at a height where our branch has another."""
    ours = chain.archive.last_handover(rival.head.height) if rival.drafted else None
    if not (ours and recovery_in(ours.head, ours.proof)):
        return False
    return ours.head.height == rival.head.height and ours.head != rival.head and _is_proven(chain, rival)


def supersedes(settled: Branch, rival: Branch) -> bool:
    """Whether both are recoveries, and the first was drafted after the rival's block."""
    return bool(rival.drafted) and rival.head.date < settled.drafted


def _is_given_up(chain: Chain, rival: Branch) -> bool:
    """Whether our last recovery took this block's place, or was drafted after it."""
    head, settled = rival.head, chain.archive.recovered
    if not settled:
        return False
    if rival.drafted:
        return supersedes(settled, rival)
    return head.height == settled.head.height or head.date <= settled.drafted


def _may_be_ours(chain: Chain, head: Head) -> bool:
    """Ledger time only goes forward, so a higher block of our branch is later than our newest."""
    # Guard: test_a_relay_that_is_behind_takes_no_later_block_of_its_own_branch_for_a_rival
    if head.height > chain.head.height:
        return head.time > chain.head.time
    # A leap leaves a gap among the blocks that we keep.
    return chain.archive.head(head.height) in (head, None)


def _outlives_recovery(chain: Chain, rival: Branch) -> bool:
    """Whether the committee that our last recovery replaced, or its heirs, committed this after the draft.

    Once we have dropped that recovery's block, only a branch that the founders recovered too still counts.
    If its recovery is level with ours, a full page of hand-overs will do, as no message holds the rest.
    """
    head, archive, settled = rival.head, chain.archive, chain.archive.recovered
    recovery = settled and recovery_in(settled.head, settled.proof)
    if not (settled and recovery):
        return False
    early = head.date <= settled.drafted
    if early and not rival.lineage:
        return False
    recent = archive.head(settled.head.height) is not None and not _may_be_ours(chain, head)
    if not (recent or rival.lineage or rival.drafted):
        return False
    heirs = Leap(recovery.after, archive.committee(recovery.after, chain.founding), whole=False)
    proven = [rival]
    try:
        if rival.lineage:
            heirs.on_handovers(rival.lineage, lambda block, proof, _: proven.append(Branch(block, proof)))
        check_proof(heirs.committee, head, rival.proof)
    except PeerError:
        return False
    if early:
        return (
            len(proven) > PAGE_PROOFS
            and proven[1].head.height == settled.head.height
            and _is_other_recovery(chain, proven[1])
        )
    return recent or any(_is_other_recovery(chain, block) for block in proven)


def sign_of_life(chain: Chain, rival: Branch) -> Branch | None:
    """If the rival is a recovery, our first block since its draft, with the hand-overs that lead to that.

    Only such a block stops the rival's branch. Our newest might be taken for one that it has yet to get.
    If they are more than a page, the hand-over that follows the first page stands in for it.
    """
    archive, recovery = chain.archive, recovery_in(rival.head, rival.proof)
    if recovery is None:
        return None

    def is_later(height: int) -> bool:
        head = archive.head(height)
        return head is not None and head.date > rival.drafted

    heights = range(rival.head.height, chain.head.height + 1)
    first = heights.start + bisect_left(heights, True, key=is_later)
    head, proof = archive.head(first), archive.proof(first)
    lineage = archive.next_handovers(recovery.after, first)
    if not (head and proof):
        return None
    if len(lineage) > PAGE_PROOFS:
        last = lineage.pop()
        head, proof = last.head, last.proof
    return Branch(head, proof, archive.page(recovery.after, lineage) if lineage else None)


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
    found = [
        archive.recovered,
        *_last_handovers(archive, height),
        Branch(head, proof) if head and proof else None,
    ]
    return [branch for branch in dict.fromkeys(found) if branch]


def _last_handovers(archive: Archive, height: int) -> Iterator[Branch]:
    """The other side can check only the first that came after the branches parted."""
    for _ in range(HANDOVERS_SHOWN):
        if not (handover := archive.last_handover(height)):
            return
        yield Branch(handover.head, handover.proof)
        height = handover.head.height - 1

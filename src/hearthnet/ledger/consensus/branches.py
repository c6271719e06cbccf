"""How a relay finds out that the ledger has two branches, and shows that to others.

Evidence is a committed block that can't be on our branch. Keys of committees long past must not be able to
stop a network, and what the founders gave up must not either. So these count:

1. A recovery of any age, unless our last recovery lists it. It takes a majority of today's founders, or of
   those who were in office at our last recovery. `is_founders_recovery` says when half will do.
2. A block signed by those whom our own chain had decide its height, while we keep that height, or if it is
   higher than our newest and no later. It must be dated after our last recovery's draft.
3. A block that the committee which our last recovery replaced, or its heirs, committed after the draft, while
   we keep that recovery's block or if they were recovered too.
"""

from bisect import bisect_left
from collections.abc import Iterator
from contextlib import suppress
from itertools import islice

from hearthnet.ledger.consensus.chain import Chain
from hearthnet.ledger.follow.archive import Archive
from hearthnet.ledger.follow.blocks import Certificate, Head, Recovery
from hearthnet.ledger.follow.committee import (
    Committee,
    check_proof,
    recovery_statement,
    signatures_lacking,
    signed_by,
)
from hearthnet.ledger.follow.leap import Leap
from hearthnet.ledger.follow.messages import HANDOVERS_SHOWN, PAGE_PROOFS, Branch, Heartbeat
from hearthnet.ledger.founders import Founders
from hearthnet.net.runtime import PeerError


def contradicts(chain: Chain, rival: Branch) -> bool:
    head, settled = rival.head, chain.archive.recovered
    # Guard: test_two_recoveries_stop_when_they_meet_until_the_founders_choose
    if not head.height or _is_listed(chain, rival):
        return False
    if rival.recovery:
        if _is_rival_recovery(chain, rival):
            return True
    # Guard: test_a_relay_that_returns_with_given_up_blocks_stops_no_other
    elif settled and (head.height < settled.head.height or head.date <= settled.drafted):
        return False
    unsure = _may_be_ours(chain, head)
    if unsure and (head.height > chain.head.height or not rival.lineage):
        return False
    deciders = chain.archive.committee(min(head.height - 1, chain.head.height), chain.committee)
    # Guard: test_a_given_up_recovery_makes_no_rival_of_a_block_of_our_own
    # Without it: return not unsure and commits(deciders, rival) or _outlives_recovery(chain, rival)
    return not unsure if commits(deciders, rival) else _outlives_recovery(chain, rival)


def is_founders_recovery(chain: Chain, block: Branch) -> bool:
    """Whether our founders stand behind it and its caretakers committed it. Halted seats don't matter.

    Over half of today's must have signed. Half will do if it names the founders that our branch had at its
    halt, so no one change of founders hides a branch. Those who recovered our branch may have recovered
    another too, so their keys count until our next recovery.
    """
    if not (recovery := block.recovery):
        return False
    halted, today = chain.committee.halted_in(recovery), chain.roster.founders
    settled = chain.archive.recovered and chain.archive.recovered.recovery
    statement = recovery_statement(halted.genesis, recovery)
    # Guard: test_two_recoveries_stop_though_most_founders_on_each_side_are_not_their_signers
    if settled and not signatures_lacking(
        halted.genesis, recovery, Founders(halted.genesis, settled.founders)
    ):
        return commits(halted, block)
    ours = chain.archive.committee(min(recovery.after, chain.head.height), chain.committee)
    # Guard: test_half_of_the_founders_cannot_stop_a_ledger_by_inventing_a_time_when_they_were_more
    # Without it: needed = len(today.active) / 2
    needed = len(today.active) / 2 if ours.founders == halted.founders else today.threshold
    return len(signed_by(today, statement, recovery.signatures)) >= needed and commits(halted, block)


def goes_by_dates(chain: Chain) -> bool:
    """Whether our last recovery is from before there were lists. What stopped a relay then must still."""
    ours = chain.archive.recovered and chain.archive.recovered.recovery
    return bool(ours and ours.earlier is None)


def commits(committee: Committee, block: Branch) -> bool:
    with suppress(PeerError):  # An honest relay may have it from a branch on which others sat.
        check_proof(committee, block.head, block.proof)
        return True
    return False


def is_signed_today(chain: Chain, committee: Committee, block: Branch, with_retired: bool = False) -> bool:
    """Whether those who are said to sign it have over a third of today's seats, and are all listed relays.

    One of them is then honest. But it may have voted for a block that was then given up, so retired keys must
    not complete the quorum. They may if it is enough that it voted at all. An unknown key never may: without
    a proof of possession, it could cancel the others.
    """
    proof = block.proof
    if not isinstance(proof, Certificate) or proof.recovery:
        return False
    # Guard: test_a_third_of_the_seats_cannot_hold_up_the_recovery_that_removes_them
    # Without it: signers, seats = set(committee.signers(proof)), chain.committee.keys
    signers, seats = set(committee.signers(proof)), chain.voters.keys
    # Guard: test_under_a_third_of_the_seats_stop_no_ledger_with_a_committee_of_their_own
    if 3 * sum(key in signers for key in seats) <= len(seats):
        return False
    unlisted = signers - {*seats, *(relay.voting_key for relay in chain.roster.relays())}
    # Guard: test_a_retired_key_completes_no_quorum_for_a_block_that_was_given_up
    if unlisted and not with_retired:
        return False
    strange = (key for key in unlisted if not chain.archive.has_seated(key))
    # Guard: test_an_unknown_key_completes_no_strangers_proof
    # Without it: return True
    return all(key in chain.archive.committee(0, chain.committee).keys for key in strange)


def may_follow(ours: Head, head: Head) -> bool:
    """A lost branch may be higher than ours for as long as the disks were old."""
    known, past = ours.next_past(), head.past
    skips = known and not (past and past.height >= known.height)
    # Guard: test_a_late_witness_stops_a_ledger_that_is_still_lower_and_has_lost_a_relay
    # Without it: return head.height > ours.height
    return head.height > ours.height and head.time > ours.time and not skips


def _is_listed(chain: Chain, block: Branch) -> bool:
    """Whether its signers are the caretakers of a recovery that our last one lists."""
    ours = chain.archive.recovered and chain.archive.recovered.recovery
    theirs = block.proof.recovery if isinstance(block.proof, Certificate) else None
    return bool(ours and theirs and ours.lists(theirs))


def _is_rival_recovery(chain: Chain, block: Branch) -> bool:
    recovery = block.recovery
    return bool(recovery and _is_foreign(chain, block.head, recovery) and is_founders_recovery(chain, block))


def _is_foreign(chain: Chain, head: Head, recovery: Recovery) -> bool:
    """Whether a recovery's block can't be on our branch, where each hands over and lists the one before."""
    if head.height <= chain.head.height:
        return bool(head.successor) and not _has_handover(chain.archive, head)
    ours = chain.archive.recovered
    # Guard: test_a_halted_branch_stops_for_a_higher_recovery_that_does_not_list_its_own
    if ours and ours.recovery and ours.head.height < head.height and not recovery.lists(ours.recovery):
        return True
    return not _may_be_ours(chain, head)


def _has_handover(archive: Archive, head: Head) -> bool:
    handover = archive.last_handover(head.height)
    return handover is not None and handover.head == head


def _may_be_ours(chain: Chain, head: Head) -> bool:
    """Ledger time only goes forward, so a higher block of our branch is later than our newest."""
    if head.height > chain.head.height:
        # Guard: test_a_relay_that_is_behind_takes_no_later_block_of_its_own_branch_for_a_rival
        # Without it: return False
        return head.time > chain.head.time
    # A leap leaves a gap among the blocks that we keep.
    return chain.archive.head(head.height) in (head, None)


def _outlives_recovery(chain: Chain, rival: Branch) -> bool:
    """Rule 3. Caretakers are no heirs if founders gave their recovery up by name. Dates show no consent."""
    archive, settled = chain.archive, chain.archive.recovered
    if not (settled and (ours := settled.recovery)):
        return False
    heirs = Leap(ours.after, archive.committee(ours.after, chain.committee), whole=False)
    passed: list[Branch] = []
    try:
        if rival.lineage:
            heirs.on_handovers(rival.lineage, lambda head, proof, _: passed.append(Branch(head, proof)))
    except PeerError:
        return False
    # Guard: test_the_caretakers_of_a_listed_recovery_cannot_stop_the_branch_that_the_founders_chose
    if any(each.recovery and each.recovery.digest() in (ours.earlier or ()) for each in passed):
        return False
    counts = archive.head(settled.head.height) or any(_is_rival_recovery(chain, each) for each in passed)
    return bool(counts) and commits(heirs.committee, rival)


def sign_of_life(chain: Chain, rival: Branch) -> Branch | None:
    """If the rival is a recovery, our first block since its draft, with the hand-overs that lead to that.

    Our newest might be taken for one that the rival's branch has yet to get.
    """
    archive, recovery = chain.archive, rival.recovery
    if recovery is None:
        return None

    def is_later(height: int) -> bool:
        head = archive.head(height)
        return head is not None and head.date > rival.drafted

    heights = range(rival.head.height, chain.head.height + 1)
    first = heights.start + bisect_left(heights, True, key=is_later)
    block, lineage = archive.block(first), archive.next_handovers(recovery.after, first)
    if not block or len(lineage) > PAGE_PROOFS:
        return None
    return Branch(block.head, block.proof, archive.page(recovery.after, lineage) if lineage else None)


def is_ours(chain: Chain, beat: Heartbeat) -> bool:
    """Whether the sender's newest block is known to be on our chain."""
    if not beat.height or beat.head in (chain.head.digest(), chain.head.parent):
        return True
    own = chain.archive.head(beat.height)
    return own is not None and own.digest() == beat.head


def evidence(chain: Chain, height: int) -> list[Branch]:
    """Those of our blocks that a node at this height of another branch may be able to check."""
    archive, height = chain.archive, min(height, chain.head.height)
    found = [*own_recoveries(archive), *_last_handovers(archive, height), archive.block(height)]
    return [branch for branch in dict.fromkeys(found) if branch]


def own_recoveries(archive: Archive) -> list[Branch]:
    """Our branch's last few. Another branch can check only those from before our founders changed."""
    own = [b for b in archive.recoveries.values() if b == archive.recovered or _has_handover(archive, b.head)]
    return sorted(own, key=lambda block: -block.head.height)[:HANDOVERS_SHOWN]


def _last_handovers(archive: Archive, height: int) -> Iterator[Branch]:
    """The other side can check only the first that came after the branches parted."""
    return (Branch(each.head, each.proof) for each in islice(archive.last_handovers(height), HANDOVERS_SHOWN))

"""Heads that lie beyond a hand-over which this relay lacks, and so are signed by a committee that it lacks.

Whoever holds one is asked for keys. It counts, from anyone, in two cases:

1. They lead to it from our own committee, hand-over by hand-over.
2. Over a third of today's seats signed it. One of them is honest, and had committed the hand-over.

Such a head keeps seats from resuming, and holds up a recovery that doesn't forfeit what it names. It outdates
no recovery, or a committee that was retired in the lost blocks could outdate every one.
"""

from cachetools import TTLCache

from hearthnet.ledger.consensus.branches import commits, is_signed_today, may_follow
from hearthnet.ledger.consensus.chain import Chain
from hearthnet.ledger.follow import disk
from hearthnet.ledger.follow.blocks import CLOCK_TOLERANCE_MS, Head, Proof
from hearthnet.ledger.follow.committee import Committee
from hearthnet.ledger.follow.leap import Leap
from hearthnet.ledger.follow.messages import BRANCH, MESSAGES, Branch, Handovers, WantKeys
from hearthnet.ledger.follow.signers import page_of
from hearthnet.net.runtime import Link, PeerError, Runtime
from hearthnet.net.store import Store
from hearthnet.net.wire import encode

# A follower shows its head every few seconds. It is asked for that head's keys only this often.
ASKED_SECONDS = 15.0
MAX_ASKED = 4096


class Beyond:
    def __init__(self, runtime: Runtime, store: Store, chain: Chain) -> None:
        self._runtime = runtime
        self._store = store
        self._chain = chain
        self._asked: TTLCache[tuple[Link, int], bool] = TTLCache(MAX_ASKED, ASKED_SECONDS, runtime.now)
        self.reload()

    def reload(self) -> None:
        self._kept = BRANCH.decode(saved) if (saved := self._store.get(disk.BEYOND)) else None
        self._judged: tuple[Committee | None, bool] = None, False
        """Whether it counts while these voters sit. That can take 32 pairings to tell."""

    @property
    def block(self) -> Branch | None:
        """The one with most verdicts and decrees, of those that our chain has yet to reach."""
        if not (self._kept and may_follow(self._chain.head, self._kept.head)):
            return None
        if self._judged[0] is not self._chain.voters:
            self._judged = self._chain.voters, self._proven(self._kept) is not None
        return self._kept if self._judged[1] else None

    def on_branch(self, link: Link, block: Branch, later: Branch | None) -> None:
        """`later` is the fullest that our own committee has certified."""
        ours, head = self._chain.head, block.head
        if not self._is_beyond(head):
            return
        follows = may_follow(ours, head)
        known = ours, *(each.head for each in (later, self.block) if each)
        if follows and any(head.enacted <= each.enacted for each in known):
            return
        if block.signers or block.lineage:
            if follows and (proven := self._proven(block)):
                self._kept, self._judged = proven, (self._chain.voters, True)
                self._store.write({disk.BEYOND: encode(proven)})
        elif (link, head.time) not in self._asked:
            self._asked[link, head.time] = True
            link.send(MESSAGES.encode(WantKeys(head.time, ours.time if follows else head.time)))

    def take_passed(self) -> Branch | None:
        """The kept head, once our chain has come as far or it counts no longer. It may be a rival."""
        passed = None if self.block else self._kept
        if passed:
            self._kept = None
            self._store.write({disk.BEYOND: None})
        return passed

    def shows_loss(self, rival: Branch) -> bool:
        head = rival.head
        return not may_follow(self._chain.head, head) and self._is_beyond(head) and self._is_attested(rival)

    def _is_beyond(self, head: Head) -> bool:
        ours, past, archive = self._chain.head, head.past, self._chain.archive
        if not (past and past.handover and ours.past):
            return False
        # A date to come would outlast every new recovery too.
        now, settled = 1000 * self._runtime.wall(), archive.recovered
        # Guard: test_a_stranger_stops_a_ledger_whose_own_seats_signed_the_lost_verdict
        if settled and not settled.drafted < head.date <= now + CLOCK_TOLERANCE_MS:
            return False
        return past.handover != archive.handover_digest(min(past.height, ours.height))

    def _proven(self, block: Branch) -> Branch | None:
        """The block with its proof and no more, since it will be passed on."""
        if not self._is_beyond(block.head):
            return None
        if lineage := self._checked_lineage(block):
            return Branch(block.head, block.proof, lineage)
        return Branch(block.head, block.proof, signers=block.signers) if self._is_attested(block) else None

    def _is_attested(self, block: Branch) -> bool:
        if not block.signers:
            return False
        signers = self._chain.committee.succeeded_by(block.signers.keys, block.signers.founders)
        return is_signed_today(self._chain, signers, block, with_retired=True) and commits(signers, block)

    def _checked_lineage(self, block: Branch) -> Handovers | None:
        ours, page = self._chain.head, block.lineage
        if not page:
            return None
        leap, line = (
            Leap(ours.height, self._chain.committee, whole=False),
            list[tuple[Head, Proof, Committee]](),
        )
        try:
            leap.on_handovers(page, lambda head, proof, seated: line.append((head, proof, seated)))
        except PeerError:
            return None
        # Guard: test_a_given_up_hand_over_leads_nowhere_after_the_recovery
        # Without it: follows = line
        follows = line and may_follow(ours, line[0][0])
        return page_of(line) if follows and commits(leap.committee, block) else None

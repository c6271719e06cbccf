"""When a member that has restarted may vote again. It can't know that its disk holds all its votes.

The rule: it votes only above a block that includes a nonce drawn since the restart. That block was made
after its last vote, so it has never voted at a greater height. This needs no trust in any disk.

The rule can't start a ledger, or one in which a third of the seats restarted together. So when no block
comes, the member calls the roll. Those present answer with their height and certificates, and it goes on
from the furthest of them. With n seats, a quorum of q and m answers:

1. Every committed block survives while colluders and lost disks together number under q + m - n, because
   then one member who finalized it and still knows that has answered.
2. Nothing forks while colluders, and members who resume this way after losing votes at the height that is
   being decided, together hold under 2q - n seats: a third.
3. A member that knows it has lost its store vouches for nothing. Over n - q others must answer, and a sixth
   more for colluders unless all n do. So with more lost disks than rule 1 allows, the ledger halts.
4. A disk that was rolled back doesn't know it. So unless as many have kept running, hosts are asked too: see
   `witnesses`.
"""

import math
from collections import Counter

from hearthnet.ledger.follow.committee import Committee
from hearthnet.ledger.follow.messages import Loss, Present
from hearthnet.ledger.records import quorum_of
from hearthnet.net.relay_links import LONGEST_REDIAL_SECONDS

# The more members answer, the more lost disks are survived, so the last few are given time.
WAIT_FOR_ALL_SECONDS = 2.0
WAIT_FOR_FIVE_SIXTHS_SECONDS = 5.0
WAIT_FOR_BYSTANDERS_SECONDS = 5.0
# Caretakers ask relays that may have returned. This allows for a dial, and a round trip on very slow links.
WAIT_FOR_OLD_COMMITTEE_SECONDS = 8.0
# Enough that some are up, if a recovery's caretakers came from among them.
BYSTANDERS_ASKED = 16
# Two silent leaders in a row hold a height up for about this long.
STALL_SECONDS = 3.0
# Seats that were out of touch wait this long for relays that know of later blocks. Links take 3 s to dial.
WARY_SECONDS = 10.0
WAIT_FOR_LINKS_SECONDS = 5.0
COMPLAIN_SECONDS = 15.0
RECOVER = "If they are gone for good, the founders can restart the ledger with: hearthnet recover"

assert WAIT_FOR_ALL_SECONDS < WAIT_FOR_FIVE_SIXTHS_SECONDS
# A relay that knows of later blocks has time to dial, and to be heard before any wait for it ends.
assert LONGEST_REDIAL_SECONDS < WAIT_FOR_LINKS_SECONDS < WARY_SECONDS
assert LONGEST_REDIAL_SECONDS < WAIT_FOR_BYSTANDERS_SECONDS <= WAIT_FOR_OLD_COMMITTEE_SECONDS
# An operator is told of no wait that is about to end by itself.
assert max(WAIT_FOR_FIVE_SIXTHS_SECONDS, WAIT_FOR_OLD_COMMITTEE_SECONDS, WARY_SECONDS) < COMPLAIN_SECONDS


def answers_enough(seats: int) -> int:
    """How many members it takes to resume when all of them have restarted."""
    return max(quorum_of(seats), math.ceil(3 * seats / 4))


class Roll:
    def __init__(self, committee: Committee, nonce: bytes, now: float, unsettled: bool) -> None:
        """`unsettled` says that any one seat may hold a committed block that the rest can't make again."""
        self.nonce = nonce
        self.present: dict[int, Present] = {}
        """The answers of the seats that are no further on than we are."""
        self.bystanders: set[bytes] = set()
        """Relays without seats that may have gone on without us, until they show that they have not."""
        self.waived = False
        """Whether our operator has given the other seats up, after a long halt. A quorum is then enough."""
        self._caretakers = committee.recovery is not None
        self._seats = len(committee.keys)
        self._quorum = committee.quorum
        heaviest = max(Counter(committee.keys).values())
        self._colluding = max(self._seats // 6, heaviest if heaviest > 1 else 0)
        """The seats that may lie: a sixth, or those of one relay whose seats repeat."""
        self._began, self._first_asked = now, math.inf
        self._unsettled = unsettled

    def settled(self, now: float) -> bool:
        """Whether to resume on these answers."""
        waited, rejoining = now - self._began, self._rejoining
        rule_can_work = self._seats - rejoining >= self._quorum
        if rule_can_work and waited < STALL_SECONDS:
            return False
        # Guard: test_relays_that_are_restored_from_their_keys_start_no_second_ledger
        if not self._remembers():
            return False
        # Old copies may be every seat of a committee that has long been replaced.
        # Guard: test_old_copies_of_a_whole_former_committee_wait_for_todays_relays_to_dial
        if waited < WARY_SECONDS and not (self._caretakers or self._any_whole):
            return False
        return len(self.present) >= self._needed(waited, rejoining) and not self.awaited(now)

    def reassures(self, now: float) -> bool:
        """Whether a seat that was out of touch has missed no recovery, as far as those who answer can tell.

        Some seat is nearly always down. So once links have had time, it takes the word of more seats that
        stayed in touch than collude.
        """
        vouched = self._in_touch > self._colluding and now - self._began >= WAIT_FOR_LINKS_SECONDS
        return (self.complete or vouched) and not self.awaited(now)

    def awaited(self, now: float) -> set[bytes]:
        """The bystanders that are still waited for. Not for long, since they may be dead, or lie."""
        patience = WAIT_FOR_OLD_COMMITTEE_SECONDS if self._caretakers else WAIT_FOR_BYSTANDERS_SECONDS
        return self.bystanders if now - self._first_asked < patience else set()

    def ask_bystanders(self, now: float) -> list[bytes]:
        """Whom to ask. The wait for them begins with the first call."""
        self._first_asked = min(self._first_asked, now)
        return sorted(self.awaited(now))

    def complaint(self, now: float) -> str | None:
        """What the roll call waits for, in words for an operator."""
        if now - self._began < COMPLAIN_SECONDS or self.settled(now):
            return None
        needed = self._needed(now - self._began, self._rejoining)
        if len(self.present) >= needed:
            lost = sum(answer.loss is not Loss.NONE for answer in self.present.values())
            return (
                f"Of the committee's {self._seats} seats, {lost} have lost their stores or run from copies, "
                "so a verdict may be lost, and this one can't vote. If the ledger runs elsewhere, --join "
                f"with a new link. If not, start the other relays. {RECOVER}"
            )
        if self._caretakers:
            return (
                f"It holds a recovery, which waits for {needed} of its {self._seats} caretakers' seats, "
                f"and only {len(self.present)} answer. Start the other relays that it keeps. {RECOVER}"
            )
        why = " Any of them may have committed a block as the last release was stopped." * self._unsettled
        return (
            f"Only {len(self.present)} of the committee's {self._seats} seats answer, and this one can't "
            f"vote safely until {needed} do.{why} Start the others. {RECOVER}"
        )

    @property
    def complete(self) -> bool:
        return len(self.present) == self._seats

    @property
    def ran_through(self) -> bool:
        """Whether every quorum has an honest member here that has not restarted, and so has lost nothing."""
        return len(self.present) - self._rejoining > self._seats - self._quorum + self._colluding

    @property
    def stayed_in_touch(self) -> bool:
        """The same, where a pause too may hide a loss."""
        return self._in_touch > self._seats - self._quorum + self._colluding

    @property
    def _in_touch(self) -> int:
        return sum(not (answer.rejoining or answer.wary) for answer in self.present.values())

    @property
    def _rejoining(self) -> int:
        return sum(answer.rejoining for answer in self.present.values())

    @property
    def _any_whole(self) -> bool:
        return any(answer.loss is Loss.NONE for answer in self.present.values())

    def _remembers(self) -> bool:
        """Whether every quorum that may have committed a block has a member here that would know of it."""
        # The founders answer for caretakers, or there would be no way out.
        if self._caretakers:
            return True
        tolerated, margin = (Loss.VOTES, 0) if self.complete else (Loss.NONE, self._colluding)
        whole = [answer for answer in self.present.values() if answer.loss <= tolerated]
        # Copies from before the first block may found a ledger, but say nothing of one that others have lost.
        if any(answer.loss is Loss.BLOCKS for answer in self.present.values()):
            whole = [it for it in whole if it.loss is Loss.NONE or it.height > 1 or it.expected]
        return len(whole) > self._seats - self._quorum + margin

    def _needed(self, waited: float, rejoining: int) -> int:
        seats = self._seats
        # Guard: test_an_upgrade_waits_for_the_one_relay_that_committed_the_last_block
        if self._unsettled or waited < WAIT_FOR_ALL_SECONDS:
            return seats
        share = self._quorum if self.waived else answers_enough(seats)
        if waited < WAIT_FOR_FIVE_SIXTHS_SECONDS:
            share = max(share, 5 * seats // 6)
        # Only rejoining members can have lost a disk. This many is safe if all did, beside the colluders.
        regardless = seats - self._quorum + self._colluding + rejoining + 1
        return max(self._quorum, min(share, regardless))

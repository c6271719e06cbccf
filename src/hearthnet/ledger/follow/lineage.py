"""A host fetches the hand-overs that it lacks, since relays that go back can check only the first one lost.

It lacks some if it started from a link, lost its store, or ran a release that kept only a few.

Invariants:
1. A head that has a `Past` is kept only if a trusted head names it. The host will vouch for it, and old keys
   can sign a false one that leads to today's committee. So those are fetched backwards.
2. Earlier releases' heads name none, so they are checked forwards from the genesis. Old keys can forge them,
   but they lie below the upgrade, where no relay of the host's own branch counts them. Any relay can leave
   out those between two sittings of one committee, so each door is asked for all.
3. No relay can undo what another has brought.
"""

from itertools import takewhile

from cachetools import LRUCache
from msgspec.structs import replace

from hearthnet.ledger.follow.alarm import Alarm
from hearthnet.ledger.follow.blocks import Head, Past, Proof
from hearthnet.ledger.follow.committee import Committee, check_proof, founding_committee
from hearthnet.ledger.follow.leap import Leap, successor_of
from hearthnet.ledger.follow.messages import MESSAGES, PAGE_PROOFS, Branch, Handover, Handovers, WantLineage
from hearthnet.ledger.follow.receipts import Receipts
from hearthnet.ledger.follow.tracker import Tracker
from hearthnet.net.runtime import Link, Runtime

# A page takes under 0.1 s to check, and a fifth of its link's allowance for this time.
PAGE_SECONDS = 1.0
# Each request that brings nothing doubles the pause, since relays of another branch never will.
LONGEST_PAUSE_SECONDS = 300.0
# More than a host has doors.
MAX_LINES = 32


class Lineage:
    def __init__(self, runtime: Runtime, ledger: Tracker, receipts: Receipts) -> None:
        self._ledger = ledger
        self._receipts = receipts
        self._links: dict[Link, bytes] = {}
        """Those on which a host speaks, each with its id. The first is asked next."""
        self._wanted: Past | None = None
        """Names the newest hand-over that may be missing. If it names none, the earlier releases' may be."""
        self._first: Head | None = None
        """The first hand-over since the upgrade, until the earlier ones show who signed it."""
        self._lines: LRUCache[bytes | None, Leap] = LRUCache(MAX_LINES)
        """How far each relay has led us from the genesis."""
        self._finished: set[bytes | None] = set()
        self._pause = self._next_pause = PAGE_SECONDS
        self._next_request = Alarm(runtime, self._ask)
        self.review()

    def review(self) -> None:
        """Look for gaps again, from the ledger's head."""
        self._wanted, self._first = self._ledger.head.next_past(), None
        self._lines.clear()
        self._finished.clear()
        self._resume()

    def link_up(self, link: Link, host: bytes) -> None:
        self._links[link] = host
        self._resume()

    def link_down(self, link: Link) -> None:
        self._links.pop(link, None)

    def take(self, link: Link, page: Handovers) -> bool:
        """Return whether the page is from before the ledger's head, and so of no use to a leap."""
        wanted = self._wanted
        if not (link in self._links and wanted and page.after < (wanted.height or wanted.since)):
            return False
        if wanted.handover:
            self._go_back(page, wanted)
        elif link.peer in self._lines and link.peer not in self._finished:
            self._go_forward(link.peer, page, wanted.since)
        return True

    def _resume(self) -> None:
        self._next_pause = PAGE_SECONDS
        if self._wanted and self._links and (self._pause > PAGE_SECONDS or not self._next_request.is_set):
            self._next_request.set(0)

    def _ask(self) -> None:
        if not (self._first or self._lines):
            self._wanted = self._receipts.newest_missing(self._wanted)
        link = next((each for each in self._links if each.peer not in self._finished), None)
        if not (self._wanted and link):
            return
        self._pause, self._next_pause = self._next_pause, min(2 * self._next_pause, LONGEST_PAUSE_SECONDS)
        self._next_request.set(self._pause)
        self._links[link] = host = self._links.pop(link)
        # The roster doesn't list a member that rests, so only a host that is listed as uninvited is spared.
        if (node := self._ledger.roster.nodes.get(host)) and not node.member:
            return
        if self._wanted.handover:
            link.send(MESSAGES.encode(WantLineage(self._wanted.height, back=True)))
            return
        if link.peer not in self._lines:
            self._lines[link.peer] = Leap(0, self._founding(), whole=False)
        link.send(MESSAGES.encode(WantLineage(self._lines[link.peer].trusted, back=False)))

    def _go_back(self, page: Handovers, wanted: Past) -> None:
        """A hand-over's signers are those whom the one before it seated, so pages overlap by one."""
        named = {each.head.digest(): each for each in page.handovers}
        # Guard: test_old_keys_cannot_have_a_host_vouch_for_a_false_hand_over
        # Without it: while named and (each := named.popitem()[1]) and (past := each.head.past):
        while (each := named.get(wanted.handover)) and (past := each.head.past):
            if before := named.get(past.handover):
                self._check(each, successor_of(self._ledger.committee, before, page))
            elif past.handover:
                return
            elif past.since == 1:
                self._check(each, self._founding())
            else:
                self._first = each.head
            self._wanted = wanted = past
            self._resume()

    def _check(self, handover: Handover, signers: Committee) -> None:
        # Guard: test_lying_doors_keep_no_hand_over_from_a_host
        # Without it: pass
        check_proof(signers, handover.head, handover.proof)
        self._receipts.signers.note(handover.head.past, signers)
        self._receipts.add_fetched(Branch(handover.head, handover.proof))

    def _go_forward(self, relay: bytes | None, page: Handovers, since: int) -> None:
        def is_wanted(handover: Handover) -> bool:
            head = handover.head
            # Guard: test_old_keys_cannot_pass_off_a_later_hand_over_as_an_earlier_releases
            # Without it: earlier = True
            earlier = not head.past and head.height < since and head.time < self._ledger.time
            return earlier or head == self._first

        def keep(head: Head, proof: Proof, _: Committee) -> None:
            self._receipts.add_fetched(Branch(head, proof))

        line, wanted = self._lines[relay], tuple(takewhile(is_wanted, page.handovers))
        if page.after != line.trusted:
            return
        line.on_handovers(replace(page, handovers=wanted, checkpoint=None), keep)
        if len(wanted) < PAGE_PROOFS:
            self._finished.add(relay)
            roster = self._ledger.roster
            # The rest are still asked in this run. But a silent one must not cost as much at every start.
            if 2 * len(self._finished) > min(roster.parameters.doors, len(roster.relay_numbers)):
                self._receipts.note_unbroken(since)
        self._resume()

    def _founding(self) -> Committee:
        return founding_committee(self._ledger.scheme, self._ledger.committee.genesis)

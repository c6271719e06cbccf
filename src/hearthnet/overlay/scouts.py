"""Finding the ledger when a follower's usual relays can't supply it, as after days away.

Each relay that a node dials sees its address, and it can't tell relays that have left from ones that someone
keeps it from. So it tries them in its own secret order, in batches, and goes past the first batch only as its
roster grows old. Cutting it off again shows it to the same relays. A gateway tries only those that its
`Sides` admit, and so no reader's.
"""

from collections.abc import Callable
from itertools import islice
from math import ceil

from hearthnet.crypto.hashing import shuffled
from hearthnet.ledger.follow.alarm import Alarm
from hearthnet.ledger.follow.follower import Follower
from hearthnet.net.relay_links import RelayLinks
from hearthnet.net.runtime import Link, PeerError, Runtime
from hearthnet.net.wire import LEDGER
from hearthnet.overlay.client.choice import rank, within_reach
from hearthnet.overlay.client.sides import Sides

# How long to go without a lease before trying other relays: when none is linked, and when some are.
UNLINKED_SECONDS = 4.0
LINKED_SECONDS = 30.0
SCOUTS = 3
ROUND_SECONDS = 10.0
# With nothing linked, most of the addresses that we know may be dead, so many are tried at once. Or every
# relay is swamped by everyone's handshakes, so each such round outlasts its dials, and twice the last.
UNLINKED_SCOUTS = 24
UNLINKED_ROUNDS = (8.0, 16.0, 32.0)
# A roster's age allows one more batch this often. After a recovery, few of its relays may be left.
BATCH_SECONDS = 300
_CHECK_SECONDS = 2.0
_LEASED_CHECK_SECONDS = 30.0


class LedgerLinks:
    """Hands links and their ledger messages to a follower."""

    def __init__(self, follower: Follower) -> None:
        self._follower = follower

    def on_open(self, link: Link) -> None:
        self._follower.link_up(link)

    def on_message(self, link: Link, message: bytes) -> None:
        if message[0] != LEDGER:
            raise PeerError("unknown protocol")
        try:
            self._follower.on_message(link, message)
        except PeerError:
            # A host on a lost branch can check nothing that relays send. It stays, to be asked for receipts.
            # Guard: test_a_late_witness_stays_linked_to_relays_whose_blocks_it_cannot_check
            # Without it: if True:
            if self._follower.following() or not self._follower.witness.overlooks_fault(link):
                raise

    def on_close(self, link: Link) -> None:
        self._follower.link_down(link)


class _ScoutLinks(LedgerLinks):
    def on_open(self, link: Link) -> None:
        self._follower.link_up(link, scout=True)


class Scouts:
    """Anonymous links to other relays, which carry the ledger and never a query. A lease closes them."""

    def __init__(
        self,
        runtime: Runtime,
        follower: Follower,
        linked: Callable[[], bool],
        secret: bytes = b"",
        sides: Sides | None = None,
    ) -> None:
        """Without a `secret`, the order lasts as long as the process. A gateway gives its `sides`."""
        self._runtime = runtime
        self._follower = follower
        self._secret = secret or runtime.random(32)
        self._sides = sides
        self._round: dict[bytes, str] = {}
        self._undialled: dict[bytes, str] = {}
        """Those of this round that wait for the disk to have their side."""
        self._linked = linked
        self._relay_links = RelayLinks(runtime, None, _ScoutLinks(follower))
        self._urged = False
        self._waited = 0.0
        self._round_ends = 0.0
        self._lost_rounds = self._tried = 0
        self._witness: list[bytes] = []
        """Relays kept from an earlier round. One's link shows that the fault is not this machine's."""
        self._next_check = Alarm(runtime, self._check)
        self._next_check.set(_CHECK_SECONDS)
        if sides:
            sides.watchers.append(self._dial)

    def urge(self) -> None:
        """Until one of the usual relays is linked, look whatever the lease says. They may all have moved."""
        if not (self._urged or self._linked()):
            self._urged = True
            self._next_check.set(_CHECK_SECONDS)

    def _check(self) -> None:
        self._urged &= not self._linked()
        # The next block may say where its doors went, or be waiting for this host to bear witness.
        # Guard: test_a_host_without_doors_follows_each_block_through_its_scouts
        # Without it: if False:
        if self._urged:
            self._follower.hurry()
        following, found = self._follower.following(), list(self._relay_links.open)
        if following and (found or not self._urged):
            self._waited = self._round_ends = self._lost_rounds = self._tried = 0
            self._undialled = {}
            self._relay_links.want(dict.fromkeys(found[:SCOUTS] if self._urged else (), ""))
            self._next_check.set(_CHECK_SECONDS if self._urged else _LEASED_CHECK_SECONDS)
            return
        self._waited += _CHECK_SECONDS
        overdue = self._waited >= (LINKED_SECONDS if self._linked() else UNLINKED_SECONDS)
        if overdue and self._waited >= self._round_ends:
            self._begin_round()
        self._next_check.set(_CHECK_SECONDS)

    def _begin_round(self) -> None:
        count, seconds = SCOUTS, ROUND_SECONDS
        answering = [relay for relay in self._relay_links.open if relay not in self._witness]
        if not (self._linked() or answering):
            count, seconds = UNLINKED_SCOUTS, UNLINKED_ROUNDS[self._lost_rounds]
            self._lost_rounds = min(self._lost_rounds + 1, len(UNLINKED_ROUNDS) - 1)
        self._round_ends = self._waited + seconds
        relays = dict(islice(shuffled(self._runtime.random(32), self._batch()), count))
        self._tried += count
        self._witness = [] if self._linked() else [*answering, *self._relay_links.open][:1]
        seekers = self._follower.witness.seekers
        # A relay that is following a lost branch back would have to begin again on a new link.
        # Guard: test_a_late_witness_is_heard_through_its_scouts
        # Without it: pass
        self._witness += [relay for relay, link in self._relay_links.open.items() if link in seekers]
        seekers.clear()
        self._witness = [relay for relay in self._witness if relay not in relays]
        self._round, self._undialled = dict.fromkeys((*relays, *self._witness), ""), relays
        self._dial()

    def _dial(self) -> None:
        if self._undialled:
            due = self._round | self._undialled
            due = self._sides.admit(due) if self._sides else due
            self._undialled = {relay: each for relay, each in self._undialled.items() if relay not in due}
            self._relay_links.want(self._round | due)
            # Without its address, none is dialled a second time.
            self._relay_links.want(self._round)

    def _batch(self) -> list[tuple[bytes, str]]:
        """The ids and addresses that this round may dial."""
        if self._sides:
            relays = within_reach(self._follower.roster, self._secret, self._sides)
            known = [(relay.id, relay.address) for relay in relays]
        else:
            known = sorted(self._follower.addresses().items(), key=lambda relay: rank(self._secret, relay[0]))
        age = max(0, int(self._runtime.wall()) - self._follower.time // 1000)
        # Guard: test_repeated_cut_offs_show_a_gateway_to_the_same_relays
        # Without it: batches = ceil(len(known) / UNLINKED_SCOUTS)
        batches = min(1 + age // BATCH_SECONDS, ceil(len(known) / UNLINKED_SCOUTS))
        first = self._tried // UNLINKED_SCOUTS % max(1, batches) * UNLINKED_SCOUTS
        return known[first : first + UNLINKED_SCOUTS]
